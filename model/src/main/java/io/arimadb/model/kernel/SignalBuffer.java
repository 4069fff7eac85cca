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
    private static final double[] ZEROS = new double[ONES.length];

    static {
        Arrays.fill(ONES, 1);
    }

    private final FilterGraph graph;
    private final int laneCount;
    private final double[][] windows;
    /** The windows, followed in {@link Precision#COMPENSATED} by those of the low parts, which have equal indexes. */
    private final double[][][] parts;
    /** The index of each signal's current step in its window. */
    private final int[] stepIndexes;

    private final BitSet storedSignals = new BitSet();

    SignalBuffer(FilterGraph graph, int laneCount) {
        this(graph, laneCount, Precision.DOUBLE);
    }

    SignalBuffer(FilterGraph graph, int laneCount, Precision precision) {
        this.graph = graph;
        this.laneCount = laneCount;
        parts = new double[precision.getWidth()][graph.getSignalCount()][];
        windows = parts[0];
        stepIndexes = new int[windows.length];
        for (double[][] part : parts) {
            part[Program.ONE] = ZEROS;
        }
        windows[Program.ONE] = ONES;
        for (int signal = Program.FIRST_FILTER_SIGNAL; signal < windows.length; signal++) {
            stepIndexes[signal] = getLagElementCount(signal);
            for (double[][] part : parts) {
                part[signal] = new double[stepIndexes[signal]];
            }
        }
    }

    int getLaneCount() {
        return laneCount;
    }

    double[] getWindow(Operand operand) {
        return windows[operand.signal()];
    }

    double[] getLowWindow(Operand operand) {
        return parts[1][operand.signal()];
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
        if (parts.length > 1) {
            parts[1][Program.INPUT] = rows.getLowElements();
        }
    }

    /**
     * Slides or grows the window of {@code signal} so that it can store the tile. A kernel that does not call this
     * instead overwrites the lagged values in place.
     */
    void reserveTile(int signal, int stepCount) {
        storedSignals.set(signal);
        if (stepIndexes[signal] + stepCount * laneCount > windows[signal].length) {
            int count = getLagElementCount(signal);
            // Spare capacity equal to the lag limits sliding to one copy per element.
            int capacity = 2 * count + stepCount * laneCount;
            for (double[][] part : parts) {
                double[] window = part[signal];
                if (window.length < capacity) {
                    part[signal] = new double[capacity];
                }
                System.arraycopy(window, stepIndexes[signal] - count, part[signal], 0, count);
            }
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
        double[] state = new double[graph.getStateLength() * parts.length];
        for (StateBlock block : graph.stateBlocks()) {
            int firstIndex = getStateIndex(block, lane);
            for (int part = 0; part < parts.length; part++) {
                double[] window = parts[part][block.signal()];
                for (int i = 0; i < block.length(); i++) {
                    state[(block.offset() + i) * parts.length + part] = window[firstIndex + i * laneCount];
                }
            }
        }
        return state;
    }

    /** Replaces the state of {@code lane}. Blocks that {@code state} lacks are zero. */
    void setState(int lane, double[] state) {
        for (StateBlock block : graph.stateBlocks()) {
            int firstIndex = getStateIndex(block, lane);
            for (int part = 0; part < parts.length; part++) {
                double[] window = parts[part][block.signal()];
                for (int i = 0; i < block.length(); i++) {
                    int stateIndex = (block.offset() + i) * parts.length + part;
                    window[firstIndex + i * laneCount] = stateIndex < state.length ? state[stateIndex] : 0;
                }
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
