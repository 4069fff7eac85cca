package io.arimadb.rpc;

import com.google.common.base.Throwables;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.grpc.BindableService;
import io.grpc.InsecureServerCredentials;
import io.grpc.Server;
import io.grpc.ServerCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A gRPC server whose handlers run on virtual threads. With TLS, every peer must present a node certificate. */
public final class RpcServer implements AutoCloseable {
    private final Server server;

    private RpcServer(Server server) {
        this.server = server;
    }

    /** Listens on {@code port}, or on any free port if it is 0. */
    public static RpcServer start(
            String bindHost, int port, @Nullable TlsFiles tls, List<? extends BindableService> services) {
        return start(bindHost, port, tls, services, Map.of());
    }

    /**
     * Also pings a caller that has sent nothing for {@code keepAliveInterval}, and closes its connection after as long again. Nothing else discards the
     * responses that are queued for a paused process.
     */
    public static RpcServer startWithKeepAlive(
            String bindHost,
            int port,
            @Nullable TlsFiles tls,
            List<? extends BindableService> services,
            Duration keepAliveInterval) {
        return start(bindHost, port, tls, services, Map.of(), Transport.VIRTUAL_THREADS, keepAliveInterval);
    }

    /** Runs the methods in {@code executorsByMethod}, by full name, without any virtual thread. */
    public static RpcServer start(
            String bindHost,
            int port,
            @Nullable TlsFiles tls,
            List<? extends BindableService> services,
            Map<String, Executor> executorsByMethod) {
        return start(bindHost, port, tls, services, executorsByMethod, Transport.VIRTUAL_THREADS);
    }

    /** Also runs the other methods on {@code defaultExecutor}, for services that must answer while all carrier threads are busy. */
    public static RpcServer start(
            String bindHost,
            int port,
            @Nullable TlsFiles tls,
            List<? extends BindableService> services,
            Map<String, Executor> executorsByMethod,
            Executor defaultExecutor) {
        return start(bindHost, port, tls, services, executorsByMethod, defaultExecutor, null);
    }

    private static RpcServer start(
            String bindHost,
            int port,
            @Nullable TlsFiles tls,
            List<? extends BindableService> services,
            Map<String, Executor> executorsByMethod,
            Executor defaultExecutor,
            @Nullable Duration keepAliveInterval) {
        UnaryDispatcher dispatcher =
                new UnaryDispatcher(method -> executorsByMethod.getOrDefault(method, defaultExecutor));
        try {
            NettyServerBuilder builder = NettyServerBuilder.forAddress(
                            new InetSocketAddress(bindHost, port), createCredentials(tls))
                    .intercept(CallerAddress::attachToCall)
                    .intercept(RpcProtocol::checkRequest)
                    .intercept(dispatcher)
                    .intercept(CallLog::interceptCall)
                    .directExecutor()
                    .callExecutor(dispatcher)
                    .maxInboundMessageSize(Transport.MAX_MESSAGE_BYTES)
                    .flowControlWindow(Transport.FLOW_CONTROL_WINDOW_BYTES)
                    .permitKeepAliveTime(1, TimeUnit.SECONDS)
                    .permitKeepAliveWithoutCalls(true);
            if (keepAliveInterval != null) {
                builder.keepAliveTime(keepAliveInterval.toNanos(), TimeUnit.NANOSECONDS)
                        .keepAliveTimeout(keepAliveInterval.toNanos(), TimeUnit.NANOSECONDS);
            }
            services.forEach(builder::addService);
            return new RpcServer(builder.build().start());
        } catch (IOException | GeneralSecurityException e) {
            throw new ArimadbException(
                    ErrorCode.IO_ERROR,
                    "cannot listen on " + bindHost + ":" + port + ": "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }

    private static ServerCredentials createCredentials(@Nullable TlsFiles tls)
            throws IOException, GeneralSecurityException {
        if (tls == null) {
            return InsecureServerCredentials.create();
        }
        return TlsServerCredentials.newBuilder()
                .keyManager(tls.createKeyManager())
                .trustManager(tls.getCaCertificate().toFile())
                .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
                .build();
    }

    public int getPort() {
        return server.getPort();
    }

    /** Refuses new calls, and returns once the running ones have ended, or after {@code timeout}. */
    public void drainCalls(Duration timeout) {
        var _ = RpcCalls.call(() -> server.shutdown().awaitTermination(timeout.toNanos(), TimeUnit.NANOSECONDS));
    }

    @Override
    public void close() {
        try {
            server.shutdownNow().awaitTermination(10, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
