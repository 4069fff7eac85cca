package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.catalog.WitnessReports;
import io.arimadb.coordinator.catalog.raft.admission.Admission;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CoordinatorStatus;
import io.arimadb.rpc.proto.FitOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commits that only a bare majority holds, in a cluster with one worker that sends no heartbeats. */
class WitnessedCommitTest extends RaftCatalogTestBase {
    @Test
    void oldDiskBesideALaggingPeerLosesNoCommit() throws IOException {
        startClusterWithWorker(3);
        cluster.stopNodes(1, 2);
        Map<Path, byte[]> oldDisk = cluster.copyDisk(1);
        cluster.startNodes(1);
        createUser(0, "acknowledged");

        restartWithOldDisk(oldDisk);

        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(1).getStatus().getVoter()
                        && cluster.getCatalog(2).getStatus().getVoter());
        cluster.waitForRaftAttempts(1, 2);
        assertThat(cluster.findLeader()).isEmpty();
        cluster.startNodes(0);
        assertUserExists("acknowledged", 0, 1, 2);
    }

    @Test
    void commitNeedsAllCoordinatorsOrTheWorker() throws IOException {
        startClusterWithWorker(3);
        worker.isDown = true;
        createUser(0, "on-all-coordinators");
        cluster.stopNodes(2);

        var commit = startCommit("on-a-majority");

        worker.waitForRefusals();
        assertThat(commit).isNotDone();
        worker.isDown = false;
        assertThat(commit.join()).isTrue();
    }

    /** One of the two senders is a follower, which learns of the acknowledgements from the leader. */
    @Test
    void submissionNeedsAllAcknowledgementsOrTheWorker() throws IOException {
        startClusterWithWorker(3);
        List<CatalogFixture> senders =
                List.of(new CatalogFixture(cluster.getCatalog(0)), new CatalogFixture(cluster.getCatalog(1)));
        senders.getFirst().createTable(UserIdentity.FIRST_ADMINISTRATOR, "readings");
        worker.isDown = true;
        senders.forEach(sender -> sender.submitSearch(UserIdentity.FIRST_ADMINISTRATOR, "readings"));
        cluster.stopNodes(2);

        for (CatalogFixture sender : senders) {
            worker.isDown = true;
            var submission = startCall(() -> sender.submitSearch(UserIdentity.FIRST_ADMINISTRATOR, "readings"));
            assertStaysUnconfirmed(submission);
            long searchId = submission.join();
            assertThat(cluster.getCatalog(0).read().findSearch(searchId)).isPresent();
        }
    }

    /** A worker's registration waits for a leader, so it may have reached only one coordinator. */
    @Test
    void workerAtANewAddressAdmitsARestartedMajority() throws IOException {
        startClusterWithWorker(3);
        createUser(0, "acknowledged");
        cluster.stopNodes(0, 1, 2);
        worker.isDown = true;
        cluster.startNodes(0, 1);
        worker.waitForRefusals();
        assertThat(cluster.getCatalog(0).getStatus().getVoter()).isFalse();

        try (FakeWitness moved = new FakeWitness()) {
            reportWorker(
                    Collections.max(
                            List.of(0, 1),
                            Comparator.comparing(id -> Admission.getLastEntry(
                                    cluster.getCatalog(id).getStatus()))),
                    moved);

            waitUntilVoting(0);
            waitUntilVoting(1);
            assertUserExists("acknowledged", 0, 1);
        }
    }

    /** Either report may have been created before a commit that the restarted coordinator has lost. */
    @Test
    void surveyCountsNoWorkerThatHasOnlyReported() throws IOException {
        startClusterWithWorker(3);
        reportWorker(1, worker);
        restartLaggingCoordinatorWithoutWorker();

        reportWorker(2, worker);

        int expectedCount = worker.refusalCount.get() + 4;
        RaftCatalog restarted = cluster.getCatalog(2);
        await().atMost(CatalogCluster.TIMEOUT).until(() -> {
            assertThat(restarted.getStatus().getVoter()).isFalse();
            return worker.refusalCount.get() >= expectedCount
                    && restarted.getNode().findWitnessShortage().orElse("").contains("needs answers from 1 workers");
        });
        worker.isDown = false;
        waitUntilVoting(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void peerSurveyAsksAWorkerAtTheAddressThatItHasReported(int recipientId) throws IOException {
        startClusterWithWorker(3);
        restartLaggingCoordinatorWithoutWorker();

        try (FakeWitness moved = new FakeWitness()) {
            reportWorker(recipientId, moved);

            waitUntilVoting(2);
        }
    }

    @Test
    void delayedReportDoesNotReplaceALaterOneOfTheSameWitness() {
        WitnessReports reports = new WitnessReports(() -> CatalogState.EMPTY);
        CatalogPosition later = CatalogPosition.newBuilder()
                .setClusterId("own")
                .setTerm(1)
                .setIncarnation(1)
                .setLogIndex(9)
                .build();
        reports.reportPosition(
                "worker", later.toBuilder().setClusterId("foreign").setTerm(2).build());

        reports.reportPosition("worker", later);
        reports.reportPosition("worker", later.toBuilder().setLogIndex(5).build());

        assertThat(reports.getOpenReports("own")).isEqualTo(Map.of("worker", later));
    }

    @Test
    void laggingCoordinatorIsAdmittedAlthoughItsOnlyWorkerHasMoved() throws IOException {
        startClusterWithWorker(3);
        cluster.stopNodes(2);
        worker.isDown = true;
        try (FakeWitness moved = new FakeWitness()) {
            moved.registerWorker(cluster.getCatalog(0), "disk", "moved");
            createUser(0, "acknowledged");
            cluster.stopNodes(0);

            cluster.startNodes(2);

            assertUserExists("acknowledged", 1, 2);
        }
    }

    @Test
    void singleCoordinatorAsksTheWorkerBeforeItServes() throws IOException {
        startClusterWithWorker(1);
        cluster.stopNodes(0);
        Map<Path, byte[]> oldDisk = cluster.copyDisk(0);
        cluster.startNodes(0);
        createUser(0, "acknowledged");
        worker.savedPosition = cluster.getCatalog(0).read().getLineage().position();
        cluster.stopNodes(0);
        cluster.restoreDisk(0, oldDisk);

        cluster.startNodes(0);

        assertThatThrownBy(() -> createUser(0, "acknowledged")).hasMessageContaining("rolled back");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldDiskLosesNoCommitInAClusterWithoutWorkers(boolean isFromEarlierBoot) throws IOException {
        cluster = new CatalogCluster(directory, 3);
        Map<Path, byte[]> oldDisk;
        if (isFromEarlierBoot) {
            createUser(0, "kept");
            cluster.stopNodes(1);
            oldDisk = cluster.copyDisk(1);
            // Without workers, the restart needs coordinator 2. It stops as if before it had saved that boot.
            Map<Path, byte[]> earlierHistory = cluster.copyFile(2, "disk-history");
            cluster.startNodes(1);
            assertUserExists("kept", 0, 1, 2);
            cluster.stopNodes(2);
            CatalogCluster.restoreFiles(earlierHistory);
        } else {
            cluster.stopNodes(2);
            createUser(0, "kept");
            oldDisk = await().atMost(CatalogCluster.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> cluster.copyDisk(1), _ -> true);
        }
        createUser(0, "acknowledged");

        restartWithOldDisk(oldDisk);

        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.findLeader().isPresent()
                        || cluster.getCatalog(2).getNode().findWitnessShortage().isPresent());
        assertThat(cluster.findLeader()).isEmpty();
        cluster.startNodes(0);
        assertUserExists("acknowledged", 0, 1, 2);
    }

    @Test
    void newWorkerConfirmsCommitsOnlyAfterAnEarlierOneHasSeenItsRegistration() throws IOException {
        startClusterWithWorker(3);
        createUser(0, "kept");
        cluster.stopNodes(2);
        worker.isDown = true;
        try (FakeWitness added = new FakeWitness()) {
            added.registerWorker(cluster.getCatalog(0), "new", "added");

            var commit = startCommit("pending");

            await().atMost(CatalogCluster.TIMEOUT).until(() -> commit.isDone() || worker.refusalCount.get() > 40);
            assertThat(commit).isNotDone();
            worker.isDown = false;
            assertThat(commit.join()).isTrue();
            worker.isDown = true;
            createUser(0, "confirmed-by-the-new-worker");
        }
    }

    /** An old disk still lists the removed worker, whose answer would complete its survey. */
    @Test
    void removalOfADownWorkerDoesNotLetNewOnesConfirmCommits() throws IOException {
        startClusterWithWorker(3);
        createUser(0, "kept");
        cluster.stopNodes(2);
        worker.isDown = true;
        try (Closer replacements = Closer.create()) {
            List<FakeWitness> added = List.of(new FakeWitness(), new FakeWitness(), new FakeWitness());
            for (FakeWitness replacement : added) {
                replacements.register(replacement::close);
                replacement.registerWorker(cluster.getCatalog(0), "new", "disk" + replacement.getAddress());
            }
            cluster.getCatalog(0)
                    .execute(CatalogCommands.decommissionWorker(UserIdentity.FIRST_ADMINISTRATOR, 1, List.of(1)));
            cluster.executeOnLeader(CatalogCommands.removeWorker(1));

            var commit = startCommit("pending");

            CatalogPosition position = waitUntilApplied(0, "pending");
            await().atMost(CatalogCluster.TIMEOUT)
                    .until(() -> commit.isDone()
                            || added.stream()
                                    .noneMatch(witness -> CatalogPositions.isAfter(position, witness.savedPosition)));
            assertThatThrownBy(() -> commit.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            cluster.startNodes(2);
            assertThat(commit.join()).isTrue();
        }
    }

    @Test
    void restartedCoordinatorWaitsForTheWorkersOfALaterLog() throws IOException {
        startClusterWithWorker(3);
        cluster.stopNodes(2);
        try (FakeWitness added = new FakeWitness()) {
            added.registerWorker(cluster.getCatalog(0), "new", "added");
            createUser(0, "kept");
            cluster.stopNodes(1);
            added.isDown = true;

            cluster.startNodes(2);

            await().atMost(CatalogCluster.TIMEOUT)
                    .until(() -> cluster.getCatalog(2).getStatus().getVoter() || added.refusalCount.get() > 3);
            assertThat(cluster.getCatalog(2).getStatus().getVoter()).isFalse();
            added.isDown = false;
            assertUserExists("kept", 2);
        }
    }

    @Test
    void commitIsNotReadableBeforeItIsConfirmed() throws IOException {
        startClusterWithWorker(3);
        cluster.stopNodes(2);
        worker.isDown = true;
        var commit = startCommit("pending");
        waitUntilApplied(1, "pending");

        var read = startCall(cluster.getCatalog(1)::read);

        await().atMost(CatalogCluster.TIMEOUT).until(() -> worker.refusalCount.get() > 40);
        assertThat(read).isNotDone();
        worker.isDown = false;
        assertThat(read.join().findUser("pending")).isPresent();
        assertThat(commit.join()).isTrue();
        worker.isDown = true;
        assertUserExists("pending", 0, 1);
    }

    @Test
    void unconfirmedCommitBlocksOnlyTheReadsThatItChanges() throws IOException {
        startClusterWithWorker(3);
        createUser(0, "confirmed");
        assertUserExists("confirmed", 1);
        cluster.stopNodes(2);
        worker.isDown = true;
        var commit = startCommit("pending");
        waitUntilApplied(1, "pending");
        RaftCatalog catalog = cluster.getCatalog(1);

        var changedRead = startCall(() -> catalog.read(state -> state.findUser("pending")));

        assertThat(catalog.read(state -> state.findUser("confirmed")).findUser("confirmed"))
                .isPresent();
        assertStaysUnconfirmed(changedRead);
        assertThat(changedRead.join().findUser("pending")).isPresent();
        assertThat(commit.join()).isTrue();
    }

    @Test
    void waitingReadAcceptsTheConfirmationOfAnotherCoordinator() throws IOException {
        startClusterWithWorker(3);
        cluster.stopNodes(2);
        worker.isDown = true;
        var _ = startCommit("pending");
        CatalogPosition position = waitUntilApplied(1, "pending");
        var read = startCall(cluster.getCatalog(1)::read);
        worker.waitForRefusals();

        CoordinatorStatus.Builder announcement = cluster.getCatalog(0).getStatus().toBuilder();
        announcement.getHistoryBuilder().getConfirmedCommitBuilder().setLogIndex(position.getLogIndex());
        cluster.getCatalog(1).getNode().mergeStatus(announcement.build());

        assertThat(read.join().findUser("pending")).isPresent();
    }

    @Test
    void fitOutcomeIsNotReadableBeforeItIsConfirmed() throws IOException {
        long searchId = submitSearchAndStopCoordinator();
        worker.isDown = true;
        finishFirstFit(searchId);

        var read = startCall(cluster.getCatalog(1)::read);

        assertStaysUnconfirmed(read);
        assertThat(read.join().getSearch(searchId).outcomesByFitId()).hasSize(1);
    }

    @Test
    void fitOutcomeIsConfirmedWithoutAReader() throws IOException {
        long searchId = submitSearchAndStopCoordinator();

        long outcomeIndex = finishFirstFit(searchId);

        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(1).getNode().getConfirmedIndex() >= outcomeIndex);
        worker.isDown = true;
        assertThat(cluster.getCatalog(1).read().getSearch(searchId).outcomesByFitId())
                .hasSize(1);
    }

    /** The peer may have returned with an old disk and surveyed the worker before that saved the position. */
    @Test
    void lateSaveConfirmsNoCommitThatThePeerMayHaveLost() throws IOException {
        startClusterWithWorker(3);
        cluster.stopNodes(2);
        worker.isDown = true;
        var commit = startCommit("pending");
        CatalogPosition position = waitUntilApplied(0, "pending");
        cluster.stopNodes(1);

        worker.isDown = false;

        await().atMost(CatalogCluster.TIMEOUT).until(() -> !CatalogPositions.isAfter(position, worker.savedPosition));
        assertThatThrownBy(() -> commit.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        cluster.startNodes(1);
        assertThat(commit.join()).isTrue();
    }

    @Test
    void singleCoordinatorHasEachCommitWitnessed() throws IOException {
        startClusterWithWorker(1);

        createUser(0, "acknowledged");

        assertThat(worker.savedPosition)
                .isEqualTo(cluster.getCatalog(0).read().getLineage().position());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void singleCoordinatorCommitsNothingBeforeItsWorkerHasAnswered(boolean keepsOriginalFiles) throws IOException {
        rollBackSingleCoordinatorAndStopWorker(keepsOriginalFiles, false);

        var commit = startCommit("diverged");

        worker.waitForRefusals();
        assertThat(commit).isNotDone();
        worker.isDown = false;
        assertThatThrownBy(commit::join).hasMessageContaining("rolled back");
        assertThat(cluster.getCatalog(0).getLocalState().findUser("diverged")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "false, true"})
    void singleCoordinatorAnswersNoReadFromAnOldDisk(boolean keepsOriginalFiles, boolean isRecovered)
            throws IOException {
        rollBackSingleCoordinatorAndStopWorker(keepsOriginalFiles, isRecovered);
        worker.waitForRefusals();
        cluster.stopNodes(0);
        cluster.startNodes(0);
        RaftCatalog catalog = cluster.getCatalog(0);

        List<CompletableFuture<CatalogState>> reads = List.of(
                startCall(catalog::read),
                startCall(() -> catalog.read(state -> state.findTable("absent"))),
                startCall(() -> catalog.readForLogin("dropped")),
                startCall(() -> catalog.readForLogin("acknowledged")));

        assertThat(catalog.readForLogin(User.FIRST_ADMINISTRATOR).getWorkers()).hasSize(1);
        worker.waitForRefusals();
        assertThat(reads).noneMatch(CompletableFuture::isDone);
        assertThat(catalog.findFault()).get().asString().contains("to rule out an old disk");
        worker.isDown = false;
        assertThat(reads).allSatisfy(read -> assertThatThrownBy(read::join).hasMessageContaining("rolled back"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void singleCoordinatorServesAnIntactDiskOnceItsWorkerHasAnswered(boolean isRecovered) throws IOException {
        startClusterWithWorker(1);
        createUser(0, "kept");
        cluster.stopNodes(0);
        cluster.restoreDisk(0, cluster.copyDisk(0));
        if (isRecovered) {
            recoverCatalog(0);
        }
        worker.isDown = true;
        cluster.startNodes(0);
        var login = startCall(() -> cluster.getCatalog(0).readForLogin("kept"));
        worker.waitForRefusals();
        assertThat(login).isNotDone();

        worker.isDown = false;

        assertThat(login.join().findUser("kept")).isPresent();
        assertThat(cluster.getCatalog(0).findFault()).isEmpty();
    }

    @Test
    void singleCoordinatorCommitsAgainOnceItsLostWorkersAreDecommissioned() throws IOException {
        startClusterWithWorker(1);
        createUser(0, "earlier");
        try (FakeWitness second = new FakeWitness();
                FakeWitness third = new FakeWitness()) {
            second.registerWorker(cluster.getCatalog(0), "new", "second");
            third.registerWorker(cluster.getCatalog(0), "new", "third");
            createUser(0, "with-three-workers");
            worker.isDown = true;
            second.isDown = true;
            third.isDown = true;
            cluster.stopNodes(0);
            cluster.startNodes(0);
            RaftCatalog catalog = cluster.getCatalog(0);
            try (Closer replacements = Closer.create()) {
                for (int index = 0; index < 3; index++) {
                    FakeWitness replacement = new FakeWitness();
                    replacements.register(replacement::close);
                    replacement.registerWorker(catalog, "new", "replacement" + index);
                }

                for (int workerId = 1; workerId <= 3; workerId++) {
                    assertThat(catalog.isSurveyed()).isFalse();
                    catalog.execute(CatalogCommands.decommissionWorker(
                            UserIdentity.FIRST_ADMINISTRATOR, workerId, List.of(1, 2, 3)));
                }

                createUser(0, "acknowledged");
                assertUserExists("earlier", 0);
            }
        }
    }

    @Test
    void commitOnFourOfFiveCoordinatorsNeedsTheWorker() throws IOException {
        startClusterWithWorker(5);
        cluster.stopNodes(4);
        worker.isDown = true;

        var commit = startCommit("witnessed");

        assertStaysUnconfirmed(commit);
        assertThat(commit.join()).isTrue();
    }

    @Test
    void copiedDirectoriesOfACoordinatorAndOfTheWitnessLoseNoCommit() throws IOException {
        startClusterWithWorker(3);
        cluster.stopNodes(1, 2);
        Map<Path, byte[]> oldDisk = cluster.copyDisk(1);
        CatalogPosition oldPosition = worker.savedPosition;
        cluster.startNodes(1);
        createUser(0, "acknowledged");
        cluster.stopNodes(0, 1);
        cluster.restoreDisk(1, oldDisk);
        worker.savedPosition = oldPosition;
        worker.isCopy = true;

        cluster.startNodes(1, 2);

        await().atMost(CatalogCluster.TIMEOUT).until(() -> {
            assertThat(cluster.getCatalog(2).getStatus().getVoter()).isFalse();
            return cluster.getCatalog(2).getNode().findWitnessShortage().isPresent();
        });
        cluster.startNodes(0);
        assertUserExists("acknowledged", 0, 1, 2);
    }

    @ExpectedToFail("a worker on an old image of its whole disk cannot tell, and its answer completes the survey")
    @Test
    void oldDisksOfACoordinatorAndOfTheWitnessLoseNoCommit() throws IOException {
        startClusterWithWorker(3);
        cluster.stopNodes(1, 2);
        Map<Path, byte[]> oldDisk = cluster.copyDisk(1);
        CatalogPosition oldPosition = worker.savedPosition;
        cluster.startNodes(1);
        createUser(0, "acknowledged");
        cluster.stopNodes(0, 1);
        cluster.restoreDisk(1, oldDisk);
        worker.savedPosition = oldPosition;

        cluster.startNodes(1, 2);

        // A refusal to serve would be right too.
        assertThat(catchThrowable(() -> assertUserExists("acknowledged", 1)))
                .satisfiesAnyOf(
                        failure -> assertThat(failure).isNull(),
                        failure -> assertThat(failure).isInstanceOf(ArimadbException.class));
    }

    @Test
    void singleCoordinatorAcknowledgesNoCommitWithoutAWitness() throws IOException {
        startClusterWithWorker(1);
        worker.isDown = true;

        var commit = startCommit("witnessed");

        assertStaysUnconfirmed(commit);
        assertThat(commit.join()).isTrue();
    }

    @Test
    void singleCoordinatorCountsNewWorkersAfterACrashThatFollowsTheirFirstCommit() throws IOException {
        startClusterWithWorker(1);
        createUser(0, "earlier");
        // The shutdown saves that the commit had one witness.
        cluster.stopNodes(0);
        cluster.startNodes(0);
        assertUserExists("earlier", 0);
        try (FakeWitness second = new FakeWitness();
                FakeWitness third = new FakeWitness()) {
            second.registerWorker(cluster.getCatalog(0), "new", "second");
            third.registerWorker(cluster.getCatalog(0), "new", "third");
            createUser(0, "acknowledged");
            Map<Path, byte[]> historyAtCrash = cluster.copyFile(0, "disk-history");
            cluster.stopNodes(0);
            CatalogCluster.restoreFiles(historyAtCrash);
            worker.isDown = true;

            cluster.startNodes(0);

            assertUserExists("acknowledged", 0);
            createUser(0, "later");
        }
    }

    @Test
    void singleCoordinatorRevealsTheLossOfACommitThatOnlyOneOfTwoWorkersSaved() throws IOException {
        startClusterWithWorker(1);
        try (FakeWitness second = new FakeWitness()) {
            second.registerWorker(cluster.getCatalog(0), "new", "second");
            createUser(0, "earlier");
            cluster.stopNodes(0);
            Map<Path, byte[]> oldDisk = cluster.copyDisk(0);
            cluster.startNodes(0);
            assertUserExists("earlier", 0);
            second.isDown = true;
            createUser(0, "acknowledged");
            cluster.stopNodes(0);
            cluster.restoreDisk(0, oldDisk);
            worker.isDown = true;
            second.isDown = false;
            cluster.startNodes(0);

            var read = startCall(cluster.getCatalog(0)::read);

            assertStaysUnconfirmed(read);
            assertThatThrownBy(read::join).hasMessageContaining("rolled back");
        }
    }

    private void restartLaggingCoordinatorWithoutWorker() {
        cluster.stopNodes(2);
        createUser(0, "acknowledged");
        cluster.stopNodes(0);
        worker.isDown = true;
        cluster.startNodes(2);
    }

    private void reportWorker(int coordinatorId, FakeWitness witness) {
        cluster.getCatalog(coordinatorId)
                .getWitnessReports()
                .reportWorkerPosition(witness.getAddress().toString(), "disk", witness.savedPosition);
    }

    private void waitUntilVoting(int coordinatorId) {
        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(coordinatorId).getStatus().getVoter());
    }

    private long submitSearchAndStopCoordinator() throws IOException {
        startClusterWithWorker(3);
        cluster.stopNodes(2);
        CatalogFixture fixture = new CatalogFixture(cluster.getCatalog(0));
        fixture.createTable(UserIdentity.FIRST_ADMINISTRATOR, "readings");
        return fixture.submitSearch(UserIdentity.FIRST_ADMINISTRATOR, "readings");
    }

    /** Commits an outcome as the leader's fit driver does, and returns its log index. */
    @CanIgnoreReturnValue
    private long finishFirstFit(long searchId) {
        CatalogCommand command = CatalogCommands.finishFits(List.of(FitOutcome.newBuilder()
                .setFitId(cluster.getCatalog(0)
                        .getLocalState()
                        .getSearch(searchId)
                        .firstFitId())
                .build()));
        return cluster.executeOnLeader(command);
    }

    /** Starts the worker after it has refused many calls, during which {@code read} must not return. */
    private void assertStaysUnconfirmed(Future<?> read) {
        int expectedCount = worker.refusalCount.get() + 40;
        await().atMost(CatalogCluster.TIMEOUT).until(() -> read.isDone() || worker.refusalCount.get() > expectedCount);
        assertThat(read).isNotDone();
        worker.isDown = false;
    }

    /** With {@code keepsOriginalFiles} they return as from a volume's snapshot, and otherwise as from a backup. */
    private void rollBackSingleCoordinatorAndStopWorker(boolean keepsOriginalFiles, boolean isRecovered)
            throws IOException {
        startClusterWithWorker(1);
        createUser(0, "dropped");
        cluster.stopNodes(0);
        if (isRecovered) {
            recoverCatalog(0);
        }
        Map<Path, byte[]> oldDisk = cluster.copyDisk(0);
        Path original = Files.move(cluster.getDataDirectory(0), directory.resolve("original"));
        CatalogCluster.restoreFiles(oldDisk);
        cluster.startNodes(0);
        createUser(0, "acknowledged");
        cluster.getCatalog(0).execute(CatalogCommands.dropUser(UserIdentity.FIRST_ADMINISTRATOR, "dropped"));
        cluster.stopNodes(0);
        if (keepsOriginalFiles) {
            cluster.eraseDisk(0);
            Files.move(original, cluster.getDataDirectory(0));
        } else {
            cluster.restoreDisk(0, oldDisk);
        }
        worker.isDown = true;
        cluster.startNodes(0);
    }

    private void startClusterWithWorker(int coordinatorCount) throws IOException {
        startCluster(coordinatorCount);
        worker.losesPositions = false;
    }

    private CompletableFuture<Boolean> startCommit(String userName) {
        return startCall(() -> {
            createUser(0, userName);
            return true;
        });
    }

    @CanIgnoreReturnValue
    private CatalogPosition waitUntilApplied(int coordinatorId, String userName) {
        return cluster.getCatalog(coordinatorId)
                .waitUntil(state -> state.findUser(userName).isPresent(), CatalogCluster.TIMEOUT)
                .getLineage()
                .position();
    }

    private void restartWithOldDisk(Map<Path, byte[]> oldDisk) throws IOException {
        cluster.stopNodes(0, 1);
        cluster.restoreDisk(1, oldDisk);
        cluster.startNodes(1, 2);
    }
}
