package io.arimadb.coordinator.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.User;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteBufferTest {
    private static final int ROW_COUNT = 1_000_000;

    @Test
    void shortMemorySplitsWritesAndShrinksScans(@TempDir Path directory) throws IOException {
        RowBatch.Builder rows = RowBatch.builder(List.of(ColumnType.BIGINT));
        for (int key = ROW_COUNT - 1; key >= 0; key--) {
            rows.appendLong(0, key);
            rows.endRow();
        }
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            long heldBytes = cluster.budget.getMaxShareBytes() - (12 << 20);
            try (var _ = cluster.budget.reserveBytes(
                            User.FIRST_ADMINISTRATOR, "a test", heldBytes, InProcessCluster.TIMEOUT);
                    Transaction transaction = cluster.begin()) {
                transaction.createTable("t", TableSchema.of(List.of(new Column("ts", ColumnType.BIGINT)), null));
                transaction.append("t", rows.build());
                try (ReadView view = transaction.openView();
                        RowCursor scan = view.scanRows(new ScanRequest(
                                "t", List.of(0), KeyRange.ALL, ScanRequest.RowOrder.ASCENDING, ScanRequest.NO_LIMIT))) {
                    assertThat(view.getTable("t").blockCount()).isBetween(2, 4);
                    long nextKey = 0;
                    for (RowBatch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
                        assertThat(batch.getLong(0, 0)).isEqualTo(nextKey);
                        nextKey += batch.getRowCount();
                    }
                    assertThat(nextKey).isEqualTo(ROW_COUNT);
                }
            }
            InProcessCluster.waitUntil(() -> cluster.budget.getReservedBytes() == 0);
        }
    }
}
