package io.arimadb.sql.wire;

import static io.arimadb.sql.wire.WireClient.encodeMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.SqlTestBase;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An undeclared parameter has the type of its first use, as in PostgreSQL 15. */
class ParameterTypeTest extends SqlTestBase {
    @BeforeEach
    void createTables() throws Exception {
        execute("CREATE TABLE t (ts timestamptz, day date, price numeric); CREATE TABLE u (ts date)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ts < $1 AND ts >= $1::date             | TIMESTAMPTZ
            ts >= $1::date AND ts < $1             | DATE
            ts < $1::date + 1 AND ts >= $1         | DATE
            ts >= $1 AND ts < $1::date + 1         | TIMESTAMPTZ
            ts >= ($1) AND ts < $1::date + 1       | TIMESTAMPTZ
            ts BETWEEN date($1) AND $1::timestamp  | DATE
            """)
    void selectAndDeleteAgree(String condition, PgType expectedType) throws Exception {
        assertThat(describeParameter("SELECT * FROM t WHERE " + condition)).isEqualTo(expectedType);
        assertThat(describeParameter("DELETE FROM t WHERE " + condition)).isEqualTo(expectedType);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT count(*) FILTER (WHERE ts >= $1) FROM t WHERE day <= $1         | TIMESTAMPTZ
            SELECT * FROM t WHERE day <= $1 AND ts <= $1                           | DATE
            SELECT CASE WHEN ts > $1 THEN $1::date END FROM t                      | TIMESTAMPTZ
            SELECT * FROM u JOIN t USING (ts) WHERE ts < $1                        | TIMESTAMPTZ
            SELECT * FROM t WHERE ts > $1 AND day IN (SELECT ts FROM u WHERE ts > $1) | TIMESTAMPTZ
            INSERT INTO t (day, ts) VALUES ($1::date + 1, $1)                      | DATE
            INSERT INTO t (ts, price) VALUES (now(), $1)                           | NUMERIC
            """)
    void firstUseDecides(String sql, PgType expectedType) throws Exception {
        assertThat(describeParameter(sql)).isEqualTo(expectedType);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        INSERT INTO u SELECT $1                                                     | DATE
        INSERT INTO u (SELECT $1 AS day FROM t LIMIT 1) ON CONFLICT DO NOTHING      | DATE
        INSERT INTO t (day, price, ts) SELECT *, $1, now() FROM u                   | NUMERIC
        INSERT INTO u SELECT $1 WHERE NOT EXISTS (SELECT 1 FROM u WHERE ts = $1)    | DATE
        INSERT INTO t WITH days AS (TABLE u) SELECT $1, ts FROM days                | TIMESTAMPTZ
        INSERT INTO t (ts, day) SELECT $1, $1::timestamptz::date                    | TIMESTAMPTZ
        INSERT INTO u SELECT $1::timestamp                                          | TIMESTAMP
        """)
    void parameterThatAQueryInsertsHasTheTypeOfItsColumn(String sql, PgType expectedType) throws Exception {
        assertThat(describeParameter(sql)).isEqualTo(expectedType);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO t (ts, day) SELECT $1, $1::date",
                "INSERT INTO t (ts) SELECT $1 WHERE NOT EXISTS (SELECT 1 FROM t WHERE day = $1)",
                "INSERT INTO t (ts, day) SELECT $1, $1::date UNION ALL SELECT ts, day FROM t",
                "INSERT INTO t (ts, day) SELECT a::timestamptz, b FROM (SELECT $1 AS a, $1::date AS b) AS s",
                "INSERT INTO t (ts, day) SELECT a::timestamptz, b FROM (VALUES ($1, $1::date)) AS s (a, b)",
                "INSERT INTO t (day, ts) VALUES ($1, $1)",
                "INSERT INTO t (day, ts) VALUES ($1, ($1))",
                "INSERT INTO t (day, ts) VALUES ($1, coalesce($1, now()))",
                "UPDATE t SET day = $1, ts = $1",
                "UPDATE t SET day = $1, ts = ($1)",
                "UPDATE t SET day = $1, ts = coalesce($1, ts)",
                "UPDATE t SET day = $1, ts = $1::timestamptz"
            })
    void refusesAParameterWhoseTypeWouldDiscardTheTimeOfDay(String sql) throws Exception {
        assertRefusesParameter(sql);
    }

    /** PostgreSQL refuses some of them, but no value loses a part. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        INSERT INTO t (ts, price) SELECT now(), $1 WHERE $1 > 0                     | INT4
        INSERT INTO t (ts) SELECT $1 UNION ALL SELECT ts FROM t                     | TIMESTAMPTZ
        INSERT INTO t (ts) SELECT a::timestamptz FROM (SELECT $1 AS a) AS s         | TEXT
        INSERT INTO t (ts, day) VALUES ($1, $1)                                     | TIMESTAMPTZ
        UPDATE t SET ts = $1, day = $1                                              | TIMESTAMPTZ
        UPDATE t SET ts = ($1), day = coalesce($1, day)                             | TIMESTAMPTZ
        UPDATE t SET ts = coalesce($1, ts), day = $1                                | TIMESTAMPTZ
        UPDATE t SET day = $1 WHERE ts < $1                                         | TIMESTAMPTZ
        UPDATE t SET day = $1, ts = s.x FROM (SELECT $1::timestamptz AS x) AS s     | TIMESTAMPTZ
        UPDATE t SET price = $1 WHERE $1 > 0                                        | NUMERIC
        """)
    void acceptsAParameterWhoseTypeKeepsEachAssignedValue(String sql, PgType expectedType) throws Exception {
        assertThat(describeParameter(sql)).isEqualTo(expectedType);
    }

    @Test
    @ExpectedToFail(value = "a double counts as wider than a bigint", withExceptions = AssertionError.class)
    void refusesAParameterWhoseTypeWouldRoundALongInteger() throws Exception {
        execute("CREATE TABLE counters (ts timestamp, estimate float8, total bigint)");
        try {
            assertRefusesParameter("UPDATE counters SET estimate = $1, total = coalesce($1, total)");
        } finally {
            execute("DROP TABLE counters");
        }
    }

    @Test
    void refusesAParameterWhoseTargetColumnsHaveDifferentTypes() throws Exception {
        execute("CREATE TABLE periods (ts timestamp, end_time timestamp)");
        assertThat(describeParameter("INSERT INTO periods SELECT $1, $1")).isEqualTo(PgType.TIMESTAMP);

        assertRefusesParameter("INSERT INTO t (day, ts) SELECT $1, $1");
    }

    private static void assertRefusesParameter(String sql) throws Exception {
        try (WireClient client = WireClient.openSession()) {
            client.sendBytes(encodeMessage('P', "", sql, (short) 0), encodeMessage('S'));
            var response = client.readMessage();
            assertThat(response.getSummary()).isEqualTo("E:42P08");
            assertThat(new String(response.payload(), UTF_8)).contains("for parameter $1,");
        }
    }

    private static PgType describeParameter(String sql) throws Exception {
        try (WireClient client = WireClient.openSession()) {
            client.sendBytes(encodeMessage('P', "", sql, (short) 0), encodeMessage('D', "S"), encodeMessage('S'));
            assertThat(client.readMessage().getSummary()).isEqualTo("1");
            byte[] description = client.readMessage().payload();
            return PgType.findByOid(
                            Ints.fromByteArray(Arrays.copyOfRange(description, Short.BYTES, description.length)))
                    .orElseThrow();
        }
    }
}
