package io.arimadb.coordinator.fragment;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import io.arimadb.expression.SqlLimits;
import io.arimadb.rpc.proto.BlockOutput;
import io.arimadb.rpc.proto.FragmentTask;
import io.arimadb.rpc.proto.FragmentTaskResult;
import io.arimadb.rpc.proto.SeriesOrdinals;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has tasks write blocks of a table, and passes on the first complete result of each. Those of other attempts are never committed.
 * Only the thread that runs the fragment changes the transaction.
 */
final class BlockOutputs implements FragmentOutput, AutoCloseable {
    private static final int INITIAL_TARGET_COUNT = 4;
    private static final int TARGET_GROWTH_FACTOR = 8;
    private static final int MAX_TARGET_COUNT = 2048;

    /** Replaces the ids of a result that queues, since {@link TaskSeries} has or has dropped them. */
    private static final ByteString RECEIVED_IDS = ByteString.copyFrom(new byte[1]);

    private final TableAppender table;
    private final Consumer<FragmentTaskResult> consumer;
    private final WaitingThread statementThread = new WaitingThread();
    private final BitSet doneTasks = new BitSet();
    private final Map<Integer, Integer> targetCountsByTask = new ConcurrentHashMap<>();
    private final TaskSeries series;
    private volatile int targetCount = INITIAL_TARGET_COUNT;

    /** @param expectedSeries null if the table has no series column */
    BlockOutputs(TableAppender table, @Nullable SeriesOrdinals expectedSeries, Consumer<FragmentTaskResult> consumer) {
        this.table = table;
        series = new TaskSeries(expectedSeries, table::openReservation, SqlLimits.MEMORY_TIMEOUT);
        this.consumer = consumer;
    }

    @Override
    public boolean hasResult(int taskIndex) {
        return doneTasks.get(taskIndex);
    }

    @Override
    public void describeOutput(int taskIndex, FragmentTask.Builder task) {
        int count = targetCount;
        targetCountsByTask.put(taskIndex, count);
        BlockOutput.Builder output = table.describeOutput(count);
        series.findSeries(taskIndex).ifPresent(output::setSeries);
        task.setBlockOutput(output);
    }

    @Override
    public void awaitJob(ListenableFuture<?> job) {
        statementThread.awaitJob(job);
    }

    @Override
    public FragmentTaskResult receiveResult(int taskIndex, FragmentTaskResult result) {
        if (result.getSeriesIds().isEmpty()) {
            return result;
        }
        byte[] ids = result.getSeriesIds().toByteArray();
        series.receiveIds(taskIndex, ids, table.estimateWorkingBytes(ids));
        return result.toBuilder().setSeriesIds(RECEIVED_IDS).build();
    }

    @Override
    public void acceptResult(int taskIndex, int workerId, FragmentTaskResult result) {
        statementThread.runAction(() -> applyResult(taskIndex, result));
    }

    @Override
    public void close() {
        series.close();
    }

    private void applyResult(int taskIndex, FragmentTaskResult result) {
        if (result.getNeedsMoreTargets()) {
            int count = requireNonNull(targetCountsByTask.get(taskIndex));
            SqlLimits.checkLimit(
                    "the number of blocks that are written for one block that is read", count + 1L, MAX_TARGET_COUNT);
            targetCount = Math.max(targetCount, TARGET_GROWTH_FACTOR * count);
        } else if (!result.getSeriesIds().isEmpty()) {
            series.resolveIds(taskIndex, table::findReservedOrdinals);
        } else {
            doneTasks.set(taskIndex);
            series.finishTask(taskIndex);
            consumer.accept(result);
        }
    }
}
