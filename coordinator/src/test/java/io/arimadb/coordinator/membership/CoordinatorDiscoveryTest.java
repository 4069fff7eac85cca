package io.arimadb.coordinator.membership;

import static org.awaitility.Awaitility.await;

import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.CoordinatorAddresses;
import io.arimadb.rpc.proto.DirectoryUpdate;
import io.arimadb.rpc.proto.Heartbeat;
import io.arimadb.rpc.proto.JoinClusterRequest;
import io.arimadb.rpc.proto.JoinClusterResponse;
import io.arimadb.rpc.proto.MembershipServiceGrpc;
import io.arimadb.worker.membership.WorkerMembership;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A change replaces the only coordinator of a worker's command line, while the worker cannot write its file {@code coordinators}. */
class CoordinatorDiscoveryTest {
    private static final String HOST = "127.0.0.1";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final FakeCoordinator configured = new FakeCoordinator();
    private final FakeCoordinator replacement = new FakeCoordinator();
    private final RpcChannels channels = new RpcChannels(null);
    private WorkerMembership worker;
    private Path temporaryFile;

    @BeforeEach
    void replaceCoordinator(@TempDir Path directory) throws IOException {
        temporaryFile = Files.createDirectory(directory.resolve("coordinators.tmp"));
        configured.list = replacement.createList(0, 9);
        replacement.list = configured.list;
        worker = new WorkerMembership(
                directory, new NodeAddress(HOST, 1), "", channels, new WorkerDirectory(channels), List::of, () -> 0);
        worker.joinCluster(List.of(configured.getAddress()));
        await().atMost(TIMEOUT).until(() -> replacement.streamCount.get() == 1 && configured.streamCount.get() == 0);
    }

    @AfterEach
    void stopNodes() {
        worker.close();
        channels.close();
        configured.server.close();
        replacement.server.close();
    }

    @Test
    void workerSavesTheListOnceTheDiskAcceptsIt() throws IOException {
        Files.delete(temporaryFile);

        await().atMost(TIMEOUT).until(() -> Files.exists(temporaryFile.resolveSibling("coordinators")));
    }

    @Test
    void workerFindsARecoveredCoordinatorThatTheChangeHadRemoved() {
        configured.list = configured.createList(100, 5);
        replacement.isDown = true;

        await().atMost(TIMEOUT).until(() -> configured.streamCount.get() == 1);
    }

    @Test
    void workerLeavesTheRemovedCoordinatorAgainAfterAnOutage() {
        replacement.isDown = true;
        await().atMost(TIMEOUT).until(() -> configured.streamCount.get() == 1);

        replacement.isDown = false;

        await().atMost(TIMEOUT).until(() -> configured.streamCount.get() == 0);
    }

    /** Sends {@code list} in reply to the first heartbeat of each stream. */
    private static final class FakeCoordinator extends MembershipServiceGrpc.MembershipServiceImplBase {
        final AtomicInteger streamCount = new AtomicInteger();
        final RpcServer server = RpcServer.start(HOST, 0, null, List.of(this));
        volatile CoordinatorAddresses list = CoordinatorAddresses.getDefaultInstance();
        volatile boolean isDown;

        NodeAddress getAddress() {
            return new NodeAddress(HOST, server.getPort());
        }

        CoordinatorAddresses createList(long recoveryTerm, long generation) {
            return CoordinatorAddresses.newBuilder()
                    .setRecoveryTerm(recoveryTerm)
                    .setGeneration(generation)
                    .addAddresses(getAddress().toString())
                    .build();
        }

        @Override
        public void joinCluster(JoinClusterRequest request, StreamObserver<JoinClusterResponse> observer) {
            RpcCalls.respond(
                    observer,
                    () -> JoinClusterResponse.newBuilder()
                            .setClusterId("cluster")
                            .setWorkerId(1)
                            .build());
        }

        @Override
        public StreamObserver<Heartbeat> sendHeartbeats(StreamObserver<DirectoryUpdate> updates) {
            return new StreamObserver<>() {
                private boolean isCounted;

                @Override
                public void onNext(Heartbeat heartbeat) {
                    if (isDown) {
                        onCompleted();
                        updates.onError(Status.UNAVAILABLE.asException());
                    } else if (!isCounted) {
                        isCounted = true;
                        streamCount.incrementAndGet();
                        updates.onNext(DirectoryUpdate.newBuilder()
                                .setCoordinators(list)
                                .build());
                    }
                }

                @Override
                public void onError(Throwable cause) {
                    onCompleted();
                }

                @Override
                public void onCompleted() {
                    if (isCounted) {
                        isCounted = false;
                        streamCount.decrementAndGet();
                    }
                }
            };
        }
    }
}
