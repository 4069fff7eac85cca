package io.arimadb.rpc;

import com.google.common.collect.Lists;
import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import io.grpc.Status;
import io.grpc.StatusOr;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a node's host name with the JVM's resolver. gRPC's own accepts only the host names of {@link URI}, which exclude
 * the underscores that containers' names often have, and it caches each result for another 30 s.
 */
final class HostResolver extends NameResolver {
    private static final String SCHEME = "arimadb";

    static {
        NameResolverRegistry.getDefaultRegistry().register(new Provider());
    }

    private final NodeAddress address;
    private final Args arguments;
    private @Nullable Listener2 listener;
    private boolean isResolving;

    private HostResolver(NodeAddress address, Args arguments) {
        this.address = address;
        this.arguments = arguments;
    }

    /** Returns the gRPC target that selects this resolver. */
    static String toTarget(NodeAddress address) {
        return SCHEME + ":///" + URLEncoder.encode(address.toString(), StandardCharsets.UTF_8);
    }

    @Override
    public String getServiceAuthority() {
        return TlsFiles.NODE_NAME;
    }

    @Override
    public void start(Listener2 newListener) {
        listener = newListener;
        refresh();
    }

    @Override
    public void refresh() {
        if (!isResolving) {
            isResolving = true;
            Objects.requireNonNull(arguments.getOffloadExecutor()).execute(() -> {
                StatusOr<List<EquivalentAddressGroup>> result = resolveHost();
                arguments.getSynchronizationContext().execute(() -> publishResult(result));
            });
        }
    }

    @Override
    public void shutdown() {
        listener = null;
    }

    private StatusOr<List<EquivalentAddressGroup>> resolveHost() {
        try {
            return StatusOr.fromValue(List.copyOf(Lists.transform(
                    List.of(InetAddress.getAllByName(address.host())),
                    ip -> new EquivalentAddressGroup(new InetSocketAddress(ip, address.port())))));
        } catch (UnknownHostException e) {
            return StatusOr.fromStatus(Status.UNAVAILABLE
                    .withDescription("cannot resolve host " + address.host())
                    .withCause(e));
        }
    }

    private void publishResult(StatusOr<List<EquivalentAddressGroup>> result) {
        isResolving = false;
        if (listener != null) {
            var _ = listener.onResult2(
                    ResolutionResult.newBuilder().setAddressesOrError(result).build());
        }
    }

    private static final class Provider extends NameResolverProvider {
        @Override
        public @Nullable NameResolver newNameResolver(URI target, Args arguments) {
            return SCHEME.equals(target.getScheme())
                    ? new HostResolver(NodeAddress.parse(target.getPath().substring(1)), arguments)
                    : null;
        }

        @Override
        public String getDefaultScheme() {
            return SCHEME;
        }

        @Override
        protected boolean isAvailable() {
            return true;
        }

        /** The lowest, so that this is not the default for other targets. */
        @Override
        protected int priority() {
            return 0;
        }
    }
}
