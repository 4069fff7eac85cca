package io.arimadb.model.likelihood.solver;

/**
 * The dimensions of a {@link Stage}.
 *
 * @param stateSize that of a complete state
 */
record StageShape(int unknownCount, int startSize, int endSize, int stateSize) {
    /** A transition, its product with the covariance or the later form, its adjoint, and a transposed copy. */
    private static final long TRANSITION_COUNT = 4;

    int getVariableCount() {
        return unknownCount + startSize;
    }

    /** Returns the doubles that are kept between the sweeps: the factor, a state for each unknown, and the later form. */
    long countTapeDoubles() {
        return unknownCount * (unknownCount / 2L + startSize + stateSize) + (long) endSize * endSize;
    }

    /** Returns a bound on the further doubles while the stage is eliminated or substituted. */
    long countWorkingDoubles() {
        long variableCount = getVariableCount();
        return variableCount * (variableCount + TRANSITION_COUNT * endSize + MatrixMultiplier.MAX_DEPTH)
                + (long) unknownCount * stateSize
                + (long) startSize * startSize
                + (long) endSize * endSize;
    }
}
