package io.arimadb.rpc;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import java.net.SocketAddress;
import java.util.Objects;

/** Tells a handler of an {@link RpcServer} which connection its call came from. */
public final class CallerAddress {
    private static final Context.Key<SocketAddress> KEY = Context.key("caller address");

    private CallerAddress() {}

    public static SocketAddress getCurrent() {
        return Objects.requireNonNull(KEY.get(), "the current thread handles no call");
    }

    static <Q, R> ServerCall.Listener<Q> attachToCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        SocketAddress address = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
        return Contexts.interceptCall(Context.current().withValue(KEY, address), call, headers, next);
    }
}
