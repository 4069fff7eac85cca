package io.arimadb.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.cli.cluster.LocalCluster;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.cli.cluster.Role;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.RaftServiceGrpc;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that each network fault takes effect. */
class NetworkTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final AtomicInteger requestCount = new AtomicInteger();
    private final Network network = new Network();
    private final RpcChannels channels = new RpcChannels(null);
    private final RpcServer server =
            RpcServer.start(LocalCluster.HOST, 0, null, List.of(new RaftServiceGrpc.RaftServiceImplBase() {
                @Override
                public void appendRecord(CatalogRecord request, StreamObserver<Acknowledgement> observer) {
                    requestCount.incrementAndGet();
                    RpcCalls.respond(observer, Acknowledgement::getDefaultInstance);
                }
            }));
    private final NodeSpec source = new NodeSpec(Role.COORDINATOR, 0, 0, 0, 0, 0);
    private final NodeSpec target = new NodeSpec(Role.COORDINATOR, 1, server.getPort(), 0, 0, 0);

    @AfterEach
    void closeAll() {
        channels.close();
        network.close();
        server.close();
    }

    @Test
    void duplicatesRequest() {
        network.setFault(new NetworkFault(NetworkFault.NONE.blocked(), false, 10, 1));

        assertThat(sendRequest()).succeedsWithin(TIMEOUT);
        await().atMost(TIMEOUT).until(() -> requestCount.get() == 2);
    }

    @ParameterizedTest
    @CsvSource({"coordinator-0, 0", "coordinator-1, 1"})
    void dropsMessagesOfOneDirection(String blockedSender, int expectedRequestCount) {
        network.setFault(new NetworkFault((sender, _) -> sender.equals(blockedSender), true, 0, 0));

        assertThatThrownBy(sendRequest()::get).hasMessageContaining("UNAVAILABLE");
        assertThat(requestCount).hasValue(expectedRequestCount);
    }

    @Test
    void holdsResponseUntilPartitionEnds() {
        network.setFault(new NetworkFault((sender, _) -> sender.equals(target.getName()), false, 0, 0));

        Future<Acknowledgement> response = sendRequest();
        await().atMost(TIMEOUT).until(() -> requestCount.get() == 1);
        assertThatThrownBy(() -> response.get(300, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);

        network.setFault(NetworkFault.NONE);
        assertThat(response).succeedsWithin(TIMEOUT);
    }

    private Future<Acknowledgement> sendRequest() {
        NodeAddress proxy = new NodeAddress(LocalCluster.HOST, network.getProxyPort(source, target, server.getPort()));
        return RaftServiceGrpc.newFutureStub(channels.getChannel(proxy))
                .appendRecord(CatalogRecord.getDefaultInstance());
    }
}
