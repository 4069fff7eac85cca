package io.arimadb.worker.block;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Striped;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.block.DiskReserve;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks in all segments of a worker. A copy that is found corrupt, missing or unreadable is <i>lost</i>: it leaves
 * {@link #listBlocks()}, which makes the coordinator restore it from another replica. Thread-safe.
 */
public final class BlockStore implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockStore.class);
    private static final int LOCK_STRIPE_COUNT = 256;

    /** Covers a file's metadata and its last, partly used block of the file system. */
    private static final long MIN_SEGMENT_FREE_BYTES = 1 << 20;

    /** A block's {@link BlockFile}, mapping, path and map entry. */
    static final long INDEX_BYTES_PER_BLOCK = 640;

    private final List<BlockDirectory> directories;
    private final MemoryBudget.Reservation indexReservation;
    private final long maxBlockCount;
    private final long diskBudgetBytes;
    private final Map<BlockId, BlockFile> files = new ConcurrentHashMap<>();

    /** Lost copies that could not be opened. They keep their names and are tried again, as the error may be transient. */
    private final Map<BlockId, BlockDirectory> unreadableFiles = new ConcurrentHashMap<>();

    private final Striped<Lock> blockLocks = Striped.lock(LOCK_STRIPE_COUNT);
    private final AtomicLong lostBlockCount = new AtomicLong();
    private final AtomicLong startedWriteCount = new AtomicLong();
    private final AtomicLong endedWriteCount = new AtomicLong();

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
                for (BlockId id : directory.recoverFiles()) {
                    recoverFile(id, directory);
                }
            }
        } catch (IOException e) {
            throw toIoFailure("open the block store", e);
        }
        reserveIndex();
    }

    /** Returns a block for reading. Repeated calls are cheap, and the result needs no closing. */
    public Block open(BlockId id) {
        if (unreadableFiles.containsKey(id)) {
            runLocked(id, "reopen", () -> reopenFile(id));
        }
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
            markLost(file, e);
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
        } catch (ClosedByInterruptException e) {
            throw toIoFailure("verify block " + id, e);
        } catch (CorruptDataException | IOException | InternalError e) {
            markLost(file, e);
            return false;
        }
    }

    /** Verifies an encoded block and returns once it is durable. An intact copy with the same bytes is kept. */
    public void write(byte[] bytes) {
        write(bytes, false);
    }

    /** As {@link #write(byte[])}. With {@code keepsReserve}, it refuses to use the {@link DiskReserve}. */
    public void write(byte[] bytes, boolean keepsReserve) {
        Block block = Block.wrap(bytes);
        block.verifyPages();
        BlockId id = block.getId();
        runLocked(id, "write", () -> {
            if (!verify(id)) {
                BlockFile file = writeToAnyDirectory(id, bytes, keepsReserve);
                unreadableFiles.remove(id, file.getDirectory());
                deleteLostFiles(id);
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
            deleteLostFiles(id);
        });
    }

    /** Compares the index with the directories: marks removed files as lost, and takes back those that are readable again. */
    public void refreshIndex() {
        // Copied first, so that the listings include every file of the copy that still exists.
        Set<BlockId> unlistedIds = new HashSet<>(files.keySet());
        try {
            for (BlockDirectory directory : directories) {
                unlistedIds.removeAll(directory.listFiles());
            }
        } catch (IOException e) {
            throw toIoFailure("list the blocks", e);
        }
        unlistedIds.forEach(this::verify);
        unreadableFiles.keySet().forEach(id -> runLocked(id, "reopen", () -> reopenFile(id)));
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

    /** Returns the failure of a write, if every segment has one that is not due to its free space. */
    Optional<IOException> findWriteFailure() {
        return directories.stream()
                        .allMatch(directory -> directory.findWriteFailure().isPresent())
                ? directories.getFirst().findWriteFailure()
                : Optional.empty();
    }

    /** Lets the segments whose disks work again take blocks. */
    void retryFailedWrites() {
        directories.forEach(BlockDirectory::retryFailedWrite);
    }

    /** Returns a check of whether no write is running, or one has ended since the check's previous call. */
    BooleanSupplier createProgressCheck() {
        AtomicLong previousCount = new AtomicLong();
        return () -> {
            long endedCount = endedWriteCount.get();
            return previousCount.getAndSet(endedCount) != endedCount || endedCount == startedWriteCount.get();
        };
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

    /** Returns the number of blocks as a fraction of their limit. */
    public double getIndexUsedRatio() {
        return (double) files.size() / maxBlockCount;
    }

    /** Deletions are not synced, so after a power loss two segments can hold the same block. */
    private void recoverFile(BlockId id, BlockDirectory directory) throws IOException {
        if (verify(id)) {
            Files.delete(directory.getBlockPath(id));
            return;
        }
        try {
            files.put(id, directory.reserveFile(id, Files.size(directory.getBlockPath(id))));
        } catch (IOException e) {
            unreadableFiles.put(id, directory);
            recordLoss(directory.getBlockPath(id), e);
        }
    }

    private void reopenFile(BlockId id) throws IOException {
        BlockDirectory directory = unreadableFiles.get(id);
        if (directory == null || files.containsKey(id)) {
            return;
        }
        Path path = directory.getBlockPath(id);
        try {
            BlockFile.verifyFile(id, path);
            files.put(id, directory.reserveFile(id, Files.size(path)));
            reserveIndex();
            LOGGER.info("The replica {} is readable again", path);
        } catch (CorruptDataException | NoSuchFileException | InternalError _) {
            directory.quarantineFile(id);
        } catch (IOException _) {
            return;
        }
        unreadableFiles.remove(id);
    }

    private long sumUsedBytes() {
        return directories.stream().mapToLong(BlockDirectory::getUsedBytes).sum();
    }

    private BlockFile writeToAnyDirectory(BlockId id, byte[] bytes, boolean keepsReserve) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            BlockFile file = reserveFile(id, bytes.length, keepsReserve);
            startedWriteCount.incrementAndGet();
            try {
                writeFile(file, bytes);
                return file;
            } catch (IOException | ArimadbException e) {
                if (attemptCount == directories.size()
                        || file.getDirectory().findWriteFailure().isEmpty()
                        || findWriteFailure().isPresent()) {
                    throw e;
                }
            } finally {
                endedWriteCount.incrementAndGet();
            }
        }
    }

    private synchronized BlockFile reserveFile(BlockId id, int byteCount, boolean keepsReserve) {
        long usedBytes = sumUsedBytes();
        if (keepsReserve) {
            long budgetBytes = getBudgetBytes();
            if (DiskReserve.getUsableBytes(budgetBytes, usedBytes) < byteCount) {
                throw new ArimadbException(
                        ErrorCode.DISK_FULL,
                        "a worker has no room for compaction: a block needs %d bytes, %d bytes of the disk budget of %d are in use, and a fifth must stay free"
                                .formatted(byteCount, usedBytes, budgetBytes));
            }
        }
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
        return chooseDirectory(byteCount).reserveFile(id, byteCount);
    }

    /** Segments can be on different file systems, and a full or failed one would stay the least used. */
    private BlockDirectory chooseDirectory(int byteCount) {
        List<BlockDirectory> candidates = directories.stream()
                .filter(directory -> directory.findWriteFailure().isEmpty())
                .filter(directory -> directory.getFreeBytes() >= byteCount + MIN_SEGMENT_FREE_BYTES)
                .toList();
        return candidates.isEmpty()
                ? Collections.max(directories, Comparator.comparingLong(BlockDirectory::getFreeBytes))
                : Collections.min(candidates, Comparator.comparingLong(BlockDirectory::getUsedBytes));
    }

    private synchronized void reserveIndex() {
        indexReservation.forceResize(files.size() * INDEX_BYTES_PER_BLOCK);
    }

    /** Returns whether a write of {@code byteCount} failed for lack of space. Java does not expose errno, and the message depends on the locale. */
    public static boolean isDiskFull(IOException failure, long freeBytes, long byteCount) {
        return failure.toString().contains("No space left on device") || freeBytes < byteCount;
    }

    private void writeFile(BlockFile file, byte[] bytes) throws IOException {
        try {
            file.getDirectory().writeFile(file.getId(), bytes);
        } catch (IOException e) {
            file.getDirectory().releaseFile(file);
            if (file.getDirectory().getFreeBytes() >= bytes.length + MIN_SEGMENT_FREE_BYTES) {
                file.getDirectory().probeWrite(bytes.length);
            }
            if (isDiskFull(e, file.getDirectory().getFreeBytes(), bytes.length)) {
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
        List<Throwable> causes = Throwables.getCausalChain(cause);
        if (causes.stream().anyMatch(ClosedByInterruptException.class::isInstance)) {
            return;
        }
        try {
            runLocked(file.getId(), "quarantine", () -> {
                if (unregisterFile(file)) {
                    recordLoss(file.getPath(), cause);
                    // A lack of mappings is an IOException whose cause is an OutOfMemoryError.
                    if (causes.stream().anyMatch(IOException.class::isInstance)) {
                        unreadableFiles.put(file.getId(), file.getDirectory());
                    } else {
                        file.getDirectory().quarantineFile(file.getId());
                    }
                }
            });
        } catch (ArimadbException e) {
            LOGGER.warn(e.getMessage());
        }
    }

    private void recordLoss(Path path, Throwable cause) {
        LOGGER.error("Lost the replica {}: {}", path, cause.toString());
        lostBlockCount.incrementAndGet();
        Metrics.counter("arimadb.blocks.lost").increment();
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

    /** A failing disk may refuse this too, which must not fail the write that has replaced the copy. */
    private void deleteLostFiles(BlockId id) {
        BlockDirectory unreadable = unreadableFiles.remove(id);
        try {
            if (unreadable != null) {
                Files.deleteIfExists(unreadable.getBlockPath(id));
            }
            for (BlockDirectory directory : directories) {
                directory.deleteQuarantinedFile(id);
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot delete a lost copy of block {}: {}", id, e.toString());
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
