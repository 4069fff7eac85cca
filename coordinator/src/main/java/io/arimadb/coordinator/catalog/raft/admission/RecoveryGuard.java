package io.arimadb.coordinator.catalog.raft.admission;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.raft.witness.Quorum;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Keeps a recovery from overwriting commits that the other coordinators made after it, whose loss the operator has not accepted. A quorum of
 * workers that have saved the recovery prevents such commits. Without one, nothing orders a recovery and another log, so it starts as a new
 * cluster does: once all other coordinators are up and empty. See journal/bugs/recovery/recover-depends-on-clocks.md.
 */
public final class RecoveryGuard {
    public static final String REFUSAL =
            "too few workers have saved the recovery, so all other coordinators must start with empty data directories; to keep their catalog instead, empty the recovered one";

    private RecoveryGuard() {}

    public static boolean hasUnwitnessedRecovery(CoordinatorStatus status) {
        return status.hasRecovery() && !status.getRecoveryWitnessed();
    }

    /** Throws if a log that ends at {@code lastEntry} must not join the unwitnessed {@code recovery}. */
    public static void checkLog(TermIndex lastEntry, CatalogPosition recovery) {
        if (wouldOverwrite(recovery, lastEntry)) {
            throw new ArimadbException(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, REFUSAL);
        }
    }

    /** Returns whether the coordinators that gave {@code statuses}, the local one included, may continue the recovery of {@code recovered}. */
    static boolean canStart(CoordinatorStatus recovered, List<CoordinatorStatus> statuses, int coordinatorCount) {
        return recovered.getRecoveryWitnessed()
                ? Quorum.isMajority(statuses.size(), coordinatorCount)
                : statuses.size() == coordinatorCount
                        && statuses.stream()
                                .noneMatch(status ->
                                        wouldOverwrite(recovered.getRecovery(), Admission.getLastEntry(status)));
    }

    private static boolean wouldOverwrite(CatalogPosition recovery, TermIndex lastEntry) {
        return lastEntry.getIndex() >= 0 && lastEntry.compareTo(RollbackGuard.toEntry(recovery)) < 0;
    }
}
