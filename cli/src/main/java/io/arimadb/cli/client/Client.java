package io.arimadb.cli.client;

import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;
import static io.arimadb.expression.token.SqlQuoting.quoteString;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeResolution;
import java.sql.Connection;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A command's SQL connection. */
public record Client(Connection connection) implements AutoCloseable {
    private static final String SCHEMA_PREFIX = "public.";

    /** Returns the number of rows that the statement changed. */
    public long executeUpdate(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.executeLargeUpdate(sql);
        }
    }

    public ResultTable executeQuery(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return ResultTable.read(statement.executeQuery(sql));
        }
    }

    public CopyManager getCopyManager() throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI();
    }

    /** Returns the cluster's maximum number of rows in a chunk. */
    public int getChunkRows() throws SQLException {
        return executeQuery("SELECT chunk_rows FROM arimadb_cluster")
                .getColumn("chunk_rows", Number.class)
                .getFirst()
                .intValue();
    }

    public ClusterVersion getClusterVersion() throws SQLException {
        return new ClusterVersion(executeQuery("SELECT cluster_version FROM arimadb_versions LIMIT 1")
                .getColumn("cluster_version", Number.class)
                .getFirst()
                .intValue());
    }

    /** Removes the schema from public.NAME, unless a table has that whole name. */
    public String resolveTableName(String name) throws SQLException {
        return name.startsWith(SCHEMA_PREFIX) && !hasTable(name) ? removeSchema(name) : name;
    }

    public static String removeSchema(String name) {
        return name.startsWith(SCHEMA_PREFIX) ? name.substring(SCHEMA_PREFIX.length()) : name;
    }

    /** Returns {@code failure} of a committing statement, or if it may have committed, one that says: it is unknown whether {@code outcome}. */
    public static SQLException describeOutcome(SQLException failure, String outcome) {
        String state = Strings.nullToEmpty(failure.getSQLState());
        boolean isUnknown = state.isEmpty()
                || state.startsWith("08")
                || state.equals(ErrorCode.OUTCOME_UNKNOWN.getSqlState())
                || state.equals(ErrorCode.ADMIN_SHUTDOWN.getSqlState());
        return isUnknown
                ? new SQLException(failure.getMessage() + "\nIt is unknown whether " + outcome + ".", state, failure)
                : failure;
    }

    public TableSchema getSchema(String table) throws SQLException {
        return findSchema(table).orElseThrow(() -> new InvalidInputException("table \"%s\" does not exist", table));
    }

    /** Returns false for a view. */
    public boolean hasTable(String table) throws SQLException {
        return !describeTable(table).rows().isEmpty();
    }

    public Optional<TableSchema> findSchema(String table) throws SQLException {
        ResultTable tables = describeTable(table);
        if (tables.rows().isEmpty()) {
            return Optional.empty();
        }
        try (Statement statement = connection.createStatement()) {
            ResultSetMetaData metadata = statement
                    .executeQuery("SELECT * FROM " + quoteIdentifier(table) + " LIMIT 0")
                    .getMetaData();
            List<Column> columns = new ArrayList<>();
            for (int index = 1; index <= metadata.getColumnCount(); index++) {
                columns.add(
                        new Column(metadata.getColumnLabel(index), getColumnType(metadata.getColumnTypeName(index))));
            }
            List<String> timeColumns = tables.getColumn("time_column", String.class);
            TableSchema schema = timeColumns.isEmpty()
                    ? TableSchema.createLookup(columns, null)
                    : TableSchema.of(columns, timeColumns.getFirst());
            return Optional.of(
                    new TableSchema(schema.columns(), schema.timeColumnIndex(), findPrimaryKey(tables, schema)));
        }
    }

    private ResultTable describeTable(String table) throws SQLException {
        return executeQuery("SELECT * FROM arimadb_tables WHERE table_name = " + quoteString(table));
    }

    /** {@code table} is a row of arimadb_tables. */
    private static @Nullable PrimaryKey findPrimaryKey(ResultTable table, TableSchema schema) {
        List<String> seriesColumns = table.getColumn("series_column", String.class);
        if (seriesColumns.isEmpty()) {
            return table.getColumn("has_primary_key", Boolean.class).getFirst() ? PrimaryKey.TIME_ONLY : null;
        }
        return new PrimaryKey(
                schema.getColumnIndex(seriesColumns.getFirst()),
                // A lookup table has none.
                TimeResolution.valueOf(Ascii.toUpperCase(table.getColumn("time_resolution", String.class).stream()
                        .findFirst()
                        .orElse("second"))));
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private static ColumnType getColumnType(String catalogName) {
        return Arrays.stream(ColumnType.values())
                .filter(type -> ColumnTypes.toPgType(type).getCatalogName().equals(catalogName))
                .findFirst()
                .orElseThrow();
    }
}
