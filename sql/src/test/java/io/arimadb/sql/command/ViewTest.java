package io.arimadb.sql.command;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.type.PgType;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.sql.EmbeddedCluster;
import io.arimadb.sql.SqlTestBase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ViewTest extends SqlTestBase {
    @BeforeEach
    void createTable() throws SQLException {
        execute("CREATE TABLE t AS SELECT i, i * 1.5::float8 AS x FROM generate_series(1, 4) s(i)");
    }

    @AfterEach
    void dropViews() throws SQLException {
        execute("DROP VIEW IF EXISTS v, w");
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void readsTheCurrentRowsThroughOtherViews(int minFragmentRows) throws SQLException {
        execute("SET min_fragment_rows = " + minFragmentRows);
        execute("CREATE VIEW v (id) AS SELECT * FROM t WHERE i > 2; CREATE VIEW w AS SELECT sum(x) AS total FROM v");
        execute("INSERT INTO t VALUES (5, 1)");

        assertThat(queryRows(
                        "SELECT a.id, b.y, total FROM v a JOIN v b(id, y) USING (id), w WHERE a.id < 5 ORDER BY 1"))
                .containsExactly("3|4.5|11.5", "4|6|11.5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM t",
                "SELECT x AS i, i AS x FROM t WHERE i > 1 OR x < 0",
                "SELECT i + 1 AS i, x FROM t",
                "SELECT b.* FROM t a LEFT JOIN t b ON b.i = a.i + 2",
                "SELECT i, sum(x) AS x FROM t GROUP BY i",
                "SELECT i, sum(x) AS x FROM t GROUP BY ROLLUP (i)",
                "SELECT i, sum(x) OVER (ORDER BY i) AS x FROM t",
                "SELECT * FROM t ORDER BY i DESC LIMIT 2",
                "SELECT DISTINCT ON (i % 2) i, x FROM t ORDER BY i % 2, i",
                "SELECT * FROM t UNION ALL SELECT NULL, 3"
            })
    void givesTheRowsOfItsSubqueryUnderAnyCondition(String query) throws SQLException {
        execute("CREATE VIEW v AS " + query);
        for (String condition : List.of(
                "v.i = 3",
                "2 < v.i AND v.x <= 5",
                "v.i BETWEEN 2 AND 3",
                "3 IN (v.i, 3)",
                "v.i IN (1, 3, NULL)",
                "v.i <> ALL ('{}')",
                "v.i = ANY ('{3,4}')",
                "v.i IS NULL")) {
            for (String from : List.of("%s v", "t FULL JOIN %s v ON t.i = v.i")) {
                String sql = "SELECT v.* FROM " + from + " WHERE " + condition;
                assertThat(queryRows(sql.formatted("v")))
                        .as(sql)
                        .containsExactlyInAnyOrderElementsOf(queryRows(sql.formatted("(" + query + ")")));
            }
        }
    }

    @Test
    void narrowsTheScanByAConditionOnItsColumns() throws SQLException {
        execute("CREATE VIEW v AS SELECT i AS id, sum(x) AS total FROM t GROUP BY i; CREATE VIEW w AS TABLE v");
        assertThat(String.join("\n", queryRows("EXPLAIN SELECT * FROM w WHERE id BETWEEN 1 AND 2")))
                .contains("scan t, in a time range");
    }

    @Test
    void readsATableAndNotTheCommonOrTemporaryTableOfItsName() throws SQLException {
        execute("CREATE VIEW v AS SELECT count(*) FROM t; CREATE TEMP TABLE t (i integer)");
        assertThat(queryRows("WITH t AS (SELECT 1) TABLE v")).containsExactly("4");
    }

    @Test
    void passesNoTemporaryTableToItsFunction() throws SQLException {
        execute("INSERT INTO t VALUES (9, 1); CREATE VIEW v AS SELECT missing_count FROM arima_gaps('t', 'x')");
        execute("CREATE TEMP TABLE t AS SELECT * FROM public.t WHERE i < 9");

        assertThat(queryRows("TABLE v")).containsExactly("4");
    }

    @Test
    void bindsARegclassLiteral() throws SQLException {
        execute("CREATE VIEW v AS SELECT relpersistence FROM pg_class WHERE oid = 't'::regclass");
        execute("CREATE TEMP TABLE t (i integer)");

        assertThat(queryRows("TABLE v")).containsExactly("p");
    }

    @Test
    void bindsEveryFormOfARegclassLiteral() throws SQLException {
        execute("""
        CREATE VIEW v AS SELECT ' T '::regclass::oid, CAST('"t"' AS regclass)::oid AS quoted, pg_table_size('t'),
            'pg_class'::regclass::oid AS system, '1259'::regclass::oid AS number""");
        List<String> expected = queryRows("TABLE v");
        execute("CREATE TEMP TABLE t (i integer); SET search_path = pg_catalog");

        assertThat(queryRows("TABLE public.v")).isEqualTo(expected);
        execute("RESET search_path");
    }

    @Test
    void ignoresTheSearchPathOfItsReader() throws SQLException {
        execute("CREATE VIEW v AS SELECT count(*) FROM t; SET search_path = pg_catalog");

        assertThat(queryRows("TABLE public.v")).containsExactly("4");
        execute("RESET search_path");
    }

    @Test
    void refusesTheTemporaryTableOfAnotherSession() throws SQLException {
        try (Connection other = EmbeddedCluster.getShared().connect()) {
            execute(other, "CREATE TEMP TABLE private_rows AS TABLE t");
            String name = queryRows("SELECT table_name FROM arimadb_tables WHERE table_name LIKE '%.private_rows'")
                    .getFirst();

            assertSqlError("42P01", () -> execute("CREATE VIEW v AS TABLE \"%s\"".formatted(name)));
            assertSqlError(
                    "42P01", () -> execute("CREATE VIEW v AS SELECT * FROM arima_gaps('%s', 'x')".formatted(name)));
        }
    }

    @Test
    void makesCreateTableIfNotExistsSkip() throws SQLException {
        execute("CREATE VIEW v AS SELECT 1; CREATE TABLE IF NOT EXISTS v (i integer)");

        assertThat(queryRows("TABLE v")).containsExactly("1");
    }

    @Test
    void keepsItsColumnsWhenATableGainsOne() throws SQLException {
        execute(
                "CREATE TABLE u AS SELECT 7 AS j; CREATE VIEW v AS SELECT * FROM t, u WHERE i = 2; ALTER TABLE t ADD note text");
        assertThat(queryRows("TABLE v")).containsExactly("2|3|7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(a, b, c, d) AS SELECT * FROM t JOIN u ON t.i = u.i",
                "AS SELECT * FROM t NATURAL JOIN u",
                "AS SELECT *, -i AS j FROM t ORDER BY 3 LIMIT 1",
                "AS SELECT i FROM u WHERE EXISTS (SELECT 1 FROM t WHERE t.i = u.i AND y > 0)",
                "AS SELECT i, y FROM t JOIN u USING (i) WHERE y = 7",
                "AS SELECT * FROM u JOIN t a(j) ON i = j",
                "AS SELECT count(*), sum(x) FROM t WHERE i > 1",
                "AS TABLE t UNION ALL SELECT 0, 0"
            })
    void keepsItsRowsWhenATableGainsAColumnOrIsReplaced(String definition) throws SQLException {
        execute("CREATE TABLE u AS SELECT 2 AS i, 7 AS y; CREATE VIEW v " + definition);
        List<String> expectedRows = queryRows("TABLE v");
        assertThat(expectedRows).isNotEmpty();
        for (String change : List.of(
                "ALTER TABLE t ADD y integer",
                "CREATE TABLE reordered WITH (time_column = 'i') AS SELECT y, x, i FROM t; DROP TABLE t; ALTER TABLE reordered RENAME TO t")) {
            execute(change);
            for (int minFragmentRows : List.of(-1, 0)) {
                execute("SET min_fragment_rows = " + minFragmentRows);
                assertThat(queryRows("TABLE v")).as(change).containsExactlyInAnyOrderElementsOf(expectedRows);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"7 AS y", "7 AS x"})
    void refusesToReadAnotherColumnAtThePositionOfAMissingOne(String nextColumns) throws SQLException {
        execute("CREATE VIEW v AS SELECT a FROM t r(a); DROP TABLE t; CREATE TABLE t AS SELECT " + nextColumns);

        assertSqlError("42703", () -> execute("TABLE v"));
    }

    @Test
    void narrowsTheScanOfATableThatHasGainedAColumn() throws SQLException {
        execute("CREATE VIEW v AS TABLE t; ALTER TABLE t ADD note text");

        assertThat(String.join("\n", queryRows("EXPLAIN SELECT * FROM v WHERE i = 2")))
                .contains("scan t, in a time range");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM u WHERE ts >= '2024-01-02'",
                "SELECT count(*) FROM u WHERE ts + interval '1 hour' BETWEEN '2024-01-02' AND timestamptz '2024-01-09'",
                "SELECT sum(x) FROM u WHERE ts IN ('2024-01-02', '2024-01-02 01:00')",
                "SELECT sum(x) FROM u WHERE ts = ANY ('{2024-01-02}')",
                "SELECT sum(x) FROM u WHERE ts = ANY (ARRAY['2024-01-02']::timestamptz[])",
                "SELECT count(*) FROM arima_gaps('u', 'x', time_from => '2024-01-02')"
            })
    void readsItsLiteralsInTheZoneOfItsCreation(String query) throws SQLException {
        execute(
                "CREATE TABLE u AS SELECT timestamptz '2024-01-01' + x * interval '1 hour' AS ts, x FROM generate_series(0, 47) s(x) WHERE x <> 20");
        execute("SET TIME ZONE 'Europe/Berlin'; CREATE VIEW v AS " + query);
        List<String> expectedRows = queryRows(query);

        execute("SET TIME ZONE 'Australia/Melbourne'");

        assertThat(queryRows(query)).isNotEqualTo(expectedRows);
        assertThat(queryRows("TABLE v")).isEqualTo(expectedRows);
    }

    @Test
    void readsTodayAsTheDayOfItsCreation() throws SQLException {
        // The dates of these zones always differ.
        execute("SET TIME ZONE 'Pacific/Kiritimati'; CREATE VIEW v AS SELECT 'today'::date::text");
        List<String> expectedRows = queryRows("TABLE v");

        execute("SET TIME ZONE 'Pacific/Pago_Pago'");

        assertThat(queryRows("TABLE v")).isEqualTo(expectedRows);
    }

    @Test
    void isBoundAtAddColumnIfItHasOnlyItsText() throws SQLException {
        StoredView.Column column = StoredView.Column.newBuilder()
                .setName("count")
                .setQueryName("count")
                .setTypeOid(PgType.INT8.getOid())
                .build();
        execute("CREATE TABLE u AS SELECT 2 AS i, 7 AS y");
        try (Transaction transaction =
                EmbeddedCluster.getShared().getCoordinator().getTables().begin(UserIdentity.FIRST_ADMINISTRATOR)) {
            transaction.createView(
                    StoredView.newBuilder()
                            .setName("v")
                            .setQuery("SELECT count(*) FROM T NATURAL JOIN u")
                            .addColumns(column)
                            .build(),
                    false);
            transaction.commit();
        }

        execute("ALTER TABLE t ADD y integer; ALTER TABLE u ADD x float8");

        assertThat(queryRows("TABLE v")).containsExactly("1");
    }

    @Test
    void namesRepeatedColumnsByPosition() throws SQLException {
        assertSqlError("42701", () -> execute("CREATE VIEW v AS SELECT 1, 2"));
        execute("CREATE VIEW v (a, b) AS SELECT 1, 2");
        assertThat(queryRows("SELECT b, a FROM v")).containsExactly("2|1");
    }

    @Test
    void replansAPreparedStatementAfterAReplacement() throws SQLException {
        execute("CREATE VIEW v AS SELECT 1 AS n");
        try (PreparedStatement statement = connection.prepareStatement("SELECT n FROM v")) {
            for (int expected = 1; expected < 9; expected++) {
                try (ResultSet result = statement.executeQuery()) {
                    result.next();
                    assertThat(result.getInt(1)).isEqualTo(expected);
                }
                execute("CREATE OR REPLACE VIEW v AS SELECT %d AS n".formatted(expected + 1));
            }
        }
    }

    @Test
    void keepsTheCallsOfTwoViewsApart() throws SQLException {
        execute("SELECT * FROM arima_generate('u', row_count => 200, ar => ARRAY[0.5])");
        String fitId = queryRows("SELECT fit_id FROM arima_fit('u', 'value', '(1,0,0)')")
                .getFirst();
        execute(
                "CREATE VIEW v AS SELECT * FROM arima_forecast(%1$s, 2); CREATE VIEW w AS SELECT * FROM arima_forecast(%1$s, 3)"
                        .formatted(fitId));

        assertThat(queryRows("SELECT (SELECT count(*) FROM v), (SELECT count(*) FROM w)"))
                .containsExactly("2|3");
    }

    /** The type of the second call's time column is unknown until the statement runs. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            timestamptz '2024-01-01 00:00+00' + i * interval '1 hour' | time > '2024-01-09 10:00'                | 17
            timestamptz '2024-01-01 00:00+00' + i * interval '1 hour' | time IN ('2024-01-09 04:00', 'other')    | 1
            timestamptz '2024-01-01 00:00+00' + i * interval '1 hour' | time > '2024-01-09 10:00+00'             | 22
            timestamp '2024-01-01' + i * interval '1 hour'            | time > '2024-01-09 10:00'                | 22
            date '2024-01-01' + i                                     | time BETWEEN '2024-07-30' AND 'tomorrow' | 14
            i                                                         | time > '210'                             | 14
            """)
    void comparesAForecastsTimeWithALiteralInItsOwnTimeZone(String time, String condition, String expectedCount)
            throws SQLException {
        execute("CREATE TABLE u AS SELECT %s AS ts, sin(i * i) AS y FROM generate_series(1, 200) s(i)".formatted(time));
        String fitId =
                queryRows("SELECT fit_id FROM arima_fit('u', 'y', '(1,0,0)')").getFirst();
        execute("SET timezone = 'America/New_York'");
        execute("""
                CREATE VIEW v AS SELECT count(*) FROM (SELECT step FROM arima_forecast(%1$s, 1)) first_call,
                    arima_forecast((SELECT %1$s), 24) WHERE %2$s""".formatted(fitId, condition));
        execute("SET timezone = 'Asia/Kolkata'");

        assertThat(queryRows("TABLE v")).containsExactly(expectedCount);
    }

    @Test
    void appearsInTheCatalogs() throws SQLException {
        execute("CREATE VIEW v AS SELECT i, interval '1 day' AS step FROM t");

        assertThat(
                        queryRows(
                                "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 'v' ORDER BY ordinal_position"))
                .containsExactly("i|integer", "step|interval");
        assertThat(queryRows("SELECT relkind, pg_get_viewdef(oid, true) FROM pg_class WHERE relname = 'v'"))
                .containsExactly("v|SELECT i, interval '1 day' AS step FROM t");
    }

    @Test
    void followsTransactionsAndOwnership() throws SQLException {
        execute("BEGIN; CREATE VIEW v AS TABLE t; ROLLBACK");
        assertSqlError("42P01", () -> execute("TABLE v"));
        execute("CREATE VIEW v AS SELECT count(*) FROM t");
        EmbeddedCluster cluster = EmbeddedCluster.getShared();
        try (Connection reader = cluster.connectAnalyst(cluster.getPort(), "view_reader")) {
            assertThat(queryRows(reader, "TABLE v")).containsExactly("4");
            assertSqlError("42501", () -> execute(reader, "DROP VIEW v"));
            assertSqlError("42501", () -> execute(reader, "CREATE OR REPLACE VIEW v AS SELECT 1"));
            execute(reader, "CREATE VIEW w AS TABLE v");
        }
        assertSqlError("55000", () -> execute("DROP USER view_reader"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CREATE VIEW t AS SELECT 1                                        | 42P07
            CREATE VIEW v AS SELECT 1                                        | 42P07
            CREATE TABLE v (i integer)                                       | 42P07
            ALTER TABLE t RENAME TO v                                        | 42P07
            INSERT INTO v VALUES (1)                                         | 42809
            DROP TABLE v                                                     | 42809
            DROP VIEW t                                                      | 42809
            SELECT * FROM arima_fit('v', 'x', '(1,0,0)')                     | 42809
            CREATE OR REPLACE VIEW v AS TABLE v                              | 54000
            CREATE VIEW w AS SELECT * FROM arima_fit('t', 'x', '(1,0,0)')    | 0A000
            CREATE VIEW w AS SELECT pg_cancel_backend(1)                     | 0A000
            CREATE TEMP TABLE u (i integer); CREATE VIEW w AS TABLE u        | 42P01
            CREATE TEMP TABLE t (i integer); CREATE VIEW w AS TABLE t        | 42P01
            CREATE TEMP TABLE v (i integer); DROP VIEW v                     | 42809
            DROP TABLE IF EXISTS v                                           | 42809
            ALTER TABLE IF EXISTS v ADD note text                            | 42809
            """)
    void refusesAnInvalidStatement(String sql, String expectedSqlState) throws SQLException {
        execute("CREATE VIEW v AS TABLE t");
        assertSqlError(expectedSqlState, () -> execute(sql));
        assertThat(queryRows("SELECT count(*) FROM v")).containsExactly("4");
    }
}
