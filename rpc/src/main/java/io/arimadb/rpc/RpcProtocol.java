package io.arimadb.rpc;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The headers by which both ends of a call verify each other. Protobuf ignores unknown fields, so a node that shares no cluster version
 * with the caller would misread a request without any error, and an address may come to belong to another node.
 */
final class RpcProtocol {
    /** The sender's {@link VersionRange}. Releases 0.5.0 to 0.5.2 send a number instead, and earlier ones nothing. */
    static final Metadata.Key<String> VERSION_KEY = createKey("arimadb-protocol-version");
    /** Absent while the caller does not know its cluster. */
    static final Metadata.Key<String> CLUSTER_KEY = createKey("arimadb-cluster-id");
    /** The address that the caller resolved. */
    static final Metadata.Key<String> ADDRESS_KEY = createKey("arimadb-address");
    /** Marks the refusal of a call that was meant for another node. */
    private static final Metadata.Key<String> WRONG_NODE_KEY = createKey("arimadb-wrong-node");

    private static final String OWN_VERSIONS = VersionRange.SUPPORTED.toString();

    private RpcProtocol() {}

    static Metadata.Key<String> createKey(String name) {
        return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
    }

    /** Refuses a caller that shares no cluster version with this node, and names this node's range in every reply. */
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
        return findVersionMismatch("the calling node", headers)
                .map(mismatch -> refuseCall(versionedCall, mismatch))
                .orElseGet(() -> next.startCall(versionedCall, headers));
    }

    /** Ends a call that this node must not handle, and makes the caller resolve its address again. */
    static <Q, R> ServerCall.Listener<Q> refuseCall(ServerCall<Q, R> call, String reason) {
        StatusRuntimeException refusal = createRefusal(reason);
        Metadata trailers = getTrailers(refusal);
        trailers.put(WRONG_NODE_KEY, "true");
        call.close(refusal.getStatus(), trailers);
        return new ServerCall.Listener<>() {};
    }

    /** Returns a call that names its caller's cluster and version range, and fails if the reply's range does not overlap it. */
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
        headers.put(VERSION_KEY, OWN_VERSIONS);
        return headers;
    }

    private static Optional<String> findVersionMismatch(String peerName, Metadata headers) {
        String peerVersions = headers.get(VERSION_KEY);
        if (OWN_VERSIONS.equals(peerVersions)) {
            return Optional.empty();
        }
        Optional<VersionRange> range = Optional.ofNullable(peerVersions).flatMap(VersionRange::tryParse);
        if (range.isEmpty()) {
            return Optional.of(peerName
                    + " runs another release, which has no cluster version; stop all nodes, and upgrade them together");
        }
        return range.filter(peerRange -> !peerRange.overlaps(VersionRange.SUPPORTED))
                .map(peerRange ->
                        "%s runs another release: it supports cluster versions %s, and the other end of the call %s; run releases that share a version"
                                .formatted(peerName, peerRange, VersionRange.SUPPORTED));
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
            findVersionMismatch("the node at " + address, headers)
                    .ifPresent(mismatch -> refusal = createRefusal(mismatch));
        }
    }
}
