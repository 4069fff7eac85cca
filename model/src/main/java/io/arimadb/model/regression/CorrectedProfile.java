package io.arimadb.model.regression;

import com.google.common.primitives.Doubles;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitSums;
import io.arimadb.model.Order;
import io.arimadb.model.RegressionEstimate;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.ChunkedFilter;
import io.arimadb.model.optimizer.LikelihoodIteration;
import io.arimadb.model.optimizer.StandardErrors;
import io.arimadb.model.regression.ProfileLikelihood.Problem;
import io.arimadb.model.regression.SummaryProfile.Point;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ProfileLikelihood} from an approximate summary: that of the filled rows, or one with too few lags. Each pass evaluates the rows at the summary's
 * coefficients of the regressors plus an offset, and the summary's products give the step that corrects the offset. Not thread-safe.
 */
public final class CorrectedProfile implements LikelihoodIteration.ReportingLikelihood {
    /** A step of the offset may be wrong by this share. A second pass at one point must show that. */
    private static final double MAX_STEP_ERROR = 0.1;

    /** In standard errors. A shorter step consists of rounding errors. */
    private static final double MIN_STEP_DISTANCE = 1e-9;

    private final Problem problem;
    private final SummaryProfile summary;
    private final FitOptions options;
    private final PassListener listener;
    private final List<double[]> deviations;
    private final Order order;
    private final GradientPasses passes;
    private double[] offset;
    private @Nullable Solution latest;
    private boolean hasFailed;

    /** @param distance the length of the last step of the offset, in standard errors */
    private record Solution(Point point, double[] changes, LikelihoodSums sums, double distance) {}

    /** @param deviations from {@link StandardErrors#factorCovariance} of the ARIMA coefficients on the summary */
    public CorrectedProfile(
            Problem problem,
            SummaryProfile summary,
            List<double[]> deviations,
            FitOptions options,
            PassListener listener) {
        this.problem = problem;
        this.summary = summary;
        this.deviations = deviations;
        this.options = options;
        this.listener = listener;
        order = problem.spec().order();
        passes = new GradientPasses(problem.reference(), problem.spec());
        offset = new double[problem.pilot().coefficients().length];
    }

    /** Returns whether the rows of {@code series} can correct its summary for {@code order}. */
    public static boolean supportsOrder(RegressionSeries series, Order order, FitOptions options) {
        return options.isSumOfSquares(series.rows().getFilledRowCount())
                || ChunkedFilter.hasSparseSolver(order, options);
    }

    /** After one failure, all sums have an infinite mismatch, which the optimizer never accepts. */
    @Override
    public List<LikelihoodSums> evaluateAll(List<DD[]> candidates, Precision minPrecision) {
        hasFailed |= minPrecision != Precision.DOUBLE;
        return candidates.stream()
                .map(candidate -> solveRegression(DoubleDoubles.getHighParts(candidate), false)
                        .map(Solution::sums)
                        .orElseGet(() -> LikelihoodSums.createRejected(candidate.length)))
                .toList();
    }

    /** As {@link ProfileLikelihood#addRegression}, with the products of the summary, for estimator version 2. Returns nothing after a failure. */
    public Optional<RegressionEstimate> estimateRegression(
            double[] armaCoefficients, Optional<List<double[]>> finalDeviations, FitSums sums) {
        return Optional.ofNullable(latest)
                .filter(solution ->
                        Arrays.equals(solution.point.armaCoefficients(), armaCoefficients) && isDetermined(solution))
                .or(() -> solveRegression(armaCoefficients, true))
                .map(solution -> new RegressionEstimate(
                        addPilot(solution.changes),
                        ProfileLikelihood.computeStandardErrors(
                                armaCoefficients,
                                solution.point.matrix().computeInverseDiagonal(),
                                solution.point.matrix().solveCoefficients(),
                                finalDeviations,
                                sums,
                                moved -> findPoint(moved)
                                        .map(near -> near.matrix().solveCoefficients()))));
    }

    /** Unless {@code isFinal}, the passes end once the offset's step is shorter than the one that the optimizer will take. */
    private Optional<Solution> solveRegression(double[] armaCoefficients, boolean isFinal) {
        Optional<Point> point = hasFailed ? Optional.empty() : findPoint(armaCoefficients);
        Optional<Solution> solution = point.flatMap(this::correctOffset);
        while (solution.isPresent()
                && !isDetermined(solution.get())
                && (isFinal || solution.get().distance > measureGradient(solution.get().sums))) {
            double maxDistance = MAX_STEP_ERROR * solution.get().distance;
            solution = point.flatMap(this::correctOffset)
                    .filter(next -> next.distance <= maxDistance || isDetermined(next));
        }
        hasFailed = solution.isEmpty();
        latest = solution.orElse(null);
        return solution;
    }

    private Optional<Point> findPoint(double[] armaCoefficients) {
        return summary.findApproximatePoint(problem.reference(), order, armaCoefficients);
    }

    private Optional<Solution> correctOffset(Point point) {
        double[] changes = MathArrays.ebeAdd(point.matrix().solveCoefficients(), offset);
        return passes.computeSums(point.armaCoefficients(), addPilot(changes), options, listener)
                .map(rows -> {
                    double[] step = point.matrix().solveSystem(rows.rightSide());
                    offset = MathArrays.ebeAdd(offset, step);
                    double[] corrected = MathArrays.ebeAdd(changes, step);
                    double decrease = MathArrays.linearCombination(step, rows.rightSide());
                    double[] gradientChange = MathArrays.ebeSubtract(
                            point.form().computeGradient(corrected),
                            point.form().computeGradient(changes));
                    LikelihoodSums sums = rows.addToSse(-decrease, gradientChange);
                    return new Solution(point, corrected, sums, Math.sqrt(decrease / sums.getResidualVariance()));
                });
    }

    /** Returns the length of the Newton step in the ARIMA coefficients, in standard errors. */
    private double measureGradient(LikelihoodSums sums) {
        double[] gradient = new double[sums.sseGradient().length];
        Arrays.setAll(
                gradient,
                i -> (sums.sseGradient()[i].hi() / sums.getResidualVariance() + sums.logDeterminantGradient()[i].hi())
                        / 2);
        return MathArrays.safeNorm(deviations.stream()
                .mapToDouble(deviation -> MathArrays.linearCombination(deviation, gradient))
                .toArray());
    }

    /** Returns whether the error of the last step is negligible for every coefficient. */
    private boolean isDetermined(Solution solution) {
        double[] armaVariances = new double[solution.point.armaCoefficients().length];
        deviations.forEach(
                deviation -> Arrays.setAll(armaVariances, i -> armaVariances[i] + deviation[i] * deviation[i]));
        double[] variances = Doubles.concat(
                armaVariances,
                MathArrays.scale(
                        solution.sums.getResidualVariance(),
                        solution.point.matrix().computeInverseDiagonal()));
        problem.pilot().omittedColumns().forEach(column -> variances[armaVariances.length + column] = 0);
        double[] coefficients = Doubles.concat(solution.point.armaCoefficients(), addPilot(solution.changes));
        return solution.distance <= MIN_STEP_DISTANCE
                || IntStream.range(0, variances.length)
                        .allMatch(i -> MAX_STEP_ERROR * solution.distance * Math.sqrt(variances[i])
                                <= ProfileLikelihood.MAX_RELATIVE_ERROR * Math.abs(coefficients[i]));
    }

    private double[] addPilot(double[] changes) {
        return MathArrays.ebeAdd(problem.pilot().coefficients(), changes);
    }
}
