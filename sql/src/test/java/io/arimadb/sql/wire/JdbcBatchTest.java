package io.arimadb.sql.wire;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JdbcBatchTest extends SqlTestBase {
    private static final int ROW_COUNT = 3000;
    private static final OffsetDateTime START = OffsetDateTime.parse("1969-12-01T00:00:00.000001Z");

    /** A prepare threshold of -1 makes the driver use binary formats, and 0 makes it read text. */
    @ParameterizedTest
    @CsvSource({"false, 0", "false, -1", "true, 5"})
    void roundTripsBatchesExactly(String reWriteBatchedInserts, String prepareThreshold) throws SQLException {
        execute(
                "CREATE TABLE t (a timestamptz, b timestamp, c date, d int, e bigint, f real, g float8, h boolean, i text)");
        Map<String, String> properties =
                Map.of("reWriteBatchedInserts", reWriteBatchedInserts, "prepareThreshold", prepareThreshold);
        try (Connection client =
                        EmbeddedCluster.connect(EmbeddedCluster.getShared().getPort(), properties);
                var insert = client.prepareStatement("INSERT INTO t VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)");
                var select = client.prepareStatement("SELECT * FROM t ORDER BY a")) {
            client.setAutoCommit(false);
            for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
                List<Object> row = createRow(rowIndex);
                for (int index = 0; index < row.size(); index++) {
                    insert.setObject(index + 1, row.get(index));
                }
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).hasSize(ROW_COUNT);
            client.commit();

            select.setFetchSize(700);
            assertRows(select.executeQuery());
        }
    }

    @Test
    void commitsNothingOfAFailedBatch() throws SQLException {
        execute("CREATE TABLE t (ts smallint)");
        try (var insert = connection.prepareStatement("INSERT INTO t VALUES (?)")) {
            for (int key : List.of(1, 100_000, 2)) {
                insert.setBigDecimal(1, BigDecimal.valueOf(key));
                insert.addBatch();
            }
            assertSqlError("22003", insert::executeBatch);
        }
        assertThat(queryRows("TABLE t")).isEmpty();
    }

    private static void assertRows(ResultSet result) throws SQLException {
        for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
            assertThat(result.next()).isTrue();
            List<Object> row = createRow(rowIndex);
            for (int index = 0; index < row.size(); index++) {
                Object actual = result.getObject(index + 1, row.get(index).getClass());
                assertThat(actual).isEqualTo(row.get(index));
            }
        }
        assertThat(result.next()).isFalse();
    }

    private static List<Object> createRow(int rowIndex) {
        SplittableRandom random = new SplittableRandom(rowIndex);
        OffsetDateTime time = START.plusHours(rowIndex);
        return List.of(
                time,
                time.toLocalDateTime(),
                time.toLocalDate(),
                random.nextInt(),
                random.nextLong(),
                Float.intBitsToFloat(random.nextInt()),
                Double.longBitsToDouble(random.nextLong()),
                random.nextBoolean(),
                "é'\\" + rowIndex);
    }
}
