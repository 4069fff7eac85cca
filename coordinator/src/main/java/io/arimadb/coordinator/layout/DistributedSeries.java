package io.arimadb.coordinator.layout;

import io.arimadb.coordinator.layout.SeriesAssembler.AssembledSeries;
import io.arimadb.coordinator.pass.PassBatcher;
import io.arimadb.coordinator.pass.PassReport;
import io.arimadb.coordinator.pass.PassRunner;
import io.arimadb.coordinator.pass.PassTask;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.WrittenBlock;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A series whose chunks are on the workers. Its chunks are kept until it is closed. */
final class DistributedSeries implements TableSeries {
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

    @Override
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

    @Override
    public List<WrittenBlock> writeOutputs(
            ChunkTask task, List<double[]> chunkInputs, Supplier<BlockTarget> targetSupplier) {
        return shared.runner.writeOutputs(new PassTask(task, chunkInputs), targetSupplier);
    }

    @Override
    public long getGapCount() {
        return shared.series.gaps().occurrences().count();
    }

    @Override
    public long getBytesRedistributed() {
        return shared.runner.context().getBytesRedistributed();
    }

    @Override
    public long getLastKey() {
        return shared.series.statistics().last().key();
    }

    @Override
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
