package io.arimadb.coordinator.membership;

import static io.arimadb.coordinator.table.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.WorkerIdCheck;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockIdList;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.JoinClusterRequest;
import io.arimadb.rpc.proto.ListBlocksRequest;
import io.arimadb.rpc.proto.MembershipServiceGrpc;
import io.arimadb.rpc.proto.SegmentUsage;
import io.arimadb.rpc.proto.WorkerIdentity;
import io.arimadb.rpc.scheduler.SystemClock;
import io.arimadb.storage.BlockId;
import io.arimadb.worker.membership.WorkerMembership;
import io.grpc.BindableService;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the membership protocol between a coordinator and workers that serve nothing else. */
class MembershipTest {
    private static final String HOST = "127.0.0.1";

    private final InMemoryCatalog catalog = new InMemoryCatalog(1);
    private final RpcChannels channels = new RpcChannels(null);
    private final HeartbeatMembership membership = new HeartbeatMembership(catalog);
    /** Receives the coordinator's calls to every worker, and answers as the disk {@link #servingDiskId}. */
    private final RpcServer blockServer =
            RpcServer.start(HOST, 0, null, List.of(new BlockServiceGrpc.BlockServiceImplBase() {
                @Override
                public void listBlocks(ListBlocksRequest request, StreamObserver<BlockIdList> observer) {
                    if (!isResponding) {
                        observer.onError(Status.UNAVAILABLE.asRuntimeException());
                        return;
                    }
                    RpcCalls.respond(
                            observer,
                            () -> BlockIdList.newBuilder()
                                    .setDiskId(servingDiskId)
                                    .build());
                }
            }));

    private volatile String servingDiskId = "";
    private volatile boolean isResponding = true;
    private final RpcServer server = startCoordinator(membership);
    private final NodeAddress coordinator = new NodeAddress(HOST, server.getPort());
    private final Map<WorkerMembership, WorkerDirectory> directoriesByWorker = new HashMap<>();

    @TempDir
    Path directory;

    @AfterEach
    void stopNodes() {
        directoriesByWorker.keySet().forEach(WorkerMembership::close);
        server.close();
        membership.close();
        blockServer.close();
        channels.close();
    }

    @Test
    void concurrentWorkersGetDistinctIdsAndLearnAllAddresses() {
        IntStream.rangeClosed(1, 30).forEach(port -> startWorker("disk" + port, port));
        waitUntil(() -> directoriesByWorker.values().stream()
                .allMatch(peers -> peers.getAddresses().size() == 30));
        assertThat(directoriesByWorker.keySet())
                .map(WorkerMembership::getWorkerId)
                .doesNotHaveDuplicates();
        assertThat(membership.getWorkers()).hasSize(30).allMatch(worker -> worker.getFreeDiskBytes() == 70);
    }

    @Test
    void workerReachesAPeerAsSoonAsThatIsRegistered() {
        WorkerDirectory peers = directoriesByWorker.get(joinWorker("first", 1));
        for (int port = 2; port <= 10; port++) {
            int workerId = Math.toIntExact(
                    catalog.execute(CatalogCommands.registerWorker(new NodeAddress(HOST, port), "", "disk" + port)));

            assertThat(peers.getChannel(workerId)).isNotNull();
            assertThat(peers.getAddresses()).containsEntry(workerId, new NodeAddress(HOST, port));
        }
    }

    @Test
    void diskKeepsItsIdAtANewAddress() {
        stopWorker(joinWorker("first", 1));
        WorkerDirectory peers = directoriesByWorker.get(joinWorker("second", 2));
        assertThat(joinWorker("first", 3).getWorkerId()).isEqualTo(1);
        waitUntil(() -> peers.getAddresses().get(1).port() == 3);
    }

    @Test
    void newDiskTakesOverTheIdAndTheOldDiskGetsAnother() {
        stopWorker(joinWorker("old", 1));
        assertThat(joinWorker("new", 1).getWorkerId()).isEqualTo(1);
        assertThat(joinWorker("old", 2).getWorkerId()).isEqualTo(2);
    }

    @Test
    void corruptIdentityFileCountsAsANewDisk() throws IOException {
        stopWorker(joinWorker("disk", 1));
        String previousDiskId = getDiskId(1);
        Files.writeString(directory.resolve("disk/identity"), "not an identity file");
        assertThat(joinWorker("disk", 1).getWorkerId()).isEqualTo(1);
        assertThat(getDiskId(1)).isNotEqualTo(previousDiskId);
    }

