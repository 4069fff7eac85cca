package io.arimadb.coordinator.catalog.raft.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.rpc.proto.CoordinatorStatus;
import io.arimadb.rpc.proto.DiskHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rules of admission for coordinator 0 of 3, on a manual clock. All log entries are of term 1. */
class AdmissionTest {
    private static final long TERM = 4;

    @TempDir
    Path directory;

    private final AtomicLong clock = new AtomicLong();
    private DiskHistoryStore history;
    private Admission admission;
    private boolean hasWitnessQuorum = true;
    private TermIndex witnessedEntry = TermIndex.INITIAL_VALUE;

    @BeforeEach
    void restartNode() throws IOException {
        history = new DiskHistoryStore(directory.resolve("disk-history"), 0, 3);
        admission = new Admission(history, 3, clock::get, () -> witnessedEntry, _ -> hasWitnessQuorum);
        admission.startSurvey();
    }

    @Test
    void newClusterNeedsEveryCoordinator() throws IOException {
        expireSurvey();
        assertStage(Admission.Stage.SURVEYING, -1, createStatus(-1));
        assertStage(Admission.Stage.VOTING, -1, createStatus(-1), createStatus(-1));
    }

    @Test
    void twoEmptyDisksDoNotReplaceAnExistingCluster() throws IOException {
        expireSurvey();
        assertStage(Admission.Stage.SURVEYING, -1, createStatus(-1), createStatus(10));
    }

    @Test
    void emptyDiskFollowsOnlyAConfirmedLeaderAndVotesOnlyInLaterTerms() throws IOException {
        CoordinatorStatus leader = createStatus(10).toBuilder().setLeader(true).build();
        assertStage(Admission.Stage.SURVEYING, -1, leader);
        assertThatThrownBy(() -> admission.checkLeader(TERM)).hasMessageContaining("cannot follow");

        assertStage(Admission.Stage.CATCHING_UP, -1, leader, createStatus(8));
        assertStage(Admission.Stage.CATCHING_UP, 9, leader, createStatus(8));
        assertThatThrownBy(() -> admission.checkLeader(TERM - 1)).hasMessageContaining("cannot follow");
        assertThatThrownBy(() -> checkCandidate(TERM + 1, 10)).hasMessageContaining("cannot vote");

        assertStage(Admission.Stage.VOTING, 10);
        assertThatThrownBy(() -> checkCandidate(TERM, 10)).hasMessageContaining("cannot vote");
        checkCandidate(TERM + 1, 10);
    }

    @Test
    void undetectedOldDiskDoesNotElectALaggingPeer() throws IOException {
        admitAndRestart();
        assertStage(Admission.Stage.SURVEYING, 5, createStatus(5));
        assertStage(Admission.Stage.VOTING, 5, createStatus(5), createStatus(10));

        assertThatThrownBy(() -> checkCandidate(TERM + 1, 5)).hasMessageContaining("cannot vote");
        checkCandidate(TERM + 1, 10);
    }

    @Test
    void candidateMustReachTheWitnessedEntry() throws IOException {
        admitAndRestart();
        assertStage(Admission.Stage.VOTING, 5, createStatus(5), createStatus(5));
        witnessedEntry = TermIndex.valueOf(1, 6);
        expireSurvey();

        assertThatThrownBy(() -> checkCandidate(TERM + 1, 5)).hasMessageContaining("cannot vote");
        checkCandidate(TERM + 1, 6);
    }

    @Test
    void outdatedDiskStaysOutdatedAcrossRestarts() throws IOException {
        admitAndRestart();
        history.mergeHistory(
                history.getHistory().toBuilder().setCommitIndexes(0, 6).build());
        expireSurvey();
        assertStage(Admission.Stage.SURVEYING, 5, createStatus(5));
        history.saveChanges();

        restartNode();
        expireSurvey();

        assertStage(Admission.Stage.SURVEYING, 6, createStatus(5));
    }

    @Test
    void corruptHistoryMakesTheDiskOutdated() throws IOException {
        admitAndRestart();
        Files.writeString(directory.resolve("disk-history"), "not a history file");
        restartNode();
        expireSurvey();
        assertStage(Admission.Stage.SURVEYING, 5, createStatus(5));
    }

    @Test
    void historyOfAnotherClusterIsRefused() throws IOException {
        history.recordProgress("first", 5);
        history.saveChanges();
        restartNode();
        assertThatThrownBy(() -> history.mergeHistory(
                        history.getHistory().toBuilder().setClusterId("second").build()))
                .hasMessageContaining("belongs to cluster first, not to second");
    }

