package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.sql.EmbeddedCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The functions that stream the results of many series. */
class SeriesStreamTest extends KeyedTableTestBase {
    /** A task of short series also gets 30 with 400 gaps each, and one that exceeds a chunk. */
    @Test
    void gapsAndFillsOfSkewedSeriesAreCompleteAndInOrder() throws SQLException {
        execute("""
        INSERT INTO t SELECT lpad(m::text, 4, '0'), timestamp '2024-01-01' + (i + i / 3) * interval '1 hour', sin(i * i + m)
        FROM generate_series(1, 2000) a(m), generate_series(0, 1502) b(i)
        WHERE i < CASE WHEN m = 20 THEN 1503 WHEN m BETWEEN 5 AND 35 THEN 1002 WHEN m % 50 = 0 THEN 30 ELSE 3 END""");
        List<String> expectedRows = queryRows("""
        SELECT meter_id, ts - interval '1 hour' FROM (SELECT *, lag(ts) OVER (PARTITION BY meter_id ORDER BY ts) AS previous FROM t) s
        WHERE ts - previous > interval '1 hour' ORDER BY 1, 2""");
        execute("SELECT * FROM arima_fit_each('t', 'value', '(1,0,0)', 'models')");

        assertThat(queryRows("SELECT series_id, first_time FROM arima_gaps('t', 'value')"))
                .hasSize(30 * 333 + 500 + 40 * 9)
                .isEqualTo(expectedRows);
        assertThat(queryRows("SELECT series_id, time FROM arima_fill_each('models') WHERE error IS NULL ORDER BY 1, 2"))
                .isEqualTo(expectedRows);
    }

