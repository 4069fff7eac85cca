package io.arimadb.model.regression;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Doubles;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitSums;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.RegressionEstimate;
import io.arimadb.model.forecast.ColumnFilter;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.Neighborhood;
import io.arimadb.model.optimizer.LikelihoodIteration;
import io.arimadb.model.optimizer.StandardErrors;
import io.arimadb.model.regression.ProfileDifferences.Sample;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.summary.SeriesChecks;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;
import org.jspecify.annotations.Nullable;

/**
 * The likelihood of a regression with ARIMA errors, as a function of the ARIMA coefficients alone: each evaluation solves for the best
 * coefficients of the regressors (variable projection). At those, the gradient is that of the errors' own likelihood. Not thread-safe.
 */
public final class ProfileLikelihood implements LikelihoodIteration.ReportingLikelihood {
    /** A solution and the evaluation of its errors share no recurrence. Their sums of squares must agree this closely. */
    private static final double MAX_RELATIVE_MISMATCH = 1e-8;

    /** The rounding of the intercept has one sign in all rows. It has separated the two sums by 13 times its size, relative to the residuals. */
    private static final double MISMATCH_PER_MEAN_ULP = 64;

    /** The tolerance of the regressors' coefficients. Two fits then end within 1e-6 of each other. */
    static final double MAX_RELATIVE_ERROR = 4e-7;

    /** The finite differences of the regressors' coefficients take steps of this many standard errors. */
    private static final double DIFFERENCE_STEP = 1e-3;

    /** Fewer than this many evaluations follow the last accepted one, besides the differences of a Hessian. */
    private static final int CACHED_SOLUTION_COUNT = 4;

    /** In standard errors. A gradient pass that is further from the regressors' best coefficients is repeated there. */
    private static final double MAX_PASS_DISTANCE = 1e-6;

    /** {@link ProfileDifferences} give the slopes of the regressors' coefficients within this distance of their ARIMA coefficients. */
    private static final double SLOPE_RADIUS = 1e-4;

    /** In standard errors. A solution whose rounding errors may be larger is corrected by another pass. */
    private static final double MAX_SOLUTION_ERROR = 1e-9;

    /** What gives an evaluation. */
    public enum Source {
        /** The summary alone. Where it is not accurate, as {@link #CHUNKS}. */
        SUMMARY,
        /** One pass from the summary's solution. Without one, a pass that solves the regression and those of the errors' likelihood. */
        CHUNKS,
        /** One filter that reads all rows on the calling thread, and the errors' likelihood. */
        SEQUENTIAL
    }

    /**
     * A regression and its rows.
     *
     * @param reference the same rows in their reference chunks
     * @param summary null unless the likelihood is a conditional sum of squares
     * @param centering null unless the mean of a candidate is that of the centered regressors, which excludes a summary and gradient passes
     */
    public record Problem(
            RegressionSeries series,
            RegressionSeries reference,
            LikelihoodSpec spec,
            LeastSquares pilot,
            @Nullable SummaryProfile summary,
            @Nullable CenteredRegressors centering,
            EstimatorVersion version) {}

    /** The best coefficients of the regressors at some ARIMA coefficients. */
    private record Solution(double[] armaCoefficients, GramMatrix matrix, double[] coefficients) {}

    /** A gradient pass at {@code coefficients}, which are next to those of {@code solution}. */
    private record CheckedSolution(Solution solution, double[] coefficients, GradientPasses.Sums sums) {}

    private final Problem problem;
    private final Order order;
    private final PassListener listener;
    private final Function<ChunkedSeries, Likelihood> evaluatorFactory;
    private final Queue<Solution> solutions = EvictingQueue.create(CACHED_SOLUTION_COUNT);
    private GramPasses passes;
    private Source source;
    /** Null unless gradient passes evaluate the errors. */
    private @Nullable FitOptions gradientOptions;

    private @Nullable CheckedSolution checked;
    private @Nullable ProfileDifferences differences;
    private double valueCancellation;

    /** What rounding errors add to {@link #MAX_RELATIVE_MISMATCH} at the latest solution. */
    private double roundingMismatch;

    /** @param evaluatorFactory creates the likelihood of a series of errors, which reports its own passes to {@code listener} */
    public ProfileLikelihood(
            Problem problem,
            Source source,
            PassListener listener,
            Function<ChunkedSeries, Likelihood> evaluatorFactory) {
        this.problem = problem;
        this.source = source;
        this.listener = listener;
        this.evaluatorFactory = evaluatorFactory;
        order = problem.spec.order();
        passes = new GramPasses(problem.series, problem.spec);
    }

