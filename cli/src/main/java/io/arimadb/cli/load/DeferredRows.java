package io.arimadb.cli.load;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.arimadb.expression.type.DateTimes;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@linkplain DeferredRow deferred rows} of each series in file order, between the keys of their adjacent rows. */
final class DeferredRows {
    /** Two rows on one side of a deferred row give an interval that does not depend on it. */
    static final int NEIGHBOR_COUNT = 2;

    /** A row of a series. If it is deferred, {@code key} is only approximate. */
    record Entry(long key, @Nullable DeferredRow row) {
        static Entry of(DeferredRow row, ZoneId zone) {
            return new Entry(
                    DateTimes.toEpochMicros(row.localTime().atZone(zone).toInstant()), row);
        }
    }

    private final Map<List<String>, Series> seriesByIds = new LinkedHashMap<>();
    private Series lastSeries = new Series(List.of());

    /** The rows of one part, in order. */
    static final class Log {
        private final List<List<String>> seriesIds = new ArrayList<>();
        private final List<@Nullable DeferredRow> rows = new ArrayList<>();
        private long[] keys = {};

        void addRow(List<String> ids, long key, @Nullable DeferredRow row) {
            keys = Longs.ensureCapacity(keys, rows.size() + 1, rows.size());
            keys[rows.size()] = key;
            rows.add(row);
            seriesIds.add(ids);
        }
    }

    /** Continues with the next part of the file. Of a series' run of rows that are not deferred, it keeps {@link #NEIGHBOR_COUNT} at each end. */
    void append(Log log) {
        for (int index = 0; index < log.rows.size(); index++) {
            findSeries(log.seriesIds.get(index)).addRow(log.keys[index], log.rows.get(index));
        }
    }

    /** Returns the entries of each series. Call it after the last part. */
    Collection<List<Entry>> getSeries() {
        return seriesByIds.values().stream().map(Series::finishRun).toList();
    }

    void clear() {
        seriesByIds.clear();
        lastSeries = new Series(List.of());
    }

    /** One thread runs this for every row, so it first tries the series that followed the last one before. */
    private Series findSeries(List<String> ids) {
        if (lastSeries.successor == null || !lastSeries.successor.ids.equals(ids)) {
            lastSeries.successor = seriesByIds.computeIfAbsent(ids, Series::new);
        }
        lastSeries = requireNonNull(lastSeries.successor);
        return lastSeries;
    }

    private static final class Series {
        private final List<String> ids;
        private final List<Entry> entries = new ArrayList<>();

        /** The latest keys of the current run, by their position in it modulo the array's length. */
        private final long[] latestKeys = new long[NEIGHBOR_COUNT];

        private long runLength;
        private @Nullable Series successor;

        Series(List<String> ids) {
            this.ids = ids;
        }

        void addRow(long key, @Nullable DeferredRow row) {
            if (row != null) {
                finishRun().add(new Entry(key, row));
                return;
            }
            if (runLength < NEIGHBOR_COUNT) {
                entries.add(new Entry(key, null));
            }
            latestKeys[(int) (runLength++ % NEIGHBOR_COUNT)] = key;
        }

        List<Entry> finishRun() {
            for (long position = Math.max(NEIGHBOR_COUNT, runLength - NEIGHBOR_COUNT);
                    position < runLength;
                    position++) {
                entries.add(new Entry(latestKeys[(int) (position % NEIGHBOR_COUNT)], null));
            }
            runLength = 0;
            return entries;
        }
    }
}
