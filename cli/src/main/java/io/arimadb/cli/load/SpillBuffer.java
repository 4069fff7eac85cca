package io.arimadb.cli.load;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.primitives.Bytes;
import io.arimadb.cli.client.InvalidInputException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Bytes that one thread appends and then reads at random. They move to a temporary file once they exceed {@link #MAX_HEAP_BYTES}. */
final class SpillBuffer implements AutoCloseable {
    private static final int MAX_HEAP_BYTES = 1 << 18;

    private final Arena arena = Arena.ofShared();
    private final CRC32C checksum = new CRC32C();
    private byte[] pendingBytes = {};
    private int pendingByteCount;
    private long writtenByteCount;
    private @Nullable FileChannel channel;

    long getSize() {
        return writtenByteCount + pendingByteCount;
    }

    void appendBytes(byte[] bytes, int length) {
        pendingBytes = Bytes.ensureCapacity(pendingBytes, pendingByteCount + length, pendingByteCount);
        System.arraycopy(bytes, 0, pendingBytes, pendingByteCount, length);
        pendingByteCount += length;
        if (pendingByteCount > MAX_HEAP_BYTES) {
            writePendingBytes();
        }
    }

    /** Verifies and returns all bytes, which are valid until {@link #close}. */
    MemorySegment mapBytes() {
        if (channel == null) {
            return MemorySegment.ofArray(pendingBytes).asSlice(0, pendingByteCount);
        }
        writePendingBytes();
        try {
            verifyFile(channel);
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, writtenByteCount, arena);
        } catch (IOException e) {
            throw createError(e);
        }
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            arena.close();
            channel.close();
        }
    }

    @VisibleForTesting
    @Nullable
    FileChannel getChannel() {
        return channel;
    }

    private void verifyFile(FileChannel file) throws IOException {
        CRC32C actual = new CRC32C();
        ByteBuffer buffer = ByteBuffer.allocate(MAX_HEAP_BYTES);
        for (long position = 0; file.read(buffer.clear(), position) >= 0; position += buffer.limit()) {
            actual.update(buffer.flip());
        }
        if (actual.getValue() != checksum.getValue()) {
            throw new IOException("their file is corrupt");
        }
    }

    private void writePendingBytes() {
        try {
            if (channel == null) {
                channel = FileChannel.open(Files.createTempFile("arimadb-load", ".rows"), READ, WRITE, DELETE_ON_CLOSE);
            }
            ByteBuffer buffer = ByteBuffer.wrap(pendingBytes, 0, pendingByteCount);
            while (buffer.hasRemaining()) {
                writtenByteCount += channel.write(buffer);
            }
            checksum.update(pendingBytes, 0, pendingByteCount);
            pendingByteCount = 0;
        } catch (IOException e) {
            throw createError(e);
        }
    }

    private static InvalidInputException createError(IOException cause) {
        return new InvalidInputException(
                "cannot keep the rows of a clock change in the temporary directory %s: %s; to use another, set -Djava.io.tmpdir=DIRECTORY in ARIMADB_JAVA_OPTIONS",
                System.getProperty("java.io.tmpdir"), cause.getMessage());
    }
}
