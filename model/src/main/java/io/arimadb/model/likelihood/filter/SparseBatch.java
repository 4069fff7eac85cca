package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.likelihood.filter.SparseEvaluation.Request;
import io.arimadb.model.likelihood.filter.SparseEvaluation.Result;
import io.arimadb.model.likelihood.filter.WindowLayout.Range;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the {@link SparseEvaluation}s of one chunk. Those with the same differences and history share both reads of the rows. No result depends on the
 * other evaluations. See journal/sparse-solver.md. Not thread-safe.
 */
final class SparseBatch {
    /** The row filter is faster on a shorter chunk. */
    private static final int MIN_ROW_COUNT = 16 * LANE_COUNT;

    // The limits below count a chunk's rows within this range.
    private static final int MIN_BUDGET_ROW_COUNT = 1 << 14;
    private static final int MAX_BUDGET_ROW_COUNT = 1 << 20;

    // Beyond these limits the row filter is about as fast, and needs less memory.

    /** The reserved memory assumes at most one missing row in this many. The row filter takes a chunk that exceeds the reservation. */
    private static final int MIN_ROWS_PER_MISSING_ROW = 5;

    /** That of {@link EstimatorVersion#SECOND}, whose tape is full earlier. */
    private static final int SECOND_MIN_ROWS_PER_MISSING_ROW = 12;

    private static final int MIN_ROWS_PER_RANGE = 4096;
    private static final int MAX_TAPE_LENGTH_PER_ROW = 1;

    /** The evaluations that share a read hold at most one double for this many rows, unless one alone has more. */
    private static final int ROWS_PER_HELD_DOUBLE = 2;

    private static final int MAX_SHARING_COUNT = 32;

    // These two limits keep a pass on a full chunk within a heap of 110 MB. They apply beyond 655,360 rows.
    private static final int MAX_MISSING_COUNT = 1 << 17;
    private static final int MAX_HELD_DOUBLE_COUNT = 5 << 16;

    private final ChunkValues chunk;
    private final BasisCache bases;
    private final int budgetRowCount;
    /** Has the longest history of the batch. */
    private final TaskInput input;

    private final EstimatorVersion version;
    private final List<Integer> differencePeriods;
    private final Optional<MissingRows> missing;
    private final List<Request> requests = new ArrayList<>();
    private final Map<WindowLayout.Key, WindowLayout> layouts = new HashMap<>();
    private final SolverBuffers buffers = new SolverBuffers();

    private SparseBatch(ChunkValues chunk, Request first) {
        this.chunk = chunk;
        bases = BasisCache.of(chunk);
        budgetRowCount = getBudgetRowCount(chunk.getRowCount());
        input = first.input();
        version = first.version();
        differencePeriods = first.model().spec.order().listDifferencePeriods();
        missing = MissingRows.findForSparseSolver(chunk, input.historyRows(), version);
    }

    static boolean supportsShape(FilterShape shape) {
        return shape.arLag() <= BlockSweep.MAX_P && ResidualBasis.supportsShape(shape);
    }

    /** Returns a bound on the doubles that {@link #evaluateAll} holds, without those of the row filter. */
    static long estimateDoubleCount(FilterShape shape, int rowCount, int historyLength) {
        if (!supportsShape(shape) || rowCount < MIN_ROW_COUNT) {
            return 0;
        }
        long budgetRowCount = getBudgetRowCount(rowCount);
        int blockLength = WindowLayout.chooseBlockLength(rowCount);
        int blockCount = (int) (2 * budgetRowCount / MIN_ROWS_PER_RANGE)
                + (rowCount / LANE_COUNT + historyLength) / blockLength
                + 4;
        return estimateSolverDoubleCount(rowCount, historyLength)
                + getMaxHeldDoubleCount(rowCount)
                + 2L * LANE_COUNT * PieceBoundaries.DOUBLE_COUNT * blockCount
                + 3L * LANE_COUNT * (blockLength + PaddedMatrices.WIDTH);
    }

    /** Returns the part of {@link #estimateDoubleCount} that the elimination of the corrections needs, without the sweeps. */
    static long estimateSolverDoubleCount(int rowCount, int historyLength) {
        // The lists of the missing rows and the plans of four sizes take three doubles for each.
        return (long) getBudgetRowCount(rowCount) * MAX_TAPE_LENGTH_PER_ROW
                + 3L * (getMaxMissingCount(rowCount, EstimatorVersion.LATEST) + historyLength)
                + ResponseTables.estimateDoubleCount(WindowLayout.chooseBlockLength(rowCount))
                + ResidualBasis.MAX_DOUBLE_COUNT
                + EventPlan.estimateTransferDoubleCount(rowCount + historyLength);
    }

    /** Returns the results of those {@code requests} for which the row filter is neither faster nor more accurate, by identity. */
    static Map<Request, Result> evaluateAll(ChunkValues chunk, List<Request> requests) {
        Map<Request, Result> results = new IdentityHashMap<>();
        List<Request> remaining = requests.stream()
                .filter(request -> chunk.getRowCount() >= MIN_ROW_COUNT || request.derivatives() != null)
                .sorted(Comparator.comparingInt(
                        request -> -request.input().historyRows().getRowCount()))
                .collect(Collectors.toCollection(ArrayList::new));
        while (!remaining.isEmpty()) {
            SparseBatch batch = new SparseBatch(chunk, remaining.getFirst());
            remaining.removeIf(request -> batch.sharesRows(request) && batch.requests.add(request));
            batch.missing.ifPresent(missing -> batch.evaluateRequests(missing, results));
        }
        return results;
    }

