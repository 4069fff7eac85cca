package io.arimadb.model.kernel;

import io.arimadb.model.kernel.FilterGraph.StateBlock;
import io.arimadb.model.series.TaskResult;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Checks seeded start states without sending any state. Each chunk adds a random projection of its end state to the
 * pass's sums and subtracts that of its start state. The weights depend on the boundary's row index, so equal states
 * cancel, and what remains has the size of the root sum of squares of all mismatches.
 *
 * <p>For each state block the sums hold the projection, then the sum of the squared state.
 */
final class BoundaryChecksum {
    private BoundaryChecksum() {}

    static int getSumCount(Recurrence recurrence) {
        return 2 * recurrence.getGraphs().exact().stateBlocks().size();
    }

    /** Adds the state before row {@code rowIndex}, with {@code sign} 1 for an end state and -1 for a start state. */
    static void addState(RecurrenceTask task, long rowIndex, double[] state, int sign, double[] sums) {
        SplittableRandom random = new SplittableRandom(rowIndex);
        List<StateBlock> blocks = task.selectGraph(rowIndex).stateBlocks();
        int sumIndex = task.recurrence().getShape().getSumCount();
        for (StateBlock block : blocks) {
            for (int i = block.offset(); i < block.offset() + block.length(); i++) {
                double uniform = random.nextDouble() - 0.5;
                double weight = Math.copySign(0.75, uniform) + uniform;
                sums[sumIndex] += sign * weight * state[i];
                sums[sumIndex + 1] += state[i] * state[i];
            }
            sumIndex += 2;
        }
    }

    /** Returns the result of a chunk that ends before {@code endRowIndex}. Only the last chunk outputs its end state. */
    static TaskResult finishChunk(RecurrenceTask task, long endRowIndex, double[] endState, double[] sums) {
        if (endRowIndex == task.seriesRowCount()) {
            return new TaskResult(sums, List.of(endState));
        }
        addState(task, endRowIndex, endState, 1, sums);
        return new TaskResult(sums, List.of(new double[0]));
    }

    static Mismatch measureMismatch(RecurrenceTask task, double[] sums) {
        int firstIndex = task.recurrence().getShape().getSumCount();
        double[] differences = new double[getSumCount(task.recurrence()) / 2];
        double[] magnitudes = new double[differences.length];
        Arrays.setAll(differences, i -> Math.abs(sums[firstIndex + 2 * i]));
        Arrays.setAll(magnitudes, i -> Math.sqrt(sums[firstIndex + 2 * i + 1]));
        return Mismatch.of(task, differences, magnitudes);
    }
}
