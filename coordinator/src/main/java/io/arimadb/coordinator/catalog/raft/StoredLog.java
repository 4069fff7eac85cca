package io.arimadb.coordinator.catalog.raft;

import io.arimadb.coordinator.catalog.CatalogCodec;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The readable prefix of a log that no server has open: its latest intact snapshot, and the entries that follow it. */
final class StoredLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoredLog.class);

    private final CatalogFiles files;
    private final List<LogEntryProto> entries = new ArrayList<>();
    /** The segments that adjoin each other and the snapshot. */
    private final List<Segment> usableSegments = new ArrayList<>();

    private @Nullable Path snapshotFile;
    private TermIndex snapshotEntry = TermIndex.INITIAL_VALUE;
    private boolean isDamaged;

    /** Changes no file. */
    StoredLog(CatalogFiles files) throws IOException {
        this.files = files;
        for (Path file : SnapshotFiles.listSnapshots(files)) {
            if (SnapshotFiles.FORMAT.findMessage(file).isPresent()) {
                snapshotFile = file;
                snapshotEntry = SnapshotFiles.getLastEntry(file);
                break;
            }
            isDamaged = true;
        }
        for (LogSegmentPath segment : listSegments()) {
            addSegment(segment);
        }
        if (!usableSegments.isEmpty() && usableSegments.getLast().lastIndex < snapshotEntry.getIndex()) {
            usableSegments.clear();
        }
    }

    TermIndex getLastEntry() {
        return entries.isEmpty() ? snapshotEntry : TermIndex.valueOf(entries.getLast());
    }

    /** Returns whether a checksum failed or a segment is missing. A log that is merely short is not damaged. */
    boolean isDamaged() {
        return isDamaged;
    }

    /** Returns the state at {@code commitIndex}, or the nearest one, and then the state after each later entry. */
    List<CatalogState> replayEntries(long commitIndex) throws IOException {
        CatalogState state = snapshotFile == null
                ? CatalogState.EMPTY
                : CatalogCodec.decodeState(SnapshotFiles.FORMAT.readMessage(snapshotFile));
        List<CatalogState> states = new ArrayList<>();
        for (LogEntryProto entry : entries) {
            if (entry.getIndex() > commitIndex) {
                states.add(state);
            }
            state = CatalogStateMachine.applyRecord(
                    state, RaftStateMachine.parseRecord(entry), entry.getTerm(), entry.getIndex());
        }
        states.add(state);
        return states;
    }

    /** Leaves only the readable prefix. Ratis cuts the last segment at its damage when it opens the log. */
    void deleteUnusableFiles() throws IOException {
        Set<Path> unusableFiles = new HashSet<>(CatalogFiles.listFiles(files.getSnapshotDirectory()));
        listSegments().forEach(segment -> unusableFiles.add(segment.getPath()));
        usableSegments.forEach(segment -> unusableFiles.remove(segment.file));
        if (snapshotFile != null) {
            unusableFiles.removeAll(List.of(snapshotFile, SnapshotFiles.getDigestFile(snapshotFile)));
        }
        for (Path file : unusableFiles) {
            Files.delete(file);
        }
        for (Segment segment : usableSegments) {
            segment.correctName();
        }
        if (snapshotFile != null) {
            SnapshotFiles.repairDigest(snapshotFile);
        }
    }

    private List<LogSegmentPath> listSegments() throws IOException {
        return CatalogFiles.listFiles(files.getSegmentDirectory()).stream()
                .map(LogSegmentPath::matchLogSegment)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                .toList();
    }

    private void addSegment(LogSegmentPath path) throws IOException {
        List<LogEntryProto> segmentEntries = readSegment(path);
        if (segmentEntries.isEmpty()) {
            return;
        }
        long firstIndex = segmentEntries.getFirst().getIndex();
        if (usableSegments.isEmpty() || firstIndex != usableSegments.getLast().lastIndex + 1) {
            if (firstIndex > snapshotEntry.getIndex() + 1 || !entries.isEmpty()) {
                isDamaged = true;
                return;
            }
            usableSegments.clear();
        }
        usableSegments.add(
                new Segment(path.getPath(), firstIndex, segmentEntries.getLast().getIndex()));
        segmentEntries.stream()
                .filter(entry -> entry.getIndex() > snapshotEntry.getIndex())
                .forEach(entries::add);
    }

    private List<LogEntryProto> readSegment(LogSegmentPath path) throws IOException {
        List<LogEntryProto> segmentEntries = new ArrayList<>();
        try {
            LogSegment.readSegmentFile(
                    path.getPath().toFile(),
                    path.getStartEnd(),
                    RaftServerConfigKeys.Log.Appender.BUFFER_BYTE_LIMIT_DEFAULT,
                    RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
                    null,
                    segmentEntries::add);
        } catch (IOException | RuntimeException e) {
            if (LogRecovery.isSetupFailure(e)) {
                throw e;
            }
            LOGGER.warn("Log segment {} is damaged after {} entries: {}", path, segmentEntries.size(), e.toString());
            isDamaged = true;
        }
        return segmentEntries;
    }

    private record Segment(Path file, long firstIndex, long lastIndex) {
        /** Ratis finds a closed segment by the indexes of the entries that it could read. */
        void correctName() throws IOException {
            if (!String.valueOf(file.getFileName()).startsWith("log_inprogress")) {
                Files.move(file, file.resolveSibling("log_%d-%d".formatted(firstIndex, lastIndex)));
            }
        }
    }
}
