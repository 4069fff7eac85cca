package io.arimadb.cli.load;

import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;
import static io.arimadb.expression.token.SqlQuoting.quoteString;
import static java.util.stream.Collectors.joining;

import io.arimadb.cli.client.Client;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;

/** The statements of a load. The caller runs them in one transaction. */
record TableLoader(Client client, String table, TableSchema schema) {
    /** What a COPY stored. */
    record Totals(long rowCount, long nullCount) {}

    /** Returns the statement that it ran. */
    String createTable() throws SQLException {
        String columns = schema.getNamedColumns().stream()
                .map(column ->
                        quoteIdentifier(column.name()) + " " + column.type().getSqlName())
                .collect(joining(", "));
        String key = schema.hasPrimaryKey() ? ", PRIMARY KEY (%s)".formatted(formatKeyColumns()) : "";
        String sql = "CREATE TABLE %s (%s%s) WITH (time_column = %s)"
                .formatted(
                        quoteIdentifier(table),
                        columns,
                        key,
                        quoteString(schema.getTimeColumn().name()));
        client.executeUpdate(sql);
        return sql;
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
