package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.add;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.multiplyVector;

import io.arimadb.model.likelihood.filter.WindowLayout.Piece;
import java.util.List;
import org.hipparchus.util.MathArrays;

/**
 * Joins the pieces of a range, which a {@link BlockSweep} has run by themselves. Everything is linear in the states and in the corrections. Endless
 * readings without an input have a score that equals the state, so the scan keeps only the <i>excess</i> of the score. Not thread-safe.
 */
final class PieceScan {
    private final ResponseTables tables;
    private final List<Piece> pieces;
    private final int[] missingRows;
    private final PieceBoundaries[] boundaries;

    // At the start of each piece, and at the end of the last.
    private final double[][] states;
    private final double[][] excesses;

    /** @param boundaries from {@link BlockSweep#computeScores}, for all pieces of the window */
    PieceScan(ResponseTables tables, List<Piece> pieces, int[] missingRows, PieceBoundaries[] boundaries) {
        this.tables = tables;
        this.pieces = pieces;
        this.missingRows = missingRows;
        this.boundaries = boundaries;
        states = new double[pieces.size() + 1][];
        excesses = new double[pieces.size() + 1][];
    }

    /** Adds to the {@code scores} of each piece what {@code startState} and the other pieces cause, if no row is corrected and no input follows. */
    void completeScores(double[] startState, double[] scores) {
        states[0] = startState;
        for (int i = 0; i < pieces.size(); i++) {
            states[i + 1] = advanceState(i);
        }
        excesses[pieces.size()] = new double[WIDTH];
        for (int i = pieces.size() - 1; i >= 0; i--) {
            Piece piece = pieces.get(i);
            double[] later = getLaterScore(i);
            excesses[i] = computeExcess(i, later);
            for (int index = piece.firstMissingIndex(); index < piece.endMissingIndex(); index++) {
                scores[index] += multiplyResponse(tables.crosses, getCrossIndex(piece, index), states[i])
                        + multiplyResponse(tables.impulses, getImpulseIndex(piece, index), later);
            }
        }
    }

    double[] getStartScore() {
        return add(states[0], excesses[0]);
    }

    double[] getEndState() {
        return states[pieces.size()];
    }

    /** Replaces the boundaries of the pieces by those of the corrected rows. {@code range} has those of the whole range. */
    void writeBoundaries(PieceBoundaries range, double[] corrections) {
        int count = pieces.size();
        states[0] = range.startState();
        for (int i = 0; i < count; i++) {
            Piece piece = pieces.get(i);
            states[i + 1] = advanceState(i);
            for (int index = piece.firstMissingIndex(); index < piece.endMissingIndex(); index++) {
                addResponse(states[i + 1], corrections[index], tables.impulses, getImpulseIndex(piece, index));
            }
        }
        double[] endScore = range.endScore();
        excesses[count] = MathArrays.ebeSubtract(endScore, states[count]);
        states[count] = range.endState();
        for (int i = count - 1; i >= 0; i--) {
            Piece piece = pieces.get(i);
            excesses[i] = computeExcess(i, getLaterScore(i));
            for (int index = piece.firstMissingIndex(); index < piece.endMissingIndex(); index++) {
                addResponse(excesses[i], corrections[index], tables.crosses, getCrossIndex(piece, index));
            }
            double[] startScore = i == 0 ? range.startScore() : add(states[i], excesses[i]);
            boundaries[piece.index()] = new PieceBoundaries(states[i], states[i + 1], startScore, endScore);
            endScore = startScore;
        }
    }

    private static double multiplyResponse(double[] table, int index, double[] vector) {
        return index < table.length ? PaddedMatrices.computeDot(table, index, vector) : 0;
    }

    private static void addResponse(double[] vector, double factor, double[] table, int index) {
        if (index < table.length) {
            PaddedMatrices.addMultiple(vector, 0, factor, table, index);
        }
    }

    private double[] advanceState(int position) {
        return multiplyVector(
                states[position],
                getPower(position).transposed(),
                getOwn(position).endState());
    }

    /** Returns the score at the end of a piece, without what its start state and its corrections cause. */
    private double[] getLaterScore(int position) {
        return add(excesses[position + 1], getOwn(position).endState());
    }

    private double[] computeExcess(int position, double[] laterScore) {
        return multiplyVector(
                laterScore, getPower(position).matrix(), getOwn(position).startScore());
    }

    private PieceBoundaries getOwn(int position) {
        return boundaries[pieces.get(position).index()];
    }

    private ResponseTables.Power getPower(int position) {
        return tables.getPower(
                pieces.get(position).endRow() - pieces.get(position).firstRow());
    }

    private int getCrossIndex(Piece piece, int missingIndex) {
        return (missingRows[missingIndex] - piece.firstRow()) * WIDTH;
    }

    private int getImpulseIndex(Piece piece, int missingIndex) {
        return (piece.endRow() - 1 - missingRows[missingIndex]) * WIDTH;
    }
}
