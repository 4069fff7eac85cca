package io.arimadb.model.regression;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.model.series.SeriesRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Computes the regressors of a {@link Design}, fastest for ascending times. Not thread-safe. */
final class DesignReader {
    /** The rows that are read from a chunk at once. */
    static final int TILE_ROW_COUNT = 2048;

    private final Design design;
    private final FourierValues[] seasons;
    private final double[] regressors;
    private final FourierClock clock;
    private final int cycleLength;
    private int tableRow = -1;
    /** The table's values in {@link #regressors} apply from this time up to {@link #tableEndTime}. */
    private double tableStartTime = Double.POSITIVE_INFINITY;

    private double tableEndTime;

    DesignReader(Design design) {
        this.design = design;
        List<FourierTerms.Term> terms = design.fourier().listTerms();
        List<List<FourierTerms.Term>> runs = new ArrayList<>();
        for (FourierTerms.Term term : terms) {
            if (runs.isEmpty() || runs.getLast().getFirst().period() != term.period()) {
                runs.add(new ArrayList<>());
            }
            runs.getLast().add(term);
        }
        seasons = runs.stream().map(FourierValues::new).toArray(FourierValues[]::new);
        regressors = new double[design.getColumnCount() + terms.size()];
        clock = new FourierClock(design);
        cycleLength = design.fourier().findCycleLength();
    }

    /** See {@link FourierTerms#findCycleLength}. */
    int getCycleLength() {
        return cycleLength;
    }

    /** Returns the regressors of a row of a regression series. The array is valid until the next call. */
    double[] readRegressors(SeriesRows rows, int row) {
        readColumns(rows, row);
        if (seasons.length > 0) {
            readFourierTerms(clock.computePosition((long) rows.columns().get(Design.TIME_COLUMN)[row]));
        }
        return regressors;
    }

    /** As {@link #readRegressors}, but the Fourier terms in the array are not valid. */
    double[] readColumns(SeriesRows rows, int row) {
        updateColumns(rows, row);
        return regressors;
    }

    /** As {@link #readColumns}. Returns false if a table's values are those of the previous call. */
    @CanIgnoreReturnValue
    boolean updateColumns(SeriesRows rows, int row) {
        for (int column = 0; column < design.storedColumnCount(); column++) {
            regressors[column] = rows.columns().get(Design.FIRST_STORED_COLUMN + column)[row];
        }
        RegressorTable table = design.table();
        if (table != null) {
            double time = rows.columns().get(Design.TIME_COLUMN)[row];
            if (time >= tableStartTime && time < tableEndTime) {
                return false;
            }
            tableRow = table.findRow(time, tableRow);
            table.copyValues(tableRow, time, regressors);
            tableStartTime = time;
            tableEndTime = table.getChangeTime(tableRow, time);
        }
        return true;
    }

    /** Returns the phase of each of {@code rows}. {@link #getCycleLength} must be positive. */
    int[] computePhases(SeriesRows rows) {
        int[] phases = new int[rows.getRowCount()];
        if (phases.length > 0) {
            clock.computePhases(rows.columns().get(Design.TIME_COLUMN), 0, 1, phases.length, cycleLength, phases);
        }
        return phases;
    }

    double[] copyFourierTerms(long position) {
        readFourierTerms(position);
        return Arrays.copyOfRange(regressors, design.getColumnCount(), regressors.length);
    }

    /** Returns the sum of the Fourier terms at {@code position} times the last {@code coefficients}. */
    double combineFourierTerms(double[] coefficients, long position) {
        readFourierTerms(position);
        return combineRegressors(coefficients, design.getColumnCount(), regressors.length);
    }

    /** Returns the sum of {@code coefficients} times the regressors that were read last, for the indexes from {@code start} up to {@code end}. */
    double combineRegressors(double[] coefficients, int start, int end) {
        double sum = 0;
        for (int i = start; i < end; i++) {
            sum += coefficients[i] * regressors[i];
        }
        return sum;
    }

    private void readFourierTerms(long position) {
        int index = design.getColumnCount();
        for (FourierValues season : seasons) {
            double[] values = season.getValues(position);
            System.arraycopy(values, 0, regressors, index, values.length);
            index += values.length;
        }
    }
}
