package io.arimadb.model.plan;

import io.arimadb.model.gaps.GapLayout;
import io.arimadb.model.gaps.GridSelection;
import io.arimadb.model.gaps.GridStatistics;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.grid.KeySample;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.TimeGrid;
import org.jspecify.annotations.Nullable;

/** The readings of a whole series that its {@code plan} keeps: one for each grid time that has one. */
public record PlannedReadings(Readings readings, SeriesPlan plan) {
    /** Returns, for each reading, how many grid times it is after the first. The runs have the step 1. */
    public KeyRuns listPositions() {
        KeyRuns.Builder runs = new KeyRuns.Builder(1);
        int[] start = {0};
        long[] position = {0};
        if (plan.statistics().missingCount() > 0) {
            GapLayout.visitGaps(KeyRuns.of(readings), plan.grid(), null, (endIndex, missingCount) -> {
                runs.addRun(position[0], endIndex - start[0]);
                position[0] += endIndex - start[0] + missingCount;
                start[0] = endIndex;
            });
        }
        runs.addRun(position[0], readings.count() - start[0]);
        return runs.build();
    }

    /** Applies the row options and infers the grid, or throws {@code INVALID_SERIES}. */
    public static PlannedReadings create(Readings readings, RowOptions options, SeriesColumns columns) {
        return create(readings, options, columns, null);
    }

    /** @param modelGrid as in {@link SeriesPlan#create} */
    public static PlannedReadings create(
            Readings readings, RowOptions options, SeriesColumns columns, @Nullable TimeGrid modelGrid) {
        Readings.Selection selection = readings.select(options.firstKey(), options.lastKey(), options.onDuplicate());
        selection
                .statistics()
                .check(options.onDuplicate(), columns.withZone(options.grid().getZoneOrUtc()));
        Readings rows = selection.readings();
        KeySample.Reader keyReader = KeySample.Reader.ofKeys(rows.keys());
        SeriesPlan plan =
                SeriesPlan.create(selection.statistics(), keyReader, options, columns, modelGrid, (grid, fill) -> {
                    GridSelection onGrid =
                            new GridSelection(grid, null, null, options.grid().version());
                    return onGrid.isComplete(selection.statistics())
                            ? GridStatistics.createComplete(selection.statistics())
                            : onGrid.describeRows(KeyRuns.of(rows), row -> rows.values()[row], fill);
                });
        Readings kept = plan.statistics().getOmittedCount() == 0
                ? rows
                : new GridSelection(plan.grid(), null, null, plan.version()).selectReadings(rows);
        return new PlannedReadings(kept, plan);
    }
}
