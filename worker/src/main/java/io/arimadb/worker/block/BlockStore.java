package io.arimadb.worker.block;

import com.google.common.util.concurrent.Striped;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CorruptDataException;
import io.arimadb.storage.block.Block;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks in all segments of a worker. A copy that is found corrupt or missing is <i>lost</i>: it leaves
 * {@link #listBlocks()}, which makes the coordinator restore it from another replica. Thread-safe.
 */
public final class BlockStore implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockStore.class);
    private static final int LOCK_STRIPE_COUNT = 256;

    /** A block's {@link BlockFile}, mapping, path and map entry. */
    static final long INDEX_BYTES_PER_BLOCK = 640;

    private final List<BlockDirectory> directories;
    private final MemoryBudget.Reservation indexReservation;
    private final long maxBlockCount;
    private final long diskBudgetBytes;
    private final Map<BlockId, BlockFile> files = new ConcurrentHashMap<>();
    private final Striped<Lock> blockLocks = Striped.lock(LOCK_STRIPE_COUNT);
    private final AtomicLong lostBlockCount = new AtomicLong();

    /** Opens the store. A {@code diskBudgetBytes} of 0 leaves the file system as the only limit. */
    public BlockStore(List<Path> segmentDirectories, long diskBudgetBytes, MemoryBudget budget) {
        this(segmentDirectories, diskBudgetBytes, budget, new MappingPool(MappingPool.DEFAULT_CAPACITY));
    }

    BlockStore(List<Path> segmentDirectories, long diskBudgetBytes, MemoryBudget budget, MappingPool mappings) {
        indexReservation = budget.openReservation("(blocks)", "the index of stored blocks");
        maxBlockCount = budget.getMaxStepBytes() / INDEX_BYTES_PER_BLOCK;
        this.directories = segmentDirectories.stream()
                .map(path -> new BlockDirectory(path, mappings))
                .toList();
        this.diskBudgetBytes = diskBudgetBytes == 0 ? Long.MAX_VALUE : diskBudgetBytes;
        try {
            for (BlockDirectory directory : directories) {
                for (BlockFile file : directory.recoverFiles()) {
                    recoverFile(file);
                }
            }
        } catch (IOException e) {
            throw toIoFailure("open the block store", e);
        }
        reserveIndex();
    }

    /** Returns a block for reading. Repeated calls are cheap, and the result needs no closing. */
    public Block open(BlockId id) {
        BlockFile file = files.get(id);
        if (file == null) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "block " + id + " is not stored on this worker");
        }
        try {
            return file.open(failure -> markLost(file, failure));
        } catch (CorruptDataException | InternalError e) {
            // The JVM throws InternalError for a mapped header that is truncated or unreadable.
            markLost(file, e);
            throw new CorruptDataException("block " + id + " is corrupt: " + e.getMessage(), e);
        } catch (NoSuchFileException e) {
            markLost(file, e);
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "the file of block " + id + " is missing", e);
        } catch (IOException e) {
            throw toIoFailure("read block " + id, e);
        }
    }

    public boolean contains(BlockId id) {
        return files.containsKey(id);
    }

    /** Reads a whole block file, and returns whether it is present and intact. */
    public boolean verify(BlockId id) {
        BlockFile file = files.get(id);
        if (file == null) {
            return false;
        }
        try {
            file.verify();
            return true;
        } catch (CorruptDataException | NoSuchFileException | InternalError e) {
            markLost(file, e);
            return false;
        } catch (IOException e) {
            throw toIoFailure("verify block " + id, e);
        }
    }

    /** Verifies an encoded block and returns once it is durable. An intact copy with the same bytes is kept. */
    public void write(byte[] bytes) {
        Block block = Block.wrap(bytes);
        block.verifyPages();
        BlockId id = block.getId();
        runLocked(id, "write", () -> {
            if (!verify(id)) {
                writeFile(reserveFile(id, bytes.length), bytes);
                deleteQuarantinedFiles(id);
            } else if (!Arrays.equals(open(id).toByteArray(), bytes)) {
                throw new ArimadbException(ErrorCode.INTERNAL_ERROR, "block " + id + " exists with different contents");
            }
        });
    }

    /** Deletes a block if it is stored. A concurrent read either succeeds or fails with a retryable error. */
    public void delete(BlockId id) {
        runLocked(id, "delete", () -> {
            BlockFile file = files.get(id);
            if (file != null) {
                Files.deleteIfExists(file.getPath());
                unregisterFile(file);
            }
            deleteQuarantinedFiles(id);
        });
    }

    public List<BlockId> listBlocks() {
        return files.keySet().stream().sorted().toList();
    }

    /** Returns the size of a block's file, or 0 if it is not stored. */
    public long getByteCount(BlockId id) {
        BlockFile file = files.get(id);
        return file == null ? 0 : file.getByteCount();
    }

    public long getUsedBytes(int segmentIndex) {
        return directories.get(segmentIndex).getUsedBytes();
    }

    public int getBlockCount(int segmentIndex) {
        return directories.get(segmentIndex).getBlockCount();
    }

    /** Returns the size that the blocks of all segments can reach, given the disk budget and the free space. */
    public long getBudgetBytes() {
        long freeBytes = directories.stream()
                .mapToLong(BlockDirectory::getFreeBytes)
                .max()
                .orElseThrow();
        return Math.min(diskBudgetBytes, sumUsedBytes() + freeBytes);
    }

    /** Returns the number of copies that were lost since the store was opened. */
    public long getLostBlockCount() {
        return lostBlockCount.get();
    }

    @Override
    public void close() {
        files.values().forEach(BlockFile::unmap);
        indexReservation.close();
    }

    /** Deletions are not synced, so after a power loss two segments can hold the same block. */
    private void recoverFile(BlockFile file) throws IOException {
        if (verify(file.getId())) {
            Files.delete(file.getPath());
            file.getDirectory().releaseFile(file);
        } else {
            files.put(file.getId(), file);
        }
    }

    private long sumUsedBytes() {
        return directories.stream().mapToLong(BlockDirectory::getUsedBytes).sum();
    }

    private synchronized BlockFile reserveFile(BlockId id, int byteCount) {
        long usedBytes = sumUsedBytes();
        if (usedBytes + byteCount > diskBudgetBytes) {
            throw new ArimadbException(
                    ErrorCode.DISK_FULL,
                    "a worker's disk is full: a block needs %d bytes, and %d bytes of the disk budget of %d are in use"
                            .formatted(byteCount, usedBytes, diskBudgetBytes));
        }
        if (files.size() >= maxBlockCount) {
            throw new ArimadbException(
                    ErrorCode.DISK_FULL,
                    "a worker has reached its limit of %d blocks, whose index takes a third of its memory budget; add workers, or give them a larger heap"
                            .formatted(maxBlockCount));
        }
        return Collections.min(directories, Comparator.comparingLong(BlockDirectory::getUsedBytes))
                .reserveFile(id, byteCount);
    }

    private synchronized void reserveIndex() {
        indexReservation.forceResize(files.size() * INDEX_BYTES_PER_BLOCK);
    }

    private void writeFile(BlockFile file, byte[] bytes) throws IOException {
        try {
            file.getDirectory().writeFile(file.getId(), bytes);
        } catch (IOException e) {
            file.getDirectory().releaseFile(file);
            // Java does not expose errno, and the message depends on the locale.
            if (e.toString().contains("No space left on device")
                    || file.getDirectory().getFreeBytes() < bytes.length) {
                throw new ArimadbException(
                        ErrorCode.DISK_FULL,
                        "a worker's disk is full: cannot write %d bytes to %s: %s"
                                .formatted(bytes.length, file.getPath(), e.getMessage()),
                        e);
            }
            throw e;
        }
        files.put(file.getId(), file);
        reserveIndex();
        Metrics.counter("arimadb.blocks.written.bytes").increment(bytes.length);
    }

    /** Does nothing if {@code file} was deleted or replaced in the meantime. */
    private void markLost(BlockFile file, Throwable cause) {
        try {
            runLocked(file.getId(), "quarantine", () -> {
                if (unregisterFile(file)) {
                    LOGGER.error("Lost the replica {}: {}", file.getPath(), cause.toString());
                    lostBlockCount.incrementAndGet();
                    Metrics.counter("arimadb.blocks.lost").increment();
                    file.getDirectory().quarantineFile(file.getId());
                }
            });
        } catch (ArimadbException e) {
            LOGGER.warn(e.getMessage());
        }
    }

    private boolean unregisterFile(BlockFile file) {
        boolean wasRegistered = files.remove(file.getId(), file);
        if (wasRegistered) {
            file.getDirectory().releaseFile(file);
            file.unmap();
            reserveIndex();
        }
        return wasRegistered;
    }

    private void deleteQuarantinedFiles(BlockId id) throws IOException {
        for (BlockDirectory directory : directories) {
            directory.deleteQuarantinedFile(id);
        }
    }

    private void runLocked(BlockId id, String operationName, FileOperation operation) {
        Lock lock = blockLocks.get(id);
        lock.lock();
        try {
            operation.run();
        } catch (IOException e) {
            throw toIoFailure(operationName + " block " + id, e);
        } finally {
            lock.unlock();
        }
    }

    static ArimadbException toIoFailure(String action, IOException cause) {
        ErrorCode code = cause instanceof ClosedByInterruptException ? ErrorCode.QUERY_CANCELED : ErrorCode.IO_ERROR;
        return new ArimadbException(code, "cannot " + action + ": " + cause, cause);
    }

    private interface FileOperation {
        void run() throws IOException;
    }
}
