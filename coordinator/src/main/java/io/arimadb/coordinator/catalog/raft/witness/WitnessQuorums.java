package io.arimadb.coordinator.catalog.raft.witness;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.coordinator.catalog.WorkerState;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.ConfirmedCommit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which workers confirm a commit, and which complete a survey. A commit needs W workers, in two zones if there are at least three. A survey is
 * complete if the workers without an answer could not have confirmed a commit. So the two always share a worker, and neither needs a particular
 * zone. A <em>dominant</em> zone leaves fewer than W workers outside it, and has further quorums from cluster version 3. See journal/witness-zones.md.
 */
public record WitnessQuorums(boolean isSingleCoordinator) {
    /** With fewer, the loss of a zone would leave only one. */
    private static final int MIN_ZONE_COUNT = 3;

    /** Returns the workers that are not removed, with their zones alternating. */
    static List<WorkerEntry> listWitnesses(CatalogState state) {
        Map<String, Integer> countsByZone = new HashMap<>();
        Map<Integer, Integer> ranksById = new HashMap<>();
        List<WorkerEntry> workers = state.getWorkers().stream()
                .filter(worker -> worker.state() != WorkerState.REMOVED)
                .toList();
        workers.forEach(worker -> ranksById.put(worker.id(), countsByZone.merge(worker.zone(), 1, Integer::sum)));
        return workers.stream()
                .sorted(Comparator.comparingInt(worker -> ranksById.getOrDefault(worker.id(), 0)))
                .toList();
    }

    /** Decommissioning is how the operator of a single coordinator gives up on a witness, so it counts at once. */
    boolean isWitness(WorkerEntry worker) {
        return isSingleCoordinator ? worker.state() == WorkerState.ACTIVE : worker.state() != WorkerState.REMOVED;
    }

    /** Returns W, the number of workers that must save a commit's position. It is no more than a write of rows needs. */
    int getConfirmationCount(CatalogState state, int witnessCount) {
        return Math.min(state.getReplicationFactor(), Math.ceilDiv(witnessCount, 2));
    }

    /** Returns whether {@code workerIds} lie in as many zones as the witnesses of a commit must. */
    public boolean spansZones(CatalogState state, Set<Integer> workerIds) {
        return !needsTwoZones(state)
                || countZones(listWitnesses(state).stream()
                                .filter(worker -> workerIds.contains(worker.id()))
                                .toList())
                        > 1;
    }

    boolean needsTwoZones(CatalogState state) {
        List<WorkerEntry> witnesses = listWitnesses(state);
        return canSpanZones(getConfirmationCount(state, witnesses.size())) && countZones(witnesses) >= MIN_ZONE_COUNT;
    }

    /**
     * Returns whether {@code savedIds} intersect every survey that starts from a log between {@code previous} and {@code state}. Such a
     * log may lack the latest workers, still have those that were removed, or have others in their former zones.
     */
    public boolean confirmsCommit(CatalogState state, ConfirmedCommit previous, Set<Integer> savedIds) {
        // No survey of a log without workers is complete.
        int lastKnownId = previous.getLastWorkerId() == 0 ? Integer.MAX_VALUE : previous.getLastWorkerId();
        int witnessCount = 0;
        int savedCount = 0;
        Set<String> zones = new HashSet<>();
        Set<String> savedZones = new HashSet<>();
        boolean hasFormerZones = false;
        List<WorkerEntry> witnesses = new ArrayList<>();
        // The survey of a log from before the raise has only the other quorums.
        boolean allowsDominantZone = allowsDominantZone(ClusterVersion.fromMessage(previous.getClusterVersion()));
        for (WorkerEntry worker : state.getWorkers()) {
            boolean hasChangedZone = worker.zoneVersion() > previous.getLogIndex();
            if (isWitness(worker) || (!isSingleCoordinator && worker.version() > previous.getLogIndex())) {
                witnessCount++;
                witnesses.add(worker);
                zones.add(worker.zone());
                hasFormerZones |= hasChangedZone;
            }
            if (isWitness(worker) && savedIds.contains(worker.id())) {
                savedCount++;
                if (!hasChangedZone) {
                    savedZones.add(worker.zone());
                }
            }
            int requiredCount = getConfirmationCount(state, witnessCount);
            boolean lacksZone = canSpanZones(requiredCount)
                    && (zones.size() >= MIN_ZONE_COUNT || hasFormerZones)
                    && savedZones.size() < 2
                    && savedCount < witnessCount;
            if (worker.id() >= Math.min(lastKnownId, state.getWorkers().size())
                    && (savedCount < requiredCount || lacksZone)
                    && !(allowsDominantZone && !hasFormerZones && isDominantZoneQuorum(state, witnesses, savedIds))) {
                return false;
            }
        }
        return true;
    }

