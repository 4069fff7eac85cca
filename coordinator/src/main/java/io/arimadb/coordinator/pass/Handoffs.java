package io.arimadb.coordinator.pass;

import io.arimadb.rpc.chunk.MergeNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The states that cross from one request of a pass to another, where a group of chunks spans workers. Inside a request, the
 * worker hands them on itself. Thread-safe.
 */
final class Handoffs {
    private final List<PassTask> tasks;
    /** By the index of the chunk that takes them, one for each task. */
    private final Map<Integer, List<double[]>> outputsBySuccessor = new ConcurrentHashMap<>();

    private final int groupLength;

    Handoffs(List<PassTask> tasks) {
        this.tasks = tasks;
        groupLength = tasks.stream()
                .mapToInt(task -> task.task().groups().length())
                .max()
                .orElse(1);
    }

    /** Returns whether no chunk hands a state to another. */
    boolean isEmpty() {
        return groupLength == 1;
    }

    /** Keeps the outputs of the last chunk of {@code node}, whose successor is not done. */
    void addOutputs(MergeNode node) {
        if (node.getEndChunkIndex() % groupLength != 0) {
            outputsBySuccessor.putIfAbsent(
                    node.getEndChunkIndex(),
                    node.results().stream()
                            .map(result -> result.chunkOutputs().getLast())
                            .toList());
        }
    }

    /** Returns those of the ascending {@code indexes} whose inputs are known, or result from earlier ones of them. */
    List<Integer> selectRunnable(List<Integer> indexes) {
        List<Integer> runnable = new ArrayList<>();
        for (int index : indexes) {
            if (index % groupLength == 0
                    || outputsBySuccessor.containsKey(index)
                    || (!runnable.isEmpty() && runnable.getLast() == index - 1)) {
                runnable.add(index);
            }
        }
        return runnable;
    }

    /** Returns each task's input for a runnable chunk, in a request that has its predecessor or not. */
    List<double[]> getInputs(int chunkIndex, boolean hasPredecessor) {
        List<double[]> inputs = new ArrayList<>();
        for (PassTask task : tasks) {
            inputs.add(
                    task.task().groups().isChained(chunkIndex) && !hasPredecessor
                            ? Objects.requireNonNull(outputsBySuccessor.get(chunkIndex))
                                    .get(inputs.size())
                            : task.getChunkInput(chunkIndex));
        }
        return inputs;
    }
}