    /** The longer series exceeds a chunk. */
    @ParameterizedTest
    @CsvSource({"200", "1500"})
    void gapsWarnOfASeriesWithoutAnInterval(int rowCount) throws SQLException {
        insertSeries("gaps", 100, "i <> 50");
        String query = "SELECT * FROM arima_gaps('t', 'value')";
        assertThat(queryWarnings(query)).isEmpty();
        execute(
                "INSERT INTO t SELECT 'irregular', timestamp '2024-01-01' + i * i * interval '7 seconds', 1 FROM generate_series(1, %d) i"
                        .formatted(rowCount));

        assertThat(queryWarnings(query + " ORDER BY first_time"))
                .singleElement()
                .asString()
                .startsWith(
                        "1 of 2 series has no list of gaps, such as series irregular: the times have no regular interval");
        assertThat(queryRows(query)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {"integer | 2147483646 - i | i", "date | date '9999-12-30' - i | date '2024-01-01' + i"})
    void forecastBeyondTheLastTimeFailsOnlyItsSeries(String type, String lateTime, String time) throws SQLException {
        execute("DROP TABLE t; CREATE TABLE t (id int, ts %s, value float8, PRIMARY KEY (id, ts))".formatted(type));
        execute(
                "INSERT INTO t SELECT id, CASE id WHEN 1 THEN %s ELSE %s END, sin(i * i) FROM generate_series(1, 2) id, generate_series(0, 99) i"
                        .formatted(time, lateTime));
        execute("SELECT * FROM arima_fit_each('t', 'value', '(1,0,0)', 'models')");

        assertThat(
                        queryRows(
                                "SELECT series_id, count(time), count(error) FROM arima_forecast_each('models', 3) GROUP BY 1 ORDER BY 1"))
                .containsExactly("1|3|0", "2|0|1");
    }

    @Test
    void modelsAreRefusedIfTheirFirstColumnContradictsTheirIds() throws SQLException {
        insertSeries("a", 100, "true");
        execute("SELECT * FROM arima_fit_each('t', 'value', '(1,0,0)', 'models')");
        String copy =
                "DROP TABLE IF EXISTS u; CREATE TABLE u WITH (time_column = '') AS SELECT %s, model_state FROM models";
        String query = "SELECT series_id FROM arima_forecast_each('u', 1)";

        execute(copy.formatted("0 AS index, series_id"));
        assertSqlError("22023", () -> execute(query)).hasMessageContainingAll("\"index\"", "series_id");
        execute(copy.formatted("0 AS index, series_id AS meter_id"));
        assertSqlError("22023", () -> execute(query)).hasMessageContaining("meter_id is a");
        execute(copy.formatted("1 AS meter, 1.0::float8 AS series_id"));
        assertThat(queryRows(query)).containsExactly("1");
        execute(copy.formatted("series_id AS meter, series_id"));
        assertThat(queryRows(query)).containsExactly("a");
        execute(copy.formatted("'b'::text AS meter"));
        assertThat(queryRows(query)).containsExactly("b");
    }

    /** The LIMIT has DuckDB compute the same query. */
    @ParameterizedTest
    @CsvSource({"error IS NULL, 3", "error IS NOT NULL, 1", "step ISNULL, 1", "f.step IS NULL, 1"})
    void testOfNullSelectsTheSameRowsAsDuckDb(String condition, int expectedCount) throws SQLException {
        insertSeries("fitted", 100, "true");
        insertSeries("short", 1, "true");
        execute("SELECT * FROM arima_fit_each('t', 'value', '(1,0,0)', 'models')");
        String query =
                "SELECT series_id, forecast AS error, step FROM arima_forecast_each('models', 3) f WHERE " + condition;

        assertThat(queryRows(query)).hasSize(expectedCount).isEqualTo(queryRows(query + " LIMIT 9"));
    }

    /** Such a table is read in the order of its blocks. */
    @Test
    void tableOfManyBlocksGivesEachModelOnce() throws SQLException {
        execute("SELECT * FROM arima_generate('u', 3500, series_count => 70, ar => '{0.5}')");
        execute("SELECT * FROM arima_fit_each('u', 'value', '(1,0,0)', 'models')");
        String query =
                "SELECT series_id, forecast FROM arima_forecast_each('%s', 1, from_newest_rows => true) ORDER BY 1";
        try {
            execute("BEGIN; CREATE TABLE copied_models AS SELECT series_id, model_state FROM models WHERE false");
            for (int seriesId = 70; seriesId > 0; seriesId--) {
                execute(
                        "SAVEPOINT flush; INSERT INTO copied_models SELECT series_id, model_state FROM models WHERE series_id = "
                                + seriesId);
            }

            assertThat(queryRows("SELECT block_count > 64 FROM arimadb_tables WHERE table_name = 'copied_models'"))
                    .containsExactly("t");
            assertThat(queryRows(query.formatted("copied_models")))
                    .hasSize(70)
                    .isEqualTo(queryRows(query.formatted("models")));
        } finally {
            execute("ROLLBACK");
        }
    }

    @Test
    void storedForecastsReserveTheStepsOfOneSeries() throws SQLException {
        insertSeries("only", 100, "true");
        execute("SELECT * FROM arima_fit_each('t', 'value', '(1,0,0)', 'models')");
        MemoryBudget budget = EmbeddedCluster.getShared().getCoordinator().getMemoryBudget();
        try {
            execute("BEGIN; DECLARE forecasts CURSOR FOR SELECT * FROM arima_forecast_each('models', 100000)");

            assertThat(queryRows("FETCH 1 FROM forecasts")).hasSize(1);
            assertThat(budget.getUserBytes(UserIdentity.FIRST_ADMINISTRATOR)).isGreaterThan(100_000L * 100);
        } finally {
            execute("ROLLBACK");
        }
    }

    @Test
    void idleCursorReturnsItsMemoryAndContinues() throws SQLException {
        execute("SELECT * FROM arima_generate('u', 2000, series_count => 40, ar => '{0.5}')");
        execute("SELECT * FROM arima_fit_each('u', 'value', '(1,0,0)', 'models')");
        String query =
                "SELECT series_id, step, forecast FROM arima_forecast_each('models', 2000, from_newest_rows => true)";
        List<String> expectedRows = queryRows(query);
        MemoryBudget budget = EmbeddedCluster.getShared().getCoordinator().getMemoryBudget();
        List<String> rows = new ArrayList<>();
        try (var _ = budget.chargeBytes("another user", "a test", budget.getCapacityBytes() / 3)) {
            execute("BEGIN; DECLARE forecasts CURSOR FOR " + query);
            for (int count : List.of(1, 30_000, 49_999)) {
                rows.addAll(queryRows("FETCH %d FROM forecasts".formatted(count)));
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> budget.getUserBytes(UserIdentity.FIRST_ADMINISTRATOR) < 3 << 19);
            }
        } finally {
            execute("ROLLBACK");
        }

        assertThat(rows).hasSize(80_000).isEqualTo(expectedRows);
    }
}
