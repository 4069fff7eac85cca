package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends a snapshot's batches over a simulated link, whose first {@code unthrottledBytes} take no time. */
class TransferWindowTest {
    private static final int SNAPSHOT_BYTES = 18_000_000;
    private static final double ELECTION_TIMEOUT_SECONDS = RaftSettings.MAX_ELECTION_TIMEOUT.toMillis() / 1e3;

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
    void usesTheBandwidthAndNoBurstOutlastsTheElectionTimeout(
            double roundTripSeconds, double bytesPerSecond, int unthrottledBytes, double maxSeconds) {
        List<Double> burstSeconds = sendSnapshot(roundTripSeconds, bytesPerSecond, unthrottledBytes);

        assertThat(burstSeconds).allMatch(seconds -> seconds < ELECTION_TIMEOUT_SECONDS);
        assertThat(burstSeconds.stream().mapToDouble(Double::doubleValue).sum()).isLessThan(maxSeconds);
    }

    /** {@code CatchUpTest} shows that the acknowledgements of a long burst's parts prevent an election. */
    @Test
    void shrinksAfterOneLongBurstIfAFastLinkSlowsDown() {
        List<Double> burstSeconds = sendSnapshot(0.001, 1e5, 5_000_000);

        assertThat(burstSeconds)
                .filteredOn(seconds -> seconds >= ELECTION_TIMEOUT_SECONDS)
                .hasSize(1);
        assertThat(burstSeconds.stream().mapToDouble(Double::doubleValue).sum()).isLessThan(140);
    }

    private static List<Double> sendSnapshot(double roundTripSeconds, double bytesPerSecond, int unthrottledBytes) {
        TransferWindow window = new TransferWindow();
        List<Double> burstSeconds = new ArrayList<>();
        for (int offset = 0; offset < SNAPSHOT_BYTES; ) {
            int batchEnd =
                    Math.min(SNAPSHOT_BYTES, (offset / SnapshotBatcher.BATCH_BYTES + 1) * SnapshotBatcher.BATCH_BYTES);
            int byteCount = Math.min(window.getByteCount(), batchEnd - offset);
            offset += byteCount;
            double seconds =
                    roundTripSeconds + Math.clamp((long) offset - unthrottledBytes, 0, byteCount) / bytesPerSecond;
            window.recordBurst(byteCount, (long) (seconds * 1e9));
            burstSeconds.add(seconds);
        }
        return burstSeconds;
    }
}
