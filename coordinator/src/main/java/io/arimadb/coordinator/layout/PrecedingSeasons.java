package io.arimadb.coordinator.layout;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.arimadb.coordinator.pass.ChunkSequence;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GridStatistics;
import io.arimadb.model.grid.KeySample.Window;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.rpc.chunk.ChunkMessages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the season before each chunk that has a gap in its first season, for {@link GapRule#addSeasonalShape}. The filled rows
 * thus do not depend on the chunk size.
 */
record PrecedingSeasons(TimeGrid grid, GapFill fill) {
    private static final int MAX_READING_COUNT_PER_READ = 1 << 17;

    /** A reading's key and value, as arrays and as messages. */
    private static final int WORKING_BYTES_PER_READING = 64;

    private static final int ENTRY_BYTES = 128;

    private record CacheKey(TimeGrid grid, GapFill fill, int seasonCount) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return seasonCount * (ENTRY_BYTES + (fill.getPeriod() + 1L) * Double.BYTES);
        }
    }

    /**
     * Returns each season by the number of readings before its chunk.
     *
     * @param reader reads the chunks without filled rows, which {@code scans} describe
     */
    @SuppressWarnings("unchecked")
    Map<Long, ByteString> readLines(KeyReader reader, List<GridStatistics> scans, SeriesMemory memory) {
        List<Window> windows = listWindows(scans);
        ChunkSequence source = new ChunkSequence(
                Lists.transform(reader.parts(), SeriesPart::reference),
                Lists.transform(reader.parts(), SeriesPart::rowCount));
        long workingBytes =
                WORKING_BYTES_PER_READING * Math.min(MAX_READING_COUNT_PER_READ, (long) windows.size() * getLength());
        return (Map<Long, ByteString>) memory.getStatistic(
                new SeriesVersion(source.getDigest(), source.getChunks()),
                new CacheKey(grid, fill, windows.size()),
                () -> memory.callWithMemory(
                        "the seasons before missing readings", workingBytes, () -> readWindows(reader, windows)));
    }

    private int getLength() {
        return fill.getPeriod() + 1;
    }

    private List<Window> listWindows(List<GridStatistics> scans) {
        List<Window> windows = new ArrayList<>();
        long readingCount = 0;
        long lastKey = 0;
        for (GridStatistics scan : scans) {
            if (scan.readingCount() == 0) {
                continue;
            }
            if (readingCount > 0 && hasEarlyGap(lastKey, scan)) {
                int length = (int) Math.min(readingCount, getLength());
                windows.add(new Window(readingCount - length, length));
            }
            readingCount += scan.readingCount();
            lastKey = scan.last().key();
        }
        return windows;
    }

    private boolean hasEarlyGap(long previousKey, GridStatistics scan) {
        return grid.countMissing(previousKey, scan.firstKey()) > 0
                || (scan.gaps().count() > 0
                        && grid.getIndex(scan.gaps().firstKey()) - grid.getIndex(scan.firstKey()) < getLength());
    }

    private Map<Long, ByteString> readWindows(KeyReader reader, List<Window> windows) {
        Map<Long, ByteString> seasons = new HashMap<>();
        for (List<Window> batch : Lists.partition(windows, MAX_READING_COUNT_PER_READ / getLength())) {
            List<Readings> readings = reader.readReadings(batch);
            for (int i = 0; i < batch.size(); i++) {
                double[] lines =
                        fill.fillGaps(dropUnusedReadings(readings.get(i)), grid).values();
                seasons.put(
                        batch.get(i).firstIndex() + batch.get(i).length(),
                        ChunkMessages.encodeDoubles(
                                Arrays.copyOfRange(lines, Math.max(0, lines.length - getLength()), lines.length)));
            }
        }
        return seasons;
    }

    /** Keeps the readings that span one season with their gaps, since all of them could span thousands. */
    private Readings dropUnusedReadings(Readings readings) {
        long[] keys = readings.keys();
        int start = keys.length - 1;
        for (long rowCount = 1; start > 0 && rowCount < getLength(); start--) {
            rowCount += 1 + fill.getLength(grid.countMissing(keys[start - 1], keys[start]));
        }
        return new Readings(
                Arrays.copyOfRange(keys, start, keys.length),
                Arrays.copyOfRange(readings.values(), start, keys.length),
                keys.length - start);
    }
}
