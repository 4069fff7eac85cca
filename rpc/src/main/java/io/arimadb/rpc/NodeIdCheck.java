package io.arimadb.rpc;

import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.stub.MetadataUtils;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Rejects a call that was meant for another node or another cluster. Addresses can be reassigned, so two channels may lead
 * to one process, whose two acknowledgements must not count as two copies.
 */
public final class NodeIdCheck implements ServerInterceptor {
    private static final Metadata.Key<String> NODE_KEY = RpcProtocol.createKey("arimadb-node");

    private final Supplier<String> ownName;
    private final Supplier<String> ownClusterId;
    private final Set<String> foreignAddresses;

    /**
     * @param ownClusterId returns an empty string until it is known
     * @param foreignAddresses those of other nodes, for callers that know a node only by its address
     */
    NodeIdCheck(Supplier<String> ownName, Supplier<String> ownClusterId, Set<String> foreignAddresses) {
        this.ownName = ownName;
        this.ownClusterId = ownClusterId;
        this.foreignAddresses = foreignAddresses;
    }

    /** {@code addresses} are the coordinators' advertised ones for the checked port, by coordinator id. */
    public static NodeIdCheck createForCoordinator(
            int coordinatorId, Supplier<String> ownClusterId, List<NodeAddress> addresses) {
        List<String> foreignAddresses = addresses.stream()
                .filter(address -> !address.equals(addresses.get(coordinatorId)))
                .map(NodeAddress::toString)
                .toList();
        return new NodeIdCheck(() -> getCoordinatorName(coordinatorId), ownClusterId, Set.copyOf(foreignAddresses));
    }

    /** Returns a channel whose calls only coordinator {@code coordinatorId} accepts. */
    public static Channel attachCoordinatorId(Channel channel, int coordinatorId) {
        return attachName(channel, getCoordinatorName(coordinatorId));
    }

    static Channel attachName(Channel channel, String nodeName) {
        Metadata headers = new Metadata();
        headers.put(NODE_KEY, nodeName);
        return ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    /** Returns {@code services} with the check in front of each. */
    public List<BindableService> interceptServices(List<? extends BindableService> services) {
        return services.stream()
                .<BindableService>map(service -> () -> ServerInterceptors.intercept(service, this))
                .toList();
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String name = ownName.get();
        String clusterId = ownClusterId.get();
        String expectedName = headers.get(NODE_KEY);
        String expectedClusterId = headers.get(RpcProtocol.CLUSTER_KEY);
        String address = headers.get(RpcProtocol.ADDRESS_KEY);
        if (expectedClusterId != null && !clusterId.isEmpty() && !expectedClusterId.equals(clusterId)) {
            return RpcProtocol.refuseCall(
                    call,
                    "the caller's data directory belongs to cluster %s, but that of %s to cluster %s"
                            .formatted(expectedClusterId, name, clusterId));
        }
        if (expectedName != null && !expectedName.equals(name)) {
            return RpcProtocol.refuseCall(call, "a call for %s reached %s".formatted(expectedName, name));
        }
        if (address != null && foreignAddresses.contains(address)) {
            return RpcProtocol.refuseCall(call, "a call for %s reached %s".formatted(address, name));
        }
        return next.startCall(call, headers);
    }

    private static String getCoordinatorName(int coordinatorId) {
        return "coordinator " + coordinatorId;
    }
}
