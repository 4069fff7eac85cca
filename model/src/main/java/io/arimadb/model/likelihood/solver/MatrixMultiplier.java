package io.arimadb.model.likelihood.solver;

import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.series.ChunkValues;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Multiplies matrices with the Vector API. Each element is summed in index order, so its bits do not depend on the vector width.
 * Not thread-safe.
 */
final class MatrixMultiplier {
    private static final VectorSpecies<Double> SPECIES = ChunkValues.SPECIES;
    private static final int WIDTH = SPECIES.length();

    /** A tile's 12 sums and 3 operands fit the 16 registers of AVX2. */
    private static final int TILE_ROWS = 6;

    private static final int TILE_COLUMNS = 2 * WIDTH;

    /** A strip of the right operand of this depth fits the L1 cache. */
    static final int MAX_DEPTH = 200;

    private final double[] packedRight = new double[MAX_DEPTH * TILE_COLUMNS];
    private final double[] tile = new double[TILE_ROWS * TILE_COLUMNS];
    private double[] packedLeft = {};

    Matrix multiply(Matrix left, Matrix right) {
        Matrix product = Matrix.createZero(left.rowCount(), right.columnCount());
        addProduct(product, 1, left, right);
        return product;
    }

    /** Adds {@code factor * left * right} to {@code target}. */
    void addProduct(Matrix target, double factor, Matrix left, Matrix right) {
        addTiles(target, factor, left, right, false);
    }

    /** As {@link #addProduct}, but leaves the elements of {@code target} below its diagonal undefined. */
    void addUpperProduct(Matrix target, double factor, Matrix left, Matrix right) {
        addTiles(target, factor, left, right, true);
    }

    private void addTiles(Matrix target, double factor, Matrix left, Matrix right, boolean isUpper) {
        int rowCount = target.rowCount();
        int columnCount = target.columnCount();
        for (int first = 0; first < left.columnCount(); first += MAX_DEPTH) {
            int depth = Math.min(MAX_DEPTH, left.columnCount() - first);
            packLeft(left.slice(0, rowCount, first, first + depth));
            for (int column = 0; column < columnCount; column += TILE_COLUMNS) {
                int endColumn = Math.min(columnCount, column + TILE_COLUMNS);
                packRight(right.slice(first, first + depth, column, endColumn));
                int endRow = isUpper ? Math.min(rowCount, endColumn) : rowCount;
                for (int row = 0; row < endRow; row += TILE_ROWS) {
                    multiplyTile(packedLeft, row * depth, packedRight, depth, tile);
                    addTile(target, row, Math.min(TILE_ROWS, endRow - row), column, endColumn - column, factor);
                }
            }
        }
    }

    private void addTile(Matrix target, int row, int rowCount, int column, int columnCount, double factor) {
        double[] data = target.data();
        if (columnCount < TILE_COLUMNS) {
            for (int i = 0; i < rowCount; i++) {
                VectorLoops.addMultiple(
                        data, target.getIndex(row + i, column), factor, tile, i * TILE_COLUMNS, columnCount);
            }
            return;
        }
        DoubleVector factors = DoubleVector.broadcast(SPECIES, factor);
        for (int i = 0; i < 2 * rowCount; i++) {
            int index = target.getIndex(row + i / 2, column) + i % 2 * WIDTH;
            DoubleVector.fromArray(SPECIES, tile, i * WIDTH)
                    .fma(factors, DoubleVector.fromArray(SPECIES, data, index))
                    .intoArray(data, index);
        }
    }

    /** The padding of the last tile keeps earlier values, whose products are not used. */
    private void packLeft(Matrix left) {
        int depth = left.columnCount();
        int length = Math.ceilDiv(left.rowCount(), TILE_ROWS) * TILE_ROWS * depth;
        if (packedLeft.length < length) {
            packedLeft = new double[length];
        }
        double[] data = left.data();
        int stride = left.columnStride();
        for (int row = 0; row < left.rowCount(); row++) {
            int sourceIndex = left.getIndex(row, 0);
            int targetIndex = (row - row % TILE_ROWS) * depth + row % TILE_ROWS;
            for (int k = 0; k < depth; k++) {
                packedLeft[targetIndex + k * TILE_ROWS] = data[sourceIndex + k * stride];
            }
        }
    }

