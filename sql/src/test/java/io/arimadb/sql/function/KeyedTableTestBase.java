package io.arimadb.sql.function;

import io.arimadb.sql.SqlTestBase;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * Gives each test the table {@code t (meter_id, ts, value)} of hourly readings, and compares its series with tables that hold
 * one series. The shared cluster's chunks have 1,024 rows.
 */
abstract class KeyedTableTestBase extends SqlTestBase {
    static final String ORDERS = "(0..1,1,1); (1,0,0)(1,0,0)[24]";

    /** The columns of a fit that depend only on the rows. */
    static final String MODEL_COLUMNS =
            "model, status, error, row_count, gap_count, ar_params, ma_params, mean, ar_std_errors, ma_std_errors, residual_variance,"
                    + " log_likelihood, rank, seasonal_ar_params, chunk_count, pass_count, time_interval, warning";

    static final String FORECAST_COLUMNS = "step, time, forecast, std_error, lower_bound, upper_bound";

    @BeforeEach
    void createTable() throws SQLException {
        execute("CREATE TABLE t (meter_id text, ts timestamp, value float8, PRIMARY KEY (meter_id, ts))");
    }

    @AfterEach
    void dropModels() throws SQLException {
        execute("DROP TABLE IF EXISTS models");
    }

    /** Inserts the hours below {@code hourCount} that meet {@code condition} on the hour {@code i}. */
    void insertSeries(String meterId, int hourCount, String condition) throws SQLException {
        execute("""
        INSERT INTO t SELECT '%s', timestamp '2024-01-01' + i * interval '1 hour', round((%d + 3 * sin(i * pi() / 12) + sin(i * i + %2$d) + sin(i / 7.0))::numeric, 3)
        FROM generate_series(0, %d) i WHERE %s""".formatted(meterId, 10 + Math.floorMod(meterId.hashCode(), 7), hourCount - 1, condition));
    }

    /** Replaces the table {@code u} by the rows of one series. */
    void copySeries(String meterId) throws SQLException {
        execute("DROP TABLE IF EXISTS u");
        execute("CREATE TABLE u AS SELECT ts, value FROM t WHERE meter_id = '%s'".formatted(meterId));
    }

    /** Returns the id of the best fit of {@link #ORDERS}. */
    String fitBestModel(String table, String options) throws SQLException {
        return queryRows("SELECT fit_id FROM arima_fit('%s', 'value', '%s'%s) WHERE rank = 1"
                        .formatted(table, ORDERS, options))
                .getFirst();
    }

    List<String> queryModels(String table, String options) throws SQLException {
        return queryRows("SELECT %s FROM arima_fit('%s', 'value', '%s'%s) ORDER BY fit_id"
                .formatted(MODEL_COLUMNS, table, ORDERS, options));
    }

    List<String> queryWarnings(String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.execute(sql);
            List<String> warnings = new ArrayList<>();
            for (SQLWarning warning = statement.getWarnings(); warning != null; warning = warning.getNextWarning()) {
                if (warning.getSQLState().startsWith("01")) {
                    warnings.add(warning.getMessage());
                }
            }
            return warnings;
        }
    }
}
