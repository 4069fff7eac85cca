package io.arimadb.testing.fault;

import io.arimadb.cli.cluster.LocalCluster;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Routes all traffic between the nodes of a cluster through {@link RpcProxy} instances that obey one {@link
 * NetworkFault}. Each node has its own proxy for each coordinator. A worker advertises one address to all nodes, so its
 * proxy distinguishes connections but does not know their source nodes.
 */
final class Network implements AutoCloseable {
    private record Route(@Nullable NodeSpec source, int boundPort) {}

    /** Logs a stack trace for each stream of a killed node. The field keeps its level from being garbage-collected. */
    private static final Logger SERVER_LOG = Logger.getLogger("io.grpc.netty.shaded.io.grpc.netty.NettyServerHandler");

    static {
        SERVER_LOG.setLevel(Level.SEVERE);
    }

    private final RpcChannels channels = new RpcChannels(null);
    private final Map<Route, Server> proxies = new HashMap<>();
    private volatile NetworkFault fault = NetworkFault.NONE;

    private volatile @Nullable HeldCalls heldCalls;

    NetworkFault getFault() {
        return fault;
    }

    /** Holds the requests of {@code method}, in place of those of any other, until the result is closed. */
    HeldCalls holdCalls(MethodDescriptor<?, ?> method) {
        HeldCalls held = new HeldCalls(method);
        heldCalls = held;
        return held;
    }

    Optional<HeldCalls> getHeldCalls() {
        return Optional.ofNullable(heldCalls);
    }

    void setFault(NetworkFault newFault) {
        fault = newFault;
    }

    @Override
    public synchronized void close() {
        setFault(NetworkFault.NONE);
        proxies.values().forEach(Server::shutdownNow);
        channels.close();
    }

    synchronized int getProxyPort(@Nullable NodeSpec source, NodeSpec target, int boundPort) {
        NodeAddress address = new NodeAddress(LocalCluster.HOST, boundPort);
        return proxies.computeIfAbsent(
                        new Route(source, boundPort),
                        _ -> new RpcProxy(source, target, () -> channels.getChannel(address), this).startServer())
                .getPort();
    }
}
