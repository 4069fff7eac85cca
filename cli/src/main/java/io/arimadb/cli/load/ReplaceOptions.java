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
                    "Replaces the rows at the files' times. Refused if the files lack a stored row or value in their range of time.")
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
                    "The table's columns that identify a series, at clock changes and for replacing, which keeps the series that the files lack.")
    List<String> seriesColumns = new ArrayList<>();

    boolean isEnabled() {
        return replacesMatchingRows || replacesTimes || replacesRange;
    }

    /** Returns whether the result depends on the stored rows. */
    boolean readsStoredRows() {
        return isEnabled() && (!replacesRange || !seriesColumns.isEmpty());
    }

    /** Returns the indexes of --series-columns in {@code schema}. */
    List<Integer> findSeriesColumns(String table, TableSchema schema) {
        List<String> names = schema.columns().stream().map(Column::name).toList();
        return seriesColumns.stream()
                .map(name -> ColumnNames.getIndex(names, name, table))
                .toList();
    }

    /** Without a replacing option, --series-columns affects only the clock changes of --time-zone. */
    void validate(boolean hasTimeZone) {
        if (!isEnabled() && !hasTimeZone && !seriesColumns.isEmpty()) {
            throw new InvalidInputException(
                    "--series-columns requires --replace, --replace-times, --replace-range or --time-zone");
        }
    }
}
