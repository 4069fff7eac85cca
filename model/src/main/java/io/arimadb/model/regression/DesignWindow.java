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
    private final FourierClock clock;
    private final @Nullable RegressorTable table;
    private final VectorLoops loops = new VectorLoops();

    /** The columns of the series, and then the Fourier terms unless they have {@link #phases}. The values are the response. */
    private final double[][] columns;

    private final int[] tableRows;
    /** Empty unless {@link Design#countPhases} is positive. */
    private final int[] phases;

    /**
     * One coefficient vector, and half of the derivatives by it so far.
     *
     * @param coefficients those of the regressors that are columns of a window, which have the {@code columnSums}
     * @param tableValues the combined columns of each row of the table, which has an element of {@code tableSums}
     * @param phaseValues the combined Fourier terms at each phase, which has an element of {@code phaseSums}
     */
    record Terms(
            DesignReader reader,
            double[] coefficients,
            double[] columnSums,
            double[] tableValues,
            double[] tableSums,
            double[] phaseValues,
            double[] phaseSums) {

        /** {@code tableCells} are those of the rows of the table of {@code errors} that a chunk needs. */
        static Terms create(RegressionErrors errors, double[] tableCells) {
            Design design = errors.design();
            DesignReader reader = new DesignReader(design);
            double[] tableValues = new RegressorTable(1, tableCells).copyColumn(0);
            double[] phaseValues = new double[design.countPhases()];
            Arrays.setAll(phaseValues, phase -> reader.combineFourierTerms(errors.coefficients(), phase));
            double[] coefficients = Arrays.copyOfRange(
                    errors.coefficients(),
                    design.table() == null ? 0 : 1,
                    phaseValues.length > 0 ? design.getColumnCount() : errors.coefficients().length);
            return new Terms(
                    reader,
                    coefficients,
                    new double[countSums(errors)],
                    tableValues,
                    new double[tableValues.length],
                    phaseValues,
                    new double[phaseValues.length]);
        }

        /** Returns half of the derivative by the coefficient of each regressor that is not in a table. */
        double[] computeSums() {
            double[] sums = columnSums.clone();
            for (int phase = 0; phase < phaseSums.length; phase++) {
                double[] terms = reader.copyFourierTerms(phase);
                addMultiple(sums, coefficients.length, phaseSums[phase], terms, 0, terms.length);
            }
            return sums;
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
        clock = new FourierClock(design);
        phases = new int[design.countPhases() > 0 ? maxElementCount : 0];
        int termCount = phases.length > 0 ? 0 : design.fourier().listTerms().size();
        columns = new double[design.getSeriesColumnCount() + termCount][maxElementCount];
        tableRows = new int[maxElementCount];
    }

    /** Loads the steps of {@link ChunkWindows#readLanes}. */
    void loadLanes(ChunkWindows windows, int startStep, int endStep) {
        windows.readLanes(0, startStep, endStep, columns[0]);
        computeResponses(LANE_COUNT * (endStep - startStep));
        loadRegressorLanes(windows, startStep, endStep);
    }

    /** As {@link #loadLanes} without the response, which {@link #addDerivatives} does not need. */
    void loadRegressorLanes(ChunkWindows windows, int startStep, int endStep) {
        for (int column = Design.TIME_COLUMN; column < design.getSeriesColumnCount(); column++) {
            if (column != Design.TIME_COLUMN || table != null || design.hasFourierTerms()) {
                windows.readLanes(column, startStep, endStep, columns[column]);
            }
        }
        completeColumns(LANE_COUNT, LANE_COUNT * (endStep - startStep));
    }

    void loadRows(SeriesRows rows) {
        for (int column = 0; column < design.getSeriesColumnCount() && rows.getRowCount() > 0; column++) {
            System.arraycopy(rows.columns().get(column), 0, columns[column], 0, rows.getRowCount());
        }
        computeResponses(rows.getRowCount());
        completeColumns(1, rows.getRowCount());
    }

    /** Writes the errors of {@code count} elements from {@code first} on to {@code target}. */
    void computeErrors(Terms terms, int first, int count, double[] target, int targetIndex) {
        System.arraycopy(columns[0], first, target, targetIndex, count);
        if (table != null) {
            subtractGathered(terms.tableValues, tableRows, first, count, target, targetIndex);
        }
        if (phases.length > 0) {
            subtractGathered(terms.phaseValues, phases, first, count, target, targetIndex);
        }
        for (int column = Design.FIRST_STORED_COLUMN; column < columns.length; column++) {
            double coefficient = terms.coefficients[column - Design.FIRST_STORED_COLUMN];
            addMultiple(target, targetIndex, -coefficient, columns[column], first, count);
        }
    }

    /** Adds to the sums of {@code terms}, given half of the {@code derivatives} by the errors of {@code count} elements from {@code first} on. */
    void addDerivatives(Terms terms, int first, int count, double[] derivatives, int derivativeIndex) {
        double[][] regressors = Arrays.copyOfRange(columns, Design.FIRST_STORED_COLUMN, columns.length);
        int[] indexes = new int[regressors.length];
        Arrays.fill(indexes, first);
        addMultiple(
                terms.columnSums,
                0,
                -1,
                loops.computeDots(derivatives, derivativeIndex, regressors, indexes, count),
                0,
                indexes.length);
        if (table != null) {
            subtractScattered(terms.tableSums, tableRows, first, count, derivatives, derivativeIndex);
        }
        if (phases.length > 0) {
            subtractScattered(terms.phaseSums, phases, first, count, derivatives, derivativeIndex);
        }
    }

    private void computeResponses(int elementCount) {
        for (int i = 0; i < elementCount && (design.transform() != Transform.NONE || design.level() != 0); i++) {
            columns[0][i] = design.computeResponse(columns[0][i]);
        }
    }

    private void completeColumns(int width, int elementCount) {
        Blocking.checkInterrupted();
        for (int lane = 0; lane < width; lane++) {
            if (table != null) {
                findTableRows(table, lane, width, elementCount);
            }
            if (phases.length > 0) {
                clock.computePhases(
                        columns[Design.TIME_COLUMN], lane, width, elementCount, fourierReader.getCycleLength(), phases);
            } else if (design.hasFourierTerms()) {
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

    private static void subtractGathered(
            double[] values, int[] indexes, int first, int count, double[] target, int targetIndex) {
        for (int i = 0; i < count; i++) {
            target[targetIndex + i] -= values[indexes[first + i]];
        }
    }

    private static void subtractScattered(
            double[] sums, int[] indexes, int first, int count, double[] derivatives, int derivativeIndex) {
        for (int i = 0; i < count; i++) {
            sums[indexes[first + i]] -= derivatives[derivativeIndex + i];
        }
    }
}
