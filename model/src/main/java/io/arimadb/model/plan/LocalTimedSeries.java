package io.arimadb.model.plan;

import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import java.util.Arrays;

/** A timed series in this process, as {@link LocalSeries} is a chunked one. */
public record LocalTimedSeries(PreparedSeries series, int chunkCount) implements TimedSeries {
    public static LocalTimedSeries of(Readings readings, SeriesColumns columns, int chunkCount) {
        RowOptions options = new RowOptions(Long.MIN_VALUE, Long.MAX_VALUE, OnDuplicate.ERROR, OnGap.IGNORE);
        return new LocalTimedSeries(PreparedSeries.create(readings, options, columns), chunkCount);
    }

    @Override
    public SeriesPlan getPlan() {
        return series.plan();
    }

    @Override
    public ChunkedSeries getValues() {
        return LocalSeries.of(series.values(), chunkCount);
    }

    @Override
    public long[] readKeys(long firstRowIndex, int count) {
        return Arrays.copyOfRange(series.keys(), (int) firstRowIndex, (int) firstRowIndex + count);
    }

    @Override
    public ChunkedSeries markGaps(int period) {
        Readings readings = new Readings(series.keys(), series.values(), series.keys().length);
        return LocalSeries.of(
                GapFill.createMarking(period)
                        .fillGaps(readings, series.plan().grid())
                        .values(),
                chunkCount);
    }
}
