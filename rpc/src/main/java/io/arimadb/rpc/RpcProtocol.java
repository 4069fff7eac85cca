package io.arimadb.rpc;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.draw.GapSampler;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import org.jspecify.annotations.Nullable;

/**
 * The headers by which both ends of a call verify each other. Protobuf ignores unknown fields, so a node of another release
 * would misread a request without any error, and an address may come to belong to another node.
 */
final class RpcProtocol {
    /**
     * Increase the first number with every release that changes a message or its meaning. All nodes must also draw the same missing values.
     * Releases up to 0.4.0 send no version.
     */
    static final String VERSION = "3." + GapSampler.VERSION;

    static final Metadata.Key<String> VERSION_KEY = createKey("arimadb-protocol-version");
    /** Absent while the caller does not know its cluster. */
    static final Metadata.Key<String> CLUSTER_KEY = createKey("arimadb-cluster-id");
    /** The address that the caller resolved. */
    static final Metadata.Key<String> ADDRESS_KEY = createKey("arimadb-address");
    /** Marks the refusal of a call that was meant for another node. */
    private static final Metadata.Key<String> WRONG_NODE_KEY = createKey("arimadb-wrong-node");

    private RpcProtocol() {}

    static Metadata.Key<String> createKey(String name) {
        return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
    }

    /** Refuses a call of another protocol version, and names the version in the reply to any other. */
    static <Q, R> ServerCall.Listener<Q> checkRequest(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        ServerCall<Q, R> versionedCall = new SimpleForwardingServerCall<>(call) {
            @Override
            public void sendHeaders(Metadata replyHeaders) {
                super.sendHeaders(addVersion(replyHeaders));
            }

            @Override
            public void close(Status status, Metadata trailers) {
                super.close(status, addVersion(trailers));
            }
        };
        String version = headers.get(VERSION_KEY);
        return VERSION.equals(version)
                ? next.startCall(versionedCall, headers)
                : refuseCall(versionedCall, describeVersionMismatch("the calling node", version));
    }

    /** Ends a call that this node must not handle, and makes the caller resolve its address again. */
    static <Q, R> ServerCall.Listener<Q> refuseCall(ServerCall<Q, R> call, String reason) {
        StatusRuntimeException refusal = createRefusal(reason);
        Metadata trailers = getTrailers(refusal);
        trailers.put(WRONG_NODE_KEY, "true");
        call.close(refusal.getStatus(), trailers);
        return new ServerCall.Listener<>() {};
    }

    /** Returns a call that names its caller's cluster and version, and fails if the reply has another version. */
    static <Q, R> ClientCall<Q, R> checkReplies(
            ClientCall<Q, R> call, NodeAddress address, String clusterId, Runnable mismatchListener) {
        return new SimpleForwardingClientCall<>(call) {
            @Override
            public void start(Listener<R> listener, Metadata headers) {
                // A proxy passes on the headers of the original caller.
                if (!headers.containsKey(VERSION_KEY)) {
                    addVersion(headers).put(ADDRESS_KEY, address.toString());
                    if (!clusterId.isEmpty()) {
                        headers.put(CLUSTER_KEY, clusterId);
                    }
                }
                super.start(new ReplyCheck<>(listener, address, mismatchListener), headers);
            }
        };
    }

    private static Metadata addVersion(Metadata headers) {
        headers.put(VERSION_KEY, VERSION);
        return headers;
    }

    private static String describeVersionMismatch(String peerName, @Nullable String version) {
        return "%s runs another release: it has protocol version %s, expected %s; run the same release on all nodes"
                .formatted(peerName, version == null ? "0" : version, VERSION);
    }

    private static StatusRuntimeException createRefusal(String reason) {
        return RpcCalls.toStatusException(new ArimadbException(ErrorCode.UNAVAILABLE, reason));
    }

    private static Metadata getTrailers(StatusRuntimeException refusal) {
        Metadata trailers = refusal.getTrailers();
        return trailers == null ? new Metadata() : trailers;
    }

    private static final class ReplyCheck<R> extends SimpleForwardingClientCallListener<R> {
        private final NodeAddress address;
        private final Runnable mismatchListener;
        private @Nullable StatusRuntimeException refusal;

        ReplyCheck(ClientCall.Listener<R> listener, NodeAddress address, Runnable mismatchListener) {
            super(listener);
            this.address = address;
            this.mismatchListener = mismatchListener;
        }

        @Override
        public void onHeaders(Metadata headers) {
            checkVersion(headers);
            if (refusal == null) {
                super.onHeaders(headers);
            } else {
                // gRPC then cancels the call and delivers no message.
                throw refusal;
            }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            // Handlers report every failure as ABORTED. The other codes come from the transport, without a version.
            if (status.getCode() == Status.Code.ABORTED) {
                checkVersion(trailers);
            }
            if (refusal != null || trailers.containsKey(WRONG_NODE_KEY)) {
                mismatchListener.run();
            }
            if (refusal == null) {
                super.onClose(status, trailers);
            } else {
                super.onClose(refusal.getStatus(), getTrailers(refusal));
            }
        }

        private void checkVersion(Metadata headers) {
            String version = headers.get(VERSION_KEY);
            if (!VERSION.equals(version)) {
                refusal = createRefusal(describeVersionMismatch("the node at " + address, version));
            }
        }
    }
}
