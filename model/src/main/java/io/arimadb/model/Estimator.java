package io.arimadb.model;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.FitOptions.InitialValues;
import io.arimadb.model.iteration.ChunkedObjective;
import io.arimadb.model.iteration.Objective;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.optimizer.ParameterTransform.Region;
import io.arimadb.model.optimizer.StandardErrors;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.SeriesSummary;
import io.arimadb.model.summary.StartingRule;
import io.arimadb.model.summary.SummaryObjective;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;

/**
 * Fits ARIMA models by conditional sum of squares: summarizes the series, chooses a start on the summary, and iterates on
 * the rows until they confirm the minimum. The chunked and the sequential fit differ only in how they read the rows.
 */
public final class Estimator {
    /** The zero start uses only the summary's mean, variance and last values. */
    private static final int ZERO_START_LAG_COUNT = 32;

    /**
     * A start at the summary's limit is far from the minimum, and a long path can amplify the summary's rounding error,
     * which depends on the chunking. Rounding the start to this grid removes that error.
     */
    private static final double START_GRID = 0x1p-8;

    private final Order order;
    private final boolean includeMean;
    private final boolean startsFromSummary;
    private final FitListener listener;
    private final long rowCount;

    private Estimator(long rowCount, Order order, FitOptions options, FitListener listener) {
        this.order = order;
        this.includeMean = options.includesMean(order);
        this.startsFromSummary = options.initialValues() == InitialValues.SUMMARY;
        this.listener = listener;
        this.rowCount = rowCount;
        SeriesChecks.checkRowCount(rowCount, order, includeMean);
    }

    /**
     * Fits {@code order} where the chunks are stored.
     *
     * @throws ArimadbException with {@link ErrorCode#INVALID_SERIES} or {@link ErrorCode#NOT_CONVERGED}
     */
    public static FittedModel fit(ChunkedSeries series, Order order, FitOptions options, FitListener listener) {
        Estimator estimator = new Estimator(series.getRowCount(), order, options, listener);
        listener.onPhase("summarizing");
        return estimator.fitModel(
                SeriesSummary.of(series, Differencing.of(order), estimator.getLagCount()),
                passListener -> new ChunkedObjective(series, order, options, passListener));
    }

    /** Fits {@code values}, consecutive doubles in native byte order, with the scalar recurrence on one thread. */
    public static FittedModel fitSequential(MemorySegment values, Order order, FitOptions options) {
        Estimator estimator = new Estimator(values.byteSize() / Double.BYTES, order, options, FitListener.NONE);
        return estimator.fitModel(
                SeriesSummary.of(values, Differencing.of(order), estimator.getLagCount()),
                _ -> new SequentialObjective(values, order));
    }

    private int getLagCount() {
        return startsFromSummary
                ? SummaryObjective.getLagCount(order, rowCount)
                : Math.max(ZERO_START_LAG_COUNT, order.getArLag());
    }

    private FittedModel fitModel(SeriesSummary summary, Function<PassListener, Objective> rowsFactory) {
        SeriesChecks.checkVariation(summary, order);
        Optional<double[]> start =
                startsFromSummary ? StartingRule.findStart(summary, order, includeMean) : Optional.empty();

        listener.onPhase("iterating");
        double margin = 1.0 / summary.getRowCount();
        ParameterTransform transform = summary.createTransform(order, includeMean, new Region(margin, margin, 1));
        SummaryObjective summaryObjective = new SummaryObjective(summary, order);
        RowIteration.HessianSource hessians =
                coefficients -> start.isPresent() && summaryObjective.hasAccurateHessian(coefficients)
                        ? summaryObjective.evaluate(coefficients).hessian()
                        : null;
        double[] startPoint = start.map(transform::toPoint).orElse(new double[transform.getDimension()]);
        if (start.isPresent() && summaryObjective.isAtLimit(start.get())) {
            Arrays.setAll(startPoint, i -> Math.rint(startPoint[i] / START_GRID) * START_GRID);
        }
        RowIteration.Result result =
                RowIteration.minimize(rowsFactory, rowCount, transform, startPoint, hessians, listener);
        SeriesChecks.checkResidualVariation(
                summary, order, result.sumOfSquares().value());
        checkConvergence(result);

        return new FittedModel(
                order,
                result.coefficients(),
                StandardErrors.compute(result.sumOfSquares(), summary.getRowCount()),
                rowCount,
                result.sumOfSquares().value(),
                transform.isAtBoundary(result.point()),
                result.stepCount(),
                result.passCount(),
                summary.getLastValues(order.getConditioningRowCount()),
                result.lastResiduals());
    }

    private void checkConvergence(RowIteration.Result result) {
        if (!result.converged()) {
            throw new ArimadbException(
                    ErrorCode.NOT_CONVERGED,
                    "order " + order + " did not converge in " + result.stepCount()
                            + " steps: the rows do not determine its coefficients; lower p or q, or change d");
        }
    }
}