    @Test
    void corruptIdentityFileDoesNotAdmitBlocksOfAnotherCluster() throws IOException {
        Path segment = createSegmentWithBlock("disk");
        Files.writeString(directory.resolve("disk/identity"), "not an identity file");
        assertThatThrownBy(() -> startWorker("disk", 1)).hasMessageContaining("holds blocks of an unknown cluster");

        Files.createFile(segment.resolve("cluster-other"));
        String diskId = startWorker("disk", 1).getDiskId();

        WorkerIdentity identity = new MessageFile<>(0x41525749, 1, WorkerIdentity.parser())
                .readMessage(directory.resolve("disk/identity"));
        assertThatThrownBy(() -> sendJoin(identity.getClusterId(), diskId))
                .hasMessageContaining("belongs to cluster other");
        assertThat(membership.getWorkers()).isEmpty();
    }

    @Test
    void segmentsKeepTheirClusterWhenTheIdentityFileIsLost() throws IOException {
        Files.createDirectories(directory.resolve("disk/segment-0"));
        stopWorker(joinWorker("disk", 1));
        createSegmentWithBlock("disk");
        Files.delete(directory.resolve("disk/identity"));
        WorkerMembership restarted = joinWorker("disk", 1);
        assertThat(restarted.getWorkerId()).isEqualTo(1);
        stopWorker(restarted);

        Files.createFile(
                Files.createDirectories(directory.resolve("disk/segment-1")).resolve("cluster-other"));
        assertThatThrownBy(() -> startWorker("disk", 1)).hasMessageContaining("segment-1 belongs to cluster other");
    }

    @Test
    void restartedCoordinatorRefusesACopyOfAWorkerThatItHasNotHeardFrom() {
        joinWorker("disk", 1);
        servingDiskId = getDiskId(1);

        try (var heartbeats = new HeartbeatMembership(catalog);
                RpcServer restarted = startCoordinator(heartbeats)) {
            assertThatThrownBy(() -> sendJoin(new NodeAddress(HOST, restarted.getPort()), "", servingDiskId))
                    .hasMessageContaining("is a copy of that of worker 1");
        }
    }

    @Test
    void originalBecomesANewWorkerIfItsCopyTookTheIdInItsAbsence() throws IOException {
        stopWorker(joinWorker("original", 1));
        Files.copy(
                directory.resolve("original/identity"),
                Files.createDirectory(directory.resolve("copy")).resolve("identity"));

        assertThat(joinWorker("copy", 2).getWorkerId()).isEqualTo(1);
        assertThat(joinWorker("original", 1).getWorkerId()).isEqualTo(2);

        assertThat(membership.getLiveWorkers()).containsExactly(1, 2);
        assertThat(getDiskId(1)).isNotEqualTo(getDiskId(2));
    }

    @Test
    void copyOfAPausedWorkerIsRefusedUntilTheOriginalHasEnded() throws IOException {
        isResponding = false;
        String diskId;
        // Like a paused process, it has connections queued and accepts none.
        try (ServerSocket paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            stopWorker(joinWorker("original", paused.getLocalPort()));
            diskId = getDiskId(1);

            assertThatThrownBy(() -> sendJoin("", diskId)).hasMessageContaining("is a copy of that of worker 1");
        }
        sendJoin("", diskId);

        assertThat(membership.getWorkers())
                .map(worker -> worker.address().port())
                .containsExactly(9);
    }

    @Test
    void addressOfARunningWorkerIsRefused() {
        joinWorker("disk", 9);
        servingDiskId = getDiskId(1);

        assertThatThrownBy(() -> sendJoin("", "other disk")).hasMessageContaining("worker 1 is running at %s:9", HOST);
        assertThat(getDiskId(1)).isEqualTo(servingDiskId);
    }

    @Test
    void workerThatIsDownDoesNotReplaceALiveOne() {
        joinWorker("first", 1);
        stopWorker(joinWorker("second", 2));
        IntFunction<CatalogCommand> createCommand =
                workerId -> CatalogCommands.decommissionWorker(UserIdentity.FIRST_ADMINISTRATOR, workerId, List.of(2));

        assertThatThrownBy(() -> catalog.execute(createCommand.apply(1)))
                .hasMessageContainingAll("0 workers would remain", "workers [2] are down");
        catalog.execute(createCommand.apply(2));

        assertThat(membership.getWorkers()).map(WorkerStatus::draining).containsExactly(false, true);
    }

