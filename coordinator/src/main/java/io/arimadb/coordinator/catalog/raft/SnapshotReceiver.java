package io.arimadb.coordinator.catalog.raft;

import io.arimadb.coordinator.catalog.Lineage;
import io.arimadb.coordinator.catalog.raft.admission.RollbackGuard;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.SnapshotFiles;
import io.arimadb.rpc.MessageFile;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Installs the leader's snapshot: verifies and syncs the file, removes the entries that contradict it, and restarts the Raft
 * server on it. Ratis's own installation keeps such entries, deletes the log before the snapshot is durable, and loses a
 * snapshot that arrives while the previous one is loaded. The caller passes one part at a time.
 */
final class SnapshotReceiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotReceiver.class);

    private final CatalogFiles files;
    private final LocalRaftServer server;
    private final RollbackGuard rollbackGuard;
    private @Nullable SnapshotId receivedId;

    /** The same for each attempt to send one snapshot, in any term. The file's checksum reveals one that was rewritten meanwhile. */
    private record SnapshotId(String senderId, TermIndex lastEntry, long byteCount) {}

    SnapshotReceiver(CatalogFiles files, LocalRaftServer server, RollbackGuard rollbackGuard) {
        this.files = files;
        this.server = server;
        this.rollbackGuard = rollbackGuard;
    }

    /** The reply's request index is that of the last stored part, after which an interrupted transfer resumes. */
    InstallSnapshotReplyProto receivePart(RaftServer.Division division, InstallSnapshotRequestProto request)
            throws IOException {
        // Ratis checks and saves the leader's term, and resets the election timer.
        AppendEntriesReplyProto keepalive = division.getRaftServer()
                .appendEntries(AppendEntriesRequestProto.newBuilder()
                        .setServerRequest(request.getServerRequest())
                        .setLeaderTerm(request.getLeaderTerm())
                        .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                        .build());
        boolean isFromLeader = keepalive.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS;
        InstallSnapshotRequestProto.SnapshotChunkProto part = request.getSnapshotChunk();
        TermIndex lastEntry = TermIndex.valueOf(part.getTermIndex());
        // No part is needed of a snapshot whose entries are committed here.
        int storedPartIndex = Integer.MAX_VALUE;
        if (isFromLeader && division.getRaftLog().getLastCommittedIndex() < lastEntry.getIndex()) {
            String senderId = request.getServerRequest().getRequestorId().toStringUtf8();
            long storedBytes =
                    savePart(new SnapshotId(senderId, lastEntry, part.getTotalSize()), part.getFileChunks(0));
            storedPartIndex = (int) Math.max(0, storedBytes / RaftSettings.PART_BYTES - 1);
            if (part.getDone()) {
                try {
                    installSnapshot(division, lastEntry);
                } finally {
                    Files.deleteIfExists(files.getReceivedSnapshotFile());
                }
            }
        }
        return InstallSnapshotReplyProto.newBuilder()
                .setServerReply(keepalive.getServerReply().toBuilder().setSuccess(isFromLeader))
                .setTerm(keepalive.getTerm())
                .setRequestIndex(storedPartIndex)
                .setResult(isFromLeader ? InstallSnapshotResult.SUCCESS : InstallSnapshotResult.NOT_LEADER)
                .build();
    }

    /** Returns the size of the received file. */
    private long savePart(SnapshotId id, FileChunkProto chunk) throws IOException {
        Path file = files.getReceivedSnapshotFile();
        if (chunk.getOffset() == 0 && !(id.equals(receivedId) && Files.exists(file))) {
            Files.createDirectories(files.getTransferDirectory());
            Files.write(file, new byte[0]);
            receivedId = id;
        }
        if (!id.equals(receivedId) || Files.size(file) < chunk.getOffset()) {
            throw new IOException("the snapshot part at offset %d is out of order".formatted(chunk.getOffset()));
        }
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            chunk.getData().writeTo(Channels.newOutputStream(channel.position(chunk.getOffset())));
            return channel.size();
        }
    }

    private void installSnapshot(RaftServer.Division division, TermIndex lastEntry) throws IOException {
        Path file = files.getReceivedSnapshotFile();
        Lineage lineage = Lineage.decodeLineage(SnapshotFiles.readHeader(file).getLineage());
        rollbackGuard.checkSnapshot(division, lastEntry, lineage);
        MessageFile.syncPath(file);
        SnapshotFiles.WrittenSnapshot snapshot = SnapshotFiles.WrittenSnapshot.of(file);
        TermIndex localEntry = division.getRaftLog().getTermIndex(lastEntry.getIndex());
        if (localEntry != null && !localEntry.equals(lastEntry)) {
            rollbackGuard.checkTruncation(division, lastEntry.getIndex());
            IOUtils.getFromFuture(division.getRaftLog().truncate(lastEntry.getIndex()), () -> "truncate the log");
        }
        server.restart(division, () -> SnapshotFiles.publishSnapshot(files, lastEntry, snapshot));
        if (server.getDivision().getRaftLog().getLastCommittedIndex() < lastEntry.getIndex()) {
            throw new IOException("the Raft server was restarted during the installation of a snapshot");
        }
        LOGGER.info("Installed the leader's snapshot of log index {}", lastEntry.getIndex());
    }
}
