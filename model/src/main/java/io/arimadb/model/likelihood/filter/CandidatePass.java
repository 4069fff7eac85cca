package io.arimadb.model.likelihood.filter;

import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.filter.FilterTask.Mode;
import io.arimadb.model.likelihood.filter.SparseEvaluation.Request;
import io.arimadb.model.likelihood.filter.SparseEvaluation.Result;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkVector;
import io.arimadb.model.series.TaskInput;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/** One candidate of a {@link FilterTask} on one chunk. The sparse solver gives its result where it can, and otherwise the row filter. */
final class CandidatePass {
    private final FilterTask task;
    private final ChunkValues chunk;
    private final TaskInput input;
    private final FilterModel model;
    private final FilterRows rows;
    private final DD[] inputNumbers;
    private final Optional<Request> request;

    CandidatePass(FilterTask task, int index, ChunkValues chunk, TaskInput input) {
        this(task, index, chunk, input, null);
    }

    /** @param derivatives see {@link Request} */
    CandidatePass(FilterTask task, int index, ChunkValues chunk, TaskInput input, @Nullable ChunkVector derivatives) {
        this.task = task;
        this.chunk = chunk;
        this.input = input;
        model = new FilterModel(
                task.spec(),
                Precision.COMPENSATED.decodeNumbers(task.candidates().get(index).toArray()),
                task.precision());
        rows = FilterRows.of(chunk, input);
        inputNumbers = task.readPart(input.chunkInput(), index);
        // A refined transfer sums too, so that it leaves the same chunks to the row filter as the sums do.
        request = task.usesSparseSolver()
                ? Optional.of(new Request(
                        model,
                        rows,
                        input,
                        listWindows(),
                        task.mode() != Mode.TRANSFER,
                        task.seriesRowCount(),
                        derivatives,
                        task.version(),
                        null))
                : Optional.empty();
    }

    Optional<Request> getRequest() {
        return request;
    }

    /** Returns this candidate's part of the sums or of the output, given the results of a {@link SparseBatch}. */
    double[] computePart(Map<Request, Result> results) {
        Optional<Result> result = request.map(results::get);
        if (result.isEmpty() && request.isPresent() && exceedsRowFilter()) {
            return task.packFailure();
        }
        if (task.mode() == Mode.SEEDED_SUMS) {
            SeededSums seeded = new SeededSums(task, model, rows, input.firstRowIndex());
            return result.map(seeded::packResult).orElseGet(seeded::filterChunk);
        }
        return task.getEncoding()
                .encodeNumbers(
                        task.mode() == Mode.SUMS
                                ? result.map(Result::sweep)
                                        .orElseGet(this::sweepLanes)
                                        .pack()
                                : result.map(sparse -> sparse.transfers().getFirst())
                                        .orElseGet(this::joinLanes)
                                        .pack());
    }

    private boolean exceedsRowFilter() {
        return new Conditioning(task.spec().order(), model.expanded.getCoefficients(), task.seriesRowCount())
                        .raisePrecision(Precision.DOUBLE)
                != Precision.DOUBLE;
    }

    private List<SparseWindow.Request> listWindows() {
        int rowCount = chunk.getRowCount();
        Boundary start = readBoundary(0);
        LaterRows none = LaterRows.createNone(model.shape.getSize());
        int overlapLength = (int) Math.min(input.firstRowIndex(), task.getOverlapLength());
        return switch (task.mode()) {
            case SEEDED_SUMS ->
                List.of(
                        new SparseWindow.Request(-overlapLength, rowCount, start, none, false),
                        new SparseWindow.Request(-overlapLength, 0, start, none, true));
            case TRANSFER, REFINED_TRANSFER -> List.of(new SparseWindow.Request(0, rowCount, start, none, true));
            case SUMS ->
                List.of(new SparseWindow.Request(
                        0, rowCount, start, LaterRows.of(readBoundary(2), readBoundary(1)), false));
        };
    }

    private ChunkSweep sweepLanes() {
        ChunkSweep sweep = createLanes().sweep(readBoundary(0), readBoundary(1), createCache());
        return task.passesState(rows, rows.getEndRow())
                ? sweep
                : new ChunkSweep(
                        sweep.sums(),
                        sweep.laneMismatch(),
                        Boundary.createZero(model.shape.getSize()),
                        sweep.startAdjoint());
    }

    private Transfer joinLanes() {
        Transfer transfer = task.mode() == Mode.TRANSFER
                ? createLanes().computeTransfer(createCache())
                : createLanes().computeRefinedTransfer(readBoundary(0));
        return task.passesState(rows, rows.getEndRow()) ? transfer : transfer.withoutEnd();
    }

    private ChunkLanes createLanes() {
        return new ChunkLanes(model, rows, input.firstRowIndex());
    }

    private LaneTransferCache createCache() {
        return new LaneTransferCache(chunk, model, input);
    }

    private Boundary readBoundary(int position) {
        int size = model.shape.getSize();
        return Boundary.unpack(
                size,
                i -> inputNumbers.length == 0 ? DD.ZERO : inputNumbers[position * Boundary.getPackedLength(size) + i]);
    }
}
