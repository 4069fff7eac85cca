package io.arimadb.model.likelihood.solver;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.Neighborhood;
import io.arimadb.model.likelihood.filter.ChunkedFilter;
import io.arimadb.model.likelihood.filter.SequentialFilter;
import io.arimadb.model.likelihood.filter.UndeterminedLags;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.ChunkedSeries;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * The likelihood of a seasonal order, as a least-squares problem in the missing readings and the segments' presamples. With {@code r}
 * the longest lag, it costs a multiple of {@code r^2} for each missing reading, where a row filter costs that for each row.
 *
 * <p>The solver works in doubles, and estimates its own rounding error. If that is too large, or if the caller asks for compensated
 * arithmetic, the sums are those of the row filter. From estimator version 3, that runs on the chunks of a long series.
 */
public final class GapSolver implements Likelihood {
    /**
     * The limit on the impulse response of the inverse MA polynomial, which repeated roots near the unit circle exceed. The
     * solver's error grows with its fourth power; see journal/gap-solver.md.
     */
    private static final double MAX_RESPONSE = 100;

    /** A double root on the unit circle passes {@link #MAX_RESPONSE} within this many times the MA lag. */
    private static final int RESPONSE_LENGTH_IN_LAGS = 256;

    private final ChunkedSeries series;
    private final LikelihoodSpec spec;
    private final Function<double[], SolverResult> solver;
    private final @Nullable ChunkedSolver chunkedSolver;
    private final Likelihood rowFilter;
    private final EstimatorVersion version;

    private GapSolver(
            ChunkedSeries series,
            LikelihoodSpec spec,
            Function<double[], SolverResult> solver,
            @Nullable ChunkedSolver chunkedSolver,
            Likelihood rowFilter,
            EstimatorVersion version) {
        this.rowFilter = rowFilter;
        this.version = version;
        this.series = series;
        this.spec = spec;
        this.solver = solver;
        this.chunkedSolver = chunkedSolver;
    }

    /** Returns a likelihood that reads the rows on the calling thread, in bounded memory and regardless of the chunks. */
    public static GapSolver createSequential(
            ChunkedSeries series, LikelihoodSpec spec, UndeterminedLags lags, EstimatorVersion version) {
        return new GapSolver(
                series,
                spec,
                coefficients ->
                        RangeEvaluation.evaluateSeries(series, spec, lags, coefficients, new StageSolver(), version),
                null,
                new SequentialFilter(series, spec),
                version);
    }

    /** Returns a likelihood that runs {@link GapSolverTask}s on the chunks. */
    public static GapSolver createChunked(
            ChunkedSeries series,
            LikelihoodSpec spec,
            UndeterminedLags lags,
            FitOptions options,
            PassListener listener) {
        ChunkedSolver solver = new ChunkedSolver(series, spec, lags, options, listener);
        Likelihood rowFilter =
                allowsChunkedFilter(series, options.version()) && ChunkedFilter.savesTime(series, spec.order())
                        ? new ChunkedFilter(series, spec, options, listener)
                        : new SequentialFilter(series, spec);
        return new GapSolver(series, spec, solver::evaluate, solver, rowFilter, options.version());
    }

    private static boolean allowsChunkedFilter(ChunkedSeries series, EstimatorVersion version) {
        return version.isAtLeast(EstimatorVersion.THIRD) && series.getRowCount() > ChunkBoundaries.DEFAULT_CHUNK_ROWS;
    }

    @Override
    public Optional<Neighborhood> evaluateNeighborhood(DD[] center, List<DD[]> neighbors) {
        double[] rounded = DoubleDoubles.getHighParts(center);
        return chunkedSolver == null || !hasBoundedResponse(rounded)
                ? Optional.empty()
                : chunkedSolver.evaluateNeighborhood(
                        rounded,
                        Lists.transform(
                                neighbors, point -> ImmutableDoubleArray.copyOf(DoubleDoubles.getHighParts(point))));
    }

    @Override
    public List<LikelihoodSums> evaluateAll(List<DD[]> candidates, Precision minPrecision) {
        return candidates.stream()
                .map(coefficients -> evaluateCandidate(coefficients, minPrecision))
                .toList();
    }

    private LikelihoodSums evaluateCandidate(DD[] coefficients, Precision minPrecision) {
        double[] rounded = DoubleDoubles.getHighParts(coefficients);
        boolean isBounded = hasBoundedResponse(rounded);
        if (minPrecision == Precision.DOUBLE && isBounded) {
            SolverResult result = solver.apply(rounded);
            if (result.isAccurate()) {
                return result.sums();
            }
        }
        // At a repeated root, the filters in doubles differ by 1e-7 between chunkings.
        return rowFilter.evaluate(
                coefficients,
                !isBounded && allowsChunkedFilter(series, version) ? Precision.COMPENSATED : minPrecision);
    }

    private boolean hasBoundedResponse(double[] coefficients) {
        int length = Math.clamp(
                series.getRowCount(),
                1,
                1 + RESPONSE_LENGTH_IN_LAGS * spec.order().getMaLag());
        double[] response = new double[length];
        response[0] = 1;
        SolverModel.of(spec.order(), coefficients).divideByMa(response, length);
        return Arrays.stream(response).allMatch(value -> Math.abs(value) <= MAX_RESPONSE);
    }
}
