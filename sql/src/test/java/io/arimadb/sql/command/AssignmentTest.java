package io.arimadb.sql.command;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.arimadb.sql.SqlTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** INSERT and CREATE TABLE AS store what the explicit cast gives. */
class AssignmentTest extends SqlTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            numeric | 0.285               | source * 100       | integer | 29
            numeric | 1.005               | source * 100       | bigint  | 101
            numeric | 2.5                 | source             | integer | 3
            numeric | -0.5                | source             | integer | -1
            numeric | 1e20                | source             | text    | 100000000000000000000
            numeric | 0                   | -source            | float8  | 0
            numeric | 0.12345678901234566 | source             | numeric | 0.12345678901234566
            float8  | 2.5                 | source             | integer | 2
            float8  | 0.30000000000000004 | source             | numeric | 0.3
            real    | 4382.8              | source             | numeric | 4382.8
            real    | 1.23456789          | source::numeric    | float8  | 1.23457
            numeric | 0.1                 | ARRAY[source, NULL] | float8[] | {0.1,NULL}
            numeric | 0.285               | ARRAY[source * 100] | int[]  | {29}
            float8  | 2.5                 | ARRAY[source]      | int[]   | {2}
            text    | 'a'                 | source::char(3)    | text    | a
            """)
    void convertsAsTheExplicitCast(
            String sourceType, String literal, String expression, String targetType, String expected)
            throws SQLException {
        execute("CREATE TABLE t (ts bigint, source %s); INSERT INTO t VALUES (1, %s)".formatted(sourceType, literal));
        execute("CREATE TABLE u (ts bigint, target %s)".formatted(targetType));
        execute("INSERT INTO u SELECT ts, (%s)::%s FROM t".formatted(expression, targetType));
        execute("INSERT INTO u SELECT ts, %s FROM t WHERE ts + 0 = 1".formatted(expression));
        execute("INSERT INTO u VALUES (1, (SELECT %s FROM t))".formatted(expression));
        execute("INSERT INTO u VALUES (1, %s)".formatted(expression.replace("source", literal + "::" + sourceType)));

        assertThat(queryRows("SELECT target FROM u")).hasSize(4).containsOnly(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"* FROM t", "ts, price FROM t", "ts, min(price) AS price FROM t GROUP BY ts"})
    void copyOfANumericColumnIsNumeric(String query) throws SQLException {
        execute("CREATE TABLE t (ts bigint, price numeric); INSERT INTO t VALUES (1, 0.29)");
        execute("CREATE TABLE u AS SELECT " + query);

        assertThat(queryRows("SELECT floor(price * 100) FROM u")).containsExactly("29");
    }

    @Test
    void readsTheTextOfTheLastTimestampInAnEasternZone() throws SQLException {
        execute("CREATE TABLE t (ts timestamptz); INSERT INTO t VALUES ('9999-12-31 23:59+00')");
        execute("SET TIME ZONE 'Australia/Melbourne'");

        assertThatCode(() -> execute("INSERT INTO t SELECT ts::text FROM t")).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTC", "Pacific/Kiritimati", "Asia/Manila", "America/Los_Angeles"})
    void textOfExtremeTimestampsKeepsTheirValues(String timeZone) throws SQLException {
        execute(
                "CREATE TABLE t (ts timestamptz); INSERT INTO t VALUES ('0001-01-01 00:00+15'), ('9999-12-31 23:59-15')");
        execute("SET TIME ZONE '%s'".formatted(timeZone));

        assertThat(execute("INSERT INTO t SELECT ts::text FROM t WHERE ts::text::timestamptz = ts"))
                .isEqualTo(2);
        assertSqlError("0A000", () -> execute("INSERT INTO t VALUES ('10000-01-02 00:00+00')"));
        assertSqlError("0A000", () -> execute("INSERT INTO t VALUES ('0001-12-30 23:59+00 BC')"));
    }

    @Test
    void refusesComputedTimesThatCopyCouldNotLoad() throws SQLException {
        execute("CREATE TABLE t (ts timestamptz, day date, local timestamp)");

        assertSqlError("22008", () -> execute("INSERT INTO t SELECT to_timestamp(1700000000000)"));
        assertSqlError("22008", () -> execute("INSERT INTO t VALUES (now(), date '0001-01-01' - 1)"));
        assertSqlError(
                "22008", () -> execute("CREATE TABLE u AS SELECT timestamp '9999-12-31' + interval '1 day' AS ts"));
        assertThat(execute("INSERT INTO t VALUES ('9999-12-31 23:59-12', '0001-01-01', '9999-12-31 23:59')"))
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"CAST('30' AS interval day)", "'30'::interval minute to second", "CAST('2' AS interval weeks)"})
    void refusesACastToAnIntervalWithFields(String retention) throws SQLException {
        execute("CREATE TABLE t AS SELECT now() - interval '1 hour' AS ts");

        assertSqlError("0A000", () -> execute("DELETE FROM t WHERE ts < now() - " + retention));
        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("1");
    }

    @Test
    void assignsANumberThatIsCastToRegtype() throws SQLException {
        execute("CREATE TABLE t (type_id bigint); INSERT INTO t VALUES (23::regtype), (0::regtype), (0::regclass)");

        assertThat(queryRows("TABLE t")).containsExactlyInAnyOrder("23", "0", "0");
    }

    @Test
    void assignsTheOidOfAnObjectToAnIntegerColumn() throws SQLException {
        execute("CREATE TABLE types (type_id bigint); INSERT INTO types VALUES (to_regtype('int'))");

        assertThat(queryRows("TABLE types")).containsExactly("23");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "VALUES (to_regtype('int'), to_regtype('int')), ('text'::regtype, 'text'::regtype)",
                "SELECT r, r FROM (VALUES (to_regtype('int')), ('text'::regtype)) names(r) -- comment",
                "SELECT 'int'::regtype, 'int'::regtype UNION SELECT 'text'::regtype, 'text'::regtype"
            })
    void columnTypeChoosesBetweenTheOidAndTheNameOfAnObject(String rows) throws SQLException {
        execute("CREATE TABLE t (name text, type_id integer); INSERT INTO t (type_id, name) " + rows);

        assertThat(execute("DELETE FROM t WHERE type_id = to_regtype('text')")).isEqualTo(1);
        assertThat(queryRows("TABLE t")).containsExactly("integer|23");
    }
}
