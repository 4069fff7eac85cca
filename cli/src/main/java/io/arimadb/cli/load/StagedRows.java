package io.arimadb.cli.load;

import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.arimadb.cli.load.file.InputFile;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows of the files in a table that exists only within the load's transaction, and the SQL that relates them to the
 * stored rows. That SQL refers to the table of the load as {@code t}.
 */
final class StagedRows {
    /** A longer list is not worth its parsing. */
    private static final int MAX_LISTED_SERIES_COUNT = 1000;

    private final TableLoader target;
    private final TableLoader stage;
    private final List<Integer> seriesColumns;
    private final int timeColumn;

    /** The table has the columns of {@code target}, named by their indexes, and then the index of the row's file. */
    StagedRows(TableLoader target, List<Integer> seriesColumns) {
        this.target = target;
        this.seriesColumns = seriesColumns;
        timeColumn = target.schema().timeColumnIndex();
        List<Column> columns = new ArrayList<>();
        target.schema().getColumnTypes().forEach(type -> columns.add(new Column("c" + columns.size(), type)));
        columns.add(new Column("file_index", ColumnType.INTEGER));
        stage = new TableLoader(
                target.client(), "arimadb load " + UUID.randomUUID(), new TableSchema(columns, timeColumn));
    }

    /** Creates and fills the table, and passes each part to {@code listener}. */
    TableLoader.Totals copyRows(List<RowEncoder> encoders, BiConsumer<InputFile, RowBuffer> listener)
            throws IOException, SQLException, InterruptedException {
        var _ = stage.createTable();
        Map<InputFile, Integer> indexesByFile = new HashMap<>();
        encoders.forEach(encoder -> indexesByFile.put(encoder.getInput(), indexesByFile.size()));
        return stage.copyRows(encoders, (file, rows) -> {
            listener.accept(file, rows);
            RowBatch batch = rows.toBatch();
            long[] fileIndexes = new long[batch.getRowCount()];
            Arrays.fill(fileIndexes, requireNonNull(indexesByFile.get(file)));
            return batch.appendColumns(
                    new RowBatch(List.of(ColumnVector.ofLongs(ColumnType.INTEGER, fileIndexes)), fileIndexes.length));
        });
    }

    /** Inserts the rows into the table of the load, with {@code conflictClause}, and drops the table. */
    void moveRows(String conflictClause) throws SQLException {
        insertRows(List.of(), "", conflictClause);
    }

    /** Like {@link #moveRows(String)}, but takes {@code storedColumns} from the stored row that has the primary key and satisfies {@code condition}. */
    void moveRows(List<Integer> storedColumns, String condition, String conflictClause) throws SQLException {
        List<Integer> keyColumns = new ArrayList<>(seriesColumns);
        if (target.schema().hasTimeColumn()) {
            keyColumns.add(timeColumn);
        }
        String join = " LEFT JOIN (SELECT %s FROM %s t WHERE %s) t ON %s"
                .formatted(
                        Stream.concat(keyColumns.stream(), storedColumns.stream())
                                .map(this::formatStoredColumn)
                                .collect(joining(", ")),
                        quoteIdentifier(target.table()),
                        condition,
                        keyColumns.stream()
                                .map(column -> "s.c" + column + " = " + formatStoredColumn(column))
                                .collect(joining(" AND ")));
        insertRows(storedColumns, join, conflictClause);
    }

    private void insertRows(List<Integer> storedColumns, String join, String conflictClause) throws SQLException {
        List<Column> columns = target.schema().getNamedColumns();
        // A direct cast from double precision to numeric would round to 15 digits.
        String values = IntStream.range(0, columns.size())
                .mapToObj(index -> storedColumns.contains(index)
                        ? formatStoredColumn(index)
                        : "s.c" + index + (columns.get(index).declaredNumeric() ? "::text::numeric" : ""))
                .collect(joining(", "));
        target.client()
                .executeUpdate("INSERT INTO %s SELECT %s FROM %s s%s %s"
                        .formatted(
                                quoteIdentifier(target.table()),
                                values,
                                quoteIdentifier(stage.table()),
                                join,
                                conflictClause));
        target.client().executeUpdate("DROP TABLE " + quoteIdentifier(stage.table()));
    }

    String formatSelect(List<Integer> columns) {
        return "SELECT %s FROM %s"
                .formatted(
                        columns.stream().map(column -> "c" + column).collect(joining(", ")),
                        quoteIdentifier(stage.table()));
    }

    String formatStoredColumn(int column) {
        return "t." + quoteIdentifier(target.schema().columns().get(column).name());
    }

    /** Returns the condition that a file has a row of the stored row's series at its time. */
    String formatIsAtFileTime() {
        return "EXISTS (SELECT 1 FROM %s s WHERE s.c%d = %s%s)"
                .formatted(
                        quoteIdentifier(stage.table()), timeColumn, formatStoredColumn(timeColumn), formatSameSeries());
    }

    /** Returns the condition that the stored row lies between the first and the last time of a file that has its series. */
    String formatIsWithinFile() {
        return ("EXISTS (SELECT 1 FROM (SELECT %1$smin(min(c%2$d)) OVER (PARTITION BY file_index) AS first_time,"
                        + " max(max(c%2$d)) OVER (PARTITION BY file_index) AS last_time FROM %3$s GROUP BY %1$sfile_index) s"
                        + " WHERE %4$s BETWEEN s.first_time AND s.last_time%5$s)")
                .formatted(
                        seriesColumns.stream()
                                .map(column -> "c" + column + ", ")
                                .collect(joining()),
                        timeColumn,
                        quoteIdentifier(stage.table()),
                        formatStoredColumn(timeColumn),
                        formatSameSeries());
    }

    /** Returns a condition on the series column of a primary key that lets the server read only the files' series, if they are few. */
    String formatSeriesList() throws SQLException {
        int column = target.schema().getSeriesColumnIndex();
        List<String> ids = target.client()
                .executeQuery("SELECT DISTINCT c%1$d::text AS id FROM %2$s WHERE c%1$d IS NOT NULL LIMIT %3$d"
                        .formatted(column, quoteIdentifier(stage.table()), MAX_LISTED_SERIES_COUNT))
                .getColumn("id", String.class);
        return ids.isEmpty() || ids.size() == MAX_LISTED_SERIES_COUNT
                ? "true"
                : ids.stream()
                        .map(SqlQuoting::quoteString)
                        .collect(joining(", ", formatStoredColumn(column) + " IN (", ")"));
    }

    private String formatSameSeries() {
        return seriesColumns.stream()
                .map(column -> " AND s.c%d IS NOT DISTINCT FROM %s".formatted(column, formatStoredColumn(column)))
                .collect(joining());
    }
}
