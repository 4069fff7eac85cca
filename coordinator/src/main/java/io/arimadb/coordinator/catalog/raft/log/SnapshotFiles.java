package io.arimadb.coordinator.catalog.raft.log;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.coordinator.catalog.CatalogCodec;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.proto.StoredCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;

/** Catalog snapshots as Ratis stores them: a file named by its last entry, beside its MD5 digest. */
public final class SnapshotFiles {
    public static final MessageFile<StoredCatalog> FORMAT =
            new MessageFile<>(0x41524353, CatalogStateMachine.MAX_FORMAT_VERSION, StoredCatalog.parser());

    /** A snapshot that is durable under a temporary name. */
    public record WrittenSnapshot(Path file, MD5Hash digest) {
        public static WrittenSnapshot of(Path file) throws IOException {
            return new WrittenSnapshot(file, MD5FileUtil.computeMd5ForFile(file.toFile()));
        }
    }

    private SnapshotFiles() {}

    /** Returns the format of the cluster version of {@code state}, which every coordinator reads. */
    public static MessageFile<StoredCatalog> getWriteFormat(CatalogState state) {
        return FORMAT.withVersion(state.getClusterVersion().getCatalogFormat());
    }

    public static CatalogState readState(Path snapshot) throws IOException {
        CatalogCodec.Decoder decoder = new CatalogCodec.Decoder();
        FORMAT.readParts(snapshot, decoder::decodePart);
        return decoder.buildState();
    }

    /** Verifies the whole file, and returns the fields of {@link CatalogCodec#selectHeader}. */
    public static StoredCatalog readHeader(Path snapshot) throws IOException {
        StoredCatalog.Builder header = StoredCatalog.newBuilder();
        FORMAT.readParts(snapshot, part -> header.mergeFrom(CatalogCodec.selectHeader(part)));
        return header.build();
    }

    /** Returns nothing if the file is missing or corrupt. */
    public static Optional<StoredCatalog> findHeader(Path snapshot) throws IOException {
        return MessageFile.findIntact(() -> readHeader(snapshot));
    }

    /** Returns the latest first. */
    public static List<Path> listSnapshots(CatalogFiles files) throws IOException {
        return CatalogFiles.listFiles(files.getSnapshotDirectory()).stream()
                .filter(file -> SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(String.valueOf(file.getFileName()))
                        .matches())
                .sorted(Comparator.comparing(SnapshotFiles::getLastEntry).reversed())
                .toList();
    }

    public static TermIndex getLastEntry(Path snapshot) {
        return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
    }

    public static Path getDigestFile(Path snapshot) {
        return MD5FileUtil.getDigestFileForFile(snapshot.toFile()).toPath();
    }

    /** Rewrites a damaged digest file, and returns the digest. */
    @CanIgnoreReturnValue
    public static MD5Hash repairDigest(Path snapshot) throws IOException {
        MD5Hash digest = MD5FileUtil.computeMd5ForFile(snapshot.toFile());
        try {
            MD5FileUtil.verifySavedMD5(snapshot.toFile(), digest);
        } catch (IOException | RuntimeException _) {
            MD5FileUtil.saveMD5File(snapshot.toFile(), digest);
        }
        return digest;
    }

    public static WrittenSnapshot writeSnapshot(CatalogFiles files, CatalogState state) throws IOException {
        Path file = files.createTemporarySnapshotPath();
        try {
            getWriteFormat(state).writeParts(file, sink -> CatalogCodec.encodeParts(state, sink));
            return WrittenSnapshot.of(file);
        } catch (IOException e) {
            Files.deleteIfExists(file);
            throw e;
        }
    }

    /** Makes {@code written} the latest snapshot, and returns its new path. */
    @CanIgnoreReturnValue
    public static Path publishSnapshot(CatalogFiles files, TermIndex lastEntry, WrittenSnapshot written)
            throws IOException {
        Path file = files.getSnapshotDirectory()
                .resolve(SimpleStateMachineStorage.getSnapshotFileName(lastEntry.getTerm(), lastEntry.getIndex()));
        MD5FileUtil.saveMD5File(file.toFile(), written.digest);
        MessageFile.publishFile(written.file, file);
        return file;
    }
}
