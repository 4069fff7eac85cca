package io.arimadb.model.regression;

import com.google.common.primitives.Doubles;
import io.arimadb.common.Blocking;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.forecast.ColumnFilter;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/** Adds up the sums of a {@link GramTask} over consecutive rows. No sum is split over vector lanes, so the bits do not depend on their count. */
final class GramAccumulator {
    /** The rows that share one update of the products. */
    private static final int BATCH_LENGTH = 32;

    private static final int TILE_HEIGHT = 4;
    private static final VectorSpecies<Double> SPECIES = ChunkValues.SPECIES;

    private final GramTask task;
    private final DesignReader reader;
    private final ColumnFilter filter;
    private final double[] columns;

    /** The length of a row of {@link #batch} and of {@link #products}, in whole vectors. */
    private final int stride;

    private final double[] batch;

    /** Only the lower triangle is complete. */
    private final double[] products;

    private final double[] rawSquares;
    private int batchLength;

    /** @param design that of {@code task}, with the rows of its table */
    GramAccumulator(GramTask task, Design design, boolean startsSeries) {
        this.task = task;
        int columnCount = task.getColumnCount();
        Order order = task.spec().order();
        double[] means = new double[columnCount];
        means[columnCount - 1] =
                ModelSpec.inferLayout(order, task.armaCoefficients().length).getMean(task.armaCoefficients());
        if (task.hasConstant()) {
            // A column of zeros, less this mean, has the differences 1.
            means[columnCount - 2] = -1;
        }
        reader = new DesignReader(design);
        filter = new ColumnFilter(
                startsSeries ? task.spec() : new LikelihoodSpec(order, false), task.armaCoefficients(), means);
        columns = new double[columnCount];
        stride = Math.ceilDiv(columnCount, ChunkValues.LANE_COUNT) * ChunkValues.LANE_COUNT;
        batch = new double[BATCH_LENGTH * stride];
        products = new double[stride * stride];
        rawSquares = new double[columnCount];
    }

    /** @param isCounted false if {@code rows} only start the filter */
    void consumeRows(SeriesRows rows, boolean isCounted) {
        Blocking.checkInterrupted();
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (!rows.isReading(row)) {
                filter.skipRow(rows.getCode(row));
                continue;
            }

            int termCount = task.coefficients().length;
            System.arraycopy(reader.readRegressors(rows, row), 0, columns, 0, termCount);
            columns[termCount] = 0;
            columns[columns.length - 1] =
                    task.design().computeResponse(rows.values()[row]) - reader.combineRegressors(task.coefficients());
            for (int column = 0; column < (isCounted ? columns.length : 0); column++) {
                rawSquares[column] += columns[column] * columns[column];
            }
            if (filter.consumeReading(columns) && isCounted) {
                System.arraycopy(columns, 0, batch, batchLength++ * stride, columns.length);
            }
            if (batchLength == BATCH_LENGTH) {
                addBatch();
            }
        }
    }

    /** Returns the sums in the layout of {@link GramMatrix#fromSums}. */
    double[] getSums() {
        addBatch();
        double[][] triangle = new double[columns.length][];
        Arrays.setAll(triangle, i -> Arrays.copyOfRange(products, i * stride, i * stride + i + 1));
        return Doubles.concat(Doubles.concat(triangle), rawSquares);
    }

    private void addBatch() {
        for (int i = 0; i < columns.length; i += TILE_HEIGHT) {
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
