package io.arimadb.coordinator.catalog.raft;

import static io.arimadb.coordinator.catalog.CatalogFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.DiskMonitor;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.OpenTransaction;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.catalog.raft.admission.StallGuard;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.LogSyncer;
import io.arimadb.coordinator.catalog.raft.witness.UnconfirmedChanges;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RaftCatalogTest extends RaftCatalogTestBase {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void everyReadSeesEarlierWritesAcrossRestartOfAll(int coordinatorCount) throws IOException {
        startCluster(coordinatorCount);
        int[] ids = IntStream.range(0, coordinatorCount).toArray();
        for (int index = 0; index < 10; index++) {
            createUser(index % coordinatorCount, "user" + index);
            assertUserExists("user" + index, ids);
        }
        cluster.getCatalog(0).execute(CatalogCommands.beginTransaction());
        String clusterId = cluster.getCatalog(0).read().getClusterId();

        cluster.stopNodes(ids);
        cluster.startNodes(ids);

        assertUserExists("user9", ids);
        assertThat(cluster.getCatalog(0).read().getClusterId()).isNotEmpty().isEqualTo(clusterId);
        assertThat(cluster.getCatalog(0).read().getOpenTransactions()).isEmpty();
    }

    @Test
    void leadershipIsHandedToAPeerThatKeepsEveryCommit() throws IOException {
        startCluster(3);
        int leaderId = cluster.waitForLeader();
        createUser(leaderId, "before");

        // A transfer can time out on a busy machine.
        await().atMost(CatalogCluster.TIMEOUT).until(() -> {
            cluster.getCatalog(leaderId).transferLeadership();
            return cluster.waitForLeader() != leaderId;
        });
        createUser(leaderId, "after");

        assertUserExists("before", 0, 1, 2);
        assertUserExists("after", 0, 1, 2);
    }

    @Test
    void commandsApplyExactlyOnceAcrossLeaderLoss() throws IOException {
        startCluster(3);
        int leaderId = cluster.waitForLeader();
        Catalog follower = cluster.getCatalog((leaderId + 1) % 3);
        List<CompletableFuture<List<Long>>> clients = Stream.generate(() ->
                        startCall(() -> Stream.generate(() -> follower.execute(CatalogCommands.beginTransaction()))
                                .limit(100)
                                .toList()))
                .limit(8)
                .toList();
        follower.waitUntil(state -> state.getOpenTransactions().size() > 100, CatalogCluster.TIMEOUT);

        cluster.stopNodes(leaderId);

        List<Long> returnedIds = clients.stream()
                .flatMap(client -> client.join().stream())
                .sorted()
                .toList();
        assertThat(follower.read().getOpenTransactions())
                .hasSize(800)
                .extracting(OpenTransaction::id)
                .isEqualTo(returnedIds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void partitionedLeaderNeitherAnswersNorPublishes(boolean isOneWay) throws IOException {
        startCluster(3);
        CoordinatorStatus status = await().atMost(CatalogCluster.TIMEOUT)
                .until(cluster::findLeader, Optional::isPresent)
                .orElseThrow();
        int leaderId = status.getCoordinatorId();
        Catalog leader = cluster.getCatalog(leaderId);
        Set<Long> runningEpochs = ConcurrentHashMap.newKeySet();
        leader.addLeaderService(epoch -> {
            runningEpochs.add(epoch);
            return () -> runningEpochs.remove(epoch);
        });

        cluster.setIsolated(leaderId, !isOneWay);
        cluster.setOutgoingPaused(leaderId, true);
        var read = startCall(leader::read);
        var publication = startCall(() -> leader.executeAsLeader(status.getTerm(), CatalogCommands.beginTransaction()));
        createUser((leaderId + 1) % 3, "during");
        await().atMost(CatalogCluster.TIMEOUT).until(runningEpochs::isEmpty);
        assertThat(read).isNotDone();
        cluster.setIsolated(leaderId, false);

        assertThat(read.join().findUser("during")).isPresent();
        assertThatThrownBy(publication::join).hasMessageContaining("epoch " + status.getTerm() + " has ended");
        assertThat(leader.read().getOpenTransactions()).isEmpty();
    }

    @Test
    void leaderWithoutWorkersIsReplacedByACoordinatorThatHasThem() throws IOException {
        startCluster(3);
        int cutOffId = cluster.waitForLeader();
        for (int id = 0; id < 3; id++) {
            List<Integer> liveIds = id == cutOffId ? List.of() : List.of(1, 2, 3);
            cluster.getCatalog(id).setLiveWorkers(() -> liveIds, liveIds::size);
        }

        await().atMost(CatalogCluster.TIMEOUT).until(() -> cluster.waitForLeader() != cutOffId);

        createUser(cutOffId, "acknowledged");
        assertUserExists("acknowledged", 0, 1, 2);
    }

    @Test
    void leaderThatCannotSaveItsDiskHistoryServesWhileItBlocksNoPeer() throws IOException {
        startCluster(3);
        int fullId = cluster.waitForLeader();
        var _ = blockHistoryFile(fullId);
        createUser(fullId, "first");

        await().atMost(CatalogCluster.TIMEOUT)
                .during(DiskMonitor.STALL_TIMEOUT.multipliedBy(2))
                .until(() -> {
                    assertThat(cluster.getCatalog(fullId).getNode().findFailure())
                            .isEmpty();
                    return cluster.getCatalog(fullId).findFault().isPresent();
                });

        assertThat(StallGuard.isHealthyVoter(cluster.getCatalog(fullId).getStatus()))
                .isFalse();
        createUser(fullId, "second");
        assertUserExists("second", 0, 1, 2);
    }

    /** Returns a directory that has the name of the disk history's temporary file. */
    private Path blockHistoryFile(int coordinatorId) {
        Path path = cluster.getDataDirectory(coordinatorId).resolve("catalog/disk-history.tmp");
        return await().atMost(CatalogCluster.TIMEOUT)
                .ignoreExceptions()
                .until(() -> Files.createDirectory(path), Files::isDirectory);
    }

    @Test
    void leaderThatCannotSaveItsDiskHistoryIsReplacedAndRejoins() throws IOException {
        startCluster(3);
        int returningId = (cluster.waitForLeader() + 1) % 3;
        cluster.stopNodes(returningId);
        int fullId = await().atMost(CatalogCluster.TIMEOUT)
                .until(
                        cluster::waitForLeader,
                        id -> cluster.getCatalog(id).getNode().getLogBounds().hasBound(returningId));
        Path obstacle = blockHistoryFile(fullId);
        createUser(fullId, "acknowledged");

        cluster.startNodes(returningId);

        assertUserExists("acknowledged", returningId);
        await().atMost(CatalogCluster.TIMEOUT).until(() -> cluster.waitForLeader() != fullId);

        assertThat(cluster.getCatalog(fullId).findFault()).get().asString().contains("cannot write its catalog");
        Files.delete(obstacle);
        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(fullId).findFault().isEmpty());
        assertUserExists("acknowledged", 0, 1, 2);
    }

    @Test
    void interruptedCommandWithoutMajorityIsNotAcknowledged() throws IOException {
        startCluster(3);
        int leaderId = cluster.waitForLeader();
        cluster.setIsolated(leaderId, true);

        var command = startCall(() -> {
            Thread.currentThread().interrupt();
            return cluster.getCatalog(leaderId).execute(CatalogCommands.beginTransaction());
        });

        assertThatThrownBy(command::join).hasMessageContaining("canceled");
    }

    @Test
    void statusOfAClosingLogIsUnavailableAndNotAnInternalError() throws IOException {
        startCluster(1);
        RaftServer.Division division = cluster.getCatalog(0).getDivision();

        // The directory then seems to accept no data, so the server is not restarted.
        Files.createDirectory(cluster.getDataDirectory(0).resolve("catalog/write-probe"));
        division.getRaftLog().close();

        assertRefused(ErrorCode.UNAVAILABLE, "is not running", cluster.getCatalog(0)::getStatus);
    }

    @Test
    void serverThatNeverFinishesClosingIsReplaced() throws IOException {
        startCluster(1);
        RaftCatalog catalog = cluster.getCatalog(0);
        RaftServer.Division stuck = catalog.getDivision();
        CountDownLatch isApplying = new CountDownLatch(1);
        CountDownLatch isReplaced = new CountDownLatch(1);
        // Ratis's close waits for the thread that applies entries, and holds the directory's lock meanwhile.
        var _ = catalog.addChangeListener(state -> {
            if (state.findUser("acknowledged").isPresent()) {
                isApplying.countDown();
                Uninterruptibles.awaitUninterruptibly(isReplaced);
            }
        });
        var commit = startCall(() -> catalog.execute(CatalogCommands.createUser(
                UserIdentity.FIRST_ADMINISTRATOR, User.create("acknowledged", "verifier", false))));
        Uninterruptibles.awaitUninterruptibly(isApplying);

        Thread.ofPlatform().daemon().start(stuck::close);

        try {
            await().atMost(CatalogCluster.TIMEOUT)
                    .until(() -> catalog.getNode()
                            .getServer()
                            .findDivision()
                            .filter(current -> !current.equals(stuck))
                            .isPresent());
        } finally {
            isReplaced.countDown();
        }
        assertThat(commit).succeedsWithin(CatalogCluster.TIMEOUT);
        createUser(0, "later");
        assertUserExists("acknowledged", 0);
    }

    /** The voters answer pre-votes at once, and votes only after three election timeouts, as on a slow disk. */
    @Test
    void candidateWaitsForASlowVoteInsteadOfStartingNewTerms() throws IOException {
        startCluster(3);
        int leaderId = cluster.waitForLeader();
        RaftNode first = cluster.getCatalog((leaderId + 1) % 3).getNode();
        RaftNode second = cluster.getCatalog((leaderId + 2) % 3).getNode();
        Callable<Long> latestTerm =
                () -> Math.max(first.getStatus().getTerm(), second.getStatus().getTerm());
        cluster.setIsolated((leaderId + 1) % 3, true);
        cluster.stopNodes(leaderId);
        await().atMost(CatalogCluster.TIMEOUT)
                .until(() ->
                        first.getLeaderId().isEmpty() && second.getLeaderId().isEmpty());
        long initialTerm = RpcCalls.call(latestTerm::call);

        long laterTermCount = first.getSerializer()
                .handleExclusively(
                        first.getDivision().getRaftServer(),
                        _ -> second.getSerializer()
                                .handleExclusively(second.getDivision().getRaftServer(), _ -> {
                                    cluster.setIsolated((leaderId + 1) % 3, false);
                                    long term = await().atMost(CatalogCluster.TIMEOUT)
                                            .until(latestTerm, current -> current > initialTerm);
                                    Uninterruptibles.sleepUninterruptibly(
                                            RaftSettings.MAX_ELECTION_TIMEOUT.multipliedBy(3));
                                    return RpcCalls.call(latestTerm::call) - term;
                                }));

        // The voter may have begun one campaign before the request arrived.
        assertThat(laterTermCount).isLessThanOrEqualTo(1);
        createUser((leaderId + 1) % 3, "acknowledged");
        // The slow election must not delay the next one.
        for (RaftNode node : List.of(first, second)) {
            await().atMost(CatalogCluster.TIMEOUT)
                    .until(() -> RaftServerConfigKeys.Rpc.firstElectionTimeoutMax(
                                            node.getDivision().getRaftServer().getProperties())
                                    .toLong(TimeUnit.MILLISECONDS)
                            <= RaftSettings.MAX_ELECTION_TIMEOUT.toMillis());
            assertThat(node.getDivision().properties().maxRpcTimeoutMs())
                    .isEqualTo(RaftSettings.MAX_ELECTION_TIMEOUT.toMillis());
        }
    }

    @Test
    void serverRefusesToStartWithAnEarlierTermThanItsFileHas() throws IOException {
        startCluster(1);
        RaftServer.Division division = cluster.getCatalog(0).getDivision();
        cluster.stopNodes(0);
        CatalogFiles files = CatalogFiles.inDataDirectory(cluster.getDataDirectory(0));
        // The storage keeps the term that it has loaded, as it keeps term 0 after a failed stat.
        Files.writeString(files.getTermFile(), "term=1000\nvotedFor=1\n");
        RaftStateMachine machine = new RaftStateMachine(
                files, 0, new LogSyncer(files, -1), new UnconfirmedChanges(() -> 0), _ -> {}, () -> {}, () -> false);

        assertThatThrownBy(() ->
                        machine.initialize(division.getRaftServer(), CatalogFiles.GROUP_ID, division.getRaftStorage()))
                .hasMessageContaining("it has term 1000");
    }

    @Test
    void oversizedRecordIsRefused() throws IOException {
        startCluster(1);
        assertThatThrownBy(() -> createUser(0, "x".repeat(RaftSettings.MAX_RECORD_BYTES)))
                .hasMessageContaining("the limit is 4000000");
        createUser(0, "x".repeat(RaftSettings.MAX_RECORD_BYTES - 100));
        assertThat(cluster.getCatalog(0).read().getUsers().size()).isEqualTo(2);
    }

    @Test
    void fewLargeRecordsAreReplacedBySnapshot() throws IOException {
        startCluster(1);
        RaftStateMachine machine =
                LocalRaftServer.getStateMachine(cluster.getCatalog(0).getDivision());
        String verifier = "v".repeat(1 << 20);
        for (long index = 0; index < 4 * RaftSettings.SNAPSHOT_INTERVAL_BYTES / verifier.length(); index++) {
            // All but the first are refused, so the log grows and the state does not.
            CatalogCommand command =
                    CatalogCommands.createUser(UserIdentity.FIRST_ADMINISTRATOR, User.create("large", verifier, false));
            var _ = catchThrowable(() -> cluster.getCatalog(0).execute(command));
            // The log's size would otherwise depend on the scheduling of the snapshot's writer.
            await().atMost(CatalogCluster.TIMEOUT).pollDelay(Duration.ZERO).until(() -> !machine.isWritingSnapshot());
        }
        cluster.stopNodes(0);

        assertThat(cluster.listFiles(0, "snapshot.")).isNotEmpty();
        assertThat(cluster.listFiles(0, "log_").stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum())
                .isLessThan(2 * RaftSettings.SNAPSHOT_INTERVAL_BYTES);
        cluster.startNodes(0);
        assertUserExists("large", 0);
    }
}
