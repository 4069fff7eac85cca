package io.arimadb.storage;

import com.google.common.collect.ImmutableList;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a table, and those that determine its keys.
 *
 * @param primaryKey null if several rows may have the same time
 */
public record TableSchema(
        List<Column> columns, int timeColumnIndex, @Nullable PrimaryKey primaryKey) {
    /** The limit of a table in the catalog. */
    public static final int MAX_COLUMN_COUNT = 1600;

    /** The limit of any schema. A statement spools a key, an old row and a new row as one. */
    public static final int MAX_SPOOLED_COLUMN_COUNT = 2 * MAX_COLUMN_COUNT + 1;

    /** The last column of a lookup table, in place of a time column. Its value is always 0, and no identifier can name it. */
    public static final Column HIDDEN_KEY = new Column("", ColumnType.BIGINT);

    public TableSchema {
        columns = List.copyOf(columns);
        if (columns.size() > MAX_SPOOLED_COLUMN_COUNT) {
            throw createColumnCountError(columns.size());
        }
        Set<String> names = new HashSet<>();
        for (Column column : columns) {
            if (!names.add(column.name())) {
                throw createDefinitionError("column \"%s\" specified more than once".formatted(column.name()));
            }
        }
        Column timeColumn = columns.get(timeColumnIndex);
        if (!timeColumn.type().isKeyType()) {
            throw createDefinitionError("time column \"%s\" has type %s; expected a timestamp, date or integer type"
                    .formatted(timeColumn.name(), timeColumn.type().getSqlName()));
        }
        if (primaryKey != null && primaryKey.seriesColumnIndex() != PrimaryKey.NO_SERIES_COLUMN) {
            Column seriesColumn = columns.get(primaryKey.seriesColumnIndex());
            if (!seriesColumn.type().isSeriesType()) {
                throw createDefinitionError("series column \"%s\" has type %s; expected an integer type or text"
                        .formatted(seriesColumn.name(), seriesColumn.type().getSqlName()));
            }
        }
    }

    public TableSchema(List<Column> columns, int timeColumnIndex) {
        this(columns, timeColumnIndex, null);
    }

    /**
     * Creates a schema whose time column is {@code timeColumnName}. If that is null, the time column is the first
     * timestamp column, else the first date column, else the first integer column. If there is none, or the name is empty, the
     * result is a lookup table.
     */
    public static TableSchema of(List<Column> columns, @Nullable String timeColumnName) {
        if (timeColumnName == null) {
            OptionalInt index = chooseTimeColumn(columns);
            return index.isPresent() ? new TableSchema(columns, index.getAsInt()) : createLookup(columns, null);
        }
        return timeColumnName.isEmpty()
                ? createLookup(columns, null)
                : new TableSchema(columns, getColumnIndex(columns, timeColumnName));
    }

    /** Creates the schema of a table without a time column. The series column of {@code primaryKey} is then unique by itself. */
    public static TableSchema createLookup(List<Column> columns, @Nullable PrimaryKey primaryKey) {
        return new TableSchema(
                ImmutableList.<Column>builder().addAll(columns).add(HIDDEN_KEY).build(), columns.size(), primaryKey);
    }

    /** Throws {@code LIMIT_EXCEEDED} if no table can have this many columns. */
    public void checkColumnCount() {
        if (columns.size() > MAX_COLUMN_COUNT) {
            throw createColumnCountError(columns.size());
        }
    }

    /** Returns false for a lookup table, whose {@link #getTimeColumn} is {@link #HIDDEN_KEY}. */
    public boolean hasTimeColumn() {
        return !getTimeColumn().equals(HIDDEN_KEY);
    }

    /** Returns all columns but {@link #HIDDEN_KEY}. */
    public List<Column> getNamedColumns() {
        return hasTimeColumn() ? columns : columns.subList(0, timeColumnIndex);
    }

    /** Returns the schema with {@code addedColumns} after the named ones. */
    public TableSchema plusColumns(List<Column> addedColumns) {
        List<Column> named = ImmutableList.<Column>builder()
                .addAll(getNamedColumns())
                .addAll(addedColumns)
                .build();
        return hasTimeColumn() ? new TableSchema(named, timeColumnIndex, primaryKey) : createLookup(named, primaryKey);
    }

    public Column getTimeColumn() {
        return columns.get(timeColumnIndex);
    }

    public boolean hasPrimaryKey() {
        return primaryKey != null;
    }

    public boolean hasSeriesColumn() {
        return getSeriesColumnIndex() != PrimaryKey.NO_SERIES_COLUMN;
    }

    /** Returns {@link PrimaryKey#NO_SERIES_COLUMN} for a table of one series. */
    public int getSeriesColumnIndex() {
        return primaryKey == null ? PrimaryKey.NO_SERIES_COLUMN : primaryKey.seriesColumnIndex();
    }

    /** Requires {@link #hasSeriesColumn}. */
    public Column getSeriesColumn() {
        return columns.get(getSeriesColumnIndex());
    }

    /** Returns the names of the columns of the primary key; empty if there is none. */
    public List<String> listPrimaryKeyNames() {
        return hasPrimaryKey()
                ? getKeyColumnIndexes().stream()
                        .filter(index -> index < getNamedColumns().size())
                        .map(index -> columns.get(index).name())
                        .toList()
                : List.of();
    }

    /** Returns the index of the series column if there is one, and then that of the time column. */
    public List<Integer> getKeyColumnIndexes() {
        return hasSeriesColumn() ? List.of(getSeriesColumnIndex(), timeColumnIndex) : List.of(timeColumnIndex);
    }

    public KeyCodec getKeyCodec() {
        return primaryKey != null && hasSeriesColumn()
                ? KeyCodec.createPacked(getTimeColumn().type(), primaryKey.resolution())
                : KeyCodec.IDENTITY;
    }

    public List<Integer> listColumnIndexes() {
        return IntStream.range(0, columns.size()).boxed().toList();
    }

    public List<ColumnType> getColumnTypes() {
        return columns.stream().map(Column::type).toList();
    }

    /** Returns the index of the column {@code name}, or throws {@link ErrorCode#UNDEFINED_COLUMN}. */
    public int getColumnIndex(String name) {
        return getColumnIndex(getNamedColumns(), name);
    }

    private static int getColumnIndex(List<Column> columns, String name) {
        return findColumn(columns, column -> column.name().equals(name))
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.UNDEFINED_COLUMN,
                        "column \"%s\" does not exist; the columns are %s"
                                .formatted(
                                        name, columns.stream().map(Column::name).toList())));
    }

    private static OptionalInt chooseTimeColumn(List<Column> columns) {
        return Stream.<Predicate<ColumnType>>of(
                        type -> type == ColumnType.TIMESTAMP || type == ColumnType.TIMESTAMPTZ,
                        type -> type == ColumnType.DATE,
                        ColumnType::isInteger)
                .flatMapToInt(matcher -> findColumn(columns, column -> matcher.test(column.type())).stream())
                .findFirst();
    }

    private static OptionalInt findColumn(List<Column> columns, Predicate<Column> predicate) {
        return IntStream.range(0, columns.size())
                .filter(index -> predicate.test(columns.get(index)))
                .findFirst();
    }

    private static ArimadbException createColumnCountError(int columnCount) {
        return new ArimadbException(
                ErrorCode.LIMIT_EXCEEDED,
                "a table can have at most %d columns, got %d".formatted(MAX_COLUMN_COUNT, columnCount));
    }

    private static ArimadbException createDefinitionError(String message) {
        return new ArimadbException(ErrorCode.INVALID_TABLE_DEFINITION, message);
    }
}
