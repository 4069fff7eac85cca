package io.arimadb.coordinator.membership;

import static io.arimadb.coordinator.table.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.WorkerState;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.WorkerIdCheck;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.JoinClusterRequest;
import io.arimadb.rpc.proto.MembershipServiceGrpc;
import io.arimadb.rpc.proto.SegmentUsage;
import io.arimadb.worker.membership.WorkerMembership;
import io.grpc.BindableService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    private final RpcServer server = RpcServer.start(
            HOST, 0, null, List.of(new MembershipService(catalog, membership, new WorkerDirectory(channels))));
    private final NodeAddress coordinator = new NodeAddress(HOST, server.getPort());
    private final Map<WorkerMembership, WorkerDirectory> directoriesByWorker = new HashMap<>();

    @TempDir
    Path directory;

    @AfterEach
    void stopNodes() {
        directoriesByWorker.keySet().forEach(WorkerMembership::close);
        server.close();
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
    void foreignClonedAndRemovedDisksAreRefused() {
        joinWorker("disk", 1);
        assertThatThrownBy(() -> sendJoin("other-cluster", "any"))
                .hasMessageContaining("belongs to cluster other-cluster");
        assertThatThrownBy(() -> sendJoin("", getDiskId(1))).hasMessageContaining("is a copy of that of worker 1");
        catalog.execute(CatalogCommands.setWorkerState(1, WorkerState.REMOVED));
        assertThatThrownBy(() -> sendJoin("", getDiskId(1))).hasMessageContaining("worker 1 was decommissioned");
        assertThat(membership.getWorkers()).isEmpty();
    }

    @Test
    void decommissioningKeepsEnoughWorkers() {
        joinWorker("first", 1);
        joinWorker("second", 2);
        membership.decommissionWorker(1);
        assertThat(membership.getWorkers()).map(WorkerStatus::draining).containsExactly(true, false);
        assertThatThrownBy(() -> membership.decommissionWorker(2)).hasMessageContaining("0 workers would remain");
        assertThatThrownBy(() -> membership.decommissionWorker(3)).hasMessage("worker 3 does not exist");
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

    private void sendJoin(String clusterId, String diskId) {
        MembershipServiceGrpc.newBlockingStub(channels.getChannel(coordinator))
                .joinCluster(JoinClusterRequest.newBuilder()
                        .setClusterId(clusterId)
                        .setDiskId(diskId)
                        .setAddress(HOST + ":9")
                        .build());
    }
}
