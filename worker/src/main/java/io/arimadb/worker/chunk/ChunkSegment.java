package io.arimadb.worker.chunk;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.arimadb.rpc.chunk.ChunkLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** One segment's budgets for chunks, and what it uses of them. */
public final class ChunkSegment {
    private final Path directory;
    private final long memoryBudgetBytes;
    private final LongSupplier freeDiskBytes;
    private final AtomicLong memoryUsedBytes = new AtomicLong();
    private final AtomicLong diskUsedBytes = new AtomicLong();
    private final AtomicLong clock = new AtomicLong();

    /**
     * Empties {@code directory} of an earlier process's chunks.
     *
     * @param freeDiskBytes the segment's disk budget less the size of its blocks
     */
    public ChunkSegment(Path directory, long memoryBudgetBytes, LongSupplier freeDiskBytes) {
        this.directory = directory;
        this.memoryBudgetBytes = memoryBudgetBytes;
        this.freeDiskBytes = freeDiskBytes;
        try {
            MoreFiles.deleteDirectoryContents(Files.createDirectories(directory), RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public long getMemoryBudgetBytes() {
        return memoryBudgetBytes;
    }

    public long getMemoryUsedBytes() {
        return memoryUsedBytes.get();
    }

    Path getDirectory() {
        return directory;
    }

    /** Returns an increasing number that orders the uses of chunks. */
    long getNextTick() {
        return clock.incrementAndGet();
    }

    void addMemoryUse(long byteCount) {
        memoryUsedBytes.addAndGet(byteCount);
    }

    void addDiskUse(long byteCount) {
        diskUsedBytes.addAndGet(byteCount);
    }

    boolean exceedsMemoryBudget() {
        return memoryUsedBytes.get() > memoryBudgetBytes;
    }

    boolean hasDiskSpace(long byteCount) {
        return diskUsedBytes.get() + byteCount <= ChunkLimits.getSpillBudget(freeDiskBytes.getAsLong());
    }
}
