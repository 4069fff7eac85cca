package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.addRows;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.computeDot;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.multiplyAdd;
import static io.arimadb.model.likelihood.filter.PieceBoundaries.END_SCORE;
import static io.arimadb.model.likelihood.filter.PieceBoundaries.END_STATE;
import static io.arimadb.model.likelihood.filter.PieceBoundaries.START_SCORE;
import static io.arimadb.model.likelihood.filter.PieceBoundaries.START_STATE;
import static io.arimadb.model.likelihood.filter.PieceBoundaries.getIndex;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import io.arimadb.model.likelihood.filter.WindowLayout.Piece;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.DoubleVector;

/**
 * Joins the pieces of a range, which a {@link BlockSweep} has run by themselves. Everything is linear in the states and in the corrections. Endless
 * readings without an input have a score that equals the state, so the scan keeps only the <i>excess</i> of the score. Not thread-safe.
 */
final class PieceScan {
    private final ResponseTables tables;
    private final List<Piece> pieces;
    private final int[] missingRows;
    private final double[] boundaries;
    /** The rows after which the responses are 0. */
    private final int responseLength;

    private final double[] state = new double[WIDTH];
    private final double[] excess = new double[WIDTH];
    /** The score at the end of a piece, without what its start state and its corrections cause. */
    private final double[] laterScore = new double[WIDTH];

    /** @param boundaries the {@link PieceBoundaries} from {@link BlockSweep#computeScores}, for all pieces of the window */
    PieceScan(ResponseTables tables, List<Piece> pieces, int[] missingRows, double[] boundaries) {
        this.tables = tables;
        this.pieces = pieces;
        this.missingRows = missingRows;
        this.boundaries = boundaries;
        responseLength = tables.responseLength;
    }

    /** Adds to the {@code scores} of each piece what {@code startState} and the other pieces cause, if no row is corrected and no input follows. */
    void completeScores(double[] startState, double[] scores) {
        // The sweeps have evicted the boundaries.
        PaddedMatrices.prefetchRows(
                boundaries,
                getIndex(pieces.getFirst(), 0),
                getIndex(pieces.getLast(), PieceBoundaries.DOUBLE_COUNT),
                state);
        System.arraycopy(startState, 0, state, 0, WIDTH);
        for (Piece piece : pieces) {
            advanceState(piece);
        }
        Arrays.fill(excess, 0);
        for (int i = pieces.size() - 1; i >= 0; i--) {
            propagateExcess(pieces.get(i));
            addResponseScores(pieces.get(i), scores);
        }
    }

    /** Requires {@link #completeScores}. */
    double[] getStartScore() {
        double[] score = new double[WIDTH];
        addRows(boundaries, getIndex(pieces.getFirst(), START_STATE), excess, 0, score, 0);
        return score;
    }

    /** Requires {@link #completeScores}. */
    double[] getEndState() {
        return state.clone();
    }

    /** Replaces the boundaries of the pieces by those of the corrected rows. {@code range} has those of the whole range, as if it were one piece. */
    void writeBoundaries(double[] range, double[] corrections) {
        System.arraycopy(range, START_STATE, state, 0, WIDTH);
        for (Piece piece : pieces) {
            advanceState(piece);
            addResponses(
                    state,
                    tables.impulses,
                    corrections,
                    findTailIndex(piece),
                    piece.endMissingIndex(),
                    piece.endRow() - 1);
        }
        Arrays.setAll(excess, i -> range[END_SCORE + i] - state[i]);
        for (int i = pieces.size() - 1; i >= 0; i--) {
            Piece piece = pieces.get(i);
            int index = getIndex(piece, 0);
            propagateExcess(piece);
            addResponses(
                    excess,
                    tables.crosses,
                    corrections,
                    piece.firstMissingIndex(),
                    findHeadEnd(piece),
                    piece.firstRow());
            addRows(boundaries, index + START_STATE, excess, 0, boundaries, index + START_SCORE);
            if (i < pieces.size() - 1) {
                int nextIndex = getIndex(pieces.get(i + 1), 0);
                System.arraycopy(boundaries, nextIndex + START_STATE, boundaries, index + END_STATE, WIDTH);
                System.arraycopy(boundaries, nextIndex + START_SCORE, boundaries, index + END_SCORE, WIDTH);
            }
        }
        System.arraycopy(range, START_SCORE, boundaries, getIndex(pieces.getFirst(), START_SCORE), WIDTH);
        System.arraycopy(range, END_STATE, boundaries, getIndex(pieces.getLast(), END_STATE), WIDTH);
        System.arraycopy(range, END_SCORE, boundaries, getIndex(pieces.getLast(), END_SCORE), WIDTH);
    }

