package io.arimadb.model.regression;

import com.google.common.collect.EvictingQueue;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.FitSums;
import io.arimadb.model.RegressionEstimate;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.summary.SeriesChecks;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;

/**
 * The likelihood of a regression with ARIMA errors, as a function of the ARIMA coefficients alone: each evaluation solves for the best
 * coefficients of the regressors (variable projection). At those, the gradient is that of the errors' own likelihood. Not thread-safe.
 */
public final class ProfileLikelihood implements Likelihood {
    /** The filter of the regressors and the evaluator of the errors share no recurrence. Their sums of squares must agree this closely. */
    private static final double MAX_RELATIVE_MISMATCH = 1e-8;

    /** The finite differences of the regressors' coefficients take steps of this many standard errors. */
    private static final double DIFFERENCE_STEP = 1e-3;

    /** Fewer than this many evaluations follow the last accepted one, besides the differences of a Hessian. */
    private static final int CACHED_SOLUTION_COUNT = 4;

    /** The best coefficients of the regressors at some ARIMA coefficients. */
    private record Solution(double[] armaCoefficients, GramMatrix matrix, double[] coefficients) {}

    private final RegressionSeries series;
    private final GramPasses passes;
    private final double[] pilotCoefficients;
    private final Function<ChunkedSeries, Likelihood> evaluatorFactory;
    private final Queue<Solution> solutions = EvictingQueue.create(CACHED_SOLUTION_COUNT);
    private boolean isSequential;

    /**
     * @param pilotCoefficients near the regressors' coefficients, which keeps rounding errors small
     * @param evaluatorFactory creates the likelihood of {@code spec} on a series of errors
     * @param isSequential whether one filter reads all rows on the calling thread
     */
    public ProfileLikelihood(
            RegressionSeries series,
            LikelihoodSpec spec,
            double[] pilotCoefficients,
            Function<ChunkedSeries, Likelihood> evaluatorFactory,
            boolean isSequential) {
        this.series = series;
        passes = new GramPasses(series, spec);
        this.pilotCoefficients = pilotCoefficients;
        this.evaluatorFactory = evaluatorFactory;
        this.isSequential = isSequential;
    }

    @Override
    public List<LikelihoodSums> evaluateAll(List<DD[]> candidates, Precision minPrecision) {
        return candidates.stream()
                .map(candidate -> evaluateCandidate(candidate, minPrecision))
                .toList();
    }

    /**
     * Returns the regressors' coefficients at a maximum, with the standard errors of the joint Hessian. Their variance is that of
     * generalized least squares, plus what the ARIMA coefficients' variance causes.
     *
     * @param deviations from {@link StandardErrors#factorCovariance} of the ARIMA coefficients
     */
    public RegressionEstimate estimateRegression(
            double[] armaCoefficients, Optional<List<double[]>> deviations, FitSums sums) {
        Solution solution = solutions.stream()
                .filter(cached -> Arrays.equals(cached.armaCoefficients, armaCoefficients))
                .findFirst()
                .or(() -> solveRegression(armaCoefficients))
                .orElseThrow(() ->
                        SeriesChecks.createConvergenceFailure(passes.spec().order()));
        double[] variances = MathArrays.scale(
                deviations.isPresent() ? sums.sumOfSquares() / sums.observationCount() : Double.NaN,
                solution.matrix.computeInverseDiagonal());
        for (double[] deviation : deviations.orElse(List.of())) {
            Optional<Solution> moved =
                    solveRegression(MathArrays.ebeAdd(armaCoefficients, MathArrays.scale(DIFFERENCE_STEP, deviation)));
            for (int i = 0; i < variances.length; i++) {
                double slope = moved.isPresent()
                        ? (moved.get().coefficients[i] - solution.coefficients[i]) / DIFFERENCE_STEP
                        : Double.NaN;
                variances[i] += slope * slope;
            }
        }
        return new RegressionEstimate(
                solution.coefficients, Arrays.stream(variances).map(Math::sqrt).toArray());
    }

    /** The sums have an infinite mismatch, which the optimizer never accepts, if the regression has no accurate solution. */
    private LikelihoodSums evaluateCandidate(DD[] candidate, Precision minPrecision) {
        Solution solution =
                solveRegression(DoubleDoubles.getHighParts(candidate)).orElse(null);
        RegressionErrors errors = series.createErrors(
                solution == null ? pilotCoefficients : solution.coefficients,
                passes.spec().order());
        LikelihoodSums sums =
                evaluatorFactory.apply(new ErrorSeries(series, errors, true)).evaluate(candidate, minPrecision);
        if (solution != null
                && Math.abs(solution.matrix.getSumOfSquares() / sums.sse().hi() - 1) <= MAX_RELATIVE_MISMATCH) {
            solutions.add(solution);
            return sums;
        }
        if (solution != null && !isSequential && series.rows().getChunkCount() > 1 && passes.canRunSequentially()) {
            // Missing readings can make a filter depend on more rows than its history has.
            isSequential = true;
            return evaluateCandidate(candidate, minPrecision);
        }
        return sums.withBoundaryMismatch(Double.POSITIVE_INFINITY);
    }

    private Optional<Solution> solveRegression(double[] armaCoefficients) {
        GramMatrix matrix = isSequential
                ? passes.filterAllRows(armaCoefficients, pilotCoefficients, false)
                : passes.computeMatrix(armaCoefficients, pilotCoefficients, false);
        return matrix.hasFullRank()
                ? Optional.of(new Solution(
                        armaCoefficients, matrix, MathArrays.ebeAdd(pilotCoefficients, matrix.solveCoefficients())))
                : Optional.empty();
    }
}
