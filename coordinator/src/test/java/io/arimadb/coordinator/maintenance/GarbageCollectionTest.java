package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.catalog.raft.CoordinatorRow;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.storage.BlockId;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GarbageCollectionTest extends MaintenanceTestBase {
    @Test
    void uncommittedBlockIsDeletedOnlyAfterTheAbort() throws IOException {
        startCluster(1, 1);
        try (Transaction transaction = cluster.begin()) {
            writeKeys(transaction, 1, 2);
            runRounds(4);
            assertThat(cluster.listBlocks(1)).hasSize(1);
        }
        runRoundsUntil(() -> cluster.listBlocks(1).isEmpty());
    }

    @Test
    void retiredBlockWaitsForPinWithinGracePeriod() throws IOException {
        startCluster(1, 1);
        BlockId blockId = insertKeys(1, 2);
        CatalogCommand pin = CatalogCommands.pinTables(
                cluster.catalog.read(), List.of(getTable().id()));
        commit(transaction -> transaction.truncateTable(TABLE));
        manager.runRound();
        advanceClock(BlockReleaser.GRACE_PERIOD.minusSeconds(1));
        manager.runRound();
        long readerId = cluster.catalog.execute(pin);

        runRounds(4);
        assertThat(cluster.listBlocks(1)).containsExactly(blockId);

        cluster.catalog.execute(CatalogCommands.abortTransaction(readerId));
        runRoundsUntil(() -> cluster.listBlocks(1).isEmpty());
    }

    @Test
    void viewKeepsATableWhoseScanOpensLate() throws IOException {
        startCluster(1, 1);
        insertKeys(1, 2);
        try (Transaction reader = cluster.begin();
                ReadView view = reader.openView()) {
            long tableId = view.getTable(TABLE).id();
            commit(transaction -> transaction.truncateTable(TABLE));
            InProcessCluster.waitUntil(() -> isPinned(tableId));
            runRounds(4);

            assertThat(readKeys(view)).containsExactly(1L, 2L);
        }
        runRoundsUntil(() -> cluster.listBlocks(1).isEmpty());
    }

    @Test
    void viewsSharePinsThatCoverTheOldestAndLastUntilAllClose() throws IOException {
        startCluster(1, 1);
        insertKeys(1, 2);
        try (Transaction reader = cluster.begin()) {
            try (ReadView oldest = reader.openView()) {
                oldest.getTable(TABLE);
                commit(transaction -> transaction.truncateTable(TABLE));
                insertKeys(3, 4);
                long firstLogIndex = cluster.catalog.read().getLogIndex();
                List<ReadView> views =
                        Stream.generate(reader::openView).limit(200).toList();
                views.forEach(view -> view.getTable(TABLE));
                // Pins are requested in order of age, so this view's pin follows those of the others.
                commit(transaction ->
                        transaction.createTable("marker", getTable().schema()));
                try (ReadView marker = reader.openView()) {
                    long markerId = marker.getTable("marker").id();
                    InProcessCluster.waitUntil(
                            () -> isPinned(markerId) && isPinned(getTable().id()));
                }
                assertThat(cluster.catalog.read().getLogIndex() - firstLogIndex).isLessThan(30);

                views.forEach(ReadView::close);
                InProcessCluster.waitUntil(
                        () -> cluster.catalog.read().getOpenTransactions().size() == 1);
                runRounds(4);
                assertThat(readKeys(oldest)).containsExactly(1L, 2L);
            }
            runRoundsUntil(() -> cluster.listBlocks(1).size() == 1);
        }
    }

    @Test
    void readerDoesNotRetainBlocksThatAreWrittenAfterItsPin() throws IOException {
        startCluster(1, 1);
        BlockId visibleId = insertKeys(1, 2);
        cluster.catalog.execute(CatalogCommands.pinTables(
                cluster.catalog.read(), List.of(getTable().id())));
        BlockId laterId = insertKeys(3, 4);
        commit(transaction -> transaction.truncateTable(TABLE));

        runRounds(4);

        assertThat(getReplicas(laterId)).isEmpty();
        assertThat(cluster.listBlocks(1)).contains(visibleId);
    }

    private boolean isPinned(long tableId) {
        return cluster.catalog.read().getOpenTransactions().stream()
                .anyMatch(open -> open.pinnedTableIds().contains(tableId));
    }

    @Test
    void runningSearchKeepsBlocksOfDroppedTable() throws IOException {
        startCluster(1, 1);
        BlockId blockId = insertKeys(1, 2);
        long searchId = new CatalogFixture(cluster.catalog).submitSearch(UserIdentity.FIRST_ADMINISTRATOR, TABLE);
        commit(transaction -> transaction.dropTable(TABLE));

        runRounds(4);
        assertThat(cluster.listBlocks(1)).containsExactly(blockId);

        cluster.catalog.execute(CatalogCommands.cancelSearch(UserIdentity.FIRST_ADMINISTRATOR, searchId));
        runRoundsUntil(() -> cluster.listBlocks(1).isEmpty());
    }

    @Test
    void abortsTransactionOnlyAfterUninterruptedOutageOfItsCoordinator() throws IOException {
        startCluster(0, 1);
        cluster.catalog.execute(CatalogCommands.beginTransaction());
        Iterator<CoordinatorRow.Role> roles = List.of(
                        CoordinatorRow.Role.UNREACHABLE,
                        CoordinatorRow.Role.FOLLOWER,
                        CoordinatorRow.Role.UNREACHABLE,
                        CoordinatorRow.Role.UNREACHABLE)
                .iterator();
        var orphans = new OrphanedTransactions(
                context,
                () -> List.of(new CoordinatorRow(0, cluster.getCoordinatorAddress(), false, roles.next(), 0, 0)),
                1);
        while (roles.hasNext()) {
            assertThat(cluster.catalog.read().getOpenTransactions()).hasSize(1);
            orphans.runRound();
            advanceClock(OrphanedTransactions.GRACE_PERIOD);
        }
        assertThat(cluster.catalog.read().getOpenTransactions()).isEmpty();
    }
}
