package io.arimadb.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The errors of a regression keep moving while its meter is stuck, but its intervals ignore those readings as any model's do. */
class StuckMeterTest extends KeyedTableTestBase {
    private static final String FOURIER = ", fourier => '24:1'";

    /** A gap selects the Kalman filter. */
    @ParameterizedTest
    @ValueSource(strings = {"true", "i <> 500"})
    void intervalsOfARegressionKeepTheirWidth(String condition) throws SQLException {
        execute("""
        INSERT INTO t SELECT 'meter', timestamp '2024-01-01' + i * interval '1 hour',
            CASE WHEN i < 696 THEN 10 + sin(i * pi() / 12) / 10 + sin(i * i) ELSE 10 END
        FROM generate_series(0, 1019) i WHERE""" + " " + condition);
        String earlierFit = FOURIER + ", time_to => '2024-01-29 23:00'";
        execute("SELECT * FROM arima_fit_each('t', 'value', '(1,0,0)', 'models'%s)".formatted(earlierFit));
        String earlierId = fitModel(earlierFit);

        for (String call : List.of(
                "arima_forecast(%s, 1".formatted(fitModel(FOURIER)),
                "arima_forecast(%s, 1, from_newest_rows => true".formatted(earlierId),
                "arima_forecast_each('models', 1, from_newest_rows => true")) {
            assertThat(queryRows(
                            "SELECT recent.std_error / pooled.std_error > 0.6 FROM %1$s) recent, %1$s, variance => 'pooled') pooled"
                                    .formatted(call)))
                    .as(call)
                    .containsExactly("t");
        }

        // The meter recovers, and the backtest's last origin is its last stuck reading.
        execute(
                "INSERT INTO t SELECT 'meter', timestamp '2024-01-01' + i * interval '1 hour', 10 + sin(i * i) FROM generate_series(1020, 1055) i");
        assertThat(queryRows("SELECT coverage > 0.98 FROM arima_backtest(%s, 36, 10)".formatted(earlierId)))
                .containsExactly("t");
    }

    @ParameterizedTest
    @ValueSource(strings = {"true", "i <> 500"})
    void meterStuckFarFromItsLevelKeepsTheWidthOfARegression(String condition) throws SQLException {
        assertPooledWidthAfterStuckZeros(condition, FOURIER);
    }

    @ParameterizedTest
    @ValueSource(strings = {"true", "i <> 500"})
    void meterStuckFarFromItsLevelKeepsTheWidthOfAPlainModel(String condition) throws SQLException {
        assertPooledWidthAfterStuckZeros(condition, "");
    }

    private void assertPooledWidthAfterStuckZeros(String condition, String options) throws SQLException {
        execute("""
        INSERT INTO t SELECT 'meter', timestamp '2024-01-01' + i * interval '1 hour', CASE WHEN i < 696 THEN 10 + sin(i * i) ELSE 0 END
        FROM generate_series(0, 1019) i WHERE""" + " " + condition);
        String fitId = fitModel(options + ", time_to => '2024-01-29 23:00'");

        assertThat(queryRows(
                        "SELECT recent.std_error / pooled.std_error BETWEEN 0.8 AND 1.2 FROM %1$s) recent, %1$s, variance => 'pooled') pooled"
                                .formatted("arima_forecast(%s, 1, from_newest_rows => true".formatted(fitId))))
                .containsExactly("t");
    }

    private String fitModel(String options) throws SQLException {
        return queryRows("SELECT fit_id FROM arima_fit('t', 'value', '(1,0,0)'%s)".formatted(options))
                .getFirst();
    }
}