    @Test
    void foreignClonedAndRemovedDisksAreRefused() {
        joinWorker("disk", 1);
        assertThatThrownBy(() -> sendJoin("other-cluster", "any"))
                .hasMessageContaining("belongs to cluster other-cluster");
        assertThatThrownBy(() -> sendJoin("", getDiskId(1))).hasMessageContaining("is a copy of that of worker 1");
        joinWorker("other", 2);
        decommissionWorker(1);
        catalog.execute(CatalogCommands.removeWorker(1));
        assertThatThrownBy(() -> sendJoin("", getDiskId(1))).hasMessageContaining("worker 1 was decommissioned");
        assertThat(membership.getWorkers()).map(WorkerStatus::id).containsExactly(2);
    }

    @Test
    void decommissioningKeepsEnoughWorkers() {
        joinWorker("first", 1);
        joinWorker("second", 2);
        decommissionWorker(1);
        assertThat(membership.getWorkers()).map(WorkerStatus::draining).containsExactly(true, false);
        assertThatThrownBy(() -> decommissionWorker(2)).hasMessageContaining("0 workers would remain");
        assertThatThrownBy(() -> decommissionWorker(3)).hasMessage("worker 3 does not exist");
    }

    @Test
    void callForAnotherWorkerIdIsRejected() {
        BindableService service = new BlockServiceGrpc.BlockServiceImplBase() {};
        try (RpcServer worker =
                RpcServer.start(HOST, 0, null, WorkerIdCheck.interceptServices(() -> 2, List.of(service)))) {
            WorkerDirectory outdated = new WorkerDirectory(channels);
            outdated.update(Map.of(1, new NodeAddress(HOST, worker.getPort())));
            assertThatThrownBy(() -> BlockServiceGrpc.newBlockingStub(outdated.getChannel(1))
                            .writeBlock(BlockData.getDefaultInstance()))
                    .hasMessageContaining("a call for worker 1 reached worker 2");
        }
    }

    /** Nothing connects to {@code advertisedPort}. */
    private WorkerMembership startWorker(String diskName, int advertisedPort) {
        WorkerDirectory peers = new WorkerDirectory(channels);
        var usage = SegmentUsage.newBuilder()
                .setDiskBudgetBytes(100)
                .setDiskUsedBytes(30)
                .build();
        var worker = new WorkerMembership(
                directory.resolve(diskName),
                new NodeAddress(HOST, advertisedPort),
                "",
                channels,
                peers,
                () -> List.of(usage),
                () -> 0);
        directoriesByWorker.put(worker, peers);
        worker.joinCluster(List.of(coordinator));
        return worker;
    }

    private WorkerMembership joinWorker(String diskName, int advertisedPort) {
        WorkerMembership worker = startWorker(diskName, advertisedPort);
        waitUntil(worker::isJoined);
        return worker;
    }

    private void stopWorker(WorkerMembership worker) {
        worker.close();
        waitUntil(() -> !membership.isLive(worker.getWorkerId()));
    }

    private String getDiskId(int workerId) {
        return catalog.read().findWorker(workerId).orElseThrow().diskId();
    }

    private RpcServer startCoordinator(HeartbeatMembership heartbeats) {
        WorkerDirectory workers = new WorkerDirectory(
                _ -> channels.getChannel(new NodeAddress(HOST, blockServer.getPort())),
                SystemClock.INSTANCE,
                new Random(1),
                Thread::startVirtualThread);
        MembershipService service = new MembershipService(catalog, heartbeats, workers);
        return RpcServer.start(HOST, 0, null, List.of(service), service.getMethodExecutors());
    }

    private Path createSegmentWithBlock(String diskName) throws IOException {
        Path segment = directory.resolve(diskName).resolve("segment-0");
        Files.createFile(Files.createDirectories(segment.resolve("blocks")).resolve(new BlockId(1, 0) + ".block"));
        return segment;
    }

    private void decommissionWorker(int workerId) {
        catalog.execute(CatalogCommands.decommissionWorker(UserIdentity.FIRST_ADMINISTRATOR, workerId));
    }

    private void sendJoin(String clusterId, String diskId) {
        sendJoin(coordinator, clusterId, diskId);
    }

    private void sendJoin(NodeAddress target, String clusterId, String diskId) {
        MembershipServiceGrpc.newBlockingStub(channels.getChannel(target))
                .joinCluster(JoinClusterRequest.newBuilder()
                        .setClusterId(clusterId)
                        .setDiskId(diskId)
                        .setAddress(HOST + ":9")
                        .setSupportedVersions(VersionRange.SUPPORTED.toMessage())
                        .build());
    }
}
