package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockIdList;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only code that deletes block files. It deletes two kinds:
 *
 * <ul>
 *   <li><b>Garbage</b>, which the catalog does not reference and never will. A late request is harmless.
 *   <li><b>Surplus copies</b> of fully replicated blocks, on workers that are not among their replicas. Repair can make
 *       such a copy a replica again, by CopyBlock and then a commit. A CopyBlock after the listing changes the worker's
 *       copy token, and the worker then ignores the request. A CopyBlock before the listing has its commit decided when
 *       the fence record is applied: this epoch's repairs run on the same thread and resolve their commits first, an
 *       earlier epoch can no longer commit, and no later epoch had begun. The blocks of open transactions are left
 *       alone, since their commits can also name replicas.
 * </ul>
 */
final class FileSweeper {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileSweeper.class);
    private static final Duration DELETE_TIMEOUT = Duration.ofSeconds(5);
    /** Repairs wait meanwhile, and a confirmation may depend on them. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);
    /** Changes nothing, as no transaction has the id 0. */
    private static final CatalogCommand FENCE = CatalogCommands.abortTransaction(0);

    private final MaintenanceContext context;
    private final InventoryTracker tracker;
    private final long epoch;

    FileSweeper(MaintenanceContext context, InventoryTracker tracker, long epoch) {
        this.context = context;
        this.tracker = tracker;
        this.epoch = epoch;
    }

    void sweepFiles(Collection<Inventory> inventories) {
        ReplicaView view = tracker.createView();
        deleteFiles(inventories, inventory -> createRequest(inventory, view.getState()::isGarbage));
        if (inventories.stream()
                .anyMatch(inventory -> createSurplusRequest(view, inventory).getIdsCount() > 0)) {
            context.catalog().executeAsLeader(epoch, FENCE);
            ReplicaView fencedView = tracker.createView();
            deleteFiles(inventories, inventory -> createSurplusRequest(fencedView, inventory));
        }
    }

    private static BlockIdList.Builder createSurplusRequest(ReplicaView view, Inventory inventory) {
        int workerId = inventory.worker().id();
        return createRequest(
                        inventory,
                        blockId -> !view.getState().getReplicas(blockId).contains(workerId)
                                && !view.getState().isTransactionOpen(blockId.transactionId())
                                && view.isFullyReplicated(blockId))
                .setCopyToken(inventory.copyToken());
    }

    private static BlockIdList.Builder createRequest(Inventory inventory, Predicate<BlockId> isDeletable) {
        return BlockIdList.newBuilder()
                .setDiskId(inventory.diskId())
                .addAllIds(inventory.unrecordedIds().stream()
                        .filter(isDeletable)
                        .map(BlockMessages::toMessage)
                        .toList());
    }

    /** A failed request is not retried: the worker's next listing shows the files again. */
    private void deleteFiles(
            Collection<Inventory> inventories, Function<Inventory, BlockIdList.Builder> requestFactory) {
        Map<Integer, BlockIdList> requests = new HashMap<>();
        inventories.forEach(inventory -> requests.put(
                inventory.worker().id(), requestFactory.apply(inventory).build()));
        requests.values().removeIf(request -> request.getIdsCount() == 0);
        // The read throws if a worker's heartbeat has shown that the catalog was rolled back.
        if (requests.isEmpty()
                || !context.catalog().tryConfirmState(context.catalog().readUnconfirmed(), CONFIRMATION_TIMEOUT)) {
            return;
        }
        context.getScheduler().mapConcurrently(requests.entrySet(), request -> {
            try {
                context.createStub(request.getKey(), DELETE_TIMEOUT).deleteBlocks(request.getValue());
            } catch (RuntimeException e) {
                LOGGER.debug("Cannot delete blocks on worker {}: {}", request.getKey(), e.getMessage());
            }
            return request;
        });
    }
}
