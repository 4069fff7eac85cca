package io.arimadb.coordinator.catalog.raft;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.raft.log.LogEntries;
import io.arimadb.rpc.proto.CatalogPosition;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Keeps a recovery from overwriting commits that the other coordinators made after it, whose loss the operator has not accepted. No message
 * orders the two, so their ages must, each by the clock of its own coordinator. All times here are converted to the local clock. See journal/bugs/recovery/recover-start-order.md.
 */
final class RecoveryGuard {
    static final String REFUSAL =
            "other coordinators have continued the catalog after this recovery; start the recovered coordinator with an empty data directory, or stop all and run 'arimadb recover' again";

    private RecoveryGuard() {}

    static boolean outdatesRecovery(CatalogPosition position, CatalogPosition recovery) {
        return position.getTerm() < recovery.getTerm() && position.getTimeMicros() > recovery.getTimeMicros();
    }

    /** Throws if {@code lastCommit} or an entry of {@code log} after it outdates {@code recovery}. */
    static void checkRecovery(CatalogPosition recovery, CatalogPosition lastCommit, RaftLog log) throws IOException {
        boolean isOutdated = outdatesRecovery(lastCommit, recovery);
        LogEntryProto entry;
        for (long index = log.getNextIndex() - 1;
                !isOutdated && index > lastCommit.getLogIndex() && (entry = log.get(index)) != null;
                index--) {
            isOutdated = outdatesRecovery(
                    CatalogPosition.newBuilder()
                            .setTerm(entry.getTerm())
                            .setTimeMicros(LogEntries.parseRecord(entry).getTimeMicros())
                            .build(),
                    recovery);
        }
        if (isOutdated) {
            throw new ArimadbException(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, REFUSAL);
        }
    }
}
