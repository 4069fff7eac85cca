package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class SnapshotBatcherTest {
    private static final InstallSnapshotReplyProto REPLY =
            InstallSnapshotReplyProto.newBuilder().setTerm(7).build();

    @Test
    void joinsAllPartsButTheFirstIntoBatches() throws IOException {
        byte[] snapshot = new byte[2 * SnapshotBatcher.BATCH_BYTES + RaftSettings.PART_BYTES + 5];
        new Random(1).nextBytes(snapshot);
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        List<Integer> batchSizes = new ArrayList<>();
        SnapshotBatcher batcher = new SnapshotBatcher();

        for (int offset = 0; offset < snapshot.length; offset += RaftSettings.PART_BYTES) {
            InstallSnapshotReplyProto reply = batcher.addPart(createPart(snapshot, offset), batch -> {
                var chunk = batch.getSnapshotChunk().getFileChunks(0);
                assertThat(chunk.getOffset()).isEqualTo(received.size());
                chunk.getData().writeTo(received);
                assertThat(batch.getSnapshotChunk().getDone()).isEqualTo(received.size() == snapshot.length);
                batchSizes.add(chunk.getData().size());
                return REPLY;
            });
            assertThat(reply).isEqualTo(REPLY);
        }

        assertThat(received.toByteArray()).isEqualTo(snapshot);
        assertThat(batchSizes)
                .containsExactly(RaftSettings.PART_BYTES, SnapshotBatcher.BATCH_BYTES, SnapshotBatcher.BATCH_BYTES, 5);
    }

    @Test
    void transferEndsWithItsInstallationOrOnceNoNewPartArrives() {
        AtomicLong clock = new AtomicLong();
        SnapshotProgress progress = new SnapshotProgress(clock::get);
        assertThat(progress.isInTransfer()).isFalse();
        for (int partIndex = -1; partIndex < 3; partIndex++) {
            progress.recordPart(100, partIndex);
            clock.addAndGet(SnapshotProgress.TIMEOUT.toNanos() - 1);
            assertThat(progress.isInTransfer()).isTrue();
        }

        clock.incrementAndGet();
        progress.recordPart(100, 2);
        assertThat(progress.isInTransfer()).isFalse();

        progress.recordPart(200, -1);
        assertThat(progress.isInTransfer()).isTrue();
        progress.recordInstallation();
        assertThat(progress.isInTransfer()).isFalse();
    }

    @Test
    void skipsThePartsThatTheFollowerHasExceptTheFirstAndTheLast() throws IOException {
        assertThat(listSentParts(2)).containsExactly(0L, 3L);
        assertThat(listSentParts(4)).containsExactly(0L, 4L);
    }

    private static List<Long> listSentParts(int lastStoredPartIndex) throws IOException {
        byte[] snapshot = new byte[5 * RaftSettings.PART_BYTES];
        SnapshotBatcher batcher = new SnapshotBatcher();
        List<Long> partIndexes = new ArrayList<>();
        for (int offset = 0; offset < snapshot.length; offset += RaftSettings.PART_BYTES) {
            var _ = batcher.addPart(createPart(snapshot, offset), batch -> {
                partIndexes.add(batch.getSnapshotChunk().getFileChunks(0).getOffset() / RaftSettings.PART_BYTES);
                return REPLY.toBuilder().setRequestIndex(lastStoredPartIndex).build();
            });
        }
        return partIndexes;
    }

    private static InstallSnapshotRequestProto createPart(byte[] snapshot, int offset) {
        int byteCount = Math.min(RaftSettings.PART_BYTES, snapshot.length - offset);
        InstallSnapshotRequestProto.Builder request = InstallSnapshotRequestProto.newBuilder();
        request.getSnapshotChunkBuilder()
                .setDone(offset + byteCount == snapshot.length)
                .addFileChunksBuilder()
                .setOffset(offset)
                .setData(ByteString.copyFrom(snapshot, offset, byteCount));
        return request.build();
    }
}
