package io.arimadb.cli.load;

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

    private final Map<List<String>, List<Entry>> entriesBySeries = new LinkedHashMap<>();

    /** Keeps {@link #NEIGHBOR_COUNT} entries at each end of a run of rows that are not deferred. */
    void addEntry(List<String> series, Entry entry) {
        List<Entry> entries = entriesBySeries.computeIfAbsent(series, _ -> new ArrayList<>());
        entries.add(entry);
        int runLength = 0;
        while (runLength < entries.size() && entries.get(entries.size() - 1 - runLength).row == null) {
            runLength++;
        }
        if (runLength > 2 * NEIGHBOR_COUNT) {
            entries.remove(entries.size() - 1 - NEIGHBOR_COUNT);
        }
    }

    /** Continues with the next part of the file. */
    void append(DeferredRows next) {
        next.entriesBySeries.forEach((series, entries) -> entries.forEach(entry -> addEntry(series, entry)));
    }

    /** Returns the entries of each series. */
    Collection<List<Entry>> getSeries() {
        return entriesBySeries.values();
    }

    void clear() {
        entriesBySeries.clear();
    }
}
