package io.arimadb.model.likelihood.filter;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableDoubleArray;
import com.google.common.primitives.Ints;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.Neighborhood;
import io.arimadb.model.likelihood.filter.FilterTask.Mode;
import io.arimadb.model.series.ChunkedSeries;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;

/**
 * Evaluates a likelihood on all chunks at once. Seasonal orders use it only where the gap solver is inaccurate. It returns the sums of a pass whose boundaries were checked,
 * so they equal those of {@link SequentialFilter} up to the mismatch that they report. A candidate takes the first of these that
 * passes its check: seeds from an overlap, a scan in doubles, and a scan in compensated arithmetic.
 */
public final class ChunkedFilter implements Likelihood {
    /** The longest serves MA roots up to 0.9994. */
    private static final int[] HISTORY_LENGTHS = {512, 4096, 8192, 16384, 32768, 65536};

    /** That of {@link EstimatorVersion#SECOND}. */
    private static final int MAX_SECOND_HISTORY_LENGTH = 4096;

    /** After a failed check, the next history is this much longer or the longest, so that few passes are wasted. */
    private static final int RETRY_LENGTH_FACTOR = 8;

    /** The rows that an overlap has beyond the decay length, since a gap can suspend the decay. */
    static final int OVERLAP_MARGIN = 320;

    /** The overlaps of shorter chunks would cost more than the scan's further pass, unless there are few rows in all of them. */
    private static final int MIN_CHUNK_ROWS_PER_HISTORY_ROW = 16;

    /** The same limit where the sparse solver spreads a history over all {@link HistoryLanes}. Such an overlap adds a quarter to a pass. */
    private static final int MIN_CHUNK_ROWS_PER_SPREAD_HISTORY_ROW = 8;

    private static final int MAX_NEGLIGIBLE_HISTORY_ROW_COUNT = 1 << 16;

    /** Those of two rounds. */
    private static final int SCAN_PASS_COUNT = 4;

    /** About what the driver holds for each chunk of a {@link ChunkScan}. */
    private static final int SCAN_DOUBLES_PER_MATRIX_ELEMENT = 54;

    private final ChunkedSeries series;
    private final LikelihoodSpec spec;
    private final FilterShape shape;
    private final boolean seedsStates;
    private final EstimatorVersion version;
    private final PassListener listener;

    /** The longest history whose seeds have failed their check, which is not tried again, or 0. */
    private int failedHistoryLength;

    public ChunkedFilter(ChunkedSeries series, LikelihoodSpec spec, FitOptions options, PassListener listener) {
        this.series = series;
        this.spec = spec;
        this.listener = listener;
        shape = FilterShape.of(spec.order());
        seedsStates = options.seedStates();
        version = options.version();
    }

    @Override
    public List<LikelihoodSums> evaluateAll(List<DD[]> candidates, Precision minPrecision) {
        List<Conditioning> conditions = candidates.stream()
                .map(coefficients -> new Conditioning(spec.order(), coefficients, series.getRowCount()))
                .toList();
        Batch batch = new Batch(candidates);
        IntPredicate allowsDoubles = index -> (SparseBatch.supportsShape(shape)
                                ? conditions.get(index).raiseSparsePrecision(minPrecision)
                                : conditions.get(index).raisePrecision(minPrecision))
                        == Precision.DOUBLE
                && !Conditioning.exceedsRoundingLimit(batch.results.get(index));
        evaluateFromSeeds(
                batch,
                conditions,
                allowsDoubles,
                task -> series.runTask(task, List.of()).sums());
        batch.evaluateRemaining(allowsDoubles, remaining -> runScan(remaining, Precision.DOUBLE));
        batch.evaluateRemaining(_ -> true, remaining -> runScan(remaining, Precision.COMPENSATED));
        return batch.results;
    }

    @Override
    public Optional<Neighborhood> evaluateNeighborhood(DD[] center, List<DD[]> neighbors) {
        if (!version.isAtLeast(EstimatorVersion.THIRD) || !NeighborhoodRunner.savesWork(series, spec, center.length)) {
            return Optional.empty();
        }
        NeighborhoodRunner runner = new NeighborhoodRunner(series, neighbors);
        return evaluateSeeded(center, runner::runPass).map(runner::toNeighborhood);
    }

    /** Returns whether the chunks with few missing rows are solved as least-squares problems. */
    public static boolean hasSparseSolver(Order order, FitOptions options) {
        return !order.isSeasonal() && SparseBatch.supportsShape(FilterShape.of(order));
    }

    /** Returns whether a scan of {@code series} is faster than one thread, and needs less memory than its values have. */
    public static boolean savesTime(ChunkedSeries series, Order order) {
        long size = FilterShape.of(order).getSize();
        return series.getChunkCount() > SCAN_PASS_COUNT
                && series.getRowCount() / series.getChunkCount() >= SCAN_DOUBLES_PER_MATRIX_ELEMENT * size * size;
    }

