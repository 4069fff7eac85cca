package io.arimadb.model.likelihood.solver;

import io.arimadb.model.likelihood.Range;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.series.ChunkValues;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/** A mutable view of a matrix in {@code data}. Methods that work on whole rows require a {@code columnStride} of 1. */
record Matrix(double[] data, int offset, int rowCount, int columnCount, int rowStride, int columnStride) {
    private static final int TILE_LENGTH = 16;
    private static final VectorSpecies<Double> SPECIES = ChunkValues.SPECIES;
    private static final int WIDTH = SPECIES.length();

    static Matrix createZero(int rowCount, int columnCount) {
        return new Matrix(
                new double[Math.multiplyExact(rowCount, columnCount)], 0, rowCount, columnCount, columnCount, 1);
    }

    /** Returns zeros that must not be changed, since all rows share one array. */
    static Matrix createReadOnlyZero(int rowCount, int columnCount) {
        return new Matrix(new double[columnCount], 0, rowCount, columnCount, 0, 1);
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

    void clear() {
        for (int row = 0; row < rowCount; row++) {
            Arrays.fill(data, getIndex(row, 0), getIndex(row, columnCount), 0);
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

    /** Subtracts {@code factors.get(0, k)} times row {@code firstRow + k} from {@code row}, for ascending {@code k}. {@code row} is not among those. */
    void subtractRowMultiples(int row, Matrix factors, int firstRow) {
        int target = getIndex(row, 0);
        int source = getIndex(firstRow, 0);
        if (columnCount < WIDTH) {
            for (int k = 0; k < factors.columnCount; k++) {
                VectorLoops.addMultiple(data, target, -factors.get(0, k), data, source + k * rowStride, columnCount);
            }
            return;
        }
        // The last vector can overlap the others, so it is computed first and stored last.
        int lastColumn = columnCount - WIDTH;
        double[] last = Arrays.copyOfRange(data, target + lastColumn, target + columnCount);
        subtractFromVector(last, 0, factors, source + lastColumn);
        int column = 0;
        for (; column + 4 * WIDTH <= columnCount; column += 4 * WIDTH) {
            subtractFromTile(target + column, factors, source + column);
        }
        for (; column < lastColumn; column += WIDTH) {
            subtractFromVector(data, target + column, factors, source + column);
        }
        System.arraycopy(last, 0, data, target + lastColumn, WIDTH);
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

    private void subtractFromVector(double[] target, int targetIndex, Matrix factors, int sourceIndex) {
        DoubleVector sum = DoubleVector.fromArray(SPECIES, target, targetIndex);
        for (int k = 0, index = sourceIndex; k < factors.columnCount; k++, index += rowStride) {
            DoubleVector factor =
                    DoubleVector.broadcast(SPECIES, -factors.data[factors.offset + k * factors.columnStride]);
            sum = DoubleVector.fromArray(SPECIES, data, index).fma(factor, sum);
        }
        sum.intoArray(target, targetIndex);
    }

    private void subtractFromTile(int targetIndex, Matrix factors, int sourceIndex) {
        DoubleVector sum0 = DoubleVector.fromArray(SPECIES, data, targetIndex);
        DoubleVector sum1 = DoubleVector.fromArray(SPECIES, data, targetIndex + WIDTH);
        DoubleVector sum2 = DoubleVector.fromArray(SPECIES, data, targetIndex + 2 * WIDTH);
        DoubleVector sum3 = DoubleVector.fromArray(SPECIES, data, targetIndex + 3 * WIDTH);
        for (int k = 0, index = sourceIndex; k < factors.columnCount; k++, index += rowStride) {
            DoubleVector factor =
                    DoubleVector.broadcast(SPECIES, -factors.data[factors.offset + k * factors.columnStride]);
            sum0 = DoubleVector.fromArray(SPECIES, data, index).fma(factor, sum0);
            sum1 = DoubleVector.fromArray(SPECIES, data, index + WIDTH).fma(factor, sum1);
            sum2 = DoubleVector.fromArray(SPECIES, data, index + 2 * WIDTH).fma(factor, sum2);
            sum3 = DoubleVector.fromArray(SPECIES, data, index + 3 * WIDTH).fma(factor, sum3);
        }
        sum0.intoArray(data, targetIndex);
        sum1.intoArray(data, targetIndex + WIDTH);
        sum2.intoArray(data, targetIndex + 2 * WIDTH);
        sum3.intoArray(data, targetIndex + 3 * WIDTH);
    }

    private void copyElements(Matrix source, int sourceIndex, int index, int count) {
        for (int i = 0; i < count; i++) {
            data[index + i * columnStride] = source.data[sourceIndex + i * source.columnStride];
        }
    }
}
