package io.arimadb.coordinator.maintenance;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.ReplicaChange;
import io.arimadb.coordinator.maintenance.RepairPlanner.BlockCopy;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CopyBlockRequest;
import io.arimadb.rpc.scheduler.WorkerHealth;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes repair plans: copies blocks between workers, and records the changed replicas in the catalog. */
final class ReplicaRepairer {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRepairer.class);
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(20);
    /** A target starts no further copy after this time, so that the plan is renewed often. */
    private static final Duration BATCH_DURATION = Duration.ofSeconds(2);
    /** Each target receives one large block or a few small ones at a time, so this limits the concurrent copies of the cluster. */
    private static final int MAX_TARGET_COUNT = 32;

    /** A worker receives one block at a time, or up to this many under-replicated blocks within {@link #MAX_CONCURRENT_BYTES}. */
    private static final int MAX_CONCURRENT_COPY_COUNT = 8;

    private static final long MAX_CONCURRENT_BYTES = 4 << 20;

    private static final int MAX_CHANGES_PER_RECORD = 10_000;

    private final MaintenanceContext context;
    private final InventoryTracker tracker;
    private final long epoch;
    private final CopyThrottle throttle;
    private final WorkerHealth targetHealth;
    /** The workers to which no copy of their last batch succeeded. */
    private final Set<Integer> failedTargetIds = ConcurrentHashMap.newKeySet();

    private OptionalLong unresolvedTransactionId = OptionalLong.empty();

    ReplicaRepairer(MaintenanceContext context, InventoryTracker tracker, CopyThrottle throttle, long epoch) {
        this.throttle = throttle;
        this.context = context;
        this.tracker = tracker;
        this.epoch = epoch;
        this.targetHealth = context.getScheduler().getHealth();
    }

    /** Returns whether the worker should get no copies now. Being a straggler in other calls is no reason for a substitute. */
    boolean isFailing(int workerId) {
        return failedTargetIds.contains(workerId) && targetHealth.isPenalized(workerId);
    }

    /** Runs the plan's removals or one batch of its copies, and returns whether it changed anything. */
    boolean executePlan(RepairPlanner.Plan plan) {
        List<ReplicaChange> changes = new ArrayList<>(plan.removals());
        if (changes.isEmpty()) {
            Map<Integer, List<BlockCopy>> copiesByTarget = plan.copies().stream()
                    .collect(Collectors.groupingBy(BlockCopy::targetWorkerId, LinkedHashMap::new, Collectors.toList()));
            context.getScheduler()
                    .mapConcurrently(
                            copiesByTarget.values().stream()
                                    .limit(MAX_TARGET_COUNT)
                                    .toList(),
                            this::copyBlocks)
                    .forEach(changes::addAll);
        }
        Lists.partition(changes, MAX_CHANGES_PER_RECORD).forEach(this::commitChanges);
        return !changes.isEmpty();
    }

    /** Ensures that a commit with an unknown outcome is either in the local state or can no longer take effect. */
    void resolveLastCommit() {
        unresolvedTransactionId.ifPresent(
                id -> context.catalog().executeAsLeader(epoch, CatalogCommands.abortTransaction(id)));
        unresolvedTransactionId = OptionalLong.empty();
    }

    private List<ReplicaChange> copyBlocks(List<BlockCopy> copies) {
        List<ReplicaChange> changes = new ArrayList<>();
        int targetId = copies.getFirst().targetWorkerId();
        Stopwatch stopwatch = Stopwatch.createStarted(context.ticker());
        AtomicReference<@Nullable String> lastFailure = new AtomicReference<>();
        for (List<BlockCopy> concurrentCopies : groupConcurrentCopies(copies)) {
            BlockCopy first = concurrentCopies.getFirst();
            if (!first.isUrgent() && !throttle.tryAcquire(targetId, first.byteCount())) {
                break;
            }
            context.getScheduler()
                    .mapConcurrently(concurrentCopies, copy -> tryCopyBlock(copy, lastFailure::set))
                    .forEach(change -> change.ifPresent(changes::add));
            if (stopwatch.elapsed().compareTo(BATCH_DURATION) > 0
                    || Thread.currentThread().isInterrupted()) {
                break;
            }
        }
        if (!changes.isEmpty()) {
            LOGGER.info("Copied {} of {} blocks to worker {}", changes.size(), copies.size(), targetId);
            targetHealth.recordSuccess(targetId);
            failedTargetIds.remove(targetId);
        } else if (lastFailure.get() != null) {
            LOGGER.warn("Cannot copy blocks to worker {}: {}", targetId, lastFailure.get());
            targetHealth.recordFailure(targetId);
            failedTargetIds.add(targetId);
        }
        Metrics.counter("arimadb.blocks.copied").increment(changes.size());
        return changes;
    }

    /** The time of a small block is mostly its calls and its fsync, so urgent ones overlap. Any other copy runs alone. */
    private static List<List<BlockCopy>> groupConcurrentCopies(List<BlockCopy> copies) {
        List<List<BlockCopy>> groups = new ArrayList<>();
        long groupBytes = 0;
        for (BlockCopy copy : copies) {
            groupBytes += copy.byteCount();
            if (groups.isEmpty()
                    || !copy.isUrgent()
                    || groups.getLast().size() == MAX_CONCURRENT_COPY_COUNT
                    || groupBytes > MAX_CONCURRENT_BYTES) {
                groups.add(new ArrayList<>());
                groupBytes = copy.byteCount();
            }
            groups.getLast().add(copy);
        }
        return groups;
    }

    private Optional<ReplicaChange> tryCopyBlock(BlockCopy copy, Consumer<String> failureListener) {
        try {
            context.createStub(copy.targetWorkerId(), COPY_TIMEOUT)
                    .copyBlock(CopyBlockRequest.newBuilder()
                            .setId(BlockMessages.toMessage(copy.blockId()))
                            .addAllSourceWorkerIds(copy.sourceWorkerIds())
                            .setKeepsDiskReserve(!copy.isUrgent())
                            .build());
            return Optional.of(new ReplicaChange(copy.blockId(), List.of(copy.targetWorkerId()), List.of()));
        } catch (RuntimeException e) {
            failureListener.accept(String.valueOf(RpcCalls.toException(e).getMessage()));
            return Optional.empty();
        }
    }

    private void commitChanges(List<ReplicaChange> changes) {
        for (ReplicaChange change : changes) {
            tracker.requestListings(change.addedWorkerIds());
            tracker.requestListings(change.removedWorkerIds());
        }
        context.runTransaction(epoch, CatalogCommands.beginTransaction(), transactionId -> {
            unresolvedTransactionId = OptionalLong.of(transactionId);
            return CatalogCommands.changeReplicas(transactionId, changes);
        });
        unresolvedTransactionId = OptionalLong.empty();
    }
}
