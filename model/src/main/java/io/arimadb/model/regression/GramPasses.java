package io.arimadb.model.regression;

import com.google.common.math.IntMath;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.forecast.ColumnFilter;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.GapRule;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Computes the {@link GramMatrix} of one order on a regression series.
 *
 * @param historyFactor multiplies the rows on which each chunk starts its filter
 */
record GramPasses(RegressionSeries series, LikelihoodSpec spec, int historyFactor) {
    /** The most rows that one thread reads, where the chunks cannot start their own filters. */
    private static final long MAX_SEQUENTIAL_ROW_COUNT = 1 << 24;

    /** With a longer history for each row of a chunk, one thread does less work than the chunks. */
    private static final int MAX_HISTORY_RATIO = 16;

    private static final int HISTORY_GROWTH = 4;

    GramPasses(RegressionSeries series, LikelihoodSpec spec) {
        this(series, spec, 1);
    }

    /** Returns these passes with a longer history, unless they have all earlier rows already, or cannot run with more. */
    Optional<GramPasses> lengthenHistory(double[] armaCoefficients) {
        GramPasses longer = new GramPasses(series, spec, HISTORY_GROWTH * historyFactor);
        int length = computeHistoryLength(armaCoefficients);
        boolean isPartial = series.rows().getChunkCount() > 1
                && length < series.rows().getRowCount()
                && series.canSendHistory(length);
        return Optional.of(longer)
                .filter(_ -> isPartial
                        && (canRunSequentially()
                                || series.canSendHistory(longer.computeHistoryLength(armaCoefficients))));
    }

    /** Takes the arguments of a {@link GramTask}. Runs on the chunks, unless the filter depends on too many earlier rows. */
    GramMatrix computeMatrix(double[] armaCoefficients, double[] coefficients, boolean hasConstant) {
        ChunkedSeries rows = series.rows();
        int historyLength = rows.getChunkCount() == 1 ? 0 : computeHistoryLength(armaCoefficients);
        boolean isHistoryLong = historyLength > MAX_HISTORY_RATIO * (rows.getRowCount() / rows.getChunkCount());
        if (historyLength == Integer.MAX_VALUE
                || !series.canSendHistory(historyLength)
                || (isHistoryLong && canRunSequentially())) {
            return computeSequentially(armaCoefficients, coefficients, hasConstant);
        }

        GramTask task = new GramTask(
                series.design().withTableCells(new double[0]),
                spec,
                armaCoefficients,
                coefficients,
                hasConstant,
                historyLength);
        List<double[]> chunkInputs = series.sliceTable(series.design().table(), historyLength);
        return GramMatrix.fromSums(rows.runTask(task, chunkInputs).sums(), task.getColumnCount());
    }

    boolean canRunSequentially() {
        return series.rows().getRowCount() <= MAX_SEQUENTIAL_ROW_COUNT;
    }

    /** As {@link #computeMatrix}, with one filter that reads all rows on the calling thread. */
    GramMatrix computeSequentially(double[] armaCoefficients, double[] coefficients, boolean hasConstant) {
        if (!canRunSequentially()) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "order %s has an MA root too near the unit circle for a joint fit of regressors on over %d rows; lower d, or set regression => 'least_squares'"
                            .formatted(spec.order(), MAX_SEQUENTIAL_ROW_COUNT));
        }
        return filterAllRows(armaCoefficients, coefficients, hasConstant);
    }

    /** As {@link #computeSequentially}, for any number of rows. */
    GramMatrix filterAllRows(double[] armaCoefficients, double[] coefficients, boolean hasConstant) {
        return filterFirstRows(series.rows().getRowCount(), armaCoefficients, coefficients, hasConstant);
    }

    /** As {@link #filterAllRows}, for the first {@code rowCount} rows. */
    GramMatrix filterFirstRows(long rowCount, double[] armaCoefficients, double[] coefficients, boolean hasConstant) {
        GramTask task = new GramTask(series.design(), spec, armaCoefficients, coefficients, hasConstant, 0);
        long byteCount = task.estimateSize(1, 0).workingBytes() + 3L * RegressionSeries.BLOCK_BYTES;
        return series.rows().callWithMemory("a filter of the regressors", byteCount, () -> {
            GramAccumulator accumulator = new GramAccumulator(task, series.design(), true);
            series.readBlocks(0, rowCount, rows -> accumulator.consumeRows(rows, true));
            return GramMatrix.fromSums(accumulator.getSums(), task.getColumnCount());
        });
    }

    /** Returns {@link Integer#MAX_VALUE} if no history is long enough. */
    private int computeHistoryLength(double[] armaCoefficients) {
        int gapLength = series.rows().getFilledRowCount() == 0
                ? 0
                : 2 * GapRule.of(spec.order()).getMaxRowCount();
        OptionalInt warmUpLength = ColumnFilter.findWarmUpLength(spec.order(), armaCoefficients);
        return warmUpLength.isPresent()
                ? IntMath.saturatedMultiply(historyFactor, warmUpLength.getAsInt() + gapLength)
                : Integer.MAX_VALUE;
    }
}
