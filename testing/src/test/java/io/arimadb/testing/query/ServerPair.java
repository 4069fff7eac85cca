package io.arimadb.testing.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.io.Resources;
import io.arimadb.testing.PostgresServer;
import io.arimadb.testing.ProcessCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.postgresql.PGStatement;

/** A connection to arimadb and one to PostgreSQL, which receive the same statements. */
final class ServerPair implements AutoCloseable {
    /** Sums of doubles depend on their order, and arimadb divides numerics in double precision. */
    private static final double RELATIVE_TOLERANCE = 1e-11;

    /** For a sum whose terms cancel, which is exactly zero in one order and not in another. */
    private static final double ABSOLUTE_TOLERANCE = 1e-13;

    /** Only these queries may use {@link #ABSOLUTE_TOLERANCE}, which would hide an underflow in any other. */
    private static final Pattern CANCELLING_SUM = Pattern.compile("\\b(?:corr|covar_\\w+|regr_\\w+)\\(|sum\\(price\\)");

    private static final String SUCCESS = "00000";

    private final Connection arimadb = ProcessCluster.getShared().connect();
    private final Connection postgres = PostgresServer.getShared().connect();

    /** The result of a query. A value is its text, or a Double if its type is inexact. */
    record Outcome(String sqlState, List<String> columns, List<List<Object>> rows, String message) {
        boolean isSuccess() {
            return sqlState.equals(SUCCESS);
        }
    }

    record Comparison(String sql, Outcome actual, Outcome expected) {
        boolean isIdentical() {
            return actual.sqlState.equals(expected.sqlState)
                    && actual.columns.equals(expected.columns)
                    && hasEqualRows();
        }

        boolean hasEqualRows() {
            return actual.isSuccess() == expected.isSuccess()
                    && actual.rows.size() == expected.rows.size()
                    && findDifferentRow().isEmpty();
        }

        private OptionalInt findDifferentRow() {
            double zeroTolerance = CANCELLING_SUM.matcher(sql).find() ? ABSOLUTE_TOLERANCE : 0;
            return IntStream.range(0, Math.min(actual.rows.size(), expected.rows.size()))
                    .filter(index -> !Streams.zip(
                                    actual.rows.get(index).stream(),
                                    expected.rows.get(index).stream(),
                                    (first, second) -> isEqualValue(first, second, zeroTolerance))
                            .allMatch(Boolean::booleanValue))
                    .findFirst();
        }

        @Override
        public String toString() {
            int rowIndex = findDifferentRow().orElse(0);
            Function<Outcome, String> formatter = outcome -> outcome.isSuccess()
                    ? "%s, row %d of %d: %s"
                            .formatted(
                                    outcome.columns,
                                    rowIndex,
                                    outcome.rows.size(),
                                    Iterables.get(outcome.rows, rowIndex, List.of()))
                    : outcome.sqlState + " " + outcome.message;
            return "%n%s%n  arimadb:    %s%n  PostgreSQL: %s"
                    .formatted(sql, formatter.apply(actual), formatter.apply(expected));
        }
    }

    ServerPair() throws SQLException {}

    static String readResource(String name) throws IOException {
        return Resources.toString(Resources.getResource(ServerPair.class, name), UTF_8);
    }

    /** Splits a script at the semicolons that end a line, and drops its comment lines. */
    static List<String> splitStatements(String script) {
        return Splitter.on(";\n").trimResults().omitEmptyStrings().splitToList(script.replaceAll("(?m)^--.*", ""));
    }

    void executeOnBoth(String sql) throws SQLException {
        executeOnEach(sql, sql);
    }

    void executeOnEach(String arimadbSql, String postgresSql) throws SQLException {
        try (var first = arimadb.createStatement();
                var second = postgres.createStatement()) {
            first.execute(arimadbSql);
            second.execute(postgresSql);
        }
    }

    /** Compares the outcome of a statement that returns no rows. Its only row is the update count. */
    Comparison compareUpdate(String sql) {
        return new Comparison(sql, runUpdate(arimadb, sql), runUpdate(postgres, sql));
    }

    private static Outcome runUpdate(Connection connection, String sql) {
        try (var statement = connection.createStatement()) {
            return new Outcome(SUCCESS, List.of(), List.of(List.of(statement.executeUpdate(sql))), "");
        } catch (SQLException e) {
            return new Outcome(e.getSQLState(), List.of(), List.of(), e.getMessage());
        }
    }

    Comparison compareQuery(String sql) {
        return new Comparison(sql, runQuery(arimadb, sql), runQuery(postgres, sql));
    }

    /** Prepares {@code sql} once on each server, and compares the first row of each execution as text. */
    void assertEqualExecutions(String sql, int parameterType, List<List<Object>> executions) throws SQLException {
        assertThat(runPrepared(arimadb, sql, parameterType, executions))
                .isEqualTo(runPrepared(postgres, sql, parameterType, executions));
    }

    private static List<String> runPrepared(
            Connection connection, String sql, int parameterType, List<List<Object>> executions) throws SQLException {
        List<String> values = new ArrayList<>();
        try (var statement = connection.prepareStatement(sql)) {
            statement.unwrap(PGStatement.class).setPrepareThreshold(1);
            for (List<Object> parameters : executions) {
                for (int index = 0; index < parameters.size(); index++) {
                    statement.setObject(index + 1, parameters.get(index), parameterType);
                }
                try (ResultSet result = statement.executeQuery()) {
                    assertThat(result.next()).isTrue();
                    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                        values.add(result.getString(column));
                    }
                }
            }
        }
        return values;
    }

    @Override
    public void close() throws SQLException {
        try (postgres) {
            arimadb.close();
        }
    }

    private static boolean isEqualValue(Object actual, Object expected, double zeroTolerance) {
        return Objects.equals(actual, expected)
                || (actual instanceof Double first
                        && expected instanceof Double second
                        && Math.abs(first - second)
                                <= RELATIVE_TOLERANCE * Math.min(Math.abs(first), Math.abs(second))
                                        + (first == 0 || second == 0 ? zeroTolerance : 0));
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
            return new Outcome(SUCCESS, columns, rows, "");
        } catch (SQLException e) {
            return new Outcome(e.getSQLState(), List.of(), List.of(), e.getMessage());
        }
    }
}
