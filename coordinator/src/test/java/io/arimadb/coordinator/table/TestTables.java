package io.arimadb.coordinator.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.rpc.block.GeneratedSchemas;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Writes and reads tables {@code (ts bigint, value double precision)}. */
final class TestTables {
    record Row(long key, double value) {}

    private TestTables() {}

    static RowBatch createRows(LongStream keys, double value) {
        RowBatch.Builder rows = RowBatch.builder(GeneratedSchemas.SINGLE_SERIES.getColumnTypes());
        keys.forEach(key -> {
            rows.appendLong(0, key);
            rows.appendDouble(1, value);
            rows.endRow();
        });
        return rows.build();
    }

    /** Creates a table with one commit for each batch, and returns its unique name. */
    static String createTable(InProcessCluster cluster, RowBatch... batches) {
        String tableName = "t" + cluster.catalog.read().getLogIndex();
        runTransaction(cluster, transaction -> transaction.createTable(tableName, GeneratedSchemas.SINGLE_SERIES));
        for (RowBatch rows : batches) {
            runTransaction(cluster, transaction -> transaction.append(tableName, rows));
        }
        return tableName;
    }

    static void runTransaction(InProcessCluster cluster, Consumer<Transaction> statements) {
        try (Transaction transaction = cluster.begin()) {
            statements.accept(transaction);
            transaction.commit();
        }
    }

    static List<Row> readRows(InProcessCluster cluster, String tableName) {
        try (Transaction transaction = cluster.begin()) {
            return readRows(transaction, tableName);
        }
    }

    static List<Row> readRows(Transaction transaction, String tableName) {
        try (ReadView view = transaction.openView()) {
            return readRows(view, tableName, KeyRange.ALL, ScanRequest.RowOrder.ASCENDING, ScanRequest.NO_LIMIT);
        }
    }

    static List<Row> readRows(ReadView view, String tableName, KeyRange range, ScanRequest.RowOrder order, long limit) {
        List<Row> rows = new ArrayList<>();
        try (RowCursor cursor = view.scanRows(new ScanRequest(tableName, List.of(1, 0), range, order, limit))) {
            for (RowBatch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
                for (int index = 0; index < batch.getRowCount(); index++) {
                    rows.add(new Row(batch.getLong(1, index), batch.getDouble(0, index)));
                }
            }
        }
        return rows;
    }

    static Aggregates aggregateRows(InProcessCluster cluster, String tableName, KeyRange range) {
        try (Transaction transaction = cluster.begin();
                ReadView view = transaction.openView()) {
            return view.aggregateRows(tableName, range, List.of(0, 1));
        }
    }

    static Set<BlockId> getBlockIds(InProcessCluster cluster, String tableName) {
        return cluster.catalog.read().getTable(tableName).blocksById().keySet();
    }

    static void assertReplicated(InProcessCluster cluster, String tableName) {
        CatalogState state = cluster.catalog.read();
        assertThat(getBlockIds(cluster, tableName))
                .isNotEmpty()
                .allSatisfy(blockId -> assertThat(state.getReplicas(blockId))
                        .hasSize(state.getReplicationFactor())
                        .doesNotHaveDuplicates()
                        .allMatch(workerId -> cluster.listBlocks(workerId).contains(blockId)));
    }

    static void assertFailure(ErrorCode expectedCode, Runnable action) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        ArimadbException.class,
                        e -> assertThat(e.getCode()).as(e.getMessage()).isEqualTo(expectedCode));
    }
}
