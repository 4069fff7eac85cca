package io.arimadb.cli.load;

import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.storage.Column;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** Which stored rows {@code load} deletes. Each of the three flags deletes more than the one before, and overrides it. */
final class ReplaceOptions {
    @Option(
            names = "--replace",
            description =
                    "Updates the rows that have the files' keys. Without a primary key, refused if the files lack a stored row or value in their range of time.")
    boolean replacesMatchingRows;

    @Option(names = "--replace-times", description = "First deletes all rows at the files' times.")
    boolean replacesTimes;

    @Option(
            names = "--replace-range",
            description = "First deletes all rows from each file's earliest time to its latest.")
    boolean replacesRange;

    @Option(
            names = "--series-columns",
            split = ",",
            paramLabel = "COLUMN",
            description =
                    "The columns that identify a series. A new table stores them as text, and a single one forms its primary key, with the time if it has one.")
    List<String> seriesColumns = new ArrayList<>();

    boolean isEnabled() {
        return replacesMatchingRows || replacesTimes || replacesRange;
    }

    boolean isUpsert(TableSchema schema) {
        return isEnabled() && schema.hasPrimaryKey() && !replacesRange;
    }

    /** Returns the indexes in {@code schema} of the columns that identify a series: those of its key, or else --series-columns. */
    List<Integer> findSeriesColumns(String table, TableSchema schema) {
        List<String> names = schema.columns().stream().map(Column::name).toList();
        List<Integer> columns = seriesColumns.stream()
                .map(name -> ColumnNames.getIndex(names, name, table))
                .toList();
        if (columns.contains(schema.timeColumnIndex())) {
            throw new InvalidInputException("--series-columns must not name the time column, but is %s", seriesColumns);
        }
        if (!schema.hasPrimaryKey()) {
            return columns;
        }
        List<Integer> keyColumns = schema.hasSeriesColumn() ? List.of(schema.getSeriesColumnIndex()) : List.of();
        if (!columns.isEmpty() && !columns.equals(keyColumns)) {
            throw new InvalidInputException(
                    "--series-columns is %s, but table \"%s\" has the primary key %s; omit the option",
                    seriesColumns, table, schema.listPrimaryKeyNames());
        }
        return keyColumns;
    }
}
