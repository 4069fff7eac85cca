package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.LogEntries;
import io.arimadb.coordinator.catalog.raft.log.SnapshotFiles;
import io.arimadb.rpc.proto.CatalogRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a leader's snapshots and appends may do to a follower's log. */
class FollowerLogTest extends FollowerTestBase {
    private CatalogState committed;
    private long term;

    @BeforeEach
    void readFollower() {
        committed = cluster.getCatalog(0).getLocalState();
        term = cluster.getCatalog(0).getStatus().getTerm() + 2;
    }

    @Test
    void followerNeedsNoPartOfASnapshotWhoseEntriesItHasCommitted() throws IOException {
        InstallSnapshotRequestProto.Builder request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createHeader("1"))
                .setLeaderTerm(cluster.getCatalog(0).getStatus().getTerm() + 10);
        request.getSnapshotChunkBuilder()
                .setTermIndex(TermIndex.valueOf(1, 1).toProto())
                .addFileChunksBuilder()
                .setOffset(0);

        InstallSnapshotReplyProto reply = InstallSnapshotReplyProto.parseFrom(
                waitForReply(endpoint.installSnapshot(wrapRequest(request.build()))));

        assertThat(reply.getServerReply().getSuccess()).isTrue();
        assertThat(reply.getRequestIndex()).isEqualTo(Integer.MAX_VALUE);
    }

    @Test
    void snapshotReplacesTheUncommittedEntriesAroundIt() throws IOException {
        long index = appendEntries(6).getIndex() - 3;
        TermIndex snapshotEntry = TermIndex.valueOf(term + 1, index);

        sendSnapshot(snapshotEntry, encodeSnapshot(committed, snapshotEntry));

        assertThat(getLastEntry()).isEqualTo(snapshotEntry);
        assertThat(cluster.listFiles(0, "log_")).isEmpty();
        assertThat(cluster.getCatalog(0).getStatus().getVoter()).isTrue();
    }

    @Test
    void snapshotKeepsTheEntriesThatFollowItsOwn() throws IOException {
        TermIndex lastEntry = appendEntries(6);
        TermIndex snapshotEntry = TermIndex.valueOf(term, lastEntry.getIndex() - 3);

        sendSnapshot(snapshotEntry, encodeSnapshot(committed, snapshotEntry));

        assertThat(getLastEntry()).isEqualTo(lastEntry);
    }

    @Test
    void eachSnapshotIsSyncedUnderItsTemporaryNameAndLoadedBeforeTheReply() throws IOException {
        CatalogState state = committed;
        for (long index : List.of(100L, 200L)) {
            TermIndex snapshotEntry = TermIndex.valueOf(term, index);
            byte[] content = encodeSnapshot(state, snapshotEntry);
            Path eventFile = directory.resolve(index + ".jfr");
            try (Recording recording = new Recording()) {
                recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
                recording.start();
                sendSnapshot(snapshotEntry, content);
                recording.dump(eventFile);
            }

            state = cluster.getCatalog(0).getLocalState();
            assertThat(state.getLogIndex()).isEqualTo(index);
            assertThat(RecordingFile.readAllEvents(eventFile))
                    .anyMatch(event -> String.valueOf(event.getString("path")).endsWith("snapshot-received"));
        }
    }

    @Test
    void corruptSnapshotIsRefusedAndNotKept() throws IOException {
        TermIndex lastEntry = getLastEntry();
        TermIndex snapshotEntry = TermIndex.valueOf(term, 100);
        byte[] content = encodeSnapshot(committed, snapshotEntry);
        content[20] ^= 1;

        assertThatThrownBy(() -> sendSnapshot(snapshotEntry, content)).hasMessageContaining("checksum");

        assertThat(getLastEntry()).isEqualTo(lastEntry);
        assertThat(cluster.listFiles(0, "snapshot")).isEmpty();
    }

    @Test
    void leaderOfARolledBackHistoryOverwritesNoCommit() throws IOException {
        TermIndex lastEntry = getLastEntry();
        // As after any restart, Ratis no longer knows which entries are committed.
        restartRaftServer();
        TermIndex firstEntry = cluster.getCatalog(0).getDivision().getRaftLog().getTermIndex(0);
        TermIndex snapshotEntry = TermIndex.valueOf(term, 100);
        byte[] snapshot = encodeSnapshot(CatalogState.EMPTY, snapshotEntry);

        assertThatThrownBy(() -> waitForReply(sendEntry("1", term, firstEntry)))
                .hasMessageContaining("which the leader lacks");
        assertThatThrownBy(() -> sendSnapshot(snapshotEntry, snapshot)).hasMessageContaining("which the leader lacks");

        assertThat(getLastEntry()).isEqualTo(lastEntry);
    }

    @Test
    void heartbeatWithoutAPreviousEntryCommitsNothing() throws IOException {
        restartRaftServer();

        assertThat(isAcknowledged(endpoint.appendEntries(wrapRequest(AppendEntriesRequestProto.newBuilder()
                        .setServerRequest(createHeader("1"))
                        .setLeaderTerm(term)
                        .setLeaderCommit(5)
                        .build()))))
                .isTrue();

        assertThat(cluster.getCatalog(0).getStatus().getCommitIndex()).isEqualTo(-1);
    }

    @Test
    void recordReplacesAnAppliedEmptyEntryThatAnOldDiskHasUndone() throws IOException {
        TermIndex previous = getLastEntry();
        commitEmptyEntry(previous);
        CatalogRecord record =
                CatalogRecord.newBuilder().setNonce(LogEntries.createNonce()).build();

        await().atMost(CatalogCluster.TIMEOUT)
                .ignoreExceptions()
                .until(() -> sendCommittedRecord(term + 1, previous, record));

        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(0)
                        .getLocalState()
                        .getLineage()
                        .includesRecord(record.getNonce(), previous.getIndex() + 1));
    }

    /** Coordinator 0 has applied more entries than the new leader's log has, and none of them is in that log. */
    @Test
    void followerServesTheLeadersStateAfterAnOldDiskHasUndoneItsEmptyEntries() throws IOException {
        for (int count = 0; count < 20; count++) {
            commitEmptyEntry(getLastEntry());
        }
        cluster.setIsolated(0, true);
        cluster.startNodes(1, 2);
        await().atMost(CatalogCluster.TIMEOUT).until(() -> cluster.getCatalog(1).isReady());
        // With an earlier term, the new leader would step down when coordinator 0 returns.
        var _ = cluster.getCatalog(cluster.waitForLeader())
                .getDivision()
                .getRaftServer()
                .appendEntries(AppendEntriesRequestProto.newBuilder()
                        .setServerRequest(createHeader("0"))
                        .setLeaderTerm(term)
                        .setLeaderCommit(-1)
                        .build());
        worker.losesPositions = false;
        createUser(1, "acknowledged");

        cluster.setIsolated(0, false);

        CatalogState state =
                await().atMost(CatalogCluster.TIMEOUT).ignoreExceptions().until(cluster.getCatalog(0)::read, _ -> true);
        assertThat(state.findUser("acknowledged")).isPresent();
    }

    private void commitEmptyEntry(TermIndex previous) throws IOException {
        assertThat(sendCommittedRecord(term, previous, CatalogRecord.getDefaultInstance()))
                .isTrue();
        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(0).getLocalState().getLogIndex() > previous.getIndex());
    }

    private boolean sendCommittedRecord(long leaderTerm, TermIndex previous, CatalogRecord record) throws IOException {
        return isAcknowledged(endpoint.appendEntries(wrapRequest(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader("1"))
                .setLeaderTerm(leaderTerm)
                .setLeaderCommit(previous.getIndex() + 1)
                .setPreviousLog(previous.toProto())
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(leaderTerm)
                        .setIndex(previous.getIndex() + 1)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setClientId(ClientId.randomId().toByteString())
                                .setLogData(ByteString.copyFrom(record.toByteArray()))))
                .build())));
    }

    private void restartRaftServer() throws IOException {
        cluster.getCatalog(0)
                .getNode()
                .getServer()
                .restart(cluster.getCatalog(0).getDivision(), () -> {});
    }

    private TermIndex appendEntries(int count) throws IOException {
        for (int index = 0; index < count; index++) {
            assertThat(isAcknowledged(sendEntry("1", term, getLastEntry()))).isTrue();
        }
        return getLastEntry();
    }

    private byte[] encodeSnapshot(CatalogState previous, TermIndex lastEntry) throws IOException {
        CatalogState state = CatalogStateMachine.applyRecord(
                previous,
                CatalogRecord.newBuilder().setNonce(LogEntries.createNonce()).build(),
                lastEntry.getTerm(),
                lastEntry.getIndex());
        return Files.readAllBytes(
                SnapshotFiles.writeSnapshot(new CatalogFiles(directory), state).file());
    }

    private void sendSnapshot(TermIndex lastEntry, byte[] content) throws IOException {
        InstallSnapshotRequestProto request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createHeader("1"))
                .setLeaderTerm(lastEntry.getTerm())
                .setSnapshotChunk(InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                        .setRequestId("transfer")
                        .setTermIndex(lastEntry.toProto())
                        .setDone(true)
                        .addFileChunks(FileChunkProto.newBuilder().setDone(true).setData(ByteString.copyFrom(content))))
                .build();
        assertThat(InstallSnapshotReplyProto.parseFrom(waitForReply(endpoint.installSnapshot(wrapRequest(request))))
                        .getServerReply()
                        .getSuccess())
                .isTrue();
    }
}
