package io.arimadb.coordinator.catalog.raft.recovery;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.coordinator.catalog.raft.admission.RollbackGuard;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.LogSyncer;
import io.arimadb.coordinator.catalog.raft.log.SnapshotFiles;
import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.rpc.MessageFile;
import io.arimadb.storage.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a log that no server has open into the generation of its disk history. Ratis takes its members from the entries, so none of an
 * earlier generation may remain: the log becomes the snapshot of the start, or empty if it lacks that record and none was received. A crash repeats the steps.
 */
public record GenerationStart(CatalogFiles files, DiskHistoryStore history) {
    private static final Logger LOGGER = LoggerFactory.getLogger(GenerationStart.class);

    /** Returns the resulting log. */
    public StoredLog prepareLog() throws IOException {
        StoredLog log = new StoredLog(files);
        CoordinatorSet logged = log.getStartedCoordinators();
        if (logged.getGeneration() > history.getCoordinators().getGeneration()) {
            // The history is lost, or older than the log.
            history.recordProgress(logged.start().getClusterId(), -1);
            history.startGeneration(logged);
        }
        if (!history.isLogResetPending()) {
            return log;
        }
        if (!log.hasRecordsOfGeneration(history.getCoordinators().getGeneration())) {
            resetLog(log, history.getCoordinators());
        }
        history.recordLogReset();
        Files.deleteIfExists(files.getStartFile(history.getCoordinators().getGeneration()));
        return new StoredLog(files);
    }

    private void resetLog(StoredLog log, CoordinatorSet coordinators) throws IOException {
        CatalogState state = log.getLastEntry().getIndex() < 0
                ? loadReceivedStart(coordinators)
                : log.replayUpTo(coordinators.getGeneration());
        List<Path> earlierSnapshots = SnapshotFiles.listSnapshots(files);
        long lastIndex = -1;
        if (state.getLineage().position().equals(coordinators.start())) {
            lastIndex = coordinators.getGeneration();
            SnapshotFiles.publishSnapshot(
                    files, RollbackGuard.toEntry(coordinators.start()), SnapshotFiles.writeSnapshot(files, state));
        } else if (coordinators.members().size() == 1) {
            throw new CorruptDataException(
                    "the log lacks the change of coordinators at index %d; 'arimadb recover' reports the loss and can accept it"
                            .formatted(coordinators.getGeneration()));
        } else if (log.getLastEntry().getIndex() >= 0) {
            LOGGER.warn(
                    "The log lacks the change of coordinators at index {}, and is moved to {}",
                    coordinators.getGeneration(),
                    files.copyRaftDirectory("before-change"));
        }
        log.deleteSegments();
        for (Path snapshot : earlierSnapshots) {
            if (SnapshotFiles.getLastEntry(snapshot).getIndex() != lastIndex) {
                Files.delete(snapshot);
                MessageFile.syncPath(files.getSnapshotDirectory());
            }
        }
        var _ = new LogSyncer(files, lastIndex);
    }

    /** Returns the empty state if no intact one was received. */
    private CatalogState loadReceivedStart(CoordinatorSet coordinators) throws IOException {
        Optional<CatalogState> state =
                MessageFile.findIntact(() -> SnapshotFiles.readState(files.getStartFile(coordinators.getGeneration())));
        if (state.isPresent()) {
            MessageFile.createDirectories(files.getSnapshotDirectory());
            LogRecovery.raiseTerm(files, coordinators.start().getTerm());
        }
        return state.orElse(CatalogState.EMPTY);
    }
}
