package io.arimadb.model.regression;

import com.google.common.primitives.Doubles;
import io.arimadb.common.Blocking;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.forecast.ColumnFilter;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.series.SeriesRows;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Adds up the sums of a {@link GramTask} over consecutive rows. No sum is split over vector lanes, so the bits do not depend on their count. */
final class GramAccumulator {
    /** The rows that share one update of the products. */
    private static final int BATCH_LENGTH = 4;

    private final GramTask task;
    private final DesignReader reader;
    private final ColumnFilter filter;
    private final double[][] batch;

    /** The lower triangle. */
    private final double[][] products;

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
        batch = new double[BATCH_LENGTH][columnCount];
        products = IntStream.rangeClosed(1, columnCount).mapToObj(double[]::new).toArray(double[][]::new);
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
            double[] columns = batch[batchLength];
            int termCount = task.coefficients().length;
            System.arraycopy(reader.readRegressors(rows, row), 0, columns, 0, termCount);
            columns[termCount] = 0;
            columns[columns.length - 1] =
                    task.design().transform().apply(rows.values()[row]) - reader.combineRegressors(task.coefficients());
            for (int column = 0; column < (isCounted ? columns.length : 0); column++) {
                rawSquares[column] += columns[column] * columns[column];
            }
            if (filter.consumeReading(columns) && isCounted && ++batchLength == BATCH_LENGTH) {
                addBatch();
            }
        }
    }

    /** Returns the sums in the layout of {@link GramMatrix#fromSums}. */
    double[] getSums() {
        for (int row = batchLength; row < BATCH_LENGTH; row++) {
            Arrays.fill(batch[row], 0);
        }
        addBatch();
        return Doubles.concat(Doubles.concat(products), rawSquares);
    }

    private void addBatch() {
        for (int i = 0; i < products.length; i++) {
            addProducts(products[i], i, batch[0], batch[1], batch[2], batch[3]);
        }
        batchLength = 0;
    }

    private static void addProducts(
            double[] sums, int column, double[] first, double[] second, double[] third, double[] fourth) {
        double firstFactor = first[column];
        double secondFactor = second[column];
        double thirdFactor = third[column];
        double fourthFactor = fourth[column];
        for (int j = 0; j < sums.length; j++) {
            sums[j] += (firstFactor * first[j] + secondFactor * second[j])
                    + (thirdFactor * third[j] + fourthFactor * fourth[j]);
        }
    }
}
