package io.arimadb.model.likelihood.solver;

import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order;
import io.arimadb.model.Order.Polynomial;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.Neighborhood;
import io.arimadb.model.likelihood.filter.NeighborhoodTask;
import io.arimadb.model.likelihood.filter.SegmentLengthTask;
import io.arimadb.model.likelihood.filter.SegmentLengths;
import io.arimadb.model.likelihood.filter.UndeterminedLags;
import io.arimadb.model.likelihood.solver.GapSolverTask.Phase;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.TaskResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Runs the solver on all chunks of a series at once. Each chunk is seeded from the rows before it, if the MA terms decay soon enough
 * and the seeded states equal the predecessors' end states. Otherwise a {@link ChunkScan} gives the true states. A series of
 * many short segments, such as pooled ones, needs no states: one chunk evaluates a whole segment. Not thread-safe.
 */
final class ChunkedSolver {

    private static final double DECAYED_WEIGHT = 1e-10;
    private static final double MAX_MISMATCH = 1e-8;
    private static final int MAX_SEED_ROWS = 1 << 21;
    private static final int MAX_SEED_CHUNKS = 4;

    /** If the bound on a seeded task's memory exceeds this, a further pass measures what its actual stages need. */
    private static final long MAX_UNMEASURED_BYTES = 128 << 20;

    /** Gaps slow the decay, so a seed that failed is repeated with this many times the rows. */
    private static final int SEED_GROWTH = 3;

    /** A worker with a heap of 256 MB may grant this much, but never {@link #MAX_UNMEASURED_BYTES}, so such passes are always measured. */
    private static final long MAX_REMEASURED_BYTES = 86 << 20;

    private final ChunkedSeries series;
    private final LikelihoodSpec spec;
    private final UndeterminedLags lags;
    private final FitOptions options;
    private final PassListener listener;
    /** False once a measurement has shown that a moderate bound on the memory is at most twice too high. */
    private boolean measuresBytes = true;
    /** How much longer than its estimate the last seed had to be. */
    private int seedFactor = 1;

    ChunkedSolver(
            ChunkedSeries series,
            LikelihoodSpec spec,
            UndeterminedLags lags,
            FitOptions options,
            PassListener listener) {
        this.series = series;
        this.spec = spec;
        this.lags = lags;
        this.options = options;
        this.listener = listener;
    }

    SolverResult evaluate(double[] coefficients) {
        Optional<SegmentLengths> lengths = SegmentLengthTask.findShortSegments(series);
        if (lengths.isPresent()) {
            GapSolverTask task =
                    createTask(coefficients, Phase.SEGMENTS, lengths.get().getHistoryLength());
            return reportPass(
                    SolverResult.decode(series.runTask(task, List.of()).sums()));
        }
        if (series.getChunkCount() == 1) {
            return reportPass(SolverResult.decode(series.runTask(createTask(coefficients, Phase.WHOLE, 0), List.of())
                    .sums()));
        }
        return evaluateSeeded(coefficients, task -> series.runTask(task, List.of()))
                .orElseGet(() -> scanChunks(coefficients));
    }

    /** See {@link Likelihood#evaluateNeighborhood}. With fewer chunks than its sample has, a neighbor would cost as much as the center. */
    Optional<Neighborhood> evaluateNeighborhood(double[] center, List<ImmutableDoubleArray> neighbors) {
        if (!options.version().isAtLeast(EstimatorVersion.THIRD)
                || series.getChunkCount() <= NeighborhoodTask.SAMPLE_CHUNK_COUNT
                || series.getFilledRowCount() == 0
                || neighbors.isEmpty()
                || SegmentLengthTask.findShortSegments(series).isPresent()) {
            return Optional.empty();
        }
        List<Function<LikelihoodSums, Neighborhood>> converters = new ArrayList<>();
        return evaluateSeeded(center, centerTask -> {
                    SolverNeighborhoodTask task = new SolverNeighborhoodTask(
                            centerTask, neighbors, series.getChunkCount(), series.getFilledRowCount());
                    TaskResult result = series.runTask(task, List.of());
                    converters.add(sums -> task.toNeighborhood(sums, result));
                    return task.getCenterResult(result);
                })
                .filter(SolverResult::isAccurate)
                .map(result -> converters.getLast().apply(result.sums()));
    }

