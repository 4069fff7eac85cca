package io.arimadb.model.estimator;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitOptions.InitialValues;
import io.arimadb.model.FitPhase;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.iteration.ChunkedObjective;
import io.arimadb.model.iteration.Objective;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.optimizer.RowIteration;
import io.arimadb.model.optimizer.RowIteration.HessianSource;
import io.arimadb.model.optimizer.StandardErrors;
import io.arimadb.model.optimizer.StartConfirmation;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.start.Start;
import io.arimadb.model.start.StartingRule;
import io.arimadb.model.start.SummaryLevels;
import io.arimadb.model.summary.SeriesChecks;
import io.arimadb.model.summary.SeriesSummary;
import java.lang.foreign.MemorySegment;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Fits ARIMA models by conditional sum of squares: chooses a start on the series' summary, and iterates on the rows until
 * they confirm the minimum. The chunked and the sequential fit differ only in how that iteration reads the rows.
 *
 * <p>An instance serves the orders of one search on one series, which share the minima of nested orders. Thread-safe.
 */
public final class Estimator {
    /**
     * A start that is this many steps from convergence leaves no choice of minimum. A longer path could amplify the
     * rounding error of the chunking, so it is taken on the canonical tiles.
     */
    private static final int MAX_DIRECT_STEP_COUNT = 2;

    /** The rows must reproduce the sum of squares of a minimum of the tiles this closely. */
    private static final double MAX_RELATIVE_ERROR = 1e-8;

    private final FitOptions options;
    private final StartingRule startingRule;

    public Estimator(FitOptions options) {
        this.options = options;
        startingRule = new StartingRule(options);
    }

    /** Fits one order as {@link #fitOrder} does. */
    public static FittedModel fit(ChunkedSeries series, Order order, FitOptions options, FitListener listener) {
        return new Estimator(options).fitOrder(series, order, listener);
    }

    /** Fits one order as {@link #fitOrderSequentially} does, with {@code chunkRowCounts} from {@link ChunkBoundaries}. */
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
        SeriesChecks.checkRowCount(series.getRowCount(), order, options.includesMean(order));

        boolean isCanonical = options.withIncludeMean(null).equals(FitOptions.DEFAULT);
        return fitRows(
                series, order, listener, isCanonical, passes -> new ChunkedObjective(series, order, options, passes));
    }

    /**
     * Fits {@code values}, consecutive doubles in native byte order, with the scalar recurrence on one thread.
     *
     * @param tiles the same values, from {@link LocalSeries#ofChunks}
     */
    public FittedModel fitOrderSequentially(MemorySegment values, LocalSeries tiles, Order order) {
        SeriesChecks.checkRowCount(tiles.getRowCount(), order, options.includesMean(order));
        return fitRows(tiles, order, FitListener.NONE, false, _ -> new SequentialObjective(values, order));
    }

    private FittedModel fitRows(
            ChunkedSeries tiles,
            Order order,
            FitListener listener,
            boolean isCanonical,
            Function<PassListener, Objective> rowsFactory) {
        listener.onPhase(FitPhase.SUMMARIZING);
        SummaryLevels levels = new SummaryLevels(tiles, order, options.includesMean(order));
        SeriesSummary summary = levels.getSummary();
        SeriesChecks.checkVariation(summary, order);
        ParameterTransform transform = levels.getTransform();
        long rowCount = tiles.getRowCount();
        if (options.initialValues() == InitialValues.ZERO) {
            listener.onPhase(FitPhase.ITERATING);
            double[] zero = new double[transform.getDimension()];
            RowIteration.Result result =
                    RowIteration.minimize(rowsFactory, rowCount, transform, zero, HessianSource.NONE, listener);
            return createModel(order, levels, rowCount, result, 0);
        }
        Start start = startingRule.findStart(tiles, order);
        listener.onPhase(FitPhase.ITERATING);
        HessianSource hessians = levels.getHessianSource(start);
        int earlierPassCount = 0;
        if (!start.isTied() && (isCanonical || start.isExact())) {
            int maxStepCount = isCanonical ? RowIteration.MAX_STEP_COUNT : MAX_DIRECT_STEP_COUNT;
            RowIteration.Result result = RowIteration.minimize(
                    rowsFactory,
                    rowCount,
                    transform,
                    start.point(),
                    hessians,
                    listener,
                    maxStepCount,
                    start.isExact() ? new StartConfirmation(transform, start.sumOfSquares()) : null);
            if (isCanonical || result.converged()) {
                return createModel(order, levels, rowCount, result, start.getPassCount());
            }
            earlierPassCount = result.passCount();
        }
        Start minimum = startingRule.iterateOnTiles(tiles, order);
        // A second run could converge by the chance of its rounding, where a fit on the tiles fails.
        checkConvergence(order, summary, minimum.sumOfSquares(), minimum.isExact());
        IntFunction<RowIteration.Result> iteration = maxStepCount -> RowIteration.minimize(
                rowsFactory, rowCount, transform, minimum.point(), hessians, listener, maxStepCount, null);
        // Along a ridge, the rounding error of the chunking would decide where a step ends.
        RowIteration.Result result = iteration.apply(minimum.isTied() ? 0 : RowIteration.MAX_STEP_COUNT);
        if (!result.converged()
                && Math.abs(result.sumOfSquares().value() / minimum.sumOfSquares() - 1) < MAX_RELATIVE_ERROR) {
            // Steps at the level of rounding noise need not converge again, so the minimum of the tiles stands.
            if (result.stepCount() > 0) {
                earlierPassCount += result.passCount();
                result = iteration.apply(0);
            }
            result = result.withConverged(Double.isFinite(result.sumOfSquares().value()));
        }
        return createModel(order, levels, rowCount, result, earlierPassCount + minimum.getPassCount());
    }

    private static void checkConvergence(Order order, SeriesSummary summary, double sumOfSquares, boolean converged) {
        SeriesChecks.checkResidualVariation(summary, order, sumOfSquares);
        if (!converged) {
            throw new ArimadbException(
                    ErrorCode.NOT_CONVERGED,
                    "order " + order + " did not converge, probably because the rows do not determine its coefficients;"
                            + " lower p or q, or change d");
        }
    }

    private static FittedModel createModel(
            Order order, SummaryLevels levels, long rowCount, RowIteration.Result result, int earlierPassCount) {
        SeriesSummary summary = levels.getSummary();
        checkConvergence(order, summary, result.sumOfSquares().value(), result.converged());
        return new FittedModel(
                order,
                result.coefficients(),
                StandardErrors.compute(result.sumOfSquares(), summary.getRowCount()),
                rowCount,
                result.sumOfSquares().value(),
                levels.getTransform().isAtBoundary(result.point()),
                result.stepCount(),
                earlierPassCount + result.passCount(),
                summary.getLastValues(order.getConditioningRowCount()),
                result.lastResiduals());
    }
}