    /** Returns the sums of a conditional sum of squares on the rows of {@code series}. */
    public static LikelihoodSums createSums(ChunkedSeries series, Order order, DD sumOfSquares, DD[] gradient) {
        return new LikelihoodSums(
                sumOfSquares,
                DD.ZERO,
                series.getRowCount() - order.getConditioningRowCount(),
                gradient,
                DoubleDoubles.createZeros(gradient.length),
                0);
    }

    /** Evaluates the errors by {@link GradientPasses} for as long as those succeed. The points of a Hessian then need no products of the regressors. */
    public void enableGradientPasses(FitOptions options) {
        gradientOptions = options;
    }

    @Override
    public Optional<Neighborhood> evaluateNeighborhood(DD[] center, List<DD[]> neighbors) {
        double[] point = DoubleDoubles.getHighParts(center);
        if (gradientOptions == null
                || neighbors.isEmpty()
                || findSummaryPoint(point).isPresent()) {
            return Optional.empty();
        }
        LikelihoodSums centerSums = findCheckedSolution(point)
                .map(found -> found.sums.likelihood())
                .orElseGet(() -> evaluateOnRows(center, Precision.DOUBLE));
        Optional<ProfileDifferences> found =
                findCheckedSolution(point).flatMap(solution -> computeDifferences(solution, neighbors));
        differences = found.orElse(null);
        List<LikelihoodSums> sums = found.map(ProfileDifferences::neighborSums).orElse(List.of());
        return Optional.of(new Neighborhood(centerSums, sums, sums));
    }

    @Override
    public boolean roundsValues() {
        return true;
    }

    @Override
    public double getValueCancellation() {
        return valueCancellation;
    }

    @Override
    public List<LikelihoodSums> evaluateAll(List<DD[]> candidates, Precision minPrecision) {
        return candidates.stream()
                .map(candidate -> findSummaryPoint(DoubleDoubles.getHighParts(candidate))
                        .filter(_ -> minPrecision == Precision.DOUBLE)
                        .flatMap(this::evaluateFromSummary)
                        .orElseGet(() -> evaluateOnRows(candidate, minPrecision)))
                .toList();
    }

    /**
     * Returns {@code model}, which is at a maximum, with the regressors' coefficients and the standard errors of the joint Hessian. Their variance is that of
     * generalized least squares, plus what the ARIMA coefficients' variance causes.
     *
     * @param deviations from {@link StandardErrors#factorCovariance} of the ARIMA coefficients
     */
    public FittedModel addRegression(FittedModel model, Optional<List<double[]>> deviations) {
        double[] armaCoefficients = model.coefficients();
        Solution solution =
                findSolution(armaCoefficients).orElseThrow(() -> SeriesChecks.createConvergenceFailure(order));
        double[] estimates = listEstimates(solution);
        double[] variances = solution.matrix.computeInverseDiagonal();
        CenteredRegressors centering = problem.centering;
        double[] errors = computeStandardErrors(
                armaCoefficients,
                centering == null
                        ? variances
                        : appendValue(variances, centering.computeOffsetVariance(solution.matrix)),
                estimates,
                deviations,
                model.sums(),
                moved -> findNearCoefficients(armaCoefficients, moved));
        int termCount = solution.coefficients.length;
        FittedModel uncentered = centering == null
                ? model
                : model.withCoefficients(
                        replaceMean(armaCoefficients, estimates[termCount]),
                        replaceMean(model.standardErrors(), errors[termCount]));
        return uncentered.withRegression(
                new RegressionEstimate(solution.coefficients, Arrays.copyOf(errors, termCount)),
                model.lastValues(),
                model.lastResiduals());
    }

    /** Returns the regressors' coefficients, and then the model's mean if it depends on them. */
    private double[] listEstimates(Solution solution) {
        return problem.centering == null
                ? solution.coefficients
                : appendValue(solution.coefficients, computeMean(solution.armaCoefficients, solution.coefficients));
    }

    private double computeMean(double[] armaCoefficients, double[] coefficients) {
        return armaCoefficients[order.getCoefficientCount()]
                + requireNonNull(problem.centering).computeMeanOffset(coefficients);
    }

    private double[] replaceMean(double[] armaValues, double value) {
        return appendValue(Arrays.copyOf(armaValues, order.getCoefficientCount()), value);
    }

    private static double[] appendValue(double[] values, double value) {
        return Doubles.concat(values, new double[] {value});
    }

