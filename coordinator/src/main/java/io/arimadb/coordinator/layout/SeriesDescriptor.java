package io.arimadb.coordinator.layout;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.arimadb.model.Order;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.grid.GridOptions;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.SeriesMode;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TimeRange;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * Names a series: one column of a table against its time column, under some row options. In one snapshot of the table,
 * equal keys with a gap policy select the same values.
 *
 * @param onGap null for the default, which {@link #resolveFor} chooses
 * @param fill the rows that the gaps get, which {@link #resolveFor} takes from the policy and an order
 * @param regression gives the series the columns of a {@link RegressionSeries}
 */
public record SeriesDescriptor(
        String tableName,
        String valueColumn,
        TimeRange timeRange,
        OnDuplicate onDuplicate,
        @Nullable OnGap onGap,
        GapFill fill,
        GridOptions grid,
        @Nullable RegressionSpec regression,
        SeriesSelection selection) {

    public SeriesDescriptor(
            String tableName, String valueColumn, TimeRange timeRange, OnDuplicate onDuplicate, @Nullable OnGap onGap) {
        this(
                tableName,
                valueColumn,
                timeRange,
                onDuplicate,
                onGap,
                GapFill.NONE,
                GridOptions.NONE,
                null,
                SeriesSelection.NONE);
    }

    /** Names a whole column with the default options. */
    public static SeriesDescriptor of(String tableName, String valueColumn) {
        return new SeriesDescriptor(tableName, valueColumn, TimeRange.ALL, OnDuplicate.ERROR, null);
    }

    /** Returns the series that {@code order} is fitted on. */
    public SeriesDescriptor resolveFor(Order order) {
        OnGap policy = requireNonNullElse(onGap, OnGap.DEFAULT);
        return new SeriesDescriptor(
                tableName,
                valueColumn,
                timeRange,
                onDuplicate,
                policy,
                GapFill.of(selection.mode() == SeriesMode.POOL ? OnGap.LIKELIHOOD : policy, order),
                grid,
                regression,
                selection);
    }

    /** A policy that fills gaps also needs {@link #resolveFor}. */
    public SeriesDescriptor withOnGap(OnGap policy) {
        return new SeriesDescriptor(
                tableName, valueColumn, timeRange, onDuplicate, policy, GapFill.NONE, grid, regression, selection);
    }

    public SeriesDescriptor withGrid(GridOptions value) {
        return new SeriesDescriptor(
                tableName, valueColumn, timeRange, onDuplicate, onGap, fill, value, regression, selection);
    }

    public SeriesDescriptor withRegression(@Nullable RegressionSpec value) {
        return new SeriesDescriptor(
                tableName, valueColumn, timeRange, onDuplicate, onGap, fill, grid, value, selection);
    }

    /** Returns the clock of times of {@code timeType}. */
    public ZoneId getZone(ColumnType timeType) {
        return timeType == ColumnType.TIMESTAMPTZ ? grid.getZoneOrUtc() : ZoneOffset.UTC;
    }

    public SeriesDescriptor withLastTime(long lastTime) {
        return new SeriesDescriptor(
                tableName,
                valueColumn,
                timeRange.withLastTime(lastTime),
                onDuplicate,
                onGap,
                fill,
                grid,
                regression,
                selection);
    }

    public SeriesDescriptor withSelection(SeriesSelection value) {
        return new SeriesDescriptor(
                tableName, valueColumn, timeRange, onDuplicate, onGap, fill, grid, regression, value);
    }

    /** Returns the options that select the readings of one series, and fill no gap. */
    public RowOptions toReadingOptions() {
        return withOnGap(onGap == OnGap.CONSECUTIVE || onGap == OnGap.ERROR ? onGap : OnGap.IGNORE)
                .toRowOptions();
    }

    /** The gap policy must be resolved. */
    public RowOptions toRowOptions() {
        return new RowOptions(
                timeRange.firstTime(), timeRange.lastTime(), onDuplicate, requireNonNull(onGap), fill, grid);
    }
}
