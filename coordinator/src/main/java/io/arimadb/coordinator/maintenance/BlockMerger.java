package io.arimadb.coordinator.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogMessages;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CompactBlocksRequest;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRangeSet;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rewrites groups of whole blocks as one block each, all at once, on workers that hold their largest block. */
record BlockMerger(MaintenanceContext context) {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockMerger.class);
    private static final Duration COMPACTION_TIMEOUT = Duration.ofSeconds(30);

    private record Merge(List<BlockEntry> sources, WrittenBlock result) {}

    /** Returns the command that commits the groups that succeed. The compaction's base is {@code table}. */
    CatalogCommand mergeGroups(long transactionId, TableSnapshot table, List<List<BlockEntry>> groups) {
        Predicate<WrittenBlock> isIntact = context.watchReplicas().and(context::isSpreadOverZones);
        AtomicReference<ArimadbException> failure =
                new AtomicReference<>(new ArimadbException(ErrorCode.UNAVAILABLE, "no group of blocks was merged"));
        List<Optional<Merge>> results = context.getScheduler()
                .mapConcurrently(IntStream.range(0, groups.size()).boxed().toList(), index -> {
                    try {
                        return Optional.of(mergeOrSplit(
                                table, groups.get(index), new BlockId(transactionId, index), groups.size()));
                    } catch (ArimadbException e) {
                        LOGGER.info("Cannot merge blocks of table {} now: {}", table, e.getMessage());
                        if (CompactionBackoff.isRefusal(e)) {
                            failure.set(e);
                        }
                        return Optional.empty();
                    }
                });
        List<BlockId> removedIds = new ArrayList<>();
        List<WrittenBlock> addedBlocks = new ArrayList<>();
        results.stream()
                .flatMap(Optional::stream)
                .filter(merge -> isIntact.test(merge.result))
                .forEach(merge -> {
                    removedIds.addAll(Lists.transform(merge.sources, BlockEntry::id));
                    if (merge.result.getRowCount() > 0) {
                        addedBlocks.add(merge.result);
                    }
                });
        if (removedIds.isEmpty() && !groups.isEmpty()) {
            throw requireNonNull(failure.get());
        }
        Metrics.counter("arimadb.blocks.compacted").increment(removedIds.size());
        return CatalogCommands.replaceBlocks(transactionId, table, removedIds, addedBlocks);
    }

    boolean isReadable(TableSnapshot table, BlockEntry block) {
        return !listLiveReplicas(block).isEmpty() || table.isFullyDeleted(block);
    }

    /** Halves a group that is too large for its worker. Each half takes the block id {@code sequenceStep} after the last. */
    private Merge mergeOrSplit(TableSnapshot table, List<BlockEntry> group, BlockId id, int sequenceStep) {
        try {
            Merge merge = new Merge(group, mergeBlocks(table, group, id));
            checkRowCount(table, merge);
            return merge;
        } catch (ArimadbException e) {
            if (!CompactionBackoff.isRefusal(e) || group.size() <= MergePlanner.MIN_MERGED_BLOCK_COUNT) {
                throw e;
            }
            Set<BlockEntry> smallest = group.stream()
                    .sorted(Comparator.comparingLong(BlockEntry::byteCount))
                    .limit(Math.max(MergePlanner.MIN_MERGED_BLOCK_COUNT, group.size() / 2))
                    .collect(Collectors.toSet());
            return mergeOrSplit(
                    table,
                    group.stream().filter(smallest::contains).toList(),
                    new BlockId(id.transactionId(), id.sequence() + sequenceStep),
                    sequenceStep);
        }
    }

    /** The manifest has the exact count of each source without deletions, and an upper bound for the others. */
    private static void checkRowCount(TableSnapshot table, Merge merge) {
        long maxRowCount =
                merge.sources.stream().mapToLong(BlockEntry::rowCount).sum();
        long minRowCount = merge.sources.stream()
                .filter(block -> !table.tombstones().deletesAny(block.keyRange(), block.commitOrder()))
                .mapToLong(BlockEntry::rowCount)
                .sum();
        int rowCount = merge.result.getRowCount();
        if (rowCount < minRowCount || rowCount > maxRowCount) {
            throw new ArimadbException(
                    ErrorCode.INTERNAL_ERROR,
                    "a merged block has %d rows, expected %d to %d".formatted(rowCount, minRowCount, maxRowCount));
        }
    }

    private WrittenBlock mergeBlocks(TableSnapshot table, List<BlockEntry> group, BlockId id) {
        // A lost block can leave the table this way, once its owner has deleted all its keys.
        List<BlockEntry> sources =
                group.stream().filter(block -> !table.isFullyDeleted(block)).toList();
        if (sources.isEmpty()) {
            return WrittenBlock.getDefaultInstance();
        }
        List<Integer> holderIds =
                listLiveReplicas(Collections.max(sources, Comparator.comparingLong(BlockEntry::rowCount)));
        BlockTarget target = context.policy()
                .chooseTarget(
                        id,
                        holderIds.stream().filter(context.policy()::isPreferred).toList(),
                        _ -> true);
        CompactBlocksRequest.Builder request = CompactBlocksRequest.newBuilder()
                .setTarget(target)
                .setTombstones(BlockMessages.toMessage(table.selectTombstones(sources, KeyRangeSet.ALL)));
        for (BlockEntry source : sources) {
            request.addSourcesBuilder().setBlock(source.toVisibleBlock()).addAllWorkerIds(listLiveReplicas(source));
        }
        WrittenBlock merged = RpcCalls.call(() -> context.createStub(target.getReplicaWorkerIds(0), COMPACTION_TIMEOUT)
                .compactBlocks(request.build()));
        return CatalogMessages.inheritTimes(merged, sources);
    }

    private List<Integer> listLiveReplicas(BlockEntry block) {
        return context.catalog().getLocalState().getReplicas(block.id()).stream()
                .filter(context.membership()::isLive)
                .toList();
    }
}
