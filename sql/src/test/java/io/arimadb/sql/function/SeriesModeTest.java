package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SeriesModeTest extends KeyedTableTestBase {
    private static final String CONCATENATE = ", series_mode => 'concatenate'";
    private static final String ESTIMATES =
            "model, error, row_count, gap_count, ar_params, ma_params, mean, seasonal_ar_params, log_likelihood, rank";

    /** The ordinals follow neither the ids nor their reverse. */
    private void insertMeters(String condition) throws SQLException {
        insertSeries("b", 1500, condition);
        insertSeries("c", 700, condition);
        insertSeries("a", 930, condition);
        insertSeries("d", 1, "true");
    }

    private List<String> queryEstimates(String table, String options) throws SQLException {
        return queryRows("SELECT %s FROM arima_fit('%s', 'value', '%s'%s) ORDER BY fit_id"
                .formatted(ESTIMATES, table, ORDERS, options));
    }

    /** Replaces {@code u} by the rows of {@code t} that meet {@code condition}, at {@code key}. */
    private void mergeTable(String key, String condition) throws SQLException {
        execute("DROP TABLE IF EXISTS u");
        execute("CREATE TABLE u AS SELECT (%s)::bigint AS position, value FROM t WHERE %s".formatted(key, condition));
    }

    private void assertMatchesNumberedRows(String options, String condition) throws SQLException {
        mergeTable("row_number() OVER (ORDER BY meter_id, ts)", condition);
        assertThat(queryEstimates("t", CONCATENATE + options))
                .isEqualTo(queryEstimates("u", ""))
                .allMatch(row -> row.contains("|null|"));
    }

    @Test
    void concatenatesInTheOrderOfTheIdsAndFollowsWrites() throws SQLException {
        insertMeters("true");
        assertMatchesNumberedRows("", "true");
        assertMatchesNumberedRows(", series_ids => ARRAY['c', 'a']", "meter_id IN ('a', 'c')");
        assertMatchesNumberedRows(", time_to => '2024-01-20'", "ts <= '2024-01-20'");

        for (String write : List.of(
                "UPDATE t SET value = value + 1 WHERE meter_id = 'c' AND ts < '2024-01-05'",
                "DELETE FROM t WHERE meter_id = 'a' AND ts > '2024-02-01'",
                "INSERT INTO t SELECT meter_id, max(ts) + interval '1 hour', 12 FROM t GROUP BY 1",
                "INSERT INTO t VALUES ('aa', '2031-01-01', 9)",
                "DELETE FROM t WHERE meter_id = 'b'")) {
            execute(write);
            assertMatchesNumberedRows("", "true");
            assertMatchesNumberedRows(", time_to => '2024-01-20'", "ts <= '2024-01-20'");
        }
    }

    /** The series have three partitions, of which the workers fetch only those from the first changed one. */
    @Test
    void followsSeveralWritesToDifferentPartitions() throws SQLException {
        insertMeters("true");
        String consecutive = ", on_gap => 'consecutive'";
        assertMatchesNumberedRows(consecutive, "true");

        for (List<String> writes : List.of(
                List.of(
                        "INSERT INTO t SELECT meter_id, max(ts) + interval '1 hour', 12 FROM t GROUP BY 1",
                        "UPDATE t SET value = NULL WHERE meter_id = 'b' AND ts = '2024-01-02'"),
                List.of("DELETE FROM t WHERE ts > '2024-01-25'", "INSERT INTO t VALUES ('c', '2023-06-01', 9)"),
                List.of("UPDATE t SET value = 3 WHERE ts = '2024-01-24'"),
                List.of("DELETE FROM t WHERE ts < '2024-01-03'"))) {
            for (String write : writes) {
                execute(write);
                // This search advances the cached descriptions, but not the copy of series b.
                assertMatchesNumberedRows(
                        consecutive + ", series_ids => ARRAY['a', 'c']",
                        "meter_id IN ('a', 'c') AND value IS NOT NULL");
            }
            assertMatchesNumberedRows(consecutive, "value IS NOT NULL");
        }
    }

    /** The workers reserve memory for the mean length, and count the rows of such a series instead. */
    @Test
    void concatenatesASeriesFarLongerThanTheMean() throws SQLException {
        insertSeries("m", 3000, "true");
        execute("INSERT INTO t SELECT 'm' || i, '2024-01-01', 10 + i % 3 FROM generate_series(1, 300) i");

        assertMatchesNumberedRows("", "true");
    }

    @Test
    void concatenatesSeriesWithPartitionsOfOnlyNulls() throws SQLException {
        insertMeters("true");
        execute(
                "UPDATE t SET value = NULL WHERE meter_id = 'c' OR meter_id = 'b' AND ts BETWEEN '2024-01-02' AND '2024-02-25'");

        assertMatchesNumberedRows(", on_gap => 'consecutive'", "value IS NOT NULL");
    }

    @Test
    void keepsTheGapsInsideASeries() throws SQLException {
        insertMeters("i % 400 <> 33");
        mergeTable(
                "extract(epoch FROM ts - timestamp '2024-01-01') / 3600 + CASE meter_id WHEN 'a' THEN 1 WHEN 'b' THEN 931 WHEN 'c' THEN 2431 ELSE 3131 END",
                "true");

        assertThat(queryEstimates("t", CONCATENATE)).isEqualTo(queryEstimates("u", ""));
        assertThat(queryRows(
                        "SELECT DISTINCT gap_count, time_interval, series_mode, left(warning, 80) FROM arima_fit('t', 'value', '(1,0,0)'%s)"
                                .formatted(CONCATENATE)))
                .containsExactly(
                        "9|1 hour|concatenate|3 of 4 series have a warning, such as series a: gap after time 2024-01-02 08:00:");
        assertMatchesNumberedRows(", on_gap => 'consecutive'", "true");
        assertThat(queryRows("SELECT left(error, 25) FROM arima_fit('t', 'value', '(1,0,0)', on_gap => 'error'%s)"
                        .formatted(CONCATENATE)))
                .containsExactly("series a: gap after time ");
    }

    @Test
    void joinsSeriesWithNullsRowsOffTheGridAndAGapLongerThanAChunk() throws SQLException {
        insertSeries("b", 3600, "i NOT BETWEEN 500 AND 3000");
        insertSeries("a", 400, "true");
        execute("UPDATE t SET value = NULL WHERE meter_id = 'a' AND ts IN ('2024-01-01', '2024-01-05')");
        execute("UPDATE t SET ts = ts + interval '2 minutes' WHERE ts = '2024-01-07'");
        mergeTable(
                "floor(extract(epoch FROM ts - timestamp '2024-01-01') / 3600) + CASE meter_id WHEN 'a' THEN 0 ELSE 400 END",
                "value IS NOT NULL");
        execute("INSERT INTO t VALUES ('b', '2024-01-09 00:25', 1e6)");
        String query =
                "SELECT ar_params[1], ma_params[1], log_likelihood, row_count, gap_count FROM arima_fit('%s', 'value', '(1,0,1)'%s)";

        assertThat(parseNumbers(queryRows(query.formatted("t", CONCATENATE))))
                .containsExactly(parseNumbers(queryRows(query.formatted("u", ""))), within(1e-6));
    }

    @Test
    void poolsSeriesAsIfLongGapsSeparatedThem() throws SQLException {
        insertMeters("i <> 33");
        execute("UPDATE t SET value = value + 1000 WHERE meter_id = 'b'");
        mergeTable("extract(epoch FROM ts - timestamp '2024-01-01') / 3600 + ascii(meter_id) * 100000", "true");
        String query = "SELECT ma_params[1], log_likelihood, row_count FROM arima_fit('%s', 'value', '(0,1,1)'%s)";

        double[] expected = parseNumbers(queryRows(query.formatted("u", "")));
        assertThat(parseNumbers(queryRows(query.formatted("t", ", series_mode => 'pool'"))))
                .containsExactly(expected, within(1e-6));
        assertThat(parseNumbers(queryRows(query.formatted("t", CONCATENATE)))[1])
                .isLessThan(expected[1] - 1000);
        assertThat(
                        queryRows(
                                "SELECT gap_count FROM arima_fit('t', 'value', '(0,1,1)', series_mode => 'pool', on_gap => 'consecutive')"))
                .containsExactly("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void analyzesOneSeriesAsATableOfItsRows(String id) throws SQLException {
        insertMeters("i % 400 <> 33");
        copySeries(id);
        String selection = ", series_ids => ARRAY['%s']".formatted(id);
        String timeTo = ", time_to => '2024-02-01'";

        assertThat(queryModels("t", selection)).isEqualTo(queryModels("u", ""));
        assertThat(queryRows("SELECT * FROM arima_acf('t', 'value'%s)".formatted(selection)))
                .isEqualTo(queryRows("SELECT * FROM arima_acf('u', 'value')"));
        String fitId = fitBestModel("t", selection + timeTo);
        String expectedId = fitBestModel("u", timeTo);
        for (String call : List.of(
                "arima_forecast(%s)",
                "arima_forecast(%s, from_newest_rows => true)", "arima_backtest(%s, 24, 3)", "arima_ljung_box(%s)")) {
            assertThat(queryRows("SELECT * FROM " + call.formatted(fitId)))
                    .isEqualTo(queryRows("SELECT * FROM " + call.formatted(expectedId)));
        }
        assertThat(queryRows("SELECT row_count FROM arima_residuals(%s, 'models')".formatted(fitId)))
                .containsExactly("743");
    }

    @Test
    void warnsOfChangesToTheFittedSeriesAlone() throws SQLException {
        insertMeters("true");
        String forecast = "SELECT * FROM arima_forecast(%s, variance => 'pooled')"
                .formatted(fitBestModel("t", ", series_ids => ARRAY['a']"));

        execute("INSERT INTO t VALUES ('b', '2024-04-01', NULL)");
        assertThat(queryWarnings(forecast)).isEmpty();
        execute("INSERT INTO t VALUES ('a', '2024-04-01', 1)");
        assertThat(queryWarnings(forecast)).singleElement().asString().contains("has changed since");
    }

    @ParameterizedTest
    @ValueSource(strings = {"concatenate", "pool"})
    void appliesOneModelToEachSeries(String mode) throws SQLException {
        insertMeters("true");
        String fit = queryRows(
                        "SELECT fit_id, ar_params[1], mean FROM arima_fit('t', 'value', '(1,0,0)', series_mode => '%s', series_ids => ARRAY['a', 'b', 'c'], time_to => '2024-01-25')"
                                .formatted(mode))
                .getFirst();
        double[] numbers = parseNumbers(List.of(fit));
        long fitId = (long) numbers[0];

        for (boolean fromNewestRows : List.of(false, true)) {
            assertThat(queryRows("""
        SELECT series_id FROM arima_forecast_each(fit_id => %d, steps => 1, from_newest_rows => %s) f
        JOIN t ON t.meter_id = f.series_id AND t.ts = f.time - interval '1 hour'
        WHERE abs(forecast - (%s + %s * (value - %3$s))) < 1e-9 AND (ts = '2024-01-25') <> %2$s ORDER BY 1""".formatted(fitId, fromNewestRows, numbers[2], numbers[1])))
                    .containsExactly("a", "b", "c");
        }
        assertThat(queryRows(
                        "SELECT series_id, reading_count FROM arima_backtest_each(fit_id => %d, steps => 24, origin_count => 2)"
                                .formatted(fitId)))
                .containsExactly("a|48", "b|48", "c|48");
        assertThat(queryRows("SELECT * FROM arima_ljung_box(%d, 5)".formatted(fitId)))
                .hasSize(5);
        for (String call : List.of("arima_forecast(%d)", "arima_backtest(%d, 1, 1)", "arima_residuals(%d, 'models')")) {
            assertSqlError("55000", () -> execute("SELECT * FROM " + call.formatted(fitId)))
                    .hasMessageContaining("arima_forecast_each");
        }
    }

    @Test
    void fitsOneSeriesWithFourierTerms() throws SQLException {
        insertMeters("true");
        copySeries("b");
        String options = ", fourier => '24:2', transform => 'log'";
        String forecast = "SELECT * FROM arima_forecast(%s, 5)";

        assertThat(queryRows(forecast.formatted(fitBestModel("t", options + ", series_ids => ARRAY['b']"))))
                .isEqualTo(queryRows(forecast.formatted(fitBestModel("u", options))));
        assertSqlError("0A000", () -> queryModels("t", options + CONCATENATE));
    }

    @Test
    void refusesAmbiguousSelections() throws SQLException {
        insertMeters("true");
        copySeries("a");

        assertSqlError("22023", () -> queryModels("t", ""))
                .hasMessageContainingAll("has 4 series", "series_ids", "'concatenate'", "'pool'", "arima_fit_each");
        assertSqlError("22023", () -> queryModels("t", ", series_ids => ARRAY['a', 'b']"))
                .hasMessageContaining("selects 2 series");
        assertSqlError("42704", () -> queryModels("t", ", series_ids => ARRAY['z']"));
        assertSqlError("22023", () -> queryModels("t", ", series_ids => ARRAY['a', NULL]"));
        assertSqlError("22023", () -> queryModels("u", CONCATENATE)).hasMessageContaining("holds one series");
        assertSqlError("22023", () -> queryModels("t", ", series_mode => 'pool', on_gap => 'draw'"))
                .hasMessageContaining("on_gap");
        insertSeries("e", 100, "i % 2 = 0");
        assertThat(queryModels("t", CONCATENATE))
                .allMatch(row -> row.contains("series a has the interval 1 hour, but series e has 2 hours"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1, 3605", "0, 7200", "0, 7200, 14400", "0, 3700, 18100, 43000"})
    void seriesOfAFewReadingsTakesTheIntervalOfTheOthers(String seconds) throws SQLException {
        insertSeries("z", 200, "true");
        execute(
                "INSERT INTO t SELECT 'new', timestamp '2024-01-05' + s * interval '1 second', 10 + sin(s) FROM unnest(ARRAY[%s]) AS u(s)"
                        .formatted(seconds));

        for (String mode : List.of(CONCATENATE, ", series_mode => 'pool'")) {
            assertThat(queryEstimates("t", mode))
                    .isEqualTo(queryEstimates("t", mode + ", time_interval => '1 hour'"))
                    .allMatch(row -> row.contains("|null|"));
        }
    }

    /** A series whose readings are all on the 15th continues as the longest one does. Any other keeps its own days. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0  | 2024-04-01 |
            -1 | 2024-03-31 |
            0  | 2024-04-01 | , time_interval => 'half a month'
            """, quoteCharacter = '"')
    void halfMonthlySeriesWithOnlyFifteenthsContinuesOnTheDaysOfTheOthers(
            int dayOffset, String expectedDate, @Nullable String options) throws SQLException {
        execute("""
        INSERT INTO t SELECT 'old', timestamp '2022-01-01' + i * interval '1 month' + day * interval '1 day', sin(i * i + day)
        FROM generate_series(0, 23) i, unnest(ARRAY[%d, 14]) AS u(day)""".formatted(dayOffset));
        execute("""
        INSERT INTO t VALUES ('a', '2024-03-15', 1), ('b', '2024-02-15', 0), ('b', '2024-03-15', 1),
            ('c', '2024-02-29', 0), ('c', '2024-03-15', 1), ('d', '2024-03-01', 0), ('d', '2024-03-15', 1)""");
        String fitId = queryRows("SELECT fit_id FROM arima_fit('t', 'value', '(0,0,0)'%s%s)"
                        .formatted(CONCATENATE, Strings.nullToEmpty(options)))
                .getFirst();

        assertThat(queryRows(
                        "SELECT time::date FROM arima_forecast_each(fit_id => %s, steps => 1) WHERE series_id <> 'old' ORDER BY series_id"
                                .formatted(fitId)))
                .containsExactly(expectedDate, expectedDate, "2024-03-31", "2024-04-01");
    }

    @Test
    void concatenatesSeriesWithAReadingDecadesBeforeTheOthers() throws SQLException {
        execute("CREATE TABLE u (sensor int, ts bigint, value float8, PRIMARY KEY (sensor, ts))");
        execute(
                "INSERT INTO u SELECT s, CASE WHEN i = 0 THEN 0 ELSE 1700006400 + i END, sin(i * i + s) FROM generate_series(1, 100) s, generate_series(0, 50) i");

        execute(
                "INSERT INTO u SELECT 101, i + i / 3000 * 1000000000::bigint, sin(i * i) FROM generate_series(0, 13000) i");
        execute("DROP TABLE t");
        execute("CREATE TABLE t AS SELECT (sensor - 1) * 1700006451::bigint + ts AS position, value FROM u");
        String query =
                "SELECT row_count, round(log_likelihood::numeric, 4) FROM arima_fit('%s', 'value', '(1,0,0)'%s) WHERE chunk_count < 100";

        assertThat(queryRows(query.formatted("u", CONCATENATE)))
                .hasSize(1)
                .isEqualTo(queryRows(query.formatted("t", "")));
    }

    /** The gaps of the merged table are longer than {@code max_lag}, but are not breaks. */
    @Test
    void correlogramsOfAPoolHaveNoPairsAcrossSeries() throws SQLException {
        insertMeters("i % 97 <> 5");
        mergeTable("8000 * (ascii(meter_id) - 97) + extract(epoch FROM ts) / 3600", "true");
        String columns = "SELECT lag, round(acf::numeric, 6), round(pacf::numeric, 6) FROM ";

        for (String[] calls : List.of(
                new String[] {
                    "arima_acf('t', 'value', differencing => '(0,1,0)', series_mode => 'pool')",
                    "arima_acf('u', 'value', differencing => '(0,1,0)')"
                },
                new String[] {
                    "arima_residual_acf(%s)".formatted(fitBestModel("t", ", series_mode => 'pool'")),
                    "arima_residual_acf(%s)".formatted(fitBestModel("u", ""))
                })) {
            assertThat(queryRows(columns + calls[0])).hasSize(48).isEqualTo(queryRows(columns + calls[1]));
        }
    }

    private static double[] parseNumbers(List<String> rows) {
        return Splitter.on('|')
                .splitToStream(rows.getFirst())
                .mapToDouble(Double::parseDouble)
                .toArray();
    }
}
