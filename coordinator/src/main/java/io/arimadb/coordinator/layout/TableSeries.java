package io.arimadb.coordinator.layout;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.pass.PassReport;
import io.arimadb.model.regression.RegressionSource;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.WrittenBlock;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A series that was read from a table snapshot. Its rows are those that the estimator sees. It holds resources until it is closed. */
public interface TableSeries extends ChunkedSeries, RegressionSource, AutoCloseable {
    /**
     * Returns a handle for one thread's fits, which reports their passes. A pass waits briefly for a task from every
     * open handle, so create all handles before the fits start, and close each as soon as its last fit ends.
     */
    TableSeries observe(Consumer<PassReport> listener);

    /**
     * Has the workers store the output of {@code task}, one value per row, as blocks of (time, double precision) rows.
     *
     * @param targetSupplier reserves a block; called concurrently, and again for each retry
     */
    List<WrittenBlock> writeOutputs(ChunkTask task, List<double[]> chunkInputs, Supplier<BlockTarget> targetSupplier);

    /** Lists at most {@code maxCount} defects. The series must be open under {@code OnGap.IGNORE}. */
    SeriesDefects listDefects(int maxCount);

    long getBytesRedistributed();

    /** Returns the number of the workers' cores that a pass can use. */
    int getCoreCount();

    /** Reserves {@code bytesPerThread} for at most {@code maxCount} threads until the close, and returns how many may run. */
    int reserveThreads(int maxCount, long bytesPerThread);

    /** Returns a view that is valid until this series is closed. */
    @Override
    TableSeries markGaps(int period);

    /**
     * Returns how to open this series again with more memory, if a call on it has failed with {@code OUT_OF_MEMORY} because
     * of what other series hold. It must be closed first.
     */
    Optional<Supplier<TableSeries>> findReopener();

    @Override
    void close();

    /** Applies the repeatable {@code action} to the series of {@code opener}, which queues again whenever it cannot grow. */
    static <T> T callWithSeries(Supplier<TableSeries> opener, Function<TableSeries, T> action) {
        Supplier<TableSeries> nextOpener = opener;
        while (true) {
            try (TableSeries series = nextOpener.get()) {
                try {
                    return action.apply(series);
                } catch (ArimadbException e) {
                    nextOpener = series.findReopener()
                            .filter(_ -> e.getCode() == ErrorCode.OUT_OF_MEMORY)
                            .orElseThrow(() -> e);
                }
            }
        }
    }
}
