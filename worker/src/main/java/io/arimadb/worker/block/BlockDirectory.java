package io.arimadb.worker.block;

import static io.arimadb.rpc.MessageFile.createDirectories;
import static io.arimadb.rpc.MessageFile.syncPath;

import io.arimadb.storage.BlockId;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The file operations and the disk usage of one segment's blocks. The caller serializes operations on one block. */
final class BlockDirectory {
    private static final Pattern BLOCK_FILE_NAME = Pattern.compile("([0-9a-f]{16})-([0-9a-f]{8})\\.block");
    private static final String TEMPORARY_SUFFIX = ".tmp";
    private static final String QUARANTINE_SUFFIX = ".corrupt";
    /** The JDK copies each write to a native buffer of the same size, which it caches for each thread. */
    private static final int MAX_WRITE_BYTE_COUNT = 1 << 20;

    private final Path path;
    private final MappingPool mappings;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicInteger blockCount = new AtomicInteger();
    private volatile @Nullable WriteFailure writeFailure;

    private record WriteFailure(IOException cause, int byteCount) {}

    BlockDirectory(Path segmentDirectory, MappingPool mappings) {
        this.mappings = mappings;
        path = segmentDirectory.resolve("blocks").toAbsolutePath();
    }

    Path getBlockPath(BlockId id) {
        return path.resolve(id + ".block");
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    int getBlockCount() {
        return blockCount.get();
    }

    /** Returns the free space of the file system. If that cannot be determined, it returns 0 and records a write failure. */
    long getFreeBytes() {
        long freeBytes = path.toFile().getUsableSpace();
        try {
            // File returns 0 after an error too. FileStore throws instead, but has to search the mount table.
            return freeBytes > 0 ? freeBytes : Files.getFileStore(path).getUsableSpace();
        } catch (IOException e) {
            writeFailure = new WriteFailure(e, 1);
            return 0;
        }
    }

    /** Creates the directory if necessary, removes unfinished writes and returns the stored blocks. */
    Set<BlockId> recoverFiles() throws IOException {
        createDirectories(path);
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(path, "*" + TEMPORARY_SUFFIX)) {
            for (Path entry : entries) {
                Files.delete(entry);
            }
        }
        // The previous process may have stopped between a rename and its fsync.
        syncPath(path);
        return listFiles();
    }

    /** Returns the blocks that have a file now. */
    Set<BlockId> listFiles() throws IOException {
        Set<BlockId> ids = new HashSet<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
            for (Path entry : entries) {
                Matcher name = BLOCK_FILE_NAME.matcher(String.valueOf(entry.getFileName()));
                if (name.matches()) {
                    ids.add(new BlockId(
                            HexFormat.fromHexDigitsToLong(name.group(1)), HexFormat.fromHexDigits(name.group(2))));
                }
            }
        } catch (NoSuchFileException _) {
            return Set.of();
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
        return ids;
    }

    /** Adds a file to the disk usage. */
    BlockFile reserveFile(BlockId id, long byteCount) {
        usedBytes.addAndGet(byteCount);
        blockCount.incrementAndGet();
        return new BlockFile(id, this, byteCount, mappings);
    }

    void releaseFile(BlockFile file) {
        usedBytes.addAndGet(-file.getByteCount());
        blockCount.decrementAndGet();
    }

    /** Writes a block file atomically and durably. A directory that was removed is not created again without its marker. */
    void writeFile(BlockId id, byte[] bytes) throws IOException {
        Path temporaryPath = path.resolve(id + TEMPORARY_SUFFIX);
        try {
            writeAndSync(temporaryPath, bytes);
            Files.move(temporaryPath, getBlockPath(id), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            Files.deleteIfExists(temporaryPath);
            throw e;
        }
        try {
            syncPath(path);
        } catch (IOException e) {
            Files.deleteIfExists(getBlockPath(id));
            throw e;
        }
    }

    Optional<IOException> findWriteFailure() {
        return Optional.ofNullable(writeFailure).map(WriteFailure::cause);
    }

    /** Repeats the last {@link #probeWrite}, if that has failed. */
    void retryFailedWrite() {
        WriteFailure failure = writeFailure;
        if (failure != null) {
            probeWrite(failure.byteCount);
        }
    }

    /** Writes a temporary file, whose outcome {@link #findWriteFailure} then returns. So the failure of a single file does not count. */
    synchronized void probeWrite(int byteCount) {
        Path probePath = path.resolve("probe" + TEMPORARY_SUFFIX);
        try {
            try {
                writeAndSync(probePath, new byte[byteCount]);
            } finally {
                Files.deleteIfExists(probePath);
            }
            writeFailure = null;
        } catch (ClosedByInterruptException _) {
            // A canceled write says nothing about the disk.
        } catch (IOException e) {
            writeFailure = new WriteFailure(e, byteCount);
        }
    }

    private static void writeAndSync(Path temporaryPath, byte[] bytes) throws IOException {
        try (OutputStream output = Files.newOutputStream(temporaryPath)) {
            for (int offset = 0; offset < bytes.length; offset += MAX_WRITE_BYTE_COUNT) {
                output.write(bytes, offset, Math.min(MAX_WRITE_BYTE_COUNT, bytes.length - offset));
            }
        }
        syncPath(temporaryPath);
    }

    /** Renames a corrupt file rather than deleting it, because its intact pages could be the last copy of their rows. */
    void quarantineFile(BlockId id) throws IOException {
        if (!Files.notExists(getBlockPath(id))) {
            Files.move(getBlockPath(id), path.resolve(id + QUARANTINE_SUFFIX), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    void deleteQuarantinedFile(BlockId id) throws IOException {
        Files.deleteIfExists(path.resolve(id + QUARANTINE_SUFFIX));
    }
}
