package io.arimadb.model.regression;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.Memo;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.DerivedSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The errors of a regression series, as an ordinary series. They are computed for each task where the chunks are, and never stored. */
public final class ErrorSeries implements DerivedSeries {
    private final RegressionSeries source;
    private final RegressionErrors errors;
    private final Supplier<HashCode> digest;

    /** Null if the source keeps the statistics. */
    private final @Nullable Map<StatisticKey, Memo<Object>> ownStatistics;

    private record CacheKey(HashCode digest, StatisticKey key) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return key.estimateBytes();
        }

        @Override
        public boolean dependsOnChunks() {
            return key.dependsOnChunks();
        }
    }

    /** @param isTransient whether the errors serve one evaluation, so that their statistics must not outlast them */
    ErrorSeries(RegressionSeries source, RegressionErrors errors, boolean isTransient) {
        this.source = source;
        this.errors = errors;
        digest = Suppliers.memoize(errors::computeDigest);
        ownStatistics = isTransient ? new ConcurrentHashMap<>() : null;
    }

    /** Returns the task of the source that runs {@code task} on these errors. */
    public ChunkTask wrapTask(ChunkTask task) {
        ErrorTask wrapped = new ErrorTask(errors, task);
        if (!source.canSendHistory(wrapped.historyLength())) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "each chunk needs the %d rows before it, which is too many for %d regressors of the source table; use regressor_table, fewer regressors or shorter periods"
                            .formatted(wrapped.historyLength(), errors.design().storedColumnCount()));
        }
        return wrapped;
    }

    @Override
    public ChunkedSeries getSourceRows() {
        return source.rows();
    }

    @Override
    public long getFilledRowCount() {
        return source.rows().getFilledRowCount();
    }

    @Override
    public TaskResult runTask(ChunkTask task, List<double[]> chunkInputs) {
        return source.rows().runTask(wrapTask(task), chunkInputs);
    }

    @Override
    public SeriesRows readRows(long firstRowIndex, int count) {
        long startIndex = Math.max(0, firstRowIndex - errors.getContextLength());
        long endIndex = Math.min(getRowCount(), firstRowIndex + count + errors.getContextLength());
        ErrorReader reader = errors.createReader();
        List<SeriesRows> parts = new ArrayList<>();
        source.readBlocks(startIndex, endIndex, rows -> parts.add(RegressionErrors.computeErrors(reader, rows)));
        SeriesRows rows = SeriesRows.concat(parts);
        errors.fillGaps(rows);
        int firstRow = (int) (firstRowIndex - startIndex);
        return rows.slice(firstRow, firstRow + count);
    }

    @Override
    public <T> T memoize(StatisticKey key, Class<T> type, Supplier<T> computation) {
        if (!key.dependsOnValues()) {
            return source.rows().memoize(key, type, computation);
        }
        return ownStatistics == null
                ? source.rows().memoize(new CacheKey(digest.get(), key), type, computation)
                : type.cast(
                        ownStatistics.computeIfAbsent(key, _ -> new Memo<>()).get(computation));
    }
}
