package io.arimadb.worker.chunk;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import io.arimadb.rpc.proto.ChunkServiceGrpc;
import io.arimadb.rpc.proto.SeriesServiceGrpc;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Tracks the calls that a sort or a search waits for, so that the warm-up can leave them the processor. Thread-safe. */
public final class SearchActivity implements ServerInterceptor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Set<String> METHOD_NAMES = Set.of(
            ChunkServiceGrpc.getCountKeysMethod().getFullMethodName(),
            ChunkServiceGrpc.getFetchRowsMethod().getFullMethodName(),
            ChunkServiceGrpc.getSortRangesMethod().getFullMethodName(),
            ChunkServiceGrpc.getProcessChunksMethod().getFullMethodName(),
            ChunkServiceGrpc.getReduceSumsMethod().getFullMethodName(),
            SeriesServiceGrpc.getRunBatchMethod().getFullMethodName());

    private final AtomicInteger runningCount = new AtomicInteger();
    private volatile long lastEndNanos = System.nanoTime();

    /** Returns once no such call has been running for {@code idleDuration}. */
    public void waitUntilIdle(Duration idleDuration) throws InterruptedException {
        while (!isIdle(idleDuration)) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    boolean isIdle(Duration idleDuration) {
        return runningCount.get() == 0 && System.nanoTime() - lastEndNanos >= idleDuration.toNanos();
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        if (METHOD_NAMES.contains(call.getMethodDescriptor().getFullMethodName())) {
            runningCount.incrementAndGet();
            // gRPC cancels a call's context when the call ends in any way.
            Context.current().addListener(_ -> recordEnd(), directExecutor());
        }
        return next.startCall(call, headers);
    }

    private void recordEnd() {
        lastEndNanos = System.nanoTime();
        runningCount.decrementAndGet();
    }
}
