package io.arimadb.coordinator.catalog.raft;

import io.arimadb.coordinator.catalog.CatalogCodec;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.rpc.MessageFile;
import java.io.IOException;
import java.nio.ByteBuffer;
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
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The readable prefix of a log that no server has open: its latest intact snapshot, and the entries that follow it. */
final class StoredLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoredLog.class);

    private final CatalogFiles files;
    private final List<LogEntryProto> entries = new ArrayList<>();
    /** The segments that hold {@link #entries}. */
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
        // Terms never decrease along a log, so these entries belong to one that the snapshot has replaced.
        if (!entries.isEmpty() && entries.getFirst().getTerm() < snapshotEntry.getTerm()) {
            entries.clear();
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

    /**
     * Leaves only the snapshot and the entries after it, in segments that are whole and durable.
     *
     * <p>Entries under the snapshot go, since Ratis would send them to a follower although they may differ from the
     * committed ones. Those after {@code syncedIndex} are written again, since a failed fsync leaves them readable in the
     * page cache and no later one writes them.
     */
    void repairFiles(long syncedIndex) throws IOException {
        Set<Path> segmentFiles = new HashSet<>();
        for (Segment segment : usableSegments) {
            Path file = files.getSegmentDirectory().resolve(segment.getName());
            if (segment.isDamaged
                    || !file.equals(segment.file)
                    || segment.entries.getLast().getIndex() > syncedIndex) {
                writeSegment(segment.entries, file);
            }
            segmentFiles.add(file);
        }
        Set<Path> unusableFiles = new HashSet<>(CatalogFiles.listFiles(files.getSnapshotDirectory()));
        listSegments().forEach(segment -> unusableFiles.add(segment.getPath()));
        unusableFiles.removeAll(segmentFiles);
        if (snapshotFile != null) {
            // The snapshot must be durable before the entries under it are deleted.
            MessageFile.syncEntries(files.getSnapshotDirectory());
            unusableFiles.removeAll(List.of(snapshotFile, SnapshotFiles.getDigestFile(snapshotFile)));
        }
        for (Path file : unusableFiles) {
            Files.delete(file);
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

    private void writeSegment(List<LogEntryProto> segmentEntries, Path file) throws IOException {
        Path temporaryFile = files.directory().resolve("segment.tmp");
        Files.deleteIfExists(temporaryFile);
        ByteBuffer buffer =
                ByteBuffer.allocate(2 * RaftServerConfigKeys.Log.Appender.BUFFER_BYTE_LIMIT_DEFAULT.getSizeInt());
        try (var output = new SegmentedRaftLogOutputStream(
                temporaryFile.toFile(), false, RaftSettings.SEGMENT_BYTES.getSize(), 1, buffer)) {
            for (LogEntryProto entry : segmentEntries) {
                output.write(entry);
            }
        }
        MessageFile.syncPath(temporaryFile);
        MessageFile.publishFile(temporaryFile, file);
    }

    /** A segment that repeats earlier entries is what an interrupted repair has left. */
    private void addSegment(LogSegmentPath path) throws IOException {
        Segment segment = readSegment(path);
        isDamaged |= segment.isDamaged;
        segment.entries.removeIf(entry -> entry.getIndex() <= getLastEntry().getIndex());
        if (segment.entries.isEmpty()) {
            return;
        }
        if (segment.entries.getFirst().getIndex() != getLastEntry().getIndex() + 1) {
            isDamaged = true;
            return;
        }
        usableSegments.add(segment);
        entries.addAll(segment.entries);
    }

    private static Segment readSegment(LogSegmentPath path) throws IOException {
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
            return new Segment(path.getPath(), segmentEntries, true);
        }
        return new Segment(path.getPath(), segmentEntries, false);
    }

    private record Segment(Path file, List<LogEntryProto> entries, boolean isDamaged) {
        /** Ratis names a segment by the indexes of its entries. */
        String getName() {
            return String.valueOf(file.getFileName()).startsWith("log_inprogress")
                    ? "log_inprogress_" + entries.getFirst().getIndex()
                    : "log_%d-%d"
                            .formatted(
                                    entries.getFirst().getIndex(),
                                    entries.getLast().getIndex());
        }
    }
}
