package io.arimadb.sql.command;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.backup.ClusterBackup;
import io.arimadb.coordinator.backup.ClusterRestore;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.rpc.proto.BackupBase;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import io.arimadb.storage.RowBatch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A table in which release 0.6.0 has committed a primary key twice stays usable, and can be repaired. */
@ParameterizedClass
@ValueSource(strings = {"ts", "meter, ts"})
class StoredDuplicateKeyTest extends SqlTestBase {
    private static final String SELECT_ROWS = "SELECT ts, n FROM t ORDER BY 1, 2";

    @Parameter
    String keyColumns;

    /** Time 5 has two different rows, and time 7 two equal ones. */
    @BeforeEach
    void createTable() throws SQLException {
        execute("CREATE TABLE t (meter bigint, ts bigint, n bigint, PRIMARY KEY (%s))".formatted(keyColumns));
        execute("INSERT INTO t VALUES (1, 1, 10), (1, 5, 50), (1, 7, 70), (1, 9, 90)");
        try (Transaction transaction = beginTransaction()) {
            transaction.append("t", RowBatch.ofLongs(new long[] {1, 1}, new long[] {5, 7}, new long[] {51, 70}));
            transaction.markKeysChecked("t");
            transaction.commit();
        }
    }

    @Test
    void restoreKeepsAllRowsAndTheKey() throws SQLException, IOException {
        var backup = new ByteArrayOutputStream();
        try (Transaction transaction = beginTransaction();
                ReadView view = transaction.openView()) {
            var _ = new ClusterBackup(
                            view, UserIdentity.FIRST_ADMINISTRATOR, List.of("t"), BackupBase.getDefaultInstance())
                    .writeBackup(backup);
        }
        execute("DROP TABLE t");
        try (Transaction transaction = beginTransaction()) {
            var _ = new ClusterRestore(new ByteArrayInputStream(backup.toByteArray()), transaction)
                    .restoreTables(_ -> {});
        }

        assertThat(queryRows(SELECT_ROWS)).containsExactly("1|10", "5|50", "5|51", "7|70", "7|70", "9|90");
        assertSqlError("23505", () -> execute("INSERT INTO t VALUES (1, 9, 0)"));
    }

    @Test
    void deleteRemovesExactlyTheSelectedRows() throws SQLException {
        assertThat(execute("DELETE FROM t WHERE n IN (10, 51)")).isEqualTo(2);
        assertThat(queryRows(SELECT_ROWS)).containsExactly("5|50", "7|70", "7|70", "9|90");

        assertThat(execute("DELETE FROM t WHERE ts = 7")).isEqualTo(2);
        assertThat(queryRows(SELECT_ROWS)).containsExactly("5|50", "9|90");
    }

    @Test
    void updateMustGiveItsRowAnUnusedKey() throws SQLException {
        assertSqlError("23505", () -> execute("UPDATE t SET n = 52 WHERE n = 51"));
        assertSqlError("23505", () -> execute("UPDATE t SET n = n + 1"));
        assertThat(execute("UPDATE t SET ts = 6 WHERE n = 51")).isEqualTo(1);

        assertThat(queryRows(SELECT_ROWS)).containsExactly("1|10", "5|50", "6|51", "7|70", "7|70", "9|90");
    }

    @Test
    void upsertOfWholeRowsLeavesOneRowForEachKey() throws SQLException {
        String conflictClause = " ON CONFLICT (%s) DO UPDATE SET ".formatted(keyColumns);
        assertSqlError("23505", () -> execute("INSERT INTO t VALUES (1, 5, 0)" + conflictClause + "n = t.n + 1"))
                .hasMessageContaining("has 2 rows with the primary key");

        assertThat(execute(
                        "INSERT INTO t SELECT DISTINCT ON (%1$s) * FROM t ORDER BY %1$s, n DESC".formatted(keyColumns)
                                + conflictClause
                                + (keyColumns.equals("ts") ? "meter = excluded.meter, " : "")
                                + "n = excluded.n"))
                .isEqualTo(4);
        assertThat(queryRows(SELECT_ROWS)).containsExactly("1|10", "5|51", "7|70", "9|90");
    }

    @Test
    void workersCheckOnlyTheInsertedKeys() throws SQLException {
        execute(
                "CREATE TABLE u (meter bigint, ts bigint, n bigint); INSERT INTO u VALUES (1, 2, 20), (1, 8, 80), (1, 9, 0)");
        execute("SET min_fragment_rows = 0");

        assertSqlError("23505", () -> execute("INSERT INTO t SELECT * FROM u")).hasMessageContaining("9)");
        assertThat(execute("INSERT INTO t SELECT * FROM u WHERE n > 0")).isEqualTo(2);
    }

    private static Transaction beginTransaction() {
        return EmbeddedCluster.getShared().getCoordinator().getTables().begin(UserIdentity.FIRST_ADMINISTRATOR);
    }
}
