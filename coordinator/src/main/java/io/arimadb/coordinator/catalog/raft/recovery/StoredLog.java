package io.arimadb.coordinator.catalog.raft.recovery;

import com.google.common.collect.Iterables;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.LogEntries;
import io.arimadb.coordinator.catalog.raft.log.SegmentFile;
import io.arimadb.coordinator.catalog.raft.log.SnapshotFiles;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.StoredCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The readable prefix of a log that no server has open: its latest intact snapshot, and the entries that follow it. */
public final class StoredLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoredLog.class);

    private final CatalogFiles files;
    private final List<LogEntryProto> entries = new ArrayList<>();
    /** The segments that adjoin each other and the snapshot. */
    private final List<SegmentFile> usableSegments = new ArrayList<>();

    private @Nullable Path snapshotFile;
    private TermIndex snapshotEntry = TermIndex.INITIAL_VALUE;
    private CoordinatorSet snapshotCoordinators = CoordinatorSet.ORIGINAL;
    private boolean isDamaged;
    private boolean hasDamagedSnapshot;

    /** Changes no file. */
    public StoredLog(CatalogFiles files) throws IOException {
        this.files = files;
        List<Path> snapshots = SnapshotFiles.listSnapshots(files);
        for (Path file : snapshots) {
            Optional<StoredCatalog> snapshot = SnapshotFiles.findHeader(file);
            if (snapshot.isPresent()) {
                snapshotCoordinators = CoordinatorSet.fromMessage(snapshot.get().getCoordinators());
                snapshotFile = file;
                snapshotEntry = SnapshotFiles.getLastEntry(file);
                break;
            }
            hasDamagedSnapshot = true;
        }
        for (SegmentFile.Name name : listSegments()) {
            SegmentFile segment = new SegmentFile(name);
            if (segment.isDamaged()) {
                LOGGER.warn(
                        "Log segment {} is damaged after {} entries",
                        name.file(),
                        segment.getEntries().size());
                isDamaged = true;
            }
            // Up to 0.4.0, such entries survived the installation of a snapshot. A segment has entries of one term.
            if (snapshots.stream().map(SnapshotFiles::getLastEntry).anyMatch(segment::contradicts)) {
                LOGGER.warn("Ignoring log segment {}, whose entries were never committed", name.file());
            } else if (!segment.getEntries().isEmpty()) {
                addSegment(segment);
            }
        }
        if (!usableSegments.isEmpty() && usableSegments.getLast().getLastIndex() < snapshotEntry.getIndex()) {
            usableSegments.clear();
        }
    }

    public TermIndex getLastEntry() {
        return entries.isEmpty() ? snapshotEntry : TermIndex.valueOf(entries.getLast());
    }

    /** Returns whether a checksum failed or a segment is missing. A log that is merely short is not damaged. */
    boolean isDamaged() {
        return isDamaged || hasDamagedSnapshot;
    }

    /** Returns the highest index that the records or {@code committed} prove, or 0. That position may be of another history. */
    long findCommitIndex(CatalogPosition committed) {
        long commitIndex = 0;
        for (LogEntryProto entry : entries) {
            CatalogRecord record = LogEntries.parseRecord(entry);
            // No witness knows a record of format version 1, so those are all kept.
            boolean isCommitted = record.getFormatVersion() == 1
                    || (entry.getTerm() == committed.getTerm() && entry.getIndex() <= committed.getLogIndex());
            commitIndex = Math.max(commitIndex, isCommitted ? entry.getIndex() : record.getCommitIndex());
        }
        return commitIndex;
    }

    /** Returns the state at {@code commitIndex}, or the latest that a command proves, and then the state after each later entry. */
    public List<CatalogState> replayEntries(long commitIndex) throws IOException {
        CatalogState state = readSnapshot();
        List<CatalogState> states = new ArrayList<>();
        for (LogEntryProto entry : entries) {
            if (entry.getIndex() > commitIndex) {
                states.add(state);
                removeEarlierStates(states, LogEntries.parseRecord(entry).getCommand());
            }
            state = LogEntries.applyEntry(state, entry);
        }
        states.add(state);
        return states;
    }

    /** Returns the state at {@code logIndex}, or else the nearest that this log has. */
    CatalogState replayUpTo(long logIndex) throws IOException {
        CatalogState state = readSnapshot();
        for (LogEntryProto entry : entries) {
            if (entry.getIndex() <= logIndex) {
                state = LogEntries.applyEntry(state, entry);
            }
        }
        return state;
    }

    /** Returns the coordinators whose generation has continued this log. Such a log begins with a snapshot that has them. */
    CoordinatorSet getStartedCoordinators() {
        long generation = snapshotCoordinators.getGeneration();
        return generation != 0 && hasRecordsOfGeneration(generation) ? snapshotCoordinators : CoordinatorSet.ORIGINAL;
    }

    /** No snapshot of an earlier generation goes beyond the record that ends it. */
    boolean hasRecordsOfGeneration(long generation) {
        return snapshotEntry.getIndex() > generation
                || entries.stream()
                        .anyMatch(entry -> LogEntries.parseRecord(entry).getGeneration() >= generation);
    }

    /** The last segment goes first, so that a crash leaves a prefix. */
    void deleteSegments() throws IOException {
        for (SegmentFile.Name segment : listSegments().reversed()) {
            Files.delete(segment.file());
        }
    }

    /** Leaves only the readable prefix, in which the entries after {@code syncedIndex} are written again. */
    public void repairFiles(long syncedIndex) throws IOException {
        Set<Path> unusableFiles = new LinkedHashSet<>(CatalogFiles.listFiles(files.getSnapshotDirectory()));
        listSegments().reversed().forEach(segment -> unusableFiles.add(segment.file()));
        usableSegments.forEach(segment -> unusableFiles.remove(segment.getFile()));
        if (snapshotFile != null) {
            unusableFiles.removeAll(List.of(snapshotFile, SnapshotFiles.getDigestFile(snapshotFile)));
            // Its writer may have been killed between the rename and this sync.
            MessageFile.syncPath(files.getSnapshotDirectory());
        }
        for (Path file : unusableFiles) {
            Files.delete(file);
        }
        for (SegmentFile segment : usableSegments) {
            segment.repairFile(syncedIndex, segment.equals(usableSegments.getLast()));
        }
    }

    /** The id of a transaction or fit is known only once its start is committed. Up to release 0.5.0, a log has no other proof. */
    private static void removeEarlierStates(List<CatalogState> states, CatalogCommand command) {
        long transactionId = Math.max(
                command.getCommitTransaction().getTransactionId(),
                command.getReplaceBlocks().getTransactionId());
        removeStatesBefore(states, state -> state.isTransactionOpen(transactionId));
        for (FitOutcome outcome : command.getFinishFits().getOutcomesList()) {
            removeStatesBefore(
                    states, state -> state.findSearchOfFit(outcome.getFitId()).isPresent());
        }
    }

    /** Removes the states before the first that satisfies {@code hasStarted}, provided that the last one does. */
    private static void removeStatesBefore(List<CatalogState> states, Predicate<CatalogState> hasStarted) {
        if (hasStarted.test(states.getLast())) {
            states.subList(0, Iterables.indexOf(states, hasStarted::test)).clear();
        }
    }

    private CatalogState readSnapshot() throws IOException {
        return snapshotFile == null ? CatalogState.EMPTY : SnapshotFiles.readState(snapshotFile);
    }

    private List<SegmentFile.Name> listSegments() throws IOException {
        return CatalogFiles.listFiles(files.getSegmentDirectory()).stream()
                .flatMap(file -> SegmentFile.Name.parse(file).stream())
                .sorted(Comparator.comparingLong(SegmentFile.Name::firstIndex)
                        .thenComparingLong(SegmentFile.Name::lastIndex))
                .toList();
    }

    private void addSegment(SegmentFile segment) {
        if (usableSegments.isEmpty()
                || segment.getFirstIndex() != usableSegments.getLast().getLastIndex() + 1) {
            if (segment.getFirstIndex() > snapshotEntry.getIndex() + 1 || !entries.isEmpty()) {
                isDamaged = true;
                return;
            }
            usableSegments.clear();
        }
        usableSegments.add(segment);
        segment.getEntries().stream()
                .filter(entry -> entry.getIndex() > snapshotEntry.getIndex())
                .forEach(entries::add);
    }
}
