package io.arimadb.testing.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the catalog queries of real clients. */
@Tag("process")
class CatalogClientsTest {
    private static final String PYTHON = "/usr/bin/python3";

    private static ProcessCluster cluster;
    private static Connection connection;

    @BeforeAll
    static void createTable() throws SQLException {
        cluster = ProcessCluster.getShared();
        connection = cluster.connect();
        try (var statement = connection.createStatement()) {
            statement.execute("CREATE TABLE listed_load (ts timestamptz, \"Load MW\" double precision, note text)");
            statement.execute(
                    "CREATE TABLE keyed_load (ts date, mw real, \"Meter\" text, PRIMARY KEY (\"Meter\", ts))");
        }
    }

    @AfterAll
    static void dropTable() throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.execute("DROP TABLE IF EXISTS listed_load, keyed_load, pandas_load");
        }
        connection.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            \\d;                public|listed_load|table|arimadb
            \\dt;               public|listed_load|table|arimadb
            \\dt+ listed*;      public|listed_load|table|arimadb|permanent|column_blocks|0 bytes
            \\d listed_load;    ts|timestamp with time zone||not null
            \\d+ listed_load;   Load MW|double precision||||plain
            \\d keyed_load;     ts|date||not null
            \\di;               public|keyed_load_pkey|index|arimadb|keyed_load
            \\dp listed_load;   public|listed_load|table
            \\dv;               public|arima_fits|view|arimadb
            \\d arima_fits;     ar_params|double precision[]
            \\du;               arimadb|Superuser
            \\l;                arimadb|arimadb|UTF8
            \\dn;               public|arimadb
            \\df;               public|arima_wait|SETOF record|search_id bigint
            \\df madlib.*;      madlib|arima_train
            """)
    void answersPsqlCommands(String command, String expectedText) {
        assumeTrue(Programs.isInstalled("psql", "--version"));
        String output = Programs.run(cluster.getClientEnvironment(), List.of("psql", "-XA", "-c", command))
                .checkSuccess();
        assertThat(output).contains(expectedText);
    }

    @Test
    void answersJdbcMetadataCalls() throws SQLException {
        DatabaseMetaData metadata = connection.getMetaData();
        assertThat(readRows(metadata.getCatalogs(), "TABLE_CAT")).containsExactly("arimadb");
        assertThat(readRows(metadata.getSchemas(), "TABLE_SCHEM")).contains("public", "pg_catalog");
        assertThat(readRows(
                        metadata.getTables(null, "public", "%", new String[] {"TABLE", "VIEW"}),
                        "TABLE_NAME",
                        "TABLE_TYPE"))
                .contains("listed_load|TABLE", "arima_fits|VIEW");
        assertThat(readRows(
                        metadata.getColumns(null, null, "listed\\_load", "%"),
                        "ORDINAL_POSITION",
                        "COLUMN_NAME",
                        "DATA_TYPE",
                        "IS_NULLABLE"))
                .containsExactly(
                        "1|ts|" + Types.TIMESTAMP + "|NO",
                        "2|Load MW|" + Types.DOUBLE + "|YES",
                        "3|note|" + Types.VARCHAR + "|YES");
        assertThat(readRows(metadata.getTypeInfo(), "TYPE_NAME")).contains("float8", "_float8");
        assertThat(readRows(metadata.getFunctions(null, "public", "arima%"), "FUNCTION_NAME"))
                .contains("arima_fit");
        assertThat(readRows(metadata.getProcedures(null, null, "%"))).isEmpty();
        assertThat(readRows(metadata.getPrimaryKeys(null, "public", "listed_load")))
                .isEmpty();
        assertThat(readRows(metadata.getPrimaryKeys(null, "public", "keyed_load"), "KEY_SEQ", "COLUMN_NAME", "PK_NAME"))
                .containsExactlyInAnyOrder("1|Meter|keyed_load_pkey", "2|ts|keyed_load_pkey");
        assertThat(readRows(metadata.getIndexInfo(null, "public", "keyed_load", true, true), "COLUMN_NAME"))
                .containsExactly("Meter", "ts");
        assertThat(readRows(metadata.getImportedKeys(null, "public", "listed_load")))
                .isEmpty();
        assertThat(readRows(metadata.getIndexInfo(null, "public", "listed_load", false, true)))
                .isEmpty();
        assertThat(readRows(metadata.getTablePrivileges(null, "public", "listed_load"), "GRANTEE"))
                .contains("arimadb");
        assertThat(metadata.getSQLKeywords()).contains("ilike");
        assertThat(metadata.getMaxTableNameLength()).isEqualTo(63);
        assertThat(connection.getSchema()).isEqualTo("public");
    }

    @Test
    void roundTripsAPandasDataFrame() throws IOException {
        assumeTrue(Programs.isInstalled(PYTHON, "-c", "import pandas, psycopg2, sqlalchemy"));
        String script = Resources.toString(Resources.getResource(CatalogClientsTest.class, "pandas_client.py"), UTF_8);
        assertThat(Programs.run(cluster.getClientEnvironment(), List.of(PYTHON, "-c", script))
                        .checkSuccess())
                .isEqualToIgnoringNewLines("first forecast: 2020-01-07 06:00:00");
    }

    private static List<String> readRows(ResultSet result, String... columnNames) throws SQLException {
        try (result) {
            List<String> rows = new ArrayList<>();
            while (result.next()) {
                List<String> values = new ArrayList<>();
                for (String name : columnNames) {
                    values.add(result.getString(name));
                }
                rows.add(String.join("|", values));
            }
            return rows;
        }
    }
}
