package io.arimadb.coordinator.placement;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.GroupAssignment;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.scheduler.Scheduler;
import io.arimadb.rpc.scheduler.WorkerHealth;
import io.arimadb.storage.BlockId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the workers of a block, for writes, compaction, repair and rebalancing. A block belongs on one replica set of
 * the {@link ReplicaGroups}. A member that cannot take it has a substitute, until repair moves the block. Thread-safe.
 */
public final class ReplicaPolicy {
    /** For compaction, which is repeated after a failure. */
    private static final int SPARE_COUNT = 4;

    private static final long LOW_DISK_BYTES = 64 << 20;
    private static final int MAX_CURSOR_COUNT = 10_000;

    private final Catalog catalog;
    private final Membership membership;
    private final WorkerHealth health;
    /** One round-robin cursor per table name: a shared one would unbalance tables that are written concurrently. */
    private final LoadingCache<String, AtomicLong> cursors;

    private final LoadingCache<Topology, ReplicaGroups> groupsByTopology = CacheBuilder.newBuilder()
            .maximumSize(2)
            .concurrencyLevel(1)
            .build(CacheLoader.from(Topology::createGroups));

    /** All that the groups depend on. */
    private record Topology(
            GroupAssignment stored,
            Map<Integer, String> zonesByWorkerId,
            Set<Integer> drainingIds,
            int replicationFactor) {
        ReplicaGroups createGroups() {
            SortedMap<Integer, String> eligible = new TreeMap<>(zonesByWorkerId);
            eligible.keySet().removeAll(drainingIds);
            if (Sets.difference(eligible.keySet(), stored.failedWorkerIds()).size() >= replicationFactor) {
                eligible.keySet().removeAll(stored.failedWorkerIds());
            }
            return new ReplicaGroups(
                    GroupPlanner.planGroups(stored.groups(), eligible, replicationFactor),
                    zonesByWorkerId,
                    replicationFactor);
        }
    }

    public ReplicaPolicy(Catalog catalog, Membership membership, Scheduler scheduler) {
        this.catalog = catalog;
        this.membership = membership;
        this.health = scheduler.getHealth();
        this.cursors = CacheBuilder.newBuilder()
                .maximumSize(MAX_CURSOR_COUNT)
                .build(CacheLoader.from(
                        () -> new AtomicLong(scheduler.getRandom().nextInt())));
    }

    /**
     * Returns the catalog's groups, adapted to the workers that have joined, left or changed their zones since the leader
     * stored them. All coordinators adapt them in the same way, so no write waits for the leader's next round.
     */
    public ReplicaGroups getGroups() {
        return getGroups(catalog.getLocalState().getGroupAssignment());
    }

    /** Returns what {@link #getGroups()} would, if the catalog stored {@code assignment}. */
    public ReplicaGroups getGroups(GroupAssignment assignment) {
        List<WorkerStatus> workers = membership.getWorkers();
        return groupsByTopology.getUnchecked(new Topology(
                assignment,
                workers.stream().collect(Collectors.toMap(WorkerStatus::id, WorkerStatus::zone)),
                workers.stream()
                        .filter(WorkerStatus::draining)
                        .map(WorkerStatus::id)
                        .collect(Collectors.toSet()),
                catalog.getLocalState().getReplicationFactor()));
    }

    /** Throws {@code UNAVAILABLE} if fewer than {@code replication_factor} workers take writes. Every other live worker is a spare. */
    public BlockTarget chooseTarget(String tableName, BlockId id) {
        Selection selection = new Selection();
        selection.checkWritable();
        List<Integer> replicaSet =
                selection.groups.getReplicaSet(selection.chooseFirstWorker(cursors.getUnchecked(tableName)));
        return selection.createTarget(id, selection.orderWorkers(List.of(), replicaSet, _ -> true), Integer.MAX_VALUE);
    }

    /**
     * As {@link #chooseTarget(String, BlockId)} for a compaction. The block goes to the first of {@code holderIds} that
     * takes writes, and to the replica set of that worker that has the most holders.
     *
     * @param hasCapacity the workers that fail it are the last choice
     */
    public BlockTarget chooseTarget(BlockId id, List<Integer> holderIds, Predicate<Integer> hasCapacity) {
        Selection selection = new Selection();
        selection.checkWritable();
        List<Integer> writableIds =
                holderIds.stream().filter(selection.writableById::containsKey).toList();
        List<Integer> replicaSet = selection.findClosestSet(
                writableIds.isEmpty()
                        ? List.of(selection.chooseFirstWorker(new AtomicLong(id.transactionId() + id.sequence())))
                        : writableIds);
        List<Integer> firstIds = writableIds.stream()
                .filter(hasCapacity.and(replicaSet::contains))
                .distinct()
                .toList();
        return selection.createTarget(id, selection.orderWorkers(firstIds, replicaSet, hasCapacity), SPARE_COUNT);
    }

    /** Returns the other workers that take writes, the best choice for a further replica of a block on {@code holderIds} first. */
    public List<Integer> listSubstitutes(List<Integer> holderIds) {
        Selection selection = new Selection();
        List<Integer> workerIds = selection.orderWorkers(holderIds, selection.findClosestSet(holderIds), _ -> true);
        return workerIds.subList(holderIds.size(), workerIds.size());
    }

