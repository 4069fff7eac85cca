package io.arimadb.coordinator.chunk;

import com.google.common.base.Suppliers;
import io.arimadb.coordinator.membership.WorkerStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;

/**
 * Chooses the primary and standby workers of one series' chunks. The caller holds the registry's lock.
 *
 * @param capacities the relative speed of each available worker
 */
record SeriesRoles(WorkerSet workers, IntToDoubleFunction capacities, int replicationFactor) {
    /** A chunk that moves loses its cached summaries, and measured speeds are noisy. */
    private static final double MIN_SPEEDUP = 1.1;

    private static final int MIN_SAVED_ROW_COUNT = 1 << 18;

    /** How many workers share the second copies of a worker's chunks that have no other replica. */
    private static final int PEER_COUNT = 4;

    /** {@code chunks} are in key order. */
    void assignRoles(List<Chunk> chunks) {
        assignPrimaries(chunks);
        Map<Integer, List<Chunk>> chunksByWorker = new LinkedHashMap<>();
        for (Chunk chunk : chunks) {
            Optional.ofNullable(chunk.primaryWorkerId)
                    .filter(workers::isAvailable)
                    .or(() -> chunk.getHolders(workers).stream().findFirst())
                    .ifPresent(id -> chunksByWorker
                            .computeIfAbsent(id, _ -> new ArrayList<>())
                            .add(chunk));
        }
        chunksByWorker.forEach(this::assignStandbys);
    }

    /** Skips the chunks without an available replica. */
    private void assignPrimaries(List<Chunk> allChunks) {
        List<Chunk> chunks = new ArrayList<>();
        List<List<Integer>> candidates = new ArrayList<>();
        Map<List<Integer>, List<Integer>> availableIdsByReplicas = new HashMap<>();
        for (Chunk chunk : allChunks) {
            List<Integer> availableIds = availableIdsByReplicas.computeIfAbsent(chunk.replicaIds, this::listReplicas);
            if (!availableIds.isEmpty()) {
                chunks.add(chunk);
                candidates.add(availableIds);
            }
        }
        int[] balancedIds = RunSplitter.assignWorkers(chunks, candidates, capacities);
        int[] currentIds = new int[chunks.size()];
        Arrays.setAll(currentIds, i -> {
            Integer workerId = chunks.get(i).primaryWorkerId;
            return workerId != null && candidates.get(i).contains(workerId) ? workerId : balancedIds[i];
        });
        boolean isMoved = RunSplitter.computeMakespan(chunks, currentIds, capacities)
                > MIN_SPEEDUP * RunSplitter.computeMakespan(chunks, balancedIds, capacities) + MIN_SAVED_ROW_COUNT;
        for (int i = 0; i < currentIds.length; i++) {
            chunks.get(i).primaryWorkerId = isMoved ? balancedIds[i] : currentIds[i];
            if (isMoved) {
                chunks.get(i).standbyWorkerId = null;
            }
        }
    }

    /** Splits the chunks that {@code workerId} processes between the others, as its failure would. */
    private void assignStandbys(int workerId, List<Chunk> chunks) {
        List<Chunk> covered = new ArrayList<>();
        List<List<Integer>> candidates = new ArrayList<>();
        // These visit all workers, and the chunks of a clustered table need neither.
        Supplier<List<Integer>> peerIds = Suppliers.memoize(() -> listPeers(workerId));
        Supplier<Set<Integer>> otherWorkerIds = Suppliers.memoize(() -> Set.copyOf(selectOtherWorkers(
                workerId,
                workers.getLiveWorkers().stream().map(WorkerStatus::id).toList())));
        Map<List<Integer>, List<Integer>> otherIdsByReplicas = new HashMap<>();
        for (Chunk chunk : chunks) {
            boolean usesPeers = chunk.replicaIds.isEmpty() || replicationFactor == 1;
            List<Integer> otherIds = usesPeers
                    ? peerIds.get()
                    : otherIdsByReplicas.computeIfAbsent(
                            chunk.replicaIds, ids -> selectOtherWorkers(workerId, listReplicas(ids)));
            Integer currentId = chunk.standbyWorkerId;
            if (currentId != null
                    && currentId != workerId
                    && (usesPeers ? otherWorkerIds.get().contains(currentId) : otherIds.contains(currentId))) {
                otherIds = List.of(currentId);
            }
            if (otherIds.isEmpty()) {
                chunk.standbyWorkerId = null;
            } else {
                covered.add(chunk);
                candidates.add(otherIds);
            }
        }
        int[] standbyIds = RunSplitter.assignWorkers(covered, candidates, capacities);
        for (int i = 0; i < standbyIds.length; i++) {
            covered.get(i).standbyWorkerId = standbyIds[i];
        }
    }

    /** The first replica is in the middle, so the pieces that it gives away are next to the others' second copies. */
    private List<Integer> listReplicas(List<Integer> replicaIds) {
        List<Integer> workerIds = new ArrayList<>(replicaIds);
        workerIds.removeIf(id -> !workers.isAvailable(id));
        if (!workerIds.isEmpty()) {
            Collections.swap(workerIds, 0, RunSplitter.getPrimaryIndex(workerIds.size()));
        }
        return workerIds;
    }

    private List<Integer> listPeers(int workerId) {
        List<Integer> targetIds = new ArrayList<>(workers.getPlacementTargets());
        Collections.rotate(targetIds, -targetIds.indexOf(workerId) - 1);
        return selectOtherWorkers(workerId, targetIds).stream()
                .limit(PEER_COUNT)
                .toList();
    }

    /** Returns the available candidates in other zones than {@code workerId}, or if there are none, those in its own. */
    private List<Integer> selectOtherWorkers(int workerId, List<Integer> candidateIds) {
        String zone = workers.getStatus(workerId).zone();
        List<Integer> otherIds = candidateIds.stream()
                .filter(id -> id != workerId && workers.isAvailable(id))
                .toList();
        List<Integer> otherZoneIds = otherIds.stream()
                .filter(id -> !workers.getStatus(id).zone().equals(zone))
                .toList();
        return otherZoneIds.isEmpty() ? otherIds : otherZoneIds;
    }
}
