package io.arimadb.coordinator.series;

import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The storage keys of whole series. */
final class SeriesKeys {
    private SeriesKeys() {}

    /** Returns ascending ranges, each in one partition, with all keys that {@code ordinals} have in the blocks of {@code table}. */
    static List<KeyRange> listRanges(TableSnapshot table, Collection<Integer> ordinals) {
        KeyCodec codec = table.schema().getKeyCodec();
        KeyRangeSet partitions = new KeyRangeSet(table.getBlocks().stream()
                .map(BlockEntry::keyRange)
                .map(keys -> new KeyRange(codec.getPartition(keys.firstKey()), codec.getPartition(keys.lastKey())))
                .distinct()
                .toList());
        List<KeyRange> runs = new KeyRangeSet(ordinals.stream()
                        .map(ordinal -> new KeyRange(ordinal, ordinal))
                        .toList())
                .ranges();
        List<KeyRange> ranges = new ArrayList<>();
        for (KeyRange span : partitions.ranges()) {
            for (long partition = span.firstKey(); partition <= span.lastKey(); partition++) {
                for (KeyRange run : runs) {
                    ranges.add(codec.getPartitionKeys(partition, (int) run.firstKey(), (int) run.lastKey()));
                }
            }
        }
        return ranges;
    }
}
