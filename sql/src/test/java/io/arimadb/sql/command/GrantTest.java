package io.arimadb.sql.command;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.coordinator.Coordinator;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.KeyEncoder;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import io.arimadb.storage.RowBatch;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

class GrantTest extends SqlTestBase {
    private static final String INSERT = "INSERT INTO t VALUES (2, 2)";
    private static final String DELETE = "DELETE FROM t WHERE ts = 1";
    private static final String DENIED = "42501";

    private Connection loader;

    @BeforeEach
    void createTableAndUser() throws SQLException {
        execute("CREATE USER grant_loader PASSWORD 'password'");
        execute("CREATE TABLE t (ts bigint, v float8); INSERT INTO t VALUES (1, 1)");
        connectLoader();
    }

    private void connectLoader() throws SQLException {
        loader = EmbeddedCluster.connect(
                EmbeddedCluster.getShared().getPort(), Map.of("user", "grant_loader", "password", "password"));
    }

    @AfterEach
    void dropUser() throws SQLException {
        loader.close();
        execute("DROP USER grant_loader");
    }

    /** The DELETE writes the other row of its time again. */
    @Test
    void deleteByValueNeedsOnlyDeleteAndUpdateNeedsInsertToo() throws SQLException {
        execute("INSERT INTO t VALUES (1, 2); GRANT DELETE ON t TO grant_loader");

        assertThat(execute(loader, "DELETE FROM t WHERE v = 1")).isOne();
        assertSqlError(DENIED, () -> execute(loader, "UPDATE t SET v = 3"));
        execute("GRANT INSERT ON t TO grant_loader");
        assertThat(execute(loader, "UPDATE t SET v = v + 1")).isOne();
        execute("REVOKE DELETE ON t FROM grant_loader");
        assertSqlError(DENIED, () -> execute(loader, "UPDATE t SET v = 4"));
        assertThat(queryRows("TABLE t")).containsExactly("1|3");
    }

    @ParameterizedTest
    @CsvSource({"INSERT, grant_loader", "DELETE, grant_loader", "TRUNCATE, grant_loader", "INSERT, PUBLIC"})
    void grantAllowsOnlyItsOwnStatementUntilRevoked(String privilege, String grantee) throws SQLException {
        List<String> statements = List.of(
                INSERT,
                DELETE,
                "TRUNCATE t",
                "DROP TABLE t",
                "GRANT ALL ON t TO PUBLIC",
                "REVOKE INSERT ON t FROM PUBLIC");
        execute("GRANT %s ON TABLE public.t TO %s".formatted(privilege, grantee));
        for (String statement : statements) {
            if (statement.startsWith(privilege)) {
                assertThat(execute(loader, statement)).isEqualTo(privilege.equals("TRUNCATE") ? 0 : 1);
            } else {
                assertSqlError(DENIED, () -> execute(loader, statement));
            }
        }
        execute("REVOKE %s ON t FROM %s".formatted(privilege, grantee));
        statements.forEach(statement -> assertSqlError(DENIED, () -> execute(loader, statement)));
    }