    /**
     * Returns the workers of which one must store a block before it is committed. There are none if {@code replicaIds}
     * are in two zones already, or if no worker of another zone is live and has disk space.
     */
    public List<Integer> listSecondZoneWorkers(List<Integer> replicaIds) {
        Set<String> zones = replicaIds.stream()
                .flatMap(workerId -> membership.getStatus(workerId).stream())
                .map(WorkerStatus::zone)
                .collect(Collectors.toSet());
        if (replicaIds.size() < 2
                || zones.size() != 1
                || membership.getWorkers().stream().map(WorkerStatus::zone).allMatch(zones::contains)) {
            return List.of();
        }
        return listSubstitutes(replicaIds).stream()
                .filter(workerId -> membership
                        .getStatus(workerId)
                        .filter(worker -> !zones.contains(worker.zone()) && hasDiskSpace(worker))
                        .isPresent())
                .toList();
    }

    /** Returns whether the worker is live, has disk space, and was not recently a straggler. */
    public boolean isPreferred(int workerId) {
        return membership.getStatus(workerId).filter(this::isPreferred).isPresent();
    }

    private boolean isPreferred(WorkerStatus worker) {
        return worker.live() && !health.isPenalized(worker.id()) && hasDiskSpace(worker);
    }

    private static boolean hasDiskSpace(WorkerStatus worker) {
        return worker.getWritableDiskBytes() >= LOW_DISK_BYTES;
    }

    /** The groups and the workers that take writes, as one decision sees them. */
    private final class Selection {
        final int replicaCount = catalog.getLocalState().getReplicationFactor();
        final Map<Integer, WorkerStatus> writableById =
                Maps.uniqueIndex(Iterables.filter(membership.getWorkers(), WorkerStatus::isWritable), WorkerStatus::id);
        final ReplicaGroups groups = getGroups();
        final Set<Integer> preferredIds = Set.copyOf(
                Maps.filterValues(writableById, ReplicaPolicy.this::isPreferred).keySet());

        void checkWritable() {
            if (writableById.size() < replicaCount || groups.getGroups().isEmpty()) {
                throw new ArimadbException(
                        ErrorCode.UNAVAILABLE,
                        "cannot write: the replication factor is %s, and only %s workers are available"
                                .formatted(replicaCount, writableById.size()));
            }
        }

        /**
         * Cycles through the preferred members only, so that the share of a dead group does not all go to the next one.
         * A member takes part in the fraction of the cycles that is its weight.
         */
        int chooseFirstWorker(AtomicLong cursor) {
            List<Integer> workerIds = new ArrayList<>(groups.listMembers());
            if (!Collections.disjoint(preferredIds, workerIds)) {
                workerIds.retainAll(preferredIds);
            }
            while (true) {
                long position = cursor.getAndIncrement();
                int workerId = workerIds.get(Math.floorMod(position, workerIds.size()));
                long cycle = Math.floorDiv(position, workerIds.size());
                double weight = groups.getWeight(workerId);
                if (Math.floor((cycle + 1) * weight) > Math.floor(cycle * weight)) {
                    return workerId;
                }
            }
        }

        /** Returns the set that contains the first of {@code holderIds}, and the most of the others. */
        List<Integer> findClosestSet(List<Integer> holderIds) {
            int firstId = holderIds.getFirst();
            return Stream.concat(Stream.of(groups.getReplicaSet(firstId)), groups.listContainingSets(firstId).stream())
                    .min(Comparator.comparingLong(
                            set -> -set.stream().filter(holderIds::contains).count()))
                    .map(set -> Stream.concat(Stream.of(firstId), set.stream())
                            .distinct()
                            .toList())
                    .orElseThrow();
        }

        /** Orders the workers after {@code firstIds} by capacity, by preference, by zone, and then by distance from {@code replicaSet}. */
        List<Integer> orderWorkers(List<Integer> firstIds, List<Integer> replicaSet, Predicate<Integer> hasCapacity) {
            Map<Integer, List<Integer>> idsByPriority = Stream.of(
                            replicaSet, groups.listMembersFrom(replicaSet.getFirst()), writableById.keySet())
                    .flatMap(Collection::stream)
                    .filter(writableById::containsKey)
                    .collect(Collectors.groupingBy(
                            id -> (hasCapacity.test(id) ? 0 : 2) + (preferredIds.contains(id) ? 0 : 1),
                            TreeMap::new,
                            Collectors.toList()));
            List<Integer> workerIds = firstIds;
            for (List<Integer> candidateIds : idsByPriority.values()) {
                workerIds = groups.spreadOverZones(workerIds, candidateIds);
            }
            return workerIds;
        }

        BlockTarget createTarget(BlockId id, List<Integer> orderedIds, int spareCount) {
            List<Integer> workerIds =
                    orderedIds.stream().limit((long) replicaCount + spareCount).toList();
            BlockTarget.Builder target = BlockTarget.newBuilder()
                    .setId(BlockMessages.toMessage(id))
                    .addAllReplicaWorkerIds(workerIds.subList(0, replicaCount))
                    .addAllSpareWorkerIds(workerIds.subList(replicaCount, workerIds.size()));
            Map<String, Integer> indexesByZone = new HashMap<>();
            for (int workerId : workerIds) {
                target.addZoneIndexes(
                        indexesByZone.computeIfAbsent(groups.getZone(workerId), _ -> indexesByZone.size()));
            }
            return target.build();
        }
    }
}
