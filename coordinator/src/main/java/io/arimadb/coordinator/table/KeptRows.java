package io.arimadb.coordinator.table;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogMessages;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.table.RewritePlanner.Gap;
import io.arimadb.coordinator.table.RewritePlanner.Rewrite;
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
import org.pcollections.TreePMap;

/** The rows that a statement's tombstones cover although they must stay. The workers that store them write them to new blocks. Not thread-safe. */
final class KeptRows implements AutoCloseable {
    /** A gap, its range, and their references in the requests. */
    private static final int HEAP_BYTES_PER_GAP = 64;

    /** The gaps that wait for a rewrite take at most this part of the user's share of the memory budget. */
    private static final int GAP_SHARE_DIVISOR = 4;

    private static final int MAX_CONCURRENT_REWRITES = 256;
    /** One encodes its block while another waits for the replicas. */
    private static final int REWRITES_PER_CORE = 2;

    private static final Duration REWRITE_TIMEOUT = Duration.ofSeconds(30);

    private final WriteContext context;
    private final SnapshotView view;
    private final TableSnapshot table;
    private final KeyEncoder encoder;
    private final long blockRowCount;
    private final RowSpool rows;
    private final MemoryBudget.Reservation gapBytes;
    private final List<WrittenBlock> blocks = new ArrayList<>();
    private final TaskGroup<Outcome> rewrites = new TaskGroup<>();
    private final Multiset<Integer> busyWorkerIds = ConcurrentHashMultiset.create();
    private final List<Gap> gaps = new ArrayList<>();

    /** Has either the block that a worker has written, or a reader of the rows that none has written. */
    private record Outcome(
            @Nullable WrittenBlock block, @Nullable TableReader unwrittenRows) {}

    /** {@code table} is the one of {@code view}. */
    KeptRows(WriteContext context, SnapshotView view, TableSnapshot table, KeyEncoder encoder) {
        this.context = context;
        this.view = view;
        this.table = table;
        this.encoder = encoder;
        rows = new RowSpool(context, table);
        gapBytes = context.chargeBytes(0);
        blockRowCount = Math.min(BlockEncoder.MAX_ROW_COUNT, BlockEncoder.TARGET_BYTE_SIZE / table.estimateRowBytes());
    }

    /** Returns the number of the table's rows that fill a block. */
    long getBlockRowCount() {
        return blockRowCount;
    }

    /** {@code keptRows} have all columns of the table. */
    void addRows(RowBatch keptRows) {
        rows.append(encoder.encodeRows(keptRows));
    }

    /** Adds the rows between consecutive {@code runs}. No key is in the gaps of two calls. */
    void addGaps(List<KeyCounts.Run> runs) {
        for (int index = 1; index < runs.size(); index++) {
            KeyCounts.Run run = runs.get(index);
            long firstKey = runs.get(index - 1).keys().lastKey() + 1;
            if (run.precedingRowCount() > 0 && firstKey < run.keys().firstKey()) {
                gaps.add(new Gap(new KeyRange(firstKey, run.keys().firstKey() - 1), run.precedingRowCount()));
            }
        }
        long byteCount = (long) HEAP_BYTES_PER_GAP * gaps.size();
        gapBytes.forceResize(byteCount);
        if (byteCount > context.tables().getBudget().getMaxShareBytes() / GAP_SHARE_DIVISOR) {
            startRewrites();
        }
    }

    /** Waits for the blocks with all rows. */
    List<WrittenBlock> finishBlocks() {
        startRewrites();
        while (rewrites.getPendingCount() > 0) {
            finishRewrite();
        }
        blocks.addAll(rows.writeBlocks());
        return blocks;
    }

    @Override
    public void close() {
        rewrites.close();
        gapBytes.close();
        rows.close();
    }

    private void startRewrites() {
        if (gaps.isEmpty()) {
            return;
        }
        gaps.sort(Comparator.comparingLong(gap -> gap.keys().firstKey()));
        TableReader reader = view.openReader(
                table, KeyRangeSet.of(gaps.getFirst().keys().span(gaps.getLast().keys())));
        int concurrency = Math.clamp(
                context.client().membership().getWorkers().stream()
                        .filter(WorkerStatus::live)
                        .mapToLong(worker -> (long) REWRITES_PER_CORE * worker.coreCount())
                        .sum(),
                1,
                MAX_CONCURRENT_REWRITES);
        new RewritePlanner(table.schema().getKeyCodec(), blockRowCount, reader::getReplicas, rewrite -> {
                    while (rewrites.getPendingCount() >= concurrency) {
                        finishRewrite();
                    }
                    BlockId id = context.transaction().createBlockId();
                    rewrites.start(() -> runRewrite(reader, rewrite, id));
                })
                .planRewrites(reader.listBlocks(), gaps);
        gaps.clear();
    }

