package io.arimadb.coordinator.fragment;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.ListenableFuture;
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
final class BlockOutputs implements FragmentOutput {
    private static final int INITIAL_TARGET_COUNT = 4;
    private static final int TARGET_GROWTH_FACTOR = 8;
    private static final int MAX_TARGET_COUNT = 2048;

    private final TableAppender table;
    private final Consumer<FragmentTaskResult> consumer;
    private final WaitingThread statementThread = new WaitingThread();
    private final BitSet doneTasks = new BitSet();
    private final Map<Integer, Integer> targetCountsByTask = new ConcurrentHashMap<>();
    private final Map<Integer, SeriesOrdinals> seriesByTask = new ConcurrentHashMap<>();
    private volatile int targetCount = INITIAL_TARGET_COUNT;

    /** For the tasks that have not listed theirs. In a table that is sorted by time, all blocks have about the same series. */
    private volatile @Nullable SeriesOrdinals expectedSeries;

    /** @param expectedSeries null if the table has no series column */
    BlockOutputs(TableAppender table, @Nullable SeriesOrdinals expectedSeries, Consumer<FragmentTaskResult> consumer) {
        this.table = table;
        this.expectedSeries = expectedSeries;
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
        SeriesOrdinals series = expectedSeries;
        if (series != null) {
            output.setSeries(seriesByTask.getOrDefault(taskIndex, series));
        }
        task.setBlockOutput(output);
    }

    @Override
    public void awaitJob(ListenableFuture<?> job) {
        statementThread.awaitJob(job);
    }

    @Override
    public void acceptResult(int taskIndex, int workerId, FragmentTaskResult result) {
        statementThread.runAction(() -> applyResult(taskIndex, result));
    }

    private void applyResult(int taskIndex, FragmentTaskResult result) {
        if (result.getNeedsMoreTargets()) {
            int count = requireNonNull(targetCountsByTask.get(taskIndex));
            SqlLimits.checkLimit(
                    "the number of blocks that are written for one block that is read", count + 1L, MAX_TARGET_COUNT);
            targetCount = Math.max(targetCount, TARGET_GROWTH_FACTOR * count);
        } else if (!result.getSeriesIds().isEmpty()) {
            SeriesOrdinals series = table.findOrdinals(result.getSeriesIds().toByteArray());
            seriesByTask.put(taskIndex, series);
            expectedSeries = series;
        } else {
            doneTasks.set(taskIndex);
            seriesByTask.remove(taskIndex);
            consumer.accept(result);
        }
    }
}
