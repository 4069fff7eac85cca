package io.arimadb.sql.command;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.SqlTestBase;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class WriteStatementTest extends SqlTestBase {
    private static final String ALL_TYPES =
            "(a timestamptz, b timestamp, c date, d smallint, e int, f int8, g real, h float, i boolean, j varchar(9), k numeric(9, 3))";

    @Test
    void acceptsArraysOfTypeAliases() throws SQLException {
        execute("CREATE TABLE t (ts int, a float8[], b float[], c int[], d int4[])");
        execute("INSERT INTO t VALUES (1, '{0.5}'::float8[], '{1e3}', '{2}'::int[], '{}')");

        assertThat(queryRows("TABLE t")).containsExactly("1|{0.5}|{1000}|{2}|{}");
        assertSqlError("0A000", () -> execute("CREATE TABLE u (ts int, a int8[])"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "csv", "binary"})
    void storesAndCopiesEveryColumnType(String format) throws Exception {
        execute("CREATE TABLE t " + ALL_TYPES + "; CREATE TABLE public.\"u\" " + ALL_TYPES + " DISTRIBUTED RANDOMLY");
        execute(
                "INSERT INTO t VALUES ('2020-01-01 11:00+11', '1960-01-01T00:00:00.5', date '2020-02-29', -1, 2.5, -9223372036854775808, 0.1, 5e-324, true, E'a\\t\"b', 0)");
        execute("INSERT INTO t (k, a) VALUES (1.25, '2021-01-01')");
        CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
        ByteArrayOutputStream data = new ByteArrayOutputStream();

        assertThat(copies.copyOut("COPY t TO STDOUT (FORMAT " + format + ")", data))
                .isEqualTo(2);
        assertThat(copies.copyIn(
                        "COPY u FROM STDIN (FORMAT " + format + ")", new ByteArrayInputStream(data.toByteArray())))
                .isEqualTo(2);
        assertThat(queryRows("SELECT * FROM u ORDER BY a"))
                .containsExactly(
                        "2020-01-01 00:00:00+00|1960-01-01 00:00:00.5|2020-02-29|-1|3|-9223372036854775808|0.1|5e-324|t|a\t\"b|0",
                        "2021-01-01 00:00:00+00" + "|null".repeat(9) + "|1.25");
    }

    @ParameterizedTest
    @CsvSource({"0000FFFF00000000, 0", "0000000000000004, 0", "00000000C0000000, NaN", "000012688B70E62B, 1e-310"})
    void copiesEightBytesAsANumericOrADouble(String field, String expected) throws Exception {
        execute("CREATE TABLE t (ts smallint, price numeric)");
        String header = "5047434F50590AFF0D0A00" + "00".repeat(8);
        byte[] data = HexFormat.of().parseHex(header + "0002" + "000000020001" + "00000008" + field + "FFFF");
        connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY t FROM STDIN BINARY", new ByteArrayInputStream(data));

        assertThat(queryRows("SELECT price FROM t")).containsExactly(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ANALYZE",
                "ANALYZE VERBOSE t (ts)",
                "VACUUM (FULL, ANALYZE) t, pg_class",
                "CREATE INDEX ON t (ts)",
                "CREATE INDEX i ON t USING btree (ts DESC) INCLUDE (ts) WITH (fillfactor = 70) WHERE ts > 0"
            })
    void commandWithoutEffectDoesNotHideTheNextStatement(String command) throws SQLException {
        execute("CREATE TABLE t (ts bigint);" + command);

        assertSqlError("42601", () -> execute(command + "\nDROP TABLE t"));
        assertSqlError(command.equals("ANALYZE") ? "42P01" : "42601", () -> execute(command + "\nCOMMIT"));
    }

    @Test
    void hidesTheRowIdOnlyInMadlibTables() throws Exception {
        execute("CREATE TABLE t (value float8, _row_id bigint); INSERT INTO t VALUES (1.5, 7)");
        assertThat(queryRows("TABLE t")).containsExactly("1.5|7");
        assertSqlError("42P16", () -> execute("CREATE TABLE u (mean float8, _row_id bigint)"));

        execute("DROP TABLE t; SELECT arima_generate('t', 100)");
        execute("SELECT madlib.arima_train('t', 'u', 'ts', 'value', NULL, false, ARRAY[1, 0, 0])");
        execute("DROP TABLE u_summary, u_residual");
        StringWriter output = new StringWriter();
        connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY u TO STDOUT CSV HEADER", output);
        assertThat(output.toString()).startsWith("ar_params,ar_std_errors\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"public", "\"public\"", "current_user"})
    void refusesAUserNameThatGrantWouldMisread(String name) {
        assertSqlError("22023", () -> execute("CREATE USER %s PASSWORD 'password'".formatted(name)));
    }

    @Test
    void commitsNothingOfACopyWithABadRow() throws Exception {
        execute("CREATE TABLE t (ts bigint, value float8 NOT NULL)");
        CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
        String data = "1,2\n".repeat(1_500_000) + "1,\n" + "1,2\n".repeat(500_000);

        assertSqlError("23502", () -> copies.copyIn("COPY t FROM STDIN CSV", new StringReader(data)))
                .hasMessageContainingAll("line 1500001", "\"value\"");
        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("0");
    }

    @Test
    void copiesColumnListsAndQueries() throws Exception {
        execute("CREATE TABLE t (ts bigint, value float8, note text)");
        CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
        StringWriter output = new StringWriter();

        copies.copyIn("COPY t (note, ts) FROM STDIN", new StringReader("a\t1\n"));
        copies.copyOut("COPY t (value, ts) TO STDOUT", output);
        copies.copyOut("COPY (SELECT ts + 1 AS next, note FROM t) TO STDOUT CSV HEADER FORCE QUOTE note", output);

        assertThat(output).hasToString("\\N\t1\nnext,note\n2,\"a\"\n");
    }

    @Test
    void mixesParametersWithComputedExpressions() throws SQLException {
        execute("CREATE TABLE t (ts bigint, value float8, note text)");
        try (var insert =
                connection.prepareStatement("INSERT INTO t VALUES (?, ? * 2, ?), (1 + 1, DEFAULT, upper('b'))")) {
            insert.setInt(1, 1);
            insert.setDouble(2, 0.25);
            insert.setString(3, "'); --");
            assertThat(insert.executeUpdate()).isEqualTo(2);
        }
        assertThat(queryRows("SELECT * FROM t ORDER BY ts")).containsExactly("1|0.5|'); --", "2|null|B");
    }

    @Test
    void fillsTablesFromQueries() throws SQLException {
        execute("CREATE TABLE t (ts, value) AS SELECT i, i / 2.0 FROM generate_series(1, 5000) AS s(i)");
        assertThat(execute("INSERT INTO t SELECT ts + 5000, value FROM t")).isEqualTo(5000);
        execute("CREATE TABLE u AS TABLE t WITH NO DATA");
        execute("CREATE TABLE IF NOT EXISTS u AS TABLE t");

        assertThat(queryRows("SELECT count(*), max(ts), max(value) FROM t")).containsExactly("10000|10000|2500");
        assertThat(queryRows("TABLE u")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ts BETWEEN 2 AND 4                        | 1 5
            ts BETWEEN 4 AND 2                        | 1 2 3 4 5
            ts < 1.4 OR 4.6 <= t.ts                   | 2 3 4
            ts = 2.5 OR ts = NULL                     | 1 2 3 4 5
            (ts >= '2') AND (ts < 4 OR ts IN (3, 5))  | 1 4
            ts = 1 OR ts > 1 AND ts > 4               | 2 3 4
            ts > 9223372036854775807 OR ts < -1e30    | 1 2 3 4 5
            ts > (SELECT max(ts) FROM t) - 2          | 1 2 3
            ts < 1e30                                 | ``
            """)
    void deletesExactlyTheMatchingRows(String condition, String expectedKeys) throws SQLException {
        execute("CREATE TABLE t (ts bigint); INSERT INTO t VALUES (1), (2), (3), (4), (5)");

        int deletedCount = execute("DELETE FROM t WHERE " + condition);

        List<String> remainingKeys = queryRows("SELECT ts FROM t ORDER BY ts");
        assertThat(String.join(" ", remainingKeys)).isEqualTo(expectedKeys);
        assertThat(deletedCount).isEqualTo(5 - remainingKeys.size());
    }

    @Test
    void comparesTimesWithoutRoundingAndInTheSessionTimeZone() throws SQLException {
        execute("CREATE TABLE t (day date); INSERT INTO t VALUES ('2020-01-01'), ('2020-01-02')");
        execute("CREATE TABLE u (ts timestamptz); INSERT INTO u VALUES ('2020-01-01 12:59Z'), ('2020-01-01 13:00Z')");
        execute("SET TIME ZONE 'Australia/Melbourne'");

        assertThat(execute("DELETE FROM t WHERE day >= timestamp '2020-01-01 00:00:01'"))
                .isOne();
        assertThat(execute("DELETE FROM u WHERE ts < '2020-01-02'")).isOne();
        assertThat(queryRows("SELECT day, ts FROM t, u")).containsExactly("2020-01-01|2020-01-02 00:00:00+11");
    }

    @Test
    void refusesInvalidWritesAndKeepsTheRows() throws SQLException {
        execute(
                "CREATE TABLE t (id smallint NOT NULL, ts bigint) WITH (time_column = 'ts'); INSERT INTO t VALUES (1, 1)");

        assertSqlError("42P07", () -> execute("CREATE TABLE t (ts bigint)"));
        assertSqlError("42P16", () -> execute("CREATE TABLE u (value float8) WITH (time_column = 'value')"));
        assertSqlError("3F000", () -> execute("CREATE TABLE other.u (ts bigint)"));
        assertSqlError("42P01", () -> execute("DROP TABLE t, u"));
        assertSqlError("42703", () -> execute("INSERT INTO t (missing) VALUES (1)"));
        assertSqlError("42701", () -> execute("INSERT INTO t (ts, ts) VALUES (1, 2)"));
        assertSqlError("42601", () -> execute("INSERT INTO t VALUES (1, 2, 3)"));
        assertSqlError("23502", () -> execute("INSERT INTO t (ts) VALUES (2)")).hasMessageContaining("\"id\"");
        assertSqlError("23502", () -> execute("INSERT INTO t VALUES (2)")).hasMessageContaining("\"ts\"");
        assertSqlError("22003", () -> execute("INSERT INTO t VALUES (2, 2), (40000, 3)"))
                .hasMessageContainingAll("\"id\"", "40000");
        assertSqlError("0A000", () -> execute("DELETE FROM t WHERE ts > 0 RETURNING ts"));
        assertSqlError("0A000", () -> execute("INSERT INTO t VALUES (1, unnest(ARRAY[2, 3]))"));
        assertThat(queryRows("TABLE t")).containsExactly("1|1");
    }

    /** Each condition starts like a range of times, and is not one. */
    @Test
    void deletesTheRowsThatSelectReturns() throws SQLException {
        execute(
                "CREATE TABLE t (id smallint, ts bigint) WITH (time_column = 'ts'); INSERT INTO t VALUES (1, 0), (1, 1), (2, 1), (2, 2)");

        for (String condition : List.of(
                "ts = 1 AND id = 2",
                "ts > 0 IS FALSE",
                "ts > 0 ISNULL",
                "ts BETWEEN 0 AND 1 IS TRUE",
                "ts IN (1) IS TRUE",
                "(ts > 0) = false",
                "0 < ts IS NOT TRUE",
                "ts = ANY (ARRAY[1])",
                "ts NOT IN (2)",
                "ts < id",
                "NOT 0 < ts")) {
            List<String> expectedRows = queryRows("SELECT * FROM t WHERE (%s) IS NOT TRUE".formatted(condition));
            execute("BEGIN");

            assertThat(execute("DELETE FROM t WHERE " + condition))
                    .as(condition)
                    .isEqualTo(4 - expectedRows.size());
            assertThat(queryRows("TABLE t")).as(condition).containsExactlyInAnyOrderElementsOf(expectedRows);
            execute("ROLLBACK");
        }
    }

    @Test
    void changesATableOfTheMostColumns() throws SQLException {
        String columns =
                IntStream.range(1, 1600).mapToObj("meter%d float8"::formatted).collect(Collectors.joining(", "));
        execute("CREATE TABLE t (ts bigint, %1$s); CREATE TEMP TABLE keyed (ts bigint PRIMARY KEY, %1$s)"
                .formatted(columns));
        execute("INSERT INTO t (ts, meter1) VALUES (1, 1), (2, 2); INSERT INTO keyed (ts, meter1) VALUES (1, 1)");

        assertThat(execute("UPDATE t SET meter1 = 5 WHERE ts = 1")).isOne();
        execute(
                "INSERT INTO keyed (ts, meter1) VALUES (1, 2) ON CONFLICT (ts) DO UPDATE SET meter1 = keyed.meter1 + 6");

        assertThat(queryRows("SELECT meter1 FROM t UNION ALL SELECT meter1 FROM keyed ORDER BY 1"))
                .containsExactly("2", "5", "7");
        assertSqlError("54000", () -> execute("ALTER TABLE t ADD note text"));
        assertSqlError("54000", () -> execute("CREATE TABLE wider (ts bigint, note text, %s)".formatted(columns)));
    }

    @Test
    void acceptsOnlyAndACaseExpressionInABound() throws SQLException {
        execute("CREATE TABLE t AS SELECT i::bigint AS ts FROM generate_series(7, 9) i");

        assertThat(execute("DELETE FROM ONLY t WHERE ts = CASE WHEN true AND ts < 9 THEN 8 END"))
                .isOne();
        assertThat(execute("UPDATE ONLY t SET ts = ts + 1")).isEqualTo(2);
        assertThat(queryRows("SELECT ts FROM t ORDER BY 1")).containsExactly("8", "10");
        execute("TRUNCATE ONLY t RESTART IDENTITY");
        assertThat(queryRows("TABLE t")).isEmpty();
    }

    @Test
    void acceptsTheTruncateOfPostgresFdw() throws SQLException {
        execute("CREATE TABLE t AS SELECT 1::bigint AS ts");

        execute("TRUNCATE public.t CONTINUE IDENTITY RESTRICT");

        assertThat(queryRows("TABLE t")).isEmpty();
    }
}