    /**
     * Returns the largest change of a regressor's coefficient between two vectors of ARIMA coefficients, in units of its tolerance. It can far exceed
     * their own: an uncentered regressor follows the mean, whose tolerance is relative to its value.
     */
    public double measureChange(double[] armaCoefficients, double[] nextArmaCoefficients) {
        return compareCoefficients(
                findCoefficients(armaCoefficients), findNearCoefficients(armaCoefficients, nextArmaCoefficients));
    }

    /**
     * Lengthens the chunks' histories until that no longer moves a regressor's coefficient. Missing readings slow the decay of a filter's start, and
     * the sums of squares show only a far larger error. A gradient pass checks its own seeds, so coefficients that it has corrected need no confirmation.
     */
    public void confirmHistory(double[] armaCoefficients) {
        double lastChange = Double.POSITIVE_INFINITY;
        while (source != Source.SEQUENTIAL
                && findCheckedSolution(armaCoefficients).isEmpty()
                && problem.series.rows().getFilledRowCount() > 0) {
            Optional<GramPasses> longer = passes.lengthenHistory(armaCoefficients);
            if (longer.isEmpty()) {
                return;
            }
            Optional<double[]> before = findCoefficients(armaCoefficients);
            passes = longer.get();
            solutions.clear();
            double change = compareCoefficients(before, findCoefficients(armaCoefficients));
            if (!(change > 1 && change < lastChange)) {
                return;
            }
            lastChange = change;
        }
    }

    private static double compareCoefficients(Optional<double[]> before, Optional<double[]> after) {
        if (before.isEmpty() || after.isEmpty()) {
            return Double.NaN;
        }
        return IntStream.range(0, after.get().length)
                .filter(i -> before.get()[i] != after.get()[i])
                .mapToDouble(i -> Math.abs(before.get()[i] / after.get()[i] - 1) / MAX_RELATIVE_ERROR)
                .reduce(0, Math::max);
    }

    /** As {@link #findCoefficients} at {@code moved}, which is next to {@code armaCoefficients}. */
    private Optional<double[]> findNearCoefficients(double[] armaCoefficients, double[] moved) {
        return Optional.ofNullable(differences)
                .filter(near -> MathArrays.distanceInf(near.center(), armaCoefficients) <= SLOPE_RADIUS)
                .flatMap(near -> findCoefficients(armaCoefficients)
                        .map(start -> MathArrays.ebeAdd(
                                start, near.predictChanges(MathArrays.ebeSubtract(moved, armaCoefficients)))))
                .or(() -> findCoefficients(moved));
    }

    private Optional<CheckedSolution> findCheckedSolution(double[] armaCoefficients) {
        return Optional.ofNullable(checked)
                .filter(found -> Arrays.equals(found.solution.armaCoefficients, armaCoefficients));
    }

    /** Corrects {@code solution} by a gradient pass, and by a second if the correction is not negligible. */
    private Optional<CheckedSolution> checkSolution(Solution solution) {
        double[] coefficients = solution.coefficients;
        for (int passCount = 0; passCount < 2; passCount++) {
            GradientPasses.Sums sums = runGradientPass(solution.armaCoefficients, coefficients)
                    .filter(found -> hasSumOfSquares(
                            solution.matrix, found.likelihood().sse().hi()))
                    .orElse(null);
            if (sums == null) {
                break;
            }
            double[] step = solution.matrix.solveSystem(sums.rightSide());
            double[] corrected = MathArrays.ebeAdd(coefficients, step);
            if (MathArrays.linearCombination(step, sums.rightSide())
                    <= MAX_PASS_DISTANCE * MAX_PASS_DISTANCE * sums.likelihood().getResidualVariance()) {
                return Optional.of(new CheckedSolution(
                        new Solution(solution.armaCoefficients, solution.matrix, corrected), coefficients, sums));
            }
            coefficients = corrected;
        }
        gradientOptions = null;
        return Optional.empty();
    }

    private Optional<ProfileDifferences> computeDifferences(CheckedSolution center, List<DD[]> neighbors) {
        List<Sample> samples = neighbors.stream()
                .map(DoubleDoubles::getHighParts)
                .flatMap(point ->
                        runGradientPass(point, center.coefficients).map(sums -> new Sample(point, sums)).stream())
                .toList();
        return samples.size() < neighbors.size()
                ? Optional.empty()
                : ProfileDifferences.compute(
                        center.solution.matrix, new Sample(center.solution.armaCoefficients, center.sums), samples);
    }

