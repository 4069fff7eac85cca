package io.arimadb.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.JoinClusterRequest;
import io.arimadb.rpc.proto.JoinClusterResponse;
import io.arimadb.rpc.proto.MembershipServiceGrpc;
import io.arimadb.worker.membership.WorkerMembership;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A recovery can continue from a catalog in which a decommissioned worker is active. */
class UndoneRemovalTest {
    private static final String HOST = "127.0.0.1";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private volatile ErrorCode refusalCode = ErrorCode.WORKER_DECOMMISSIONED;

    @Test
    void workerIsDecommissionedOnlyWhileACoordinatorSaysSo(@TempDir Path directory) {
        var coordinator = new MembershipServiceGrpc.MembershipServiceImplBase() {
            @Override
            public void joinCluster(JoinClusterRequest request, StreamObserver<JoinClusterResponse> observer) {
                RpcCalls.respond(observer, () -> {
                    throw new ArimadbException(refusalCode, "refused");
                });
            }
        };
        try (RpcServer server = RpcServer.start(HOST, 0, null, List.of(coordinator));
                RpcChannels channels = new RpcChannels(null);
                WorkerMembership worker = new WorkerMembership(
                        directory,
                        new NodeAddress(HOST, 1),
                        "",
                        channels,
                        new WorkerDirectory(channels),
                        List::of,
                        () -> 0)) {
            worker.joinCluster(List.of(new NodeAddress(HOST, server.getPort())));
            await().atMost(TIMEOUT).until(worker::isDecommissioned);

            refusalCode = ErrorCode.UNAVAILABLE;

            await().atMost(TIMEOUT).until(() -> !worker.isDecommissioned());
            assertThat(worker.isJoined()).isFalse();
        }
    }
}
