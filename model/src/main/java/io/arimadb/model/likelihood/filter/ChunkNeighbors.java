package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.DoubleDoubles.subtractVectors;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.SparseEvaluation.Request;
import io.arimadb.model.likelihood.filter.SparseEvaluation.Result;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/** The candidates of a {@link NeighborhoodTask} on one chunk, or on a copy of a part of it. Not thread-safe. */
final class ChunkNeighbors {
    private final NeighborhoodTask task;
    private final FilterTask filter;
    private final ChunkValues chunk;
    private final TaskInput input;
    private final CandidatePass center;
    private double[] centerPart = new double[0];

    /** Null unless it was requested and the sparse solver takes the chunk. */
    private @Nullable ChunkHessian hessian;

    ChunkNeighbors(NeighborhoodTask task, ChunkValues chunk, TaskInput input, boolean needsHessian) {
        this.task = task;
        this.chunk = chunk;
        this.input = input;
        filter = task.filter();
        center = new CandidatePass(filter, 0, chunk, input);
        hessian = needsHessian
                ? new ChunkHessian(getRequest(center).model().expanded, chunk, input, filter.getOverlapLength())
                : null;
    }

    /** Evaluates the centers of {@code all}, which have the same chunk and share their reads of it, and computes their Hessians. */
    static void evaluateCenters(List<ChunkNeighbors> all) {
        List<Request> requests = all.stream()
                .map(own -> getRequest(own.center).withHessian(own.hessian))
                .toList();
        Map<Request, Result> results = SparseBatch.evaluateAll(all.getFirst().chunk, requests);
        for (int i = 0; i < all.size(); i++) {
            ChunkNeighbors own = all.get(i);
            Result result = results.get(requests.get(i));
            own.centerPart = own.center.computePart(result == null ? Map.of() : Map.of(getRequest(own.center), result));
            own.hessian = result == null ? null : own.hessian;
        }
        ChunkHessian.computeAll(
                all.stream().flatMap(own -> Stream.ofNullable(own.hessian)).toList());
    }

    /** Returns a copy of the rows from {@code firstRow} up to {@code endRow} as a chunk of its own, with a Hessian. */
    ChunkNeighbors copyPart(int firstRow, int endRow) {
        int historyRow = Math.max(0, firstRow - filter.historyLength());
        SeriesRows history = SeriesRows.concat(
                        List.of(input.historyRows(), chunk.readRows(historyRow, firstRow - historyRow)))
                .sliceTail(filter.historyLength());
        return new ChunkNeighbors(
                task,
                ChunkValues.copyToHeap(chunk.readRows(firstRow, endRow - firstRow)),
                new TaskInput(task, input.firstRowIndex() + firstRow, history, input.chunkInput()),
                true);
    }

    // The remaining methods require evaluateCenters.

    /** Returns the {@link SeededSums} of the center. */
    double[] getCenterPart() {
        return centerPart;
    }

    LikelihoodSums getCenterSums() {
        return unpackSums(centerPart);
    }

    boolean hasHessian() {
        return hessian != null;
    }

    /** Returns the change of the SSE's gradient from the center to each neighbor, by the {@link ChunkHessian}. */
    List<DD[]> predictSseChanges() {
        return task.listSteps().stream()
                .map(DoubleDoubles::getHighParts)
                .map(requireNonNull(hessian)::predictGradientChange)
                .toList();
    }

    /** As {@link #predictSseChanges} for the log determinant, by finite differences. Returns empty if a neighbor has no {@link ResidualBasis}. */
    Optional<List<DD[]>> computeLogDeterminantChanges() {
        SolverBuffers buffers = new SolverBuffers();
        List<DD[]> gradients = new ArrayList<>();
        for (CandidatePass pass : listPasses(0)) {
            FilterModel model = getRequest(pass).model();
            Optional<ResidualBasis> basis = ResidualBasis.of(model, filter.seriesRowCount(), filter.version());
            if (basis.isEmpty()) {
                return Optional.empty();
            }
            gradients.add(SolvedWindow.computeLogDeterminantGradient(
                    requireNonNull(hessian).getWindows(), model, basis.get(), buffers));
        }
        return Optional.of(gradients.stream()
                .skip(1)
                .map(gradient -> subtractVectors(gradient, gradients.getFirst()))
                .toList());
    }

    List<LikelihoodSums> evaluateNeighbors() {
        List<CandidatePass> passes = listPasses(1);
        Map<Request, Result> results =
                SparseBatch.evaluateAll(chunk, Lists.transform(passes, ChunkNeighbors::getRequest));
        return passes.stream()
                .map(pass -> unpackSums(pass.computePart(results)))
                .toList();
    }

    private List<CandidatePass> listPasses(int firstCandidate) {
        return IntStream.range(firstCandidate, filter.candidates().size())
                .mapToObj(index -> new CandidatePass(filter, index, chunk, input))
                .toList();
    }

    private LikelihoodSums unpackSums(double[] part) {
        return ChunkSweep.unpackSums(filter.getCoefficientCount(), DoubleDoubles.fromDoubles(part));
    }

    private static Request getRequest(CandidatePass pass) {
        return pass.getRequest().orElseThrow();
    }
}
