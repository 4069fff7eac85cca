package io.arimadb.coordinator.fragment;

import io.arimadb.common.MemoryBudget;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.rpc.fragment.SpoolReader;
import io.arimadb.rpc.proto.FragmentTask;
import io.arimadb.rpc.proto.SpoolOutput;
import io.arimadb.storage.RowBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns the rows of a last fragment in the order of its tasks. It runs them in growing waves, so that a reader that stops
 * early causes little work, and the workers spool one wave at a time. Not thread-safe.
 */
public final class ResultReader implements AutoCloseable {
    private static final int WAVE_GROWTH_FACTOR = 8;

    /** A wave grows only while the coordinator would read it in about a second. */
    private static final long TARGET_WAVE_BYTES = 256 << 20;

    private final FragmentStatement statement;
    private final FragmentTask template;
    private final FragmentInput input;
    private final MemoryBudget.Reservation reservation;
    private @Nullable Wave wave;
    private int nextTaskIndex;
    private int waveTaskCount;

    private record Wave(String spoolId, PartitionInput input, SpooledOutputs outputs, SpoolReader reader) {}

    ResultReader(
            FragmentStatement statement,
            FragmentTask template,
            FragmentInput input,
            MemoryBudget.Reservation reservation) {
        this.statement = statement;
        this.template = template;
        this.input = input;
        this.reservation = reservation;
        waveTaskCount = Math.max(
                1,
                statement.getCapacitiesByWorker().values().stream()
                        .mapToInt(Integer::intValue)
                        .sum());
    }

    /** Returns the next batch, which has rows, or null at the end. */
    public @Nullable RowBatch readBatch() {
        while (wave != null || nextTaskIndex < input.getTaskCount()) {
            Wave current = wave != null ? wave : runWave();
            wave = current;
            Fragment.runWithRecovery(
                    workerId -> {
                        current.input().recoverOutputs(workerId);
                        current.reader().setPartitions(current.outputs().locatePartitions(0, 1));
                    },
                    current.reader()::fetchBatches);
            VectorBatch batch = current.reader().readBatch();
            if (batch != null) {
                return batch.copyRows(0, batch.getRowCount());
            }
            releaseWave();
        }
        return null;
    }

    @Override
    public void close() {
        nextTaskIndex = input.getTaskCount();
        releaseWave();
    }

    private Wave runWave() {
        TaskRange tasks =
                new TaskRange(input, nextTaskIndex, Math.min(waveTaskCount, input.getTaskCount() - nextTaskIndex));
        SpoolOutput spool = statement.createSpool(List.of(), 1);
        SpooledOutputs outputs = new SpooledOutputs(spool, tasks.taskCount());
        Fragment fragment = new Fragment(statement, template, tasks, outputs);
        fragment.runTasks();
        nextTaskIndex += tasks.taskCount();
        long heapBytes = outputs.getPartitionHeapBytes()[0];
        waveTaskCount = (int) Math.min(
                input.getTaskCount(),
                (long) waveTaskCount * Math.clamp(TARGET_WAVE_BYTES / (heapBytes + 1), 1, WAVE_GROWTH_FACTOR));
        reservation.resize(Math.min(4 * heapBytes, SpoolReader.MAX_HEAP_BYTES), SqlLimits.MEMORY_TIMEOUT);
        return new Wave(
                spool.getSpoolId(),
                new PartitionInput(fragment, outputs, statement),
                outputs,
                new SpoolReader(statement.getScheduler(), statement::readSpool, outputs.locatePartitions(0, 1)));
    }

    private void releaseWave() {
        reservation.close();
        if (wave != null) {
            statement.releaseData(List.of(wave.spoolId()));
            wave = null;
        }
    }
}
