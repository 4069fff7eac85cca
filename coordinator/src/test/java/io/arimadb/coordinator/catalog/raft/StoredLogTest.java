package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.coordinator.catalog.CatalogCodec;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.LogSyncer;
import io.arimadb.coordinator.catalog.raft.log.SnapshotFiles;
import io.arimadb.coordinator.catalog.raft.recovery.StoredLog;
import io.arimadb.coordinator.catalog.raft.witness.UnconfirmedChanges;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.StorageImplUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The reading and repair of files that Ratis's own writer has produced. */
@Tag("process")
class StoredLogTest {
    @TempDir
    Path directory;

    private CatalogFiles files;

    @BeforeEach
    void createDirectories() throws IOException {
        files = new CatalogFiles(directory);
        Files.createDirectories(files.getSegmentDirectory());
        Files.createDirectories(files.getSnapshotDirectory());
    }

    @Test
    void uncommittedEntriesUnderASnapshotAreDeletedAndItsSuccessorsKept() throws IOException {
        writeSegment("log_0-5", 1, 0, 5);
        Path successors = writeSegment("log_inprogress_6", 3, 6, 8);
        writeSnapshot(TermIndex.valueOf(2, 5));

        StoredLog log = new StoredLog(files);
        log.repairFiles(8);

        assertThat(log.getLastEntry()).isEqualTo(TermIndex.valueOf(3, 8));
        assertThat(CatalogFiles.listFiles(files.getSegmentDirectory())).containsExactly(successors);
    }

    @Test
    void uncommittedEntriesAreNotReplayedInPlaceOfADamagedSnapshot() throws IOException {
        writeSegment("log_0-2", 1, 0, 2);
        writeSegment("log_inprogress_3", 2, 3, 8);
        Files.writeString(writeSnapshot(TermIndex.valueOf(3, 5)), "damaged");

        assertThat(new StoredLog(files).getLastEntry()).isEqualTo(TermIndex.valueOf(1, 2));
    }

    @Test
    void failureToReadASegmentIsNotTakenForDamage() throws IOException {
        Path unreadable = Files.createDirectory(files.getSegmentDirectory().resolve("log_inprogress_0"));

        assertThatThrownBy(() -> new StoredLog(files)).isInstanceOf(IOException.class);
        // Ratis deletes a segment for which this call returns no entry.
        assertThatThrownBy(() -> LogSegment.readSegmentFile(
                        unreadable.toFile(),
                        LogSegmentPath.matchLogSegment(unreadable).getStartEnd(),
                        RaftServerConfigKeys.Log.Appender.BUFFER_BYTE_LIMIT_DEFAULT,
                        RaftServerConfigKeys.Log.corruptionPolicy(RaftSettings.createProperties(directory)),
                        null,
                        _ -> {}))
                .isInstanceOf(IOException.class);
    }

