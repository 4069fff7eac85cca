package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.Matrices.add;
import static io.arimadb.model.likelihood.filter.Matrices.multiply;
import static io.arimadb.model.likelihood.filter.Matrices.multiplyByTranspose;
import static io.arimadb.model.likelihood.filter.Matrices.transpose;

import io.arimadb.model.DoubleDoubles;
import java.util.Arrays;
import java.util.stream.Stream;
import org.apache.commons.numbers.core.DD;

/**
 * The effect of consecutive rows on the filter. It is computed from one start state, and determines the effect on any other
 * exactly, without the rows.
 *
 * @param transition the derivative of the end state's vector by that of the start state
 * @param adjoint the adjoint at the start, of these rows alone
 */
record Transfer(Boundary start, Boundary end, DD[][] transition, Boundary adjoint) {
    /** Returns the length of {@link #pack}. */
    static int getPackedLength(int size) {
        return 2 * Boundary.getPackedLength(size) + size * size;
    }

    static Transfer unpack(Boundary start, DD[] packed) {
        int size = start.vector().length;
        int boundaryLength = Boundary.getPackedLength(size);
        return new Transfer(
                start,
                Boundary.unpack(size, index -> packed[index]),
                Matrices.unpack(size, index -> packed[2 * boundaryLength + index]),
                Boundary.unpack(size, index -> packed[boundaryLength + index]));
    }

    /** Returns the end state, the adjoint and the transition. */
    DD[] pack() {
        return Stream.concat(Stream.of(end.pack(), adjoint.pack()), Arrays.stream(transition))
                .flatMap(Arrays::stream)
                .toArray(DD[]::new);
    }

    /** Returns the transfer of the same rows from {@code state}. */
    Transfer withStart(Boundary state) {
        Boundary change = state.subtract(start);
        DD[][] damping = DoubleDoubles.invertMatrix(
                add(Matrices.createIdentity(transition.length), multiply(change.matrix(), adjoint.matrix())));
        DD[][] dampedTransition = multiply(transition, damping);
        DD[] shift = add(change.vector(), multiply(change.matrix(), adjoint.vector()));
        DD[] score = DoubleDoubles.subtractVectors(adjoint.vector(), multiply(adjoint.matrix(), change.vector()));
        return new Transfer(
                state,
                new Boundary(
                        add(end.vector(), multiply(dampedTransition, shift)),
                        add(
                                end.matrix(),
                                multiplyByTranspose(multiply(dampedTransition, change.matrix()), transition))),
                dampedTransition,
                new Boundary(multiply(transpose(damping), score), multiply(adjoint.matrix(), damping)));
    }

    /** Returns this transfer with an end state of 0 from any start. */
    Transfer withoutEnd() {
        Boundary zero = Boundary.createZero(transition.length);
        return new Transfer(start, zero, zero.matrix(), adjoint);
    }

    /** Returns the transfer of these rows followed by those of {@code next}. */
    Transfer append(Transfer next) {
        Transfer continued = next.withStart(end);
        return new Transfer(
                start, continued.end, multiply(continued.transition, transition), propagateAdjoint(continued.adjoint));
    }

    /** Returns the adjoint at the start, given the one at the end. */
    Boundary propagateAdjoint(Boundary endAdjoint) {
        DD[][] transposed = transpose(transition);
        return new Boundary(
                add(adjoint.vector(), multiply(transposed, endAdjoint.vector())),
                add(adjoint.matrix(), multiplyByTranspose(multiply(transposed, endAdjoint.matrix()), transposed)));
    }
}