    /** Returns the sums if seeds give them in doubles. {@code passRunner} returns the total sums of a task. */
    public Optional<LikelihoodSums> evaluateSeeded(DD[] coefficients, Function<FilterTask, double[]> passRunner) {
        Batch batch = new Batch(List.<DD[]>of(coefficients));
        Conditioning condition = new Conditioning(spec.order(), coefficients, series.getRowCount());
        evaluateFromSeeds(
                batch,
                List.of(condition),
                _ -> condition.raisePrecision(Precision.DOUBLE) == Precision.DOUBLE
                        && !(version.isAtLeast(EstimatorVersion.THIRD)
                                && Conditioning.exceedsRoundingLimit(batch.results.getFirst())),
                passRunner);
        return Optional.of(batch.results.getFirst()).filter(Batch::isAccepted);
    }

    private void evaluateFromSeeds(
            Batch batch,
            List<Conditioning> conditions,
            IntPredicate allowsDoubles,
            Function<FilterTask, double[]> passRunner) {
        for (int historyLength : HISTORY_LENGTHS) {
            if (allowsHistory(historyLength)) {
                int maxDecayLength = historyLength - shape.getHistoryLength() - OVERLAP_MARGIN;
                batch.evaluateRemaining(
                        allowsDoubles.and(index -> conditions.get(index).decaysWithin(maxDecayLength)),
                        remaining -> runSeededPass(remaining, historyLength, passRunner));
            }
        }
    }

    /** The latest sums of each candidate. Those with an infinite mismatch or too large a rounding error remain to be evaluated. */
    private static final class Batch {
        final List<DD[]> candidates;
        final List<LikelihoodSums> results;

        Batch(List<DD[]> candidates) {
            this.candidates = candidates;
            results = new ArrayList<>(
                    Lists.transform(candidates, coefficients -> LikelihoodSums.createRejected(coefficients.length)));
        }

        static boolean isAccepted(LikelihoodSums sums) {
            return !Double.isInfinite(sums.boundaryMismatch()) && !Conditioning.exceedsRoundingLimit(sums);
        }

        void evaluateRemaining(IntPredicate isEligible, Function<List<DD[]>, List<LikelihoodSums>> method) {
            List<Integer> indexes = IntStream.range(0, candidates.size())
                    .filter(index -> !isAccepted(results.get(index)))
                    .filter(isEligible)
                    .boxed()
                    .toList();
            if (!indexes.isEmpty()) {
                List<LikelihoodSums> sums = method.apply(Lists.transform(indexes, candidates::get));
                for (int i = 0; i < indexes.size(); i++) {
                    results.set(indexes.get(i), sums.get(i));
                }
            }
        }
    }

    private boolean allowsHistory(int historyLength) {
        long historyRowCount = (long) historyLength * series.getChunkCount();
        boolean isThird = version.isAtLeast(EstimatorVersion.THIRD);
        int maxLength = isThird ? Ints.max(HISTORY_LENGTHS) : MAX_SECOND_HISTORY_LENGTH;
        int minRowRatio = isThird && SparseBatch.supportsShape(shape)
                ? MIN_CHUNK_ROWS_PER_SPREAD_HISTORY_ROW
                : MIN_CHUNK_ROWS_PER_HISTORY_ROW;
        return seedsStates
                && historyLength <= maxLength
                && historyLength > failedHistoryLength
                && historyLength >= Math.min(maxLength, RETRY_LENGTH_FACTOR * failedHistoryLength)
                && historyRowCount <= Math.max(MAX_NEGLIGIBLE_HISTORY_ROW_COUNT, series.getRowCount() / minRowRatio);
    }

    private List<LikelihoodSums> runSeededPass(
            List<DD[]> candidates, int historyLength, Function<FilterTask, double[]> passRunner) {
        FilterTask task = createTask(candidates, Precision.DOUBLE, Mode.SEEDED_SUMS, historyLength);
        double[] totals = passRunner.apply(task);
        List<LikelihoodSums> results = IntStream.range(0, candidates.size())
                .mapToObj(index -> SeededSums.unpackTotals(task.getCoefficientCount(), task.readPart(totals, index)))
                .toList();
        double maxMismatch =
                results.stream().mapToDouble(LikelihoodSums::boundaryMismatch).reduce(0, Math::max);
        listener.onPass(results.getFirst().sse().hi(), maxMismatch);
        Predicate<LikelihoodSums> isConverged =
                sums -> sums.boundaryMismatch() <= BoundaryIteration.getTolerance(Precision.DOUBLE, sums);
        if (!results.stream().allMatch(isConverged)) {
            failedHistoryLength = historyLength;
        }
        return Lists.transform(
                results, sums -> isConverged.test(sums) ? sums : sums.withBoundaryMismatch(Double.POSITIVE_INFINITY));
    }

    private List<LikelihoodSums> runScan(List<DD[]> candidates, Precision precision) {
        return new ChunkScan(
                        series,
                        shape,
                        precision,
                        (pending, mode) -> createTask(pending, precision, mode, shape.getHistoryLength()),
                        listener)
                .evaluateAll(candidates);
    }

    private FilterTask createTask(List<DD[]> candidates, Precision precision, Mode mode, int historyLength) {
        List<ImmutableDoubleArray> encoded = Lists.transform(
                candidates,
                coefficients -> ImmutableDoubleArray.copyOf(Precision.COMPENSATED.encodeNumbers(coefficients)));
        return new FilterTask(spec, encoded, precision, mode, historyLength, series.getRowCount(), version);
    }
}
