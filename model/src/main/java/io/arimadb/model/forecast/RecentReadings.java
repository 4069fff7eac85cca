package io.arimadb.model.forecast;

import io.arimadb.model.FittedModel;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GapLayout;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.StatisticKey;
import java.util.Arrays;
import java.util.function.Function;

/**
 * The last readings before a forecast origin, on the time grid.
 *
 * @param values NaN where a reading is missing
 * @param startsSeries whether no reading precedes them
 */
record RecentReadings(double[] values, boolean startsSeries) {
    private static final int MAX_LENGTH = 1 << 20;
    private static final int SHORT_READING_COUNT = 1 << 13;

    /** The last 10,000 rows of a weekly model of half hours are filtered at full rank, however many are missing. */
    private static final long OPERATION_COUNT = 1L << 31;

    /** What may remain, at the origin, of the errors that this limit causes in the first rows. */
    private static final double MAX_DECAY = 1e-3;

    /** The readings without their gaps' rows. The arrays are never changed. */
    private record Tail(KeyRuns keys, double[] values, boolean startsSeries) {
        RecentReadings markGaps(TimeGrid grid, int period) {
            GapLayout layout = new GapLayout(keys, grid, GapFill.createMarking(period), null);
            double[] marked = Arrays.copyOf(values, layout.getRowCount());
            layout.insertRows(marked);
            return new RecentReadings(marked, startsSeries);
        }
    }

    private record TailKey(int readingCount, TimeGrid grid, int period) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return (long) readingCount * (Double.BYTES + Long.BYTES + Integer.BYTES);
        }
    }

    /** Reads up to {@code readingCount} readings before {@code endRowIndex}; fewer if their gaps are very long. */
    static RecentReadings read(TimedSeries series, long endRowIndex, int readingCount, int period) {
        int count = (int) Math.min(readingCount, endRowIndex);
        return series.hasGaps() && count > 0
                ? readTail(series, endRowIndex, count, period)
                        .markGaps(series.getPlan().grid(), period)
                : new RecentReadings(series.getValues().readValues(endRowIndex - count, count), count == endRowIndex);
    }

    /** As {@link #readForModel} at the end of a series. If it has gaps, its fits share a short and a long read. */
    static RecentReadings readEnd(TimedSeries series, FittedModel model) {
        ChunkedSeries values = series.getValues();
        if (!series.hasGaps()) {
            return readForModel(series, values.getRowCount(), model);
        }
        int count = countReadings(model);
        int sharedCount = count <= SHORT_READING_COUNT
                ? SHORT_READING_COUNT
                : ModelEquation.MAX_WARM_UP_LENGTH + ResidualWindow.getCapacity(model);
        TailKey key = new TailKey(
                (int) Math.min(sharedCount, values.getRowCount()),
                series.getPlan().grid(),
                Forecaster.getPeriod(model));
        return values.memoize(
                        key, Tail.class, () -> readTail(series, values.getRowCount(), key.readingCount, key.period))
                .markGaps(key.grid, key.period)
                .keepLastReadings(count);
    }

    private static Tail readTail(TimedSeries series, long endRowIndex, int count, int period) {
        long[] keys = series.readKeys(endRowIndex - count, count);
        TimeGrid grid = series.getPlan().grid();
        GapFill fill = GapFill.createMarking(period);
        int start = count - 1;
        for (long length = 1; start > 0 && length < MAX_LENGTH; start--) {
            length += 1 + fill.getLength(grid.countMissing(keys[start - 1], keys[start]));
        }
        double[] values = series.getValues().readValues(endRowIndex - count + start, count - start);
        Readings readings = new Readings(Arrays.copyOfRange(keys, start, count), values, values.length);
        return new Tail(KeyRuns.of(readings), values, values.length == endRowIndex);
    }

    private RecentReadings keepLastReadings(int readingCount) {
        int start = findLastReadings(readingCount);
        return start == 0 ? this : new RecentReadings(Arrays.copyOfRange(values, start, values.length), false);
    }

    /** Returns the row of the first of the last {@code readingCount} readings, or 0. */
    private int findLastReadings(int readingCount) {
        int start = values.length;
        for (int count = 0; start > 0 && count < readingCount; ) {
            count += Double.isNaN(values[--start]) ? 0 : 1;
        }
        return start;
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

    /** Returns a filter that is positioned after the rows that {@code reader} gives of {@code series}, and their last residuals. */
    static ForecastOrigin filterRows(
            FittedModel model,
            TimedSeries series,
            Function<TimedSeries, RecentReadings> reader,
            boolean removesStuckResiduals) {
        RecentReadings rows = reader.apply(series);
        return rows.filterValues(
                model,
                series.getReadings().equals(series) ? rows.values : reader.apply(series.getReadings()).values,
                removesStuckResiduals);
    }

    private ForecastOrigin filterValues(FittedModel model, double[] readings, boolean removesStuckResiduals) {
        ModelEquation equation = ModelEquation.of(model);
        boolean dependsOnStart = startsSeries || equation.computeWarmUpLength() == ModelEquation.MAX_WARM_UP_LENGTH;
        SegmentFilter filter = new SegmentFilter(equation, dependsOnStart, Double.NaN);
        int capacity = ResidualWindow.getCapacity(model);
        int firstRow = findLongGap(
                GapRule.of(model.order()),
                findLastReadings(capacity + model.order().getConditioningRowCount()));
        int row = filter.skipRows(values, firstRow, findLastReadings(capacity));
        ResidualWindow residuals = new ResidualWindow(model, readings, row, removesStuckResiduals);
        long operationCount =
                equation.computeDecay(values.length - row) < MAX_DECAY ? OPERATION_COUNT : GapResiduals.OPERATION_COUNT;
        for (; row < values.length; row++) {
            filter.limitWork(operationCount, values.length - row);
            residuals.addResidual(readings[row], filter.consumeValue(values[row]));
        }
        return new ForecastOrigin(filter, residuals);
    }

    /** Returns a row from which the last gap before {@code endRow} that is long still is, or 0. No earlier row affects those after it. */
    private int findLongGap(GapRule rule, int endRow) {
        int row = endRow;
        for (int missingCount = 0; row > 0 && !rule.isLong(missingCount); ) {
            missingCount = Double.isNaN(values[--row]) ? missingCount + 1 : 0;
        }
        return row;
    }
}
