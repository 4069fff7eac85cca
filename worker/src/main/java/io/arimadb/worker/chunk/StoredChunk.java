package io.arimadb.worker.chunk;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A chunk in a segment's memory, on its disk, or both. It is lost when it is in neither, and the coordinator then has it
 * rebuilt. Memory is never freed while a reader uses it.
 */
final class StoredChunk {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoredChunk.class);

    private final ChunkSegment segment;
    private final long byteSize;
    private final boolean copied;
    private volatile @Nullable ChunkContents contents;
    private volatile @Nullable SpillFile spillFile;
    private volatile long lastUseTick;
    private int readerCount;
    private boolean dropped;

    /** A copy counts as least recently used until it is read, so it never displaces a chunk in use. */
    StoredChunk(ChunkSegment segment, ChunkContents contents, boolean copied) {
        this.segment = segment;
        this.contents = contents;
        this.byteSize = contents.getByteSize();
        this.copied = copied;
        this.lastUseTick = copied ? 0 : segment.getNextTick();
        segment.addMemoryUse(byteSize);
    }

    /** Applies {@code reader} to the contents, loading them if necessary. Returns empty if the chunk is lost. */
    <T> Optional<T> read(MemoryPool pool, Function<ChunkContents, T> reader) {
        ChunkContents pinned = pin(pool);
        try {
            return Optional.ofNullable(pinned).map(reader);
        } finally {
            unpin();
        }
    }

    /** Frees the memory unless a reader uses it, after writing the chunk to disk if {@code spill} is set. */
    synchronized void evict(boolean spill) {
        ChunkContents evicted = contents;
        if (evicted == null || readerCount > 0) {
            return;
        }
        if (spill && spillFile == null) {
            try {
                spillFile = SpillFile.write(segment.getDirectory(), evicted.toImage());
                segment.addDiskUse(byteSize);
            } catch (IOException e) {
                LOGGER.warn("Discarding a chunk that cannot be written to disk: {}", e.toString());
            }
        }
        contents = null;
        evicted.close();
        segment.addMemoryUse(-byteSize);
    }

    synchronized void deleteSpillFile() {
        SpillFile deleted = spillFile;
        if (deleted == null) {
            return;
        }
        spillFile = null;
        segment.addDiskUse(-byteSize);
        try {
            Files.deleteIfExists(deleted.path());
        } catch (IOException e) {
            LOGGER.warn("Cannot delete {}: {}", deleted.path(), e.toString());
        }
    }

    synchronized void drop() {
        dropped = true;
        deleteSpillFile();
        evict(false);
    }

    boolean isInMemory() {
        return contents != null;
    }

    boolean isOnDisk() {
        return spillFile != null;
    }

    boolean isLost() {
        return !isInMemory() && !isOnDisk();
    }

    boolean isCopied() {
        return copied;
    }

    long getLastUseTick() {
        return lastUseTick;
    }

    long getByteSize() {
        return byteSize;
    }

    ChunkSegment getSegment() {
        return segment;
    }

    private synchronized @Nullable ChunkContents pin(MemoryPool pool) {
        SpillFile file = spillFile;
        if (contents == null && file != null) {
            try {
                contents = ChunkContents.fromImage(pool, file.read());
                segment.addMemoryUse(byteSize);
            } catch (IOException e) {
                LOGGER.warn("Discarding a chunk that cannot be read from disk: {}", e.toString());
                deleteSpillFile();
            }
        }
        lastUseTick = segment.getNextTick();
        readerCount++;
        return contents;
    }

    private synchronized void unpin() {
        readerCount--;
        if (dropped) {
            evict(false);
        }
    }
}
