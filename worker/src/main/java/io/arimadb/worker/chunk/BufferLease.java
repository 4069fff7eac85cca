package io.arimadb.worker.chunk;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * Holds rows in transit in pooled buffers. Newly allocated ones would live long enough for the garbage collector to copy
 * and promote them, which grows the heap. A lease that is never released is collected as usual. Thread-safe.
 */
final class BufferLease {
    private static final int BUFFER_BYTES = 16 << 10;
    private static final long POOL_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 10, 128 << 20);
    private static final BlockingQueue<byte[]> POOL = new ArrayBlockingQueue<>((int) (POOL_BYTES / BUFFER_BYTES));

    private final List<byte[]> buffers = new ArrayList<>();

    /** Allocates all pooled buffers ahead of their first use. */
    static void fillPool() {
        for (int count = POOL.remainingCapacity(); count > 0; count--) {
            POOL.offer(new byte[BUFFER_BYTES]);
        }
    }

    /** Returns the next {@code byteCount} bytes of {@code input}, which are valid until {@link #releaseBuffers}. */
    ByteString readBytes(InputStream input, int byteCount) throws IOException {
        List<ByteString> pieces = new ArrayList<>();
        for (int offset = 0; offset < byteCount; offset += BUFFER_BYTES) {
            int length = Math.min(BUFFER_BYTES, byteCount - offset);
            byte[] pooled = length == BUFFER_BYTES ? POOL.poll() : null;
            byte[] buffer = pooled == null ? new byte[length] : pooled;
            ByteStreams.readFully(input, buffer);
            // Added after the write, because a canceled call can still be receiving during the release.
            if (length == BUFFER_BYTES) {
                addBuffer(buffer);
            }
            pieces.add(UnsafeByteOperations.unsafeWrap(buffer));
        }
        return ByteString.copyFrom(pieces);
    }

    /** Must not be called while a task may be reading the buffers, as it can after a cancellation. */
    synchronized void releaseBuffers() {
        buffers.forEach(POOL::offer);
        buffers.clear();
    }

    private synchronized void addBuffer(byte[] buffer) {
        buffers.add(buffer);
    }
}
