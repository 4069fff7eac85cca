package io.arimadb.coordinator.maintenance;

import com.google.common.collect.Sets;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockIdList;
import io.arimadb.rpc.proto.ListBlocksRequest;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists the block files of workers and compares them with a catalog state. */
final class InventoryReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(InventoryReader.class);
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);

    private InventoryReader() {}

    /**
     * Returns the inventories of the workers that answer, by worker id.
     *
     * @param state read before this call, so that each of its replicas was written before the listing
     */
    static Map<Integer, Inventory> readInventories(
            MaintenanceContext context, CatalogState state, List<WorkerStatus> workers) {
        Map<Integer, Set<BlockId>> recordedIds = new HashMap<>();
        workers.forEach(worker -> recordedIds.put(worker.id(), new HashSet<>()));
        state.getAllReplicas().forEach((blockId, workerIds) -> {
            for (Integer workerId : workerIds) {
                Set<BlockId> blockIds = recordedIds.get(workerId);
                if (blockIds != null) {
                    blockIds.add(blockId);
                }
            }
        });
        return context
                .getScheduler()
                .mapConcurrently(
                        workers,
                        worker ->
                                readInventory(context, state, worker, recordedIds.getOrDefault(worker.id(), Set.of())))
                .stream()
                .flatMap(Optional::stream)
                .collect(Collectors.toMap(inventory -> inventory.worker().id(), inventory -> inventory));
    }

    private static Optional<Inventory> readInventory(
            MaintenanceContext context, CatalogState state, WorkerStatus worker, Set<BlockId> recordedIds) {
        BlockIdList listing;
        try {
            listing = context.createStub(worker.id(), LIST_TIMEOUT).listBlocks(ListBlocksRequest.getDefaultInstance());
        } catch (RuntimeException e) {
            LOGGER.debug("Cannot list the blocks of worker {}: {}", worker.id(), e.getMessage());
            return Optional.empty();
        }
        Set<BlockId> storedIds =
                listing.getIdsList().stream().map(BlockMessages::fromMessage).collect(Collectors.toSet());
        // Another worker may have taken over the address, and all its replicas would look like surplus copies.
        return state.findWorker(worker.id())
                .filter(entry -> entry.diskId().equals(listing.getDiskId()))
                .map(entry -> new Inventory(
                        worker,
                        entry.diskId(),
                        listing.getCopyToken(),
                        Set.copyOf(Sets.difference(recordedIds, storedIds)),
                        Set.copyOf(Sets.difference(storedIds, recordedIds))));
    }
}
