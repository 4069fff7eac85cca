package io.arimadb.rpc;

import com.google.common.util.concurrent.RateLimiter;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettySslContextChannelCredentials;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One long-lived connection from this process to each peer. Thread-safe. */
public final class RpcChannels implements AutoCloseable {
    private static final double RECONNECTS_PER_SECOND = 4;

    /** A connection that is not ready at this many consecutive checks is replaced. */
    private static final int MAX_UNREADY_CHECK_COUNT = 4;

    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

    private final Map<NodeAddress, Connection> connections = new ConcurrentHashMap<>();
    private final ChannelCredentials credentials;
    private final Thread checkThread;
    private volatile Supplier<String> clusterId = () -> "";

    public RpcChannels(@Nullable TlsFiles tls) {
        this(tls, CHECK_INTERVAL);
    }

    RpcChannels(@Nullable TlsFiles tls, Duration checkInterval) {
        // One context for all channels: generic credentials would parse the files again for each peer.
        credentials = tls == null
                ? InsecureChannelCredentials.create()
                : NettySslContextChannelCredentials.create(tls.createClientContext());
        checkThread = Thread.startVirtualThread(() -> checkConnections(checkInterval));
    }

    /** Makes the nodes of other clusters refuse all calls. {@code supplier} returns an empty string until it is known. */
    public void setClusterId(Supplier<String> supplier) {
        clusterId = supplier;
    }

    /** Call this before each request, since it also reconnects to a peer that was unreachable. */
    public Channel getChannel(NodeAddress address) {
        Connection connection = connections.computeIfAbsent(address, this::createConnection);
        // gRPC's own backoff grows to two minutes, during which a restarted peer would seem to be down.
        if (connection.channel.getState(true) == ConnectivityState.TRANSIENT_FAILURE
                && connection.reconnectLimiter.tryAcquire()) {
            connection.channel.resetConnectBackoff();
        }
        return connection;
    }

    @Override
    public void close() {
        checkThread.interrupt();
        connections.values().forEach(connection -> connection.channel.shutdownNow());
    }

    /** gRPC has no timeout between the TLS handshake and the peer's settings, which a machine that fails never sends. */
    private void checkConnections(Duration interval) {
        try {
            while (true) {
                Thread.sleep(interval);
                connections.values().forEach(Connection::replaceIfStuck);
            }
        } catch (InterruptedException _) {
            // The channels were closed.
        }
    }

    private Connection createConnection(NodeAddress address) {
        ManagedChannel channel = NettyChannelBuilder.forTarget(HostResolver.toTarget(address), credentials)
                .overrideAuthority(TlsFiles.NODE_NAME)
                .proxyDetector(_ -> null)
                .executor(Transport.VIRTUAL_THREADS)
                .offloadExecutor(Transport.VIRTUAL_THREADS)
                .disableRetry()
                .disableServiceConfigLookUp()
                .idleTimeout(365, TimeUnit.DAYS)
                .keepAliveTime(Transport.KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(Transport.KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .maxInboundMessageSize(Transport.MAX_MESSAGE_BYTES)
                .flowControlWindow(Transport.FLOW_CONTROL_WINDOW_BYTES)
                .build();
        return new Connection(channel, address);
    }

    private final class Connection extends Channel {
        final ManagedChannel channel;
        final RateLimiter reconnectLimiter = RateLimiter.create(RECONNECTS_PER_SECOND);
        private final RateLimiter replacementLimiter = RateLimiter.create(1);
        private final NodeAddress address;
        private int unreadyCheckCount;

        Connection(ManagedChannel channel, NodeAddress address) {
            this.channel = channel;
            this.address = address;
        }

        @Override
        public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
            return RpcProtocol.checkReplies(
                    channel.newCall(method, options), address, clusterId.get(), this::replaceTransport);
        }

        @Override
        public String authority() {
            return channel.authority();
        }

        void replaceIfStuck() {
            ConnectivityState state = channel.getState(false);
            // gRPC also reports a failure while the next attempt to connect lasts.
            boolean isUnready = state == ConnectivityState.CONNECTING || state == ConnectivityState.TRANSIENT_FAILURE;
            unreadyCheckCount = isUnready ? unreadyCheckCount + 1 : 0;
            if (unreadyCheckCount >= MAX_UNREADY_CHECK_COUNT) {
                unreadyCheckCount = 0;
                channel.enterIdle();
            }
        }

        /** gRPC resolves a name again only when its connection fails. Calls in progress continue on the old one. */
        private void replaceTransport() {
            if (replacementLimiter.tryAcquire()) {
                channel.enterIdle();
            }
        }
    }
}
