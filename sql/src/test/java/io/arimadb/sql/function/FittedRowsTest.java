package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forecasts, backtests, residuals and MADlib's tables describe the rows of their fit. */
class FittedRowsTest extends SqlTestBase {
    private static final String TRAIN =
            "SELECT madlib.arima_train('%s', 'm', 'ts', 'value', NULL, FALSE, ARRAY[3, 1, 3])";

    @AfterEach
    void dropOutputTables() throws SQLException {
        execute("DROP TABLE IF EXISTS m, m_summary, m_residual, changing_input, growing_input");
    }

    @Test
    void rangeEndsAtTimeToAlthoughItsLastReadingsAreMissing() throws SQLException {
        execute("SELECT arima_generate('u', 4032, ar => '{0.6}')");
        execute(
                "CREATE TABLE t AS SELECT ts, value + 100 * (ts % 48) AS value FROM u WHERE ts NOT BETWEEN 3300 AND 3359");
        String fitId = fitModel("(1,0,0)(0,1,1)[48]", ", time_to => 3359");

        assertThat(queryRows("SELECT reading_count, mae < 3, naive_mae < 3 FROM arima_backtest(%s, 48, 14)"
                        .formatted(fitId)))
                .containsExactly("672|t|t");
        execute("INSERT INTO t SELECT ts, value + 100 * (ts % 48) FROM u WHERE ts BETWEEN 3300 AND 3359");
        assertThat(queryRows("SELECT row_count FROM arima_residuals(%s, 'm')".formatted(fitId)))
                .containsExactly("3360");
    }

    @Test
    void timeFromAfterMidnightExcludesThatDate() throws SQLException {
        execute("SELECT arima_generate('u', 100)");
        execute("CREATE TABLE t AS SELECT date '2024-01-01' + ts::integer AS ts, value FROM u");

        assertThat(queryRows(
                        "SELECT row_count FROM arima_fit('t', 'value', '(1,0,0)', time_from => '2024-01-11 12:00')"))
                .containsExactly("89");
        assertThat(queryRows("SELECT row_count FROM arima_fit('t', 'value', '(1,0,0)', time_from => '2024-01-11')"))
                .containsExactly("90");
    }

    @Test
    void forecastTimePastTheColumnTypeIsAnError() throws SQLException {
        execute("SELECT arima_generate('u', 100)");
        execute("CREATE TABLE t AS SELECT (2147483500 + ts)::integer AS ts, value FROM u");
        String fitId = fitModel("(1,0,0)", "");

        assertThat(queryRows("SELECT max(time) FROM arima_forecast(%s, 48)".formatted(fitId)))
                .containsExactly("2147483647");
        assertSqlError("22003", () -> queryRows("SELECT * FROM arima_forecast(%s, 49)".formatted(fitId)));
    }

    @Test
    void interpolatedRowsDoNotWidenStoredIntervals() throws SQLException {
        execute("SELECT arima_generate('u', 20000)");
        execute("CREATE TABLE t AS SELECT ts, value * CASE WHEN ts < 15000 THEN 1 ELSE 3 END AS value FROM u"
                + " WHERE ts NOT BETWEEN 1000 AND 8999");
        String sql = "SELECT std_error FROM arima_forecast(%s, 1, from_newest_rows => %%s)"
                .formatted(fitModel("(0,1,0)", ", on_gap => 'interpolate'"));

        assertThat(queryNumber(sql.formatted(false))).isCloseTo(queryNumber(sql.formatted(true)), within(1e-9));
    }

    @ParameterizedTest
    @ValueSource(strings = {"(0,1,1)", "(2,1,1)", "(0,0,2)"})
    void stuckMeterKeepsAUsableInterval(String order) throws SQLException {
        execute("SELECT arima_generate('u', 6000, ar => '{0.5}', d => 1, ma => '{0.4}')");
        execute("CREATE TABLE t AS SELECT ts, CASE WHEN ts < 5600 THEN value ELSE 0 END AS value FROM u");
        String sql = "SELECT min(upper_bound - lower_bound) FROM arima_forecast(%s, 48, variance => '%%s')"
                .formatted(fitModel(order, ", include_mean => false"));

        assertThat(queryNumber(sql.formatted("recent"))).isGreaterThan(0.01 * queryNumber(sql.formatted("pooled")));
    }

    @Test
    void madlibFitsUnevenRowsAsTheyAre() throws SQLException {
        execute("SELECT arima_generate('u', 2000, ar => '{0.5}', d => 1)");
        execute(
                "CREATE TABLE t AS SELECT CASE WHEN ts % 200 = 5 THEN 10 * ts - 7 ELSE 10 * ts END AS ts, value FROM u");

        execute(TRAIN.formatted("t"));

        assertThat(queryRows("SELECT count(*) FROM m_residual")).containsExactly("2000");
    }

