package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.recovery.StoredLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.junit.jupiter.api.Test;

/** A log holds only entries that lead to its snapshot. */
class StaleEntriesTest extends RaftCatalogTestBase {
    @Test
    void snapshotRemovesTheUncommittedEntriesAroundIt() throws IOException {
        startCluster(3);
        int staleId = cluster.waitForLeader();
        int[] otherIds = {(staleId + 1) % 3, (staleId + 2) % 3};
        cluster.stopNodes(otherIds);
        cluster.stopNodes(staleId);
        TermIndex lastEntry =
                new StoredLog(CatalogFiles.inDataDirectory(cluster.getDataDirectory(staleId))).getLastEntry();
        long firstStaleIndex = lastEntry.getIndex() + 1;
        appendUncommittedEntries(staleId, lastEntry.getTerm(), firstStaleIndex);
        cluster.startNodes(otherIds);
        createUser(otherIds[0], "acknowledged");
        await().atMost(CatalogCluster.TIMEOUT).until(() -> {
            cluster.getCatalog(otherIds[0])
                    .execute(CatalogCommands.alterUser(
                            UserIdentity.FIRST_ADMINISTRATOR, User.FIRST_ADMINISTRATOR, "v".repeat(2_000_000), null));
            return hasPurgedLog(otherIds[0]) && hasPurgedLog(otherIds[1]);
        });
        cluster.stopNodes(otherIds);
        cluster.startNodes(otherIds);
        createUser(otherIds[0], "later");

        cluster.startNodes(staleId);

        assertUserExists("later", staleId);
        RaftLog log = cluster.getCatalog(staleId).getDivision().getRaftLog();
        assertThat(log.getTermIndex(firstStaleIndex + 1)).isNull();
    }

    /** Writes what a leader has appended just before its crash. */
    private void appendUncommittedEntries(int id, long term, long firstIndex) throws IOException {
        Path segment = cluster.listFiles(id, "log_inprogress").getFirst();
        try (var output =
                new SegmentedRaftLogOutputStream(segment.toFile(), true, 1 << 20, 0, ByteBuffer.allocate(1 << 16))) {
            for (long index = firstIndex; index < firstIndex + 200; index++) {
                output.write(LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(index)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.getDefaultInstance())
                        .build());
            }
        }
    }

    private boolean hasPurgedLog(int id) {
        return cluster.getCatalog(id).getDivision().getRaftLog().getStartIndex() > 0
                && cluster.getCatalog(id).getDivision().getStateMachine().getLatestSnapshot() != null;
    }
}
