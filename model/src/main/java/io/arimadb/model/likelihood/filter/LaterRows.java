package io.arimadb.model.likelihood.filter;

import io.arimadb.model.DoubleDoubles;
import org.apache.commons.numbers.core.DD;

/**
 * The sum of squares of the rows after a range, as a function of the predictions at its end.
 *
 * @param adjoint the score and the information at {@code predictions}, if those are certain
 */
record LaterRows(DD[] predictions, Boundary adjoint) {
    static LaterRows createNone(int size) {
        return new LaterRows(DoubleDoubles.createZeros(size), Boundary.createZero(size));
    }

    /** Removes the uncertainty of the filter's {@code state} from the {@code adjoint} that belongs to it. */
    static LaterRows of(Boundary state, Boundary adjoint) {
        return new LaterRows(
                state.vector(),
                Damping.of(Matrices.negate(state.matrix()), adjoint.matrix()).dampAdjoint(adjoint));
    }

    LaterRows resize(int size) {
        return new LaterRows(Matrices.resize(predictions, size), adjoint.resize(size));
    }

    /** Returns the score at other predictions. */
    DD[] computeScore(DD[] point) {
        return DoubleDoubles.subtractVectors(
                adjoint.vector(),
                Matrices.multiply(adjoint.matrix(), DoubleDoubles.subtractVectors(point, predictions)));
    }
}
