package io.arimadb.coordinator.catalog.raft.log;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.MessageFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;

/** The layout of {@code DATA_DIR/catalog}, including the part that Ratis defines. */
public record CatalogFiles(Path directory) {
    public static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));
    public static final String LOCK_FILE_NAME = "lock";

    private static final int WRITE_PROBE_BYTES = 1 << 16;

    public static CatalogFiles inDataDirectory(Path dataDirectory) {
        return new CatalogFiles(dataDirectory.toAbsolutePath().resolve("catalog"));
    }

    public Path getHistoryFile() {
        return directory.resolve("disk-history");
    }

    Path getSyncedIndexFile() {
        return directory.resolve("synced-index");
    }

    /** Returns the file with the position at which {@code OfflineRecovery} last continued this catalog. */
    public Path getRecoveryFile() {
        return directory.resolve("recovery");
    }

    /** Returns the file with the position of the last recovery that a quorum of workers has saved. */
    public Path getWitnessedRecoveryFile() {
        return directory.resolve("recovery-witnessed");
    }

    /** Returns a new name, since the writer of a stopped Raft server may still be running. */
    Path createTemporarySnapshotPath() {
        return directory.resolve("snapshot-%s.tmp".formatted(UUID.randomUUID()));
    }

    public Path getTransferDirectory() {
        return getGroupDirectory().resolve("tmp");
    }

    public Path getReceivedSnapshotFile() {
        return getTransferDirectory().resolve("snapshot-received");
    }

    /** Returns the snapshot that a new coordinator has received before {@code generation} has started. */
    public Path getStartFile(long generation) {
        return directory.resolve("start-" + generation);
    }

    public Path getPartialStartFile(int senderId) {
        return directory.resolve("snapshot-start-%d.tmp".formatted(senderId));
    }

    /** Deletes the snapshots that were not completely written or received. */
    public void deleteTemporaryFiles() throws IOException {
        for (Path file : listFiles(directory)) {
            if (String.valueOf(file.getFileName()).matches("snapshot.*\\.tmp")) {
                Files.deleteIfExists(file);
            }
        }
        for (Path path : listFiles(getTransferDirectory())) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Throws the file system's error if the directory accepts no more data. */
    public void checkWritable() throws IOException {
        Files.write(
                directory.resolve("write-probe"),
                new byte[WRITE_PROBE_BYTES],
                StandardOpenOption.CREATE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    public Path getRaftDirectory() {
        return directory.resolve("raft");
    }

    public Path getGroupDirectory() {
        return getRaftDirectory().resolve(GROUP_ID.getUuid().toString());
    }

    public Path getSegmentDirectory() {
        return getGroupDirectory().resolve("current");
    }

    public Path getTermFile() {
        return getSegmentDirectory().resolve("raft-meta");
    }

    public Path getSnapshotDirectory() {
        return getGroupDirectory().resolve("sm");
    }

    /** Returns a new name, such as {@code raft.corrupt-TIME}, under which to keep the Raft directory. */
    Path createBackupPath(String label) {
        return directory.resolve("raft.%s-%d".formatted(label, System.currentTimeMillis()));
    }

    /** Copies the Raft directory durably, and returns the copy. */
    public Path copyRaftDirectory(String label) throws IOException {
        Path source = getRaftDirectory();
        Path target = createBackupPath(label);
        for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
        syncTree(target);
        return target;
    }

    /** Excludes other coordinators and recoveries until the result is closed. Ratis's own lock comes after the repair. */
    public Closeable lockDirectory() throws IOException {
        FileChannel channel = FileChannel.open(
                directory.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a coordinator or a recovery is running in %s; stop it first".formatted(directory));
        }
        return channel;
    }

    /** Syncs {@code root}, which is in the catalog's directory, with everything in it. */
    void syncTree(Path root) throws IOException {
        for (Path path : MoreFiles.fileTraverser().depthFirstPostOrder(root)) {
            MessageFile.syncPath(path);
        }
        MessageFile.syncPath(directory);
    }

    public static List<Path> listFiles(Path parent) throws IOException {
        try {
            return MoreFiles.listFiles(parent);
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }
}