    /** Records the {@link #state} as that at the start of {@code piece}, and replaces it by that at its end. */
    private void advanceState(Piece piece) {
        int startIndex = getIndex(piece, START_STATE);
        System.arraycopy(state, 0, boundaries, startIndex, WIDTH);
        BasisMemo.Power power = getPower(piece);
        if (power.isZero()) {
            System.arraycopy(boundaries, getIndex(piece, END_STATE), state, 0, WIDTH);
        } else {
            multiplyAdd(
                    boundaries, startIndex, 1, power.transposed(), boundaries, getIndex(piece, END_STATE), state, 0);
        }
    }

    /** Replaces the {@link #excess} at the end of {@code piece} by that at its start, and writes the {@link #laterScore}. */
    private void propagateExcess(Piece piece) {
        addRows(excess, 0, boundaries, getIndex(piece, END_STATE), laterScore, 0);
        BasisMemo.Power power = getPower(piece);
        if (power.isZero()) {
            System.arraycopy(boundaries, getIndex(piece, START_SCORE), excess, 0, WIDTH);
        } else {
            multiplyAdd(laterScore, 0, 1, power.matrix(), boundaries, getIndex(piece, START_SCORE), excess, 0);
        }
    }

    private void addResponseScores(Piece piece, double[] scores) {
        int headEnd = findHeadEnd(piece);
        int tailIndex = findTailIndex(piece);
        int startIndex = getIndex(piece, START_STATE);
        for (int index = piece.firstMissingIndex(); index < Math.min(headEnd, tailIndex); index++) {
            scores[index] +=
                    computeDot(tables.crosses, (missingRows[index] - piece.firstRow()) * WIDTH, boundaries, startIndex);
        }
        for (int index = tailIndex; index < piece.endMissingIndex(); index++) {
            int row = missingRows[index];
            double head = index < headEnd
                    ? computeDot(tables.crosses, (row - piece.firstRow()) * WIDTH, boundaries, startIndex)
                    : 0;
            scores[index] += head + computeDot(tables.impulses, (piece.endRow() - 1 - row) * WIDTH, laterScore, 0);
        }
    }

    /** Adds to {@code vector} each correction of an index range, times the row of {@code table} at its distance from {@code originRow}. */
    private void addResponses(
            double[] vector, double[] table, double[] corrections, int firstIndex, int endIndex, int originRow) {
        for (int column = 0; column < WIDTH && firstIndex < endIndex; column += SPECIES.length()) {
            DoubleVector sum = DoubleVector.fromArray(SPECIES, vector, column);
            for (int index = firstIndex; index < endIndex; index++) {
                int tableIndex = Math.abs(missingRows[index] - originRow) * WIDTH + column;
                sum = DoubleVector.broadcast(SPECIES, corrections[index])
                        .fma(DoubleVector.fromArray(SPECIES, table, tableIndex), sum);
            }
            sum.intoArray(vector, column);
        }
    }

    /** Returns the end of the indexes of the missing rows that the start state of {@code piece} reaches. */
    private int findHeadEnd(Piece piece) {
        int index = piece.endRow() - piece.firstRow() <= responseLength
                ? piece.endMissingIndex()
                : piece.firstMissingIndex();
        while (index < piece.endMissingIndex() && missingRows[index] - piece.firstRow() < responseLength) {
            index++;
        }
        return index;
    }

    /** Returns the index of the first missing row whose correction reaches the end state of {@code piece}. */
    private int findTailIndex(Piece piece) {
        int index = piece.endRow() - piece.firstRow() <= responseLength
                ? piece.firstMissingIndex()
                : piece.endMissingIndex();
        while (index > piece.firstMissingIndex() && piece.endRow() - missingRows[index - 1] <= responseLength) {
            index--;
        }
        return index;
    }

    private BasisMemo.Power getPower(Piece piece) {
        return tables.basis.memo.getPower(piece.endRow() - piece.firstRow());
    }
}
