package io.arimadb.benchmarks.survey;

import static io.arimadb.benchmarks.survey.FitOutcome.computeError;
import static io.arimadb.benchmarks.survey.FitOutcome.listEstimates;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.arimadb.benchmarks.survey.SurveyReport.Finding;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.Order.Factor;
import io.arimadb.model.OrderList;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.optimizer.StandardErrors;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One series, whose {@code orders} are fitted sequentially and in chunks, with each of {@code chunkRowCounts}. */
record SurveyCase(
        SeriesSource source,
        double[] values,
        GapPattern gaps,
        long seed,
        String orders,
        List<Integer> chunkRowCounts,
        FitOptions options) {
    /** The relative excess over a nested order's SSE that the optimizer's step tolerance and rounding explain. */
    private static final double NESTING_TOLERANCE = 1e-9;

    private static final double STANDARD_ERROR_TOLERANCE = 1e-3;

    private static final double MIN_AR_GAIN = 1e-6;

    /** Without gaps, all orders have the same rows, whatever their rule. */
    private static final GapRule NO_GAPS = GapRule.of(Order.of(0, 0, 0));

    void run(SurveyReport report) {
        double[] readings = gaps.removeReadings(values, seed);
        Multimaps.index(OrderList.parse(orders), order -> gaps == GapPattern.NONE ? NO_GAPS : GapRule.of(order))
                .asMap()
                .forEach((rule, ruleOrders) -> runOrders(report, rule.fillGaps(readings), ruleOrders));
    }

    private void runOrders(SurveyReport report, SeriesRows rows, Collection<Order> rowOrders) {
        LocalSeries defaultChunks = LocalSeries.ofChunks(
                rows, ChunkBoundaries.countConsecutiveRows(rows.getRowCount(), ChunkBoundaries.DEFAULT_CHUNK_ROWS));
        Estimator estimator = new Estimator(options);
        Map<Order, FitOutcome> references = Maps.toMap(
                rowOrders,
                order -> FitOutcome.of(() ->
                        estimator.fitOrderSequentially(MemorySegment.ofArray(rows.values()), defaultChunks, order)));
        chunkRowCounts.forEach(chunkRowCount -> runChunking(report, rows, references, chunkRowCount));
    }

    private void runChunking(
            SurveyReport report, SeriesRows rows, Map<Order, FitOutcome> references, int chunkRowCount) {
        LocalSeries chunks = createLayout(rows, chunkRowCount);
        Estimator chunkedEstimator = new Estimator(options);
        List<FittedModel> models = new ArrayList<>();
        for (Map.Entry<Order, FitOutcome> reference : references.entrySet()) {
            Order order = reference.getKey();
            FitOutcome sequential = reference.getValue();
            FitOutcome chunked = FitOutcome.of(() -> chunkedEstimator.fitOrder(chunks, order, FitListener.NONE));
            recordFit(report, order, sequential, chunkRowCount);
            comparePair(report, order, sequential, chunked, chunkRowCount);
            if (chunked.model() != null) {
                models.add(chunked.model());
                checkStandardErrors(report, rows, chunked.model(), chunkRowCount);
            }
        }
        if (options.initialValues() != FitOptions.InitialValues.ZERO) {
            Lists.cartesianProduct(models, models)
                    .forEach(pair -> checkNesting(report, pair.get(0), pair.get(1), chunkRowCount));
        }
    }

    private static LocalSeries createLayout(SeriesRows rows, int chunkRowCount) {
        return new LocalSeries(IntStream.range(0, Math.ceilDiv(rows.getRowCount(), chunkRowCount))
                .map(chunk -> chunk * chunkRowCount)
                .mapToObj(row -> rows.slice(row, Math.min(rows.getRowCount(), row + chunkRowCount)))
                .map(ChunkValues::copyOf)
                .toList());
    }

    private void recordFit(SurveyReport report, Order order, FitOutcome outcome, int chunkRowCount) {
        if (outcome.failure() != null && outcome.failure().getCode() == ErrorCode.INVALID_SERIES) {
            report.recordRefusal();
            return;
        }
        report.recordFit(
                source.allowsFailures(),
                outcome.model() == null ? 0 : outcome.model().iterationCount());
        if (outcome.failure() != null) {
            Finding finding = source.allowsFailures() ? Finding.ALLOWED_FAILURE : Finding.FAILURE;
            report.recordFinding(finding, outcome.describe(), formatCommand(order.toString(), chunkRowCount));
        }
    }

    private void comparePair(
            SurveyReport report, Order order, FitOutcome sequential, FitOutcome chunked, int chunkRowCount) {
        double error = sequential.model() == null || chunked.model() == null
                ? 0
                : computeError(listEstimates(chunked.model()), listEstimates(sequential.model()));
        report.recordPair(error);
        boolean isOneSided = (sequential.model() == null) != (chunked.model() == null);
        if (isOneSided || !(error <= SurveyReport.MAX_RELATIVE_ERROR)) {
            report.recordFinding(
                    isOneSided ? Finding.ONLY_ONE_COMPLETES : Finding.DIFFERENCE,
                    "error %.1e%n  sequential: %s%n  chunked: %s"
                            .formatted(error, sequential.describe(), chunked.describe()),
                    formatCommand(order.toString(), chunkRowCount));
        }
    }

    /** The reference is the Hessian of the rows in compensated arithmetic. Standard errors on the boundary are unreliable. */
    private void checkStandardErrors(SurveyReport report, SeriesRows rows, FittedModel model, int chunkRowCount) {
        // Rounding the AR coefficients to doubles then changes the Hessian by the mean.
        boolean isMeanIllConditioned = model.hasMean()
                && IntStream.range(0, model.order().factors().size())
                                .mapToDouble(i -> 1
                                        - Arrays.stream(model.getArCoefficients(i))
                                                .sum())
                                .reduce(1, (left, right) -> left * right)
                        < MIN_AR_GAIN;
        if (model.atBoundary() || isMeanIllConditioned || !ReferenceExpansion.isAffordable(model, rows, options)) {
            return;
        }
        double[] expected = StandardErrors.compute(
                ReferenceExpansion.compute(model, rows, options), model.sums().observationCount());
        double error = computeError(model.standardErrors(), expected);
        double tolerance = options.isSumOfSquares(rows.countFilledRows())
                ? STANDARD_ERROR_TOLERANCE
                : SurveyReport.MAX_DIFFERENCED_STANDARD_ERROR;
        if (!(error <= tolerance)) {
            report.recordFinding(
                    Finding.WRONG_STANDARD_ERROR,
                    "a standard error of %s is off by %.1e".formatted(model.order(), error),
                    formatCommand(model.order().toString(), chunkRowCount));
        }
    }

    private void checkNesting(SurveyReport report, FittedModel model, FittedModel nested, int chunkRowCount) {
        double excess = computeObjective(model) / computeObjective(nested) - 1;
        if (excess > NESTING_TOLERANCE && containsOrder(model.order(), nested.order())) {
            report.recordFinding(
                    Finding.ABOVE_NESTED_ORDER,
                    "SSE of %s exceeds that of %s by %.1e".formatted(model.order(), nested.order(), excess),
                    formatCommand(nested.order() + ";" + model.order(), chunkRowCount));
        }
    }

    private static double computeObjective(FittedModel model) {
        return model.sumOfSquares()
                * StrictMath.exp(model.sums().logDeterminant() / model.sums().residualCount());
    }

    /** Only orders that differ in q alone have the same conditioning rows, and so comparable sums of squares. */
    private static boolean containsOrder(Order order, Order nested) {
        return order.factors().size() == nested.factors().size()
                && IntStream.range(0, order.factors().size()).allMatch(i -> {
                    Factor outer = order.factors().get(i);
                    Factor inner = nested.factors().get(i);
                    return inner.q() <= outer.q()
                            && inner.equals(new Factor(outer.p(), outer.d(), inner.q(), outer.period()));
                });
    }

    private String formatCommand(String orderList, int chunkRowCount) {
        return "bin/arimadb bench survey --cases 1 %s --seed %d --min-rows %d --max-rows %d --orders '%s' --chunk-rows %s --initial-values %s --method %s --gaps %s"
                .formatted(
                        source.formatOption(),
                        seed,
                        values.length,
                        values.length,
                        orderList,
                        chunkRowCount,
                        options.initialValues(),
                        options.method(),
                        gaps);
    }
}