    /** Returns how many of {@code witnessCount} workers complete a survey, whatever their zones. Without workers, only a missing coordinator can answer. */
    int getSurveyCount(CatalogState state, int witnessCount) {
        int count = witnessCount - getConfirmationCount(state, witnessCount) + 1;
        return isSingleCoordinator ? Math.min(count, witnessCount) : count;
    }

    /** Returns whether the answers of all {@code witnesses} except {@code missingIds} account for every acknowledged commit. */
    public boolean completesSurvey(CatalogState state, List<WorkerEntry> witnesses, Set<Integer> missingIds) {
        if (allowsDominantZone(state.getClusterVersion()) && isDominantZoneQuorum(state, witnesses, missingIds)) {
            return false;
        }
        return witnesses.size() - missingIds.size() >= getSurveyCount(state, witnesses.size())
                || !spansZones(state, missingIds);
    }

    /** Returns whether the quorums of a dominant zone apply in addition to those that span two zones. */
    boolean hasDominantZone(CatalogState state) {
        return allowsDominantZone(state.getClusterVersion())
                && needsTwoZones(state)
                && isAnyZoneDominant(state, listWitnesses(state));
    }

    /** Returns whether {@code workerIds} include all workers outside one zone, and those span two zones. Such a quorum may have fewer than W. */
    public boolean coversOtherZones(CatalogState state, Set<Integer> workerIds) {
        return coversOtherZones(listWitnesses(state), workerIds);
    }

    private boolean coversOtherZones(List<WorkerEntry> witnesses, Set<Integer> workerIds) {
        List<WorkerEntry> others = witnesses.stream()
                .filter(worker -> !isWitness(worker) || !workerIds.contains(worker.id()))
                .toList();
        return countZones(others) <= 1 && countZones(witnesses) >= MIN_ZONE_COUNT;
    }

    /** The result holds for {@code witnesses} with any subset of their removed workers. */
    private boolean isDominantZoneQuorum(CatalogState state, List<WorkerEntry> witnesses, Set<Integer> workerIds) {
        long count = witnesses.stream()
                .filter(worker -> isWitness(worker) && workerIds.contains(worker.id()))
                .count();
        return coversOtherZones(witnesses, workerIds)
                || (count >= getConfirmationCount(state, witnesses.size()) && isAnyZoneDominant(state, witnesses));
    }

    /** The result holds for {@code witnesses} with any subset of their removed workers. */
    private boolean isAnyZoneDominant(CatalogState state, List<WorkerEntry> witnesses) {
        int minConfirmationCount = getConfirmationCount(
                state, (int) witnesses.stream().filter(this::isWitness).count());
        return witnesses.stream().collect(groupingBy(WorkerEntry::zone, counting())).values().stream()
                .anyMatch(zoneSize -> witnesses.size() - zoneSize < minConfirmationCount);
    }

    private boolean allowsDominantZone(ClusterVersion version) {
        return !isSingleCoordinator && version.isAtLeast(ClusterVersion.THIRD);
    }

    /** A single coordinator does not outlast the loss of its zone, so its witnesses may all be in one. */
    private boolean canSpanZones(int confirmationCount) {
        return !isSingleCoordinator && confirmationCount > 1;
    }

    private static long countZones(List<WorkerEntry> workers) {
        return workers.stream().map(WorkerEntry::zone).distinct().count();
    }
}
