package io.arimadb.rpc.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.TlsFiles;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufAllocator;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves large responses to other workers, over mutual TLS and with far less code than a gRPC call (journal/cold-sort.md). A
 * connection carries one call at a time. Integers are big-endian, and a field is a length and that many bytes.
 *
 * <pre>
 * request   int id of the worker that is meant, field with the message
 * response  empty field, then the handler's bytes
 * failure   field with the name of the ErrorCode, field with the message
 * </pre>
 */
public final class BulkServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BulkServer.class);
    private static final int BACKLOG = 256;
    private static final Duration ACCEPT_RETRY_DELAY = Duration.ofSeconds(1);

    private final SslContext context;
    private final ServerSocketChannel listener;
    private final IntSupplier ownWorkerId;
    private final Duration writeTimeout;
    private final Handler handler;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    /** Computes responses. */
    public interface Handler {
        /** An {@link ArimadbException} is passed to the caller. */
        Response computeResponse(byte[] request) throws IOException;
    }

    /** A response that is ready to be sent. */
    public interface Response {
        void writeTo(TlsSocket socket) throws IOException;
    }

    /**
     * Listens on {@code address}, at any free port if its port is 0.
     *
     * @param writeTimeout closes the connection of a receiver that reads nothing for that long, which ends its response
     */
    public BulkServer(
            NodeAddress address, TlsFiles tls, IntSupplier ownWorkerId, Duration writeTimeout, Handler handler) {
        this.writeTimeout = writeTimeout;
        this.ownWorkerId = ownWorkerId;
        this.handler = handler;
        try {
            context = GrpcSslContexts.configure(SslContextBuilder.forServer(tls.createKeyManager()))
                    .trustManager(tls.getCaCertificate().toFile())
                    .clientAuth(ClientAuth.REQUIRE)
                    .build();
            listener = ServerSocketChannel.open().bind(new InetSocketAddress(address.host(), address.port()), BACKLOG);
        } catch (IOException | GeneralSecurityException e) {
            throw new ArimadbException(
                    ErrorCode.IO_ERROR, "cannot listen on the bulk port " + address + ": " + e.getMessage(), e);
        }
        threads.execute(this::acceptConnections);
    }

    public int getPort() {
        return listener.socket().getLocalPort();
    }

    /** Interrupts the threads, which closes their sockets. */
    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void acceptConnections() {
        try (listener) {
            while (listener.isOpen()) {
                acceptConnection();
            }
        } catch (IOException | InterruptedException | RejectedExecutionException e) {
            LOGGER.debug("The bulk server has stopped: {}", e.toString());
        }
    }

    private void acceptConnection() throws InterruptedException {
        try {
            SocketChannel channel = listener.accept();
            threads.execute(() -> serveConnection(channel));
        } catch (IOException e) {
            // The process may be out of file descriptors.
            Thread.sleep(ACCEPT_RETRY_DELAY);
        }
    }

    private void serveConnection(SocketChannel channel) {
        try (TlsSocket socket = new TlsSocket(channel, context.newEngine(ByteBufAllocator.DEFAULT))) {
            socket.runHandshake();
            while (socket.readInt() == ownWorkerId.getAsInt()) {
                serveCall(socket, socket.readField());
            }
        } catch (IOException e) {
            LOGGER.debug("A bulk connection has ended: {}", e.toString());
        }
    }

    private void serveCall(TlsSocket socket, byte[] request) throws IOException {
        Response response;
        try {
            response = handler.computeResponse(request);
        } catch (ArimadbException e) {
            socket.runWrites(writeTimeout, () -> {
                socket.writeField(e.getCode().name().getBytes(UTF_8));
                socket.writeField(String.valueOf(e.getMessage()).getBytes(UTF_8));
            });
            return;
        }
        socket.runWrites(writeTimeout, () -> {
            socket.writeInt(0);
            response.writeTo(socket);
        });
    }
}
