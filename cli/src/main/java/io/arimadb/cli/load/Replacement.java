package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadOptions.formatOption;
import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;
import static io.arimadb.expression.token.SqlQuoting.quoteString;
import static io.arimadb.expression.type.TextValues.quoteForMessage;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A load that replaces stored rows. The server matches them with the files' rows. */
final class Replacement {
    private final TableLoader loader;
    private final TableSchema schema;
    private final ReplaceOptions options;
    private final List<RowEncoder> encoders;
    private final List<Integer> seriesColumns;
    /** The columns that some file lacks. */
    private final List<Integer> absentColumns;
    /** The columns in which --replace requires a stored row to equal its replacement, in a table without a primary key. */
    private final List<Integer> labelColumns;

    private final StagedRows stagedRows;
    private final Map<InputFile, LongSummaryStatistics> extentsByFile = new HashMap<>();

    Replacement(TableLoader loader, ReplaceOptions options, List<RowEncoder> encoders) {
        this.loader = loader;
        this.options = options;
        this.encoders = encoders;
        schema = loader.schema();
        if (!schema.hasTimeColumn() && (!schema.hasPrimaryKey() || options.replacesTimes || options.replacesRange)) {
            throw new InvalidInputException(
                    "table \"%s\" has no time column, so only --replace replaces its rows, and only by a primary key; otherwise TRUNCATE it first",
                    loader.table());
        }
        seriesColumns = options.findSeriesColumns(loader.table(), schema);
        absentColumns = selectColumns(column -> encoders.stream().anyMatch(encoder -> lacksColumn(encoder, column)));
        if (seriesColumns.stream().anyMatch(absentColumns::contains)) {
            throw new InvalidInputException(
                    "every file must have the columns that identify a series, %s",
                    Lists.transform(seriesColumns, this::getColumnName));
        }
        // Any column may identify a series, except a number that is the only column beside the time.
        labelColumns = seriesColumns.isEmpty()
                ? selectColumns(column -> column != schema.timeColumnIndex()
                        && (schema.columns().size() > 2
                                || !schema.columns().get(column).type().isNumeric()))
                : seriesColumns;
        stagedRows = new StagedRows(loader, seriesColumns);
    }

    /** Must start the transaction. {@code reporter} receives a line on the rows that were deleted. */
    TableLoader.Totals replaceRows(Consumer<String> reporter) throws IOException, SQLException, InterruptedException {
        if (options.replacesRange && seriesColumns.isEmpty()) {
            ParallelEncoder.encodeFiles("Checking", encoders, this::addExtent);
            reporter.accept(deleteRows(formatExtents()));
            return loader.copyRows(encoders);
        }
        if (options.isUpsert(schema)) {
            String conflictClause = formatConflictClause();
            List<Integer> requiredColumns = findAbsentNotNullColumns();
            TableLoader.Totals totals = stagedRows.copyRows(encoders, this::addExtent);
            if (requiredColumns.isEmpty() || totals.rowCount() == 0) {
                stagedRows.moveRows(conflictClause);
            } else {
                stagedRows.moveRows(
                        requiredColumns, schema.hasTimeColumn() ? formatCandidates() : "true", conflictClause);
            }
            return totals;
        }
        // The commit then fails instead of deleting rows that were written after the checks.
        loader.client().connection().setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        TableLoader.Totals totals = stagedRows.copyRows(encoders, this::addExtent);
        if (totals.rowCount() > 0) {
            reporter.accept(deleteRows(findReplacedRows()));
        }
        stagedRows.moveRows("");
        return totals;
    }

    /** NOT NULL is checked before the conflict, so the proposed rows need the stored values of these columns. */
    private List<Integer> findAbsentNotNullColumns() throws SQLException {
        if (options.replacesTimes || absentColumns.isEmpty()) {
            return List.of();
        }
        List<String> names = loader.listNotNullColumns();
        return selectColumns(column -> absentColumns.contains(column) && names.contains(getColumnName(column)));
    }

