package io.arimadb.sql.command;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** UPDATEs that are large enough for the workers to write their rows. Each of four blocks has 25 meters with 120 wide rows. */
class LargeUpdateTest extends SqlTestBase {
    private static final String SUMMARY = "SELECT n, count(*), count(DISTINCT note) FROM t GROUP BY n ORDER BY n";

    @ParameterizedTest
    @ValueSource(strings = {", PRIMARY KEY (meter, ts)", ""})
    void workersWriteABlockForEachBlockThatTheyRead(String primaryKey) throws SQLException {
        // No compaction changes the blocks of an uncommitted table.
        execute("BEGIN");
        createTable(primaryKey);
        long blockCount = countBlocks();

        assertThat(execute("UPDATE t SET n = n + 1 WHERE ts % 10 > 0")).isEqualTo(10_800);

        assertThat(countBlocks() - blockCount).isEqualTo(4);
        execute("COMMIT");
        assertThat(queryRows(SUMMARY)).containsExactly("1|1200|1200", "2|10800|10800");
    }

    @Test
    void keepsTheOtherRowsOfATime() throws SQLException {
        createTable("");

        assertThat(execute("UPDATE t SET n = n + 1 WHERE meter > 0")).isEqualTo(11_880);

        assertThat(queryRows(SUMMARY)).containsExactly("1|120|120", "2|11880|11880");
    }

    /** Without a primary key, each time has as many selections as rows, but only of half of them. */
    @ParameterizedTest
    @ValueSource(strings = {", PRIMARY KEY (meter, ts)", ""})
    void changesARowOnceThatAJoinSelectsTwice(String primaryKey) throws SQLException {
        createTable(primaryKey);
        execute("CREATE TEMP TABLE meters AS SELECT i / 2 AS id FROM generate_series(0, 99) i");

        assertThat(execute("UPDATE t SET n = n + 1 FROM meters WHERE id = meter"))
                .isEqualTo(6000);

        assertThat(queryRows(SUMMARY)).containsExactly("1|6000|6000", "2|6000|6000");
    }

    @Test
    void updatesALookupTable() throws SQLException {
        execute("SET min_fragment_rows = 0; CREATE TABLE t (meter text PRIMARY KEY, n float8, note text)");
        execute("INSERT INTO t SELECT 'm' || i, 1, repeat('n', 1000) || i FROM generate_series(1, 12000) i");

        assertThat(execute("UPDATE t SET n = 2 WHERE meter <> 'm7'")).isEqualTo(11_999);

        assertThat(queryRows(SUMMARY)).containsExactly("1|1|1", "2|11999|11999");
    }

    @Test
    void conflictsOnlyWithAChangeOfItsRows() throws SQLException {
        createTable(", PRIMARY KEY (meter, ts)");
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute("BEGIN; UPDATE t SET n = 2");
            execute(other, "INSERT INTO t VALUES (5, 120, 1, 'later')");
            execute("COMMIT; BEGIN; UPDATE t SET n = 3");
            execute(other, "DELETE FROM t WHERE meter = 5 AND ts = 7");
            assertSqlError("40001", () -> execute("COMMIT"));
        }

        assertThat(queryRows(SUMMARY)).containsExactly("1|1|1", "2|11999|11999");
    }

    private void createTable(String primaryKey) throws SQLException {
        execute("SET min_fragment_rows = 0");
        execute("CREATE TABLE t (meter int, ts bigint, n int, note text%s) WITH (time_column = 'ts')"
                .formatted(primaryKey));
        for (int firstRow = 0; firstRow < 12_000; firstRow += 3000) {
            execute("INSERT INTO t SELECT i / 120, i %% 120, 1, repeat('n', 1000) || i FROM generate_series(%d, %d) i"
                    .formatted(firstRow, firstRow + 2999));
            // A read ends the block of an open transaction.
            execute("SELECT count(*) FROM t");
        }
    }

    private long countBlocks() throws SQLException {
        return Long.parseLong(queryRows("SELECT block_count FROM arimadb_tables WHERE table_name = 't'")
                .getFirst());
    }
}
