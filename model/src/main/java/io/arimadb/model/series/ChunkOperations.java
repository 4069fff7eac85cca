package io.arimadb.model.series;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Executes tasks on one chunk. A result depends only on the chunk's values and on its own {@link TaskInput}. */
public final class ChunkOperations {
    /** Evaluations share a read of the chunk while their working memory stays within this size. */
    private static final long MAX_SHARED_WORKING_BYTES = 32 << 20;

    private ChunkOperations() {}

    /** Returns one result per element of {@code inputs}, computed on the calling thread. */
    public static List<TaskResult> execute(ChunkValues values, List<TaskInput> inputs) {
        Map<TaskInput, TaskResult> evaluations = new IdentityHashMap<>();
        for (List<TaskInput> batch : splitEvaluations(inputs)) {
            List<TaskResult> batchResults = batch.getFirst().task().executeBatch(values, batch);
            for (int i = 0; i < batch.size(); i++) {
                evaluations.put(batch.get(i), batchResults.get(i));
            }
        }
        return inputs.stream()
                .map(input -> input.task().isEvaluation()
                        ? requireNonNull(evaluations.get(input))
                        : input.task().execute(values, input))
                .toList();
    }

    /** Returns a bound on what {@link #execute} allocates at one time for a chunk of {@code rowCount} rows, besides results. */
    public static long estimateWorkingBytes(List<ChunkTask> tasks, int rowCount) {
        long maxBytes = 0;
        long sharedBytes = 0;
        for (ChunkTask task : tasks) {
            long byteCount = task.estimateSize(1, rowCount).workingBytes();
            maxBytes = Math.max(maxBytes, byteCount);
            // Only recurrences advance together.
            sharedBytes += task instanceof StatefulTask ? byteCount : 0;
        }
        return Math.max(maxBytes, Math.min(sharedBytes, MAX_SHARED_WORKING_BYTES));
    }

    private static List<List<TaskInput>> splitEvaluations(List<TaskInput> inputs) {
        List<List<TaskInput>> batches = new ArrayList<>();
        long batchBytes = 0;
        // This puts the tasks of one class together, and keeps their order.
        for (TaskInput input :
                Multimaps.index(inputs, own -> own.task().getClass()).values()) {
            if (input.task().isEvaluation()) {
                long workingBytes = input.task().estimateSize(1, 0).workingBytes();
                if (batches.isEmpty()
                        || batches.getLast().getFirst().task().getClass()
                                != input.task().getClass()
                        || batchBytes + workingBytes > MAX_SHARED_WORKING_BYTES) {
                    batches.add(new ArrayList<>());
                    batchBytes = 0;
                }
                batches.getLast().add(input);
                batchBytes += workingBytes;
            }
        }
        return batches;
    }
}
