package io.arimadb.model.estimator;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.regression.RegressionSeries;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import java.lang.foreign.MemorySegment;

/**
 * Fits ARIMA models by maximizing the likelihood of the observed readings (docs/estimator.md). For a complete series and the default
 * method that is conditional sum of squares, which has a faster estimator.
 *
 * <p>An instance serves the orders of one search on one series, which share the estimates of nested orders. Thread-safe.
 */
public final class Estimator {
    private final FitOptions options;
    private final CssEstimator cssEstimator;
    private final LikelihoodEstimator likelihoodEstimator;
    private final RegressionEstimator regressionEstimator;

    public Estimator(FitOptions options) {
        this.options = options;
        cssEstimator = new CssEstimator(options);
        likelihoodEstimator = new LikelihoodEstimator(options);
        regressionEstimator = new RegressionEstimator(options);
    }

    /** Bounds what one thread's optimizer holds between steps: about twelve Hessians with an object for each element. */
    public static long estimateThreadBytes(Order order) {
        long dimension = order.getCoefficientCount() + 1L;
        return 12 * 36 * dimension * dimension;
    }

    /** Fits one order as {@link #fitOrder} does. */
    public static FittedModel fit(ChunkedSeries series, Order order, FitOptions options, FitListener listener) {
        return new Estimator(options).fitOrder(series, order, listener);
    }

    /** Fits one order as {@link #fitOrderSequentially} does, with {@code chunkRowCounts} of the default size from {@link ChunkBoundaries}. */
    public static FittedModel fitSequential(
            MemorySegment values, int[] chunkRowCounts, Order order, FitOptions options) {
        return new Estimator(options).fitOrderSequentially(values, LocalSeries.ofChunks(values, chunkRowCounts), order);
    }

    /**
     * Fits {@code order} where the chunks are stored.
     *
     * @throws ArimadbException with {@link ErrorCode#INVALID_SERIES} or {@link ErrorCode#NOT_CONVERGED}
     */
    public FittedModel fitOrder(ChunkedSeries series, Order order, FitListener listener) {
        return options.isSumOfSquares(series.getFilledRowCount())
                ? cssEstimator.fitOrder(series, order, listener)
                : likelihoodEstimator.fitOrder(series, order, listener);
    }

    /**
     * Fits {@code values}, consecutive doubles in native byte order, and ends with scalar passes over all of them on one thread.
     *
     * @param chunks the same values with their mask, from {@link LocalSeries#ofChunks}
     */
    public FittedModel fitOrderSequentially(MemorySegment values, ChunkedSeries chunks, Order order) {
        return options.isSumOfSquares(chunks.getFilledRowCount())
                ? cssEstimator.fitOrderSequentially(values, chunks, order)
                : likelihoodEstimator.fitOrderSequentially(chunks, order);
    }

    /** Fits a regression whose errors have {@code order}, where the chunks are stored. */
    public FittedModel fitRegression(RegressionSeries series, Order order, FitListener listener) {
        return regressionEstimator.fitOrder(series, order, listener, false);
    }

    /** As {@link #fitRegression}, and ends with scalar passes over all rows on one thread. */
    public FittedModel fitRegressionSequentially(RegressionSeries series, Order order) {
        return regressionEstimator.fitOrder(series, order, FitListener.NONE, true);
    }
}
