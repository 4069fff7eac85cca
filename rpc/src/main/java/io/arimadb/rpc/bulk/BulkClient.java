package io.arimadb.rpc.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.TlsFiles;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufAllocator;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to the {@link BulkServer} of each peer. Connections are opened in the background, so no call waits for a
 * handshake, or for a port that a firewall blocks. Thread-safe.
 */
public final class BulkClient implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BulkClient.class);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(30);

    /** A connection takes 120 KiB at each end. In a larger cluster, rows pass through relays. */
    public static final int MAX_PEER_COUNT = 511;

    private final SslContext context;
    private final IntFunction<NodeAddress> addressFinder;
    private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    /** Reads what a {@link BulkServer.Response} wrote. */
    public interface ResponseReader<T> {
        T readResponse(TlsSocket socket) throws IOException;
    }

    private static final class Peer {
        final ReentrantLock callLock = new ReentrantLock(true);

        /** False while a connection is open, being opened, or has recently been refused. */
        final AtomicBoolean needsConnection = new AtomicBoolean(true);

        /** Empty during a call. */
        final AtomicReference<@Nullable TlsSocket> idleSocket = new AtomicReference<>();
    }

    /** {@code addressFinder} returns the bulk address of a worker, and may block. */
    public BulkClient(TlsFiles tls, IntFunction<NodeAddress> addressFinder) {
        this.addressFinder = addressFinder;
        context = tls.createClientContext();
    }

    /** Starts connecting to a worker, unless that is unnecessary or has recently failed. */
    public synchronized void startConnecting(int workerId) {
        if (threads.isShutdown() || (peers.size() >= MAX_PEER_COUNT && !peers.containsKey(workerId))) {
            return;
        }
        Peer peer = peers.computeIfAbsent(workerId, _ -> new Peer());
        if (peer.needsConnection.getAndSet(false)) {
            var _ = threads.submit(() -> connectToPeer(workerId, peer));
        }
    }

    /**
     * Makes an idempotent call after the worker's earlier ones. Returns empty if there is no connection or it breaks, and the
     * caller then uses gRPC. An interruption closes the connection.
     *
     * @throws ArimadbException the handler's failure
     */
    public <T> Optional<T> tryCall(int workerId, byte[] request, ResponseReader<T> reader) {
        startConnecting(workerId);
        Peer peer = peers.get(workerId);
        if (peer == null) {
            return Optional.empty();
        }
        try {
            peer.callLock.lockInterruptibly();
        } catch (InterruptedException e) {
            throw Blocking.toCanceled(e);
        }
        TlsSocket socket = peer.idleSocket.getAndSet(null);
        boolean isReusable = false;
        try {
            if (socket == null) {
                return Optional.empty();
            }
            socket.writeInt(workerId);
            socket.writeField(request);
            socket.flush();
            String codeName = new String(socket.readField(), UTF_8);
            if (!codeName.isEmpty()) {
                String message = new String(socket.readField(), UTF_8);
                isReusable = true;
                throw new ArimadbException(ErrorCode.valueOf(codeName), message);
            }
            T response = reader.readResponse(socket);
            isReusable = true;
            return Optional.of(response);
        } catch (IOException e) {
            Blocking.checkInterrupted();
            LOGGER.debug("The bulk connection to worker {} has ended: {}", workerId, e.toString());
            return Optional.empty();
        } finally {
            try {
                releaseSocket(peer, socket, isReusable);
            } finally {
                peer.callLock.unlock();
            }
        }
    }

    @Override
    public void close() {
        synchronized (this) {
            threads.shutdownNow();
        }
        threads.close();
        peers.values().forEach(peer -> releaseSocket(peer, peer.idleSocket.getAndSet(null), false));
    }

    private static void releaseSocket(Peer peer, @Nullable TlsSocket socket, boolean isReusable) {
        if (isReusable) {
            peer.idleSocket.set(socket);
        } else if (socket != null) {
            peer.needsConnection.set(true);
            socket.close();
        }
    }

    private boolean connectToPeer(int workerId, Peer peer) throws InterruptedException {
        try {
            peer.idleSocket.set(openSocket(addressFinder.apply(workerId)));
            return true;
        } catch (IOException | RuntimeException e) {
            Blocking.checkInterrupted();
            LOGGER.info(
                    "Cannot connect to the bulk port of worker {}, so its rows come through gRPC: {}",
                    workerId,
                    e.toString());
            Thread.sleep(RETRY_DELAY);
            peer.needsConnection.set(true);
            return false;
        }
    }

    private TlsSocket openSocket(NodeAddress address) throws IOException {
        SocketChannel channel = SocketChannel.open();
        TlsSocket socket = new TlsSocket(channel, context.newEngine(ByteBufAllocator.DEFAULT, TlsFiles.NODE_NAME, 0));
        try {
            channel.socket()
                    .connect(new InetSocketAddress(address.host(), address.port()), (int) CONNECT_TIMEOUT.toMillis());
            socket.runHandshake();
            return socket;
        } catch (IOException | RuntimeException e) {
            socket.close();
            throw e;
        }
    }
}
