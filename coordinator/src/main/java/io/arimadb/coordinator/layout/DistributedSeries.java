package io.arimadb.coordinator.layout;

import io.arimadb.coordinator.layout.SeriesAssembler.AssembledSeries;
import io.arimadb.coordinator.pass.PassBatcher;
import io.arimadb.coordinator.pass.PassReport;
import io.arimadb.coordinator.pass.PassRunner;
import io.arimadb.coordinator.pass.PassTask;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.WrittenBlock;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A series whose chunks are on the workers. Its chunks are kept until it is closed. */
public final class DistributedSeries implements ChunkedSeries, AutoCloseable {
    private final Shared shared;
    private final Consumer<PassReport> reportListener;
    private final Runnable closeAction;
    private final AtomicBoolean closed = new AtomicBoolean();

    /** What a series has in common with the handles from {@link #observe}. */
    record Shared(AssembledSeries series, PassRunner runner, PassBatcher batcher, StatisticCache statistics) {}

    DistributedSeries(Shared shared, Consumer<PassReport> reportListener, Runnable closeAction) {
        this.shared = shared;
        this.reportListener = reportListener;
        this.closeAction = closeAction;
    }

    /**
     * Returns one fit's handle, which reports that fit's passes. A pass waits briefly for a task from every open
     * handle, so create all handles before the fits start, and close each as soon as its fit ends.
     */
    public DistributedSeries observe(Consumer<PassReport> listener) {
        shared.batcher.addParticipant();
        return new DistributedSeries(shared, listener, shared.batcher::removeParticipant);
    }

    @Override
    public long getRowCount() {
        return shared.series.sequence().getRowCount();
    }

    @Override
    public int getChunkCount() {
        return shared.series.sequence().getChunks().size();
    }

    @Override
    public int getChunkRowCount(int chunkIndex) {
        return shared.series.sequence().getChunkRowCount(chunkIndex);
    }

    @Override
    public TaskResult runTask(ChunkTask task, List<double[]> chunkInputs) {
        return shared.batcher.runTask(new PassTask(task, chunkInputs), reportListener);
    }

    @Override
    public double[] readValues(long firstRowIndex, int count) {
        return shared.runner.readValues(firstRowIndex, count);
    }

    @Override
    public <T> T memoize(Object key, Class<T> type, Supplier<T> computation) {
        return type.cast(shared.statistics.getStatistic(shared.series.sequence().getDigest(), key, computation));
    }

    /**
     * Has the workers store the output of {@code task}, one value per row, as blocks of (time, double precision) rows.
     *
     * @param targetSupplier reserves a block; called concurrently, and again for each retry
     */
    public List<WrittenBlock> writeOutputs(
            ChunkTask task, List<double[]> chunkInputs, Supplier<BlockTarget> targetSupplier) {
        return shared.runner.writeOutputs(new PassTask(task, chunkInputs), targetSupplier);
    }

    public long getGapCount() {
        return shared.series.gaps().occurrences().count();
    }

    public long getBytesRedistributed() {
        return shared.runner.context().getBytesRedistributed();
    }

    public long getLastKey() {
        return shared.series.statistics().last().key();
    }

    /** Returns the sampling interval. */
    public long getKeyStep() {
        return shared.series.statistics().getKeyStep();
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            closeAction.run();
        }
    }
}