    /** Returns a condition that every stored row of the files' series and times satisfies, and that prunes blocks. */
    private String formatCandidates() throws SQLException {
        return formatSpan() + (schema.hasSeriesColumn() ? " AND " + stagedRows.formatSeriesList() : "");
    }

    /** --replace keeps the stored values of the columns that the files lack. */
    private String formatConflictClause() {
        for (int column : options.replacesTimes ? List.<Integer>of() : absentColumns) {
            if (!encoders.stream().allMatch(encoder -> lacksColumn(encoder, column))) {
                throw new InvalidInputException(
                        "only some of the files have the column \"%s\"; load the others separately to keep its stored values, or pass --replace-times to store NULL",
                        getColumnName(column));
            }
        }
        return selectColumns(column -> options.replacesTimes || !absentColumns.contains(column)).stream()
                .map(column -> "%1$s = excluded.%1$s".formatted(quoteIdentifier(getColumnName(column))))
                .collect(joining(", ", "ON CONFLICT (%s) DO UPDATE SET ".formatted(loader.formatKeyColumns()), ""));
    }

    /** Returns the condition on the rows to delete, or throws if deleting them could lose data. */
    private String findReplacedRows() throws SQLException {
        String candidates = formatCandidates();
        String replaced = candidates + " AND "
                + (options.replacesRange ? stagedRows.formatIsWithinFile() : stagedRows.formatIsAtFileTime());
        checkIdentifiers(replaced);
        if (options.replacesRange || options.replacesTimes) {
            return replaced;
        }
        checkAbsentColumns(replaced);
        checkReplacements(replaced);
        checkIntervals(candidates);
        // Whole ranges also conflict with the rows that another transaction inserts into them.
        return seriesColumns.isEmpty() ? formatExtents() : replaced;
    }

    /** A stored 1.1 may have been written 1.10. */
    private void checkIdentifiers(String replaced) throws SQLException {
        for (int column : seriesColumns) {
            if (encoders.stream().anyMatch(encoder -> encoder.isUnconfirmedIdentifier(column))) {
                String name = getColumnName(column);
                findRow(formatSelect("%1$s AND %2$s <> floor(%2$s)"
                                .formatted(replaced, stagedRows.formatStoredColumn(column))))
                        .ifPresent(row -> {
                            throw new InvalidInputException(
                                    "the files would replace %s, but the column \"%s\" holds numbers, so that row may be of a series that was written with a final 0. If no two identifiers are equal as numbers, pass %s; otherwise use a table in which the column is text",
                                    row,
                                    name,
                                    formatOption(
                                            "--column-type",
                                            name + "="
                                                    + schema.columns()
                                                            .get(column)
                                                            .type()
                                                            .getSqlName()));
                        });
            }
        }
    }

    private void checkAbsentColumns(String replaced) throws SQLException {
        for (int column : absentColumns) {
            findRow(formatSelect(replaced + " AND " + stagedRows.formatStoredColumn(column) + " IS NOT NULL"))
                    .ifPresent(row -> {
                        throw new InvalidInputException(
                                "--replace would also delete the value in column \"%s\" of %s, since a file lacks that column. Add it to the file; or to delete all rows at the files' times, pass --replace-times",
                                getColumnName(column), row);
                    });
        }
    }

    private void checkReplacements(String replaced) throws SQLException {
        findRow(formatSelect(replaced) + " EXCEPT ALL " + stagedRows.formatSelect(listDescribedColumns()))
                .ifPresent(row -> {
                    // Naming only some of the labels could delete another series.
                    String names = labelColumns.stream()
                            .filter(column -> seriesColumns.isEmpty() && !absentColumns.contains(column))
                            .map(this::getColumnName)
                            .collect(joining(","));
                    throw new InvalidInputException(
                            "--replace would also delete %s, which no row of the files matches. If it belongs to another series, keep it by naming the columns that identify a series: %s, without any column of readings; if the files correct it and no other series has rows at their times, pass --replace-times, which deletes all rows at those times",
                            row, formatOption("--series-columns", names.isEmpty() ? "COLUMN,..." : names));
                });
    }

