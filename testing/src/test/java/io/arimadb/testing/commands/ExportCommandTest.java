package io.arimadb.testing.commands;

import static io.arimadb.expression.token.SqlQuoting.quoteString;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.client.Client;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class ExportCommandTest {
    private static final String COLUMNS = """
            (meter integer, ts timestamptz, small smallint, big bigint, single real, "Double ""kWh"" used" double precision, local timestamp, day date,
            flag boolean, label text, doubles double precision[], integers integer[], texts text[], PRIMARY KEY (meter, ts))""";

    private static Client client;

    @TempDir
    Path directory;

    @BeforeAll
    static void createTable() throws SQLException {
        client = new Client(ProcessCluster.getShared().connect());
        client.executeUpdate("CREATE TABLE exported " + COLUMNS);
        client.executeUpdate("""
                INSERT INTO exported VALUES
                (-1, '1969-12-31 23:59:59Z', -32768, 9007199254740993, 0.1, 1e-320, '0001-01-01 00:00:00.000001', '9999-12-31', true, 'é,"x"',
                    '{0.1,NULL,-Infinity}', '{}', ARRAY['a "b", \\c', 'NULL', NULL, '', '[d]']),
                (-1, '2024-01-31 13:30+11', NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)""");
        client.executeUpdate("""
                INSERT INTO exported (meter, ts, "Double ""kWh"" used", label)
                SELECT i % 7, timestamptz '2024-01-01Z' + i * interval '1 s', i / 3::float8, lpad(i::text, 5, '0') FROM generate_series(1, 5000) AS i""");
    }

    @AfterAll
    static void dropTables() throws SQLException {
        client.executeUpdate("DROP TABLE IF EXISTS exported, exported_parquet, exported_csv");
        client.close();
    }

    @Test
    void parquetLoadsIntoANewTableWithTheSameTypesAndRows() throws Exception {
        Path file = directory.resolve("o'clock [1].parquet");
        assertThat(runCommand("export --table exported", file).checkSuccess()).startsWith("Wrote 5002 rows");
        runCommand("load --table exported_parquet --series-columns meter --time-column ts", file)
                .checkSuccess();

        assertThat(client.getSchema("exported_parquet")).isEqualTo(client.getSchema("exported"));
        assertThat(readRows("exported_parquet")).isEqualTo(readRows("exported"));
    }

    @Test
    void csvOfAQueryLoadsIntoATableWithTheSameRows() throws Exception {
        Path file = directory.resolve("rows.csv.gz");
        runCommand("export --query", "SELECT * FROM exported ORDER BY ts DESC; ", file)
                .checkSuccess();
        client.executeUpdate("CREATE TABLE exported_csv " + COLUMNS);
        runCommand("load --table exported_csv", file).checkSuccess();

        assertThat(readRows("exported_csv")).isEqualTo(readRows("exported"));
    }

    @Test
    void parquetHasTheTypesOfAQuery() throws Exception {
        Path file = directory.resolve("result.parquet");
        String query = """
                SELECT 1.25 AS n, time '13:30' AS t, interval '1 day' AS i, ARRAY[date '2024-01-31'] AS d, '' AS e, 'NaN'::float8 AS f -- a comment""";
        runCommand("export --query", query, file).checkSuccess();

        try (Client duckDb = new Client(DriverManager.getConnection("jdbc:duckdb:"))) {
            assertThat(duckDb.executeQuery("SELECT typeof(COLUMNS(*)) || ' ' || COLUMNS(*)::VARCHAR FROM "
                                    + quoteString(file.toString()))
                            .rows()
                            .getFirst()
                            .values())
                    .containsExactly(
                            "DOUBLE 1.25",
                            "TIME 13:30:00",
                            "VARCHAR 1 day",
                            "DATE[] [2024-01-31]",
                            "VARCHAR ",
                            "DOUBLE nan");
        }
    }

    @Test
    void parquetKeepsTheOrderOfAQuery() throws Exception {
        Path file = directory.resolve("ordered.parquet");
        runCommand("export --query", "SELECT i FROM generate_series(0, 299999) AS i ORDER BY i", file)
                .checkSuccess();

        try (Client duckDb = new Client(DriverManager.getConnection("jdbc:duckdb:"))) {
            assertThat(duckDb.executeQuery(
                                    "SELECT count(*) AS n FROM read_parquet(%s, file_row_number = true) WHERE i = file_row_number"
                                            .formatted(quoteString(file.toString())))
                            .getColumn("n", Long.class))
                    .containsExactly(300_000L);
        }
    }

    @Test
    void writesForecastAsParquet() throws Exception {
        client.executeQuery("SELECT * FROM arima_generate('exported_forecast', 200, ar => ARRAY[0.5])");
        long fitId = client.executeQuery("SELECT fit_id FROM arima_fit('exported_forecast', 'value', '(1,0,0)')")
                .getColumn("fit_id", Long.class)
                .getFirst();
        client.executeUpdate("DELETE FROM exported_forecast WHERE ts = (SELECT min(ts) FROM exported_forecast)");

        Programs.Result result = runCommand(
                "export --query",
                "SELECT * FROM arima_forecast(%d, steps => 3)".formatted(fitId),
                directory.resolve("forecast.parquet"));

        assertThat(result.checkSuccess()).startsWith("Wrote 3 rows");
        assertThat(result.stderr()).containsOnlyOnce("has changed since");
    }

    @Test
    void integerTimesThatResembleDatesStayIntegers() throws Exception {
        client.executeUpdate("CREATE TABLE exported_days AS SELECT 20240301::bigint AS ts, 2.5::float8 AS v");
        Path file = directory.resolve("days.parquet");
        runCommand("export --table exported_days", file).checkSuccess();

        assertThat(runCommand("load --table exported_days_copy", file).checkSuccess())
                .contains("\"ts\" bigint");
    }

    @Test
    void writesMadlibTables() throws Exception {
        client.executeQuery("SELECT * FROM arima_generate('exported_source', 200, ar => ARRAY[0.5])");
        client.executeQuery("SELECT madlib.arima_train('exported_source', 'exported_model', 'ts', 'value')");

        assertThat(runCommand("export --table exported_model", directory.resolve("model.csv"))
                        .checkSuccess())
                .startsWith("Wrote 1 rows");
        assertThat(runCommand("export --table public.exported_model_summary", directory.resolve("summary.parquet"))
                        .checkSuccess())
                .startsWith("Wrote 1 rows");
    }

    @Test
    void failedQueryLeavesNoFile() throws Exception {
        Programs.Result result = runCommand(
                "export --query",
                "SELECT 1 / (900000 - i) FROM generate_series(1, 1000000) AS i",
                directory.resolve("failed.parquet"));

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains("division by zero").doesNotContain("\tat ");
        assertThat(directory).isEmptyDirectory();
    }

    private static Programs.Result runCommand(String command, Object... arguments) throws IOException {
        return Arimadb.runCommand(ProcessCluster.getShared().getClientEnvironment(), command, arguments);
    }

    private static String readRows(String table) throws SQLException, IOException {
        StringWriter text = new StringWriter();
        client.getCopyManager().copyOut("COPY (SELECT * FROM %s ORDER BY meter, ts) TO STDOUT".formatted(table), text);
        return text.toString();
    }
}
