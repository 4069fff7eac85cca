package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.storage.BlockId;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery from a stopped coordinator needs the blocks that its catalog lists. */
class RetentionTest extends MaintenanceTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void retiredBlockStaysUntilEveryCoordinatorKnowsOrTheRetentionEnds(boolean doesCoordinatorReturn)
            throws IOException {
        startCluster(1, 1);
        BlockId blockId = insertKeys(1, 2);
        cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());
        commit(transaction -> transaction.truncateTable(TABLE));

        runRounds(6);
        assertThat(getReplicas(blockId)).containsExactly(1);
        assertThat(cluster.listBlocks(1)).containsExactly(blockId);

        if (doesCoordinatorReturn) {
            cluster.catalog.limitFullyReplicatedIndex(Long.MAX_VALUE);
        } else {
            advanceClock(BlockReleaser.MAX_RETENTION);
        }
        runRounds(1);
        assertThat(getReplicas(blockId)).isEmpty();
    }
}
