package io.arimadb.model.likelihood.filter;

import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSums;
import java.util.Arrays;
import java.util.stream.Stream;
import org.apache.commons.numbers.core.DD;

/** What a chunk computes from the state at its start and the adjoint at its end. */
record ChunkSweep(LikelihoodSums sums, BoundaryMismatch laneMismatch, Boundary endState, Boundary startAdjoint) {
    private static final int SCALAR_SUM_COUNT = 4;
    private static final int MISMATCH_LENGTH = 2;

    /** Returns the length of {@link #packSums}. */
    static int getSumCount(int coefficientCount) {
        return SCALAR_SUM_COUNT + 2 * coefficientCount;
    }

    static int getPackedLength(int coefficientCount, int size) {
        return getSumCount(coefficientCount) + MISMATCH_LENGTH + 2 * Boundary.getPackedLength(size);
    }

    static DD[] packSums(LikelihoodSums sums) {
        DD[] scalars = {sums.sse(), sums.logDeterminant(), DD.of(sums.residualCount()), DD.of(sums.roundingError())};
        return Stream.of(scalars, sums.sseGradient(), sums.logDeterminantGradient())
                .flatMap(Arrays::stream)
                .toArray(DD[]::new);
    }

    static LikelihoodSums unpackSums(int coefficientCount, DD[] packed) {
        int middleIndex = SCALAR_SUM_COUNT + coefficientCount;
        return new LikelihoodSums(
                packed[0],
                packed[1],
                packed[2].longValue(),
                Arrays.copyOfRange(packed, SCALAR_SUM_COUNT, middleIndex),
                Arrays.copyOfRange(packed, middleIndex, middleIndex + coefficientCount),
                0,
                Precision.DOUBLE,
                packed[3].hi());
    }

    static ChunkSweep unpack(int coefficientCount, int size, DD[] packed) {
        int mismatchIndex = getSumCount(coefficientCount);
        int stateIndex = mismatchIndex + MISMATCH_LENGTH;
        int adjointIndex = stateIndex + Boundary.getPackedLength(size);
        return new ChunkSweep(
                unpackSums(coefficientCount, packed),
                new BoundaryMismatch(packed[mismatchIndex].hi(), packed[mismatchIndex + 1].hi()),
                Boundary.unpack(size, index -> packed[stateIndex + index]),
                Boundary.unpack(size, index -> packed[adjointIndex + index]));
    }

    DD[] pack() {
        DD[] mismatch = {DD.of(laneMismatch.vectorError()), DD.of(laneMismatch.matrixError())};
        return Stream.of(packSums(sums), mismatch, endState.pack(), startAdjoint.pack())
                .flatMap(Arrays::stream)
                .toArray(DD[]::new);
    }
}
