package io.arimadb.coordinator.simulation;

import com.google.common.util.concurrent.SettableFuture;
import com.google.protobuf.MessageLite;
import io.arimadb.common.ArimadbException;
import io.arimadb.rpc.RpcCalls;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One gRPC call over the simulated network. A canceled or timed-out request may still reach its worker. */
final class SimulatedCall<Q, R> extends ClientCall<Q, R> {
    private static final int MAX_MESSAGE_BYTES = 64 << 20;
    /** gRPC measures a deadline in real time. Rounding up to this unit recovers the timeout that the caller set. */
    private static final long TIMEOUT_UNIT_NANOS = Duration.ofSeconds(5).toNanos();

    private final SimulatedCluster cluster;
    private final SimulatedWorker worker;
    private final CallOptions options;
    private final SettableFuture<Status> closure = SettableFuture.create();
    private Listener<R> listener;
    private Q request;

    SimulatedCall(SimulatedCluster cluster, SimulatedWorker worker, CallOptions options) {
        this.cluster = cluster;
        this.worker = worker;
        this.options = options;
    }

    @Override
    public void start(Listener<R> responseListener, Metadata headers) {
        listener = responseListener;
    }

    @Override
    public void request(int messageCount) {}

    @Override
    public void sendMessage(Q message) {
        request = message;
    }

    @Override
    public void halfClose() {
        cluster.loop.addToTrace(worker.id);
        checkSize(request);
        cluster.loop.schedule(cluster.drawLatencyNanos(), () -> worker.receiveRequest(request, this));
        if (cluster.drawDuplication()) {
            // The copy of the request is very late, and nobody waits for its reply.
            cluster.loop.schedule(
                    cluster.loop.drawNanos(Duration.ofSeconds(60)), () -> worker.receiveRequest(request, this));
        }
        long timeoutNanos = Math.ceilDiv(options.getDeadline().timeRemaining(TimeUnit.NANOSECONDS), TIMEOUT_UNIT_NANOS)
                * TIMEOUT_UNIT_NANOS;
        if (timeoutNanos <= Duration.ofMinutes(10).toNanos()) {
            cluster.loop.schedule(timeoutNanos, () -> close(Status.DEADLINE_EXCEEDED, new Metadata()));
        }
        boolean isBlocking = options.getExecutor() != null;
        if (isBlocking) {
            cluster.loop.advanceUntilDone(closure);
            // Only an interrupted thread finds the call still open.
            close(Status.CANCELLED, new Metadata());
        }
    }

    @Override
    public void cancel(String message, Throwable cause) {
        if (!closure.isDone()) {
            cluster.loop.execute(() -> close(Status.CANCELLED, new Metadata()));
        }
    }

    @SuppressWarnings("unchecked") // The worker answers each type of request with its method's type of response.
    void sendResponses(List<?> responses) {
        responses.forEach(this::checkSize);
        cluster.loop.schedule(cluster.drawLatencyNanos(), () -> {
            if (!closure.isDone()) {
                responses.forEach(response -> listener.onMessage((R) response));
                close(Status.OK, new Metadata());
            }
        });
    }

    void sendFailure(ArimadbException failure) {
        StatusRuntimeException encoded = RpcCalls.toStatusException(failure);
        cluster.loop.schedule(cluster.drawLatencyNanos(), () -> close(encoded.getStatus(), encoded.getTrailers()));
    }

    void resetConnection() {
        cluster.loop.schedule(cluster.drawLatencyNanos(), () -> close(Status.UNAVAILABLE, new Metadata()));
    }

    private void checkSize(Object message) {
        int byteCount = ((MessageLite) message).getSerializedSize();
        cluster.loop.check(byteCount <= MAX_MESSAGE_BYTES, "progress", "a message has %d bytes", byteCount);
    }

    private void close(Status status, Metadata trailers) {
        if (closure.set(status)) {
            listener.onClose(status, trailers);
        }
    }
}
