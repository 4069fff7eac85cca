package io.arimadb.model.iteration;

import static com.google.common.base.Preconditions.checkState;

import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.series.ChunkChain;
import io.arimadb.model.series.ChunkGroups;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.TaskResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The ranges of a series between which the coordinator corrects states. Each is a group of consecutive chunks, inside which
 * the state is handed from chunk to chunk where the chunks are (journal/state-handoff.md).
 */
final class GroupedChunks {
    /** States of this total size cost less to transfer than the parallelism that longer groups lose. */
    private static final long MAX_STATE_BYTES = 2 << 20;

    /** Such a state is no larger than the rest of its chunk's request, and without groups it can be predicted. */
    private static final long MAX_UNGROUPED_STATE_BYTES = 128;

    /** Groups never reduce a pass to half as many parallel tasks as this. */
    private static final int TARGET_GROUP_COUNT = 128;

    /** Transfers take the row count of a range as an {@code int}. */
    private static final long MAX_GROUP_ROW_COUNT = 1 << 30;

    private static final double[] EMPTY = {};

    private final ChunkedSeries series;
    private final int groupLength;
    private final long[] firstRowIndexes;

    GroupedChunks(ChunkedSeries series, int groupLength) {
        this.series = series;
        this.groupLength = groupLength;
        firstRowIndexes = new long[Math.ceilDiv(series.getChunkCount(), groupLength) + 1];
        for (int chunk = 0; chunk < series.getChunkCount(); chunk++) {
            firstRowIndexes[chunk / groupLength + 1] += series.getChunkRowCount(chunk);
        }
        for (int group = 1; group < firstRowIndexes.length; group++) {
            firstRowIndexes[group] += firstRowIndexes[group - 1];
        }
    }

    /** Returns a group length that depends on the chunks and on the shape of the task, not on its coefficients. */
    static int chooseGroupLength(ChunkedSeries series, RecurrenceTask task) {
        long stateBytes = (long) task.getChunkOutputLength(Long.MAX_VALUE) * Double.BYTES;
        if (stateBytes <= MAX_UNGROUPED_STATE_BYTES) {
            return 1;
        }
        long maxGroupCount = Math.max(TARGET_GROUP_COUNT, MAX_STATE_BYTES / Math.max(1, stateBytes));
        long maxChunkRowCount = IntStream.range(0, series.getChunkCount())
                .map(series::getChunkRowCount)
                .max()
                .orElse(0);
        int length = 1;
        while (Math.ceilDiv(series.getChunkCount(), length) > maxGroupCount
                && 2 * maxChunkRowCount * length <= MAX_GROUP_ROW_COUNT) {
            length *= 2;
        }
        return length;
    }

    int getGroupCount() {
        return firstRowIndexes.length - 1;
    }

    int getRowCount(int group) {
        return (int) (firstRowIndexes[group + 1] - firstRowIndexes[group]);
    }

    /** Returns the size of one state for each group. */
    long getStateBytes(RecurrenceTask task) {
        return IntStream.range(0, getGroupCount())
                .mapToLong(group -> (long) task.getChunkOutputLength(firstRowIndexes[group]) * Double.BYTES)
                .sum();
    }

    /** As {@link ChunkedSeries#runTask}, with one input and one output for each group. */
    TaskResult runTask(RecurrenceTask task, List<double[]> startStates) {
        if (groupLength == 1) {
            return series.runTask(task, startStates);
        }
        List<double[]> chunkInputs =
                new ArrayList<>(Collections.nCopies(startStates.isEmpty() ? 0 : series.getChunkCount(), EMPTY));
        for (int group = 0; group < startStates.size(); group++) {
            chunkInputs.set(group * groupLength, startStates.get(group));
        }
        int skippedCount = task.output() == Output.END_STATE ? countSkippableChunks(task.decayLength()) : 0;
        TaskResult result = series.runTask(task.withGroups(new ChunkGroups(groupLength, skippedCount)), chunkInputs);
        int sumCount = result.sums().length - 1;
        double checksum = result.sums()[sumCount];
        List<double[]> outputs = new ArrayList<>();
        for (int group = 0; group < getGroupCount(); group++) {
            int lastChunk = Math.min(series.getChunkCount(), (group + 1) * groupLength) - 1;
            double[] output = result.chunkOutputs().get(lastChunk);
            checksum -= ChunkChain.hashOutput(lastChunk, output);
            // A group can end with a shorter state than it starts with. The scan requires equal lengths.
            outputs.add(Arrays.copyOf(output, task.getChunkOutputLength(firstRowIndexes[group])));
        }
        checkState(checksum == 0, "a chunk did not start from the end state of its predecessor");
        return new TaskResult(Arrays.copyOf(result.sums(), sumCount), outputs);
    }

    /** A group's end state depends only on its last {@code decayLength} rows. No group starts from that of the last. */
    private int countSkippableChunks(long decayLength) {
        int skippedCount = groupLength - 1;
        for (int group = 0; group < getGroupCount() - 1; group++) {
            int firstOffset = groupLength;
            for (long rowCount = 0; rowCount < decayLength && firstOffset > 0; ) {
                firstOffset--;
                rowCount += series.getChunkRowCount(group * groupLength + firstOffset);
            }
            skippedCount = Math.min(skippedCount, firstOffset);
        }
        return skippedCount;
    }
}
