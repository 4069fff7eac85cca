package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CoordinatorProgress;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Turns retired blocks into garbage once they have been unpinned for a grace period. The period covers short reads, which
 * pin nothing, and the time until a long read has pinned its snapshot.
 *
 * <p>A block also stays while some coordinator has not committed its retirement, so that a recovery from that
 * coordinator finds all of its rows. A long outage or a shortage of disk space ends this retention only for a block
 * whose rows a user has deleted, or that was written after the end of that coordinator's log. The coordinator skips the
 * states that list a block of the second kind: see {@link Catalog#raiseCatchUpIndex}.
 */
final class BlockReleaser {
    static final Duration GRACE_PERIOD = Duration.ofSeconds(10);

    static final Duration MAX_RETENTION = Duration.ofDays(7);

    /** A worker is short of space if it has used more than this fraction of its disk budget or of its index. */
    private static final double MAX_USED_RATIO = 0.8;

    private static final int MAX_BLOCKS_PER_RECORD = 10_000;

    private final Catalog catalog;
    private final Membership membership;
    private final InventoryTracker tracker;
    private final long epoch;
    private final GracePeriod<Retirement> gracePeriod;
    private final GracePeriod<BlockId> retention;
    private final Map<Integer, CommittedState> committedStatesByCoordinatorId = new HashMap<>();

    /** A restored block can be retired again between two rounds. */
    private record Retirement(BlockId blockId, long lastTransactionId) {}

    /** The latest state that one coordinator is known to have reached, and the next one to wait for. */
    private static final class CommittedState {
        private CatalogState reached = CatalogState.EMPTY;
        private CatalogState awaited = CatalogState.EMPTY;

        CatalogState advanceState(CatalogState latest, long commitIndex) {
            if (awaited.getLogIndex() <= commitIndex) {
                reached = latest.getLogIndex() <= commitIndex ? latest : awaited;
                awaited = latest;
            }
            return reached;
        }
    }

    BlockReleaser(MaintenanceContext context, InventoryTracker tracker, long epoch) {
        this.catalog = context.catalog();
        this.membership = context.membership();
        this.tracker = tracker;
        this.epoch = epoch;
        gracePeriod = new GracePeriod<>(context.ticker(), GRACE_PERIOD);
        retention = new GracePeriod<>(context.ticker(), MAX_RETENTION);
    }

    void releaseBlocks() {
        CatalogState state = catalog.getLocalState();
        List<BlockId> releasableIds = state.getReleasableBlocks();
        Set<BlockId> expiredIds = new HashSet<>(retention.updateKeys(releasableIds));
        Set<BlockId> retainedIds = new HashSet<>();
        List<CoordinatorProgress> coordinators = catalog.getCoordinatorProgress();
        for (int id = 0; id < coordinators.size(); id++) {
            CoordinatorProgress progress = coordinators.get(id);
            CatalogState committed = committedStatesByCoordinatorId
                    .computeIfAbsent(id, _ -> new CommittedState())
                    .advanceState(state, progress.savedCommitIndex());
            releasableIds.stream()
                    .filter(blockId -> !committed.isReleasable(blockId))
                    .forEach(retainedIds::add);
        }
        Set<Integer> fullWorkerIds = membership.getWorkers().stream()
                .filter(worker -> isShortOfSpace(worker, state))
                .map(WorkerStatus::id)
                .collect(Collectors.toSet());
        List<BlockId> releasedIds = gracePeriod.updateKeys(listUnpinnedBlocks(state)).stream()
                .map(Retirement::blockId)
                .filter(Set.copyOf(releasableIds)::contains)
                .filter(blockId -> !retainedIds.contains(blockId)
                        || (!state.isNeededForRecovery(blockId)
                                && (expiredIds.contains(blockId)
                                        || !Collections.disjoint(fullWorkerIds, state.getReplicas(blockId)))))
                .limit(MAX_BLOCKS_PER_RECORD)
                .toList();
        if (!releasedIds.isEmpty()) {
            catalog.executeAsLeader(epoch, CatalogCommands.releaseBlocks(releasedIds));
            releasedIds.forEach(blockId -> tracker.requestListings(state.getReplicas(blockId)));
        }
        markUnlistedBlocks(releasableIds.stream()
                .filter(blockId -> state.isNeededForRecovery(blockId) && retainedIds.contains(blockId))
                .toList());
    }

    /** No reader uses a restore point, so the grace period runs while one retains the block. */
    private static List<Retirement> listUnpinnedBlocks(CatalogState state) {
        return state.getRetiredBlocks().stream()
                .filter(block -> !state.isPinned(block))
                .map(block -> new Retirement(block.id(), block.lastTransactionId()))
                .toList();
    }

    private void markUnlistedBlocks(List<BlockId> retainedIds) {
        List<BlockId> candidateIds = selectUnlistedBlocks(retainedIds);
        if (candidateIds.isEmpty()) {
            return;
        }
        long catchUpIndex =
                candidateIds.stream().mapToLong(this::findRetirementIndex).max().orElseThrow();
        catalog.raiseCatchUpIndex(catchUpIndex);
        // A coordinator may have received entries before the catch-up index was raised.
        List<BlockId> unlistedIds = selectUnlistedBlocks(candidateIds);
        if (!unlistedIds.isEmpty()) {
            catalog.executeAsLeader(epoch, CatalogCommands.markBlocksUnlisted(unlistedIds, catchUpIndex));
        }
    }

    private List<BlockId> selectUnlistedBlocks(List<BlockId> blockIds) {
        List<CoordinatorProgress> coordinators = catalog.getCoordinatorProgress();
        return blockIds.stream()
                .filter(blockId -> committedStatesByCoordinatorId.entrySet().stream()
                        .allMatch(entry -> entry.getValue().reached.isReleasable(blockId)
                                || blockId.transactionId()
                                        > coordinators.get(entry.getKey()).lastTransactionId()))
                .limit(MAX_BLOCKS_PER_RECORD)
                .toList();
    }

    /** Returns the lowest known index at which the block is retired, so that no coordinator that knows this needs a snapshot. */
    private long findRetirementIndex(BlockId blockId) {
        return committedStatesByCoordinatorId.values().stream()
                .map(committed -> committed.reached)
                .filter(reached -> reached.isReleasable(blockId))
                .mapToLong(CatalogState::getLogIndex)
                .min()
                .orElseGet(() -> catalog.getLocalState().getLogIndex());
    }

    static boolean isShortOfSpace(WorkerStatus worker, CatalogState state) {
        return worker.live()
                && Math.max(worker.getUsedDiskRatio(state.getClusterVersion()), worker.getUsedIndexRatio())
                        > MAX_USED_RATIO;
    }
}