    @Test
    void copyNeedsInsertWhichDoesNotCoverLaterStatementsOfItsTransaction() throws Exception {
        var copies = loader.unwrap(PGConnection.class).getCopyAPI();
        assertSqlError(DENIED, () -> copies.copyIn("COPY t FROM STDIN", new StringReader("2\t2\n")))
                .hasMessageContaining("lacks the INSERT privilege");
        execute("GRANT SELECT, INSERT ON ALL TABLES IN SCHEMA public TO grant_loader");
        loader.setAutoCommit(false);
        assertThat(copies.copyIn("COPY t FROM STDIN", new StringReader("2\t2\n")))
                .isEqualTo(1);
        assertSqlError(DENIED, () -> execute(loader, DELETE));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"INSERT;" + INSERT, "DELETE;" + DELETE})
    void revocationRefusesTheCommitOfAnEarlierWrite(String privilege, String statement) throws SQLException {
        execute("GRANT ALL PRIVILEGES ON t TO grant_loader");
        loader.setAutoCommit(false);
        execute(loader, statement);
        execute("REVOKE %s ON t FROM grant_loader".formatted(privilege));
        assertSqlError(DENIED, loader::commit);
        assertThat(queryRows("SELECT ts FROM t")).containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "INSERT INTO u VALUES (2, 2, 2)                                   | 3",
                "UPDATE u SET v = 7                                               | 7",
                "INSERT INTO u VALUES (1, 1, 0) ON CONFLICT (meter, ts) DO UPDATE SET v = 9 | 9",
                "DELETE FROM u WHERE v = 1                                        | 0"
            })
    void repeatableReadSeesALaterGrantButNoLaterRows(String statement, int expectedSum) throws SQLException {
        String sum = "SELECT coalesce(sum(v), 0) FROM u";
        execute(
                "CREATE TABLE u (meter int, ts bigint, v int, PRIMARY KEY (meter, ts)); INSERT INTO u VALUES (1, 1, 1)");
        execute(loader, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE u");
        execute("GRANT INSERT, DELETE ON u TO grant_loader; INSERT INTO u VALUES (1, 1000000, 100)");

        assertThat(execute(loader, statement)).isOne();
        assertThat(queryRows(loader, sum)).containsExactly(Integer.toString(expectedSum));
        execute(loader, "COMMIT");
        assertThat(queryRows(sum)).containsExactly(Integer.toString(expectedSum + 100));
    }

    /** New series are committed at once, whatever becomes of the transaction. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "GRANT INSERT ON u TO grant_loader | BEGIN; INSERT INTO u VALUES (1, 2) | REVOKE ALL ON u FROM grant_loader",
                "GRANT INSERT ON u TO grant_loader | BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE u | REVOKE ALL ON u FROM grant_loader",
                "ALTER USER grant_loader SUPERUSER | BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE u | ALTER USER grant_loader NOSUPERUSER"
            })
    void revocationRefusesTheNextWriteOfAnOpenTransaction(String grant, String firstStatements, String revocation)
            throws SQLException {
        execute("CREATE TABLE u (meter int, ts bigint, PRIMARY KEY (meter, ts)); INSERT INTO u VALUES (1, 1)");
        execute(grant);
        execute(loader, firstStatements + "; SAVEPOINT s");
        execute(revocation);

        for (String statement : List.of("INSERT INTO u VALUES (2, 1)", "INSERT INTO u VALUES (1, 3)", "DROP TABLE u")) {
            assertSqlError(DENIED, () -> execute(loader, statement));
            execute(loader, "ROLLBACK TO s");
        }
        assertThat(countSeries("u")).isOne();
    }

    /** The encoder stands for a statement that was checked before the REVOKE, and is still running. */
    @Test
    void revocationRefusesTheSeriesOfARunningStatement() throws SQLException {
        execute("CREATE TABLE u (meter bigint, ts bigint, PRIMARY KEY (meter, ts)); GRANT INSERT ON u TO grant_loader");
        Coordinator coordinator = EmbeddedCluster.getShared().getCoordinator();
        UserIdentity user = coordinator
                .getCatalog()
                .read()
                .findUser("grant_loader")
                .orElseThrow()
                .identity();
        try (Transaction transaction = coordinator.getTables().begin(user)) {
            KeyEncoder encoder = transaction.createKeyEncoder("u");
            execute("REVOKE INSERT ON u FROM grant_loader");

            assertSqlError(DENIED, () -> encoder.findOrdinals(RowBatch.ofLongs(new long[] {7})));
        }
        assertThat(countSeries("u")).isZero();
    }

    private static int countSeries(String tableName) {
        return EmbeddedCluster.getShared()
                .getCoordinator()
                .getCatalog()
                .read()
                .getTable(tableName)
                .series()
                .size();
    }

    @Test
    void grantIsTransactionalAndKeepsTheTableVersion() throws SQLException {
        String versionQuery = "SELECT version FROM arimadb_tables WHERE table_name = 't'";
        List<String> version = queryRows(versionQuery);
        execute("BEGIN; GRANT INSERT ON t TO grant_loader");
        assertSqlError(DENIED, () -> execute(loader, INSERT));
        execute("ROLLBACK");
        assertSqlError(DENIED, () -> execute(loader, INSERT));
        execute("BEGIN; CREATE TABLE u (ts bigint); GRANT INSERT ON t, u TO grant_loader; COMMIT");
        assertThat(queryRows(versionQuery)).isEqualTo(version);
        assertThat(execute(loader, "INSERT INTO u VALUES (1)")).isEqualTo(1);
    }

    @Test
    void systemCatalogsShowPrivileges() throws SQLException {
        execute("GRANT INSERT ON t TO grant_loader, arimadb; GRANT TRUNCATE ON t TO PUBLIC");
        assertThat(queryRows("SELECT relacl FROM pg_class WHERE relname = 't'"))
                .containsExactly("{arimadb=ardD/arimadb,=rD/arimadb,grant_loader=a/arimadb}");
        assertThat(queryRows("""
                        SELECT grantee, privilege_type FROM information_schema.table_privileges
                        WHERE table_name = 't' AND is_grantable = 'NO'""")).containsExactlyInAnyOrder("PUBLIC|SELECT", "PUBLIC|TRUNCATE", "grant_loader|INSERT");
        assertThat(queryRows(loader, """
                        SELECT has_table_privilege('t', 'insert'), has_table_privilege('t', 'DELETE'),
                            has_table_privilege('t', 'DELETE, TRUNCATE'), has_table_privilege('t', 'INSERT WITH GRANT OPTION'),
                            has_table_privilege('arimadb', 't', 'DELETE'), has_table_privilege('public', 't', 'INSERT')""")).containsExactly("t|f|t|f|t|f");
        assertThat(queryRows("""
                        SELECT usename, relname FROM pg_user, pg_class AS c
                        WHERE usename = 'grant_loader' AND has_table_privilege(usename, c.oid, 'INSERT')""")).containsExactly("grant_loader|t");
        for (String arguments : List.of("'t', 'INSRT'", "'grant_missing', 'INSERT'", "'grant_nobody', 't', 'INSERT'")) {
            assertThatThrownBy(() -> queryRows("SELECT has_table_privilege(" + arguments + ")"))
                    .hasMessageFindingMatch("unrecognized privilege|does not exist");
        }
    }

    @Test
    void privilegesEndWithTheirTableOrUser() throws SQLException {
        execute("GRANT INSERT ON t TO grant_loader");
        execute("DROP TABLE t; CREATE TABLE t (ts bigint, v float8)");
        assertSqlError(DENIED, () -> execute(loader, INSERT));
        execute("GRANT INSERT ON t TO grant_loader");
        execute("DROP USER grant_loader");
        execute("CREATE USER grant_loader PASSWORD 'password'");
        loader.close();
        connectLoader();
        assertSqlError(DENIED, () -> execute(loader, INSERT));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "GRANT INSERT ON t TO grant_nobody; 42704",
                "REVOKE INSERT ON t FROM grant_nobody; 42704",
                "GRANT INSERT ON grant_missing TO grant_loader; 42P01",
                "GRANT UPDATE ON t TO grant_loader; 0A000",
                "GRANT INSERT (v) ON t TO grant_loader; 0A000",
                "GRANT INSERT ON t TO grant_loader WITH GRANT OPTION; 0A000",
                "GRANT ALL ON SCHEMA public TO grant_loader; 0A000",
                "GRANT arimadb TO grant_loader; 0A000",
                "REVOKE SELECT ON t FROM grant_loader; 0A000",
                "GRANT INSERT ON t FROM grant_loader; 42601"
            })
    void invalidStatementIsRefused(String statement, String sqlState) {
        assertSqlError(sqlState, () -> execute(statement));
    }
}
