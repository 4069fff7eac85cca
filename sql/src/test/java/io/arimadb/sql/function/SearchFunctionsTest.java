package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.SqlTestBase;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class SearchFunctionsTest extends SqlTestBase {
    @BeforeEach
    void generateSeries() throws SQLException {
        assertThat(
                        queryRows(
                                "SELECT * FROM arima_generate('t', row_count => 5 * 1000, ar => ARRAY[0.5, -0.3], seed => 7, shuffle => true)"))
                .containsExactly("t|5000");
    }

    @Test
    void ranksTheGeneratingOrderFirst() throws SQLException {
        assertThat(queryRows("""
                SELECT model, status, row_count, round(ar_params[1], 1), round(ar_params[2], 1), ma_params, mean
                FROM arima_fit('t', 'value', '(0..2,0,0)',  include_mean => false) ORDER BY rank LIMIT 1""")).containsExactly("(2,0,0)|complete|5000|0.5|-0.3|{}|null");
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "csv", "binary"})
    void storesAndCopiesFitsWithTheirArrays(String format) throws Exception {
        execute("CREATE TABLE u AS SELECT * FROM arima_fit('t', 'value', '(2,0,0)(1,0,0)[4]', fourier => '7:1')");
        List<String> expectedRows = queryRows("SELECT * FROM arima_fits WHERE fit_id = (SELECT fit_id FROM u)");
        CopyManager copyApi = connection.unwrap(PGConnection.class).getCopyAPI();
        ByteArrayOutputStream data = new ByteArrayOutputStream();

        copyApi.copyOut("COPY u TO STDOUT (FORMAT " + format + ")", data);
        copyApi.copyIn("COPY u FROM STDIN (FORMAT " + format + ")", new ByteArrayInputStream(data.toByteArray()));

        assertThat(queryRows("TABLE u")).containsExactly(expectedRows.getFirst(), expectedRows.getFirst());
    }

    @Test
    void submitsOncePerExecutionAndNeverAtDescribe() throws SQLException {
        String countSql = "SELECT count(*) FROM arima_fits WHERE source_table = 't' AND time_from = '17'";
        try (var statement = connection.prepareStatement("""
                WITH fits AS NOT MATERIALIZED (SELECT * FROM arima_fit(?, 'value', orders => ?, time_from => ?))
                SELECT count(*) FROM fits a JOIN fits b USING (fit_id), arima_forecast((SELECT min(fit_id) FROM fits), 3)""")) {
            statement.setString(1, "t");
            statement.setString(2, "(1..2,0,0)");
            statement.setLong(3, 17);
            assertThat(statement.getMetaData().getColumnTypeName(1)).isEqualTo("int8");
            assertThat(queryRows(countSql)).containsExactly("0");
            for (int executionCount = 1; executionCount <= 7; executionCount++) {
                try (ResultSet result = statement.executeQuery()) {
                    assertThat(result.next()).isTrue();
                    assertThat(result.getLong(1)).isEqualTo(6);
                }
                assertThat(queryRows(countSql)).containsExactly(Integer.toString(2 * executionCount));
            }
        }
    }

    @Test
    void submitsNothingIfTheRestOfTheQueryIsInvalid() throws SQLException {
        assertSqlError(
                "42703",
                () -> execute("SELECT missing FROM arima_fit('t', 'value', '(1,0,0)', request_id => 'invalid')"));
        assertThat(queryRows("SELECT 1 FROM arima_fits WHERE request_id = 'invalid'"))
                .isEmpty();
    }

    @Test
    void listsTheOptionsOfASearchWithTheirDefaults() throws SQLException {
        String sql =
                "SELECT method, include_mean, initial_values, time_to FROM arima_submit('t', 'value', '(1,0,0)'%s)";

        assertThat(queryRows(sql.formatted(""))).containsExactly("css|t|summary|null");
        assertThat(queryRows(sql.formatted(", method => 'ML', include_mean => false, time_to => 99")))
                .containsExactly("ml|f|summary|99");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rank = 1",
                "rank > 1",
                "rank < 2.5",
                "rank = NULL",
                "rank IS NULL",
                "owner = 'arimadb' AND rank <= 2",
                "owner = 'nobody'",
                "source_table = 't' AND value_column = 'value'",
                "request_id = 'pushdown'",
                "request_id = ''",
                "status = 'failed'"
            })
    void conditionsOnFitsSelectTheSameRowsWithAndWithoutPushdown(String condition) throws SQLException {
        // The last order fails, so its rank is NULL.
        String searchId = queryRows(
                        "SELECT max(search_id) FROM arima_fit('t', 'value', '(0..2,0,0); (1,0,0)(1,0,0)[400]', time_to => 99, request_id => 'pushdown')")
                .getFirst();
        String sql = "SELECT fit_id FROM arima_fits WHERE search_id <= " + searchId + " AND %s ORDER BY fit_id";

        assertThat(queryRows(sql.formatted("rank IS NULL AND request_id = 'pushdown'")))
                .hasSize(1);
        assertThat(queryRows(sql.formatted(condition)))
                .isEqualTo(queryRows(sql.formatted("coalesce(" + condition + ", false)")));
    }

    @Test
    void repeatsARequestWithTimeBoundsAfterItsTableIsDropped() throws SQLException {
        execute("CREATE TABLE dropped_source AS SELECT * FROM t");
        String sql =
                "SELECT * FROM arima_fit('dropped_source', 'value', '(1,0,0)', time_from => 100, request_id => 'dropped')";
        List<String> fits = queryRows(sql);
        assertThat(fits).singleElement().asString().containsOnlyOnce("|dropped|1|null|f|");
        execute("DROP TABLE dropped_source");
        // Only source_table_dropped changes.
        assertThat(queryRows(sql)).containsExactly(fits.getFirst().replace("|dropped|1|null|f|", "|dropped|1|null|t|"));
    }

    @Test
    void listsASubmittedSearchUntilItIsDeleted() throws SQLException {
        String submitSql =
                "SELECT DISTINCT search_id FROM arima_submit('t', 'value', '(1..2,0,1)', request_id => 'listed')";
        String searchId = queryRows(submitSql).getFirst();
        assertThat(queryRows(submitSql)).containsExactly(searchId);
        List<String> fits = queryRows("SELECT * FROM arima_wait(" + searchId + ")");
        assertThat(queryRows("SELECT * FROM arima_fits WHERE search_id = " + searchId))
                .hasSize(2)
                .isEqualTo(fits);
        assertThat(queryRows("SELECT * FROM arima_fits WHERE search_id + 0 = " + searchId))
                .isEqualTo(fits);
        assertThat(queryRows("SELECT * FROM arima_fits WHERE fit_id > (SELECT max(fit_id) - 1 FROM arima_fits)"))
                .containsExactly(fits.getLast());
        assertThat(queryRows(
                        "SELECT DISTINCT p, rows_merged FROM arima_iterations i JOIN arima_fits USING (fit_id) WHERE i.search_id = "
                                + searchId))
                .containsExactlyInAnyOrder("1|5000", "2|5000");
        assertThat(queryRows("SELECT * FROM arima_cancel(" + searchId + ")")).isEqualTo(fits);
        execute("SELECT arima_delete(" + searchId + ")");
        assertThat(queryRows("SELECT * FROM arima_fits WHERE search_id = " + searchId))
                .isEmpty();
    }

    @Test
    void recordsRowOptionsAndSeasonalCoefficients() throws SQLException {
        execute("INSERT INTO t VALUES (200, 0.5); DELETE FROM t WHERE ts = 300");
        String call = "arima_fit('t', 'value', '(1,0,0)(1,0,0)[4](2,0,0)[12]', time_from => 100, time_to => '1099'";
        assertThat(queryRows("SELECT status, ar_params, error LIKE '%on_duplicate%' FROM " + call + ")"))
                .containsExactly("failed|null|t");
        assertThat(queryRows(
                        "SELECT row_count, time_from, time_to, on_duplicate, on_gap, seasonal_periods, seasonal_p, cardinality(seasonal_ar_params), seasonal_ma_params FROM "
                                + call + ", on_duplicate => 'mean', on_gap => 'interpolate')"))
                .containsExactly("1000|100|1099|mean|interpolate|{4,12}|{1,2}|3|{}");
    }

    @Test
    void refusesToFitATableWithUncommittedChanges() throws SQLException {
        connection.setAutoCommit(false);
        execute("INSERT INTO t VALUES (5000, 1)");
        assertSqlError("25001", () -> execute("SELECT * FROM arima_fit('t', 'value', '(1,0,0)')"))
                .hasMessageContaining("COMMIT first");
    }

    @Test
    void generatesRoundedLoadValuesInTheSessionTransaction() throws SQLException {
        connection.setAutoCommit(false);
        execute("SELECT arima_generate('u', 1000, shape => 'load')");
        assertThat(queryRows("SELECT count(*) FROM u WHERE value = round(value, 3)::text::float8"))
                .containsExactly("1000");
        connection.rollback();
        assertSqlError("42P01", () -> execute("TABLE u"));
        connection.rollback();
        connection.setReadOnly(true);
        assertSqlError("25006", () -> execute("SELECT arima_generate('u', 1000)"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            arima_fit('t', 'value')                                        | 42883 | missing argument orders
            arima_fit('t', 'value', '(1,0,0)', chunk_size => 1)            | 42883 | unknown argument chunk_size
            arima_fit('t', 'value', '(1,0,0)', orders => '(1,0,0)')        | 42883 | repeated argument orders
            arima_wait(1, 2)                                               | 42883 | too many arguments
            arima_fit('t', NULL, '(1,0,0)')                                | 22023 | value_column of arima_fit must not be NULL
            arima_fit('t', 'value', '(1,0,0)', on_gap => 'skip')           | 22023 | on_gap must be one of
            arima_fit('t', 'value', '(1,0,0)', include_mean => 'many')     | 22P02 | argument include_mean
            arima_fit('t', 'value', '(1,0,0)', chunk_rows => 1024)         | 22023 | --chunk-rows when the cluster is created
            arima_fit('t', 'value', '(1,0,0)', 1024)                       | 22023 | chunk_rows was removed
            arima_submit('t', 'value', '(1,0,0)', lagging => 'plain')      | 22023 | lagging was removed
            arima_fit('t', 'value', '(1,0,0)', seed_states => false)       | 22023 | seed_states was removed
            arima_fit('t', 'value', '(1,0,0)', time_to => '2020-01-01')    | 22P02 | time_to must be a value of the time column
            arima_fit('t', 'value', '(1,0,0)', time_from => 9, time_to => 3) | 22023 | time_from 9 is after time_to 3
            arima_fit('t', 'demand', '(1,0,0)')                            | 42703 | demand
            arima_fit('missing', 'value', '(1,0,0)')                       | 42P01 | missing
            arima_wait(-5)                                                 | 42704 | -5
            arima_forecast(-5)                                             | 42704 | -5
            arima_fits f, arima_forecast(f.fit_id)                         | 42P01 | uncorrelated subquery
            t WHERE arima_wait(1) IS NULL                                  | 0A000 | SELECT * FROM arima_wait
            arima_generate('u', 10, ar => ARRAY[NULL, 0.5])                | 22023 | ar must not contain NULL
            arima_generate('t', 10)                                        | 42P07 | already exists
            arima_generate('arima_fits', 10)                               | 42P07 | system view
            """)
    void namesTheCauseOfAnInvalidCall(String fromClause, String sqlState, String message) {
        assertSqlError(sqlState, () -> execute("SELECT * FROM " + fromClause)).hasMessageContaining(message);
    }
}
