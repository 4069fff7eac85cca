package io.arimadb.model.series;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Runs the same tasks on consecutive chunks, and hands the end state of each chunk to the next one of its {@link
 * ChunkGroups group}. A chain that starts inside a group takes the predecessor's output as its input. Not thread-safe.
 *
 * <p>A task with groups gets one more sum, to which each chunk adds the hash of its output and from which it subtracts that
 * of the output that it was handed. The hashes are integers, so those of correct handoffs cancel exactly.
 */
public final class ChunkChain {
    private static final double[] EMPTY = {};

    private List<TaskResult> previousResults = List.of();

    /** Returns the term of the last sum for the output of the chunk at {@code chunkIndex}. */
    public static int hashOutput(int chunkIndex, double[] output) {
        return output.length == 0 ? 0 : Arrays.hashCode(output) * (2 * chunkIndex + 1);
    }

    /** Returns the results of the chunk at {@code chunkIndex} without the outputs that its successor has consumed. */
    public static List<TaskResult> dropHandedOutputs(List<ChunkTask> tasks, int chunkIndex, List<TaskResult> results) {
        List<TaskResult> remaining = new ArrayList<>(results);
        for (int i = 0; i < tasks.size(); i++) {
            if (tasks.get(i).groups().isChained(chunkIndex + 1)) {
                remaining.set(i, new TaskResult(results.get(i).sums(), List.of(EMPTY)));
            }
        }
        return remaining;
    }

    /** As {@link ChunkOperations#execute}, for the chunk after that of the previous call. */
    public List<TaskResult> executeNext(int chunkIndex, ChunkValues values, List<TaskInput> inputs) {
        List<double[]> handedOutputs = new ArrayList<>();
        List<TaskInput> runningInputs = new ArrayList<>();
        for (int i = 0; i < inputs.size(); i++) {
            TaskInput input = inputs.get(i);
            ChunkGroups groups = input.task().groups();
            handedOutputs.add(groups.isChained(chunkIndex) ? getHandedOutput(i, input) : EMPTY);
            if (!groups.isSkipped(chunkIndex)) {
                runningInputs.add(groups.isChained(chunkIndex) ? continueFrom(handedOutputs.get(i), input) : input);
            }
        }
        Iterator<TaskResult> executed =
                ChunkOperations.execute(values, runningInputs).iterator();
        List<TaskResult> results = new ArrayList<>();
        for (int i = 0; i < inputs.size(); i++) {
            ChunkTask task = inputs.get(i).task();
            if (task.groups().isSkipped(chunkIndex)) {
                results.add(new TaskResult(new double[1], List.of(EMPTY)));
            } else if (task.groups().length() == 1) {
                results.add(executed.next());
            } else {
                results.add(linkResult(task, chunkIndex, handedOutputs.get(i), executed.next()));
            }
        }
        previousResults = results;
        return results;
    }

    private double[] getHandedOutput(int taskIndex, TaskInput input) {
        return previousResults.isEmpty()
                ? input.chunkInput()
                : previousResults.get(taskIndex).chunkOutputs().getFirst();
    }

    private static TaskInput continueFrom(double[] handedOutput, TaskInput input) {
        double[] state = ((StatefulTask) input.task()).getEndState(handedOutput);
        return new TaskInput(input.task(), input.firstRowIndex(), input.historyRows(), state);
    }

    private static TaskResult linkResult(ChunkTask task, int chunkIndex, double[] handedOutput, TaskResult result) {
        double[] output = result.chunkOutputs().getFirst();
        ((StatefulTask) task).addOutputSums(handedOutput, output);
        int sumCount = task.groups().skippedCount() > 0 ? 0 : result.sums().length;
        double[] sums = Arrays.copyOf(result.sums(), sumCount + 1);
        sums[sumCount] = (double) hashOutput(chunkIndex, output) - hashOutput(chunkIndex - 1, handedOutput);
        return new TaskResult(sums, List.of(output));
    }
}
