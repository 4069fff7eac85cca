package io.arimadb.testing.fault;

import static java.util.Objects.requireNonNull;

import io.arimadb.cli.cluster.LocalCluster;
import io.arimadb.cli.cluster.NodeSpec;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Grpc;
import io.grpc.HandlerRegistry;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerMethodDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A gRPC server that forwards calls of any method to one node. */
final class RpcProxy extends HandlerRegistry {
    private static final MethodDescriptor.Marshaller<byte[]> MARSHALLER = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] message) {
            return new ByteArrayInputStream(message);
        }

        @Override
        public byte[] parse(InputStream stream) {
            try {
                return stream.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    private final @Nullable NodeSpec source;
    private final NodeSpec target;
    private final Supplier<Channel> channel;
    private final Network network;

    RpcProxy(@Nullable NodeSpec source, NodeSpec target, Supplier<Channel> channel, Network network) {
        this.source = source;
        this.target = target;
        this.channel = channel;
        this.network = network;
    }

    Server startServer() {
        try {
            return NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral(LocalCluster.HOST), 0))
                    .directExecutor()
                    .fallbackHandlerRegistry(this)
                    .maxInboundMessageSize(Integer.MAX_VALUE)
                    .permitKeepAliveTime(1, TimeUnit.SECONDS)
                    .permitKeepAliveWithoutCalls(true)
                    .build()
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public ServerMethodDefinition<?, ?> lookupMethod(String methodName, @Nullable String authority) {
        MethodDescriptor<byte[], byte[]> method = MethodDescriptor.newBuilder(MARSHALLER, MARSHALLER)
                .setFullMethodName(methodName)
                .setType(MethodDescriptor.MethodType.UNKNOWN)
                .build();
        return ServerMethodDefinition.create(method, (call, headers) -> {
            InetSocketAddress peer =
                    (InetSocketAddress) requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
            String caller = source == null ? NetworkFault.UNKNOWN_NODE + peer.getPort() : source.getName();
            MessageQueue requests = new MessageQueue(caller, target.getName(), network::getFault);
            network.getHeldCalls().ifPresent(held -> held.interceptCall(methodName, target, requests));
            return new ProxiedCall(
                    call,
                    headers,
                    () -> channel.get().newCall(method, CallOptions.DEFAULT),
                    requests,
                    new MessageQueue(target.getName(), caller, network::getFault));
        });
    }
}
