package io.arimadb.rpc;

import com.google.common.util.concurrent.RateLimiter;
import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettySslContextChannelCredentials;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One long-lived connection from this process to each peer. Thread-safe. */
public final class RpcChannels implements AutoCloseable {
    private static final double RECONNECTS_PER_SECOND = 4;

    private final Map<NodeAddress, Connection> connections = new ConcurrentHashMap<>();
    private final ChannelCredentials credentials;

    public RpcChannels(@Nullable TlsFiles tls) {
        // One context for all channels: generic credentials would parse the files again for each peer.
        credentials = tls == null
                ? InsecureChannelCredentials.create()
                : NettySslContextChannelCredentials.create(tls.createClientContext());
    }

    /** Call this before each request, since it also reconnects to a peer that was unreachable. */
    public Channel getChannel(NodeAddress address) {
        Connection connection = connections.computeIfAbsent(address, this::createConnection);
        // gRPC's own backoff grows to two minutes, during which a restarted peer would seem to be down.
        if (connection.channel.getState(true) == ConnectivityState.TRANSIENT_FAILURE
                && connection.reconnectLimiter.tryAcquire()) {
            connection.channel.resetConnectBackoff();
        }
        return connection.channel;
    }

    @Override
    public void close() {
        connections.values().forEach(connection -> connection.channel.shutdownNow());
    }

    private Connection createConnection(NodeAddress address) {
        ManagedChannel channel = NettyChannelBuilder.forAddress(address.host(), address.port(), credentials)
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
        return new Connection(channel, RateLimiter.create(RECONNECTS_PER_SECOND));
    }

    private record Connection(ManagedChannel channel, RateLimiter reconnectLimiter) {}
}
