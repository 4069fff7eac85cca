package io.arimadb.coordinator.maintenance;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UncommittedBlock;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.placement.ReplicaGroups;
import io.arimadb.storage.BlockId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The catalog's replicas, combined with the workers' liveness and inventories at one moment. */
final class ReplicaView {
    private final CatalogState state;
    private final NavigableMap<Integer, WorkerStatus> workers = new TreeMap<>();
    /** Only the current inventories of live workers. */
    private final Map<Integer, Inventory> inventories = new HashMap<>();

    private final Set<Integer> drainingIds = new HashSet<>();
    private final ListMultimap<BlockId, Integer> unrecordedCopies = ArrayListMultimap.create();

    ReplicaView(CatalogState state, List<WorkerStatus> statuses, Map<Integer, Inventory> latestInventories) {
        this.state = state;
        for (WorkerStatus worker : statuses) {
            workers.put(worker.id(), worker);
            if (worker.draining()) {
                drainingIds.add(worker.id());
            }
            Inventory inventory = latestInventories.get(worker.id());
            if (worker.live() && inventory != null && inventory.isCurrent(worker)) {
                inventories.put(worker.id(), inventory);
                inventory.unrecordedIds().forEach(blockId -> unrecordedCopies.put(blockId, worker.id()));
            }
        }
    }

    CatalogState getState() {
        return state;
    }

    NavigableMap<Integer, WorkerStatus> getWorkers() {
        return workers;
    }

    boolean isDraining(int workerId) {
        return drainingIds.contains(workerId);
    }

    boolean hasInventory(int workerId) {
        return inventories.containsKey(workerId);
    }

    /** Returns whether a live worker is known to lack its replica of a block. */
    boolean isMissing(BlockId blockId, int workerId) {
        Inventory inventory = inventories.get(workerId);
        return inventory != null && inventory.missingIds().contains(blockId);
    }

    /** Returns the replicas whose workers are live and known to have the block. */
    List<Integer> listAvailableReplicas(BlockId blockId) {
        return state.getReplicas(blockId).stream()
                .filter(workerId -> hasInventory(workerId) && !isMissing(blockId, workerId))
                .toList();
    }

    /** Returns the live workers that have a file of a block that is not recorded as a replica. */
    List<Integer> listUnrecordedCopies(BlockId blockId) {
        return unrecordedCopies.get(blockId);
    }

    boolean isFullyReplicated(BlockId blockId) {
        return listAvailableReplicas(blockId).size() >= state.getReplicationFactor();
    }

    /** Returns the health of each table, in order of name. */
    List<TableReplication> describeTables(ReplicaGroups groups) {
        ListMultimap<String, UncommittedBlock> uncommittedByTable =
                Multimaps.index(state.getUncommittedBlocks(), UncommittedBlock::tableName);
        Multiset<String> retiredCounts = countUnderReplicatedRetiredBlocks();
        return Streams.concat(
                        state.getTables().stream().map(TableSnapshot::name),
                        uncommittedByTable.keySet().stream(),
                        retiredCounts.elementSet().stream())
                .distinct()
                .sorted()
                .map(name -> describeTable(name, uncommittedByTable.get(name), retiredCounts.count(name), groups))
                .toList();
    }

    /**
     * Counts by table name, which is empty for a dropped table. A block without any available replica is omitted: no repair
     * or deletion would clear it, and stopping another worker cannot harm it.
     */
    private Multiset<String> countUnderReplicatedRetiredBlocks() {
        Map<Long, String> namesByTableId =
                state.getTables().stream().collect(Collectors.toMap(TableSnapshot::id, TableSnapshot::name));
        return state.getRetiredBlocks().stream()
                .filter(block -> !isFullyReplicated(block.id())
                        && !listAvailableReplicas(block.id()).isEmpty())
                .map(block -> namesByTableId.getOrDefault(block.tableId(), ""))
                .collect(ImmutableMultiset.toImmutableMultiset());
    }

    private TableReplication describeTable(
            String name,
            List<UncommittedBlock> uncommittedBlocks,
            int underReplicatedRetiredCount,
            ReplicaGroups groups) {
        Map<BlockId, Long> byteCounts = new HashMap<>();
        state.findTable(name)
                .ifPresent(table -> table.getBlocks().forEach(block -> byteCounts.put(block.id(), block.byteCount())));
        uncommittedBlocks.forEach(block -> byteCounts.put(block.id(), block.byteCount()));
        Set<BlockId> blockIds = byteCounts.keySet();
        return new TableReplication(
                name,
                blockIds.size(),
                byteCounts.values().stream().mapToLong(Long::longValue).sum(),
                underReplicatedRetiredCount
                        + (int) blockIds.stream()
                                .filter(blockId -> !isFullyReplicated(blockId))
                                .count(),
                (int) blockIds.stream()
                        .filter(blockId -> listAvailableReplicas(blockId).isEmpty())
                        .count(),
                uncommittedBlocks.size(),
                (int) blockIds.stream()
                        .filter(blockId -> !groups.isReplicaSet(state.getReplicas(blockId)))
                        .count());
    }
}
