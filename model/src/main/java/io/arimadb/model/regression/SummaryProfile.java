package io.arimadb.model.regression;

import io.arimadb.common.Memo;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.optimizer.LikelihoodIteration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;

/**
 * Solves a regression on its {@link CrossSummary}, and corrects a solution by one pass over the rows. An instance serves the
 * orders with one differencing. Thread-safe.
 */
public final class SummaryProfile {
    /** If the weighted products exceed the sum of squares by more, their rounding errors hide the optimizer's last steps. */
    private static final double MAX_CANCELLATION = 1e4;

    /** The rows take those steps, but the summary must still give a Hessian by finite differences. */
    private static final double MAX_APPROXIMATE_CANCELLATION = 1e6;

    /** The rows correct what a summary lacks of the filter. */
    private static final double MAX_TRUNCATED_WEIGHT = 1e-3;

    private final LeastSquares pilot;

    private final Map<Integer, Memo<CrossSummary>> summariesByLagCount = new ConcurrentHashMap<>();
    private final Memo<List<Integer>> lagCounts = new Memo<>();

    /** The best coefficients of the regressors, as changes from those of the pilot, and the gradient by the ARIMA coefficients there. */
    record Minimum(double[] changes, double sumOfSquares, double[] gradient) {}

    /** The summary at some ARIMA coefficients. */
    record Point(
            Order order,
            double[] armaCoefficients,
            CrossSummary.Form form,
            GramMatrix matrix,
            int responseLength,
            int lagCount) {
        Minimum findMinimum() {
            double[] changes = matrix.solveCoefficients();
            return new Minimum(changes, matrix.getSumOfSquares(), form.computeGradient(changes));
        }
    }

    public SummaryProfile(LeastSquares pilot) {
        this.pilot = pilot;
    }

    /** Returns whether a summary gives the conditional sum of squares of {@code reference} at {@code armaCoefficients}. */
    public boolean isExact(RegressionSeries reference, Order order, double[] armaCoefficients) {
        return findPoint(reference, order, armaCoefficients).isPresent();
    }

    /** Returns nothing where no summary of {@code reference} is accurate. */
    Optional<Point> findPoint(RegressionSeries reference, Order order, double[] armaCoefficients) {
        return findUntruncatedPoint(reference, order, armaCoefficients, MAX_CANCELLATION);
    }

    private Optional<Point> findUntruncatedPoint(
            RegressionSeries reference, Order order, double[] armaCoefficients, double maxCancellation) {
        AdjointFilter filter = new AdjointFilter(order, armaCoefficients);
        for (int lagCount : listLagCounts(reference)) {
            OptionalInt length = filter.findResponseLength(lagCount);
            if (length.isPresent()) {
                return createPoint(reference, order, armaCoefficients, length.getAsInt(), lagCount, maxCancellation);
            }
        }
        return Optional.empty();
    }

    /** As {@link #findPoint}, but also for the filled rows of a series with gaps, and for a filter that has nearly ended within the longest summary. */
    Optional<Point> findApproximatePoint(RegressionSeries reference, Order order, double[] armaCoefficients) {
        return findUntruncatedPoint(reference, order, armaCoefficients, MAX_APPROXIMATE_CANCELLATION)
                .or(() -> listLagCounts(reference).reversed().stream()
                        .findFirst()
                        .filter(lagCount -> new AdjointFilter(order, armaCoefficients)
                                .findResponseLength(lagCount, MAX_TRUNCATED_WEIGHT)
                                .isPresent())
                        .flatMap(lagCount -> createPoint(
                                reference, order, armaCoefficients, lagCount, lagCount, MAX_APPROXIMATE_CANCELLATION)));
    }

    /** Returns the profile that {@link #findApproximatePoint} gives without a pass. It rejects the other points. */
    public LikelihoodIteration.ReportingLikelihood createApproximateLikelihood(
            RegressionSeries reference, Order order) {
        return (candidates, precision) -> candidates.stream()
                .map(candidate -> Optional.of(DoubleDoubles.getHighParts(candidate))
                        .filter(_ -> precision == Precision.DOUBLE)
                        .flatMap(coefficients -> findApproximatePoint(reference, order, coefficients))
                        .map(point -> computeSums(reference, point))
                        .orElseGet(() -> LikelihoodSums.createRejected(candidate.length)))
                .toList();
    }

    /**
     * Evaluates the sum of squares and all its derivatives on the rows, at the summary's minimum. Then takes the Newton step in the regressors'
     * coefficients, for which the summary gives the second derivatives.
     */
    Minimum confirmMinimum(RegressionSeries series, Point point) {
        Minimum start = point.findMinimum();
        GradientPasses.Sums sums = new GradientPasses(series, new LikelihoodSpec(point.order, false))
                .computeSquares(
                        point.armaCoefficients,
                        MathArrays.ebeAdd(pilot.coefficients(), start.changes),
                        point.responseLength,
                        point.lagCount);
        double[] step = point.matrix.solveSystem(sums.rightSide());
        double[] changes = MathArrays.ebeAdd(start.changes, step);
        return new Minimum(
                changes,
                sums.likelihood().sse().hi() - MathArrays.linearCombination(step, sums.rightSide()),
                MathArrays.ebeAdd(
                        DoubleDoubles.getHighParts(sums.likelihood().sseGradient()),
                        MathArrays.ebeSubtract(point.form.computeGradient(changes), start.gradient)));
    }

    private List<Integer> listLagCounts(RegressionSeries reference) {
        return lagCounts.get(() -> CrossSummary.listLagCounts(reference, pilot));
    }

    private static LikelihoodSums computeSums(RegressionSeries reference, Point point) {
        Minimum minimum = point.findMinimum();
        return ProfileLikelihood.createSums(
                        reference.rows(),
                        point.order,
                        DD.of(minimum.sumOfSquares),
                        DoubleDoubles.fromDoubles(minimum.gradient))
                .withBoundaryMismatch(point.form.estimateRoundingError() / minimum.sumOfSquares);
    }

    private Optional<Point> createPoint(
            RegressionSeries reference,
            Order order,
            double[] armaCoefficients,
            int responseLength,
            int lagCount,
            double maxCancellation) {
        CrossSummary summary = summariesByLagCount
                .computeIfAbsent(lagCount, _ -> new Memo<>())
                .get(() -> CrossSummary.of(reference, pilot, lagCount));
        CrossSummary.Form form = summary.new Form(order, armaCoefficients, responseLength);
        return form.findMatrix(maxCancellation, pilot.omittedColumns())
                .map(matrix -> new Point(order, armaCoefficients, form, matrix, responseLength, lagCount));
    }
}
