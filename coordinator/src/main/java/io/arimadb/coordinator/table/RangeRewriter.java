package io.arimadb.coordinator.table;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.table.KeyCounts.Run;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns the runs of keys that one statement deletes into the ranges of its tombstones. Each run gets its own tombstone while the catalog
 * can hold them. Beyond that, a single tombstone covers runs that are close together, and the rows between them are written again.
 *
 * <p>A tombstone that spans several series also covers their future times in its partition, and so conflicts with the readings that keep
 * arriving. The statement's newest partition is therefore the last whose series are joined. Not thread-safe.
 */
final class RangeRewriter implements AutoCloseable {
    /** Up to at least this many runs, a statement gets one tombstone for each run. */
    private static final int MIN_EXACT_RUN_COUNT = 2048;
    /** A table of many series takes exact tombstones until it has this many, and leaves the rewrite to clustering. */
    private static final int MAX_TOMBSTONE_COUNT = 1 << 18;

    /** The limit while other transactions write the table. It delays the catalog by seconds, but a rewrite would never commit. */
    private static final int MAX_CONTENDED_TOMBSTONE_COUNT = 1 << 21;

    /** A deleted range in a statement, in its previews, and in the catalog. */
    private static final int HEAP_BYTES_PER_TOMBSTONE = 320;

    /** Clustering would rewrite a range that has a tombstone for this many rows anyway. */
    private static final int MAX_GAP_ROW_COUNT = 4096;
    /** With this many more tombstones than exact ones, a statement rewrites longer gaps too. */
    private static final int MANY_TOMBSTONES_COUNT = 1 << 15;

    /** Once a statement has very many tombstones, larger gaps are rewritten too, while one block still holds the gaps of this many runs. */
    private static final int MIN_REWRITTEN_RUN_COUNT = 32;

    private final WriteContext context;
    private final TableSnapshot table;
    private final KeyCodec codec;
    private final KeptRows keptRows;
    private final List<KeyRange> deletedRanges = new ArrayList<>();
    /** The runs that may still be joined, in ascending order. The number of rows before the first of each list is unknown. */
    private final List<List<Run>> pendingRuns = new ArrayList<>();

    /** {@code table} is the one of {@code view}. */
    RangeRewriter(WriteContext context, SnapshotView view, TableSnapshot table, KeyEncoder encoder) {
        this.context = context;
        this.table = table;
        codec = table.schema().getKeyCodec();
        keptRows = new KeptRows(context, view, table, encoder);
    }

    /** Deletes the result of {@link KeyCounts#findRuns}. The keys of successive calls ascend. */
    void deleteRuns(List<Run> runs) {
        if (runs.isEmpty()) {
            return;
        }
        pendingRuns.add(runs);
        long maxCount = getMaxExactRunCount();
        if (codec.isPacked() && countTombstones() > maxCount) {
            long partition = codec.getPartition(runs.getLast().keys().firstKey());
            deleteRunsUpTo(codec.getPartitionKeys(partition, 0, 0).firstKey(), maxCount);
            if (countTombstones() > maxCount) {
                pendingRuns.replaceAll(pending -> joinRuns(pending, MAX_GAP_ROW_COUNT, /* joinsSeries= */ false));
            }
        }
        if (countTombstones() > maxCount) {
            pendingRuns.forEach(pending -> deleteJoinedRuns(pending, maxCount));
            pendingRuns.clear();
        }
    }

    /** Deletes all rows in {@code range}. */
    void deleteRange(KeyRange range) {
        deletedRanges.add(range);
    }

    /** Writes {@code rows} again. They have all columns of the table, and keys that are deleted. */
    void keepRows(RowBatch rows) {
        keptRows.addRows(rows);
    }

    /** Call it after {@link #finishBlocks}. */
    KeyRangeSet getDeletedKeys() {
        return new KeyRangeSet(deletedRanges);
    }

