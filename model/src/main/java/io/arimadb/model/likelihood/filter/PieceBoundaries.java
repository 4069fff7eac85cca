package io.arimadb.model.likelihood.filter;

/** The states and the scores at both ends of a piece, as padded vectors in a {@link ResidualBasis}. A score is half of the derivative of SSE by the state. */
record PieceBoundaries(double[] startState, double[] endState, double[] startScore, double[] endScore) {
    /** With the headers of the arrays, of which adjacent pieces share two. */
    static final int DOUBLE_COUNT = 4 * PaddedMatrices.WIDTH;
}
