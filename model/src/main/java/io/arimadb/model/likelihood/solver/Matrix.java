package io.arimadb.model.likelihood.solver;

import io.arimadb.model.likelihood.Range;
import io.arimadb.model.likelihood.VectorLoops;
import java.nio.DoubleBuffer;

/** A mutable view of a matrix in {@code data}. Methods that work on whole rows require a {@code columnStride} of 1. */
record Matrix(double[] data, int offset, int rowCount, int columnCount, int rowStride, int columnStride) {
    private static final int TILE_LENGTH = 16;

    static Matrix createZero(int rowCount, int columnCount) {
        return new Matrix(
                new double[Math.multiplyExact(rowCount, columnCount)], 0, rowCount, columnCount, columnCount, 1);
    }

    /** The inverse of {@link #writeUpperTriangle}. */
    static Matrix readSymmetric(DoubleBuffer source, int size) {
        Matrix matrix = createZero(size, size);
        for (int row = 0; row < size; row++) {
            source.get(matrix.data, matrix.getIndex(row, row), size - row);
        }
        matrix.mirrorUpperTriangle();
        return matrix;
    }

    int getIndex(int row, int column) {
        return offset + row * rowStride + column * columnStride;
    }

    double get(int row, int column) {
        return data[getIndex(row, column)];
    }

    void set(int row, int column, double value) {
        data[getIndex(row, column)] = value;
    }

    void add(int row, int column, double value) {
        data[getIndex(row, column)] += value;
    }

    /** Returns a view of the rows and columns from the first ones, inclusive, to the ends, exclusive. */
    Matrix slice(int firstRow, int endRow, int firstColumn, int endColumn) {
        return new Matrix(
                data,
                getIndex(firstRow, firstColumn),
                endRow - firstRow,
                endColumn - firstColumn,
                rowStride,
                columnStride);
    }

    /** Returns a view of the diagonal block from index {@code first}, inclusive, to {@code end}, exclusive. */
    Matrix sliceSquare(int first, int end) {
        return slice(first, end, first, end);
    }

    /** Returns a view. */
    Matrix transpose() {
        return new Matrix(data, offset, columnCount, rowCount, columnStride, rowStride);
    }

    /** Returns a view with the last row first. */
    Matrix reverseRows() {
        return new Matrix(data, getIndex(rowCount - 1, 0), rowCount, columnCount, -rowStride, columnStride);
    }

    Range getRow(int row) {
        return new Range(data, getIndex(row, 0), columnCount);
    }

    Matrix copy() {
        Matrix copy = createZero(rowCount, columnCount);
        copy.copyFrom(this);
        return copy;
    }

    void copyFrom(Matrix source) {
        if (columnStride == 1 && source.columnStride == 1) {
            for (int row = 0; row < rowCount; row++) {
                System.arraycopy(source.data, source.getIndex(row, 0), data, getIndex(row, 0), columnCount);
            }
            return;
        }
        for (int first = 0; first < columnCount; first += TILE_LENGTH) {
            int count = Math.min(TILE_LENGTH, columnCount - first);
            for (int row = 0; row < rowCount; row++) {
                copyElements(source, source.getIndex(row, first), getIndex(row, first), count);
            }
        }
    }

    /** Copies the upper triangle to the lower one. */
    void mirrorUpperTriangle() {
        Matrix transposed = transpose();
        for (int first = 0; first < rowCount; first += TILE_LENGTH) {
            for (int row = first + 1; row < rowCount; row++) {
                copyElements(
                        transposed, getIndex(first, row), getIndex(row, first), Math.min(TILE_LENGTH, row - first));
            }
        }
    }

    /** Writes the upper triangle, row by row. */
    void writeUpperTriangle(DoubleBuffer target) {
        for (int row = 0; row < rowCount; row++) {
            target.put(data, getIndex(row, row), columnCount - row);
        }
    }

    /** Adds {@code factor} times {@code sourceRow} to {@code row}. */
    void addRowMultiple(int row, double factor, int sourceRow) {
        VectorLoops.addMultiple(data, getIndex(row, 0), factor, data, getIndex(sourceRow, 0), columnCount);
    }

    void scaleRow(int row, double factor) {
        int first = getIndex(row, 0);
        for (int index = first; index < first + columnCount; index++) {
            data[index] *= factor;
        }
    }

    /** Adds the product of this matrix and the first elements of {@code vector} to {@code target}. */
    void addProductTo(double[] target, double[] vector) {
        VectorLoops loops = new VectorLoops();
        for (int row = 0; row < rowCount; row++) {
            target[row] += loops.computeDot(data, getIndex(row, 0), vector, 0, columnCount);
        }
    }

    /** Adds the product of this matrix's transpose and the first elements of {@code vector} to {@code target}. */
    void addTransposedProductTo(double[] target, double[] vector) {
        for (int row = 0; row < rowCount; row++) {
            VectorLoops.addMultiple(target, 0, vector[row], data, getIndex(row, 0), columnCount);
        }
    }

    private void copyElements(Matrix source, int sourceIndex, int index, int count) {
        for (int i = 0; i < count; i++) {
            data[index + i * columnStride] = source.data[sourceIndex + i * source.columnStride];
        }
    }
}
