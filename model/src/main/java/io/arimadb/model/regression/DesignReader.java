package io.arimadb.model.regression;

import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.series.SeriesRows;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.List;

/** Computes the regressors of a {@link Design}, fastest for ascending times. Not thread-safe. */
final class DesignReader {
    /** The rows that are read from a chunk at once. */
    static final int TILE_ROW_COUNT = 2048;

    private static final long MICROS_PER_SECOND = 1_000_000;

    private final Design design;
    private final FourierValues[] seasons;
    private final double[] regressors;
    private final boolean needsOffset;
    private int tableRow = -1;

    /** The zone's offset, in intervals, from {@link #offsetStartKey} up to {@link #offsetEndKey}. */
    private long offset;

    private long offsetStartKey;
    private long offsetEndKey;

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
        // The indexes of other grids follow the local clock already.
        needsOffset = design.grid().isEquallySpaced();
    }

    /** Returns the regressors of a row of a regression series. The array is valid until the next call. */
    double[] readRegressors(SeriesRows rows, int row) {
        for (int column = 0; column < design.storedColumnCount(); column++) {
            regressors[column] = rows.columns().get(Design.FIRST_STORED_COLUMN + column)[row];
        }
        double time = rows.columns().get(Design.TIME_COLUMN)[row];
        RegressorTable table = design.table();
        if (table != null) {
            tableRow = table.findRow(time, tableRow);
            table.copyValues(tableRow, time, regressors);
        }
        long position = seasons.length == 0 ? 0 : computePosition((long) time);
        int index = design.getColumnCount();
        for (FourierValues season : seasons) {
            double[] values = season.getValues(position);
            System.arraycopy(values, 0, regressors, index, values.length);
            index += values.length;
        }
        return regressors;
    }

    /** Returns the sum of {@code coefficients} times the regressors of the last {@link #readRegressors}. */
    double combineRegressors(double[] coefficients) {
        double sum = 0;
        for (int i = 0; i < coefficients.length; i++) {
            sum += coefficients[i] * regressors[i];
        }
        return sum;
    }

    /** Returns the intervals since the start of 1970 on the local clock. */
    private long computePosition(long key) {
        TimeGrid grid = design.grid();
        long index = grid.getIndex(key);
        if (!needsOffset) {
            return index;
        }
        long gridKey = grid.getKey(index);
        if (gridKey < offsetStartKey || gridKey >= offsetEndKey) {
            ZoneOffsetTransition next = design.zone().getRules().nextTransition(TimeGrid.toInstant(gridKey));
            offset = Math.floorDiv(TimeGrid.toLocalKey(gridKey, design.zone()), grid.step()) - index;
            offsetStartKey = gridKey;
            offsetEndKey = next == null ? Long.MAX_VALUE : next.toEpochSecond() * MICROS_PER_SECOND;
        }
        return index + offset;
    }
}
