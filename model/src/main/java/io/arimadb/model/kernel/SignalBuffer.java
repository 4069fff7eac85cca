package io.arimadb.model.kernel;

import static io.arimadb.model.kernel.FilterGraph.MAX_TILE_LENGTH;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.kernel.FilterGraph.StateBlock;
import io.arimadb.model.kernel.Program.Operand;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A sliding window over each signal of a graph: its lagged values and one tile, with the lanes of a step adjacent. Memory
 * is linear in the longest lag.
 */
final class SignalBuffer {
    private static final double[] ONES = new double[MAX_TILE_LENGTH * LANE_COUNT];

    static {
        Arrays.fill(ONES, 1);
    }

    private final FilterGraph graph;
    private final int laneCount;
    private final double[][] windows;
    /** The index of each signal's current step in its window. */
    private final int[] stepIndexes;

    private final BitSet storedSignals = new BitSet();

    SignalBuffer(FilterGraph graph, int laneCount) {
        this.graph = graph;
        this.laneCount = laneCount;
        windows = new double[graph.getSignalCount()][];
        stepIndexes = new int[windows.length];
        windows[Program.ONE] = ONES;
        for (int signal = Program.FIRST_FILTER_SIGNAL; signal < windows.length; signal++) {
            stepIndexes[signal] = getLagElementCount(signal);
            windows[signal] = new double[stepIndexes[signal]];
        }
    }

    int getLaneCount() {
        return laneCount;
    }

    double[] getWindow(Operand operand) {
        return windows[operand.signal()];
    }

    /** Returns the index, in its window, of lane 0 of {@code operand} at the current step. */
    int getIndex(Operand operand) {
        return stepIndexes[operand.signal()] - operand.lag() * laneCount;
    }

    /** Gives the signal {@link Program#ONE} another constant value. */
    void replaceOne(double value) {
        windows[Program.ONE] = new double[MAX_TILE_LENGTH * laneCount];
        Arrays.fill(windows[Program.ONE], value);
    }

    double[][] getWindows() {
        return windows;
    }

    int[] getStepIndexes() {
        return stepIndexes;
    }

    void beginTile(DifferencedRows rows, long firstStep, int stepCount) {
        stepIndexes[Program.INPUT] = rows.loadTile(firstStep, stepCount, graph.maxLags()[Program.INPUT]);
        windows[Program.INPUT] = rows.getElements();
    }

    /**
     * Slides or grows the window of {@code signal} so that it can store the tile. A kernel that does not call this
     * instead overwrites the lagged values in place.
     */
    void reserveTile(int signal, int stepCount) {
        storedSignals.set(signal);
        double[] window = windows[signal];
        if (stepIndexes[signal] + stepCount * laneCount > window.length) {
            int count = getLagElementCount(signal);
            // Spare capacity equal to the lag limits sliding to one copy per element.
            int capacity = 2 * count + stepCount * laneCount;
            if (window.length < capacity) {
                windows[signal] = new double[capacity];
            }
            System.arraycopy(window, stepIndexes[signal] - count, windows[signal], 0, count);
            stepIndexes[signal] = count;
        }
    }

    void endTile(int stepCount) {
        stepIndexes[Program.INPUT] += stepCount * laneCount;
        for (int signal = storedSignals.nextSetBit(0); signal >= 0; signal = storedSignals.nextSetBit(signal + 1)) {
            stepIndexes[signal] += stepCount * laneCount;
        }
        storedSignals.clear();
    }

    double[] getState(int lane) {
        double[] state = new double[graph.getStateLength()];
        for (StateBlock block : graph.stateBlocks()) {
            int firstIndex = getStateIndex(block, lane);
            for (int i = 0; i < block.length(); i++) {
                state[block.offset() + i] = windows[block.signal()][firstIndex + i * laneCount];
            }
        }
        return state;
    }

    /** Replaces the state of {@code lane}. Blocks that {@code state} lacks are zero. */
    void setState(int lane, double[] state) {
        for (StateBlock block : graph.stateBlocks()) {
            int firstIndex = getStateIndex(block, lane);
            for (int i = 0; i < block.length(); i++) {
                windows[block.signal()][firstIndex + i * laneCount] =
                        block.offset() < state.length ? state[block.offset() + i] : 0;
            }
        }
    }

    private int getStateIndex(StateBlock block, int lane) {
        return stepIndexes[block.signal()] - block.length() * laneCount + lane;
    }

    private int getLagElementCount(int signal) {
        return graph.maxLags()[signal] * laneCount;
    }
}