    private Optional<GradientPasses.Sums> runGradientPass(double[] armaCoefficients, double[] coefficients) {
        return Optional.ofNullable(gradientOptions)
                .flatMap(options -> new GradientPasses(problem.series, problem.spec)
                        .computeSums(armaCoefficients, coefficients, options, listener));
    }

    /** Returns those of {@link #listEstimates}, without a pass if the summary is exact. */
    private Optional<double[]> findCoefficients(double[] armaCoefficients) {
        return findSummaryPoint(armaCoefficients)
                .map(point -> createSolution(
                        armaCoefficients, point.matrix(), point.matrix().solveCoefficients()))
                .or(() -> findSolution(armaCoefficients))
                .map(this::listEstimates);
    }

    private Optional<Solution> findSolution(double[] armaCoefficients) {
        return solutions.stream()
                .filter(cached -> Arrays.equals(cached.armaCoefficients, armaCoefficients))
                .findFirst()
                .or(() -> {
                    Optional<Solution> solution = solveOnRows(armaCoefficients);
                    solution.ifPresent(solutions::add);
                    return solution;
                });
    }

    /** {@code solver} gives the regressors' coefficients at other ARIMA coefficients, with the same origin as {@code solution}. */
    static double[] computeStandardErrors(
            double[] armaCoefficients,
            double[] inverseDiagonal,
            double[] solution,
            Optional<List<double[]>> deviations,
            FitSums sums,
            Function<double[], Optional<double[]>> solver) {
        double[] variances = MathArrays.scale(
                deviations.isPresent() ? sums.sumOfSquares() / sums.observationCount() : Double.NaN, inverseDiagonal);
        for (double[] deviation : deviations.orElse(List.of())) {
            Optional<double[]> moved =
                    solver.apply(MathArrays.ebeAdd(armaCoefficients, MathArrays.scale(DIFFERENCE_STEP, deviation)));
            for (int i = 0; i < variances.length; i++) {
                double slope = moved.isPresent() ? (moved.get()[i] - solution[i]) / DIFFERENCE_STEP : Double.NaN;
                variances[i] += slope * slope;
            }
        }
        return Arrays.stream(variances).map(Math::sqrt).toArray();
    }

    private Optional<SummaryProfile.Point> findSummaryPoint(double[] armaCoefficients) {
        return problem.summary == null || source == Source.SEQUENTIAL
                ? Optional.empty()
                : problem.summary.findPoint(problem.reference, order, armaCoefficients);
    }

    /** Returns nothing if the rows contradict the summary. */
    private Optional<LikelihoodSums> evaluateFromSummary(SummaryProfile.Point point) {
        SummaryProfile.Minimum minimum = source == Source.SUMMARY
                ? point.findMinimum()
                : requireNonNull(problem.summary).confirmMinimum(problem.series, point);
        if (source != Source.SUMMARY) {
            listener.onPass(minimum.sumOfSquares(), 0);
        }
        if (!hasSumOfSquares(point.matrix(), minimum.sumOfSquares())) {
            return Optional.empty();
        }
        solutions.add(createSolution(point.armaCoefficients(), point.matrix(), minimum.changes()));
        return Optional.of(createSums(
                problem.series.rows(),
                order,
                DD.of(minimum.sumOfSquares()),
                DoubleDoubles.fromDoubles(minimum.gradient())));
    }

    /** The sums have an infinite mismatch, which the optimizer never accepts, if the regression has no accurate solution. */
    private LikelihoodSums evaluateOnRows(DD[] candidate, Precision minPrecision) {
        RegressionSeries series = problem.series;
        Solution solution = solveOnRows(
                        DoubleDoubles.getHighParts(candidate), roundCoefficients(candidate, minPrecision))
                .orElse(null);
        checked = solution == null || minPrecision != Precision.DOUBLE
                ? null
                : checkSolution(solution).orElse(null);
        if (checked != null) {
            solutions.removeIf(cached -> Arrays.equals(cached.armaCoefficients, DoubleDoubles.getHighParts(candidate)));
            solutions.add(checked.solution);
            return checked.sums.likelihood();
        }
        RegressionErrors errors =
                series.createErrors(solution == null ? problem.pilot.coefficients() : solution.coefficients, order);
        DD[] uncentered = candidate.clone();
        if (solution != null && problem.centering != null) {
            int meanIndex = order.getCoefficientCount();
            uncentered[meanIndex] =
                    candidate[meanIndex].add(problem.centering.computeMeanOffset(solution.coefficients));
        }
        LikelihoodSums sums =
                evaluatorFactory.apply(new ErrorSeries(series, errors, true)).evaluate(uncentered, minPrecision);
        if (solution != null && hasSumOfSquares(solution.matrix, sums.sse().hi())) {
            solutions.add(solution);
            return sums;
        }
        if (solution != null
                && source != Source.SEQUENTIAL
                && series.rows().getChunkCount() > 1
                && passes.canRunSequentially()) {
            // Missing readings can make a filter depend on more rows than its history has.
            source = Source.SEQUENTIAL;
            return evaluateOnRows(candidate, minPrecision);
        }
        return sums.withBoundaryMismatch(Double.POSITIVE_INFINITY);
    }

