package io.arimadb.coordinator.maintenance;

import com.google.common.collect.ImmutableList;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.placement.ReplicaGroups;
import io.arimadb.storage.BlockId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Chooses whole blocks that move from the replica sets with the most bytes to those with the fewest. A block moves only
 * to a set that has less of its table, so this never undoes the work of the {@link Rebalancer}.
 */
final class DiskBalancer {
    /** Nothing moves while all sets are within this fraction of their shares, since writes keep changing them. */
    private static final double TOLERANCE = 0.1;

    /** Bounds the time of a plan. The next plan continues it. */
    private static final int MAX_MOVE_COUNT = 4096;

    private final CopyTargets targets;
    private final Map<Set<Integer>, SetUsage> usages = new LinkedHashMap<>();
    private final Map<BlockId, List<Integer>> moves = new HashMap<>();

    /** What one replica set stores. */
    private static final class SetUsage {
        /** The set, once for each worker that can be its first replica. */
        final List<List<Integer>> orders = new ArrayList<>();
        /** The blocks that may still move, in key order. */
        final Map<Long, List<BlockEntry>> blocksByTableId = new TreeMap<>();

        final Map<Long, Long> byteCountsByTableId = new HashMap<>();
        double weight;
        long byteCount;

        void addBytes(long tableId, long addedBytes) {
            byteCount += addedBytes;
            byteCountsByTableId.merge(tableId, addedBytes, Long::sum);
        }

        double getLoad() {
            return byteCount / weight;
        }

        double getTableLoad(long tableId) {
            return byteCountsByTableId.getOrDefault(tableId, 0L) / weight;
        }
    }

    private DiskBalancer(ReplicaView view, ReplicaGroups groups) {
        targets = new CopyTargets(view, groups, _ -> false);
        for (int workerId : groups.listMembers()) {
            List<Integer> replicaSet = groups.getReplicaSet(workerId);
            if (replicaSet.stream().allMatch(targets::isWritable)) {
                SetUsage usage = usages.computeIfAbsent(Set.copyOf(replicaSet), _ -> new SetUsage());
                usage.orders.add(replicaSet);
                usage.weight += groups.getWeight(workerId);
            }
        }
        for (TableSnapshot table : BlockSizes.listLastingTables(view.getState())) {
            for (BlockEntry block : ImmutableList.sortedCopyOf(
                    Comparator.comparingLong(entry -> entry.keyRange().firstKey()), table.getBlocks())) {
                SetUsage usage = usages.get(Set.copyOf(view.getState().getReplicas(block.id())));
                if (usage != null) {
                    usage.addBytes(table.id(), block.byteCount());
                    usage.blocksByTableId
                            .computeIfAbsent(table.id(), _ -> new ArrayList<>())
                            .add(block);
                }
            }
        }
    }

    /** Returns the new replica set of each block that should move. Sets with a member that is down take no part. */
    static Map<BlockId, List<Integer>> planMoves(ReplicaView view, ReplicaGroups groups) {
        return new DiskBalancer(view, groups).chooseMoves();
    }

    /** A pair of sets exchanges blocks until one has its share, so a table's moved blocks stay consecutive. */
    private Map<BlockId, List<Integer>> chooseMoves() {
        double meanLoad = usages.values().stream()
                        .mapToDouble(usage -> usage.byteCount)
                        .sum()
                / usages.values().stream().mapToDouble(usage -> usage.weight).sum();
        if (usages.values().stream().allMatch(usage -> Math.abs(usage.getLoad() - meanLoad) <= TOLERANCE * meanLoad)) {
            return moves;
        }
        Comparator<SetUsage> byLoad = Comparator.comparingDouble(SetUsage::getLoad);
        for (SetUsage source : ImmutableList.sortedCopyOf(byLoad.reversed(), usages.values())) {
            for (SetUsage target : ImmutableList.sortedCopyOf(byLoad, usages.values())) {
                boolean hasMoved = true;
                while (hasMoved
                        && moves.size() < MAX_MOVE_COUNT
                        && source.getLoad() > meanLoad
                        && target.getLoad() < meanLoad) {
                    hasMoved = tryMoveBlock(source, target);
                }
            }
        }
        return moves;
    }

    /** Moves the last suitable block of the table of which {@code source} has the largest surplus. */
    private boolean tryMoveBlock(SetUsage source, SetUsage target) {
        ToDoubleFunction<Long> surplus = tableId -> source.getTableLoad(tableId) - target.getTableLoad(tableId);
        List<Integer> addedIds = target.orders.getFirst().stream()
                .filter(workerId -> !source.orders.getFirst().contains(workerId))
                .toList();
        // A move that only reverses the imbalance is not worth its copies.
        double maxByteCount = (source.getLoad() - target.getLoad()) / (1 / target.weight + 0.5 / source.weight);
        Predicate<BlockEntry> isSuitable = block -> block.byteCount() <= maxByteCount
                && addedIds.stream().allMatch(workerId -> targets.hasDiskSpace(workerId, block.byteCount(), false));
        Optional<Map.Entry<Long, List<BlockEntry>>> table = source.blocksByTableId.entrySet().stream()
                .filter(entry -> surplus.applyAsDouble(entry.getKey()) > 0
                        && entry.getValue().stream().anyMatch(isSuitable))
                .max(Comparator.comparingDouble(entry -> surplus.applyAsDouble(entry.getKey())));
        table.ifPresent(entry -> {
            BlockEntry block = entry.getValue().reversed().stream()
                    .filter(isSuitable)
                    .findFirst()
                    .orElseThrow();
            entry.getValue().reversed().remove(block);
            source.addBytes(entry.getKey(), -block.byteCount());
            target.addBytes(entry.getKey(), block.byteCount());
            addedIds.forEach(workerId -> targets.reserveBytes(workerId, block.byteCount()));
            moves.put(
                    block.id(),
                    target.orders.get(Math.floorMod(
                            entry.getKey() + source.orders.getFirst().getFirst(), target.orders.size())));
        });
        return table.isPresent();
    }
}
