package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.WitnessServiceGrpc;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commits that only a bare majority holds, in a cluster with one worker that sends no heartbeats. */
class WitnessedCommitTest extends RaftCatalogTestBase {
    private final AtomicInteger refusalCount = new AtomicInteger();
    private final RpcServer worker =
            RpcServer.start("127.0.0.1", 0, null, List.of(new Witness(() -> this.isWorkerDown)));
    private volatile CatalogPosition savedPosition = CatalogPosition.getDefaultInstance();
    private volatile boolean isWorkerDown;

    @AfterEach
    void stopWorker() {
        worker.close();
    }

    @Test
    void oldDiskBesideALaggingPeerLosesNoCommit() throws IOException {
        startClusterWithWorker(3);
        cluster.stopNodes(1, 2);
        Map<Path, byte[]> oldDisk = cluster.copyDisk(1);
        cluster.startNodes(1);
        createUser(0, "acknowledged");
        cluster.stopNodes(0, 1);
        cluster.restoreDisk(1, oldDisk);

        cluster.startNodes(1, 2);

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
        isWorkerDown = true;
        createUser(0, "on-all-coordinators");
        cluster.stopNodes(2);
        int previousCount = refusalCount.get();

        var commit = startCall(() -> {
            createUser(0, "on-a-majority");
            return true;
        });

        await().atMost(CatalogCluster.TIMEOUT).until(() -> refusalCount.get() > previousCount + 3);
        assertThat(commit).isNotDone();
        isWorkerDown = false;
        assertThat(commit.join()).isTrue();
    }

    @Test
    void workerAtANewAddressAdmitsARestartedMajority() throws IOException {
        startClusterWithWorker(3);
        createUser(0, "acknowledged");
        cluster.stopNodes(0, 1, 2);
        isWorkerDown = true;
        cluster.startNodes(0, 1);
        int previousCount = refusalCount.get();
        await().atMost(CatalogCluster.TIMEOUT).until(() -> refusalCount.get() > previousCount + 3);
        assertThat(cluster.getCatalog(0).getStatus().getVoter()).isFalse();

        for (int id : List.of(0, 1)) {
            cluster.getCatalog(id).getWitnessReports().reportWorkerPosition("new-host:7000", "disk", savedPosition);
        }

        assertUserExists("acknowledged", 0, 1);
    }

    @Test
    void laggingCoordinatorIsAdmittedAlthoughItsOnlyWorkerHasMoved() throws IOException {
        startClusterWithWorker(3);
        cluster.stopNodes(2);
        isWorkerDown = true;
        try (RpcServer moved = RpcServer.start("127.0.0.1", 0, null, List.of(new Witness(() -> false)))) {
            cluster.getCatalog(0)
                    .execute(CatalogCommands.replaceDiskId(
                            new NodeAddress("127.0.0.1", moved.getPort()), "disk", "moved"));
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
        savedPosition = cluster.getCatalog(0).read().getLineage().position();
        cluster.stopNodes(0);
        cluster.restoreDisk(0, oldDisk);

        cluster.startNodes(0);

        assertThatThrownBy(() -> createUser(0, "acknowledged")).hasMessageContaining("rolled back");
    }

    @Test
    @ExpectedToFail(value = "journal/bug-rollback-without-witness.md", withExceptions = AssertionError.class)
    void oldDiskLosesNoCommitInAClusterWithoutWorkers() throws IOException {
        startCluster(3);
        cluster.stopNodes(1, 2);
        Map<Path, byte[]> oldDisk = cluster.copyDisk(1);
        cluster.startNodes(1);
        createUser(0, "acknowledged");
        cluster.stopNodes(0, 1);
        cluster.restoreDisk(1, oldDisk);

        cluster.startNodes(1, 2);

        assertUserExists("acknowledged", 1);
    }

    @Test
    @ExpectedToFail(value = "journal/bug-rollback-without-witness.md", withExceptions = AssertionError.class)
    void singleCoordinatorHasEachCommitWitnessed() throws IOException {
        startClusterWithWorker(1);

        createUser(0, "acknowledged");

        assertThat(savedPosition)
                .isEqualTo(cluster.getCatalog(0).read().getLineage().position());
    }

    private void startClusterWithWorker(int coordinatorCount) throws IOException {
        startCluster(coordinatorCount);
        cluster.getCatalog(0)
                .execute(CatalogCommands.replaceDiskId(new NodeAddress("127.0.0.1", worker.getPort()), "new", "disk"));
        for (int id = 0; id < coordinatorCount; id++) {
            assertThat(cluster.getCatalog(id).read().getWorkers()).hasSize(1);
        }
    }

    private final class Witness extends WitnessServiceGrpc.WitnessServiceImplBase {
        private final BooleanSupplier isDown;

        Witness(BooleanSupplier isDown) {
            this.isDown = isDown;
        }

        @Override
        public void getPosition(Acknowledgement request, StreamObserver<CatalogPosition> observer) {
            savePosition(CatalogPosition.getDefaultInstance(), observer);
        }

        @Override
        public synchronized void savePosition(CatalogPosition position, StreamObserver<CatalogPosition> observer) {
            RpcCalls.respond(observer, () -> {
                if (isDown.getAsBoolean()) {
                    refusalCount.incrementAndGet();
                    throw new ArimadbException(ErrorCode.UNAVAILABLE, "the worker is down");
                }
                if (CatalogPositions.isAfter(position, savedPosition)) {
                    savedPosition = position;
                }
                return savedPosition;
            });
        }
    }
}
