package io.arimadb.sql.function;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.sql.SqlTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class GapsFunctionTest extends SqlTestBase {
    @Test
    void listsMissingAndRepeatedReadingsInTimeOrder() throws SQLException {
        execute("""
                CREATE TABLE t AS SELECT timestamp '2024-01-01' + i * interval '1 hour' AS ts, nullif(i, 20)::float8 AS value
                FROM generate_series(0, 99) i WHERE i NOT IN (3, 4, 5, 30);
                INSERT INTO t VALUES ('2024-01-01 10:00', 1), ('2024-01-01 10:00', 'NaN'), ('2024-01-01 11:00', NULL), ('2024-01-02 06:02', 1)""");

        assertThat(queryRows("SELECT * FROM arima_gaps('t', 'value')"))
                .containsExactly(
                        "gap|2024-01-01 03:00:00|2024-01-01 05:00:00|3|0",
                        "duplicate|2024-01-01 10:00:00|2024-01-01 10:00:00|0|3",
                        "gap|2024-01-01 20:00:00|2024-01-01 20:00:00|1|0");
        assertThat(queryRows("SELECT extract(hour FROM first_time) FROM arima_gaps('t', 'value', '2024-01-01 11:00')"))
                .containsExactly("20");
        assertThat(queryRows("SELECT kind FROM arima_gaps('t', 'value', max_rows => 2)"))
                .containsExactly("gap", "duplicate");
    }

    @Test
    void followsTheCalendar() throws SQLException {
        execute("""
                CREATE TABLE t AS SELECT (date '2020-01-01' + i * interval '1 month')::date - 1 AS ts, i AS value
                FROM generate_series(0, 40) i WHERE i NOT IN (2, 3)""");

        assertThat(queryRows("SELECT * FROM arima_gaps('t', 'value')"))
                .containsExactly("gap|2020-02-29|2020-03-31|2|0");
    }

    @Test
    void listsNothingForAnEmptyOrCompleteSeries() throws SQLException {
        execute("CREATE TABLE t (ts bigint, value float8); SELECT arima_generate('u', 1000)");

        assertThat(queryRows("SELECT * FROM arima_gaps('t', 'value')")).isEmpty();
        assertThat(queryRows("SELECT * FROM arima_gaps('u', 'value')")).isEmpty();
    }

    @Test
    void warnsThatIrregularTimesHaveNoGaps() throws SQLException {
        execute("CREATE TABLE t AS SELECT (i * i * i)::bigint AS ts, i AS value FROM generate_series(1, 200) i");

        try (var statement = connection.createStatement()) {
            assertThat(statement
                            .executeQuery("SELECT * FROM arima_gaps('t', 'value')")
                            .next())
                    .isFalse();
            assertThat(statement.getWarnings().getMessage()).contains("no regular interval");
        }
    }

    @Test
    void refusesToTruncateUnlessAsked() throws SQLException {
        execute("CREATE TABLE t AS SELECT i AS ts, i AS value FROM generate_series(0, 500005) i WHERE i % 5 <> 2");

        assertThatThrownBy(() -> queryRows("SELECT * FROM arima_gaps('t', 'value')"))
                .hasMessageContainingAll("100001 gaps and 0 duplicate times", "max_rows");
        assertThat(queryRows("SELECT count(*), max(last_time) FROM arima_gaps('t', 'value', max_rows => 100000)"))
                .containsExactly("100000|499997");
    }

    @Test
    void refusesBadArgumentsAndUncommittedRows() throws SQLException {
        execute("CREATE TABLE t (ts bigint, value float8, note text)");

        assertSqlError("42P01", () -> queryRows("SELECT * FROM arima_gaps('u', 'value')"));
        assertSqlError("42804", () -> queryRows("SELECT * FROM arima_gaps('t', 'note')"));
        assertSqlError("22023", () -> queryRows("SELECT * FROM arima_gaps('t', 'value', max_rows => 100001)"));
        execute("BEGIN; INSERT INTO t VALUES (1, 1, '')");
        assertSqlError("25001", () -> queryRows("SELECT * FROM arima_gaps('t', 'value')"));
    }
}
