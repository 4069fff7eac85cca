package io.arimadb.model.forecast;

import io.arimadb.model.series.RowRange;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import org.apache.commons.numbers.core.DD;

/** Estimates missing values from the readings on both sides, as R's {@code KalmanSmooth} does. It keeps no history of the filter. */
final class GapSmoother {
    /** A longer gap is not filled, and separates independent segments. No gap of this length is shortened in a series' marked rows. */
    static final int MAX_GAP_LENGTH = 1 << 13;

    private final ModelEquation equation;
    private final double[] values;
    private final RowRange rows;
    private final long seriesRowCount;
    private final MissingValues.Listener listener;

    /**
     * @param values NaN where a reading is missing. The last is a reading
     * @param rows those whose missing values {@code listener} gets. A value that the segment does not determine is NaN
     */
    GapSmoother(
            ModelEquation equation,
            double[] values,
            RowRange rows,
            long seriesRowCount,
            MissingValues.Listener listener) {
        this.equation = equation;
        this.values = values;
        this.rows = rows;
        this.seriesRowCount = seriesRowCount;
        this.listener = listener;
    }

    /** @param dependsOnStart whether the first segment needs the stationary start, as later ones do */
    void smoothValues(boolean dependsOnStart) {
        boolean isStationary = dependsOnStart;
        int start = 0;
        for (int row = 0, gapLength = 0; row < values.length; row++) {
            if (Double.isNaN(values[row])) {
                gapLength++;
                continue;
            }
            if (gapLength > MAX_GAP_LENGTH || gapLength == row) {
                smoothSegment(start, row - gapLength, isStationary);
                start = row;
                isStationary |= gapLength > MAX_GAP_LENGTH;
            }
            gapLength = 0;
        }
        smoothSegment(start, values.length, isStationary);
    }

    private void smoothSegment(int start, int end, boolean isStationary) {
        RowRange segmentRows = rows.intersect(start, end, 0);
        BitSet unknownRows = new BitSet();
        for (int row = (int) segmentRows.firstRowIndex(); row < segmentRows.endRowIndex(); row++) {
            if (Double.isNaN(values[row])) {
                unknownRows.set(row);
            }
        }
        if (unknownRows.isEmpty()) {
            return;
        }
        Optional<DD[]> stationaryRow = isStationary ? equation.computeStationaryRow() : Optional.empty();
        int lagCount = stationaryRow.isPresent()
                ? equation.order().getDifferencingLag()
                : equation.order().getConditioningRowCount();
        if (end - start > lagCount) {
            int lastMissingRow = unknownRows.length() - 1;
            MissingValues missingValues = new MissingValues(start, segmentRows, (row, mean, variance) -> {
                unknownRows.clear(row);
                listener.addEstimate(row, mean, variance);
            });
            double[] firstValues =
                    Arrays.copyOfRange(values, start, Math.min(end, start + lagCount + MAX_GAP_LENGTH + 1));
            KalmanFilter filter = KalmanFilter.startSegment(equation, firstValues, stationaryRow, missingValues);
            filter.reduceWork(GapResiduals.OPERATION_COUNT, seriesRowCount);
            for (int row = start + lagCount;
                    row < end && (row <= lastMissingRow || missingValues.hasPendingValues());
                    row++) {
                missingValues.setRow(row);
                filter.consumeValue(values[row]);
            }
            missingValues.finishValues();
        }
        unknownRows.stream().forEach(row -> listener.addEstimate(row, Double.NaN, Double.NaN));
    }
}
