package io.arimadb.cli.load;

import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Matches the columns of a file to those of a table, by name. */
final class ColumnMapping {
    static final int ABSENT = -1;

    private ColumnMapping() {}

    /** Returns, for each column of the table, the index of the file's column or {@link #ABSENT}. */
    static List<Integer> mapColumns(SourceFile file, TableSchema schema, List<Integer> seriesColumns) {
        List<String> tableNames =
                schema.getNamedColumns().stream().map(Column::name).toList();
        List<Integer> sources =
                new ArrayList<>(Collections.nCopies(schema.columns().size(), ABSENT));
        String timeColumn = file.layout().getTimeColumn();
        if (timeColumn != null) {
            int tableIndex = ColumnNames.findIndex(tableNames, timeColumn);
            if (tableIndex != ABSENT && tableIndex != schema.timeColumnIndex()) {
                throw new InvalidInputException(
                        "--time-column is \"%s\", but the table's time column is \"%s\"",
                        timeColumn, schema.getTimeColumn().name());
            }
            sources.set(schema.timeColumnIndex(), file.getColumnIndex(timeColumn));
        }
        List<String> ignoredNames = new ArrayList<>();
        for (int index = 0; index < file.columnNames().size(); index++) {
            String name = file.columnNames().get(index);
            int tableIndex = ColumnNames.findIndex(tableNames, name);
            if (tableIndex != ABSENT
                    && sources.get(tableIndex) == ABSENT
                    && ColumnNames.findIndex(file.columnNames(), tableNames.get(tableIndex)) == index) {
                sources.set(tableIndex, index);
            } else if (!sources.contains(index) && file.layout().isPartitionColumn(index)) {
                file.noticeConsumer()
                        .accept("ignoring the partition column \"%s\", which the table does not have".formatted(name));
            } else if (!sources.contains(index)) {
                ignoredNames.add(name);
            }
        }
        checkPartitionSources(file, schema, sources, ignoredNames);
        List<String> absentNames = IntStream.range(0, tableNames.size())
                .filter(index -> sources.get(index) == ABSENT)
                .mapToObj(tableNames::get)
                .toList();
        checkIgnoredDirectories(file, schema, sources, seriesColumns);
        reportDifferences(file, schema, absentNames, ignoredNames);
        return sources;
    }

    /** A directory gives the time only if an option names it, and hides no column that may be misnamed. */
    private static void checkPartitionSources(
            SourceFile file, TableSchema schema, List<Integer> sources, List<String> ignoredNames) {
        RowLayout layout = file.layout();
        for (int index = 0; index < sources.size(); index++) {
            int source = sources.get(index);
            if (source == ABSENT || !layout.isPartitionColumn(source)) {
                continue;
            }
            String name = file.columnNames().get(source);
            boolean isTime = index == schema.timeColumnIndex();
            if (isTime && layout.getTimeColumn() == null) {
                throw new InvalidInputException(
                        "%s lacks the table's time column \"%s\"; its columns are %s. Name one of them with --time-column, or to take the time from the name of the directory, pass %s",
                        file.input().getPath(),
                        name,
                        layout.getFileColumnNames(),
                        LoadOptions.formatOption("--time-column", name));
            }
            if (!isTime && !ignoredNames.isEmpty() && layout.isUnconfirmedPartitionColumn(source)) {
                throw new InvalidInputException(
                        "%s has the table's column \"%s\" only in the name of a directory, and the table lacks its columns %s. To rename them, list the new names with --columns; to ignore them, list the file's columns and then those of all its directories",
                        file.input().getPath(), name, ignoredNames);
            }
            file.noticeConsumer().accept("taking the column \"%s\" from the name of a directory".formatted(name));
        }
    }

    /**
     * Refuses to ignore a directory that may be a misnamed column: an absent column has a related name, or identifies the series. Other directories, such as
     * year=2024, do not prevent an append that omits a column.
     */
    private static void checkIgnoredDirectories(
            SourceFile file, TableSchema schema, List<Integer> sources, List<Integer> seriesColumns) {
        if (file.directoryColumns().areConfirmed()) {
            return;
        }
        List<String> ignoredNames = file.directoryColumns().names().stream()
                .filter(name -> !file.layout().hasSourceColumn(name) && !isCalendarName(name))
                .toList();
        for (int index = 0; index < schema.getNamedColumns().size(); index++) {
            if (sources.get(index) != ABSENT || index == schema.timeColumnIndex()) {
                continue;
            }
            String absentName = schema.columns().get(index).name();
            boolean isSeriesColumn = seriesColumns.contains(index);
            ColumnType absentType = schema.columns().get(index).type();
            List<String> candidateNames = ignoredNames.stream()
                    .filter(name -> isSeriesColumn
                            || (ColumnNames.areRelated(name, absentName) && canFillColumn(file, name, absentType)))
                    .toList();
            if (!candidateNames.isEmpty()) {
                List<String> allNames = new ArrayList<>(file.layout().getFileColumnNames());
                allNames.addAll(file.directoryColumns().names());
                throw new InvalidInputException(
                        "%s lacks the table's column \"%s\", and the table lacks the columns %s of its directories. To take it from a directory, replace that name in %s; to store NULL, pass that option unchanged",
                        file.input().getPath(),
                        absentName,
                        candidateNames,
                        LoadOptions.formatOption("--columns", String.join(",", allNames)));
            }
        }
    }

    /** Returns false if the directory {@code name} has an ISO date, and {@code type} is numeric. */
    private static boolean canFillColumn(SourceFile file, String name, ColumnType type) {
        boolean isNumeric = type.isInteger() || type == ColumnType.DOUBLE_PRECISION || type == ColumnType.REAL;
        return !isNumeric || !file.directoryColumns().findValue(name).orElse("").matches("\\d{4}-\\d\\d-\\d\\d");
    }

    /** Such a directory partitions by time, although columns such as day_type share its name. */
    private static boolean isCalendarName(String name) {
        return ColumnNames.isTimeName(name) || ColumnNames.findIndex(RowLayout.DATE_PART_NAMES, name) >= 0;
    }

    /** A column that is absent while another is ignored is probably misnamed, so that is an error. */
    private static void reportDifferences(
            SourceFile file, TableSchema schema, List<String> absentNames, List<String> ignoredNames) {
        Consumer<String> noticeConsumer = file.noticeConsumer();
        Path path = file.input().getPath();
        if (absentNames.isEmpty()) {
            if (!ignoredNames.isEmpty()) {
                noticeConsumer.accept(
                        "%s: ignoring the columns %s, which the table does not have".formatted(path, ignoredNames));
            }
        } else if (!ignoredNames.isEmpty()
                || absentNames.contains(schema.getTimeColumn().name())
                || file.columnNames().size() == 1) {
            throw new InvalidInputException(
                    "%s lacks the table's columns %s; its columns are %s. To rename them, list the new names with --columns",
                    path, absentNames, file.columnNames());
        } else {
            noticeConsumer.accept("%s: storing NULL in the columns %s of new rows, since the file does not have them"
                    .formatted(path, absentNames));
        }
    }
}
