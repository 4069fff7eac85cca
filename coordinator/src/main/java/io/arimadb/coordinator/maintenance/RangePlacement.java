package io.arimadb.coordinator.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.placement.ReplicaGroups;
import io.arimadb.coordinator.placement.ReplicaPolicy;
import io.arimadb.rpc.block.DiskReserve;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.storage.BlockId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the worker that sorts each range, which becomes the first replica of its block. A placed range stays where it
 * is. The others go in consecutive runs to the workers with the smallest share of the table. In a table of many series,
 * each worker has a range of ordinals instead, so that a series has the same replicas in old and new partitions.
 */
record RangePlacement(
        CatalogState state,
        List<WorkerStatus> workers,
        ReplicaPolicy policy,
        TableSnapshot table,
        ReplicaGroups groups,
        Set<Integer> workerIds,
        Map<List<Integer>, List<Integer>> replicasByFirstIds) {
    /** The search for workers with room drops this share of them in each step. */
    private static final int OMITTED_WORKER_DIVISOR = 16;

    /** Keeps the catalog record of one compaction under its limit. */
    private static final int MAX_RANGE_COUNT = 1 << 15;

    /** The ranges that each worker sorts, and the placement that chooses the other replicas of their blocks. */
    record Assignment(RangePlacement placement, Map<Integer, List<TableRange>> rangesByWorker) {}

    RangePlacement(CatalogState state, List<WorkerStatus> workers, ReplicaPolicy policy, TableSnapshot table) {
        this(
                state,
                workers,
                policy,
                table,
                policy.getGroups(),
                Set.copyOf(Lists.transform(workers, WorkerStatus::id)),
                new ConcurrentHashMap<>());
    }

    /** As {@link #assignRanges}, but without the fullest workers if the others have room for all of {@code chosen}. */
    Assignment assignWithoutFullWorkers(List<TableRange> allRanges, List<TableRange> chosen) {
        List<WorkerStatus> candidates = workers.stream()
                .filter(worker -> getUsableBytes(worker) > 0)
                .sorted(Comparator.comparingDouble(RangePlacement::getUsableBytes))
                .toList();
        double neededBytes = state.getReplicationFactor()
                * estimateRowBytes()
                * chosen.stream().mapToDouble(TableRange::rowCount).sum();
        while (candidates.size() >= state.getReplicationFactor()
                && candidates.stream()
                                .mapToDouble(RangePlacement::getUsableBytes)
                                .sum()
                        >= neededBytes) {
            RangePlacement reduced = new RangePlacement(state, candidates, policy, table);
            Map<Integer, List<TableRange>> assigned = reduced.balanceRanges(allRanges, chosen);
            if (reduced.selectFittingRanges(assigned).equals(assigned)) {
                return new Assignment(reduced, assigned);
            }
            candidates = candidates.subList(Math.ceilDiv(candidates.size(), OMITTED_WORKER_DIVISOR), candidates.size());
        }
        return new Assignment(this, assignRanges(allRanges, chosen));
    }

    /**
     * Returns those of {@code chosen} that the disks have room for, by worker. The old blocks of ranges that are not placed
     * are freed only once all of those ranges are rewritten, so they are taken together or not at all.
     */
    Map<Integer, List<TableRange>> assignRanges(List<TableRange> allRanges, List<TableRange> chosen) {
        Map<Integer, List<TableRange>> assigned = balanceRanges(allRanges, chosen);
        Map<Integer, List<TableRange>> fitting = selectFittingRanges(assigned);
        return fitting.equals(assigned)
                ? assigned
                : selectFittingRanges(balanceRanges(
                        allRanges, chosen.stream().filter(TableRange::isPlaced).toList()));
    }

    /** Returns the replicas of the block that {@code workerId} has sorted {@code range} into, and spares. */
    BlockTarget chooseTarget(BlockId id, TableRange range, int workerId) {
        return policy
                .chooseTarget(
                        id,
                        Lists.asList(workerId, range.getWorkerIds(state).toArray(Integer[]::new)),
                        workerIds::contains)
                .toBuilder()
                .setKeepsDiskReserve(true)
                .build();
    }

    /** Returns the likely replicas of {@link #chooseTarget}. That orders all workers, so it runs only where a set is not evident. */
    List<Integer> estimateReplicas(TableRange range, int workerId) {
        return replicasByFirstIds.computeIfAbsent(
                Lists.asList(workerId, range.getWorkerIds(state).toArray(Integer[]::new)), holderIds -> {
                    List<Integer> replicaSet = groups.getReplicaSet(workerId);
                    boolean isEvident = holderIds.size() == 1
                            && replicaSet.size() == state.getReplicationFactor()
                            && replicaSet.stream().allMatch(id -> workerIds.contains(id) && policy.isPreferred(id));
                    return isEvident
                            ? replicaSet
                            : chooseTarget(new BlockId(0, 0), range, workerId).getReplicaWorkerIdsList();
                });
    }

    /** Returns whether {@link #chooseTarget} needs no substitute now. */
    boolean usesReplicaSet(TableRange range, int workerId) {
        return policy.getGroups()
                .isReplicaSet(chooseTarget(new BlockId(0, 0), range, workerId).getReplicaWorkerIdsList());
    }

    /** Returns the fraction of the table's rows that each of the workers should sort. */
    Map<Integer, Double> computeShares() {
        double totalWeight = workers.stream()
                .mapToDouble(worker -> groups.getWeight(worker.id()))
                .sum();
        return workers.stream()
                .collect(Collectors.toMap(
                        WorkerStatus::id,
                        worker ->
                                totalWeight == 0 ? 1.0 / workers.size() : groups.getWeight(worker.id()) / totalWeight));
    }

    private Map<Integer, List<TableRange>> balanceRanges(List<TableRange> allRanges, List<TableRange> chosen) {
        Map<Integer, Long> rowCounts = new TreeMap<>();
        workers.forEach(worker -> rowCounts.put(worker.id(), 0L));
        Map<Integer, List<TableRange>> assigned = new TreeMap<>();
        Set<TableRange> chosenSet = Set.copyOf(chosen.subList(0, Math.min(chosen.size(), MAX_RANGE_COUNT)));
        Deque<TableRange> unplaced = new ArrayDeque<>();
        // Tables start at different workers, or those with few ranges would all be on the first ones.
        List<Integer> orderedIds = Stream.concat(groups.listMembers().stream(), rowCounts.keySet().stream())
                .filter(rowCounts::containsKey)
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.rotate(orderedIds, Hashing.consistentHash(table.id(), orderedIds.size()));
        List<TableRange> orderedRanges =
                TableRange.sortBySeries(allRanges, table.schema().getKeyCodec());
        Map<TableRange, Integer> ownerIds =
                table.schema().hasSeriesColumn() ? findOrdinalOwners(orderedRanges, orderedIds) : Map.of();
        for (TableRange range : orderedRanges) {
            Optional<Integer> workerId = range.getWorkerIds(state).stream()
                    .filter(rowCounts::containsKey)
                    .findFirst()
                    .or(() -> Optional.ofNullable(range.isMoved() ? null : ownerIds.get(range)));
            workerId.ifPresent(id -> rowCounts.merge(id, range.rowCount(), Long::sum));
            if (chosenSet.contains(range)) {
                workerId.<Collection<TableRange>>map(id -> assigned.computeIfAbsent(id, _ -> new ArrayList<>()))
                        .orElse(unplaced)
                        .add(range);
            }
        }
        long totalRowCount = allRanges.stream().mapToLong(TableRange::rowCount).sum();
        Map<Integer, Double> shares = computeShares();
        orderedIds.sort(Comparator.comparing(rowCounts::get));
        double missingRowCount = 0;
        for (int workerId : orderedIds) {
            missingRowCount += Math.max(
                    0, totalRowCount * requireNonNull(shares.get(workerId)) - requireNonNull(rowCounts.get(workerId)));
            while (!unplaced.isEmpty()
                    && (2 * missingRowCount >= unplaced.element().rowCount() || workerId == orderedIds.getLast())) {
                missingRowCount -= unplaced.element().rowCount();
                assigned.computeIfAbsent(workerId, _ -> new ArrayList<>()).add(unplaced.remove());
            }
        }
        assigned.values()
                .forEach(ranges -> ranges.sort(
                        Comparator.comparingLong(range -> range.keys().firstKey())));
        return assigned;
    }

    /** Divides {@code orderedRanges} among the workers by their shares, wherever the ranges are now. */
    private Map<TableRange, Integer> findOrdinalOwners(List<TableRange> orderedRanges, List<Integer> orderedIds) {
        Map<Integer, Double> shares = computeShares();
        long totalRowCount =
                orderedRanges.stream().mapToLong(TableRange::rowCount).sum();
        Map<TableRange, Integer> ownerIds = new HashMap<>();
        Iterator<Integer> nextIds = orderedIds.iterator();
        int workerId = orderedIds.getFirst();
        double missingRowCount = 0;
        for (TableRange range : orderedRanges) {
            while (2 * missingRowCount < range.rowCount() && nextIds.hasNext()) {
                workerId = nextIds.next();
                missingRowCount += totalRowCount * requireNonNull(shares.get(workerId));
            }
            ownerIds.put(range, workerId);
            missingRowCount -= range.rowCount();
        }
        return ownerIds;
    }

    private Map<Integer, List<TableRange>> selectFittingRanges(Map<Integer, List<TableRange>> assigned) {
        DiskLedger ledger = new DiskLedger(
                this,
                assigned.values().stream()
                        .flatMap(List::stream)
                        .mapToLong(TableRange::rowCount)
                        .sum());
        Map<Integer, List<TableRange>> fitting = new TreeMap<>();
        assigned.forEach((workerId, ranges) -> {
            for (TableRange range : ranges) {
                if (ledger.tryReserve(workerId, range)) {
                    fitting.computeIfAbsent(workerId, _ -> new ArrayList<>()).add(range);
                }
            }
        });
        return fitting;
    }

    double estimateRowBytes() {
        return (double) table.sumStoredBytes() / table.sumStoredRows();
    }

    static double getUsableBytes(WorkerStatus worker) {
        return (double) DiskReserve.getUsableBytes(
                worker.getDiskBudgetBytes(), worker.getDiskBudgetBytes() - worker.getWritableDiskBytes());
    }
}
