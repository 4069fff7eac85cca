package io.arimadb.model.regression;

import static io.arimadb.model.likelihood.VectorLoops.addMultiple;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.common.Blocking;
import io.arimadb.model.Transform;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.series.SeriesRows;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response and the regressors of some rows, as interleaved lanes or in row order, for any number of coefficient vectors. Not thread-safe. */
final class DesignWindow {
    private final Design design;
    private final DesignReader fourierReader;
    private final @Nullable RegressorTable table;
    private final VectorLoops loops = new VectorLoops();

    /** The columns of the series, and then the Fourier terms. The values are the response. */
    private final double[][] columns;

    private final int[] tableRows;

    /**
     * One coefficient vector, and half of the derivatives by it so far.
     *
     * @param coefficients end with those of the regressors that are not in a table, which have the {@code sums}
     * @param tableValues the combined columns of each row of the table, which has an element of {@code tableSums}
     */
    record Terms(double[] coefficients, double[] sums, double[] tableValues, double[] tableSums) {
        /** {@code tableCells} are those of the rows of the table of {@code errors} that a chunk needs. */
        static Terms create(RegressionErrors errors, double[] tableCells) {
            double[] tableValues = new RegressorTable(1, tableCells).copyColumn(0);
            return new Terms(
                    errors.coefficients(), new double[countSums(errors)], tableValues, new double[tableValues.length]);
        }

        static int countSums(RegressionErrors errors) {
            return errors.coefficients().length - (errors.design().table() == null ? 0 : 1);
        }
    }

    /** @param tableCells give the times of the table's rows */
    DesignWindow(Design design, double[] tableCells, int maxElementCount) {
        this.design = design;
        table = design.table() == null ? null : new RegressorTable(1, tableCells);
        fourierReader = new DesignReader(design.withoutColumns());
        columns = new double
                [design.getSeriesColumnCount() + design.fourier().listTerms().size()][maxElementCount];
        tableRows = new int[maxElementCount];
    }

    /** Loads the steps of {@link ChunkWindows#readLanes}. */
    void loadLanes(ChunkWindows windows, int startStep, int endStep) {
        for (int column = 0; column < design.getSeriesColumnCount(); column++) {
            if (column != Design.TIME_COLUMN || table != null || hasFourierTerms()) {
                windows.readLanes(column, startStep, endStep, columns[column]);
            }
        }
        completeColumns(LANE_COUNT, LANE_COUNT * (endStep - startStep));
    }

    void loadRows(SeriesRows rows) {
        for (int column = 0; column < design.getSeriesColumnCount() && rows.getRowCount() > 0; column++) {
            System.arraycopy(rows.columns().get(column), 0, columns[column], 0, rows.getRowCount());
        }
        completeColumns(1, rows.getRowCount());
    }

    /** Writes the errors of {@code count} elements from {@code first} on to {@code target}. */
    void computeErrors(Terms terms, int first, int count, double[] target, int targetIndex) {
        System.arraycopy(columns[0], first, target, targetIndex, count);
        if (table != null) {
            subtractTableValues(terms.tableValues, first, count, target, targetIndex);
        }
        for (int column = Design.FIRST_STORED_COLUMN; column < columns.length; column++) {
            double coefficient = terms.coefficients[terms.coefficients.length - columns.length + column];
            addMultiple(target, targetIndex, -coefficient, columns[column], first, count);
        }
    }

    /** Adds to the sums of {@code terms}, given half of the {@code derivatives} by the errors of {@code count} elements from {@code first} on. */
    void addDerivatives(Terms terms, int first, int count, double[] derivatives, int derivativeIndex) {
        double[][] regressors = Arrays.copyOfRange(columns, Design.FIRST_STORED_COLUMN, columns.length);
        int[] indexes = new int[regressors.length];
        Arrays.fill(indexes, first);
        addMultiple(
                terms.sums,
                0,
                -1,
                loops.computeDots(derivatives, derivativeIndex, regressors, indexes, count),
                0,
                indexes.length);
        if (table != null) {
            subtractByTableRow(terms.tableSums, first, count, derivatives, derivativeIndex);
        }
    }

    private boolean hasFourierTerms() {
        return columns.length > design.getSeriesColumnCount();
    }

    private void completeColumns(int width, int elementCount) {
        Blocking.checkInterrupted();
        for (int i = 0; i < elementCount && (design.transform() != Transform.NONE || design.level() != 0); i++) {
            columns[0][i] = design.computeResponse(columns[0][i]);
        }
        for (int lane = 0; lane < width; lane++) {
            if (table != null) {
                findTableRows(table, lane, width, elementCount);
            }
            if (hasFourierTerms()) {
                computeFourierTerms(lane, width, elementCount);
            }
        }
    }

    private void findTableRows(RegressorTable rows, int lane, int width, int elementCount) {
        double[] times = columns[Design.TIME_COLUMN];
        double nextTime = Double.NEGATIVE_INFINITY;
        for (int i = lane, row = -1; i < elementCount; i += width) {
            if (times[i] >= nextTime) {
                row = rows.findRow(times[i], row);
                nextTime = rows.getStartTime(row + 1);
            }
            tableRows[i] = row;
        }
    }

    private void computeFourierTerms(int lane, int width, int elementCount) {
        SeriesRows rows = new SeriesRows(List.of(columns[0], columns[Design.TIME_COLUMN]), new byte[0]);
        for (int i = lane; i < elementCount; i += width) {
            double[] terms = fourierReader.readRegressors(rows, i);
            for (int term = 0; term < terms.length; term++) {
                columns[design.getSeriesColumnCount() + term][i] = terms[term];
            }
        }
    }

    private void subtractTableValues(double[] tableValues, int first, int count, double[] target, int targetIndex) {
        for (int i = 0; i < count; i++) {
            target[targetIndex + i] -= tableValues[tableRows[first + i]];
        }
    }

    private void subtractByTableRow(
            double[] tableSums, int first, int count, double[] derivatives, int derivativeIndex) {
        for (int i = 0; i < count; i++) {
            tableSums[tableRows[first + i]] -= derivatives[derivativeIndex + i];
        }
    }
}