    /** Returns nothing if no seed is long enough. */
    private Optional<SolverResult> evaluateSeeded(
            double[] coefficients, Function<GapSolverTask, TaskResult> passRunner) {
        double seedLength = StagePlan.getHistoryLength(spec.order()) + computeDecayLength(coefficients);
        long maxSeedLength = Math.min(MAX_SEED_ROWS, (long) MAX_SEED_CHUNKS * getMaxChunkRowCount());
        for (int factor = seedFactor * seedLength <= maxSeedLength ? seedFactor : 1;
                options.seedStates() && factor * seedLength <= maxSeedLength;
                factor *= SEED_GROWTH) {
            TaskResult pass = passRunner.apply(createTask(coefficients, Phase.SEEDED, roundUp(factor * seedLength)));
            SolverResult result = SolverResult.decode(pass.sums());
            double mismatch = computeMismatch(pass.chunkOutputs(), result.sums().getResidualVariance());
            result = reportPass(new SolverResult(result.sums().withBoundaryMismatch(mismatch), result.errors()));
            if (mismatch <= MAX_MISMATCH || !result.isAccurate()) {
                seedFactor = options.version().isAtLeast(EstimatorVersion.THIRD) ? factor : 1;
                return Optional.of(result);
            }
        }
        return Optional.empty();
    }

    private SolverResult scanChunks(double[] coefficients) {
        int historyLength = StagePlan.getHistoryLength(spec.order());
        SolverResult result = ChunkScan.evaluate(series, phase -> createTask(coefficients, phase, historyLength));
        listener.onPass(Double.NaN, 0);
        return reportPass(result);
    }

    private SolverResult reportPass(SolverResult result) {
        listener.onPass(result.sums().sse().hi(), result.sums().boundaryMismatch());
        return result;
    }

    /** Few chunks have the stages that the order's bound allows for, so a large bound is replaced by a pass that plans them. */
    GapSolverTask createTask(double[] coefficients, Phase phase, int historyLength) {
        LongFunction<GapSolverTask> tasks = bytes -> new GapSolverTask(
                spec,
                lags,
                ImmutableDoubleArray.copyOf(coefficients),
                phase,
                historyLength,
                bytes,
                phase == Phase.SEGMENTS ? series.getRowCount() : 0,
                options.version());
        long bound = phase == Phase.SEGMENTS
                ? SolverCost.estimateBytes(
                        spec.order(),
                        SegmentLengthTask.findShortSegments(series).orElseThrow())
                : SolverCost.estimateBytes(
                        spec.order(), (long) getMaxChunkRowCount() + historyLength, series.getFilledRowCount());
        bound += lags.count() == 0
                ? 0
                : SolverCost.estimateProjectionBytes(spec.order(), (long) getMaxChunkRowCount() + historyLength);
        if (bound <= MAX_UNMEASURED_BYTES || !measuresBytes || phase == Phase.TRANSFER || phase == Phase.SCANNED) {
            return tasks.apply(bound);
        }
        long measured = series.runTask(tasks.apply(GapSolverTask.MEASURE_BYTES), List.of()).chunkOutputs().stream()
                .mapToLong(output -> (long) output[0])
                .reduce(1, Math::max);
        measuresBytes = measured <= Math.max(bound / 2, MAX_REMEASURED_BYTES) || bound > 2 * MAX_UNMEASURED_BYTES;
        return tasks.apply(measured);
    }

    private int getMaxChunkRowCount() {
        return IntStream.range(0, series.getChunkCount())
                .map(series::getChunkRowCount)
                .reduce(0, Math::max);
    }

    /** Returns the number of rows in which the MA terms alone reduce a state and its derivatives to a negligible weight. */
    private double computeDecayLength(double[] coefficients) {
        Order order = spec.order();
        double length = 2.0 * SolverModel.getStateSize(order);
        for (Polynomial factor : order.getMaPolynomials()) {
            double radius = LagPolynomials.findInverseRoots(factor.copyFrom(coefficients)).stream()
                    .mapToDouble(root -> StrictMath.hypot(root.getReal(), root.getImaginary()))
                    .max()
                    .orElseThrow();
            length += radius < 1
                    ? factor.period() * StrictMath.log(DECAYED_WEIGHT) / StrictMath.log(radius)
                    : Double.POSITIVE_INFINITY;
        }
        return length;
    }

    /** Keeps three significant bits, so that nearby coefficients read the same rows. */
    private static int roundUp(double length) {
        int unit = Math.max(1, Integer.highestOneBit((int) length) / 4);
        return Math.ceilDiv((int) length, unit) * unit;
    }

    private static double computeMismatch(List<double[]> outputs, double residualVariance) {
        return IntStream.range(1, outputs.size())
                .mapToDouble(i -> StateProjection.computeMismatch(outputs.get(i - 1), outputs.get(i), residualVariance))
                .reduce(0, Math::max);
    }
}
