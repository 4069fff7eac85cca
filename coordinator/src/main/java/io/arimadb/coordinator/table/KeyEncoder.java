package io.arimadb.coordinator.table;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Computes the keys of a table's rows. Thread-safe.
 *
 * @param seriesAdder returns a dictionary that has the given distinct, encoded ids
 */
public record KeyEncoder(TableSnapshot table, Function<List<byte[]>, SeriesDictionary> seriesAdder) {
    /** Returns rows that have all columns of the table as a block stores them. */
    RowBatch encodeRows(RowBatch rows) {
        TableSchema schema = table.schema();
        return schema.hasSeriesColumn()
                ? rows.replaceColumn(
                        schema.timeColumnIndex(),
                        ColumnVector.ofLongs(
                                schema.getTimeColumn().type(),
                                encodeKeys(rows.selectColumns(schema.getKeyColumnIndexes()))))
                : rows;
    }

    /** {@code keyColumns} has the columns of {@link TableSchema#getKeyColumnIndexes}. */
    public long[] encodeKeys(RowBatch keyColumns) {
        long[] keys = keyColumns.getColumn(keyColumns.getColumnCount() - 1).copyLongs();
        KeyCodec codec = table.schema().getKeyCodec();
        if (codec.isPacked()) {
            checkTimes(keys, codec);
            int[] ordinals = findOrdinals(keyColumns, table.series());
            Arrays.setAll(keys, index -> codec.encodeKey(ordinals[index], keys[index]));
        }
        return keys;
    }

    /** Returns a key as PostgreSQL's messages show it. {@code table} must have its series. */
    static String formatKey(TableSnapshot table, long key) {
        TableSchema schema = table.schema();
        if (!schema.hasTimeColumn()) {
            return "(%s)=(%s)".formatted(schema.getSeriesColumn().name(), getSeriesId(table, key));
        }
        Column timeColumn = schema.getTimeColumn();
        String time = timeColumn.type().formatKey(schema.getKeyCodec().decodeTime(key));
        return schema.hasSeriesColumn()
                ? "(%s, %s)=(%s, %s)"
                        .formatted(schema.getSeriesColumn().name(), timeColumn.name(), getSeriesId(table, key), time)
                : "(%s)=(%s)".formatted(timeColumn.name(), time);
    }

    private static Object getSeriesId(TableSnapshot table, long key) {
        TableSchema schema = table.schema();
        return table.series()
                .getId(
                        schema.getKeyCodec().decodeOrdinal(key),
                        schema.getSeriesColumn().type());
    }

    public ArimadbException createViolation(long key) {
        return UniqueKeys.createViolation(table, key);
    }

    /** Returns the ordinal of each value of the first column of {@code ids}, and adds the series that are new. */
    public int[] findOrdinals(RowBatch ids) {
        return findOrdinals(ids, table.series());
    }

    private int[] findOrdinals(RowBatch keyColumns, SeriesDictionary series) {
        ColumnVector ids = keyColumns.getColumn(0);
        int[] ordinals = new int[ids.size()];
        Set<Object> missingIds = new LinkedHashSet<>();
        for (int index = 0; index < ordinals.length; index++) {
            if (index > 0 && repeatsId(ids, index)) {
                ordinals[index] = ordinals[index - 1];
                continue;
            }
            Object id = requireNonNull(keyColumns.getValue(0, index));
            ordinals[index] = series.findOrdinal(id, index == 0 ? 0 : ordinals[index - 1] + 1);
            if (ordinals[index] == SeriesDictionary.NOT_FOUND) {
                missingIds.add(id);
            }
        }
        return missingIds.isEmpty()
                ? ordinals
                : findOrdinals(
                        keyColumns,
                        seriesAdder.apply(
                                missingIds.stream().map(this::encodeNewId).toList()));
    }

    private static boolean repeatsId(ColumnVector ids, int index) {
        return ids.getType().isInteger()
                ? ids.getLongs()[index] == ids.getLongs()[index - 1]
                : ids.getText(index).equals(ids.getText(index - 1));
    }

    byte[] encodeNewId(Object id) {
        byte[] encodedId = SeriesDictionary.encodeId(id);
        if (encodedId.length > SeriesDictionary.MAX_ID_BYTES) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a value of series column \"%s\" has %d bytes; the limit is %d"
                            .formatted(
                                    table.schema().getSeriesColumn().name(),
                                    encodedId.length,
                                    SeriesDictionary.MAX_ID_BYTES));
        }
        return encodedId;
    }

    public void checkTimes(long[] times, KeyCodec codec) {
        ColumnType type = table.schema().getTimeColumn().type();
        TimeRange limits = codec.getTimeLimits();
        for (long time : times) {
            if (time < limits.firstTime() || time > limits.lastTime()) {
                throw createTimeError(
                        time,
                        "is outside the range from %s to %s of"
                                .formatted(type.formatKey(limits.firstTime()), type.formatKey(limits.lastTime())),
                        "another");
            }
            if (time % codec.timeStep() != 0) {
                throw createTimeError(time, "is finer than", "a finer");
            }
        }
    }

    private ArimadbException createTimeError(long time, String defect, String remedy) {
        Column column = table.schema().getTimeColumn();
        return new ArimadbException(
                ErrorCode.DATETIME_FIELD_OVERFLOW,
                "%s %s %s the time_resolution '%s' of table \"%s\"; create the table with %s time_resolution"
                        .formatted(
                                column.name(),
                                column.type().formatKey(time),
                                defect,
                                requireNonNull(table.schema().primaryKey())
                                        .resolution()
                                        .getSqlName(),
                                table.name(),
                                remedy));
    }
}
