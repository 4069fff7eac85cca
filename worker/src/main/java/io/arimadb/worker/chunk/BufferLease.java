package io.arimadb.worker.chunk;

import static io.arimadb.worker.chunk.BufferPool.BUFFER_BYTES;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Holds rows in transit in the buffers of a pool. A lease that is never released is collected as usual. Thread-safe. */
final class BufferLease {
    private final BufferPool pool;
    private final LongConsumer sizeListener;
    private final List<byte[]> buffers = new ArrayList<>();

    interface Filler {
        /** Overwrites all of {@code buffer}. */
        void fillBuffer(byte[] buffer) throws IOException;
    }

    BufferLease(BufferPool pool, LongConsumer sizeListener) {
        this.sizeListener = sizeListener;
        this.pool = pool;
    }

    /** Returns the next {@code byteCount} bytes of {@code input}, which are valid until {@link #releaseBuffers}. */
    ByteString readBytes(InputStream input, int byteCount) throws IOException {
        return fillBuffers(buffer -> ByteStreams.readFully(input, buffer), byteCount);
    }

    /** As {@link #readBytes}, for the bytes that {@code filler} supplies. */
    ByteString fillBuffers(Filler filler, int byteCount) throws IOException {
        if (byteCount == 0) {
            return ByteString.EMPTY;
        }
        sizeListener.accept(byteCount);
        List<ByteString> pieces = new ArrayList<>();
        for (int offset = 0; offset < byteCount; offset += BUFFER_BYTES) {
            int length = Math.min(BUFFER_BYTES, byteCount - offset);
            byte[] buffer = length == BUFFER_BYTES ? pool.takeBuffer() : new byte[length];
            filler.fillBuffer(buffer);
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
        pool.returnBuffers(buffers);
        buffers.clear();
    }

    private synchronized void addBuffer(byte[] buffer) {
        buffers.add(buffer);
    }
}
