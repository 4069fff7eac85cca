package io.arimadb.cli.load;

import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;
import static io.arimadb.expression.token.SqlQuoting.quoteString;
import static java.util.stream.Collectors.joining;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.storage.Column;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeResolution;
import java.io.IOException;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;

/** The statements of a load. The caller runs them in one transaction. */
record TableLoader(Client client, String table, TableSchema schema) {
    /** What a COPY stored. */
    record Totals(long rowCount, long nullCount) {}

    /** Unlike {@link Client#findSchema}, finds the columns that are declared {@code numeric}. Only the parameters of an INSERT show that type. */
    static Optional<TableSchema> findSchema(Client client, String table) throws SQLException {
        Optional<TableSchema> found = client.findSchema(table);
        if (found.isEmpty()) {
            return found;
        }
        TableSchema schema = found.get();
        int columnCount = schema.getNamedColumns().size();
        List<Column> columns = new ArrayList<>(schema.columns());
        try (PreparedStatement insert = client.connection()
                .prepareStatement("INSERT INTO %s VALUES (%s)"
                        .formatted(quoteIdentifier(table), String.join(", ", Collections.nCopies(columnCount, "?"))))) {
            ParameterMetaData parameters = insert.getParameterMetaData();
            for (int index = 0; index < columnCount; index++) {
                Column column = columns.get(index);
                columns.set(
                        index,
                        new Column(
                                column.name(),
                                column.type(),
                                column.notNull(),
                                parameters.getParameterType(index + 1) == Types.NUMERIC));
            }
        }
        return Optional.of(new TableSchema(columns, schema.timeColumnIndex(), schema.primaryKey()));
    }

    /** Returns the statement that it ran. */
    String createTable() throws SQLException {
        String columns = schema.getNamedColumns().stream()
                .map(column ->
                        quoteIdentifier(column.name()) + " " + column.type().getSqlName())
                .collect(joining(", "));
        String key = schema.hasPrimaryKey() ? ", PRIMARY KEY (%s)".formatted(formatKeyColumns()) : "";
        PrimaryKey primaryKey = schema.primaryKey();
        String resolution =
                schema.hasSeriesColumn() && primaryKey != null && primaryKey.resolution() != TimeResolution.SECOND
                        ? ", time_resolution = "
                                + quoteString(primaryKey.resolution().getSqlName())
                        : "";
        String sql = "CREATE TABLE %s (%s%s) WITH (time_column = %s%s)"
                .formatted(
                        quoteIdentifier(table),
                        columns,
                        key,
                        quoteString(schema.getTimeColumn().name()),
                        resolution);
        client.executeUpdate(sql);
        return sql;
    }

    List<String> listNotNullColumns() throws SQLException {
        return client.executeQuery(
                        "SELECT column_name FROM information_schema.columns WHERE table_schema = 'public' AND is_nullable = 'NO' AND table_name = "
                                + quoteString(table))
                .getColumn("column_name", String.class);
    }

    String formatKeyColumns() {
        return schema.listPrimaryKeyNames().stream()
                .map(SqlQuoting::quoteIdentifier)
                .collect(joining(", "));
    }

    Totals copyRows(List<RowEncoder> encoders) throws IOException, SQLException, InterruptedException {
        return copyRows(encoders, (_, rows) -> rows.toBatch());
    }

    /** Sends all files through one COPY. {@code converter} gives some rows of a file the columns of the table. */
    Totals copyRows(List<RowEncoder> encoders, BiFunction<InputFile, RowBuffer, RowBatch> converter)
            throws IOException, SQLException, InterruptedException {
        CopyStream copy = new CopyStream(client, table, schema);
        LongAdder nullCount = new LongAdder();
        ParallelEncoder.encodeFiles("Loading", encoders, (file, rows) -> {
            copy.addRows(converter.apply(file, rows));
            nullCount.add(rows.countNulls());
        });
        return new Totals(copy.finishCopy(), nullCount.sum());
    }
}
