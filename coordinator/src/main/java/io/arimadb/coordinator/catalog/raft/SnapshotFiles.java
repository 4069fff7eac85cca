package io.arimadb.coordinator.catalog.raft;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.coordinator.catalog.CatalogCodec;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.proto.StoredCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;

/** Catalog snapshots as Ratis stores them: a file named by its last entry, beside its MD5 digest. */
final class SnapshotFiles {
    static final MessageFile<StoredCatalog> FORMAT =
            new MessageFile<>(0x41524353, CatalogStateMachine.FORMAT_VERSION, StoredCatalog.parser());

    private SnapshotFiles() {}

    /** Returns the latest first. */
    static List<Path> listSnapshots(CatalogFiles files) throws IOException {
        return CatalogFiles.listFiles(files.getSnapshotDirectory()).stream()
                .filter(file -> SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(String.valueOf(file.getFileName()))
                        .matches())
                .sorted(Comparator.comparing(SnapshotFiles::getLastEntry).reversed())
                .toList();
    }

    static TermIndex getLastEntry(Path snapshot) {
        return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
    }

    static Path getDigestFile(Path snapshot) {
        return MD5FileUtil.getDigestFileForFile(snapshot.toFile()).toPath();
    }

    /** With a damaged digest, Ratis would ignore an intact snapshot or fail to send it. */
    static void repairDigest(Path snapshot) throws IOException {
        MD5Hash digest = MD5FileUtil.computeMd5ForFile(snapshot.toFile());
        try {
            MD5FileUtil.verifySavedMD5(snapshot.toFile(), digest);
        } catch (IOException | RuntimeException _) {
            MD5FileUtil.saveMD5File(snapshot.toFile(), digest);
        }
    }

    /** Writes the temporary snapshot file, and returns its digest. */
    static MD5Hash writeSnapshot(CatalogFiles files, CatalogState state) throws IOException {
        FORMAT.writeMessage(files.getTemporarySnapshotFile(), CatalogCodec.encodeState(state));
        return MD5FileUtil.computeMd5ForFile(files.getTemporarySnapshotFile().toFile());
    }

    /** Makes the temporary snapshot file the latest snapshot, and returns its new path. */
    @CanIgnoreReturnValue
    static Path publishSnapshot(CatalogFiles files, TermIndex lastEntry, MD5Hash digest) throws IOException {
        Path file = files.getSnapshotDirectory()
                .resolve(SimpleStateMachineStorage.getSnapshotFileName(lastEntry.getTerm(), lastEntry.getIndex()));
        MD5FileUtil.saveMD5File(file.toFile(), digest);
        MessageFile.publishFile(files.getTemporarySnapshotFile(), file);
        return file;
    }
}
