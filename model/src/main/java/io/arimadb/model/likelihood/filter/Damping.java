package io.arimadb.model.likelihood.filter;

import io.arimadb.model.DoubleDoubles;
import org.apache.commons.numbers.core.DD;

/**
 * How the information {@code N} of later rows reduces the covariance {@code P} of a state.
 *
 * @param matrix the inverse of {@code I + P N}
 * @param logDeterminant that of {@code I + P N}
 */
record Damping(DD[][] matrix, double logDeterminant) {
    static Damping of(DD[][] covariance, DD[][] information) {
        DD[][] identity = Matrices.createIdentity(covariance.length);
        if (Matrices.computeMaxNorm(covariance) == 0 || Matrices.computeMaxNorm(information) == 0) {
            return new Damping(identity, 0);
        }
        DD[][] sum = Matrices.add(identity, Matrices.multiply(covariance, information));
        DD determinant = Matrices.computeDeterminant(sum);
        return new Damping(
                DoubleDoubles.invertMatrix(sum),
                StrictMath.log(determinant.hi()) + determinant.lo() / determinant.hi());
    }

    /** Converts the adjoint of certain predictions to that of the uncertain state. */
    Boundary dampAdjoint(Boundary adjoint) {
        return new Boundary(
                Matrices.multiply(Matrices.transpose(matrix), adjoint.vector()),
                Matrices.multiply(adjoint.matrix(), matrix));
    }
}
