package io.arimadb.coordinator.catalog.raft;

import java.io.IOException;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedFunction;

/**
 * Joins the parts of one snapshot transfer into requests that take about a heartbeat interval. Keepalives would queue behind larger ones,
 * and smaller ones would spend the transfer on round trips. See journal/bugs/catalog/snapshot-part-size.md.
 */
final class SnapshotBatcher {
    private static final int MAX_BATCH_BYTES = 1 << 20;
    /** So low that the burst of a throttled link does not lead to a batch that outlasts the election timeout. */
    private static final double MAX_GROWTH_FACTOR = 1.125;

    private final LongSupplier nanoClock;
    private ByteString pendingData = ByteString.EMPTY;
    private double batchBytes;
    private long minElapsedNanos = Long.MAX_VALUE;
    private InstallSnapshotReplyProto lastReply = InstallSnapshotReplyProto.getDefaultInstance();

    SnapshotBatcher(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Returns the previous reply if it only buffers the part, or skips one that the follower has. It always sends the first and the last one. */
    InstallSnapshotReplyProto addPart(
            InstallSnapshotRequestProto request,
            CheckedFunction<InstallSnapshotRequestProto, InstallSnapshotReplyProto, IOException> sender)
            throws IOException {
        FileChunkProto chunk = request.getSnapshotChunk().getFileChunks(0);
        if (chunk.getOffset() > 0
                && !request.getSnapshotChunk().getDone()
                && chunk.getOffset() / RaftSettings.SNAPSHOT_PART_BYTES <= lastReply.getRequestIndex()) {
            return lastReply;
        }
        long offset = chunk.getOffset() - pendingData.size();
        pendingData = pendingData.concat(chunk.getData());
        if (request.getSnapshotChunk().getDone()
                || pendingData.size() + RaftSettings.SNAPSHOT_PART_BYTES > batchBytes) {
            InstallSnapshotRequestProto.Builder batch = request.toBuilder();
            batch.getSnapshotChunkBuilder()
                    .getFileChunksBuilder(0)
                    .setOffset(offset)
                    .setData(pendingData);
            pendingData = ByteString.EMPTY;
            long startNanos = nanoClock.getAsLong();
            lastReply = sender.apply(batch.build());
            long elapsedNanos = nanoClock.getAsLong() - startNanos;
            minElapsedNanos = Math.min(minElapsedNanos, elapsedNanos);
            long heartbeatNanos = RaftSettings.HEARTBEAT_INTERVAL.toNanos();
            // The round trip alone may take a heartbeat interval.
            double factor = Math.max(heartbeatNanos, minElapsedNanos + heartbeatNanos / 3.0) / elapsedNanos;
            batchBytes = Math.clamp(
                    batchBytes * Math.min(factor, MAX_GROWTH_FACTOR),
                    RaftSettings.SNAPSHOT_PART_BYTES,
                    MAX_BATCH_BYTES);
        }
        return lastReply;
    }
}
