package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.coordinator.catalog.CatalogCommands;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CoordinatorProgressTest extends RaftCatalogTestBase {
    @Test
    void boundCoversTheLogOfAStoppedFollowerAndGrowsOnlyOnceItReturns() throws IOException {
        startCluster(3);
        int followerId = (cluster.waitForLeader() + 1) % 3;
        long receivedId = beginTransaction();
        assertThat(cluster.getCatalog(followerId).read().isTransactionOpen(receivedId))
                .isTrue();

        cluster.stopNodes(followerId);

        await().atMost(CatalogCluster.TIMEOUT).until(() -> {
            long unsentId = beginTransaction();
            // The second attempt begins after the commit, so Ratis has tried to send that entry.
            long attemptCount = countAttempts(followerId);
            await().atMost(CatalogCluster.TIMEOUT).until(() -> countAttempts(followerId) >= attemptCount + 3);
            return getBound(followerId) < unsentId;
        });
        assertThat(getBound(followerId)).isGreaterThanOrEqualTo(receivedId);

        cluster.startNodes(followerId);
        long lastId = cluster.getCatalog(followerId).read().getLastTransactionId();
        assertThat(getBound(followerId)).isGreaterThanOrEqualTo(lastId);
    }

    private long beginTransaction() {
        return cluster.getCatalog(cluster.waitForLeader()).execute(CatalogCommands.beginTransaction());
    }

    private long getBound(int coordinatorId) {
        return cluster.getCatalog(cluster.waitForLeader())
                .getCoordinatorProgress()
                .get(coordinatorId)
                .lastTransactionId();
    }

    private long countAttempts(int recipientId) {
        return cluster.getCatalog((recipientId + 1) % 3)
                        .getNode()
                        .getTransport()
                        .getAttemptCount(recipientId)
                + cluster.getCatalog((recipientId + 2) % 3)
                        .getNode()
                        .getTransport()
                        .getAttemptCount(recipientId);
    }
}