    /**
     * Waits for the blocks with the rows that have a deleted key and must stay.
     *
     * @param isNearMemoryLimit whether the transaction needs few tombstones, so that runs with no row between them are joined across series
     */
    List<WrittenBlock> finishBlocks(boolean isNearMemoryLimit) {
        // Each series of a lookup table is one row, and has no future times.
        boolean joinsSeries = isNearMemoryLimit || !table.schema().hasTimeColumn();
        pendingRuns.forEach(runs -> addTombstones(joinsSeries ? joinRuns(runs, 0, /* joinsSeries= */ true) : runs));
        pendingRuns.clear();
        return keptRows.finishBlocks();
    }

    @Override
    public void close() {
        keptRows.close();
    }

    private long countTombstones() {
        return deletedRanges.size() + pendingRuns.stream().mapToLong(List::size).sum();
    }

    private long getMaxExactRunCount() {
        if (!table.schema().hasSeriesColumn()) {
            return MIN_EXACT_RUN_COUNT;
        }
        long maxCount = isContended()
                ? Math.clamp(
                        context.tables().getBudget().getMaxShareBytes() / HEAP_BYTES_PER_TOMBSTONE,
                        MAX_TOMBSTONE_COUNT,
                        MAX_CONTENDED_TOMBSTONE_COUNT)
                : MAX_TOMBSTONE_COUNT;
        return Math.max(MIN_EXACT_RUN_COUNT, maxCount - table.tombstones().size());
    }

    /** Returns whether another transaction has written the table since this statement's snapshot. */
    private boolean isContended() {
        return context.catalog()
                .getLocalState()
                .findTable(table.name(), table.id())
                .filter(latest -> table.id() != TableSnapshot.UNCOMMITTED_ID && latest.version() > table.version())
                .isPresent();
    }

    /** Joins and deletes the pending runs whose keys are below {@code endKey}. */
    private void deleteRunsUpTo(long endKey, long maxExactRunCount) {
        pendingRuns.replaceAll(runs -> {
            int count = KeyRange.findStartIndex(Lists.transform(runs, Run::keys), new KeyRange(endKey, endKey));
            deleteJoinedRuns(runs.subList(0, count), maxExactRunCount);
            return count == 0 ? runs : List.copyOf(runs.subList(count, runs.size()));
        });
        pendingRuns.removeIf(List::isEmpty);
    }

    private void deleteJoinedRuns(List<Run> runs, long maxExactRunCount) {
        List<Run> joined = joinRuns(runs, MAX_GAP_ROW_COUNT, /* joinsSeries= */ true);
        addTombstones(
                deletedRanges.size() + joined.size() <= maxExactRunCount + MANY_TOMBSTONES_COUNT
                        ? joined
                        : joinRuns(
                                joined,
                                keptRows.getBlockRowCount() / MIN_REWRITTEN_RUN_COUNT,
                                /* joinsSeries= */ true));
    }

    private void addTombstones(List<Run> runs) {
        runs.forEach(run -> deletedRanges.add(run.keys()));
    }

    /** Joins the neighbors that are at most {@code maxGapRowCount} rows apart, and has the rows between them written again. */
    private List<Run> joinRuns(List<Run> runs, long maxGapRowCount, boolean joinsSeries) {
        long maxRowCount = Math.min(maxGapRowCount, keptRows.getBlockRowCount());
        // A tombstone within one series covers no future time, so even two runs are worth joining.
        int minRunCount = joinsSeries ? MIN_REWRITTEN_RUN_COUNT : 2;
        List<Run> joined = new ArrayList<>();
        for (int startIndex = 0, endIndex = 1; startIndex < runs.size(); startIndex = endIndex++) {
            KeyRange first = runs.get(startIndex).keys();
            while (endIndex < runs.size()
                    && runs.get(endIndex).precedingRowCount() <= maxRowCount
                    && (joinsSeries
                            || !codec.crossesSeries(
                                    first.firstKey(), runs.get(endIndex).keys().lastKey()))) {
                endIndex++;
            }
            List<Run> group = runs.subList(startIndex, endIndex);
            if (group.size() < minRunCount) {
                joined.addAll(group);
            } else {
                keptRows.addGaps(group);
                joined.add(new Run(
                        first.span(group.getLast().keys()), group.getFirst().precedingRowCount()));
            }
        }
        return joined;
    }
}
