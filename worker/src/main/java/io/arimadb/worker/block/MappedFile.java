package io.arimadb.worker.block;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.CorruptDataException;
import io.arimadb.storage.block.Block;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A file that is mapped at its first read, and again at the first read after its {@link MappingPool} evicted it. */
final class MappedFile implements Block.ByteSource {
    private final Path path;
    private final long byteCount;
    private final MappingPool pool;
    /** Unmapping waits for running reads, because closing a shared arena interrupts each thread that accesses it. */
    private final StampedLock lock = new StampedLock();

    private @Nullable Arena arena;
    private @Nullable MemorySegment segment;
    private boolean isClosed;

    MappedFile(Path path, long byteCount, MappingPool pool) {
        this.path = path;
        this.byteCount = byteCount;
        this.pool = pool;
    }

    static MemorySegment mapFile(Path path, Arena arena) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
        }
    }

    @Override
    public void copyBytes(int offset, byte[] target, int count) {
        long stamp = lock.readLock();
        try {
            if (segment != null) {
                MemorySegment.copy(segment, JAVA_BYTE, offset, target, 0, count);
                return;
            }
        } finally {
            lock.unlockRead(stamp);
        }
        try {
            byte[] bytes = readSegment(file -> file.asSlice(offset, count).toArray(JAVA_BYTE));
            System.arraycopy(bytes, 0, target, 0, count);
        } catch (ClosedByInterruptException e) {
            throw BlockStore.toIoFailure("map " + path, e);
        } catch (IOException e) {
            throw new CorruptDataException("cannot map " + path + ": " + e, e);
        }
    }

    /** A page fault would read the device's whole read-ahead window, which can be megabytes. */
    @Override
    public void prefetchBytes(int offset, int count) {
        long stamp = lock.readLock();
        try {
            if (segment != null) {
                segment.asSlice(offset, count).load();
            }
        } catch (InternalError | UncheckedIOException e) {
            // The copy that follows reports an unreadable page.
        } finally {
            lock.unlockRead(stamp);
        }
    }

    /** Maps the file if necessary, and passes it to {@code reader}, which must not keep it. */
    <T> T readSegment(Function<MemorySegment, T> reader) throws IOException {
        MappedFile evicted = null;
        long stamp = lock.writeLock();
        try {
            if (isClosed) {
                throw new ArimadbException(ErrorCode.UNAVAILABLE, "the file " + path + " was closed during a read");
            }
            if (segment == null) {
                segment = createMapping();
                evicted = pool.addFile(this);
            }
            return reader.apply(segment);
        } finally {
            lock.unlockWrite(stamp);
            if (evicted != null) {
                evicted.unmap(false);
            }
        }
    }

    /** Unmaps the file for good. Later reads fail with {@link ErrorCode#UNAVAILABLE}. */
    void close() {
        unmap(true);
        pool.removeFile(this);
    }

    @SuppressWarnings("MustBeClosedChecker") // unmap closes the arena.
    private MemorySegment createMapping() throws IOException {
        Arena newArena = Arena.ofShared();
        try {
            MemorySegment file = mapFile(path, newArena);
            if (file.byteSize() != byteCount) {
                throw new CorruptDataException(
                        "the file has %d bytes, expected %d".formatted(file.byteSize(), byteCount));
            }
            arena = newArena;
            return file;
        } catch (IOException | RuntimeException e) {
            newArena.close();
            throw e;
        }
    }

    private void unmap(boolean isFinal) {
        long stamp = lock.writeLock();
        try {
            isClosed |= isFinal;
            segment = null;
            if (arena != null) {
                arena.close();
                arena = null;
            }
        } finally {
            lock.unlockWrite(stamp);
        }
    }
}
