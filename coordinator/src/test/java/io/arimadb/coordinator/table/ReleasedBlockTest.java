package io.arimadb.coordinator.table;

import static io.arimadb.coordinator.catalog.CatalogFixture.assertRefused;

import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.proto.ListBlocksRequest;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Garbage collection has deleted a block of a snapshot whose coordinator could not pin it in time. */
class ReleasedBlockTest {
    @Test
    void readAndDeletionCountFailAsASerializationFailure(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            String tableName = TestTables.createTable(cluster, TestTables.createRows(LongStream.range(0, 1000), 1));
            CatalogState state = cluster.catalog.read();
            TableSnapshot table = state.getTable(tableName);
            TestTables.runTransaction(cluster, transaction -> transaction.truncateTable(tableName));
            InProcessCluster.waitUntil(
                    () -> !cluster.catalog.read().getReleasableBlocks().isEmpty());
            cluster.catalog.execute(
                    CatalogCommands.releaseBlocks(List.copyOf(table.blocksById().keySet())));
            var stub = cluster.client.getStub(1);
            stub.deleteBlocks(stub.listBlocks(ListBlocksRequest.getDefaultInstance()));

            TableReader reader = new TableReader(
                    table,
                    KeyRangeSet.of(new KeyRange(0, 99)),
                    cluster.client,
                    state::getReplicas,
                    cluster.catalog::read);

            assertRefused(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "snapshot",
                    () -> TableAggregator.aggregateRows(reader, reader.listBlocks(), List.of(), List.of()));
            assertRefused(ErrorCode.SERIALIZATION_FAILURE, "snapshot", () -> DeletionCounter.countRows(reader));
        }
    }
}
