package io.arimadb.coordinator.table;

import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeResolution;
import java.util.List;

/** Writes tables {@code (ts bigint, meter bigint, value double precision, PRIMARY KEY (meter, ts))}. */
public final class KeyedTables {
    public static final TableSchema SCHEMA = new TableSchema(
            List.of(
                    new Column("ts", ColumnType.BIGINT),
                    new Column("meter", ColumnType.BIGINT),
                    new Column("value", ColumnType.DOUBLE_PRECISION)),
            0,
            new PrimaryKey(1, TimeResolution.SECOND));

    private KeyedTables() {}

    /** Commits two rows for each meter from {@code firstMeter} to before {@code endMeter}, and creates the table if {@code firstMeter} is 0. */
    public static void appendMeters(InProcessCluster cluster, String tableName, int firstMeter, int endMeter) {
        RowBatch.Builder rows = RowBatch.builder(SCHEMA.getColumnTypes());
        for (long index = 2L * firstMeter; index < 2L * endMeter; index++) {
            rows.appendLong(0, index % 2);
            rows.appendLong(1, index / 2);
            rows.appendDouble(2, Math.sin((double) index));
            rows.endRow();
        }
        TestTables.runTransaction(cluster, transaction -> {
            if (firstMeter == 0) {
                transaction.createTable(tableName, SCHEMA);
            }
            transaction.append(tableName, rows.build());
        });
    }
}
