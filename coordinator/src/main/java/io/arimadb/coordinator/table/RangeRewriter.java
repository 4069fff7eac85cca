package io.arimadb.coordinator.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.CompactBlocksRequest;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.Tombstone;
import io.arimadb.storage.Tombstones;
import io.arimadb.storage.block.BlockEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns the runs of keys that one statement deletes into the ranges of its tombstones. A small statement gets a tombstone for
 * each run. In a large one, a single tombstone covers runs that are close together, and the rows between them are written
 * again. Not thread-safe.
 */
final class RangeRewriter implements AutoCloseable {
    /** Up to at least this many runs, a statement gets one tombstone for each run. */
    private static final int MIN_EXACT_RUN_COUNT = 2048;
    /**
     * A rewrite that spans several series conflicts with the readings that keep arriving for them. So a table of many series
     * takes exact tombstones until it has this many, and leaves the rewrite to clustering.
     */
    private static final int MAX_TOMBSTONE_COUNT = 1 << 18;

    /** The limit while other transactions write the table. It delays the catalog by seconds, but a rewrite would never commit. */
    private static final int MAX_CONTENDED_TOMBSTONE_COUNT = 1 << 21;

    /** A deleted range in a statement, in its previews, and in the catalog. */
    private static final int HEAP_BYTES_PER_TOMBSTONE = 320;

    /** Clustering would rewrite a range that has a tombstone for this many rows anyway. */
    private static final int MAX_GAP_ROW_COUNT = 4096;
    /** With this many more tombstones than exact ones, a statement rewrites longer gaps too, so that its commit fits in a record. */
    private static final int MANY_TOMBSTONES_COUNT = 1 << 15;

    /** Once a statement has very many tombstones, larger gaps are rewritten too, while one block still holds the gaps of this many runs. */
    private static final int MIN_REWRITTEN_RUN_COUNT = 32;
    /** A worker fetches the sources that it lacks whole. The coordinator copies the rows of larger ones instead. */
    private static final long MAX_SOURCE_BYTES = BlockEncoder.TARGET_BYTE_SIZE;

    private static final int MAX_CONCURRENT_REWRITES = 128;
    private static final Duration REWRITE_TIMEOUT = Duration.ofSeconds(30);

    private final WriteContext context;
    private final SnapshotView view;
    private final TableSnapshot table;
    private final KeyEncoder encoder;
    private final long maxKeptRowCount;
    private final int concurrency;
    private final List<KeyRange> deletedRanges = new ArrayList<>();
    private final List<WrittenBlock> keptBlocks = new ArrayList<>();
    private final RowSpool keptRows;
    private final TaskGroup<Rewrite> rewrites = new TaskGroup<>();

    /** {@code block} is null if no worker has written the rows of {@code source}. */
    private record Rewrite(TableReader source, @Nullable WrittenBlock block) {}

    /** {@code table} is the one of {@code view}. */
    RangeRewriter(WriteContext context, SnapshotView view, TableSnapshot table, KeyEncoder encoder) {
        this.context = context;
        this.view = view;
        this.table = table;
        this.encoder = encoder;
        keptRows = new RowSpool(context, table);
        maxKeptRowCount =
                Math.min(BlockEncoder.MAX_ROW_COUNT, BlockEncoder.TARGET_BYTE_SIZE / table.estimateRowBytes());
        concurrency = Math.clamp(
                context.client().membership().getWorkers().stream()
                        .filter(WorkerStatus::live)
                        .mapToLong(WorkerStatus::coreCount)
                        .sum(),
                1,
                MAX_CONCURRENT_REWRITES);
    }

    /** Deletes the result of {@link KeyCounts#findRuns}. The keys of different calls do not interleave. */
    void deleteRuns(List<KeyCounts.Run> runs) {
        long maxExactRunCount = getMaxExactRunCount();
        boolean isExact = deletedRanges.size() + runs.size() <= maxExactRunCount;
        for (int startIndex = 0; startIndex < runs.size(); ) {
            long maxGapRowCount = isExact
                    ? 0
                    : deletedRanges.size() < maxExactRunCount + MANY_TOMBSTONES_COUNT
                            ? MAX_GAP_ROW_COUNT
                            : maxKeptRowCount / MIN_REWRITTEN_RUN_COUNT;
            long keptRowCount = 0;
            int endIndex = startIndex + 1;
            for (; endIndex < runs.size(); endIndex++) {
                long gapRowCount = runs.get(endIndex).precedingRowCount();
                if (gapRowCount > maxGapRowCount || keptRowCount + gapRowCount > maxKeptRowCount) {
                    break;
                }
                keptRowCount += gapRowCount;
            }
            deleteGroup(Lists.transform(runs.subList(startIndex, endIndex), KeyCounts.Run::keys), keptRowCount > 0);
            startIndex = endIndex;
        }
    }

