package io.arimadb.rpc;

import io.arimadb.common.Blocking;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockServiceGrpc.BlockServiceBlockingStub;
import java.util.concurrent.Semaphore;

/** Limits the blocks that this process has in flight to one worker, which cannot make a received block wait for memory. Thread-safe. */
public final class WriteWindow {
    /** A permit is a fraction of the window, so that the window can change while writes hold permits. */
    private static final int PERMIT_COUNT = 1 << 16;

    /** Smaller blocks never queue, so that a short INSERT does not wait for loads. */
    private static final int MIN_QUEUED_BYTES = 32 << 10;

    private final Semaphore permits = new Semaphore(PERMIT_COUNT, true);

    /** From the worker's latest response. A larger block is sent alone. */
    private volatile long windowBytes;

    WriteWindow() {}

    /** The wait counts against the deadline of {@code stub}, and is bounded by the deadlines of the earlier writes. */
    public void writeBlock(BlockServiceBlockingStub stub, BlockData block) {
        long byteCount = block.getData().size();
        int permitCount = 0;
        if (byteCount >= MIN_QUEUED_BYTES) {
            permitCount = (int) Math.ceilDiv(byteCount * PERMIT_COUNT, Math.max(byteCount, windowBytes));
            Blocking.acquire(permits, permitCount);
        }
        try {
            windowBytes = stub.writeBlock(block).getWindowBytes();
        } finally {
            permits.release(permitCount);
        }
    }
}
