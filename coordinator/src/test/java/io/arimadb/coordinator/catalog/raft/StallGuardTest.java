package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.coordinator.catalog.raft.admission.StallGuard;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class StallGuardTest {
    @Test
    void withdrawsOnlyIfItsStallOutlastsThatOfThePeers(@TempDir Path directory) {
        try (StallGuard guard = new StallGuard(directory, 3, Optional::empty)) {
            guard.addWriteCheck(() -> false);
            recordHealthyPeers(guard);
            await().atMost(CatalogCluster.TIMEOUT).until(() -> guard.findStall().isPresent());
            Duration sharedDelay = guard.getDelay();

            await().atMost(CatalogCluster.TIMEOUT).until(() -> {
                recordHealthyPeers(guard);
                return guard.findWithdrawal().isPresent();
            });

            assertThat(guard.getDelay()).isGreaterThanOrEqualTo(sharedDelay.plusSeconds(1));
        }
    }

    private static void recordHealthyPeers(StallGuard guard) {
        for (int peerId = 1; peerId <= 2; peerId++) {
            guard.recordPeerStatus(CoordinatorStatus.newBuilder()
                    .setCoordinatorId(peerId)
                    .setVoter(true)
                    .build());
        }
    }
}
