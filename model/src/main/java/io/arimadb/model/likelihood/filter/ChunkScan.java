package io.arimadb.model.likelihood.filter;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import io.arimadb.common.Blocking;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.FilterTask.Mode;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.TaskSize;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;

/** Runs a {@link BoundaryIteration} over the chunks of a series for each of several candidates, which share their passes. */
final class ChunkScan {
    /** A candidate's boundaries, then a pass's inputs and outputs as arrays and as messages, in packed boundaries. */
    private static final int BOUNDARY_COPY_COUNT = 14;

    /** A candidate's scan then takes milliseconds. */
    static final int MIN_CONCURRENT_CHUNK_COUNT = 200;

    /** The transfers of the further candidates fit in the memory of the messages, which do not exist between passes. */
    private static final int MAX_CONCURRENCY = 4;

    private final ChunkedSeries series;
    private final FilterShape shape;
    private final Precision precision;
    private final BiFunction<List<DD[]>, Mode, FilterTask> taskFactory;
    private final PassListener listener;

    private final class Candidate {
        final DD[] coefficients;
        final BoundaryIteration iteration;
        LikelihoodSums sums;

        Candidate(DD[] coefficients) {
            this.coefficients = coefficients;
            Boundary zero = Boundary.createZero(shape.getSize());
            iteration = new BoundaryIteration(precision, getEncoding(), series.getChunkCount(), zero, zero);
            sums = LikelihoodSums.createZero(coefficients.length);
        }
    }

    /** {@code taskFactory} creates tasks of {@code precision} without an overlap. */
    ChunkScan(
            ChunkedSeries series,
            FilterShape shape,
            Precision precision,
            BiFunction<List<DD[]>, Mode, FilterTask> taskFactory,
            PassListener listener) {
        this.series = series;
        this.shape = shape;
        this.precision = precision;
        this.taskFactory = taskFactory;
        this.listener = listener;
    }

    List<LikelihoodSums> evaluateAll(List<DD[]> coefficients) {
        long size = shape.getSize();
        long doubleCount = (long) BOUNDARY_COPY_COUNT
                        * coefficients.size()
                        * (Boundary.getPackedLength(shape.getSize()) + coefficients.getFirst().length)
                        * getEncoding().getWidth()
                + FilterTask.MATRICES_PER_RANGE * FilterTask.DOUBLES_PER_OBJECT * size * (size + 1);
        return series.callWithMemory(
                "the correction of boundary states",
                (doubleCount * Double.BYTES + TaskSize.BYTES_PER_CHUNK) * series.getChunkCount(),
                () -> runRounds(coefficients.stream().map(Candidate::new).toList()));
    }

    private List<LikelihoodSums> runRounds(List<Candidate> candidates) {
        List<Candidate> pending = new ArrayList<>(candidates);
        FilterTask task = createTask(candidates, Mode.SUMS);
        boolean stopsAtInnerMismatch = task.usesSparseSolver() && task.version().isAtLeast(EstimatorVersion.THIRD);
        for (Mode mode = Mode.TRANSFER; !pending.isEmpty(); mode = Mode.REFINED_TRANSFER) {
            if (series.getChunkCount() > 1) {
                runTransferPass(pending, mode);
            }
            runSumPass(pending);
            pending.removeIf(candidate -> candidate.iteration.isFinished()
                    || (stopsAtInnerMismatch && candidate.iteration.hasReachedInnerMismatch())
                    || Conditioning.exceedsRoundingLimit(candidate.sums));
        }
        return candidates.stream()
                .map(candidate -> candidate.iteration.isConverged()
                        ? candidate.sums
                        : candidate.sums.withBoundaryMismatch(Double.POSITIVE_INFINITY))
                .toList();
    }

    private void runTransferPass(List<Candidate> candidates, Mode mode) {
        FilterTask task = createTask(candidates, mode);
        List<double[]> inputs = mode == Mode.TRANSFER ? List.of() : encodeInputs(candidates, 1);
        List<double[]> outputs = series.runTask(task, inputs).chunkOutputs();
        forEachCandidate(candidates.size(), index -> {
            BoundaryIteration iteration = candidates.get(index).iteration;
            iteration.correct(chunk ->
                    Transfer.unpack(iteration.getStartStates().get(chunk), task.readPart(outputs.get(chunk), index)));
        });
        listener.onPass(Double.NaN, 1);
    }

    private void runSumPass(List<Candidate> candidates) {
        FilterTask task = createTask(candidates, Mode.SUMS);
        List<double[]> outputs = series.runTask(task, encodeInputs(candidates, task.usesSparseSolver() ? 3 : 2))
                .chunkOutputs();
        forEachCandidate(
                candidates.size(),
                index -> checkSums(
                        candidates.get(index),
                        outputs.stream()
                                .map(output -> ChunkSweep.unpack(
                                        task.getCoefficientCount(), shape.getSize(), task.readPart(output, index)))
                                .toList()));
        listener.onPass(
                candidates.getFirst().sums.sse().hi(),
                candidates.stream()
                        .mapToDouble(candidate -> candidate.sums.boundaryMismatch())
                        .reduce(0, Math::max));
    }

    private void checkSums(Candidate candidate, List<ChunkSweep> chunks) {
        LikelihoodSums sums = chunks.stream()
                .map(ChunkSweep::sums)
                .reduce(LikelihoodSums::add)
                .orElseThrow();
        BoundaryMismatch mismatch = candidate.iteration.check(
                new SweepResult(
                        sums,
                        Lists.transform(chunks, ChunkSweep::endState),
                        Lists.transform(chunks, ChunkSweep::startAdjoint)),
                chunks.stream().map(ChunkSweep::laneMismatch).reduce(BoundaryMismatch.NONE, BoundaryMismatch::max));
        candidate.sums =
                sums.withBoundaryMismatch(mismatch.toRelativeError(sums)).withRounding(precision, sums.roundingError());
    }

    /** Passes each index below {@code candidateCount} to {@code action}, on several threads if the series is long. */
    private void forEachCandidate(int candidateCount, IntConsumer action) {
        boolean isConcurrent = series.allowsHelperThreads() && series.getChunkCount() >= MIN_CONCURRENT_CHUNK_COUNT;
        for (int first = 0; first < candidateCount; first += MAX_CONCURRENCY) {
            Blocking.checkInterrupted();
            IntStream indexes = IntStream.range(first, Math.min(candidateCount, first + MAX_CONCURRENCY));
            (isConcurrent ? indexes.parallel() : indexes).forEach(action);
        }
    }

    private Precision getEncoding() {
        return taskFactory.apply(List.of(), Mode.SUMS).getEncoding();
    }

    private FilterTask createTask(List<Candidate> candidates, Mode mode) {
        return taskFactory.apply(Lists.transform(candidates, candidate -> candidate.coefficients), mode);
    }

    private List<double[]> encodeInputs(List<Candidate> candidates, int boundaryCount) {
        return IntStream.range(0, series.getChunkCount())
                .mapToObj(chunk -> Doubles.concat(candidates.stream()
                        .map(candidate -> candidate.iteration.encodeBoundaries(chunk, boundaryCount))
                        .toArray(double[][]::new)))
                .toList();
    }
}
