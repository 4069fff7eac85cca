package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.block.DiskReserve;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Limits the rewrites of blocks without their deleted rows. They may use the {@link DiskReserve}, but free space only once their sources are
 * released. Until then, merged blocks take at most half of a worker's free space, and the rest is left to users' writes. Thread-safe.
 */
final class MergeLedger {
    /** A worker's heartbeats include a new block within this time. */
    private static final Duration REPORT_DELAY = Duration.ofSeconds(5);

    private final MaintenanceContext context;
    private final List<Reservation> reservations = new ArrayList<>();
    private final Map<Integer, Long> reservedBytesByWorkerId = new HashMap<>();

    /** The space for the merged blocks of one compaction. Close it after the compaction has committed or failed. */
    final class Reservation implements AutoCloseable {
        private final List<BlockId> sourceIds = new ArrayList<>();
        private final Map<Integer, Long> bytesByWorkerId = new HashMap<>();
        private Optional<Long> endNanos = Optional.empty();

        /** Reserves the size of their sources for as many of {@code groups} as may start, and returns those. */
        List<List<BlockEntry>> reserveGroups(TableSnapshot table, List<List<BlockEntry>> groups) {
            synchronized (MergeLedger.this) {
                List<List<BlockEntry>> admitted = new ArrayList<>();
                for (List<BlockEntry> group : groups) {
                    if (canStartMerge(table, group)) {
                        admitted.add(group);
                        group.forEach(block -> {
                            sourceIds.add(block.id());
                            addBytes(context.catalog().getLocalState().getReplicas(block.id()), block.byteCount());
                        });
                    }
                }
                return admitted;
            }
        }

        /** Replaces the reserved sizes by those of the merged {@code blocks}. */
        void recordResults(List<WrittenBlock> blocks) {
            synchronized (MergeLedger.this) {
                clearBytes();
                blocks.forEach(block -> addBytes(block.getReplicaWorkerIdsList(), block.getByteCount()));
            }
        }

        @Override
        public void close() {
            synchronized (MergeLedger.this) {
                endNanos = Optional.of(context.ticker().read());
                removeSettledReservations();
            }
        }

        private void addBytes(List<Integer> workerIds, long byteCount) {
            for (int workerId : workerIds) {
                bytesByWorkerId.merge(workerId, byteCount, Long::sum);
                reservedBytesByWorkerId.merge(workerId, byteCount, Long::sum);
            }
        }

        private void clearBytes() {
            bytesByWorkerId.forEach(
                    (workerId, byteCount) -> reservedBytesByWorkerId.merge(workerId, -byteCount, Long::sum));
            bytesByWorkerId.clear();
        }

        /** Returns whether the sources are released, or the merged blocks have turned out to fit outside the reserve. */
        private boolean isSettled(CatalogState state) {
            return endNanos.isPresent()
                    && (sourceIds.stream().noneMatch(state::isRetired)
                            || (context.ticker().read() - endNanos.get() >= REPORT_DELAY.toNanos()
                                    && bytesByWorkerId.keySet().stream().noneMatch(MergeLedger.this::usesReserve)));
        }
    }

    MergeLedger(MaintenanceContext context) {
        this.context = context;
    }

    synchronized Reservation openReservation() {
        reservations.add(new Reservation());
        return reservations.getLast();
    }

    /** Returns whether {@link Reservation#reserveGroups} would now admit one of {@code groups}. */
    synchronized boolean canStartAnyMerge(TableSnapshot table, List<List<BlockEntry>> groups) {
        removeSettledReservations();
        return groups.stream().anyMatch(group -> canStartMerge(table, group));
    }

    /**
     * A merge of several blocks is small, and must keep up with the writes. A worker without reserved bytes takes one rewrite of any size, so that a
     * nearly full disk still gets space back.
     */
    private boolean canStartMerge(TableSnapshot table, List<BlockEntry> group) {
        BlockEntry block = group.getFirst();
        return group.size() > 1
                || table.isFullyDeleted(block)
                || context.catalog().getLocalState().getReplicas(block.id()).stream()
                        .flatMap(workerId -> findLiveWorker(workerId).stream())
                        .allMatch(worker -> {
                            long reservedBytes = reservedBytesByWorkerId.getOrDefault(worker.id(), 0L);
                            return reservedBytes == 0
                                    || reservedBytes + block.byteCount() <= worker.getFreeDiskBytes() / 2;
                        });
    }

    private void removeSettledReservations() {
        CatalogState state = context.catalog().getLocalState();
        List<Reservation> settled = reservations.stream()
                .filter(reservation -> reservation.isSettled(state))
                .toList();
        settled.forEach(Reservation::clearBytes);
        reservations.removeAll(settled);
    }

    private boolean usesReserve(int workerId) {
        return findLiveWorker(workerId)
                .filter(worker ->
                        DiskReserve.getUsableBytes(worker.getDiskBudgetBytes(), worker.getUsedDiskBytes()) < 0)
                .isPresent();
    }

    private Optional<WorkerStatus> findLiveWorker(int workerId) {
        return context.membership().getStatus(workerId).filter(WorkerStatus::live);
    }
}
