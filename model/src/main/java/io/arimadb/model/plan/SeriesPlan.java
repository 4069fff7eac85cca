package io.arimadb.model.plan;

import static io.arimadb.model.readings.SeriesColumns.formatCount;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Arguments;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FittedModel;
import io.arimadb.model.draw.DrawnGaps;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GridStatistics;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.gaps.SpacingRuns;
import io.arimadb.model.grid.GridInference;
import io.arimadb.model.grid.KeySample;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.TimeGrid;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of a series lie on its time grid, and what a fit sees of them. The sequential and the distributed fit
 * share these decisions.
 *
 * @param statistics with the filled count of {@code fill}
 * @param warning names the gaps and the rows off the grid; empty if there are none
 * @param version that of the {@code GridOptions}
 * @param merged null unless the keys are the positions of a merged series
 */
public record SeriesPlan(
        TimeGrid grid,
        GridStatistics statistics,
        OnGap onGap,
        GapFill fill,
        SeriesColumns columns,
        String warning,
        EstimatorVersion version,
        @Nullable MergedRows merged) {
    /** Fewer equal spacings in succession are common among random gaps. */
    static final int MIN_SPACINGS_OF_INTERVAL_CHANGE = 5;

    /**
     * Infers the grid and applies the gap policy, or throws {@code INVALID_SERIES}.
     *
     * @param modelGrid the grid of a model that is applied to the rows; its interval and zone override theirs
     * @param scanner describes all rows on a grid; not called if they count as consecutive
     */
    public static SeriesPlan create(
            ReadingStatistics rows,
            KeySample.Reader keyReader,
            RowOptions options,
            SeriesColumns tableColumns,
            @Nullable TimeGrid modelGrid,
            BiFunction<TimeGrid, GapFill, GridStatistics> scanner) {
        OnGap onGap = options.onGap();
        EstimatorVersion version = options.grid().version();
        SeriesColumns columns = tableColumns.withZone(options.grid().getZoneOrUtc());
        TimeGrid grid = new GridInference(rows, keyReader, columns, options.grid(), onGap).inferGrid(modelGrid);
        if (onGap == OnGap.CONSECUTIVE || grid.kind() == TimeGrid.Kind.NONE || rows.keyCount() == 0) {
            boolean irregular = onGap != OnGap.CONSECUTIVE && rows.keyCount() > 1;
            String defect = "the times have no regular interval (the median spacing is %s)"
                    .formatted(columns.formatDistance(grid.step()));
            if (irregular && (onGap == OnGap.ERROR || onGap == OnGap.INTERPOLATE)) {
                throw createException(defect
                        + "; average the rows into intervals, or set on_gap => 'consecutive' to fit them as they are");
            }
            String warning = irregular ? defect + ", so the rows count as consecutive" : "";
            return new SeriesPlan(
                    grid, GridStatistics.createComplete(rows), onGap, GapFill.NONE, columns, warning, version, null);
        }
        GapFill fill = options.fill().withReadingCount(rows.keyCount());
        GridStatistics statistics = scanner.apply(grid, fill);
        String warning = describeDefects(grid, statistics, columns);
        if (onGap == OnGap.ERROR && statistics.missingCount() > 0) {
            throw createException(warning + "; set on_gap => 'likelihood'");
        }
        if (statistics.filledCount() <= statistics.readingCount()) {
            return new SeriesPlan(grid, statistics, onGap, fill, columns, warning, version, null);
        }
        String advice = "narrow time_from and time_to, or set on_gap => 'consecutive' if nothing is missing";
        if (onGap == OnGap.LIKELIHOOD) {
            return new SeriesPlan(
                    grid,
                    statistics,
                    onGap,
                    fill,
                    columns,
                    warning + "; most readings are missing; " + advice,
                    version,
                    null);
        }
        if (onGap == OnGap.INTERPOLATE || !fill.seasons().periods().isEmpty()) {
            throw createException(warning + "; at most half of a series can be filled, so " + advice);
        }
        return new SeriesPlan(
                grid,
                scanner.apply(grid, GapFill.NONE),
                onGap,
                GapFill.NONE,
                columns,
                warning + "; most readings are missing, so the estimation joins the rows across the gaps; " + advice,
                version,
                null);
    }

    /** A list of gaps needs no summary of them, only the reason why there can be none. Returns an empty text otherwise. */
    public String getGapListWarning() {
        return grid.kind() == TimeGrid.Kind.NONE ? warning : "";
    }

    /** Returns the time after which a forecast starts. Rows that count as consecutive can end on a weekend, which precedes Monday's times. */
    public long getOriginKey() {
        long key = statistics.last().key();
        if (onGap != OnGap.CONSECUTIVE || !grid.isDistant(key, grid.getIndex(key))) {
            return key;
        }
        return grid.getKey(grid.findIndexAfter(key) - 1);
    }

    /** Returns the grid whose interval a row stands for. That of a merged series is its series', if they share one. */
    public TimeGrid getCalendar() {
        return merged != null && merged.calendar() != null ? merged.calendar() : grid;
    }

    /** Returns the number of rows that a mask tells from the readings. */
    public long getMaskedRowCount() {
        return onGap == OnGap.LIKELIHOOD ? statistics.filledCount() : 0;
    }

    public long getDrawnRowCount() {
        return onGap == OnGap.DRAW ? statistics.filledCount() : 0;
    }

    /** Returns {@code model}, which was estimated on this plan's rows, with the row count that its fit reports. */
    public FittedModel adjustRowCount(FittedModel model) {
        if (onGap == OnGap.LIKELIHOOD || onGap == OnGap.INTERPOLATE || statistics.filledCount() == 0) {
            return model;
        }
        Arguments.checkRowCount(
                "order " + model.order(),
                statistics.readingCount(),
                model.order().getConditioningRowCount() + (long) model.getParameterCount());
        return onGap == OnGap.BRIDGE
                ? model.withRowCount(statistics.readingCount())
                : DrawnGaps.discountRows(
                        model, statistics.readingCount(), statistics.gaps().count());
    }

    private static String describeDefects(TimeGrid grid, GridStatistics statistics, SeriesColumns columns) {
        List<String> defects = new ArrayList<>();
        String interval = columns.formatInterval(grid);
        SpacingRuns.Run run = statistics.runs().longest();
        if (run.length() + 1 >= MIN_SPACINGS_OF_INTERVAL_CHANGE) {
            defects.add(
                    "the interval changes: it is mostly %s, but %s from %s to %s (fit one part with time_from and time_to)"
                            .formatted(
                                    interval,
                                    columns.formatDistance(run.spacing()),
                                    columns.formatKey(run.startKey()),
                                    columns.formatKey(run.startKey() + (run.length() + 1) * run.spacing())));
        }
        if (statistics.offGridRows().count() > 0) {
            defects.add("time %s is off the interval of %s (%s in all: %s moved to the nearest interval, %s left out)"
                    .formatted(
                            columns.formatKey(statistics.offGridRows().firstKey()),
                            interval,
                            formatCount(statistics.offGridRows().count(), "row"),
                            statistics.offGridRows().count() - statistics.getOmittedCount(),
                            statistics.getOmittedCount()));
        }
        if (statistics.missingCount() > 0) {
            defects.add("gap after time %s (%s and %s in all, at the interval of %s; arima_gaps lists them)"
                    .formatted(
                            columns.formatKey(statistics.gaps().firstKey()),
                            formatCount(statistics.gaps().count(), "gap"),
                            formatCount(statistics.missingCount(), "missing reading"),
                            interval));
        }
        return String.join("; ", defects);
    }

    private static ArimadbException createException(String message) {
        return new ArimadbException(ErrorCode.INVALID_SERIES, message);
    }
}
