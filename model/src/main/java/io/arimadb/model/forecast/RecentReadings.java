package io.arimadb.model.forecast;

import io.arimadb.model.FittedModel;
import io.arimadb.model.readings.GapFill;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.readings.TimedSeries;
import java.util.Arrays;

/**
 * The last readings before a forecast origin, on the time grid.
 *
 * @param values NaN where a reading is missing
 * @param startsSeries whether no reading precedes them
 */
record RecentReadings(double[] values, boolean startsSeries) {
    private static final int MAX_LENGTH = 1 << 20;

    /** The last 10,000 rows of a weekly model of half hours are filtered at full rank, however many are missing. */
    private static final long OPERATION_COUNT = 1L << 31;

    /** Reads up to {@code readingCount} readings before {@code endRowIndex}; fewer if their gaps are very long. */
    static RecentReadings read(TimedSeries series, long endRowIndex, int readingCount, int period) {
        int count = (int) Math.min(readingCount, endRowIndex);
        double[] values = series.getValues().readValues(endRowIndex - count, count);
        if (!series.hasGaps() || count == 0) {
            return new RecentReadings(values, count == endRowIndex);
        }
        long[] keys = series.readKeys(endRowIndex - count, count);
        TimeGrid grid = series.getPlan().grid();
        GapFill fill = GapFill.createMarking(period);
        int start = count - 1;
        for (long length = 1; start > 0 && length < MAX_LENGTH; start--) {
            length += 1 + fill.getLength(grid.countMissing(keys[start - 1], keys[start]));
        }
        Readings readings = new Readings(
                Arrays.copyOfRange(keys, start, count), Arrays.copyOfRange(values, start, count), count - start);
        return new RecentReadings(fill.fillGaps(readings, grid).values(), count - start == endRowIndex);
    }

    /** Reads as many readings as the forecasts of {@code model} and their intervals depend on. */
    static RecentReadings readForModel(TimedSeries series, long endRowIndex, FittedModel model) {
        return read(series, endRowIndex, countReadings(model), Forecaster.getPeriod(model));
    }

    /** Covers the keys and values of the rows of {@link #readForModel}, and as much again for the readings. */
    static long estimateBytes(TimedSeries series, FittedModel model) {
        long missingCount = Math.min(MAX_LENGTH, series.getPlan().statistics().missingCount());
        return 4L * Double.BYTES * Math.min(MAX_LENGTH, countReadings(model) + missingCount);
    }

    private static int countReadings(FittedModel model) {
        return ModelEquation.of(model).computeWarmUpLength() + ResidualWindow.getCapacity(model);
    }

    boolean hasGaps() {
        return Arrays.stream(values).anyMatch(Double::isNaN);
    }

    /** Returns a filter that is positioned after these readings, and their last residuals. */
    ForecastOrigin filterValues(FittedModel model) {
        ForecastState.checkRowCount(model, values.length);
        ModelEquation equation = ModelEquation.of(model);
        KalmanFilter filter = KalmanFilter.condition(
                equation, values, !startsSeries && equation.computeWarmUpLength() == ModelEquation.MAX_WARM_UP_LENGTH);
        ResidualWindow residuals = new ResidualWindow(model);
        for (int row = model.order().getConditioningRowCount(); row < values.length; row++) {
            filter.limitWork(OPERATION_COUNT, values.length - row);
            residuals.addResidual(filter.consumeValue(values[row]));
        }
        return new ForecastOrigin(filter, residuals);
    }
}
