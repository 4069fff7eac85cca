package io.arimadb.sql.statement;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.token.TokenCursor;
import io.arimadb.expression.type.TextValues;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeResolution;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a CREATE TABLE statement that determine the schema.
 *
 * @param keyColumnNames those of the primary key; empty if there is none
 */
record TableDefinition(
        List<Column> columns,
        List<String> keyColumnNames,
        @Nullable String timeColumnName,
        @Nullable String resolutionName) {
    TableSchema createSchema() {
        if (resolutionName != null && keyColumnNames.size() < 2) {
            throw createResolutionError();
        }
        TableSchema schema = TableSchema.of(columns, timeColumnName);
        if (keyColumnNames.isEmpty()) {
            return schema;
        }
        if (isLookupKey(schema)) {
            return TableSchema.createLookup(
                    listKeyedColumns(),
                    new PrimaryKey(schema.getColumnIndex(keyColumnNames.getFirst()), TimeResolution.SECOND));
        }
        if (!schema.hasTimeColumn()) {
            throw TokenCursor.createUnsupportedError(
                    "PRIMARY KEY (%s)".formatted(String.join(", ", keyColumnNames)),
                    "the key of a table without a time column is one integer or text column");
        }
        List<Integer> keyIndexes =
                keyColumnNames.stream().map(schema::getColumnIndex).toList();
        if (Set.copyOf(keyIndexes).size() < keyIndexes.size()) {
            throw new ArimadbException(
                    ErrorCode.DUPLICATE_COLUMN, "a column appears twice in PRIMARY KEY " + keyColumnNames);
        }
        int timeIndex = chooseTimeColumn(schema, keyIndexes);
        if (keyIndexes.size() > 2 || !keyIndexes.contains(timeIndex)) {
            throw TokenCursor.createUnsupportedError(
                    "PRIMARY KEY (%s)".formatted(String.join(", ", keyColumnNames)),
                    "expected the time column \"%s\", alone or with one column that identifies the series; WITH (time_column = name) chooses the time column"
                            .formatted(columns.get(timeIndex).name()));
        }
        return new TableSchema(
                listKeyedColumns(),
                timeIndex,
                keyIndexes.size() == 1
                        ? PrimaryKey.TIME_ONLY
                        : new PrimaryKey(keyIndexes.get(1 - keyIndexes.indexOf(timeIndex)), parseResolution()));
    }

    /** A text that identifies a row by itself leaves no room for a series in time. */
    private boolean isLookupKey(TableSchema schema) {
        ColumnType keyType =
                columns.get(schema.getColumnIndex(keyColumnNames.getFirst())).type();
        return keyColumnNames.size() == 1
                && keyType.isSeriesType()
                && (!schema.hasTimeColumn() || (timeColumnName == null && keyType == ColumnType.TEXT));
    }

    /** Returns the columns, with those of the key NOT NULL. */
    private List<Column> listKeyedColumns() {
        return Lists.transform(
                columns,
                column -> keyColumnNames.contains(column.name())
                        ? new Column(column.name(), column.type(), true, column.declaredNumeric())
                        : column);
    }

    static ArimadbException createResolutionError() {
        return new ArimadbException(
                ErrorCode.INVALID_PARAMETER_VALUE,
                "time_resolution applies only to a table with PRIMARY KEY (series column, time column)");
    }

    /** A key of integers names the time column only if the table has no date or timestamp, as it could be a surrogate key. */
    private int chooseTimeColumn(TableSchema schema, List<Integer> keyIndexes) {
        if (timeColumnName != null) {
            return schema.timeColumnIndex();
        }
        boolean isTemporal = schema.getTimeColumn().type().isTemporal();
        return keyIndexes.reversed().stream()
                .filter(index -> isTemporal
                        ? columns.get(index).type().isTemporal()
                        : columns.get(index).type().isInteger())
                .findFirst()
                .orElse(schema.timeColumnIndex());
    }

    private TimeResolution parseResolution() {
        return resolutionName == null
                ? TimeResolution.SECOND
                : Arrays.stream(TimeResolution.values())
                        .filter(resolution -> resolution.getSqlName().equals(resolutionName))
                        .findFirst()
                        .orElseThrow(() -> new ArimadbException(
                                ErrorCode.INVALID_PARAMETER_VALUE,
                                "time_resolution must be 'second', 'millisecond' or 'microsecond', got %s"
                                        .formatted(TextValues.quoteForMessage(resolutionName))));
    }
}