    @Test
    void emptyPeerDoesNotAdmitALogThatMayBeTruncated() throws IOException {
        admitAndRestart();
        history.recordMissingSyncedIndex();
        expireSurvey();
        assertStage(Admission.Stage.SURVEYING, 5, createStatus(-1), createStatus(5));
        assertStage(
                Admission.Stage.SURVEYING,
                5,
                createStatus(5).toBuilder().setLostEntries(true).build(),
                createStatus(5));
        assertStage(Admission.Stage.VOTING, 5, createStatus(5), createStatus(5));
    }

    @Test
    void restartWithoutAllPeersNeedsTheWitnesses() throws IOException {
        admitAndRestart();
        expireSurvey();
        hasWitnessQuorum = false;
        assertStage(Admission.Stage.SURVEYING, 5, createStatus(5));
        assertStage(Admission.Stage.SURVEYING, 5, createStatus(5), createStatus(-1));
        hasWitnessQuorum = true;
        assertStage(Admission.Stage.VOTING, 5, createStatus(5));
    }

    /** The missing coordinator may have been recovered, which only the workers know. */
    @Test
    void startOfFourOfFiveNeedsTheWitnessesUnlessThePeersAlreadyVote() throws IOException {
        history = new DiskHistoryStore(directory.resolve("history-of-five"), 0, 5);
        history.recordAdmission();
        admission = new Admission(history, 5, clock::get, () -> witnessedEntry, _ -> false);
        admission.startSurvey();
        expireSurvey();
        CoordinatorStatus starting = createStatus(5).toBuilder().setVoter(false).build();

        assertStage(Admission.Stage.SURVEYING, 5, starting, starting, starting);
        assertStage(Admission.Stage.VOTING, 5, createStatus(5), createStatus(5), createStatus(5));
    }

    @Test
    void laterLogOfAPeerThatHasDiedBindsUntilTheWitnessesAnswer() throws IOException {
        admitAndRestart();
        hasWitnessQuorum = false;
        assertStage(Admission.Stage.VOTING, 5, createStatus(5), createStatus(10));
        expireSurvey();
        assertStage(Admission.Stage.VOTING, 5, createStatus(5));
        assertThatThrownBy(() -> checkCandidate(TERM + 1, 5)).hasMessageContaining("cannot vote");

        hasWitnessQuorum = true;
        assertStage(Admission.Stage.VOTING, 5, createStatus(5));
        checkCandidate(TERM + 1, 5);
    }

    @Test
    void foreignDiskLeavesNoTraceOnceItIsEmptied() throws IOException {
        DiskHistory emptyHistory = history.getHistory();
        history.mergeHistory(emptyHistory.toBuilder()
                .setClusterId("foreign")
                .setCommitIndexes(0, 20)
                .build());
        assertStage(Admission.Stage.SURVEYING, -1, createStatus(-1), createStatus(20));

        assertThat(history.getHistory()).isEqualTo(emptyHistory);
        assertStage(Admission.Stage.VOTING, -1, createStatus(-1), createStatus(-1));
    }

    @Test
    void historyWithoutAClusterIsIgnored() {
        history.recordProgress("first", 5);
        history.mergeHistory(history.getHistory().toBuilder()
                .clearClusterId()
                .setCommitIndexes(0, 20)
                .build());
        assertThat(history.getOwnCommitIndex()).isEqualTo(5);
    }

    private void admitAndRestart() throws IOException {
        assertStage(Admission.Stage.VOTING, -1, createStatus(-1), createStatus(-1));
        restartNode();
    }

    private void expireSurvey() {
        clock.addAndGet(Admission.SURVEY_TIMEOUT.toNanos());
    }

    private void assertStage(Admission.Stage expectedStage, long localIndex, CoordinatorStatus... peers)
            throws IOException {
        admission.updateStage(
                createStatus(localIndex),
                IntStream.range(0, peers.length)
                        .mapToObj(index -> peers[index].toBuilder()
                                .setCoordinatorId(index + 1)
                                .build())
                        .toList());
        assertThat(admission.getStage()).isEqualTo(expectedStage);
    }

    private void checkCandidate(long term, long lastEntryIndex) {
        admission.checkCandidate(RequestVoteRequestProto.newBuilder()
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndex.valueOf(1, lastEntryIndex).toProto())
                .build());
    }

    private static CoordinatorStatus createStatus(long lastEntryIndex) {
        boolean hasLog = lastEntryIndex >= 0;
        return CoordinatorStatus.newBuilder()
                .setHistory(DiskHistory.newBuilder()
                        .addAllBootCounts(List.of(0L, 0L, 0L))
                        .addAllCommitIndexes(List.of(-1L, -1L, -1L)))
                .setTerm(hasLog ? TERM : 0)
                .setVoter(hasLog)
                .setCommitIndex(lastEntryIndex)
                .setLastEntryTerm(hasLog ? 1 : 0)
                .setLastEntryIndex(lastEntryIndex)
                .build();
    }
}
