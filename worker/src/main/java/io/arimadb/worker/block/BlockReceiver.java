package io.arimadb.worker.block;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.RateLimiter;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.BlockPart;
import io.arimadb.rpc.proto.WriteStatus;
import io.grpc.Context;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Serves {@code StreamBlock} from one pool of memory, however many processes send. The pool is separate from the worker's
 * budget, whose holders write to their peers: a holder of the pool waits only for the network and the disk. Thread-safe.
 */
final class BlockReceiver {
    /** An eighth of the heap. */
    private static final int BUDGET_DIVISOR = 4;

    private static final double PROGRESS_REPORTS_PER_SECOND = 1;

    private final MemoryBudget budget;
    private final Supplier<Duration> leaseTimeout;
    private final Sink sink;
    private final int capacityBytes;
    private final Semaphore freeBytes;
    private final Set<StreamObserver<WriteStatus>> queuedCalls = new HashSet<>();
    private final RateLimiter progressLimiter = RateLimiter.create(PROGRESS_REPORTS_PER_SECOND);

    interface Sink {
        /** Returns once the block is durable, even if its thread is interrupted. */
        void storeBlock(byte[] bytes, boolean keepsDiskReserve);
    }

    /** A reservation expires if no part arrives for {@code leaseTimeout}, so that a paused sender does not block the others. */
    BlockReceiver(MemoryBudget budget, Supplier<Duration> leaseTimeout, Sink sink) {
        this.budget = budget;
        this.leaseTimeout = leaseTimeout;
        this.sink = sink;
        capacityBytes = Ints.saturatedCast(budget.getCapacityBytes() / BUDGET_DIVISOR);
        freeBytes = new Semaphore(capacityBytes, true);
    }

    StreamObserver<BlockPart> startCall(StreamObserver<WriteStatus> observer) {
        // Without a handler, reporting progress to a canceled call would throw in the thread of another call.
        ((ServerCallStreamObserver<WriteStatus>) observer).setOnCancelHandler(() -> {});
        BlockingQueue<BlockPart> parts = new LinkedBlockingQueue<>();
        Thread.startVirtualThread(Context.current()
                .wrap(() -> RpcCalls.streamInterruptibly(
                        observer, () -> sendState(observer, RpcCalls.call(() -> receiveBlock(parts, observer))))));
        return new StreamObserver<>() {
            @Override
            public void onNext(BlockPart part) {
                parts.add(part);
            }

            /** The cancellation interrupts the call's thread. */
            @Override
            public void onError(Throwable failure) {}

            @Override
            public void onCompleted() {}
        };
    }

    @VisibleForTesting
    synchronized int getQueuedCount() {
        return queuedCalls.size();
    }

    /** Returns the last state of the call. A block that exceeds the pool is received alone. */
    private WriteStatus.State receiveBlock(BlockingQueue<BlockPart> parts, StreamObserver<WriteStatus> observer)
            throws InterruptedException {
        BlockPart header = parts.take();
        int reservedBytes = Math.min(header.getByteCount(), capacityBytes);
        reserveBytes(reservedBytes, observer);
        try (var _ = budget.chargeBytes("(transfers)", "receiving a block", header.getByteCount())) {
            long leaseNanos = leaseTimeout.get().toNanos();
            sendState(observer, WriteStatus.State.RESERVED);
            byte[] bytes = new byte[header.getByteCount()];
            for (int offset = 0; offset < bytes.length; ) {
                BlockPart part = parts.poll(leaseNanos, TimeUnit.NANOSECONDS);
                if (part == null) {
                    // The transport discards the parts that arrive after the end of the call.
                    return WriteStatus.State.EXPIRED;
                }
                part.getData().copyTo(bytes, offset);
                offset += part.getData().size();
            }
            sink.storeBlock(bytes, header.getKeepsDiskReserve());
            reportProgress();
            return WriteStatus.State.DURABLE;
        } finally {
            freeBytes.release(reservedBytes);
        }
    }

    private void reserveBytes(int byteCount, StreamObserver<WriteStatus> observer) throws InterruptedException {
        synchronized (this) {
            queuedCalls.add(observer);
        }
        try {
            freeBytes.acquire(byteCount);
        } finally {
            synchronized (this) {
                queuedCalls.remove(observer);
            }
        }
    }

    private synchronized void reportProgress() {
        if (!queuedCalls.isEmpty() && progressLimiter.tryAcquire()) {
            queuedCalls.forEach(observer -> sendState(observer, WriteStatus.State.QUEUE_ADVANCED));
        }
    }

    private static void sendState(StreamObserver<WriteStatus> observer, WriteStatus.State state) {
        observer.onNext(WriteStatus.newBuilder().setState(state).build());
    }
}
