package io.arimadb.model.kernel;

import io.arimadb.model.kernel.FilterGraph.StateBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The true states at the boundaries of consecutive row ranges (chunks or lanes) that ran from assumed start states. The
 * recurrence is linear in its state, so {@code true[i+1] = end[i] + A^L (true[i] - assumed[i])}, which reads no rows.
 *
 * @param startStates the corrected start state of each range
 * @param endState the corrected end state of the last range
 * @param mismatch the difference between the assumed and the corrected start states
 */
public record BoundaryScan(List<double[]> startStates, double[] endState, Mismatch mismatch) {
    /**
     * Scans the ranges. The first assumed state must be true. Elements that an assumed state lacks are zero.
     *
     * @param rowCounts the row count by range index
     */
    public static BoundaryScan scanStates(
            RecurrenceTask task, IntUnaryOperator rowCounts, List<double[]> assumedStates, List<double[]> endStates) {
        BoundaryScan scan = scanStates(task, rowCounts, assumedStates, endStates, StateTransfer.BY_FACTOR);
        // Coupling is expensive, and of no use to states that are already true.
        return scan.mismatch().exceedsTolerance() && task.recurrence().getScanCount() > 1
                ? scanStates(task, rowCounts, assumedStates, endStates, StateTransfer.COUPLED)
                : scan;
    }

    /** As the public method, with one {@code transfer}. */
    static BoundaryScan scanStates(
            RecurrenceTask task,
            IntUnaryOperator rowCounts,
            List<double[]> assumedStates,
            List<double[]> endStates,
            StateTransfer transfer) {
        List<StateBlock> blocks = task.recurrence().getGraphs().exact().stateBlocks();
        Precision precision = task.recurrence().getPrecision();
        int width = precision.getWidth();
        double[] differences = new double[blocks.size()];
        double[] magnitudes = new double[blocks.size()];
        List<double[]> startStates = new ArrayList<>();
        double[] state = assumedStates.getFirst();
        for (int range = 0; range < endStates.size(); range++) {
            double[] endState = endStates.get(range).clone();
            startStates.add(Arrays.copyOf(state, endState.length));
            double[] change = startStates.getLast().clone();
            precision.addNumbers(assumedStates.get(range), -1, change);
            transfer.correctEndState(task, change, rowCounts.applyAsInt(range), endState);
            for (int i = 0; i < blocks.size() && blocks.get(i).offset() * width < endState.length; i++) {
                StateBlock block = blocks.get(i);
                differences[i] = Math.max(differences[i], block.computeMaxNorm(change, width));
                magnitudes[i] = Math.max(magnitudes[i], block.computeMaxNorm(endState, width));
            }
            state = endState;
        }
        return new BoundaryScan(startStates, state, Mismatch.of(task, differences, magnitudes));
    }
}
