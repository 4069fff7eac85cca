package io.arimadb.coordinator.catalog.raft;

import com.google.common.io.CountingOutputStream;
import io.arimadb.coordinator.catalog.CatalogCodec;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.raft.log.SnapshotFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedConsumer;
import org.apache.ratis.util.function.CheckedFunction;

/** A snapshot that a leader can send: a file, or the state in memory if the disk accepts no file. */
record SnapshotSource(TermIndex lastEntry, long byteCount, CheckedConsumer<OutputStream, IOException> writer) {
    static SnapshotSource ofFile(TermIndex lastEntry, FileInfo file) {
        return new SnapshotSource(lastEntry, file.getFileSize(), output -> Files.copy(file.getPath(), output));
    }

    static SnapshotSource ofState(TermIndex lastEntry, CatalogState state) throws IOException {
        CheckedConsumer<OutputStream, IOException> writer = output ->
                SnapshotFiles.getWriteFormat(state).writeContent(output, sink -> CatalogCodec.encodeParts(state, sink));
        CountingOutputStream counter = new CountingOutputStream(OutputStream.nullOutputStream());
        writer.accept(counter);
        return new SnapshotSource(lastEntry, counter.getCount(), writer);
    }

    /** Returns the reply to the last part, or the first refusal. */
    InstallSnapshotReplyProto sendParts(
            CheckedFunction<SnapshotChunkProto, InstallSnapshotReplyProto, IOException> sender) throws IOException {
        PartStream stream = new PartStream(sender);
        writer.accept(stream);
        stream.sendPart(true);
        return stream.lastReply;
    }

    private final class PartStream extends OutputStream {
        private final CheckedFunction<SnapshotChunkProto, InstallSnapshotReplyProto, IOException> sender;
        private final String transferId = UUID.randomUUID().toString();
        private final ByteBuffer buffer = ByteBuffer.allocate(RaftSettings.PART_BYTES);
        private int partIndex;
        private boolean hasFailed;
        private InstallSnapshotReplyProto lastReply = InstallSnapshotReplyProto.getDefaultInstance();

        PartStream(CheckedFunction<SnapshotChunkProto, InstallSnapshotReplyProto, IOException> sender) {
            this.sender = sender;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value});
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int copiedCount = 0; copiedCount < length && !hasFailed; ) {
                if (!buffer.hasRemaining()) {
                    sendPart(false);
                }
                int count = Math.min(length - copiedCount, buffer.remaining());
                buffer.put(bytes, offset + copiedCount, count);
                copiedCount += count;
            }
        }

        void sendPart(boolean isLast) throws IOException {
            if (hasFailed) {
                return;
            }
            SnapshotChunkProto.Builder part = SnapshotChunkProto.newBuilder()
                    .setRequestId(transferId)
                    .setRequestIndex(partIndex)
                    .setTermIndex(lastEntry.toProto())
                    .setTotalSize(byteCount)
                    .setDone(isLast);
            part.addFileChunksBuilder()
                    .setOffset((long) partIndex * buffer.capacity())
                    .setData(ByteString.copyFrom(buffer.flip()));
            buffer.clear();
            partIndex++;
            // After an exception, the writer still flushes its own buffer.
            hasFailed = true;
            lastReply = sender.apply(part.build());
            hasFailed = !lastReply.getServerReply().getSuccess();
        }
    }
}
