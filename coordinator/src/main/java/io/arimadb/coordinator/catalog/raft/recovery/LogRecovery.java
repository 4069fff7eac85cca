package io.arimadb.coordinator.catalog.raft.recovery;

import com.google.common.primitives.Longs;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.LogSyncer;
import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.rpc.MessageFile;
import io.arimadb.storage.CorruptDataException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares a log that may be damaged for Ratis. The log is cut at its first damage. If that removes only entries after
 * the synced index of {@link LogSyncer}, such as those that a power loss tears on all coordinators at once, nothing was
 * acknowledged and the disk counts as intact.
 */
public final class LogRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

    private final CatalogFiles files;
    private final DiskHistoryStore history;
    private final CoordinatorConfig config;

    public LogRecovery(CatalogFiles files, DiskHistoryStore history, CoordinatorConfig config) {
        this.files = files;
        this.history = history;
        this.config = config;
    }

    /**
     * Repairs the files, and records any loss of acknowledged entries in the history first. A single coordinator cannot
     * get them back, so it fails and changes nothing.
     */
    public LogSyncer prepareLog(StoredLog log) throws IOException {
        long lastIndex = log.getLastEntry().getIndex();
        Optional<Long> syncedIndex = LogSyncer.readSyncedIndex(files);
        long requiredIndex = Math.max(syncedIndex.orElse(-1L), history.getOwnCommitIndex());
        if (lastIndex < requiredIndex) {
            recordLoss(log, "index %d may have been acknowledged".formatted(requiredIndex));
        } else if (syncedIndex.isEmpty() && log.isDamaged()) {
            recordLoss(log, "its damaged remainder may have been acknowledged");
        } else if (syncedIndex.isEmpty()) {
            history.recordMissingSyncedIndex();
        }
        if (history.isNew() && lastIndex >= 0) {
            // Otherwise the log of another cluster would pass for an outdated one of this cluster.
            history.recordProgress(log.replayEntries(lastIndex).getLast().getClusterId(), -1);
        }
        files.deleteTemporaryFiles();
        log.repairFiles(syncedIndex.orElse(-1L));
        // Ratis would prefer this list of members, which has no checksum, to the configured one.
        Files.deleteIfExists(files.getSegmentDirectory().resolve("raft-meta.conf"));
        LogSyncer syncer = new LogSyncer(files, lastIndex);
        repairTermFile(log.getLastEntry());
        return syncer;
    }

    /** Ratis takes a failed {@code stat} of the term file for its absence, and would vote again in terms in which it has voted. */
    public static void checkLoadedTerm(CatalogFiles files, long loadedTerm) throws IOException {
        long storedTerm = readTerm(files).orElse(0L);
        if (loadedTerm != storedTerm) {
            throw new IOException("cannot read %s: it has term %d, but term %d was loaded"
                    .formatted(files.getTermFile(), storedTerm, loadedTerm));
        }
    }

    /** Adopts {@code term} as a leader's message would. A damaged file is left to {@link #repairTermFile}. */
    static void raiseTerm(CatalogFiles files, long term) throws IOException {
        long storedTerm = readTerm(files).orElse(0L);
        if (storedTerm >= 0 && storedTerm < term) {
            MessageFile.createDirectories(files.getSegmentDirectory());
            writeTermFile(files, term, "");
        }
    }

    private static void writeTermFile(CatalogFiles files, long term, String votedId) throws IOException {
        Path file = files.getTermFile();
        Path temporaryFile = Files.writeString(
                file.resolveSibling("raft-meta.tmp"), "term=%s%nvotedFor=%s%n".formatted(term, votedId));
        MessageFile.syncPath(temporaryFile);
        MessageFile.publishFile(temporaryFile, file);
    }

    /** Returns nothing if the term file is absent, and -1 if it is damaged. */
    private static Optional<Long> readTerm(CatalogFiles files) throws IOException {
        Properties metadata = new Properties();
        try {
            metadata.load(new ByteArrayInputStream(Files.readAllBytes(files.getTermFile())));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IllegalArgumentException _) {
            metadata.clear();
        }
        Long term = Longs.tryParse(metadata.getProperty("term", ""));
        return Optional.of(term == null || !metadata.containsKey("votedFor") ? -1 : term);
    }

    private void recordLoss(StoredLog log, String reason) throws IOException {
        String loss = "the readable log ends at index %d, but %s"
                .formatted(log.getLastEntry().getIndex(), reason);
        if (config.peers().size() == 1) {
            throw new CorruptDataException(loss + "; 'arimadb recover' reports the loss and can accept it");
        }
        history.recordLostEntries();
        LOGGER.warn("The catalog must catch up before it votes: {}", loss);
        if (log.isDamaged()) {
            LOGGER.warn("The damaged files are kept in {}", files.copyRaftDirectory("corrupt"));
        }
    }

    /**
     * The file of Ratis's term and vote has no checksum, and on a full disk Ratis replaces it with a truncated one. Any
     * higher term is a safe substitute, and terms grow more slowly than the clock's milliseconds. It costs one election.
     */
    private void repairTermFile(TermIndex lastEntry) throws IOException {
        Path file = files.getTermFile();
        if (readTerm(files).map(term -> term < lastEntry.getTerm()).orElse(lastEntry.getIndex() >= 0)) {
            writeTermFile(
                    files,
                    Math.max(System.currentTimeMillis(), lastEntry.getTerm()),
                    Integer.toString(config.coordinatorId()));
            LOGGER.warn("Replaced the term file {}, which was damaged or older than the log", file);
        }
    }
}
