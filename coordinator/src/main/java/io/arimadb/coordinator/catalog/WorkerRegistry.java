package io.arimadb.coordinator.catalog;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.NodeAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** Every worker that ever registered. Entries are never deleted, so ids are never reused. */
record WorkerRegistry(PSortedMap<Integer, WorkerEntry> workersById, PMap<String, Integer> idsByDiskId) {
    static final WorkerRegistry EMPTY = new WorkerRegistry(TreePMap.empty(), HashTreePMap.empty());

    WorkerRegistry putWorker(WorkerEntry worker) {
        return new WorkerRegistry(
                workersById.plus(worker.id(), worker), idsByDiskId.plus(worker.diskId(), worker.id()));
    }

    Optional<WorkerEntry> findByDiskId(String diskId) {
        return Optional.ofNullable(idsByDiskId.get(diskId))
                .map(workersById::get)
                .filter(worker -> worker.diskId().equals(diskId));
    }

    WorkerEntry createRegistration(
            NodeAddress address, String zone, String diskId, String previousDiskId, long version) {
        Optional<WorkerEntry> known = findByDiskId(diskId).or(() -> findByDiskId(previousDiskId));
        int id = known.map(WorkerEntry::id).orElseGet(() -> chooseId(address));
        long zoneVersion = Optional.ofNullable(workersById.get(id))
                .map(previous -> previous.zone().equals(zone) ? previous.zoneVersion() : version)
                .orElse(0L);
        return new WorkerEntry(
                id,
                address,
                zone,
                diskId,
                known.map(WorkerEntry::state).orElse(WorkerState.ACTIVE),
                version,
                zoneVersion,
                known.filter(WorkerEntry::wasDecommissionedLive).isPresent());
    }

    private int chooseId(NodeAddress address) {
        return workersById.values().stream()
                .filter(worker -> worker.address().equals(address) && worker.state() != WorkerState.REMOVED)
                .max(Comparator.comparingLong(WorkerEntry::version))
                .map(WorkerEntry::id)
                .orElse(workersById.size() + 1);
    }

    /** Removing a worker that is down costs no capacity, and its lost rows cannot be deleted until then. */
    WorkerRegistry decommissionWorker(
            int workerId,
            List<Integer> downWorkerIds,
            int replicationFactor,
            long version,
            ClusterVersion clusterVersion) {
        if (getWorker(workerId).state() == WorkerState.REMOVED) {
            throw createUndefinedWorkerException(workerId);
        }
        List<Integer> uncountedIds = downWorkerIds.contains(workerId) ? List.of() : downWorkerIds;
        long remainingCount = workersById.values().stream()
                .filter(worker -> worker.state() == WorkerState.ACTIVE
                        && worker.id() != workerId
                        && !uncountedIds.contains(worker.id()))
                .count();
        if (remainingCount < replicationFactor) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot decommission worker %d: %d workers would remain, and the replication factor is %d%s"
                            .formatted(
                                    workerId,
                                    remainingCount,
                                    replicationFactor,
                                    uncountedIds.isEmpty() ? "" : "; workers " + uncountedIds + " are down"));
        }
        boolean isLive = clusterVersion.isAtLeast(ClusterVersion.THIRD) && !downWorkerIds.contains(workerId);
        return putState(getWorker(workerId), WorkerState.DRAINING, version, isLive);
    }

    /** Cluster version 2 does not record whether a worker was live when it was decommissioned, so no disk may count as lost after the raise. */
    WorkerRegistry markDrainingWorkersLive() {
        WorkerRegistry registry = this;
        for (WorkerEntry worker : workersById.values()) {
            if (worker.state() == WorkerState.DRAINING) {
                registry =
                        registry.putState(worker, worker.state(), worker.version(), /* wasDecommissionedLive= */ true);
            }
        }
        return registry;
    }

    /** A new disk can make a draining worker active again after the leader has decided to remove it. */
    WorkerRegistry removeWorker(int workerId, long version, BlockRegistry blocks) {
        if (getWorker(workerId).state() != WorkerState.DRAINING) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot remove worker %d, which is not being decommissioned".formatted(workerId));
        }
        return setState(workerId, WorkerState.REMOVED, version, blocks);
    }

    WorkerRegistry setState(int workerId, WorkerState state, long version, BlockRegistry blocks) {
        WorkerEntry worker = getWorker(workerId);
        if (state == WorkerState.REMOVED && blocks.hasReplicaOn(workerId)) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot remove worker %d, which still holds block replicas".formatted(workerId));
        }
        return putState(worker, state, version, /* wasDecommissionedLive= */ false);
    }

    private WorkerRegistry putState(
            WorkerEntry worker, WorkerState state, long version, boolean wasDecommissionedLive) {
        return putWorker(new WorkerEntry(
                worker.id(),
                worker.address(),
                worker.zone(),
                worker.diskId(),
                state,
                version,
                worker.zoneVersion(),
                wasDecommissionedLive));
    }

    boolean isAnyRemoved(List<Integer> workerIds) {
        return workerIds.stream()
                .map(workersById::get)
                .anyMatch(worker -> worker != null && worker.state() == WorkerState.REMOVED);
    }

    private WorkerEntry getWorker(int workerId) {
        return Optional.ofNullable(workersById.get(workerId))
                .orElseThrow(() -> createUndefinedWorkerException(workerId));
    }

    private static ArimadbException createUndefinedWorkerException(int workerId) {
        return new ArimadbException(ErrorCode.UNDEFINED_OBJECT, "worker %d does not exist".formatted(workerId));
    }
}
