package io.arimadb.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One block of {@code t} spans 150,000 partitions, and one range for each of them and each series would not fit in a message. */
class DistantTimeTest extends KeyedTableTestBase {
    private static final String ESTIMATES = "status, row_count, ar_params, mean, log_likelihood";
    private static final String RANGE = "time_from => '2000-01-01', time_to => '2025-01-01'";

    /** {@code u} has the same series without the distant rows. */
    @BeforeEach
    void insertRows() throws SQLException {
        execute("CREATE TABLE u (meter_id text, ts timestamp, value float8, PRIMARY KEY (meter_id, ts))");
        execute("""
                INSERT INTO u SELECT m::text, timestamp '2024-01-01' + i * interval '1 hour', sin(m * i * i)
                FROM generate_series(100, 399) a(m), generate_series(1, 30) b(i)""");
        execute(
                "INSERT INTO t SELECT * FROM u UNION ALL VALUES ('107', timestamp '9999-12-31', 0), ('109', timestamp '0001-01-01', 0)");
    }

    private void assertSameRows(String query) throws SQLException {
        assertThat(queryRows(query.formatted("t")))
                .isEqualTo(queryRows(query.formatted("u")))
                .isNotEmpty()
                .allMatch(row -> row.contains("complete"));
    }

    @Test
    void listsTheGapsThatEndAtTheDistantRows() throws SQLException {
        assertThat(queryRows("SELECT series_id FROM arima_gaps('t', 'value') ORDER BY 1"))
                .containsExactly("107", "109");
    }

    @Test
    void fitsEachSeries() throws SQLException {
        List<String> models = queryEachFit("t");

        assertThat(models).hasSize(300).isEqualTo(queryEachFit("u"));
    }

    private List<String> queryEachFit(String table) throws SQLException {
        execute("DROP TABLE IF EXISTS models");
        execute("SELECT * FROM arima_fit_each('%s', 'value', '(1,0,0)', 'models', %s)".formatted(table, RANGE));
        return queryRows("SELECT series_id, %s FROM models ORDER BY 1".formatted(ESTIMATES));
    }

    @Test
    void concatenatesSeriesThatAreNotConsecutive() throws SQLException {
        List<String> ids = IntStream.range(0, 150)
                .mapToObj(index -> "'" + (100 + 2 * index) + "'")
                .toList();

        assertSameRows(
                "SELECT %s FROM arima_fit('%%s', 'value', '(1,0,0)', series_mode => 'concatenate', series_ids => ARRAY%s)"
                        .formatted(ESTIMATES, ids));
    }

    @Test
    void fitsAndForecastsOneSeries() throws SQLException {
        assertSameRows("""
                SELECT 'complete', forecast FROM arima_forecast(
                    (SELECT fit_id FROM arima_fit('%s', 'value', '(1,0,0)', series_ids => ARRAY['108'])), 2)""");
    }
}
