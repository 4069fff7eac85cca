package io.arimadb.coordinator.table;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.scheduler.Scheduler;
import io.arimadb.rpc.scheduler.WorkerHealth;
import io.arimadb.storage.BlockId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the replicas of new blocks. The workers, in a fixed pseudorandom order, form disjoint groups of {@code replication_factor},
 * and a block stays in one group, so few combinations of lost machines lose data. The last group also takes the workers
 * that are left over. See journal/placement.md. Thread-safe.
 */
public final class BlockPlacement {
    /** For compaction, which is repeated after a failure. */
    private static final int SPARE_COUNT = 4;

    /** A cluster of up to this many workers keeps the order of their ids. */
    private static final int UNSHUFFLED_COUNT = 9;

    private static final long LOW_DISK_BYTES = 64 << 20;
    private static final int MAX_CURSOR_COUNT = 10_000;

    private final Catalog catalog;
    private final Membership membership;
    private final WorkerHealth health;
    /** One round-robin cursor per table name: a shared one would unbalance tables that are written concurrently. */
    private final LoadingCache<String, AtomicLong> cursors;

    public BlockPlacement(Catalog catalog, Membership membership, Scheduler scheduler) {
        this.catalog = catalog;
        this.membership = membership;
        this.health = scheduler.getHealth();
        this.cursors = CacheBuilder.newBuilder()
                .maximumSize(MAX_CURSOR_COUNT)
                .build(CacheLoader.from(
                        () -> new AtomicLong(scheduler.getRandom().nextInt())));
    }

    /** Throws {@code UNAVAILABLE} if fewer than {@code replication_factor} workers take writes. Every other live worker is a spare. */
    public BlockTarget chooseTarget(String tableName, BlockId id) {
        return createTarget(
                id, List.of(), 0, _ -> true, Integer.MAX_VALUE, cursors.getUnchecked(tableName)::getAndIncrement);
    }

    /** As {@link #chooseTarget(String, BlockId)}, starting with those of {@code workerIds} that take writes.
     *
     * @param groupingIndex 0 for the usual groups; each other value gives every worker other partners
     */
    public BlockTarget chooseTarget(BlockId id, List<Integer> workerIds, int groupingIndex) {
        return chooseTarget(id, workerIds, groupingIndex, _ -> true);
    }

    /** As {@link #chooseTarget(BlockId, List, int)}, with the workers that fail {@code hasRoom} as the last choice. */
    public BlockTarget chooseTarget(
            BlockId id, List<Integer> workerIds, int groupingIndex, Predicate<Integer> hasRoom) {
        return createTarget(
                id, workerIds, groupingIndex, hasRoom, SPARE_COUNT, () -> id.transactionId() + id.sequence());
    }

    /** Returns whether the worker is live, has disk space, and was not recently a straggler. */
    public boolean isPreferred(int workerId) {
        return membership.getStatus(workerId).filter(this::isPreferred).isPresent();
    }

    /**
     * Returns the workers that are not draining, with the members of each group adjacent. Machines that start together get
     * their ids in order of speed, so groups of consecutive ids would leave some blocks without a fast replica. Each step of
     * the shuffle depends only on the earlier workers, so an added worker changes one group besides the last.
     */
    public List<WorkerStatus> listWorkersByGroup() {
        List<WorkerStatus> workers = new ArrayList<>(membership.getWorkers());
        workers.removeIf(WorkerStatus::draining);
        for (int index = UNSHUFFLED_COUNT; index < workers.size(); index++) {
            Collections.swap(
                    workers, index, new SplittableRandom(workers.get(index).id()).nextInt(index + 1));
        }
        return workers;
    }

    private BlockTarget createTarget(
            BlockId id,
            List<Integer> firstIds,
            int groupingIndex,
            Predicate<Integer> hasRoom,
            int spareCount,
            LongSupplier cursor) {
        int replicaCount = catalog.getLocalState().getReplicationFactor();
        List<WorkerStatus> workers = listWorkersByGroup();
        long liveCount = workers.stream().filter(WorkerStatus::live).count();
        if (liveCount < replicaCount) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "cannot write: the replication factor is %s, and only %s workers are available"
                            .formatted(replicaCount, liveCount));
        }
        regroupWorkers(workers, groupingIndex, replicaCount);
        List<WorkerStatus> firstWorkers = firstIds.stream()
                .flatMap(workerId -> workers.stream().filter(worker -> worker.id() == workerId && worker.live()))
                .toList();
        rotateToGroup(
                workers,
                firstWorkers.isEmpty()
                        ? chooseFirstIndex(cursor.getAsLong(), workers)
                        : workers.indexOf(firstWorkers.getFirst()),
                replicaCount);
        Map<Boolean, List<WorkerStatus>> byPreference =
                workers.stream().filter(WorkerStatus::live).collect(Collectors.partitioningBy(this::isPreferred));
        List<Integer> workerIds = Stream.of(firstWorkers, byPreference.get(true), byPreference.get(false))
                .flatMap(List::stream)
                .map(WorkerStatus::id)
                .distinct()
                .sorted(Comparator.comparing(hasRoom.negate()::test))
                .limit((long) replicaCount + spareCount)
                .toList();
        return BlockTarget.newBuilder()
                .setId(BlockMessages.toMessage(id))
                .addAllReplicaWorkerIds(workerIds.subList(0, replicaCount))
                .addAllSpareWorkerIds(workerIds.subList(replicaCount, workerIds.size()))
                .build();
    }

    /** Cycles through the preferred workers only, so that the share of a dead group does not all go to the next one. */
    private int chooseFirstIndex(long position, List<WorkerStatus> workers) {
        int[] indexes = IntStream.range(0, workers.size())
                .filter(index -> isPreferred(workers.get(index)))
                .toArray();
        return indexes.length == 0
                ? Math.floorMod(position, workers.size())
                : indexes[Math.floorMod(position, indexes.length)];
    }

    private boolean isPreferred(WorkerStatus worker) {
        return worker.live() && !health.isPenalized(worker.id()) && worker.getFreeDiskBytes() >= LOW_DISK_BYTES;
    }

    /** Moves each group's member {@code k} back by {@code k * groupingIndex} groups. */
    private static void regroupWorkers(List<WorkerStatus> workers, int groupingIndex, int groupSize) {
        List<WorkerStatus> original = List.copyOf(workers);
        int groupedCount = workers.size() / groupSize * groupSize;
        for (int index = 0; index < groupedCount; index++) {
            workers.set(index, original.get((index + index % groupSize * groupingIndex * groupSize) % groupedCount));
        }
    }

    /** Puts the worker at {@code firstIndex} first, then the rest of its group, then the following groups. */
    private static void rotateToGroup(List<WorkerStatus> workers, int firstIndex, int groupSize) {
        int lastGroupStart = (workers.size() / groupSize - 1) * groupSize;
        int groupStart = Math.min(firstIndex - firstIndex % groupSize, lastGroupStart);
        int groupEnd = groupStart == lastGroupStart ? workers.size() : groupStart + groupSize;
        Collections.rotate(workers.subList(groupStart, groupEnd), groupStart - firstIndex);
        Collections.rotate(workers, -groupStart);
    }
}
