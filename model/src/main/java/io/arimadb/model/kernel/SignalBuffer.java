package io.arimadb.model.kernel;

import io.arimadb.model.kernel.FilterGraph.StateBlock;
import io.arimadb.model.kernel.Program.Operand;
import java.util.Arrays;

/**
 * A sliding window over each signal of a graph: its lagged values and one tile. All windows are in one array, with the
 * lanes of a step adjacent. Memory is linear in the longest lag.
 */
final class SignalBuffer {
    private final FilterGraph graph;
    private final int laneCount;
    private final double[] elements;
    /** The index at which each signal's region starts, and where the last one ends. */
    private final int[] regionIndexes;
    /** The index of each signal's current step. */
    private final int[] stepIndexes;

    SignalBuffer(FilterGraph graph, int laneCount, int tileLength) {
        this.graph = graph;
        this.laneCount = laneCount;
        stepIndexes = new int[graph.getSignalCount()];
        regionIndexes = new int[stepIndexes.length + 1];
        for (int signal = 0; signal < stepIndexes.length; signal++) {
            stepIndexes[signal] = regionIndexes[signal] + getLagElementCount(signal);
            // Spare capacity equal to the lag limits sliding to one copy per element.
            regionIndexes[signal + 1] = stepIndexes[signal] + getLagElementCount(signal) + tileLength * laneCount;
        }
        elements = new double[regionIndexes[stepIndexes.length]];
        Arrays.fill(elements, regionIndexes[Program.ONE], regionIndexes[Program.ONE + 1], 1);
    }

    int getLaneCount() {
        return laneCount;
    }

    double[] getElements() {
        return elements;
    }

    /** Returns the index of lane 0 of {@code signal} at the current step. */
    int getIndex(int signal) {
        return stepIndexes[signal];
    }

    int getIndex(Operand operand) {
        return stepIndexes[operand.signal()] - operand.lag() * laneCount;
    }

    int[] getTermIndexes(Program.Filter filter) {
        int[] indexes = new int[filter.terms().size()];
        for (int i = 0; i < indexes.length; i++) {
            indexes[i] = getIndex(filter.terms().get(i).operand());
        }
        return indexes;
    }

    /** Slides the windows that cannot hold {@code stepCount} more steps. */
    void reserveSteps(int stepCount) {
        for (int signal = 0; signal < stepIndexes.length; signal++) {
            if (stepIndexes[signal] + stepCount * laneCount > regionIndexes[signal + 1]) {
                int count = getLagElementCount(signal);
                System.arraycopy(elements, stepIndexes[signal] - count, elements, regionIndexes[signal], count);
                stepIndexes[signal] = regionIndexes[signal] + count;
            }
        }
    }

    void advanceSteps(int stepCount) {
        for (int signal = 0; signal < stepIndexes.length; signal++) {
            stepIndexes[signal] += stepCount * laneCount;
        }
    }

    double[] getState(int lane) {
        double[] state = new double[graph.getStateLength()];
        for (StateBlock block : graph.stateBlocks()) {
            int firstIndex = getStateIndex(block, lane);
            for (int i = 0; i < block.length(); i++) {
                state[block.offset() + i] = elements[firstIndex + i * laneCount];
            }
        }
        return state;
    }

    /** Replaces the state of {@code lane}. An empty {@code state} stands for zero. */
    void setState(int lane, double[] state) {
        for (StateBlock block : graph.stateBlocks()) {
            int firstIndex = getStateIndex(block, lane);
            for (int i = 0; i < block.length(); i++) {
                elements[firstIndex + i * laneCount] = block.offset() < state.length ? state[block.offset() + i] : 0;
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
