package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.recovery.OfflineRecovery;
import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.StoredDiskHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A single coordinator's backup is recognized even if it was taken directly after a recovery or before an upgrade. */
class RestoredDirectoryTest extends RaftCatalogTestBase {
    @ParameterizedTest
    @CsvSource({"false, true, false", "true, false, false", "true, true, false", "true, false, true"})
    void originalServesWithoutItsWorkerButTheCopyDoesNot(
            boolean hasEarlierFormat, boolean isRecovered, boolean isIncremental) throws IOException {
        Files.setLastModifiedTime(directory, FileTime.fromMillis(0));
        assumeTrue(
                !Files.getAttribute(directory, "creationTime").equals(FileTime.fromMillis(0)),
                "the file system keeps creation times");
        startCluster(1);
        worker.losesPositions = false;
        createUser(0, "kept");
        cluster.stopNodes(0);
        if (hasEarlierFormat) {
            downgradeDiskHistory();
        }
        if (isRecovered) {
            try (OfflineRecovery recovery = OfflineRecovery.open(cluster.getDataDirectory(0))) {
                var _ = recovery.installState(recovery.createRecoveredState(
                        recovery.getSurvivingStates().getLast(), CatalogPosition.getDefaultInstance()));
            }
        }
        Map<Path, byte[]> backup = cluster.copyDisk(0);
        Path historyFile =
                CatalogFiles.inDataDirectory(cluster.getDataDirectory(0)).getHistoryFile();
        FileTime modificationTime = Files.getLastModifiedTime(historyFile);
        worker.isDown = true;
        cluster.startNodes(0);
        assertUserExists("kept", 0);
        worker.isDown = false;
        createUser(0, "acknowledged");
        cluster.stopNodes(0);
        Path lockFile = historyFile.resolveSibling(CatalogFiles.LOCK_FILE_NAME);
        Path originalLockFile = Files.move(lockFile, directory.resolve("original-lock"));
        cluster.restoreDisk(0, backup);
        if (isIncremental) {
            Files.move(originalLockFile, lockFile, StandardCopyOption.REPLACE_EXISTING);
            Files.setLastModifiedTime(historyFile, modificationTime);
        }
        worker.isDown = true;
        cluster.startNodes(0);

        var read = startCall(cluster.getCatalog(0)::read);

        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> read.isDone() || cluster.getCatalog(0).findFault().isPresent());
        assertThat(read).isNotDone();
        assertThat(cluster.getCatalog(0).findFault()).get().asString().contains("copied or restored");
        worker.isDown = false;
        assertThatThrownBy(read::join).hasMessageContaining("rolled back");
    }

    /** Writes the file as release 0.5.0 did. */
    private void downgradeDiskHistory() throws IOException {
        Path file = CatalogFiles.inDataDirectory(cluster.getDataDirectory(0)).getHistoryFile();
        StoredDiskHistory history = DiskHistoryStore.FORMAT.readMessage(file).toBuilder()
                .clearFileCreationMicros()
                .clearPositionTimeMicros()
                .build();
        new MessageFile<>(DiskHistoryStore.FORMAT.magic(), 3, StoredDiskHistory.parser()).replaceFile(file, history);
    }
}
