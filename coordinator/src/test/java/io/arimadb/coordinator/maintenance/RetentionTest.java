package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.storage.BlockId;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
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

    @Test
    void retentionEndsBeforeWorkerReachesItsLimitOfBlocks() throws IOException {
        startCluster(1, 1);
        BlockId blockId = insertKeys(1, 2);
        cluster.catalog.limitFullyReplicatedIndex(cluster.catalog.read().getLogIndex());
        commit(transaction -> transaction.truncateTable(TABLE));
        InProcessCluster.waitUntil(() ->
                cluster.membership.getWorkers().getFirst().segments().getFirst().getIndexUsedRatio() > 0);
        WorkerStatus actual = cluster.membership.getWorkers().getFirst();
        WorkerStatus nearlyFull = new WorkerStatus(
                1,
                actual.address(),
                true,
                false,
                actual.bootId(),
                1,
                0,
                List.of(actual.segments().getFirst().toBuilder()
                        .setIndexUsedRatio(0.81)
                        .build()));
        Membership membership = Reflection.newProxy(
                Membership.class,
                (_, method, arguments) -> method.getName().equals("getWorkers")
                        ? List.of(nearlyFull)
                        : method.invoke(cluster.membership, arguments));
        manager = new ReplicaManager(
                new MaintenanceContext(cluster.catalog, membership, context.directory(), context.ticker()), 1);

        runRounds(3);

        assertThat(getReplicas(blockId)).isEmpty();
    }
}
