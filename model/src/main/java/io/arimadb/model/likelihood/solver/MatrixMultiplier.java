package io.arimadb.model.likelihood.solver;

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

    /** With so few rows on the left, packing a strip of the right operand takes half as long as multiplying it. */
    private static final int MAX_UNPACKED_ROW_COUNT = 6 * TILE_ROWS;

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
                Matrix strip = right.slice(first, first + depth, column, endColumn);
                boolean isContiguous = strip.columnStride() == 1 && strip.columnCount() == TILE_COLUMNS;
                strip = isContiguous && rowCount <= MAX_UNPACKED_ROW_COUNT ? strip : packRight(strip);
                int endRow = isUpper ? Math.min(rowCount, endColumn) : rowCount;
                for (int row = 0; row < endRow; row += TILE_ROWS) {
                    int tileRowCount = Math.min(TILE_ROWS, endRow - row);
                    if (tileRowCount == TILE_ROWS && endColumn - column == TILE_COLUMNS) {
                        addTile(
                                row * depth,
                                strip,
                                factor,
                                target.data(),
                                target.getIndex(row, column),
                                target.rowStride());
                    } else {
                        addPartialTile(
                                row * depth, strip, factor, target.slice(row, row + tileRowCount, column, endColumn));
                    }
                }
            }
        }
    }

    private void addPartialTile(int leftIndex, Matrix strip, double factor, Matrix target) {
        Matrix copy = new Matrix(tile, 0, target.rowCount(), target.columnCount(), TILE_COLUMNS, 1);
        copy.copyFrom(target);
        addTile(leftIndex, strip, factor, tile, 0, TILE_COLUMNS);
        target.copyFrom(copy);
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
        int firstRow = 0;
        for (; firstRow + TILE_ROWS <= left.rowCount(); firstRow += TILE_ROWS) {
            packTile(data, left.getIndex(firstRow, 0), left.rowStride(), stride, firstRow * depth, depth);
        }
        for (int row = firstRow; row < left.rowCount(); row++) {
            int sourceIndex = left.getIndex(row, 0);
            int targetIndex = (row - row % TILE_ROWS) * depth + row % TILE_ROWS;
            for (int k = 0; k < depth; k++) {
                packedLeft[targetIndex + k * TILE_ROWS] = data[sourceIndex + k * stride];
            }
        }
    }

    private void packTile(
            double[] source, int sourceIndex, int rowStride, int columnStride, int targetIndex, int depth) {
        double[] target = packedLeft;
        for (int k = 0; k < depth; k++) {
            int from = sourceIndex + k * columnStride;
            int to = targetIndex + k * TILE_ROWS;
            for (int row = 0; row < TILE_ROWS; row++) {
                target[to + row] = source[from + row * rowStride];
            }
        }
    }

    private Matrix packRight(Matrix strip) {
        Matrix packed = new Matrix(packedRight, 0, strip.rowCount(), strip.columnCount(), TILE_COLUMNS, 1);
        double[] data = strip.data();
        if (strip.columnStride() == 1 && strip.columnCount() == TILE_COLUMNS) {
            for (int k = 0; k < strip.rowCount(); k++) {
                int index = strip.getIndex(k, 0);
                DoubleVector.fromArray(SPECIES, data, index).intoArray(packedRight, k * TILE_COLUMNS);
                DoubleVector.fromArray(SPECIES, data, index + WIDTH).intoArray(packedRight, k * TILE_COLUMNS + WIDTH);
            }
        } else {
            packed.copyFrom(strip);
        }
        return packed;
    }

    /** Adds {@code scale} times the product of the packed left operand and {@code strip} to a tile of {@code target}, whose rows are {@code stride} apart. */
    private void addTile(int leftIndex, Matrix strip, double scale, double[] target, int targetIndex, int stride) {
        double[] left = packedLeft;
        double[] right = strip.data();
        int depth = strip.rowCount();
        int rightIndex = strip.offset();
        int rightStride = strip.rowStride();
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
            DoubleVector right0 = DoubleVector.fromArray(SPECIES, right, rightIndex + k * rightStride);
            DoubleVector right1 = DoubleVector.fromArray(SPECIES, right, rightIndex + k * rightStride + WIDTH);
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
        DoubleVector scales = DoubleVector.broadcast(SPECIES, scale);
        sum00.fma(scales, DoubleVector.fromArray(SPECIES, target, targetIndex)).intoArray(target, targetIndex);
        sum01.fma(scales, DoubleVector.fromArray(SPECIES, target, targetIndex + WIDTH))
                .intoArray(target, targetIndex + WIDTH);
        sum10.fma(scales, DoubleVector.fromArray(SPECIES, target, targetIndex + stride))
                .intoArray(target, targetIndex + stride);
        sum11.fma(scales, DoubleVector.fromArray(SPECIES, target, targetIndex + stride + WIDTH))
                .intoArray(target, targetIndex + stride + WIDTH);
        sum20.fma(scales, DoubleVector.fromArray(SPECIES, target, targetIndex + 2 * stride))
                .intoArray(target, targetIndex + 2 * stride);
        sum21.fma(scales, DoubleVector.fromArray(SPECIES, target, targetIndex + 2 * stride + WIDTH))
                .intoArray(target, targetIndex + 2 * stride + WIDTH);
        sum30.fma(scales, DoubleVector.fromArray(SPECIES, target, targetIndex + 3 * stride))
                .intoArray(target, targetIndex + 3 * stride);
        sum31.fma(scales, DoubleVector.fromArray(SPECIES, target, targetIndex + 3 * stride + WIDTH))
                .intoArray(target, targetIndex + 3 * stride + WIDTH);
        sum40.fma(scales, DoubleVector.fromArray(SPECIES, target, targetIndex + 4 * stride))
                .intoArray(target, targetIndex + 4 * stride);
        sum41.fma(scales, DoubleVector.fromArray(SPECIES, target, targetIndex + 4 * stride + WIDTH))
                .intoArray(target, targetIndex + 4 * stride + WIDTH);
        sum50.fma(scales, DoubleVector.fromArray(SPECIES, target, targetIndex + 5 * stride))
                .intoArray(target, targetIndex + 5 * stride);
        sum51.fma(scales, DoubleVector.fromArray(SPECIES, target, targetIndex + 5 * stride + WIDTH))
                .intoArray(target, targetIndex + 5 * stride + WIDTH);
    }
}
