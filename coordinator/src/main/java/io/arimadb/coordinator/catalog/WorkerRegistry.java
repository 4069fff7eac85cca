package io.arimadb.coordinator.catalog;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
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

    WorkerEntry createRegistration(NodeAddress address, String diskId, long version) {
        return findByDiskId(diskId)
                .map(known -> new WorkerEntry(known.id(), address, diskId, known.state(), version))
                .orElseGet(() -> new WorkerEntry(chooseId(address), address, diskId, WorkerState.ACTIVE, version));
    }

    private int chooseId(NodeAddress address) {
        return workersById.values().stream()
                .filter(worker -> worker.address().equals(address) && worker.state() != WorkerState.REMOVED)
                .max(Comparator.comparingLong(WorkerEntry::version))
                .map(WorkerEntry::id)
                .orElse(workersById.size() + 1);
    }

    WorkerRegistry setState(int workerId, WorkerState state, long version, BlockRegistry blocks) {
        WorkerEntry worker = workersById.get(workerId);
        if (worker == null) {
            throw new ArimadbException(ErrorCode.UNDEFINED_OBJECT, "worker %d does not exist".formatted(workerId));
        }
        if (state == WorkerState.REMOVED && blocks.hasReplicaOn(workerId)) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot remove worker %d, which still holds block replicas".formatted(workerId));
        }
        return putWorker(new WorkerEntry(workerId, worker.address(), worker.diskId(), state, version));
    }

    boolean isAnyRemoved(List<Integer> workerIds) {
        return workerIds.stream()
                .map(workersById::get)
                .anyMatch(worker -> worker != null && worker.state() == WorkerState.REMOVED);
    }
}