    private void checkIntervals(String candidates) throws SQLException {
        findRow(formatSelect(candidates + " AND " + stagedRows.formatIsWithinFile() + " AND NOT "
                        + stagedRows.formatIsAtFileTime()))
                .ifPresent(row -> {
                    throw new InvalidInputException(
                            "--replace would keep %s, which lies between the first and the last time of a file, and so could mix two intervals. %sTo keep such rows, as for scattered corrections, pass --replace-times; to delete all rows from each file's earliest time to its latest, pass --replace-range",
                            row,
                            seriesColumns.isEmpty() && !labelColumns.isEmpty()
                                    ? "If the table has several series, name the columns that identify one with --series-columns. "
                                    : "");
                });
    }

    private String formatSelect(String condition) {
        return "SELECT %s FROM %s t WHERE %s"
                .formatted(
                        listDescribedColumns().stream()
                                .map(stagedRows::formatStoredColumn)
                                .collect(joining(", ")),
                        quoteIdentifier(loader.table()),
                        condition);
    }

    /** Describes the earliest row of {@code query}, which selects {@link #listDescribedColumns}. */
    private Optional<String> findRow(String query) throws SQLException {
        try (var statement = loader.client().connection().createStatement();
                ResultSet row = statement.executeQuery(query + " ORDER BY 1 LIMIT 1")) {
            if (!row.next()) {
                return Optional.empty();
            }
            StringJoiner labels = new StringJoiner(",");
            for (int index = 0; index < labelColumns.size(); index++) {
                labels.add(" with \"%s\" = %s"
                        .formatted(
                                getColumnName(labelColumns.get(index)),
                                quoteForMessage(Objects.toString(row.getString(index + 2), "NULL"))));
            }
            return Optional.of("the row of %s at %s%s".formatted(loader.table(), row.getString(1), labels));
        }
    }

    private List<Integer> listDescribedColumns() {
        return Lists.asList(schema.timeColumnIndex(), labelColumns.toArray(Integer[]::new));
    }

    private String deleteRows(String condition) throws SQLException {
        return "Deleted %s rows."
                .formatted(loader.client()
                        .executeUpdate(
                                "DELETE FROM %s t WHERE %s".formatted(quoteIdentifier(loader.table()), condition)));
    }

    private void addExtent(InputFile file, RowBuffer rows) {
        if (rows.getKeys().getCount() > 0) {
            extentsByFile
                    .computeIfAbsent(file, _ -> new LongSummaryStatistics())
                    .combine(rows.getKeys());
        }
    }

    private String formatExtents() {
        return extentsByFile.isEmpty()
                ? "false"
                : extentsByFile.values().stream().map(this::formatExtent).collect(joining(" OR "));
    }

    /** A query prunes blocks by one range only. */
    private String formatSpan() {
        return formatExtent(extentsByFile.values().stream()
                .collect(LongSummaryStatistics::new, LongSummaryStatistics::combine, LongSummaryStatistics::combine));
    }

    private String formatExtent(LongSummaryStatistics times) {
        ColumnType type = schema.getTimeColumn().type();
        return "%s BETWEEN %s AND %s"
                .formatted(
                        stagedRows.formatStoredColumn(schema.timeColumnIndex()),
                        quoteString(type.formatKey(times.getMin())),
                        quoteString(type.formatKey(times.getMax())));
    }

    private List<Integer> selectColumns(Predicate<Integer> isSelected) {
        return IntStream.range(0, schema.getNamedColumns().size())
                .boxed()
                .filter(isSelected)
                .toList();
    }

    private static boolean lacksColumn(RowEncoder encoder, int column) {
        return encoder.getSourceColumn(column) == ColumnMapping.ABSENT;
    }

    private String getColumnName(int column) {
        return schema.columns().get(column).name();
    }
}
