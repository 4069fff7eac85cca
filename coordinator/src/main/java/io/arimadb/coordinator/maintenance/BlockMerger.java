package io.arimadb.coordinator.maintenance;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.table.BlockPlacement;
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
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rewrites groups of whole blocks as one block each, all at once, on workers that hold their largest block. */
record BlockMerger(MaintenanceContext context, BlockPlacement placement) {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockMerger.class);
    private static final Duration COMPACTION_TIMEOUT = Duration.ofSeconds(30);

    /** Returns the command that commits the groups that succeed. The compaction's base is {@code table}. */
    CatalogCommand mergeGroups(long transactionId, TableSnapshot table, List<List<BlockEntry>> groups) {
        Predicate<WrittenBlock> isIntact = context.watchReplicas();
        List<Optional<WrittenBlock>> results = context.getScheduler()
                .mapConcurrently(IntStream.range(0, groups.size()).boxed().toList(), index -> {
                    try {
                        return Optional.of(mergeBlocks(table, groups.get(index), new BlockId(transactionId, index)));
                    } catch (ArimadbException e) {
                        LOGGER.info("Cannot merge blocks of table {} now: {}", table, e.getMessage());
                        return Optional.empty();
                    }
                });
        List<BlockId> removedIds = new ArrayList<>();
        List<WrittenBlock> addedBlocks = new ArrayList<>();
        for (int index = 0; index < groups.size(); index++) {
            Optional<WrittenBlock> merged = results.get(index).filter(isIntact);
            if (merged.isPresent()) {
                removedIds.addAll(Lists.transform(groups.get(index), BlockEntry::id));
                merged.filter(block -> block.getRowCount() > 0).ifPresent(addedBlocks::add);
            }
        }
        if (removedIds.isEmpty() && !groups.isEmpty()) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "no group of blocks was merged");
        }
        Metrics.counter("arimadb.blocks.compacted").increment(removedIds.size());
        return CatalogCommands.replaceBlocks(transactionId, table, removedIds, addedBlocks);
    }

    boolean isReadable(TableSnapshot table, BlockEntry block) {
        return !listLiveReplicas(block).isEmpty() || table.isFullyDeleted(block);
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
        BlockTarget target = placement.chooseTarget(
                id, holderIds.stream().filter(placement::isPreferred).toList(), 0);
        CompactBlocksRequest.Builder request = CompactBlocksRequest.newBuilder()
                .setTarget(target)
                .setTombstones(BlockMessages.toMessage(table.selectTombstones(sources, KeyRangeSet.ALL)));
        for (BlockEntry source : sources) {
            request.addSourcesBuilder().setBlock(source.toVisibleBlock()).addAllWorkerIds(listLiveReplicas(source));
        }
        return RpcCalls.call(() -> context.createStub(target.getReplicaWorkerIds(0), COMPACTION_TIMEOUT)
                .compactBlocks(request.build()));
    }

    private List<Integer> listLiveReplicas(BlockEntry block) {
        return context.catalog().getLocalState().getReplicas(block.id()).stream()
                .filter(context.membership()::isLive)
                .toList();
    }
}