    private void finishRewrite() {
        Outcome outcome = Blocking.await(rewrites.takeFinished());
        if (outcome.unwrittenRows != null) {
            try (RowCursor cursor = context.scanRows(
                    outcome.unwrittenRows,
                    table.schema().listColumnIndexes(),
                    List.of(),
                    ScanRequest.RowOrder.UNORDERED)) {
                for (RowBatch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
                    addRows(batch);
                }
            }
        } else if (outcome.block != null && outcome.block.getRowCount() > 0) {
            context.tables().getRegistrar().addBlock(table.name(), outcome.block);
            blocks.add(outcome.block);
        }
    }

    /** A scan hedges, so it takes over after a failure. */
    private Outcome runRewrite(TableReader reader, Rewrite rewrite, BlockId id) {
        KeyRangeSet keys = new KeyRangeSet(rewrite.keys());
        try {
            WrittenBlock block = rewriteOnWorker(reader, rewrite.sources(), keys, id);
            return new Outcome(addOrdinals(CatalogMessages.inheritTimes(block, rewrite.sources()), rewrite), null);
        } catch (ArimadbException e) {
            if (!e.isRetryable() && e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
                throw e;
            }
            TableSnapshot sources = table.withManifest(
                    TreePMap.from(Maps.uniqueIndex(rewrite.sources(), BlockEntry::id)), table.tombstones());
            return new Outcome(null, view.openReader(sources, keys));
        }
    }

    /** The new block stays on the replicas of the sources. */
    private WrittenBlock rewriteOnWorker(TableReader reader, List<BlockEntry> sources, KeyRangeSet keys, BlockId id) {
        Tombstones hiddenKeys = table.selectTombstones(sources, keys)
                .plus(Lists.transform(
                        keys.subtractFrom(KeyRange.ALL), range -> new Tombstone(range, CommitOrder.LAST)));
        BlockTarget target = context.policy()
                .chooseTarget(
                        id,
                        reader.getReplicas(sources.getFirst()).stream()
                                .filter(context.policy()::isPreferred)
                                .toList(),
                        _ -> true);
        CompactBlocksRequest.Builder request =
                CompactBlocksRequest.newBuilder().setTarget(target).setTombstones(BlockMessages.toMessage(hiddenKeys));
        sources.forEach(block -> request.addSourcesBuilder()
                .setBlock(block.toVisibleBlock())
                .addAllWorkerIds(Iterables.filter(
                        reader.getReplicas(block), context.client().membership()::isLive)));
        Integer workerId = chooseWorker(target);
        try {
            return RpcCalls.call(() -> context.client()
                    .getStub(workerId)
                    .withDeadlineAfter(REWRITE_TIMEOUT)
                    .compactBlocks(request.build()));
        } finally {
            busyWorkerIds.remove(workerId);
        }
    }

    /** Each replica is as close to the sources, so the one with the fewest rewrites takes the next. */
    private synchronized Integer chooseWorker(BlockTarget target) {
        Integer workerId =
                Collections.min(target.getReplicaWorkerIdsList(), Comparator.comparingInt(busyWorkerIds::count));
        busyWorkerIds.add(workerId);
        return workerId;
    }

    /** Lets the reads of other series skip {@code block}, as they have skipped its sources. */
    private WrittenBlock addOrdinals(WrittenBlock block, Rewrite rewrite) {
        KeyRange ordinals = rewrite.sources().stream()
                .map(BlockEntry::ordinals)
                .reduce(KeyRange::span)
                .orElseThrow();
        return !ordinals.equals(KeyRange.ALL)
                        && table.schema().getKeyCodec().spansPartitions(BlockMessages.fromMessage(block.getKeyRange()))
                ? block.toBuilder()
                        .setOrdinals(BlockMessages.toMessage(ordinals))
                        .build()
                : block;
    }
}
