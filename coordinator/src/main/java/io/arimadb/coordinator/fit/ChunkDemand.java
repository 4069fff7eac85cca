package io.arimadb.coordinator.fit;

import static java.util.stream.Collectors.groupingBy;

import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TimeRange;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Estimates the workers' memory that a search's chunks take, from the catalog alone. A clustered block is one chunk. The
 * blocks of other tables span more keys, which only raises the estimate. Not thread-safe.
 */
final class ChunkDemand {
    private final TableSnapshot snapshot;
    private final String valueColumn;
    private final KeyRangeSet selectedKeys;
    private final long rowCount;

    /** The queue asks after every change of the catalog, and a comparison reads the change log and the manifest. */
    private Comparison lastComparison = new Comparison(-1, KeyRangeSet.ALL, 0);

    private record Comparison(long version, KeyRangeSet selectedKeys, long absentRowCount) {}

    private record ColumnId(long tableId, String name) {}

    ChunkDemand(TableSnapshot snapshot, String valueColumn, TimeRange timeRange) {
        this.snapshot = snapshot;
        this.valueColumn = valueColumn;
        selectedKeys = snapshot.schema().getKeyCodec().coverTimes(List.of(timeRange));
        rowCount = countRows(_ -> true);
    }

    long getTableId() {
        return snapshot.id();
    }

    long getRowCount() {
        return rowCount;
    }

    /** Returns whether all of {@code demands} fit in {@code memoryBytes}. A chunk that they share counts once. */
    static boolean fitInMemory(Collection<ChunkDemand> demands, long memoryBytes) {
        long maxRowCount = memoryBytes / Double.BYTES;
        if (demands.stream().mapToLong(ChunkDemand::getRowCount).sum() <= maxRowCount) {
            return true;
        }
        Collection<List<ChunkDemand>> columns = demands.stream()
                .collect(groupingBy(demand -> new ColumnId(demand.getTableId(), demand.valueColumn)))
                .values();
        return columns.stream().mapToLong(ChunkDemand::countDistinctRows).sum() <= maxRowCount;
    }

    /** Counts one column's rows: those of its oldest version, and for each later one those of the chunks that differ. */
    private static long countDistinctRows(List<ChunkDemand> demands) {
        List<ChunkDemand> sorted = demands.stream()
                .sorted(Comparator.comparingLong(demand -> demand.snapshot.version()))
                .toList();
        long rowCount = sorted.getFirst().rowCount;
        for (int index = 1; index < sorted.size(); index++) {
            rowCount += sorted.get(index).countRowsAbsentFrom(sorted.get(index - 1));
        }
        return rowCount;
    }

    private long countRowsAbsentFrom(ChunkDemand older) {
        long version = older.snapshot.version();
        if (lastComparison.version != version || !lastComparison.selectedKeys.equals(older.selectedKeys)) {
            KeyRangeSet changedKeys = snapshot.getRowRangesChangedSince(version);
            lastComparison = new Comparison(
                    version,
                    older.selectedKeys,
                    countRows(keys -> changedKeys.overlaps(keys) || !older.selectedKeys.overlaps(keys)));
        }
        return lastComparison.absentRowCount;
    }

    /** Counts the rows of the blocks that the search reads, and whose keys match {@code filter}. */
    private long countRows(Predicate<KeyRange> filter) {
        return snapshot.getBlocks().stream()
                .filter(block -> selectedKeys.overlaps(block.keyRange()) && filter.test(block.keyRange()))
                .mapToLong(BlockEntry::rowCount)
                .sum();
    }
}