    /** Deletes all rows in {@code range}. */
    void deleteRange(KeyRange range) {
        deletedRanges.add(range);
    }

    /** Writes {@code rows} again. They have all columns of the table, and keys that are deleted. */
    void keepRows(RowBatch rows) {
        keptRows.append(encoder.encodeRows(rows));
    }

    KeyRangeSet getDeletedKeys() {
        return new KeyRangeSet(deletedRanges);
    }

    /** Waits for the blocks with the rows that have a deleted key and must stay. */
    List<WrittenBlock> finishBlocks() {
        while (rewrites.getPendingCount() > 0) {
            finishRewrite();
        }
        keptBlocks.addAll(keptRows.writeBlocks());
        return keptBlocks;
    }

    @Override
    public void close() {
        rewrites.close();
        keptRows.close();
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

    private void deleteGroup(List<KeyRange> runs, boolean keepsRows) {
        if (runs.size() < MIN_REWRITTEN_RUN_COUNT) {
            deletedRanges.addAll(runs);
            return;
        }
        KeyRange range = runs.getFirst().span(runs.getLast());
        deletedRanges.add(range);
        if (!keepsRows) {
            return;
        }
        KeyRangeSet keptKeys = new KeyRangeSet(new KeyRangeSet(runs).subtractFrom(range));
        TableReader source = view.openReader(table, keptKeys);
        if (rewrites.getPendingCount() == concurrency) {
            finishRewrite();
        }
        BlockId id = context.transaction().createBlockId();
        rewrites.start(() -> new Rewrite(source, rewriteOnWorker(source, keptKeys, id)));
    }

    private void finishRewrite() {
        Rewrite rewrite = Blocking.await(rewrites.takeFinished());
        if (rewrite.block == null) {
            try (RowCursor cursor = context.scanRows(
                    rewrite.source, table.schema().listColumnIndexes(), List.of(), ScanRequest.RowOrder.UNORDERED)) {
                for (RowBatch rows = cursor.readBatch(); rows != null; rows = cursor.readBatch()) {
                    keepRows(rows);
                }
            }
        } else if (rewrite.block.getRowCount() > 0) {
            context.tables().getRegistrar().addBlock(table.name(), rewrite.block);
            keptBlocks.add(rewrite.block);
        }
    }

    /** The new block stays on the replicas of the largest source. A scan hedges, so it takes over after a failure. */
    private @Nullable WrittenBlock rewriteOnWorker(TableReader source, KeyRangeSet keptKeys, BlockId id) {
        List<BlockEntry> blocks = source.listBlocks();
        if (blocks.isEmpty() || blocks.stream().mapToLong(BlockEntry::byteCount).sum() > MAX_SOURCE_BYTES) {
            return null;
        }
        Tombstones hiddenKeys = table.selectTombstones(blocks, keptKeys)
                .plus(Lists.transform(
                        keptKeys.subtractFrom(KeyRange.ALL), range -> new Tombstone(range, CommitOrder.LAST)));
        List<Integer> holderIds =
                source.getReplicas(Collections.max(blocks, Comparator.comparingLong(BlockEntry::rowCount)));
        try {
            BlockTarget target = context.policy()
                    .chooseTarget(
                            id,
                            holderIds.stream()
                                    .filter(context.policy()::isPreferred)
                                    .toList(),
                            _ -> true);
            CompactBlocksRequest.Builder request = CompactBlocksRequest.newBuilder()
                    .setTarget(target)
                    .setTombstones(BlockMessages.toMessage(hiddenKeys));
            blocks.forEach(block -> request.addSourcesBuilder()
                    .setBlock(block.toVisibleBlock())
                    .addAllWorkerIds(Iterables.filter(
                            source.getReplicas(block), context.client().membership()::isLive)));
            // Each replica is as close to the source, so all share the work.
            int workerId = target.getReplicaWorkerIds(id.sequence() % target.getReplicaWorkerIdsCount());
            return RpcCalls.call(() -> context.client()
                    .getStub(workerId)
                    .withDeadlineAfter(REWRITE_TIMEOUT)
                    .compactBlocks(request.build()));
        } catch (ArimadbException e) {
            if (e.isRetryable() || e.getCode() == ErrorCode.LIMIT_EXCEEDED) {
                return null;
            }
            throw e;
        }
    }
}
