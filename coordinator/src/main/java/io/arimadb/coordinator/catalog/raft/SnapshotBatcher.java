package io.arimadb.coordinator.catalog.raft;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedFunction;

/** Joins the parts of one snapshot transfer, which Ratis sends one at a time, into requests. */
final class SnapshotBatcher {
    static final int BATCH_BYTES = (1 << 20) / RaftSettings.PART_BYTES * RaftSettings.PART_BYTES;

    private ByteString pendingData = ByteString.EMPTY;
    private InstallSnapshotReplyProto lastReply = InstallSnapshotReplyProto.getDefaultInstance();

    /** Returns the previous reply if it only buffers the part, or skips one that the follower has. It always sends the first and the last one. */
    InstallSnapshotReplyProto addPart(
            InstallSnapshotRequestProto request,
            CheckedFunction<InstallSnapshotRequestProto, InstallSnapshotReplyProto, IOException> sender)
            throws IOException {
        FileChunkProto chunk = request.getSnapshotChunk().getFileChunks(0);
        if (chunk.getOffset() > 0
                && !request.getSnapshotChunk().getDone()
                && chunk.getOffset() / RaftSettings.PART_BYTES <= lastReply.getRequestIndex()) {
            return lastReply;
        }
        long offset = chunk.getOffset() - pendingData.size();
        pendingData = pendingData.concat(chunk.getData());
        if (offset == 0 || request.getSnapshotChunk().getDone() || pendingData.size() >= BATCH_BYTES) {
            InstallSnapshotRequestProto.Builder batch = request.toBuilder();
            batch.getSnapshotChunkBuilder()
                    .getFileChunksBuilder(0)
                    .setOffset(offset)
                    .setData(pendingData);
            pendingData = ByteString.EMPTY;
            lastReply = sender.apply(batch.build());
        }
        return lastReply;
    }
}
