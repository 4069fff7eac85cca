package io.arimadb.coordinator.catalog.raft.recovery;

import com.google.common.primitives.Longs;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogRecovery;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.coordinator.catalog.raft.admission.RollbackGuard;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.LogEntries;
import io.arimadb.coordinator.catalog.raft.log.LogSyncer;
import io.arimadb.coordinator.catalog.raft.log.SnapshotFiles;
import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.StoredDiskHistory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/**
 * Continues the cluster from the catalog of one stopped coordinator. It appends a snapshot whose term and index exceed
 * all earlier ones, so that ordinary Raft then elects this coordinator and replaces the others' logs, whatever they hold.
 */
public final class OfflineRecovery implements AutoCloseable {
    private final CatalogFiles files;
    private final Closeable lock;
    private final InstantSource clock;
    private final StoredLog log;
    private final StoredDiskHistory history;
    private final List<CatalogState> survivingStates;

    private OfflineRecovery(CatalogFiles files, Closeable lock, InstantSource clock) throws IOException {
        this.files = files;
        this.lock = lock;
        this.clock = clock;
        log = new StoredLog(files);
        history = DiskHistoryStore.readStoredHistory(files.getHistoryFile());
        Optional<CatalogPosition> savedPosition = DiskHistoryStore.readPosition(files.getHistoryFile());
        survivingStates =
                log.replayEntries(savedPosition.map(log::findCommitIndex).orElse(Long.MAX_VALUE));
        if (survivingStates.getLast().getClusterId().isEmpty()) {
            throw createRefusal("%s holds no readable catalog; use another coordinator's directory", files);
        }
    }

    /** Reads the catalog, and keeps its coordinator from starting until this is closed. */
    public static OfflineRecovery open(Path dataDirectory) throws IOException {
        return open(dataDirectory, InstantSource.system());
    }

    public static OfflineRecovery open(Path dataDirectory, InstantSource clock) throws IOException {
        CatalogFiles files = CatalogFiles.inDataDirectory(dataDirectory);
        if (!Files.isDirectory(files.getGroupDirectory())) {
            throw createRefusal("%s holds no catalog; expected the --data-dir of one coordinator", files);
        }
        Closeable lock = files.lockDirectory();
        try {
            return new OfflineRecovery(files, lock, clock);
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Returns the last state that this disk knows to be committed, and then the state after each later entry. */
    public List<CatalogState> getSurvivingStates() {
        return survivingStates;
    }

    /** Returns the number of entries that this disk once held durably and that cannot be read. */
    public long countUnreadableEntries() throws IOException {
        return Math.max(
                0,
                LogSyncer.readSyncedIndex(files).orElse(-1L)
                        - log.getLastEntry().getIndex());
    }

    /**
     * Returns the state that {@link #installState} would continue from, for one of {@link #getSurvivingStates}.
     * Terms grow more slowly than the clock's
     * milliseconds and log indexes than its microseconds, so the clock exceeds those that no witness has reported.
     * It has the coordinators that this directory has last joined, since a later set may not have it as a member.
     */
    public CatalogState createRecoveredState(CatalogState survivingState, CatalogPosition latestWitnessed) {
        Instant now = clock.instant();
        long timeMicros = ChronoUnit.MICROS.between(Instant.EPOCH, now);
        CatalogState recovered = CatalogRecovery.createRecoveredState(
                survivingState,
                Longs.max(now.toEpochMilli(), log.getLastEntry().getTerm(), latestWitnessed.getTerm()) + 1,
                Longs.max(timeMicros, log.getLastEntry().getIndex(), latestWitnessed.getLogIndex()) + 1,
                LogEntries.createNonce(),
                timeMicros);
        CoordinatorSet stored = CoordinatorSet.fromMessage(history.getCoordinators());
        CoordinatorSet logged = log.getStartedCoordinators();
        return CatalogRecovery.repeatRaise(
                CatalogRecovery.replaceCoordinators(
                        recovered, stored.getGeneration() > logged.getGeneration() ? stored : logged),
                ClusterVersion.fromMessage(history.getHistory().getClusterVersion()));
    }

    /** Takes effect atomically, and returns the directory with a copy of the original files. */
    public Path installState(CatalogState recoveredState) throws IOException {
        Path backup = files.copyRaftDirectory("before-recovery");
        CatalogPosition position = recoveredState.getLineage().position();
        CatalogPositions.FILE_FORMAT.replaceFile(files.getRecoveryFile(), position);
        MessageFile.createDirectories(files.getSnapshotDirectory());
        SnapshotFiles.publishSnapshot(
                files, RollbackGuard.toEntry(position), SnapshotFiles.writeSnapshot(files, recoveredState));
        return backup;
    }

    /** Lets the installed state overwrite other coordinators' logs. Call it once every survey of the workers would find its position. */
    public void markAsWitnessed(CatalogState recoveredState) throws IOException {
        CatalogPositions.FILE_FORMAT.replaceFile(
                files.getWitnessedRecoveryFile(), recoveredState.getLineage().position());
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    private static ArimadbException createRefusal(String format, CatalogFiles files) {
        return new ArimadbException(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, format.formatted(files.directory()));
    }
}
