package io.arimadb.coordinator.catalog.raft;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.proto.DiskHistory;
import io.arimadb.rpc.proto.StoredDiskHistory;
import io.arimadb.storage.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this coordinator knows that each coordinator's disk once held. Coordinators exchange and persist it, so that one
 * that returns with an outdated disk can learn this from any peer.
 */
final class DiskHistoryStore {
    private static final MessageFile<StoredDiskHistory> FORMAT =
            new MessageFile<>(0x41524448, StoredDiskHistory.parser());
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskHistoryStore.class);

    private final Path file;
    private final int coordinatorId;
    private final DiskHistory.Builder history = DiskHistory.newBuilder();
    private final Object fileLock = new Object();
    private long ownBootCount;
    private StoredDiskHistory saved;

    DiskHistoryStore(Path file, int coordinatorId, int coordinatorCount) throws IOException {
        this.file = file;
        this.coordinatorId = coordinatorId;
        history.addAllBootCounts(Collections.nCopies(coordinatorCount, 0L))
                .addAllCommitIndexes(Collections.nCopies(coordinatorCount, -1L));
        saved = readFile(file);
        ownBootCount = saved.getOwnBootCount();
        if (saved.hasHistory()) {
            mergeHistory(saved.getHistory());
        }
    }

    synchronized DiskHistory getHistory() {
        return history.build();
    }

    /** Returns whether a boot count increased. Refuses the history of a different cluster. */
    @CanIgnoreReturnValue
    synchronized boolean mergeHistory(DiskHistory other) {
        if (other.getBootCountsCount() != history.getBootCountsCount()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "the cluster has %d coordinators, but coordinator %d is configured for %d"
                            .formatted(other.getBootCountsCount(), coordinatorId, history.getBootCountsCount()));
        }
        checkClusterId(other.getClusterId());
        boolean hasNewBoot = false;
        for (int id = 0; id < history.getBootCountsCount(); id++) {
            hasNewBoot |= other.getBootCounts(id) > history.getBootCounts(id);
            history.setBootCounts(id, Math.max(history.getBootCounts(id), other.getBootCounts(id)));
            history.setCommitIndexes(id, Math.max(history.getCommitIndexes(id), other.getCommitIndexes(id)));
        }
        return hasNewBoot;
    }

    synchronized void checkClusterId(String clusterId) {
        if (!clusterId.isEmpty() && !history.getClusterId().isEmpty() && !clusterId.equals(history.getClusterId())) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the data directory of coordinator %d belongs to cluster %s, not to %s"
                            .formatted(coordinatorId, history.getClusterId(), clusterId));
        }
    }

    /** {@code commitIndex} must be durable in the local log. */
    synchronized void recordProgress(String clusterId, long commitIndex) {
        if (!clusterId.isEmpty()) {
            history.setClusterId(clusterId);
        }
        history.setCommitIndexes(coordinatorId, Math.max(history.getCommitIndexes(coordinatorId), commitIndex));
    }

    /** Peers learn of the new boot only once it is saved, so that a crash here cannot make an intact disk outdated. */
    void recordAdmission() throws IOException {
        synchronized (this) {
            ownBootCount = Math.max(ownBootCount, history.getBootCounts(coordinatorId)) + 1;
        }
        saveChanges();
        synchronized (this) {
            history.setBootCounts(coordinatorId, ownBootCount);
        }
    }

    /** Returns whether a log that ends at {@code lastEntryIndex} lacks entries that this coordinator once committed. */
    synchronized boolean hasLostEntries(long lastEntryIndex) {
        return lastEntryIndex < history.getCommitIndexes(coordinatorId);
    }

    /** Returns whether the disk is new or contradicts the history. The verdict lasts until the next admission. */
    synchronized boolean detectOutdatedDisk(long lastEntryIndex) {
        if (ownBootCount < history.getBootCounts(coordinatorId) || hasLostEntries(lastEntryIndex)) {
            ownBootCount = 0;
        }
        return ownBootCount == 0;
    }

    void saveChanges() throws IOException {
        synchronized (fileLock) {
            StoredDiskHistory current = createMessage();
            if (!current.equals(saved)) {
                Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
                FORMAT.writeMessage(temporaryFile, current);
                MessageFile.publishFile(temporaryFile, file);
                saved = current;
            }
        }
    }

    private synchronized StoredDiskHistory createMessage() {
        return StoredDiskHistory.newBuilder()
                .setHistory(history)
                .setOwnBootCount(ownBootCount)
                .build();
    }

    private static StoredDiskHistory readFile(Path file) throws IOException {
        try {
            return Files.exists(file) ? FORMAT.readMessage(file) : StoredDiskHistory.getDefaultInstance();
        } catch (CorruptDataException e) {
            LOGGER.warn("Treating the catalog as outdated: {}", e.getMessage());
            return StoredDiskHistory.getDefaultInstance();
        }
    }
}