    @Test
    void madlibModelWithoutCoefficientsHidesItsKey() throws SQLException {
        execute("SELECT arima_generate('t', 500, d => 1)");

        execute("SELECT madlib.arima_train('t', 'm', 'ts', 'value', NULL, FALSE, ARRAY[0, 1, 0])");

        assertThat(queryRows("SELECT * FROM m")).containsExactly("{}|{}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM t WHERE ts < 100",
                "BEGIN; DELETE FROM t WHERE ts < 100; COMMIT",
                "DELETE FROM t WHERE ts IN (-5, 50, 900)"
            })
    void deleteOfNoRowsKeepsTheFitCurrent(String deleteSql) throws SQLException {
        execute("SELECT arima_generate('t', 500)");
        execute("DELETE FROM t WHERE ts < 100");
        String forecastSql = "SELECT * FROM arima_forecast(%s, 1)"
                .formatted(queryRows("SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)')")
                        .getFirst());

        try (Statement statement = connection.createStatement()) {
            execute(deleteSql);
            statement.execute(forecastSql);
            assertThat((Throwable) statement.getWarnings()).isNull();

            execute("DELETE FROM t WHERE ts < 101");
            statement.execute(forecastSql);
            assertThat((Throwable) statement.getWarnings()).hasMessageContaining("has changed since");
        }
        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("399");
    }

    @Test
    void deleteOfAGapWithinABlockKeepsTheFitCurrent() throws SQLException {
        execute("CREATE TABLE t AS SELECT 10 * i AS ts, sin(i * i) AS value FROM generate_series(1, 500) i");
        String forecastSql = "SELECT * FROM arima_forecast(%s, 1)"
                .formatted(queryRows("SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)')")
                        .getFirst());

        try (Statement statement = connection.createStatement()) {
            execute("DELETE FROM t WHERE ts BETWEEN 101 AND 109 OR ts BETWEEN 201 AND 209");
            statement.execute(forecastSql);
            assertThat((Throwable) statement.getWarnings()).isNull();

            execute("DELETE FROM t WHERE ts = 301; DELETE FROM t WHERE ts = 310; DELETE FROM t WHERE ts = 311");
            statement.execute(forecastSql);
            assertThat((Throwable) statement.getWarnings()).hasMessageContaining("has changed since");
        }
    }

    @Test
    void madlibSucceedsWhileRowsAreAppended() throws Exception {
        execute("SELECT arima_generate('growing_input', 500)");
        AtomicBoolean isFinished = new AtomicBoolean();
        try (Connection writer = EmbeddedCluster.getShared().connect();
                ExecutorService thread = Executors.newSingleThreadExecutor()) {
            Future<Integer> appendedCount = thread.submit(() -> {
                int count = 0;
                while (!isFinished.get()) {
                    execute(writer, "INSERT INTO growing_input VALUES (%d, 0.5)".formatted(500 + count++));
                }
                return count;
            });
            try {
                for (int attempt = 0; attempt < 40; attempt++) {
                    execute(
                            "SELECT madlib.arima_train('growing_input', 'm', 'ts', 'value', NULL, FALSE, ARRAY[1, 0, 0])");
                    assertThat(queryRows("SELECT count(*) FROM m_residual"))
                            .isEqualTo(
                                    queryRows(
                                            "SELECT row_count FROM arima_fits WHERE source_table = 'growing_input' ORDER BY fit_id DESC LIMIT 1"));
                    execute("DROP TABLE m, m_summary, m_residual");
                }
            } finally {
                isFinished.set(true);
            }
            assertThat(appendedCount.get()).isPositive();
        }
    }

    /** The call succeeds only if it ends before the DELETE commits. */
    @Test
    void madlibWritesNoResidualsOfLaterRows() throws Exception {
        execute("SELECT arima_generate('changing_input', 1000000, ar => '{0.5, -0.3}', d => 1, ma => '{0.4}')");
        try (Connection trainer = EmbeddedCluster.getShared().connect();
                ExecutorService thread = Executors.newSingleThreadExecutor()) {
            Future<String> outcome = thread.submit(() -> {
                try {
                    execute(trainer, TRAIN.formatted("changing_input"));
                    return queryRows(trainer, "SELECT count(*) FROM m_residual").getFirst();
                } catch (SQLException e) {
                    return e.getSQLState();
                }
            });
            await().atMost(Duration.ofMinutes(5))
                    .pollInterval(Duration.ofMillis(5))
                    .until(() -> !queryRows("SELECT fit_id FROM arima_fits WHERE source_table = 'changing_input'")
                            .isEmpty());
            execute("DELETE FROM changing_input WHERE ts < 350000");

            assertThat(outcome.get()).isIn("1000000", "40001");
        }
    }

    private String fitModel(String order, String options) throws SQLException {
        return queryRows("SELECT fit_id FROM arima_fit('t', 'value', '%s'%s)".formatted(order, options))
                .getFirst();
    }

    private double queryNumber(String sql) throws SQLException {
        return Double.parseDouble(queryRows(sql).getFirst());
    }
}
