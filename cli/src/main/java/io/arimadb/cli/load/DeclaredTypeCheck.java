package io.arimadb.cli.load;

import static java.util.stream.Collectors.toSet;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.InputFile;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Refuses the columns whose declared types do not determine their values. */
final class DeclaredTypeCheck {
    private DeclaredTypeCheck() {}

    /** {@code sources} are the columns of {@code file} that the table stores. */
    static void checkColumns(SourceFile file, List<Integer> sources) {
        InputFile input = file.input();
        LoadOptions options = file.options();
        List<String> names = file.layout().getFileColumnNames();
        String secondName = options.getSecondTimeColumn();
        Set<Integer> unusedColumns = IntStream.range(0, file.columnNames().size())
                .filter(column ->
                        !sources.contains(column) && (secondName == null || column != file.getColumnIndex(secondName)))
                .mapToObj(file.layout()::findFileColumn)
                .filter(column -> !file.layout().isFiltered(column))
                .collect(toSet());
        boolean convertsZone =
                options.timeZone != null && !options.timeZone.normalized().equals(ZoneOffset.UTC);
        for (int column = 0; column < Math.min(names.size(), input.getHeader().size()); column++) {
            if (unusedColumns.contains(column)) {
                continue;
            }
            String name = names.get(column);
            if (input.isApproximated(column) && !options.declaresFloatingPoint(names, column)) {
                throw new InvalidInputException(
                        "%s, column \"%s\": a decimal with a precision above 38 can only be read to about 15 digits, so identifiers could become equal; write the column as a string or with a precision of at most 38; for approximate readings, pass %s",
                        input.getPath(), name, LoadOptions.formatOption("--column-type", name + "=float8"));
            }
            if (input.hasUnknownZone(column) && convertsZone) {
                throw new InvalidInputException(
                        "%s, column \"%s\": writers use this Parquet type both for UTC and for local times; if the values are in UTC, pass --parquet-times utc; if they are local times in %s, pass --parquet-times local",
                        input.getPath(), name, options.timeZone);
            }
        }
    }
}
