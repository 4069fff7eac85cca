package io.arimadb.sql.statement;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static io.arimadb.sql.statement.StatementParser.parseStatements;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.sql.ByteMutator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementParserTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE IF NOT EXISTS public.\"T\" (a timestamp(3) with time zone NOT NULL, b numeric(9,3)) DISTRIBUTED BY (a)",
                "CREATE TABLE t (a, b) WITH (time_column = 'a') AS WITH data AS (SELECT 1, 2) TABLE data WITH NO DATA",
                "INSERT INTO t (a, b) VALUES (-1.5e3, $1::float8), (date '2020-01-01', abs(1 + 2)), (NULL, E'\\x41')",
                "INSERT INTO t (SELECT * FROM u JOIN v ON true)",
                "DELETE FROM t AS x WHERE (x.a BETWEEN 1 AND $2 OR 5 < a) AND a IN (1, now() - interval '1 day')",
                "COPY t (a, b) FROM STDIN (FORMAT csv, HEADER match, DELIMITER ';', NULL 'NA', FORCE_NULL (b))",
                "COPY (SELECT 1) TO STDOUT WITH DELIMITER AS '|' CSV HEADER QUOTE $$'$$ FORCE QUOTE *",
                "START TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY",
                "SET LOCAL search_path TO a, 'b'",
                "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE",
                "DECLARE c NO SCROLL CURSOR WITHOUT HOLD FOR SELECT 1",
                "FETCH FORWARD 10 FROM c",
                "CREATE USER a WITH LOGIN SUPERUSER ENCRYPTED PASSWORD 'x'",
                "CREATE INDEX IF NOT EXISTS i ON t USING btree (a)",
                "DROP TABLE IF EXISTS a, b CASCADE"
            })
    void parsesValidStatementAndRefusesMutationsCleanly(String sql) {
        assertThat(parseStatements(sql)).hasSize(1);
        assertThat(ByteMutator.countRefusedMutations(
                        sql.getBytes(UTF_8), 5000, bytes -> parseStatements(new String(bytes, UTF_8))))
                .isPositive();
    }

    @Test
    void splitsOnlyAtSemicolonTokens() {
        assertThat(parseStatements(";SELECT ';' /* ; */ + 1;; (VALUES (2)) -- ;"))
                .containsExactly(new Statement.Query("SELECT ';' /* ; */ + 1"), new Statement.Query("(VALUES (2))"));
    }

    @Test
    void passesOnlyGeneralExpressionsToTheQueryEngine() {
        Statement insert = parseStatements(
                        "INSERT INTO public.t VALUES ('2020-01-01'::timestamp, -1, $1, 1 + 2, 1.25::numeric(3, 1))")
                .getFirst();

        assertThat(((Statement.InsertValues) insert).computedQuery())
                .isEqualTo("SELECT (1 + 2), (1.25::numeric(3, 1))");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            UPDATE t SET a = 1 RETURNING a                     | RETURNING
            LISTEN a                                           | LISTEN
            BEGIN ISOLATION LEVEL SERIALIZABLE                 | isolation level
            COPY t FROM 'input.csv'                            | server file
            COPY t TO PROGRAM 'cat'                            | program
            CREATE TABLE t (a int UNIQUE)                      | UNIQUE
            CREATE TABLE t (a int NOT NULL DEFAULT 1)          | DEFAULT
            CREATE TABLE t (a int, CONSTRAINT c CHECK (a > 0)) | CHECK
            CREATE TABLE t (a serial)                          | serial
            CREATE TABLE t (a int, b money[])                  | money[]
            CREATE TEMP VIEW v AS SELECT 1                     | CREATE TEMPORARY VIEW
            CREATE UNIQUE INDEX i ON t (a)                     | CREATE UNIQUE
            ALTER TABLE t DROP b                               | ALTER TABLE other than RENAME TO and ADD COLUMN
            WITH x AS (SELECT 1) INSERT INTO t TABLE x         | WITH before INSERT
            INSERT INTO t SELECT 1 RETURNING a                 | RETURNING
            """)
    void namesUnsupportedFeatures(String sql, String expectedText) {
        assertSqlError("0A000", () -> parseStatements(sql)).hasMessageContaining(expectedText);
    }

    @Test
    void refusesDeepNestingWithoutOverflowingTheStack() {
        assertSqlError("54000", () -> parseStatements("DELETE FROM t WHERE " + "(".repeat(100_000)));
    }
}
