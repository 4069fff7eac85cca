package io.arimadb.model.regression;

import io.arimadb.model.series.ChunkValues;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/** Sums the products of all pairs of columns. No sum is split over vector lanes, so the bits do not depend on their count. Not thread-safe. */
final class ColumnProducts {

    /** The rows that share one update of the products. */
    private static final int BATCH_LENGTH = 32;

    private static final int TILE_HEIGHT = 4;
    private static final VectorSpecies<Double> SPECIES = ChunkValues.SPECIES;

    private final int columnCount;
    /** The length of a row of {@link #batch} and of {@link #products}, in whole vectors. */
    private final int stride;

    private final double[] batch;
    /** Only the lower triangle is complete. */
    private final double[] products;

    private int batchLength;

    ColumnProducts(int columnCount) {
        this.columnCount = columnCount;
        stride = Math.ceilDiv(columnCount, ChunkValues.LANE_COUNT) * ChunkValues.LANE_COUNT;
        batch = new double[BATCH_LENGTH * stride];
        products = new double[stride * stride];
    }

    void addRow(double[] row) {
        System.arraycopy(row, 0, batch, batchLength++ * stride, columnCount);
        if (batchLength == BATCH_LENGTH) {
            addBatch();
        }
    }

    /** Returns the lower triangle. */
    double[][] getTriangle() {
        addBatch();
        double[][] triangle = new double[columnCount][];
        Arrays.setAll(triangle, i -> Arrays.copyOfRange(products, i * stride, i * stride + i + 1));
        return triangle;
    }

    private void addBatch() {
        for (int i = 0; i < columnCount; i += TILE_HEIGHT) {
            for (int j = 0; j < i + TILE_HEIGHT; j += SPECIES.length()) {
                addTile(i, j);
            }
        }
        batchLength = 0;
    }

    /** Updates a vector in each of {@link #TILE_HEIGHT} rows of the products. */
    private void addTile(int i, int j) {
        DoubleVector sum0 = DoubleVector.zero(SPECIES);
        DoubleVector sum1 = sum0;
        DoubleVector sum2 = sum0;
        DoubleVector sum3 = sum0;
        for (int start = 0, end = batchLength * stride; start < end; start += stride) {
            DoubleVector values = DoubleVector.fromArray(SPECIES, batch, start + j);
            sum0 = values.fma(DoubleVector.broadcast(SPECIES, batch[start + i]), sum0);
            sum1 = values.fma(DoubleVector.broadcast(SPECIES, batch[start + i + 1]), sum1);
            sum2 = values.fma(DoubleVector.broadcast(SPECIES, batch[start + i + 2]), sum2);
            sum3 = values.fma(DoubleVector.broadcast(SPECIES, batch[start + i + 3]), sum3);
        }
        int index = i * stride + j;
        sum0.add(DoubleVector.fromArray(SPECIES, products, index)).intoArray(products, index);
        sum1.add(DoubleVector.fromArray(SPECIES, products, index + stride)).intoArray(products, index + stride);
        sum2.add(DoubleVector.fromArray(SPECIES, products, index + 2 * stride)).intoArray(products, index + 2 * stride);
        sum3.add(DoubleVector.fromArray(SPECIES, products, index + 3 * stride)).intoArray(products, index + 3 * stride);
    }
}
