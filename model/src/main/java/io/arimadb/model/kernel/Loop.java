package io.arimadb.model.kernel;

import java.util.List;
import java.util.Set;

/** A generated loop over the steps of a tile, for as many lanes as one register holds. */
interface Loop {
    /**
     * What a loop computes, without reference to any recurrence, so that equal parts of different orders share a class.
     *
     * @param body its signals and weights are numbered from 0; a signal that it does not define is read from memory, at lag 0
     * @param registerLags how many lagged values of each signal are kept in registers
     * @param storedSignals the filters whose every value is stored; of the others, only the final registers are
     * @param constantSignal the signal that is {@link Program#ONE}, which is not read at each step, or -1
     * @param laneCount the distance between steps in memory; 1 selects scalar instructions
     */
    record Shape(
            Program body,
            List<Integer> registerLags,
            Set<Integer> storedSignals,
            int constantSignal,
            int weightCount,
            int laneCount) {}

    /**
     * Where a loop's numbered signals, weights and sums are in one recurrence.
     *
     * @param signals the recurrence's signal for each of the loop's
     * @param lagOffsets the number of elements by which each of the loop's signals lags that signal
     * @param sumIndex the index of lane 0 of the first product's sum
     */
    record Binding(int[] signals, int[] lagOffsets, int[] weightIndexes, int sumIndex) {}

    /** Runs at least one step of the lanes that start at {@code firstLane}, on the arrays of a {@link SignalBuffer}. */
    void runSteps(
            Binding binding,
            double[][] windows,
            int[] stepIndexes,
            double[] weights,
            double[] laneSums,
            int firstLane,
            int stepCount);
}
