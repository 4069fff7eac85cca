package io.arimadb.rpc;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Rejects a call that was meant for another worker. Addresses can be reassigned, so an outdated directory may map two
 * ids to one process, whose two acknowledgements must not count as two replicas.
 */
public final class WorkerIdCheck implements ServerInterceptor {
    private static final Metadata.Key<String> WORKER_ID =
            Metadata.Key.of("arimadb-worker-id", Metadata.ASCII_STRING_MARSHALLER);

    private final IntSupplier ownWorkerId;

    private WorkerIdCheck(IntSupplier ownWorkerId) {
        this.ownWorkerId = ownWorkerId;
    }

    /** Returns {@code services} with the check in front of each. */
    public static List<BindableService> interceptServices(IntSupplier ownWorkerId, List<BindableService> services) {
        WorkerIdCheck check = new WorkerIdCheck(ownWorkerId);
        return services.stream()
                .<BindableService>map(service -> () -> ServerInterceptors.intercept(service, check))
                .toList();
    }

    static Channel attachWorkerId(Channel channel, int workerId) {
        Metadata headers = new Metadata();
        headers.put(WORKER_ID, Integer.toString(workerId));
        return ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String expectedId = headers.get(WORKER_ID);
        String actualId = Integer.toString(ownWorkerId.getAsInt());
        if (expectedId == null || expectedId.equals(actualId)) {
            return next.startCall(call, headers);
        }
        StatusRuntimeException failure = RpcCalls.toStatusException(new ArimadbException(
                ErrorCode.UNAVAILABLE, "a call for worker %s reached worker %s".formatted(expectedId, actualId)));
        call.close(failure.getStatus(), failure.getTrailers());
        return new ServerCall.Listener<>() {};
    }
}