    @Test
    void failureToListOrOpenAFileIsNotTakenForItsAbsence() throws IOException {
        RaftStateMachine machine = new RaftStateMachine(
                files, 0, new LogSyncer(files, -1), new UnconfirmedChanges(() -> 0), _ -> {}, () -> {}, () -> false);
        Files.delete(files.getSnapshotDirectory());
        Files.writeString(files.getSnapshotDirectory(), "not a directory");

        assertThatThrownBy(machine::loadSnapshot).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> SnapshotFiles.FORMAT.findMessage(
                        files.getSnapshotDirectory().resolve("snapshot.1_1")))
                .isInstanceOf(IOException.class);
    }

    @Test
    void ratisDoesNotFormatADirectoryThatItCannotList() {
        // File.listFiles returns null for a missing directory as for any failure.
        Path unlisted = directory.resolve("unlisted");

        assertThatThrownBy(() -> StorageImplUtils.initRaftStorage(
                        CatalogFiles.GROUP_ID.getUuid().toString(),
                        RaftStorage.StartupOption.RECOVER,
                        RaftSettings.createProperties(unlisted)))
                .isInstanceOf(IOException.class);
        assertThat(unlisted).doesNotExist();
    }

    @Test
    void entriesAfterTheSyncedIndexAreWrittenAgain() throws IOException {
        long syncedBytes = Files.size(writeSegment("log_inprogress_0", 1, 0, 3));
        Path segment = writeSegment("log_inprogress_0", 1, 0, 8);
        byte[] content = Files.readAllBytes(segment);
        Path eventFile = directory.resolve("events.jfr");

        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileWrite").withoutThreshold().withoutStackTrace();
            recording.start();
            new StoredLog(files).repairFiles(3);
            recording.dump(eventFile);
        }

        assertThat(RecordingFile.readAllEvents(eventFile).stream()
                        .filter(event -> segment.toString().equals(event.getString("path")))
                        .mapToLong(event -> event.getLong("bytesWritten"))
                        .sum())
                .isEqualTo(content.length - syncedBytes);
        assertThat(segment).hasBinaryContent(content);
    }

    @Test
    void snapshotWaitsForAFollowerThatIsCatchingUp() throws IOException {
        AtomicBoolean isCatchingUp = new AtomicBoolean(true);
        RaftStateMachine machine = new RaftStateMachine(
                files,
                0,
                new LogSyncer(files, -1),
                new UnconfirmedChanges(() -> 0),
                _ -> {},
                () -> {},
                isCatchingUp::get);
        machine.notifyTermIndexUpdated(1, RaftSettings.SNAPSHOT_INTERVAL_ENTRIES);

        assertThat(machine.isSnapshotDue()).isFalse();
        isCatchingUp.set(false);
        assertThat(machine.isSnapshotDue()).isTrue();
    }

    @Test
    void snapshotThatCannotBeWrittenIsSentFromMemory() throws IOException {
        RaftStateMachine machine = new RaftStateMachine(
                new CatalogFiles(directory.resolve("missing")),
                0,
                new LogSyncer(files, -1),
                new UnconfirmedChanges(() -> 0),
                _ -> {},
                () -> {},
                () -> false);
        machine.notifyTermIndexUpdated(1, 5);

        SnapshotSource snapshot = await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> machine.pollSnapshot(5), Optional::isPresent)
                .orElseThrow();
        Path receivedFile = directory.resolve("received");
        var _ = snapshot.sendParts(part -> {
            Files.write(receivedFile, part.getFileChunks(0).getData().toByteArray());
            return InstallSnapshotReplyProto.getDefaultInstance();
        });

        assertThat(snapshot.lastEntry()).isEqualTo(TermIndex.valueOf(1, 5));
        assertThat(receivedFile).hasSize(snapshot.byteCount());
        assertThat(CatalogCodec.decodeState(SnapshotFiles.FORMAT.readMessage(receivedFile))
                        .getLogIndex())
                .isEqualTo(5);
    }

    @Test
    void snapshotWritersUseDifferentFiles() throws IOException {
        assertThat(SnapshotFiles.writeSnapshot(files, CatalogState.EMPTY).file())
                .isNotEqualTo(
                        SnapshotFiles.writeSnapshot(files, CatalogState.EMPTY).file());
    }

    private Path writeSnapshot(TermIndex lastEntry) throws IOException {
        return SnapshotFiles.publishSnapshot(files, lastEntry, SnapshotFiles.writeSnapshot(files, CatalogState.EMPTY));
    }

    private Path writeSegment(String name, long term, long firstIndex, long lastIndex) throws IOException {
        Path file = files.getSegmentDirectory().resolve(name);
        try (var output =
                new SegmentedRaftLogOutputStream(file.toFile(), false, 4096, 4096, ByteBuffer.allocateDirect(4096))) {
            for (long index = firstIndex; index <= lastIndex; index++) {
                output.write(
                        LogEntryProto.newBuilder().setTerm(term).setIndex(index).build());
            }
        }
        return file;
    }
}
