package io.arimadb.sql.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuccessorTableTest extends SqlTestBase {
    private static final String COLUMNS = "meter text, ts timestamp, v float8";
    private static final Column NOTE = new Column("note", ColumnType.TEXT);

    @ParameterizedTest
    @ValueSource(strings = {"", ", PRIMARY KEY (meter, ts)"})
    void copiesTheChangesThatWereCommittedDuringTheCopy(String key) throws SQLException {
        createTable(key);
        checkCatchUp(
                "INSERT INTO t VALUES ('new', '2024-01-02', -1), ('m1', '2030-01-01', -2)",
                "UPDATE t SET v = -v WHERE meter = 'm2' AND ts < '2024-01-05'",
                "UPDATE t SET ts = '2020-01-01' WHERE v = 40",
                "DELETE FROM t WHERE ts = '2024-01-20'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", PRIMARY KEY (meter, ts)"})
    void copiesATruncation(String key) throws SQLException {
        createTable(key);
        checkCatchUp("TRUNCATE t", "INSERT INTO t VALUES ('new', '2024-01-02', -1)");
    }

    @Test
    void copiesNoOtherSeriesForTheUpdateOfOneRow() throws SQLException {
        createTable(", PRIMARY KEY (meter, ts)");
        try (Transaction transaction = beginTransaction()) {
            SuccessorTable successor = copyTable(transaction, NOTE);
            execute("UPDATE t SET v = -1 WHERE meter = 'm1' AND ts = '2024-01-02'");

            successor.catchUpAndReplace();

            try (ReadView view = transaction.openView()) {
                assertThat(view.getCatalogState().getTable("t").sumStoredRows()).isEqualTo(91);
            }
            transaction.commit();
        }

        assertThat(queryRows("SELECT count(*), min(v) FROM t")).containsExactly("90|-1");
    }

    @Test
    void copiesOnlyTheNewTimeOfManySeries() throws SQLException {
        execute("CREATE TABLE t (" + COLUMNS + ", PRIMARY KEY (meter, ts))");
        String insert =
                "INSERT INTO t SELECT 'm' || i, timestamp '2024-01-01 00:%s', i FROM generate_series(1, 3000) i";
        execute(insert.formatted("00"));

        checkCatchUp(insert.formatted("30"));

        try (Transaction transaction = beginTransaction();
                ReadView view = transaction.openView()) {
            assertThat(view.getCatalogState().getTable("t").sumStoredRows()).isEqualTo(6000);
        }
    }

    @Test
    void refusesToCopyManyRowsAgain() throws SQLException {
        createTable("");
        try (Transaction transaction = beginTransaction()) {
            SuccessorTable successor = copyTable(transaction, NOTE);
            execute(
                    "INSERT INTO t (ts) SELECT timestamp '2025-01-01' + i * interval '1 s' FROM generate_series(0, 1 << 18) i");

            assertThatThrownBy(successor::catchUpAndReplace).hasMessageContaining("a concurrent transaction wrote");
        }
    }

    @Test
    void refusesAnotherTableOfTheSameName() throws SQLException {
        createTable("");
        try (Transaction transaction = beginTransaction()) {
            SuccessorTable successor = copyTable(transaction, NOTE);
            execute("DROP TABLE t");
            createTable("");

            assertThatThrownBy(successor::catchUpAndReplace).hasMessageContaining("dropped or altered");
        }
    }

    @Test
    void laterRowsGetNoNullInARequiredColumn() throws SQLException {
        execute("CREATE TABLE t (" + COLUMNS + ")");
        try (Transaction transaction = beginTransaction()) {
            Column required = new Column("note", ColumnType.TEXT, /* notNull= */ true, /* declaredNumeric= */ false);

            assertThat(copyTable(transaction, required).canCatchUp()).isFalse();
        }
    }

    private void createTable(String key) throws SQLException {
        execute("CREATE TABLE t (" + COLUMNS + key + ")");
        execute(
                "INSERT INTO t SELECT 'm' || i % 3, timestamp '2024-01-01' + i / 3 * interval '1 day', i FROM generate_series(0, 89) i");
    }

    private void checkCatchUp(String... changes) throws SQLException {
        List<String> expectedRows;
        try (Transaction transaction = beginTransaction()) {
            SuccessorTable successor = copyTable(transaction, NOTE);
            for (String change : changes) {
                execute(change);
            }
            expectedRows = queryRows("SELECT *, NULL FROM t ORDER BY ts, meter");

            assertThat(successor.canCatchUp()).isTrue();
            successor.catchUpAndReplace();
            transaction.commit();
        }

        assertThat(queryRows("SELECT * FROM t ORDER BY ts, meter")).isEqualTo(expectedRows);
    }

    private static Transaction beginTransaction() {
        return EmbeddedCluster.getShared().getCoordinator().getTables().begin(UserIdentity.FIRST_ADMINISTRATOR);
    }

    private static SuccessorTable copyTable(Transaction transaction, Column addedColumn) {
        try (ReadView view = transaction.openView()) {
            TableSnapshot table = view.getCatalogState().getTable("t");
            TableSchema schema = table.schema().plusColumns(List.of(addedColumn));
            transaction.createTable("u", schema);
            SuccessorTable successor = new SuccessorTable(transaction, table, "u", schema);
            successor.copySeries(view.getSeries("t"));
            try (RowCursor cursor = view.scanRows(new ScanRequest(
                    "t",
                    table.schema().listColumnIndexes(),
                    KeyRange.ALL,
                    ScanRequest.RowOrder.UNORDERED,
                    ScanRequest.NO_LIMIT))) {
                for (RowBatch rows = cursor.readBatch(); rows != null; rows = cursor.readBatch()) {
                    RowBatch.Builder nulls = RowBatch.builder(List.of(addedColumn.type()));
                    for (int row = 0; row < rows.getRowCount(); row++) {
                        nulls.appendNull(0);
                        nulls.endRow();
                    }
                    transaction.append("u", rows.appendColumns(nulls.build()));
                }
            }
            return successor;
        }
    }
}
