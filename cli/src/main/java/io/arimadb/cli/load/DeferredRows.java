package io.arimadb.cli.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import io.arimadb.cli.load.file.RowCodec;
import io.arimadb.expression.type.DateTimes;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain DeferredRow deferred rows} of each series in file order, between the keys of their adjacent rows. The heap holds a constant size for
 * each series. Its entries are a linked list in a {@link SpillBuffer}: each record has the offset of the previous one, a time, the length of its row,
 * a byte of flags and that row.
 */
final class DeferredRows implements AutoCloseable {
    /** Two rows on one side of a deferred row give an interval that does not depend on it. */
    static final int NEIGHBOR_COUNT = 2;

    /** A row of a series. If it is deferred, {@code key} is only approximate. */
    record Entry(long key, @Nullable DeferredRow row) {
        static Entry of(DeferredRow row, ZoneId zone) {
            return new Entry(
                    DateTimes.toEpochMicros(row.localTime().atZone(zone).toInstant()), row);
        }
    }

    private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES + 1;
    private static final long NO_RECORD = -1;
    private static final byte[] NO_ROW = {0};

    /** The time of a record is a local time with this flag, and otherwise the key of a row that is not deferred. */
    private static final int DEFERRED_FLAG = 1;

    private static final int REPEAT_FLAG = 2;
    private static final int READING_FLAG = 4;

    private final Map<List<String>, Series> seriesByIds = new LinkedHashMap<>();
    private final SpillBuffer records = new SpillBuffer();
    private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    private Series lastSeries = new Series(List.of());

    /** The rows of one part, in order. */
    static final class Log {
        private final List<List<String>> seriesIds = new ArrayList<>();
        private long[] times = {};

        /** For each deferred row, a byte of flags and then the serialized row. */
        private final List<byte[]> rows = new ArrayList<>();

        private final BitSet deferredIndexes = new BitSet();

        void addKey(List<String> ids, long key) {
            int index = seriesIds.size();
            times = Longs.ensureCapacity(times, index + 1, index);
            times[index] = key;
            seriesIds.add(index > 0 && ids.equals(seriesIds.getLast()) ? seriesIds.getLast() : ids);
        }

        void addRow(List<String> ids, DeferredRow row) {
            deferredIndexes.set(seriesIds.size());
            addKey(ids, DateTimes.toEpochMicros(row.localTime()));
            ByteArrayDataOutput output = ByteStreams.newDataOutput();
            output.writeByte(
                    DEFERRED_FLAG | (row.isRepeat() ? REPEAT_FLAG : 0) | (row.hasReading() ? READING_FLAG : 0));
            RowCodec.writeRow(row.row(), output);
            rows.add(output.toByteArray());
        }
    }

    /** Continues with the next part of the file. Of a series' run of rows that are not deferred, it keeps {@link #NEIGHBOR_COUNT} at each end. */
    void append(Log log) {
        Iterator<byte[]> rows = log.rows.iterator();
        for (int index = 0; index < log.seriesIds.size(); index++) {
            Series series = findSeries(log.seriesIds.get(index));
            if (log.deferredIndexes.get(index)) {
                series.addRow(log.times[index], rows.next());
            } else {
                series.addKey(log.times[index]);
            }
        }
    }

    /** Returns the entries of each series that has a deferred row, which are read during each iteration. Call it after the last part. */
    Iterable<List<Entry>> getSeries(ZoneId zone) {
        List<Series> deferredSeries = seriesByIds.values().stream()
                .filter(series -> series.lastOffset != NO_RECORD)
                .toList();
        deferredSeries.forEach(Series::finishRun);
        MemorySegment bytes = records.mapBytes();
        return Lists.transform(deferredSeries, series -> readEntries(bytes, series.lastOffset, zone));
    }

    @Override
    public void close() throws IOException {
        seriesByIds.clear();
        lastSeries = new Series(List.of());
        records.close();
    }

    private static List<Entry> readEntries(MemorySegment bytes, long lastOffset, ZoneId zone) {
        List<Entry> entries = new ArrayList<>();
        Map<Long, LocalDateTime> localTimes = new HashMap<>();
        for (long offset = lastOffset; offset != NO_RECORD; ) {
            ByteBuffer header = bytes.asSlice(offset, HEADER_BYTES).asByteBuffer();
            long rowOffset = offset + HEADER_BYTES;
            offset = header.getLong();
            long time = header.getLong();
            int rowLength = header.getInt();
            int flags = header.get();
            entries.add(
                    (flags & DEFERRED_FLAG) == 0
                            ? new Entry(time, null)
                            : Entry.of(
                                    new DeferredRow(
                                            () -> RowCodec.readRow(bytes.asSlice(rowOffset, rowLength)
                                                    .toArray(ValueLayout.JAVA_BYTE)),
                                            localTimes.computeIfAbsent(time, DateTimes::toLocalDateTime),
                                            (flags & REPEAT_FLAG) != 0,
                                            (flags & READING_FLAG) != 0),
                                    zone));
        }
        Collections.reverse(entries);
        return entries;
    }

    /** One thread runs this for every row, so it first tries the series that followed the last one before. */
    private Series findSeries(List<String> ids) {
        if (lastSeries.successor == null || !lastSeries.successor.ids.equals(ids)) {
            lastSeries.successor = seriesByIds.computeIfAbsent(ids, Series::new);
        }
        lastSeries = requireNonNull(lastSeries.successor);
        return lastSeries;
    }

    private final class Series {
        private final List<String> ids;

        /** The first keys of the current run, and then its latest ones by their position in it modulo {@link #NEIGHBOR_COUNT}. */
        private final long[] runKeys = new long[2 * NEIGHBOR_COUNT];

        private long runLength;
        private long lastOffset = NO_RECORD;
        private @Nullable Series successor;

        Series(List<String> ids) {
            this.ids = ids;
        }

        void addKey(long key) {
            runKeys[getKeyIndex(runLength++)] = key;
        }

        void addRow(long localTime, byte[] flagsAndRow) {
            finishRun();
            appendRecord(localTime, flagsAndRow);
        }

        void finishRun() {
            for (long position = 0; position < Math.min(runLength, NEIGHBOR_COUNT); position++) {
                appendRecord(runKeys[getKeyIndex(position)], NO_ROW);
            }
            for (long position = Math.max(NEIGHBOR_COUNT, runLength - NEIGHBOR_COUNT);
                    position < runLength;
                    position++) {
                appendRecord(runKeys[getKeyIndex(position)], NO_ROW);
            }
            runLength = 0;
        }

        private void appendRecord(long time, byte[] flagsAndRow) {
            header.clear().putLong(lastOffset).putLong(time).putInt(flagsAndRow.length - 1);
            lastOffset = records.getSize();
            records.appendBytes(header.array(), header.position());
            records.appendBytes(flagsAndRow, flagsAndRow.length);
        }

        private static int getKeyIndex(long position) {
            return (int) (position < NEIGHBOR_COUNT ? position : NEIGHBOR_COUNT + position % NEIGHBOR_COUNT);
        }
    }
}