    /**
     * Returns the doubles at which the regression is solved. Next to an AR root of 1 the mean is millions of residuals from the values, and
     * rounding the AR coefficients would change the intercept by more than a finite difference does. So the mean compensates for that.
     */
    private double[] roundCoefficients(DD[] candidate, Precision precision) {
        double[] rounded = DoubleDoubles.getHighParts(candidate);
        int meanIndex = order.getCoefficientCount();
        if (candidate.length > meanIndex && precision == Precision.COMPENSATED) {
            double center = problem.pilot.mean()[0];
            DD intercept =
                    candidate[meanIndex].subtract(center).multiply(new ExpandedModel(order, candidate).computeArGain());
            double roundedGain = ColumnFilter.computeArGain(order, rounded);
            rounded[meanIndex] =
                    roundedGain > 0 ? intercept.divide(roundedGain).add(center).hi() : rounded[meanIndex];
        }
        return rounded;
    }

    private boolean hasSumOfSquares(GramMatrix matrix, double sumOfSquares) {
        return Math.abs(matrix.getSumOfSquares() / sumOfSquares - 1) <= MAX_RELATIVE_MISMATCH + roundingMismatch;
    }

    private Optional<Solution> solveOnRows(double[] armaCoefficients) {
        return solveOnRows(armaCoefficients, armaCoefficients);
    }

    private Optional<Solution> solveOnRows(double[] armaCoefficients, double[] filterCoefficients) {
        boolean allowsRefinement = problem.version.isAtLeast(EstimatorVersion.THIRD);
        CenteredRegressors centering = problem.centering;
        double[] coefficients = problem.pilot.coefficients();
        for (double maxError = Double.POSITIVE_INFINITY; ; ) {
            GramMatrix products = computeProducts(filterCoefficients, coefficients);
            GramMatrix matrix = centering == null ? products : products.centerRegressors(centering.centers());
            matrix = allowsRefinement ? matrix.allowRefinement() : matrix;
            listener.onPass(matrix.hasFullRank() ? matrix.getSumOfSquares() : Double.NaN, 0);
            if (!matrix.hasFullRank()) {
                return Optional.empty();
            }
            coefficients = MathArrays.ebeAdd(coefficients, matrix.solveCoefficients());
            double error = allowsRefinement ? matrix.estimateSolutionError(products) : 0;
            double deviation =
                    Math.sqrt(matrix.getSumOfSquares() / problem.series.rows().getRowCount());
            if (!(error > MAX_SOLUTION_ERROR * deviation && error < maxError)) {
                if (allowsRefinement && deviation > 0) {
                    double mean = problem.pilot.model().hasMean() ? filterCoefficients[order.getCoefficientCount()] : 0;
                    valueCancellation = matrix.computeCancellation(coefficients);
                    roundingMismatch =
                            Math.ulp(1.0) * (valueCancellation + MISMATCH_PER_MEAN_ULP * Math.abs(mean) / deviation);
                }
                return Optional.of(new Solution(armaCoefficients, matrix, coefficients));
            }
            maxError = error / 2;
        }
    }

    /** The last column has the errors at the regressors' {@code coefficients}. With a centering, the constant precedes it. */
    private GramMatrix computeProducts(double[] armaCoefficients, double[] coefficients) {
        boolean hasConstant = problem.centering != null;
        double[] uncentered = hasConstant
                ? replaceMean(armaCoefficients, computeMean(armaCoefficients, coefficients))
                : armaCoefficients;
        GramMatrix matrix = source == Source.SEQUENTIAL
                ? passes.filterAllRows(uncentered, coefficients, hasConstant)
                : passes.computeMatrix(uncentered, coefficients, hasConstant);
        return matrix.omitColumns(problem.pilot.omittedColumns());
    }

    private Solution createSolution(double[] armaCoefficients, GramMatrix matrix, double[] changes) {
        return new Solution(armaCoefficients, matrix, MathArrays.ebeAdd(problem.pilot.coefficients(), changes));
    }
}
