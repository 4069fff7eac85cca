package io.arimadb.model.likelihood.filter;

import io.arimadb.model.kernel.Precision;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/**
 * The arrays on which a {@link FilterKernel} works. All but the weights interleave the lanes: element {@code index} of a lane is
 * at {@code index * stride + lane}, and its low part in compensated arithmetic is {@code laneCount} further.
 */
final class FilterBuffers {
    enum Buffer {
        /** {@code phi}, {@code a} and {@code b}, each of the state's size. */
        WEIGHTS,
        /** The differenced and centered value of each step of a block. */
        VALUES,
        /** For each step of a block, 0 for a reading and 1 for a missing row or a lag row. */
        MISSING,
        /** What the forward sweep leaves for the others; see {@link FilterShape#getTapeStride}. */
        TAPE,
        /** A packed {@link Boundary}. */
        STATE,
        /** A packed {@link Boundary}. */
        ADJOINT,
        /** {@link Transfer#transition}, row by row. */
        TRANSITION,
        /** See {@link Sum}. */
        SUMS;

        /** Returns the number of elements for each step, or 0 if the steps share all elements. */
        int getStepStride(FilterShape shape) {
            return switch (this) {
                case VALUES, MISSING -> 1;
                case TAPE -> shape.getTapeStride();
                default -> 0;
            };
        }
    }

    /** The three scalars and five vectors of {@link Buffer#SUMS}. Gradients lack the factor -2 of the SSE, or 2 of the other. */
    enum Sum {
        NEGATED_SSE,
        /** The product of the variances. */
        DETERMINANT,
        SSE_BY_MEAN,
        SSE_BY_AR,
        SSE_BY_INTEGRATED_AR,
        SSE_BY_MA,
        LOG_DETERMINANT_BY_INTEGRATED_AR,
        LOG_DETERMINANT_BY_MA;

        private static final int SCALAR_COUNT = 3;

        /** Returns the index of the first element for a state of {@code size}. */
        @SuppressWarnings("EnumOrdinal")
        int getIndex(int size) {
            return Math.min(ordinal(), SCALAR_COUNT) + Math.max(0, ordinal() - SCALAR_COUNT) * size;
        }

        static int getTotalLength(int size) {
            return LOG_DETERMINANT_BY_MA.getIndex(size) + size;
        }
    }

    final FilterShape shape;
    final Precision precision;
    final int laneCount;

    /** The number of doubles that one element takes in all lanes. */
    final int stride;

    final double[] weights;
    final double[] values;
    final double[] missing;
    final double[] tape;
    final double[] state;
    final double[] adjoint;
    final double[] transition;
    final double[] sums;

    FilterBuffers(FilterShape shape, Precision precision, double[] weights, int laneCount, int blockLength) {
        this.shape = shape;
        this.precision = precision;
        this.weights = weights;
        this.laneCount = laneCount;
        stride = laneCount * precision.getWidth();
        int size = shape.getSize();
        values = new double[blockLength * stride];
        missing = new double[blockLength * stride];
        tape = new double[Math.toIntExact((long) blockLength * shape.getTapeStride() * stride)];
        state = new double[Boundary.getPackedLength(size) * stride];
        adjoint = new double[state.length];
        transition = new double[size * size * stride];
        sums = new double[Sum.getTotalLength(size) * stride];
    }

    double[] getArray(Buffer buffer) {
        return switch (buffer) {
            case WEIGHTS -> weights;
            case VALUES -> values;
            case MISSING -> missing;
            case TAPE -> tape;
            case STATE -> state;
            case ADJOINT -> adjoint;
            case TRANSITION -> transition;
            case SUMS -> sums;
        };
    }

    /** Returns the index in an array of the high part of an element. */
    int getOffset(int index, int lane) {
        return index * stride + lane;
    }

    /** Returns no negative zero, since kernels may differ in the sign of a zero. */
    DD readNumber(double[] array, int index, int lane) {
        int offset = getOffset(index, lane);
        DD number = precision == Precision.DOUBLE
                ? DD.of(array[offset])
                : DD.ofSum(array[offset], array[offset + laneCount]);
        return number.isZero() ? DD.ZERO : number;
    }

    void writeNumber(double[] array, int index, int lane, DD number) {
        int offset = getOffset(index, lane);
        array[offset] = number.hi();
        if (precision == Precision.COMPENSATED) {
            array[offset + laneCount] = number.lo();
        }
    }

    Boundary readBoundary(double[] array, int lane) {
        return Boundary.unpack(shape.getSize(), index -> readNumber(array, index, lane));
    }

    void writeBoundary(double[] array, int lane, Boundary boundary) {
        DD[] packed = boundary.pack();
        for (int index = 0; index < packed.length; index++) {
            writeNumber(array, index, lane, packed[index]);
        }
    }

    /** Sets every lane's transition to the identity. */
    void resetTransition() {
        Arrays.fill(transition, 0);
        for (int lane = 0; lane < laneCount; lane++) {
            for (int i = 0; i < shape.getSize(); i++) {
                writeNumber(transition, i * shape.getSize() + i, lane, DD.ONE);
            }
        }
    }

    DD[][] readTransition(int lane) {
        return Matrices.unpack(shape.getSize(), index -> readNumber(transition, index, lane));
    }

    /** Sets a lane's elements from {@code firstIndex} on to zero. */
    void clearLane(double[] array, int firstIndex, int lane) {
        for (int offset = getOffset(firstIndex, lane); offset < array.length; offset += laneCount) {
            array[offset] = 0;
        }
    }
}
