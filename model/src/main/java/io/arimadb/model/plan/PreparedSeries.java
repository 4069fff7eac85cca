package io.arimadb.model.plan;

import io.arimadb.model.draw.GapSampler;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GapLayout;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.series.SeriesRows;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;

/**
 * The values of a whole series that a fit sees.
 *
 * @param keys for each value, its reading's time, or for a filled row the time of the reading that ends its gap
 */
public record PreparedSeries(long[] keys, SeriesRows rows, SeriesPlan plan) {
    /** As {@link #create(Readings, RowOptions, SeriesColumns)} for a table that has only integer keys and values. */
    public static PreparedSeries create(Readings readings, RowOptions options, LongFunction<String> keyFormatter) {
        return create(readings, options, new SeriesColumns(SeriesColumns.KeyType.INTEGER, keyFormatter, List.of()));
    }

    /** Applies all row options to a whole series, or throws {@code INVALID_SERIES}. */
    public static PreparedSeries create(Readings readings, RowOptions options, SeriesColumns columns) {
        return create(PlannedReadings.create(readings, options, columns));
    }

    /** Fills the gaps of {@code planned} as its plan says. */
    public static PreparedSeries create(PlannedReadings planned) {
        Readings kept = planned.readings();
        SeriesPlan plan = planned.plan();
        if (plan.getMaskedRowCount() > 0) {
            GapLayout layout = new GapLayout(KeyRuns.of(kept), plan.grid(), plan.fill(), null);
            return new PreparedSeries(
                    layout.createRowKeys().readKeys(0, layout.getRowCount()),
                    layout.insertMaskedRows(Arrays.copyOf(kept.values(), layout.getRowCount()), new double[0]),
                    plan);
        }
        Readings filled = plan.statistics().filledCount() == 0 ? kept : fillGaps(kept, plan);
        return filled.count() == filled.keys().length
                ? new PreparedSeries(filled.keys(), SeriesRows.of(filled.values()), plan)
                : new PreparedSeries(
                        Arrays.copyOf(filled.keys(), filled.count()),
                        SeriesRows.of(Arrays.copyOf(filled.values(), filled.count())),
                        plan);
    }

    private static Readings fillGaps(Readings readings, SeriesPlan plan) {
        return plan.fill().kind() == GapFill.Kind.DRAW
                ? new GapSampler(plan.grid(), plan.fill()).fillSeries(readings)
                : plan.fill().fillGaps(readings, plan.grid());
    }

    public double[] values() {
        return rows.values();
    }

    public long gapCount() {
        return plan.statistics().gaps().count();
    }
}
