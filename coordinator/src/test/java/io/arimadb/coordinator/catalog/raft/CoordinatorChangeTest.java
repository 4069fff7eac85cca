package io.arimadb.coordinator.catalog.raft;

import static io.arimadb.coordinator.catalog.UserIdentity.FIRST_ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CoordinatorChanges;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.coordinator.catalog.CoordinatorSet.Member;
import io.arimadb.coordinator.catalog.NodeVersions;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.config.CoordinatorConfig.Peer;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CoordinatorSetServiceGrpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoordinatorChangeTest extends RaftCatalogTestBase {
    @Test
    void growsAndShrinksWithoutAFailedCommand() throws IOException {
        startCluster(1);
        AtomicBoolean isChanging = new AtomicBoolean(true);
        CompletableFuture<Integer> writeCount = startCall(() -> {
            int count = 0;
            for (; isChanging.get(); count++) {
                createUser(0, "user" + count);
                assertUserExists("user" + count, 0);
            }
            return count;
        });

        growTo(3);
        growTo(5);
        createUser(4, "five");
        shrinkTo(3);
        assertUserExists("five", 0, 1, 2);
        shrinkTo(1);
        isChanging.set(false);

        int userCount = writeCount.join() + 2;
        assertThat(cluster.getCatalog(0).read().getUsers()).hasSize(userCount);
        assertThat(cluster.getCatalog(0).read().getNodeVersions())
                .filteredOn(node -> node.type() == NodeVersions.NodeType.COORDINATOR)
                .hasSize(1);
        assertThatThrownBy(() -> cluster.getCatalog(4).read())
                .hasMessageContaining("is not coordinator 4 of the cluster");
    }

    @Test
    void grownClusterToleratesTheLossOfItsFirstCoordinatorAndItsEarlierCommandLine() throws IOException {
        startCluster(1);
        createUser(0, "before");
        growTo(3);

        cluster.stopNodes(0);
        createUser(1, "after");
        cluster.configuredCount = 1;
        cluster.startNodes(0);

        assertUserExists("before", 0, 1, 2);
        assertUserExists("after", 0, 1, 2);
    }

    @Test
    void replacesALostCoordinatorAtANewAddress() throws IOException {
        startCluster(3);
        createUser(0, "before");
        cluster.stopNodes(1);
        cluster.eraseDisk(1);
        cluster.changeAddresses(1);
        cluster.startNodes(1);

        changeCoordinators(2, 3);
        cluster.stopNodes(0);

        createUser(1, "after");
        assertUserExists("before", 1, 2);
        assertThat(cluster.getCatalog(2).getCoordinators().get(1).address())
                .isEqualTo(cluster.listOwnAddresses(3).get(1).rpcAddress());
    }

    @Test
    void coordinatorThatMissedTwoChangesCatchesUp() throws IOException {
        startCluster(3);
        changeCoordinators(0, 3);
        createUser(2, "before");
        cluster.stopNodes(2);
        growTo(5);
        shrinkTo(3);
        createUser(0, "after");

        cluster.startNodes(2);

        assertUserExists("before", 2);
        assertUserExists("after", 2);
    }

    @Test
    void oldDiskOfTheSingleCoordinatorUndoesNoChange() throws IOException {
        startCluster(1);
        worker.losesPositions = false;
        cluster.stopNodes(0);
        Map<Path, byte[]> oldDisk = cluster.copyDisk(0);
        cluster.startNodes(0);
        growTo(3);
        createUser(1, "acknowledged");
        cluster.stopNodes(0, 1, 2);
        cluster.restoreDisk(0, oldDisk);

        cluster.configuredCount = 1;
        cluster.startNodes(0);
        assertThatThrownBy(() -> cluster.getCatalog(0).read()).hasMessageContaining("the catalog was rolled back");
        cluster.stopNodes(0);
        cluster.eraseDisk(0);
        cluster.configuredCount = 3;
        cluster.startNodes(0, 1, 2);

        assertUserExists("acknowledged", 0, 1, 2);
    }

    @Test
    void oldDiskOfTheSingleCoordinatorAppendsNothingBeforeItsSurveyAndCatchesUp() throws IOException {
        startCluster(1);
        createUser(0, "earlier");
        CatalogPosition copiedPosition =
                cluster.getCatalog(0).read().getLineage().position();
        cluster.stopNodes(0);
        Map<Path, byte[]> oldDisk = cluster.copyDisk(0);
        cluster.startNodes(0);
        growTo(3);
        createUser(1, "acknowledged");
        cluster.stopNodes(0, 1, 2);
        cluster.restoreDisk(0, oldDisk);
        worker.isDown = true;

        cluster.configuredCount = 1;
        cluster.startNodes(0);
        assertThat(cluster.getCatalog(0).readUnconfirmed().getLineage().position())
                .isEqualTo(copiedPosition);
        cluster.configuredCount = 3;
        cluster.startNodes(1, 2);
        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(0).getRpcAddresses().size() == 3);
        worker.isDown = false;

        assertUserExists("acknowledged", 0, 1, 2);
        createUser(0, "later");
    }

    @Test
    void logKeepsItsGenerationWithALostOrOldDiskHistory() throws IOException {
        startCluster(3);
        cluster.stopNodes(0);
        Map<Path, byte[]> oldHistory = cluster.copyFile(0, "disk-history");
        cluster.startNodes(0);
        assertUserExists(FIRST_ADMINISTRATOR.name(), 0);
        shrinkTo(1);
        createUser(0, "acknowledged");
        cluster.stopNodes(0, 1, 2);
        cluster.configuredCount = 3;

        Files.delete(cluster.getDataDirectory(0).resolve("catalog/disk-history"));
        cluster.startNodes(0);
        assertUserExists("acknowledged", 0);
        cluster.stopNodes(0);
        CatalogCluster.restoreFiles(oldHistory);
        cluster.startNodes(0);
        assertUserExists("acknowledged", 0);
    }

    @Test
    void newCoordinatorsMayRestartBeforeTheGenerationStarts() throws IOException {
        startCluster(1);
        createUser(0, "before");
        commitChangeWithoutChecks(0, 1, 3);

        cluster.configuredCount = 3;
        cluster.startNodes(1, 2);

        assertUserExists("before", 0, 1, 2);
    }

    @Test
    void newCoordinatorThatRestartedAfterItsCheckVotesBesideALostDisk() throws IOException {
        startCluster(1);
        cluster.configuredCount = 3;
        cluster.startNodes(1, 2);
        List<Member> members = planMembers(3);
        cluster.stopNodes(1);
        cluster.getCatalog(0).execute(CoordinatorChanges.createCommand(FIRST_ADMINISTRATOR, 0, members));
        createUser(0, "acknowledged");
        cluster.stopNodes(2);
        cluster.eraseDisk(2);

        cluster.startNodes(1, 2);

        assertUserExists("acknowledged", 0, 1, 2);
    }

    @Test
    void newCoordinatorReceivesTheStartInPlaceOfOneThatStaysAndIsDown() throws IOException {
        startCluster(3);
        // The state then has several parts.
        cluster.getCatalog(0)
                .execute(CatalogCommands.createUser(
                        FIRST_ADMINISTRATOR, User.create("large", "v".repeat(600_000), false)));
        cluster.stopNodes(2);
        Peer ownAddress = cluster.listOwnAddresses(1).getFirst();
        Peer stoppedAddress = cluster.listOwnAddresses(3).getLast();
        try (CatalogCluster.Replacement replacement = cluster.startReplacement(1)) {
            List<Member> members = List.of(
                    new Member(ownAddress, 0, 0),
                    new Member(replacement.peer(), fetchBootId(replacement.catalog()), Member.NEW),
                    new Member(stoppedAddress, 0, 0));

            cluster.getCatalog(0).execute(CoordinatorChanges.createCommand(FIRST_ADMINISTRATOR, 0, members));

            createUser(0, "after");
            assertThat(replacement.catalog().read().findUser("large")).isPresent();
            assertThat(replacement.catalog().getStatus().getTerm()).isLessThan(1_000_000);
        }
    }

    @Test
    void generationWaitsForTheCoordinatorThatStays() throws IOException {
        startCluster(3);
        cluster.stopNodes(0);
        createUser(1, "acknowledged");
        commitChangeWithoutChecks(1, 3, 1);
        cluster.waitForRaftAttempts(0, 1, 2);
        assertThat(cluster.getCatalog(1).findFault()).isEmpty();
        assertThat(cluster.getCatalog(2).findFault()).isEmpty();

        cluster.startNodes(0);

        assertUserExists("acknowledged", 0);
        assertThat(cluster.getCatalog(0).getCoordinators()).hasSize(1);
    }

    @Test
    void recoveryContinuesAtOtherAddresses() throws IOException {
        startCluster(1);
        growTo(3);
        createUser(2, "kept");
        cluster.stopNodes(0, 1, 2);
        for (int id = 0; id < 3; id++) {
            cluster.changeAddresses(id);
        }
        cluster.eraseDisk(0);
        cluster.eraseDisk(1);
        recoverCatalog(2);

        cluster.overridesAddresses = true;
        cluster.startNodes(2, 0, 1);

        assertUserExists("kept", 0, 1, 2);
    }

    @Test
    void recoveryFromARemovedCoordinatorUndoesTheChange() throws IOException {
        startCluster(3);
        createUser(0, "kept");
        // Without coordinator 0, the others have the record and cannot leave their generation.
        cluster.stopNodes(0);
        commitChangeWithoutChecks(1, 3, 1);
        cluster.stopNodes(1, 2);
        cluster.eraseDisk(0);
        cluster.eraseDisk(2);

        recoverCatalog(1);
        cluster.startNodes(0, 1, 2);

        assertUserExists("kept", 0, 1, 2);
        createUser(2, "later");
        assertThat(cluster.getCatalog(0).getCoordinators()).hasSize(3);
        assertThat(cluster.getCatalog(0).getCoordinatorAddresses().getRecoveryTerm())
                .isPositive();
    }

    @Test
    void refusesAListThatCouldNotWork() throws IOException {
        startCluster(3);
        createUser(0, "analyst");
        UserIdentity analyst =
                cluster.getCatalog(0).read().findUser("analyst").orElseThrow().identity();
        List<Peer> peers = cluster.listOwnAddresses(5);

        assertThatThrownBy(() -> cluster.getCatalog(0).getChanger().changeCoordinators(analyst, peers.subList(0, 1)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INSUFFICIENT_PRIVILEGE);
        assertRefused(0, peers.subList(0, 2), "1, 3 or 5");
        assertRefused(0, List.of(peers.get(0), peers.get(1), peers.get(1)), "the same address");
        assertRefused(1, peers.subList(0, 1), "connect to a coordinator that stays");
        assertRefused(
                0, List.of(peers.get(0), peers.get(2), peers.get(1)), "a call for coordinator 1 reached coordinator 2");
        assertRefused(0, peers, "coordinator 3 does not answer");

        List<Peer> misspelled = List.of(
                peers.get(0), new Peer(peers.get(4).rpcAddress(), peers.get(1).raftAddress()), peers.get(2));
        assertRefused(0, misspelled, "that coordinator's own --coordinators has");
        assertThat(cluster.getCatalog(0).read().getCoordinators().getGeneration())
                .isZero();
    }

    @Test
    void refusesAWrongRaftAddressOfTheCallingCoordinator() throws IOException {
        startCluster(1);
        List<Peer> peers = cluster.listOwnAddresses(2);

        assertRefused(
                0, List.of(new Peer(peers.get(0).rpcAddress(), peers.get(1).raftAddress())), "coordinator 0");
    }

    @Test
    void coordinatorWithAnEmptyDiskLogsTheOverriddenAddresses() throws IOException {
        startCluster(1);
        growTo(3);
        createUser(0, "before");
        assertUserExists("before", 1, 2);
        cluster.stopNodes(0, 1, 2);
        for (int id = 0; id < 3; id++) {
            cluster.changeAddresses(id);
        }
        cluster.eraseDisk(0);
        cluster.overridesAddresses = true;
        cluster.startNodes(1, 2, 0);
        assertUserExists("before", 0, 1, 2);
        assertThat(cluster.getCatalog(0).getNode().getHistory().getCoordinators())
                .isEqualTo(cluster.getCatalog(0).read().getCoordinators());

        changeCoordinators(0, 3);

        assertThat(cluster.getCatalog(0).read().getCoordinators().getPeers()).isEqualTo(cluster.listOwnAddresses(3));
    }

    private void growTo(int count) {
        int previousCount = cluster.configuredCount;
        cluster.configuredCount = count;
        cluster.startNodes(IntStream.range(previousCount, count).toArray());
        changeCoordinators(0, count);
    }

    private void shrinkTo(int count) {
        cluster.configuredCount = count;
        changeCoordinators(0, count);
    }

    private void changeCoordinators(int coordinatorId, int count) {
        RaftCatalog catalog = cluster.getCatalog(coordinatorId);
        // A coordinator may still be starting, or joining the previous generation.
        await().atMost(CatalogCluster.TIMEOUT)
                .ignoreExceptionsMatching(
                        e -> String.valueOf(e.getMessage()).matches(".*(does not answer|must keep at least).*"))
                .untilAsserted(() ->
                        catalog.getChanger().changeCoordinators(FIRST_ADMINISTRATOR, cluster.listOwnAddresses(count)));
        catalog.getChanger().waitForNewCoordinators();
        assertThat(catalog.getCoordinators()).hasSize(count);
    }

    /** Returns the members that the call's checks find for a growth from one coordinator. */
    private List<Member> planMembers(int count) {
        List<Peer> peers = cluster.listOwnAddresses(count);
        return IntStream.range(0, count)
                .mapToObj(
                        id -> new Member(peers.get(id), fetchBootId(cluster.getCatalog(id)), id == 0 ? 0 : Member.NEW))
                .toList();
    }

    private static long fetchBootId(RaftCatalog catalog) {
        try (RpcChannels channels = new RpcChannels(null)) {
            return CoordinatorSetServiceGrpc.newBlockingStub(
                            channels.getChannel(new NodeAddress("127.0.0.1", catalog.getRaftPort())))
                    .exchangeSet(CoordinatorSet.ORIGINAL.toMessage())
                    .getBootId();
        }
    }

    /** Stands for faults between the checks and the commit. */
    private void commitChangeWithoutChecks(int coordinatorId, int previousCount, int count) {
        List<Peer> peers = cluster.listOwnAddresses(count);
        List<Member> members = IntStream.range(0, count)
                .mapToObj(id -> new Member(peers.get(id), 0, id < previousCount ? 0 : Member.NEW))
                .toList();
        cluster.getCatalog(coordinatorId).execute(CoordinatorChanges.createCommand(FIRST_ADMINISTRATOR, 0, members));
    }

    private void assertRefused(int coordinatorId, List<Peer> peers, String expectedText) {
        assertThatThrownBy(() ->
                        cluster.getCatalog(coordinatorId).getChanger().changeCoordinators(FIRST_ADMINISTRATOR, peers))
                .hasMessageContaining(expectedText);
    }
}
