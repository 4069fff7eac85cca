package io.arimadb.worker;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.MessageFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** A worker's exclusive use of its data directory and of the blocks of each segment, which may be on other disks. */
final class DataDirectory implements AutoCloseable {
    private static final String SEGMENT_PREFIX = "segment-";
    private static final String BLOCKS_NAME = "blocks";
    private static final String LOCK_NAME = "lock";

    /** Closing any descriptor of a file releases the process's lock on it, so a locked file is never opened again. */
    private static final Set<Path> PROCESS_LOCKS = ConcurrentHashMap.newKeySet();

    private final Path root;
    private final List<Path> segments;
    private final Map<Path, Object> fileKeysByLock = new LinkedHashMap<>();
    private final Closer locks = Closer.create();

    /** Checks the segments and takes the locks. Throws, without changing an existing file, if either fails. */
    DataDirectory(Path root, int segmentCount) {
        this.root = root;
        segments = IntStream.range(0, segmentCount)
                .mapToObj(index -> root.resolve(SEGMENT_PREFIX + index))
                .toList();
        try {
            checkSegmentsDiffer();
            checkOtherSegmentsAreEmpty();
            lockDirectory(root);
            for (Path segment : segments) {
                lockDirectory(segment.resolve(BLOCKS_NAME));
            }
        } catch (IOException e) {
            close();
            throw new ArimadbException(ErrorCode.IO_ERROR, "cannot open the data directory " + root + ": " + e, e);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    List<Path> getSegments() {
        return segments;
    }

    /** Returns a directory whose lock file was removed or replaced. Another worker could now use that directory. */
    Optional<Path> findUnlockedDirectory() {
        return fileKeysByLock.keySet().stream()
                .filter(this::isReplaced)
                .findFirst()
                .map(Path::getParent);
    }

    @Override
    public void close() {
        try {
            locks.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isReplaced(Path lockFile) {
        try {
            return !readFileKey(lockFile).equals(fileKeysByLock.get(lockFile));
        } catch (NoSuchFileException _) {
            return true;
        } catch (IOException _) {
            // The lock still holds. Reads and listings report the failing disk.
            return false;
        }
    }

    /** Each block of two segments with one directory would count as its own duplicate. */
    private void checkSegmentsDiffer() throws IOException {
        Map<Object, Path> directoriesByKey = new HashMap<>();
        for (Path segment : segments) {
            for (Path directory : List.of(segment, segment.resolve(BLOCKS_NAME))) {
                Path other =
                        Files.notExists(directory) ? null : directoriesByKey.put(readFileKey(directory), directory);
                if (other != null) {
                    throw createRefusal("%s and %s are the same directory; give each segment a directory of its own"
                            .formatted(other, directory));
                }
            }
        }
    }

    private void checkOtherSegmentsAreEmpty() throws IOException {
        for (Path entry : listEntries(root)) {
            if (String.valueOf(entry.getFileName()).matches(SEGMENT_PREFIX + "\\d+")
                    && !segments.contains(entry)
                    && listEntries(entry.resolve(BLOCKS_NAME)).stream()
                            .anyMatch(file -> file.toString().endsWith(".block"))) {
                throw createRefusal(
                        "%s holds blocks, but --segments is %d; raise --segments, or move its .block files to %s"
                                .formatted(
                                        entry,
                                        segments.size(),
                                        segments.getFirst().resolve(BLOCKS_NAME)));
            }
        }
    }

    private void lockDirectory(Path directory) throws IOException {
        MessageFile.createDirectories(directory.toAbsolutePath());
        Path realPath = directory.toRealPath();
        Path lockFile = directory.resolve(LOCK_NAME);
        if (PROCESS_LOCKS.add(realPath)) {
            locks.register(() -> PROCESS_LOCKS.remove(realPath));
            FileChannel channel =
                    locks.register(FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE));
            if (channel.tryLock() != null) {
                fileKeysByLock.put(lockFile, readFileKey(lockFile));
                return;
            }
        }
        throw createRefusal(
                "another worker is using %s; stop it, or give each worker a directory of its own".formatted(directory));
    }

    private static Object readFileKey(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }

    private static List<Path> listEntries(Path directory) throws IOException {
        return Files.notExists(directory) ? List.of() : MoreFiles.listFiles(directory);
    }

    private static ArimadbException createRefusal(String message) {
        return new ArimadbException(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
    }
}
