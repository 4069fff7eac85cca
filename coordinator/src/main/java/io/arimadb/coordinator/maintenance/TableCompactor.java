package io.arimadb.coordinator.maintenance;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.table.BlockPlacement;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.CompactBlocksRequest;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compacts tables, one new block at a time. A compaction changes neither the rows nor the version of its table. */
final class TableCompactor {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableCompactor.class);
    private static final Duration COMPACTION_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    private final MaintenanceContext context;
    private final BlockPlacement placement;
    private final long epoch;
    private final Cache<Long, Boolean> recentlyFailedTableIds;
    /** Snapshots that need no compaction. Weak keys are compared by identity. */
    private final Set<TableSnapshot> compactSnapshots =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    TableCompactor(MaintenanceContext context, BlockPlacement placement, long epoch) {
        this.context = context;
        this.placement = placement;
        this.epoch = epoch;
        recentlyFailedTableIds = CacheBuilder.newBuilder()
                .ticker(context.ticker())
                .expireAfterWrite(RETRY_DELAY)
                .build();
    }

    /** Runs at most one compaction for each table, and returns whether any succeeded. */
    boolean runRound() {
        CatalogState state = context.catalog().getLocalState();
        if (context.membership().getWorkers().stream()
                        .filter(WorkerStatus::isWritable)
                        .count()
                < state.getReplicationFactor()) {
            return false;
        }
        boolean hasCompacted = false;
        for (TableSnapshot table : state.getTables()) {
            try {
                hasCompacted |= compactTable(table);
            } catch (ArimadbException e) {
                if (Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                LOGGER.info("Cannot compact table {} now: {}", table, e.getMessage());
                recentlyFailedTableIds.put(table.id(), true);
            }
        }
        return hasCompacted;
    }

    private boolean compactTable(TableSnapshot table) {
        if (compactSnapshots.contains(table) || recentlyFailedTableIds.getIfPresent(table.id()) != null) {
            return false;
        }
        if (CompactionPlanner.chooseSources(table, _ -> true).isEmpty()) {
            compactSnapshots.add(table);
            return false;
        }
        List<BlockEntry> sources = CompactionPlanner.chooseSources(
                table, block -> !listLiveReplicas(block).isEmpty() || table.isFullyDeleted(block));
        if (sources.isEmpty()) {
            return false;
        }
        context.runTransaction(epoch, transactionId -> {
            WrittenBlock merged =
                    mergeBlocks(table, sources, placement.chooseTarget(table.name(), new BlockId(transactionId, 0)));
            return CatalogCommands.replaceBlocks(
                    transactionId,
                    table,
                    Lists.transform(sources, BlockEntry::id),
                    merged.getRowCount() == 0 ? List.of() : List.of(merged));
        });
        Metrics.counter("arimadb.blocks.compacted").increment(sources.size());
        return true;
    }

    private WrittenBlock mergeBlocks(TableSnapshot table, List<BlockEntry> sources, BlockTarget target) {
        CompactBlocksRequest.Builder request = CompactBlocksRequest.newBuilder().setTarget(target);
        // A lost block can leave the table this way, once its owner has deleted all its keys.
        for (BlockEntry source : Iterables.filter(sources, block -> !table.isFullyDeleted(block))) {
            request.addSourcesBuilder()
                    .setBlock(table.toVisibleBlock(source))
                    .addAllWorkerIds(listLiveReplicas(source));
        }
        if (request.getSourcesCount() == 0) {
            return WrittenBlock.getDefaultInstance();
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