    static int getMaxMissingCount(int rowCount, EstimatorVersion version) {
        int rowsPerMissingRow =
                version.isAtLeast(EstimatorVersion.THIRD) ? MIN_ROWS_PER_MISSING_ROW : SECOND_MIN_ROWS_PER_MISSING_ROW;
        return Math.min(MAX_MISSING_COUNT, getBudgetRowCount(rowCount) / rowsPerMissingRow);
    }

    private static int getMaxHeldDoubleCount(int rowCount) {
        return Math.min(MAX_HELD_DOUBLE_COUNT, getBudgetRowCount(rowCount) / ROWS_PER_HELD_DOUBLE);
    }

    private static int getBudgetRowCount(int rowCount) {
        return Math.clamp(rowCount, MIN_BUDGET_ROW_COUNT, MAX_BUDGET_ROW_COUNT);
    }

    /** The history differs for a snapshot with other rows before the chunk. */
    private boolean sharesRows(Request request) {
        SeriesRows history = request.input().historyRows();
        int length = input.historyRows().getRowCount();
        if (!request.model().spec.order().listDifferencePeriods().equals(differencePeriods)
                || request.version() != version
                || request.input().firstRowIndex() != input.firstRowIndex()) {
            return false;
        }
        SeriesRows longest = input.historyRows();
        int start = length - history.getRowCount();
        return Arrays.equals(history.values(), 0, history.getRowCount(), longest.values(), start, length)
                && Arrays.equals(
                        history.mask(),
                        0,
                        history.mask().length,
                        longest.mask(),
                        Math.min(start, longest.mask().length),
                        longest.mask().length);
    }

    private void evaluateRequests(MissingRows missingRows, Map<Request, Result> results) {
        Map<SparseEvaluation, Request> pending = new LinkedHashMap<>();
        long heldCount = 0;
        for (Request request : requests) {
            Optional<ResidualBasis> basis =
                    bases.findBasis(request.model(), request.seriesRowCount(), request.version());
            List<WindowLayout> windowLayouts =
                    basis.map(found -> findLayouts(request, found, missingRows)).orElse(List.of());
            if (windowLayouts.isEmpty()) {
                continue;
            }
            long doubleCount = windowLayouts.stream()
                    .mapToLong(SparseWindow::estimateDoubleCount)
                    .sum();
            if (heldCount + doubleCount > getMaxHeldDoubleCount(chunk.getRowCount())
                    || pending.size() == MAX_SHARING_COUNT) {
                runEvaluations(pending, results);
                heldCount = 0;
            }
            pending.put(new SparseEvaluation(request, basis.get(), windowLayouts), request);
            heldCount += doubleCount;
        }
        runEvaluations(pending, results);
    }

    /** Returns one for each window, or none if a window exceeds a limit. */
    private List<WindowLayout> findLayouts(Request request, ResidualBasis basis, MissingRows missingRows) {
        List<WindowLayout> windowLayouts = new ArrayList<>();
        long tapeLength = 0;
        for (SparseWindow.Request window : request.windows()) {
            List<Range> ranges = WindowLayout.listRanges(
                    request.model().spec, missingRows, input.firstRowIndex(), window.firstRow(), window.endRow());
            if (ranges.size() > budgetRowCount / MIN_ROWS_PER_RANGE) {
                return List.of();
            }
            WindowLayout layout = layouts.computeIfAbsent(
                    new WindowLayout.Key(ranges, request.version()),
                    key -> new WindowLayout(key, missingRows, chunk.getRowCount()));
            windowLayouts.add(layout);
            for (int index = 0; index < ranges.size(); index++) {
                tapeLength =
                        Math.max(tapeLength, layout.getPlan(index, basis).getTapeLength(basis.size, request.version()));
            }
        }
        if (tapeLength > (long) budgetRowCount * MAX_TAPE_LENGTH_PER_ROW) {
            return List.of();
        }
        return windowLayouts;
    }

    /** Removes the evaluations from {@code pending}. */
    private void runEvaluations(Map<SparseEvaluation, Request> pending, Map<Request, Result> results) {
        if (pending.isEmpty()) {
            return;
        }
        TileScan scan = new TileScan(chunk, input.history(), differencePeriods);
        scan.sweepWindows(listWindows(pending.keySet().stream()), SparseWindow::computeScores);
        pending.keySet().forEach(evaluation -> evaluation.solveWindows(buffers));
        scan.sweepWindows(
                listWindows(pending.keySet().stream().filter(SparseEvaluation::needsSums)), SparseWindow::addSums);
        pending.forEach(
                (evaluation, request) -> evaluation.computeResult().ifPresent(result -> results.put(request, result)));
        pending.clear();
    }

    private static List<SparseWindow> listWindows(Stream<SparseEvaluation> evaluations) {
        return evaluations
                .flatMap(evaluation -> evaluation.getWindows().stream())
                .toList();
    }
}
