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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sends a snapshot over a simulated link, whose first {@code burstBytes} are not throttled. */
class SnapshotBatcherTest {
    private static final int SNAPSHOT_BYTES = 18_000_000;
    private static final InstallSnapshotReplyProto REPLY =
            InstallSnapshotReplyProto.newBuilder().setTerm(7).build();

    private double elapsedSeconds;

    @ParameterizedTest
    @CsvSource({
        "0.08, 1e8, 0, 5",
        "0.2, 1e8, 0, 12",
        "0.3, 1e8, 0, 18",
        "0.5, 1e8, 0, 30",
        "0.3, 65536, 0, 560",
        "0.001, 65536, 0, 280",
        "0.001, 65536, 262144, 280",
        "0.02, 1e6, 4000000, 20"
    })
    void usesTheBandwidthAndNoRequestOutlastsTheElectionTimeout(
            double roundTripSeconds, double bytesPerSecond, int burstBytes, double maxSeconds) throws IOException {
        byte[] snapshot = new byte[SNAPSHOT_BYTES];
        new Random(1).nextBytes(snapshot);
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        SnapshotBatcher batcher = new SnapshotBatcher(() -> (long) (elapsedSeconds * 1e9));

        for (int offset = 0; offset < SNAPSHOT_BYTES; offset += RaftSettings.SNAPSHOT_PART_BYTES) {
            InstallSnapshotReplyProto reply = batcher.addPart(createPart(snapshot, offset), batch -> {
                var chunk = batch.getSnapshotChunk().getFileChunks(0);
                assertThat(chunk.getOffset()).isEqualTo(received.size());
                chunk.getData().writeTo(received);
                assertThat(batch.getSnapshotChunk().getDone()).isEqualTo(received.size() == SNAPSHOT_BYTES);
                int throttledBytes = Math.clamp(
                        (long) received.size() - burstBytes, 0, chunk.getData().size());
                double seconds = roundTripSeconds + throttledBytes / bytesPerSecond;
                assertThat(seconds).isLessThan(RaftSettings.MAX_ELECTION_TIMEOUT.toMillis() / 1e3);
                elapsedSeconds += seconds;
                return REPLY;
            });
            assertThat(reply).isEqualTo(REPLY);
        }

        assertThat(received.toByteArray()).isEqualTo(snapshot);
        assertThat(elapsedSeconds).isLessThan(maxSeconds);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/catalog/snapshot-part-size.md", withExceptions = AssertionError.class)
    void noRequestOutlastsTheElectionTimeoutIfAFastLinkSlowsDown() throws IOException {
        usesTheBandwidthAndNoRequestOutlastsTheElectionTimeout(0.001, 1e5, 5_000_000, 140);
    }

    @Test
    void skipsThePartsThatTheFollowerHasExceptTheFirstAndTheLast() throws IOException {
        assertThat(listSentParts(2)).containsExactly(0L, 3L, 4L);
        assertThat(listSentParts(4)).containsExactly(0L, 4L);
    }

    private static List<Long> listSentParts(int lastStoredPartIndex) throws IOException {
        byte[] snapshot = new byte[5 * RaftSettings.SNAPSHOT_PART_BYTES];
        SnapshotBatcher batcher = new SnapshotBatcher(new AtomicLong()::incrementAndGet);
        List<Long> partIndexes = new ArrayList<>();
        for (int offset = 0; offset < snapshot.length; offset += RaftSettings.SNAPSHOT_PART_BYTES) {
            var _ = batcher.addPart(createPart(snapshot, offset), batch -> {
                partIndexes.add(
                        batch.getSnapshotChunk().getFileChunks(0).getOffset() / RaftSettings.SNAPSHOT_PART_BYTES);
                return REPLY.toBuilder().setRequestIndex(lastStoredPartIndex).build();
            });
        }
        return partIndexes;
    }

    private static InstallSnapshotRequestProto createPart(byte[] snapshot, int offset) {
        int byteCount = Math.min(RaftSettings.SNAPSHOT_PART_BYTES, snapshot.length - offset);
        InstallSnapshotRequestProto.Builder request = InstallSnapshotRequestProto.newBuilder();
        request.getSnapshotChunkBuilder()
                .setDone(offset + byteCount == snapshot.length)
                .addFileChunksBuilder()
                .setOffset(offset)
                .setData(ByteString.copyFrom(snapshot, offset, byteCount));
        return request.build();
    }
}
