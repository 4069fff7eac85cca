package io.arimadb.model.likelihood.filter;

import com.google.common.primitives.Doubles;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.FilterRows.Lanes;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.apache.commons.numbers.core.DD;

/**
 * The sums of chunks that take their start states from the rows before them, the <i>overlap</i>. A chunk gives the sums of the
 * overlap and its own rows minus those of the overlap alone, so no adjoint passes between chunks either.
 *
 * <p>Further sums check the seeds without sending any state. A chunk counts as undecayed if its start state still depends on the
 * state before the overlap. It also adds a random projection of its end state and subtracts that of its start state, with
 * weights that depend on the row, so that only the mismatches remain.
 */
final class SeededSums {
    private static final int UNDECAYED_COUNT = 0;
    private static final int VECTOR_PROJECTION = 1;
    private static final int MATRIX_PROJECTION = 2;
    private static final int SQUARED_LANE_VECTOR_ERROR = 3;
    private static final int SQUARED_LANE_MATRIX_ERROR = 4;
    private static final int CHECK_COUNT = 5;

    private static final double MAX_OVERLAP_TRANSITION = 1e-12;

    private record OwnRows(LikelihoodSums sums, BoundaryMismatch laneMismatch, Supplier<Boundary> endState) {}

    private final FilterTask task;
    private final FilterModel model;
    private final FilterRows rows;
    private final long firstRow;

    /** {@code rows} ends with the chunk that starts at {@code firstRow}. */
    SeededSums(FilterTask task, FilterModel model, FilterRows rows, long firstRow) {
        this.task = task;
        this.model = model;
        this.rows = rows;
        this.firstRow = firstRow;
    }

    static int getSumCount(int coefficientCount) {
        return ChunkSweep.getSumCount(coefficientCount) + CHECK_COUNT;
    }

    /** Returns the chunk's sums, given the sparse solver's result on its two windows. */
    double[] packResult(SparseEvaluation.Result result) {
        ChunkSweep sweep = result.sweep();
        return packSums(result.transfers().getLast(), new OwnRows(sweep.sums(), sweep.laneMismatch(), sweep::endState));
    }

    /** Returns the chunk's sums without the sparse solver. */
    double[] filterChunk() {
        long overlapLength = Math.min(firstRow, task.getOverlapLength());
        LaneFilter overlap = new LaneFilter(model, rows, new Lanes(firstRow - overlapLength, 1, overlapLength));
        Transfer seed = overlap.computeTransfers(List.of(Boundary.createZero(model.shape.getSize())))
                .getFirst();

        return packSums(
                task.passesState(rows, firstRow) ? seed : seed.withoutEnd(),
                filterLanes(new ChunkLanes(model, rows, firstRow), overlap, seed));
    }

    private double[] packSums(Transfer seed, OwnRows own) {
        double[] checks = new double[CHECK_COUNT];
        boolean isDecayed = firstRow <= task.getOverlapLength()
                || Arrays.stream(seed.transition())
                        .flatMap(Arrays::stream)
                        .allMatch(element -> Math.abs(element.hi()) <= MAX_OVERLAP_TRANSITION);
        checks[UNDECAYED_COUNT] = isDecayed ? 0 : 1;
        addProjection(seed.end(), firstRow, -1, checks);
        if (rows.getEndRow() < task.seriesRowCount() && task.passesState(rows, rows.getEndRow())) {
            addProjection(own.endState.get(), rows.getEndRow(), 1, checks);
        }
        BoundaryMismatch mismatch = own.laneMismatch;
        checks[SQUARED_LANE_VECTOR_ERROR] = mismatch.vectorError() * mismatch.vectorError();
        checks[SQUARED_LANE_MATRIX_ERROR] = mismatch.matrixError() * mismatch.matrixError();
        DD[] sums = ChunkSweep.packSums(own.sums);
        return Doubles.concat(DoubleDoubles.getHighParts(sums), checks);
    }

    /** Takes the total of the chunks' sums. The mismatch is at least 1 if a chunk is undecayed. */
    static LikelihoodSums unpackTotals(int coefficientCount, DD[] totals) {
        LikelihoodSums sums = ChunkSweep.unpackSums(coefficientCount, totals);
        double[] checks =
                DoubleDoubles.getHighParts(Arrays.copyOfRange(totals, totals.length - CHECK_COUNT, totals.length));
        BoundaryMismatch mismatch = new BoundaryMismatch(
                Math.abs(checks[VECTOR_PROJECTION]) + Math.sqrt(checks[SQUARED_LANE_VECTOR_ERROR]),
                Math.abs(checks[MATRIX_PROJECTION]) + Math.sqrt(checks[SQUARED_LANE_MATRIX_ERROR]));
        return sums.withBoundaryMismatch(
                Math.max(mismatch.toRelativeError(sums), Math.min(1, checks[UNDECAYED_COUNT])));
    }

    private static OwnRows filterLanes(ChunkLanes lanes, LaneFilter overlap, Transfer seed) {
        Boundary zero = seed.start();
        ChunkSweep sweep = lanes.sweep(seed.end(), zero);
        LikelihoodSums throughSeed = overlap.sweep(List.of(zero), List.of(sweep.startAdjoint()))
                .sums()
                .subtract(overlap.computeSums(zero));
        return new OwnRows(sweep.sums().add(throughSeed), sweep.laneMismatch(), sweep::endState);
    }

    private static void addProjection(Boundary state, long row, int sign, double[] checks) {
        SplittableRandom random = new SplittableRandom(row);
        int size = state.vector().length;
        double[] scales = new double[size];
        Arrays.setAll(scales, i -> 1 / Math.sqrt(1 + Math.abs(state.matrix()[i][i].hi())));
        for (int i = 0; i < size; i++) {
            checks[VECTOR_PROJECTION] += sign * drawWeight(random) * scales[i] * state.vector()[i].hi();
            for (int j = i; j < size; j++) {
                checks[MATRIX_PROJECTION] +=
                        sign * drawWeight(random) * scales[i] * scales[j] * state.matrix()[i][j].hi();
            }
        }
    }

    private static double drawWeight(SplittableRandom random) {
        return (random.nextBoolean() ? 1 : -1) * (0.75 + random.nextDouble() / 2);
    }
}
