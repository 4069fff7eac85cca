package io.arimadb.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.WitnessServiceGrpc;
import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both ends of a call verify the release, the cluster and the node, and a channel to the wrong node is replaced. */
class NodeIdentityTest {
    private static final String HOST = "127.0.0.1";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final RpcChannels channels = new RpcChannels(null);

    @AfterEach
    void closeChannels() {
        channels.close();
    }

    @Test
    void callOfAnEarlierReleaseIsRefused() {
        try (RpcServer server = RpcServer.start(HOST, 0, null, List.of(createService(false)))) {
            ManagedChannel unversioned = Grpc.newChannelBuilderForAddress(
                            HOST, server.getPort(), InsecureChannelCredentials.create())
                    .proxyDetector(_ -> null)
                    .build();
            try {
                assertRefused(unversioned, "the calling node runs another release");
            } finally {
                unversioned.shutdownNow();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replyOfAnEarlierReleaseIsDiscarded(boolean isFailure) throws IOException {
        Server unversioned = NettyServerBuilder.forAddress(new InetSocketAddress(HOST, 0))
                .addService(createService(isFailure))
                .build()
                .start();
        try {
            NodeAddress address = new NodeAddress(HOST, unversioned.getPort());
            assertRefused(channels.getChannel(address), "the node at " + address + " runs another release");
        } finally {
            unversioned.shutdownNow();
        }
    }

    @Test
    void workerWithTheSameIdInAnotherClusterRefusesTheCall() {
        try (RpcServer server = RpcServer.start(
                HOST,
                0,
                null,
                WorkerIdCheck.interceptServices(() -> 1, () -> "first", List.of(createService(false))))) {
            Channel channel = WorkerIdCheck.attachWorkerId(getChannel(server), 1);
            channels.setClusterId(() -> "first");
            assertThat(getLogIndex(channel)).isEqualTo(7);
            channels.setClusterId(() -> "second");
            assertRefused(channel, "belongs to cluster second, but that of worker 1 to cluster first");
        }
    }

    @Test
    void coordinatorRefusesACallForAnotherIdOrAddress() {
        NodeAddress ownAddress = new NodeAddress("c1", 7000);
        NodeIdCheck check =
                NodeIdCheck.createForCoordinator(1, () -> "", List.of(new NodeAddress("c0", 7000), ownAddress));
        try (RpcServer server =
                RpcServer.start(HOST, 0, null, check.interceptServices(List.of(createService(false))))) {
            Channel channel = getChannel(server);
            assertThat(getLogIndex(NodeIdCheck.attachCoordinatorId(channel, 1))).isEqualTo(7);
            assertRefused(
                    NodeIdCheck.attachCoordinatorId(channel, 0), "a call for coordinator 0 reached coordinator 1");
            assertThat(getLogIndex(overrideAddress(channel, "c1:7000"))).isEqualTo(7);
            assertRefused(overrideAddress(channel, "c0:7000"), "a call for c0:7000 reached coordinator 1");
        }
    }

    @Test
    void connectionToTheWrongNodeIsReplaced() {
        Set<SocketAddress> callerAddresses = ConcurrentHashMap.newKeySet();
        BindableService checked = WorkerIdCheck.interceptServices(() -> 2, List.of(createService(false)))
                .getFirst();
        ServerInterceptor recorder = new ServerInterceptor() {
            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                callerAddresses.add(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
                return next.startCall(call, headers);
            }
        };
        BindableService recorded = () -> ServerInterceptors.intercept(checked, recorder);
        try (RpcServer server = RpcServer.start(HOST, 0, null, List.of(recorded))) {
            await().atMost(TIMEOUT).until(() -> {
                assertRefused(WorkerIdCheck.attachWorkerId(getChannel(server), 1), "reached worker 2");
                return callerAddresses.size() > 1;
            });
        }
    }

    /** Release 0.5.1 sends 2, and 0.5.2 also the version of its drawn values. */
    @ParameterizedTest
    @CsvSource({
        "2, which has no cluster version",
        "3.4, which has no cluster version",
        "1000 to 1001, it supports cluster versions 1000 to 1001"
    })
    void callerWithoutASharedClusterVersionIsRefused(String versionHeader, String expectedMessage) {
        try (RpcServer server = RpcServer.start(HOST, 0, null, List.of(createService(false)))) {
            assertRefused(overrideVersion(getChannel(server), versionHeader), expectedMessage);
        }
    }

    @Test
    void callerOfALaterReleaseThatSharesAClusterVersionIsServed() {
        VersionRange laterRange = new VersionRange(VersionRange.SUPPORTED.maxVersion(), 1000);
        try (RpcServer server = RpcServer.start(HOST, 0, null, List.of(createService(false)))) {
            assertThat(getLogIndex(overrideVersion(getChannel(server), laterRange.toString())))
                    .isEqualTo(7);
        }
    }

    @Test
    void connectionThatNeverBecomesReadyIsReplaced() throws IOException {
        try (ServerSocket silentPeer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                RpcChannels checkedChannels = new RpcChannels(null, Duration.ofMillis(50))) {
            silentPeer.setSoTimeout((int) TIMEOUT.toMillis());
            var _ = WitnessServiceGrpc.newFutureStub(
                            checkedChannels.getChannel(new NodeAddress(HOST, silentPeer.getLocalPort())))
                    .getPosition(Acknowledgement.getDefaultInstance());

            try (Socket first = silentPeer.accept();
                    Socket second = silentPeer.accept()) {
                assertThat(second.getPort()).isNotEqualTo(first.getPort());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"grid_worker_3", "::1"})
    void anyHostNameIsAValidTarget(String host) {
        NodeAddress address = new NodeAddress(host, 7000);
        ManagedChannel channel = Grpc.newChannelBuilder(
                        HostResolver.toTarget(address), InsecureChannelCredentials.create())
                .build();
        try {
            assertThat(channel.authority()).isEqualTo(TlsFiles.NODE_NAME);
        } finally {
            channel.shutdownNow();
        }
    }

    private Channel getChannel(RpcServer server) {
        return channels.getChannel(new NodeAddress(HOST, server.getPort()));
    }

    /** Stands for a host name that resolves to the server of {@code channel}. */
    private static Channel overrideAddress(Channel channel, String address) {
        Metadata headers = new Metadata();
        headers.put(RpcProtocol.VERSION_KEY, VersionRange.SUPPORTED.toString());
        headers.put(RpcProtocol.ADDRESS_KEY, address);
        return ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    private static Channel overrideVersion(Channel channel, String versionHeader) {
        Metadata headers = new Metadata();
        headers.put(RpcProtocol.VERSION_KEY, versionHeader);
        return ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    private static void assertRefused(Channel channel, String expectedMessage) {
        assertThatThrownBy(() -> getLogIndex(channel))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
                .hasMessageContaining(expectedMessage);
    }

    private static long getLogIndex(Channel channel) {
        return RpcCalls.call(() -> WitnessServiceGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(TIMEOUT)
                        .getPosition(Acknowledgement.getDefaultInstance()))
                .getLogIndex();
    }

    private static BindableService createService(boolean isFailure) {
        return new WitnessServiceGrpc.WitnessServiceImplBase() {
            @Override
            public void getPosition(Acknowledgement request, StreamObserver<CatalogPosition> observer) {
                RpcCalls.respond(observer, () -> {
                    if (isFailure) {
                        throw new ArimadbException(ErrorCode.LIMIT_EXCEEDED, "a failure of the handler");
                    }
                    return CatalogPosition.newBuilder().setLogIndex(7).build();
                });
            }
        };
    }
}
