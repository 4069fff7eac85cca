package io.arimadb.testing.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.arimadb.testing.PostgresServer;
import io.arimadb.testing.ProcessCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each query of {@code queries.sql} on arimadb and on PostgreSQL, and compares columns, rows and SQLSTATEs. */
class DifferentialQueryTest {
    /** Sums of doubles depend on their order, and arimadb divides numerics in double precision. */
    private static final double RELATIVE_TOLERANCE = 1e-11;

    private static Connection arimadb;
    private static Connection postgres;

    private record Outcome(String sqlState, List<String> columns, List<List<Object>> rows, String message) {}

    @BeforeAll
    static void loadTables() throws Exception {
        assumeTrue(PostgresServer.isInstalled());
        arimadb = ProcessCluster.getShared().connect();
        postgres = PostgresServer.getShared().connect();
        for (Connection connection : List.of(postgres, arimadb)) {
            try (var statement = connection.createStatement()) {
                for (String sql : readStatements("tables.sql")) {
                    statement.execute(sql);
                }
            }
        }
    }

    @AfterAll
    static void dropTables() throws SQLException {
        for (Connection connection : Arrays.asList(postgres, arimadb)) {
            if (connection != null) {
                try (connection;
                        var statement = connection.createStatement()) {
                    statement.execute("DROP TABLE IF EXISTS readings, demand, zoned, days, nothing");
                }
            }
        }
    }

    static List<String> readQueries() throws IOException {
        return readStatements("queries.sql");
    }

    @ParameterizedTest
    @MethodSource("readQueries")
    void matchesPostgres(String sql) {
        Outcome actual = runQuery(arimadb, sql);
        Outcome expected = runQuery(postgres, sql);
        assertThat(actual)
                .withFailMessage("%s%n  arimadb:    %s%n  PostgreSQL: %s", sql, actual, expected)
                .usingRecursiveComparison()
                .ignoringFields("message")
                .withEqualsForType(
                        (a, b) -> a.equals(b)
                                || Math.abs(a - b) <= RELATIVE_TOLERANCE * Math.min(Math.abs(a), Math.abs(b)),
                        Double.class)
                .isEqualTo(expected);
    }

    private static List<String> readStatements(String resource) throws IOException {
        String script = Resources.toString(Resources.getResource(DifferentialQueryTest.class, resource), UTF_8);
        return Splitter.on(";\n").trimResults().omitEmptyStrings().splitToList(script);
    }

    private static Outcome runQuery(Connection connection, String sql) {
        try (var statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            ResultSetMetaData metadata = result.getMetaData();
            List<String> columns = new ArrayList<>();
            for (int column = 1; column <= metadata.getColumnCount(); column++) {
                columns.add(metadata.getColumnLabel(column) + " " + metadata.getColumnTypeName(column));
            }
            List<List<Object>> rows = new ArrayList<>();
            while (result.next()) {
                List<Object> row = new ArrayList<>();
                for (int column = 1; column <= columns.size(); column++) {
                    String text = result.getString(column);
                    boolean isInexact =
                            text != null && Set.of("float8", "numeric").contains(metadata.getColumnTypeName(column));
                    row.add(isInexact ? Double.valueOf(text) : text);
                }
                rows.add(row);
            }
            return new Outcome("00000", columns, rows, "");
        } catch (SQLException e) {
            return new Outcome(e.getSQLState(), List.of(), List.of(), e.getMessage());
        }
    }
}
