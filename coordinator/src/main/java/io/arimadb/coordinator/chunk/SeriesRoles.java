package io.arimadb.coordinator.chunk;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;

/**
 * Chooses the primary and standby workers of one series' chunks. The caller holds the registry's lock.
 *
 * @param capacities the relative speed of each available worker
 */
record SeriesRoles(WorkerSet workers, IntToDoubleFunction capacities) {
    /** A chunk that moves loses its cached summaries, and measured speeds are noisy. */
    private static final double MIN_SPEEDUP = 1.1;

    private static final int MIN_SAVED_ROW_COUNT = 1 << 18;

    /**
     * How many workers share the second copies of a worker's chunks. They are chosen regardless of replicas, since a slow replica group
     * could otherwise hand no work to another (journal/search-rounds.md).
     */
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
        List<Integer> ring = listRing();
        chunksByWorker.forEach((workerId, ownChunks) -> assignStandbys(workerId, ownChunks, listPeers(workerId, ring)));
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
    private void assignStandbys(int workerId, List<Chunk> chunks, List<Integer> peerIds) {
        if (peerIds.isEmpty()) {
            chunks.forEach(chunk -> chunk.standbyWorkerId = null);
            return;
        }
        boolean hasOtherZone = !sharesZone(workerId, peerIds.getFirst());
        List<List<Integer>> candidates = new ArrayList<>();
        for (Chunk chunk : chunks) {
            Integer currentId = chunk.standbyWorkerId;
            boolean keepsStandby = currentId != null
                    && currentId != workerId
                    && workers.isAvailable(currentId)
                    && !(hasOtherZone && sharesZone(workerId, currentId));
            candidates.add(keepsStandby ? List.of(currentId) : peerIds);
        }
        int[] standbyIds = RunSplitter.assignWorkers(chunks, candidates, capacities);
        for (int i = 0; i < standbyIds.length; i++) {
            chunks.get(i).standbyWorkerId = standbyIds[i];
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

    /** Returns the workers that receive new chunks, with those of each zone evenly spaced. */
    private List<Integer> listRing() {
        Map<Integer, Double> positionsByWorker = new LinkedHashMap<>();
        Map<String, List<Integer>> idsByZone = workers.getPlacementTargets().stream()
                .filter(workers::isAvailable)
                .collect(groupingBy(id -> workers.getStatus(id).zone(), TreeMap::new, toList()));
        for (List<Integer> workerIds : idsByZone.values()) {
            for (int index = 0; index < workerIds.size(); index++) {
                positionsByWorker.put(workerIds.get(index), (index + 0.5) / workerIds.size());
            }
        }
        return positionsByWorker.keySet().stream()
                .sorted(Comparator.comparing(positionsByWorker::get))
                .toList();
    }

    /** Returns the successors of {@code workerId} in {@code ring} that are in other zones, or if there are none, those in its own. */
    private List<Integer> listPeers(int workerId, List<Integer> ring) {
        int ownIndex = ring.indexOf(workerId);
        List<Integer> ownZoneIds = new ArrayList<>();
        List<Integer> otherZoneIds = new ArrayList<>();
        for (int offset = 1; offset <= ring.size() && otherZoneIds.size() < PEER_COUNT; offset++) {
            int id = ring.get((ownIndex + offset) % ring.size());
            List<Integer> peerIds = sharesZone(workerId, id) ? ownZoneIds : otherZoneIds;
            if (id != workerId && peerIds.size() < PEER_COUNT) {
                peerIds.add(id);
            }
        }
        return otherZoneIds.isEmpty() ? ownZoneIds : otherZoneIds;
    }

    private boolean sharesZone(int workerId, int otherId) {
        return workers.getStatus(workerId)
                .zone()
                .equals(workers.getStatus(otherId).zone());
    }
}
