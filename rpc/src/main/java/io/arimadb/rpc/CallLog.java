package io.arimadb.rpc;

import com.google.protobuf.MessageLite;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SortRangesRequest;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each call that a server has handled, for {@code benchmarks/scripts/report-phases}. It is off by default, because a search writes
 * several lines on every worker. {@code ARIMADB_CALL_LOG_LEVEL=DEBUG} turns it on for a profile; see journal/where-the-time-goes.md.
 */
final class CallLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(CallLog.class);

    private final long startMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private final long startNanos = System.nanoTime();
    private final AtomicBoolean isLogged = new AtomicBoolean();
    private final String method;
    private volatile String requestDescription = describeRequest(null);

    private CallLog(String method) {
        this.method = method;
    }

    static <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        if (!LOGGER.isDebugEnabled()) {
            return next.startCall(call, headers);
        }
        CallLog log = new CallLog(String.valueOf(call.getMethodDescriptor().getBareMethodName()));
        ServerCall<Q, R> loggedCall = new SimpleForwardingServerCall<>(call) {
            @Override
            public void close(Status status, Metadata trailers) {
                log.logEnd(status);
                super.close(status, trailers);
            }
        };
        return new SimpleForwardingServerCallListener<>(next.startCall(loggedCall, headers)) {
            @Override
            public void onMessage(Q request) {
                log.requestDescription = describeRequest(request);
                super.onMessage(request);
            }

            @Override
            public void onCancel() {
                log.logEnd(Status.CANCELLED);
                super.onCancel();
            }
        };
    }

    /** Returns the operation, the number of chunks, ranges or series, and the size in bytes. */
    private static String describeRequest(@Nullable Object request) {
        String work = switch (request) {
            case ProcessChunksRequest chunks
            when chunks.getItemsCount() > 0 -> getOperation(chunks) + " " + chunks.getItemsCount();
            case SortRangesRequest sort -> "- " + sort.getRangesCount();
            case SeriesBatchRequest batch -> batch.getOperationCase() + " " + batch.getItemsCount();
            case null, default -> "- 1";
        };
        return work + " " + (request instanceof MessageLite message ? message.getSerializedSize() : 0);
    }

    private static Enum<?> getOperation(ProcessChunksRequest request) {
        ChunkItem item = request.getItems(0);
        return item.hasPass() && request.getTasksCount() > 0
                ? request.getTasks(0).getTaskCase()
                : item.getOperationCase();
    }

    private void logEnd(Status status) {
        if (!isLogged.getAndSet(true)) {
            long durationMicros = (System.nanoTime() - startNanos) / 1000;
            LOGGER.debug("{} {} {} {} {}", startMicros, durationMicros, status.getCode(), method, requestDescription);
        }
    }
}
