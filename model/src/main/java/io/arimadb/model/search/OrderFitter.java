package io.arimadb.model.search;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.plan.ScheduleCache;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.rank.CommonRows;
import io.arimadb.model.rank.RankScores;
import io.arimadb.model.regression.RegressionSeries;
import io.arimadb.model.regression.RegressionSource;
import io.arimadb.model.regression.TimedErrors;
import io.arimadb.model.series.ChunkedSeries;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Turns an order of a search into its complete result. An instance serves one search on one series. Thread-safe. */
public final class OrderFitter {
    private final Estimator estimator;
    private final CommonRows commonRows;
    private final FitOptions options;

    /** A {@code result} that can be ranked but not forecast, and the {@code completion} that computes the complete one. */
    public record Estimate(FitResult result, Supplier<FitResult> completion) {}

    /** @param orders all orders of the search, including those that have a result already or read another series */
    public OrderFitter(List<Order> orders, FitOptions options) {
        estimator = new Estimator(options);
        commonRows = new CommonRows(orders, options);
        this.options = options;
    }

    /**
     * Returns a result that counts no redistributed bytes.
     *
     * @param rows the rows that the plan of {@code readings} gives the estimator. If {@code readings} is a {@link RegressionSource} with a regression, the result is that of the regression
     */
    public FitResult fitOrder(ChunkedSeries rows, TimedSeries readings, Order order, FitListener listener) {
        return estimateOrder(rows, readings, order, listener).completion.get();
    }

    /** As {@link #fitOrder}, but defers the state from which forecasts start, which can cost more than the estimation. */
    public Estimate estimateOrder(ChunkedSeries rows, TimedSeries readings, Order order, FitListener listener) {
        RegressionSeries regression = readings instanceof RegressionSource source
                ? source.findRegression().map(series -> series.withRows(rows)).orElse(null)
                : null;
        SeriesPlan plan = readings.getPlan();
        boolean canDraw = rows.getFilledRowCount() > 0 && regression == null;
        FitResult result = callWithAdvice(canDraw, () -> {
            FittedModel model = plan.adjustRowCount(
                            regression == null
                                    ? estimator.fitOrder(rows, order, listener)
                                    : estimator.fitRegression(regression, order, listener))
                    .withVersion(options.version());
            ChunkedSeries modeledRows = regression == null ? rows : regression.getErrors(model);
            FittedRows fittedRows = FittedRows.of(plan, ScheduleCache.inferSchedule(readings));
            return new FitResult(
                    model,
                    RankScores.compute(
                            model, commonRows.computeSumsOfSquares(model, modeledRows, plan.getDrawnRowCount())),
                    regression == null ? fittedRows : warnOfOmittedTerms(fittedRows, regression, model),
                    null,
                    null,
                    rows.getChunkCount(),
                    0);
        });
        return new Estimate(
                result,
                () -> callWithAdvice(
                        canDraw,
                        () -> result.withEndState(Forecaster.computeEndState(
                                result.getForecastModel(),
                                regression == null ? readings : getErrors(readings, regression, result.model()),
                                options.method()))));
    }

    private static FittedRows warnOfOmittedTerms(FittedRows rows, RegressionSeries regression, FittedModel model) {
        String names = model.regression()
                .streamOmittedTerms()
                .mapToObj(index -> "\"" + regression.spec().listTermNames().get(index) + "\"")
                .collect(Collectors.joining(", "));
        return names.isEmpty()
                ? rows
                : rows.addWarning(
                        "the fitted rows do not determine the effect of %s, so the model omits it".formatted(names));
    }

    private TimedErrors getErrors(TimedSeries readings, RegressionSeries regression, FittedModel model) {
        TimedErrors errors = TimedErrors.of(readings, regression, model);
        return options.version().isAtLeast(EstimatorVersion.THIRD) ? errors : errors.withoutReadings();
    }

    private static FitResult callWithAdvice(boolean canDraw, Supplier<FitResult> step) {
        try {
            return step.get();
        } catch (ArimadbException e) {
            if (e.getCode() == ErrorCode.LIMIT_EXCEEDED && canDraw) {
                throw new ArimadbException(
                        e.getCode(),
                        e.getMessage()
                                + "; on_gap => 'draw' may need less, but can move a coefficient by up to 90 standard errors",
                        e);
            }
            throw e;
        }
    }
}
