package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.SqlTestBase;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Tables of models and repeated submissions recognize a table after ALTER TABLE, and no other table in its position. */
class TableIdentityTest extends SqlTestBase {
    private static final String RESUME_SQL =
            "SELECT series_count FROM arima_fit_each('%s', 'value', '(1,0,0)', 'identity_models', resume => true%s)";

    @AfterEach
    void dropOutputs() throws SQLException {
        execute(
                "DROP TABLE IF EXISTS identity_models, identity_models_summary, identity_models_residual, identity_forecast");
    }

    @Test
    void addedColumnNeitherBlocksResumeNorCountsAsAChange() throws SQLException {
        fitTwoOfSixSeries();

        execute("ALTER TABLE t ADD COLUMN note text");

        try (Statement statement = connection.createStatement()) {
            statement.execute("SELECT * FROM arima_forecast_each('identity_models', 1)");
            assertThat((Throwable) statement.getWarnings()).isNull();
        }
        assertThat(queryRows(RESUME_SQL.formatted("t", ""))).containsExactly("4");
    }

    @Test
    void modelsFollowTheirRenamedTable() throws SQLException {
        fitTwoOfSixSeries();

        execute("ALTER TABLE t RENAME TO u");

        assertThat(queryRows(RESUME_SQL.formatted("u", ""))).containsExactly("4");
        assertThat(
                        queryRows(
                                "SELECT count(forecast) FROM arima_forecast_each('identity_models', 1, from_newest_rows => true)"))
                .containsExactly("6");
    }

    @Test
    void madlibForecastIsRefusedOnceAnotherTableHasTheNameOfItsInput() throws SQLException {
        String forecastSql = "SELECT madlib.arima_forecast('identity_models', 'identity_forecast', 1)";
        execute("SELECT * FROM arima_generate('t', 200)");
        execute("SELECT madlib.arima_train('t', 'identity_models', 'ts', 'value', NULL, TRUE, ARRAY[1,0,0])");
        execute("ALTER TABLE t RENAME TO u");
        execute(forecastSql);

        execute("DROP TABLE identity_forecast; CREATE TABLE t AS SELECT * FROM u");

        assertSqlError("55000", () -> execute(forecastSql)).hasMessageContaining("now another table");
    }

    @Test
    void resumeRefusesAnotherTableOfTheSameName() throws SQLException {
        fitTwoOfSixSeries();

        execute("DROP TABLE t");
        execute("SELECT * FROM arima_generate('t', 1200, series_count => 6)");

        assertSqlError("42P07", () -> execute(RESUME_SQL.formatted("t", ""))).hasMessageContaining("another table");
    }

    @Test
    void submissionIsRepeatedAfterItsTableWasRenamed() throws SQLException {
        execute("SELECT * FROM arima_generate('t', 200)");
        String sql = "SELECT search_id FROM arima_fit('%%s', 'value', '(1,0,0)', request_id => '%s')"
                .formatted(UUID.randomUUID());
        List<String> expected = queryRows(sql.formatted("t"));

        execute("ALTER TABLE t RENAME TO u");
        assertThat(queryRows(sql.formatted("t"))).isEqualTo(expected);
        execute("CREATE TABLE t AS SELECT * FROM u");

        assertThat(queryRows(sql.formatted("t"))).isEqualTo(expected);
        assertThat(queryRows(sql.formatted("u"))).isEqualTo(expected);
    }

    private void fitTwoOfSixSeries() throws SQLException {
        execute("SELECT * FROM arima_generate('t', 1200, series_count => 6)");
        execute(RESUME_SQL.formatted("t", ", series_ids => ARRAY[1, 2]"));
    }
}
