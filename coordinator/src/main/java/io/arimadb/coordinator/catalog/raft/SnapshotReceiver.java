package io.arimadb.coordinator.catalog.raft;

import io.arimadb.common.Blocking;
import io.arimadb.rpc.MessageFile;
import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;

/** Passes the parts of a leader's snapshot to Ratis, with the steps that its installation lacks. It takes one at a time. */
record SnapshotReceiver(CatalogFiles files, RollbackGuard rollbackGuard) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    InstallSnapshotReplyProto installPart(RaftServer server, InstallSnapshotRequestProto request) throws IOException {
        RaftServer.Division division = server.getDivision(CatalogFiles.GROUP_ID);
        InstallSnapshotRequestProto.SnapshotChunkProto part = request.getSnapshotChunk();
        TermIndex lastEntry = TermIndex.valueOf(part.getTermIndex());
        if (request.getLeaderTerm() >= division.getInfo().getCurrentTerm()) {
            if (part.getRequestIndex() == 0) {
                files.deleteReceivedSnapshots();
            }
            removeConflictingEntries(division, lastEntry);
        }
        InstallSnapshotReplyProto reply = server.installSnapshot(request);
        if (part.getDone()) {
            MessageFile.syncEntries(files.getSnapshotDirectory());
            MessageFile.syncPath(files.getGroupDirectory());
            // Ratis would miss a second snapshot that arrives while it loads this one.
            while (reply.getResult() == InstallSnapshotResult.SUCCESS
                    && division.getInfo().isAlive()
                    && (division.getStateMachine().getLifeCycleState() != LifeCycle.State.RUNNING
                            || division.getInfo().getLastAppliedIndex() < lastEntry.getIndex())) {
                Blocking.sleep(POLL_INTERVAL);
            }
        }
        return reply;
    }

    /**
     * Ratis keeps a log that extends past the snapshot, even if it is of another history, and later sends its entries to
     * followers as committed ones. Once the log ends before the snapshot, Ratis drops all of it.
     */
    private void removeConflictingEntries(RaftServer.Division division, TermIndex lastEntry) throws IOException {
        RaftLog log = division.getRaftLog();
        rollbackGuard.checkOverwrite(log, lastEntry);
        if (RollbackGuard.conflictsWith(log, lastEntry)) {
            if (division.getInfo().isLeader()) {
                throw new IOException("a deposed leader must step down before it takes a snapshot");
            }
            Blocking.await(log.truncate(lastEntry.getIndex()));
        }
    }
}
