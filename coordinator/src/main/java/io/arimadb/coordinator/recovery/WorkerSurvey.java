package io.arimadb.coordinator.recovery;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Lineage;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.coordinator.catalog.raft.witness.WitnessQuorums;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.storage.BlockId;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the workers hold and have seen. {@link WorkerSurveyor} collects it.
 *
 * @param latestPosition the default instance if no worker has seen any
 * @param lineage the latest one that a worker has seen, which may end before {@code latestPosition}
 * @param workerIds those that answered
 * @param copiedIds those of {@code workerIds} whose directories are copies, which may have forgotten a position
 * @param failures one message for each worker that gave no answer
 */
public record WorkerSurvey(
        CatalogPosition latestPosition,
        Lineage lineage,
        Set<Integer> workerIds,
        Set<Integer> copiedIds,
        Set<BlockId> storedBlockIds,
        List<String> failures) {

    /** Returns the survey that holds if the workers without an answer have lost their blocks. Without a quorum, their positions are still missing. */
    public WorkerSurvey acceptWorkerLoss(CatalogState state) {
        return hasWitnessQuorum(state)
                ? new WorkerSurvey(latestPosition, lineage, workerIds, copiedIds, storedBlockIds, List.of())
                : this;
    }

    /** Returns whether only workers without an answer may know of a later cluster version than that of {@code recovered}. */
    public boolean mayHaveMissedRaise(CatalogState recovered) {
        return !recovered.getClusterVersion().isAtLeast(VersionRange.SUPPORTED.getLatestVersion())
                && !hasWitnessQuorum(recovered);
    }

    /** Returns why the answers do not show whether the clause {@code question} holds, and the remedy. */
    public String describeShortage(String question) {
        if (copiedIds.isEmpty()) {
            return "too few workers answered to tell whether %s; start the workers, or add --accept-worker-loss if their disks are lost"
                    .formatted(question);
        }
        return "workers %s run on copied data directories, and too few others answered to tell whether %s; %srestart workers %1$s on their original directories, or add --accept-worker-loss if the original disks are lost"
                .formatted(
                        copiedIds.stream().sorted().toList(),
                        question,
                        isComplete() ? "" : "start the workers that gave no answer, ");
    }

    /** Returns whether a block that is not in {@code storedBlockIds} exists nowhere. It may have moved to any worker. */
    boolean isComplete() {
        return failures.isEmpty();
    }

    /** Returns whether too few workers gave no answer to have witnessed a commit, or to hold all replicas of a block. */
    boolean hasQuorum(CatalogState state) {
        return hasQuorumWithout(state, Set.of());
    }

    /** As {@link #hasQuorum}, where a copy counts as no answer. Only then is {@code latestPosition} that of the last acknowledged commit. */
    boolean hasWitnessQuorum(CatalogState state) {
        return hasQuorumWithout(state, copiedIds);
    }

    private boolean hasQuorumWithout(CatalogState state, Set<Integer> excludedIds) {
        // A worker with an emptied disk answers with id 0, and its former id is among the failures.
        int answerCount = workerIds.size() - (workerIds.contains(0) ? 1 : 0);
        int missingCount = failures.size() + excludedIds.size();
        Set<Integer> missingIds = state.getWorkers().stream()
                .map(WorkerEntry::id)
                .filter(id -> !workerIds.contains(id) || excludedIds.contains(id))
                .collect(Collectors.toSet());
        return missingCount == 0
                || (missingCount
                                < Math.min(state.getReplicationFactor(), Math.ceilDiv(answerCount + failures.size(), 2))
                        && !new WitnessQuorums(false).coversOtherZones(state, missingIds));
    }

    /** Returns whether the workers know that the record at {@code position} was committed. */
    boolean isCommitted(CatalogPosition position) {
        return position.getIncarnation() != 0
                && (lineage.includesRecord(position.getIncarnation(), position.getLogIndex())
                        || (position.getIncarnation() == latestPosition.getIncarnation()
                                && position.getLogIndex() <= latestPosition.getLogIndex()));
    }
}
