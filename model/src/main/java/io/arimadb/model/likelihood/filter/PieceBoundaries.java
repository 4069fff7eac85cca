package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;

import io.arimadb.model.likelihood.filter.WindowLayout.Piece;

/**
 * The layout of the array that has the states and the scores at both ends of each piece of a window, as padded vectors in a {@link ResidualBasis}. A
 * score is half of the derivative of SSE by the state.
 */
final class PieceBoundaries {
    // The offsets of a piece's vectors.
    static final int START_STATE = 0;
    static final int END_STATE = WIDTH;
    static final int START_SCORE = 2 * WIDTH;
    static final int END_SCORE = 3 * WIDTH;

    /** For each piece. */
    static final int DOUBLE_COUNT = 4 * WIDTH;

    private PieceBoundaries() {}

    /** Returns the index of the vector of {@code piece} at {@code offset}. */
    static int getIndex(Piece piece, int offset) {
        return piece.index() * DOUBLE_COUNT + offset;
    }
}
