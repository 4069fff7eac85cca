package io.arimadb.coordinator.table;

import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RankRange;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.block.BlockCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The rows that a scan reads.
 *
 * @param filters what the rows that have {@code keys} must pass too
 */
public record KeySelection(KeyRangeSet keys, List<ColumnFilter> filters) {
    /** Each range goes to the workers as a tombstone. Beyond this many, a scan reads more keys and filters their rows. */
    private static final int MAX_RANGE_COUNT = 1 << 15;

    /** Selects the rows of all series that lie in {@code times}. */
    public static KeySelection selectTimes(TableSchema schema, List<TimeRange> times) {
        KeyCodec codec = schema.getKeyCodec();
        return new KeySelection(
                codec.coverTimes(times),
                codec.isPacked() && !times.equals(List.of(TimeRange.ALL))
                        ? List.of(ColumnFilter.ofTimes(schema.timeColumnIndex(), times))
                        : List.of());
    }

    /** Selects the rows of the series with {@code ordinals}, which are disjoint and ascending, that lie in {@code times}. */
    public static KeySelection selectSeries(TableSnapshot table, List<RankRange> ordinals, List<TimeRange> times) {
        KeyCodec codec = table.schema().getKeyCodec();
        KeySelection allSeries = selectTimes(table.schema(), times);
        Optional<KeyRange> extent = table.getBlocks().stream()
                .flatMap(block -> allSeries.keys.intersect(block.keyRange()).stream())
                .reduce(KeyRange::span);
        if (extent.isEmpty() || ordinals.isEmpty()) {
            return new KeySelection(KeyRangeSet.EMPTY, List.of());
        }
        long partitionCount = codec.getPartition(extent.get().lastKey())
                - codec.getPartition(extent.get().firstKey())
                + 1;
        long seriesCount = ordinals.stream()
                .mapToLong(range -> range.lastRank() - range.firstRank() + 1)
                .sum();
        if (partitionCount * ordinals.size() + 2 * times.size() * seriesCount <= MAX_RANGE_COUNT) {
            return new KeySelection(encodeSeries(codec, ordinals, times, extent.get()), List.of());
        }
        List<ColumnFilter> filters = new ArrayList<>(allSeries.filters);
        if (partitionCount * ordinals.size() <= MAX_RANGE_COUNT) {
            return new KeySelection(encodeSeries(codec, ordinals, List.of(TimeRange.ALL), extent.get()), filters);
        }
        filters.add(new ColumnFilter(BlockCursor.ORDINAL_COLUMN, ordinals, false));
        return new KeySelection(allSeries.keys, filters);
    }

    private static KeyRangeSet encodeSeries(
            KeyCodec codec, List<RankRange> ordinals, List<TimeRange> times, KeyRange extent) {
        return new KeyRangeSet(ordinals.stream()
                .flatMap(range -> times.stream()
                        .map(time -> codec.encodeSeries((int) range.firstRank(), (int) range.lastRank(), time, extent)))
                .flatMap(List::stream)
                .toList());
    }
}