    private void packRight(Matrix strip) {
        double[] data = strip.data();
        if (strip.columnStride() == 1 && strip.columnCount() == TILE_COLUMNS) {
            for (int k = 0; k < strip.rowCount(); k++) {
                int index = strip.getIndex(k, 0);
                DoubleVector.fromArray(SPECIES, data, index).intoArray(packedRight, k * TILE_COLUMNS);
                DoubleVector.fromArray(SPECIES, data, index + WIDTH).intoArray(packedRight, k * TILE_COLUMNS + WIDTH);
            }
        } else {
            new Matrix(packedRight, 0, strip.rowCount(), strip.columnCount(), TILE_COLUMNS, 1).copyFrom(strip);
        }
    }

    private static void multiplyTile(double[] left, int leftIndex, double[] right, int depth, double[] tile) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector sum00 = zero;
        DoubleVector sum01 = zero;
        DoubleVector sum10 = zero;
        DoubleVector sum11 = zero;
        DoubleVector sum20 = zero;
        DoubleVector sum21 = zero;
        DoubleVector sum30 = zero;
        DoubleVector sum31 = zero;
        DoubleVector sum40 = zero;
        DoubleVector sum41 = zero;
        DoubleVector sum50 = zero;
        DoubleVector sum51 = zero;
        for (int k = 0; k < depth; k++) {
            DoubleVector right0 = DoubleVector.fromArray(SPECIES, right, k * TILE_COLUMNS);
            DoubleVector right1 = DoubleVector.fromArray(SPECIES, right, k * TILE_COLUMNS + WIDTH);
            DoubleVector factor = DoubleVector.broadcast(SPECIES, left[leftIndex + k * TILE_ROWS]);
            sum00 = right0.fma(factor, sum00);
            sum01 = right1.fma(factor, sum01);
            factor = DoubleVector.broadcast(SPECIES, left[leftIndex + k * TILE_ROWS + 1]);
            sum10 = right0.fma(factor, sum10);
            sum11 = right1.fma(factor, sum11);
            factor = DoubleVector.broadcast(SPECIES, left[leftIndex + k * TILE_ROWS + 2]);
            sum20 = right0.fma(factor, sum20);
            sum21 = right1.fma(factor, sum21);
            factor = DoubleVector.broadcast(SPECIES, left[leftIndex + k * TILE_ROWS + 3]);
            sum30 = right0.fma(factor, sum30);
            sum31 = right1.fma(factor, sum31);
            factor = DoubleVector.broadcast(SPECIES, left[leftIndex + k * TILE_ROWS + 4]);
            sum40 = right0.fma(factor, sum40);
            sum41 = right1.fma(factor, sum41);
            factor = DoubleVector.broadcast(SPECIES, left[leftIndex + k * TILE_ROWS + 5]);
            sum50 = right0.fma(factor, sum50);
            sum51 = right1.fma(factor, sum51);
        }
        sum00.intoArray(tile, 0);
        sum01.intoArray(tile, WIDTH);
        sum10.intoArray(tile, 2 * WIDTH);
        sum11.intoArray(tile, 3 * WIDTH);
        sum20.intoArray(tile, 4 * WIDTH);
        sum21.intoArray(tile, 5 * WIDTH);
        sum30.intoArray(tile, 6 * WIDTH);
        sum31.intoArray(tile, 7 * WIDTH);
        sum40.intoArray(tile, 8 * WIDTH);
        sum41.intoArray(tile, 9 * WIDTH);
        sum50.intoArray(tile, 10 * WIDTH);
        sum51.intoArray(tile, 11 * WIDTH);
    }
}
