package io.arimadb.rpc;

import com.google.common.collect.Comparators;
import io.arimadb.common.Blocking;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockServiceGrpc.BlockServiceBlockingStub;
import io.arimadb.rpc.proto.WriteBlockResponse;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Limits the blocks that this process has in flight to one worker, which cannot make a received block wait for memory. Thread-safe. */
public final class WriteWindow {
    /** Smaller blocks never queue, so that a short INSERT does not wait for loads. */
    private static final int MIN_QUEUED_BYTES = 32 << 10;

    /** Held by the first block of the queue, so that smaller ones cannot starve it. */
    private final Semaphore headPermit = new Semaphore(1, true);

    /** From the worker's latest response. A larger block is sent alone. */
    private long windowBytes;

    private long inFlightBytes;

    /** One timeout after the latest success of a block that could queue. */
    private volatile Deadline progressDeadline = createDeadline(Duration.ZERO);

    WriteWindow() {}

    /** {@code timeout} includes the wait since the latest success of an earlier block, whose own timeouts bound that wait. */
    public void writeBlock(BlockServiceBlockingStub stub, BlockData block, Duration timeout) {
        Deadline initialDeadline = createDeadline(timeout);
        int byteCount = block.getData().size();
        if (byteCount < MIN_QUEUED_BYTES) {
            updateWindow(stub.withDeadline(initialDeadline).writeBlock(block));
            return;
        }
        Blocking.acquire(headPermit, 1);
        try {
            acquireBytes(byteCount);
        } finally {
            headPermit.release();
        }
        try {
            WriteBlockResponse response = stub.withDeadline(Comparators.max(initialDeadline, progressDeadline))
                    .writeBlock(block);
            // Set before the window opens, because the blocks that it admits read the deadline.
            progressDeadline = createDeadline(timeout);
            updateWindow(response);
        } finally {
            releaseBytes(byteCount);
        }
    }

    private synchronized void updateWindow(WriteBlockResponse response) {
        windowBytes = response.getWindowBytes();
        notifyAll();
    }

    private synchronized void acquireBytes(int byteCount) {
        try {
            while (inFlightBytes > 0 && inFlightBytes + byteCount > windowBytes) {
                wait();
            }
        } catch (InterruptedException e) {
            throw Blocking.toCanceled(e);
        }
        inFlightBytes += byteCount;
    }

    private synchronized void releaseBytes(int byteCount) {
        inFlightBytes -= byteCount;
        notifyAll();
    }

    private static Deadline createDeadline(Duration timeout) {
        return Deadline.after(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }
}
