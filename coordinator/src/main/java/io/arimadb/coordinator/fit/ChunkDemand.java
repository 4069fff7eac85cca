package io.arimadb.coordinator.fit;

import static java.util.stream.Collectors.groupingBy;

import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.KeyRange;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Estimates the workers' memory that a search's chunks take. It reads only the catalog, and so assumes that a table's
 * rows are evenly spread over its keys. Not thread-safe.
 */
final class ChunkDemand {
    private final TableSnapshot snapshot;
    private final String valueColumn;
    private final long rowCount;
    private final KeyRange extent;
    private final int chunkRows;

    /** The queue asks after every change of the catalog, and a comparison reads the change log. */
    private long comparedVersion = -1;

    private double changedRowCount;

    private record ColumnId(long tableId, String name) {}

    /**
     * @param rowCount the rows of the blocks that overlap the search's time range
     * @param extent covers the keys of those blocks
     * @param chunkRows the most rows in a chunk
     */
    ChunkDemand(TableSnapshot snapshot, String valueColumn, long rowCount, KeyRange extent, int chunkRows) {
        this.snapshot = snapshot;
        this.valueColumn = valueColumn;
        this.rowCount = rowCount;
        this.extent = extent;
        this.chunkRows = chunkRows;
    }

    static ChunkDemand create(TableSnapshot snapshot, String valueColumn, KeyRange keyRange, int chunkRows) {
        List<BlockEntry> blocks = snapshot.getBlocks().stream()
                .filter(block -> block.keyRange().overlaps(keyRange))
                .toList();
        return new ChunkDemand(
                snapshot,
                valueColumn,
                blocks.stream().mapToLong(BlockEntry::rowCount).sum(),
                blocks.stream().map(BlockEntry::keyRange).reduce(KeyRange::span).orElse(keyRange),
                chunkRows);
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
        return demands.stream().mapToLong(ChunkDemand::getRowCount).sum() <= maxRowCount
                || demands.stream()
                                .collect(groupingBy(demand -> new ColumnId(demand.snapshot.id(), demand.valueColumn)))
                                .values()
                                .stream()
                                .mapToLong(ChunkDemand::countDistinctRows)
                                .sum()
                        <= maxRowCount;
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

    /** Each changed range also replaces the unchanged rows of the chunks in which it starts and ends. */
    private long countRowsAbsentFrom(ChunkDemand older) {
        double rowsPerKey = rowCount / extent.countKeys();
        double sharedKeyCount =
                extent.intersect(older.extent).map(KeyRange::countKeys).orElse(0.0);
        if (comparedVersion != older.snapshot.version()) {
            comparedVersion = older.snapshot.version();
            changedRowCount = snapshot.getRowRangesChangedSince(older.snapshot.version()).intersect(extent).stream()
                    .mapToDouble(range -> range.countKeys() * rowsPerKey + chunkRows)
                    .sum();
        }
        return (long) Math.min(rowCount, changedRowCount + (extent.countKeys() - sharedKeyCount) * rowsPerKey);
    }
}
