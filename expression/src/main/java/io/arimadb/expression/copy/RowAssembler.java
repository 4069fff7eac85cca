package io.arimadb.expression.copy;

import com.google.common.primitives.Ints;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.DateTimeParser;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.TextValues;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds batches of table rows from the fields of an INSERT or COPY. It converts each field to its column's type, enforces
 * NOT NULL, and fills the unlisted columns with NULL. After a failure it must be discarded.
 */
public final class RowAssembler {
    private static final long NUMERIC_ZERO_BITS = 0xFFFF_0000_0FFF_0000L;

    private final TableSchema schema;
    private final ZoneId timeZone;
    private final int[] columnIndexes;
    private final int[] omittedColumnIndexes;
    private final PgType[] fieldTypes;
    private final ColumnVector[] vectors;
    private int rowCount;

    public RowAssembler(ColumnSelection selection, ZoneId timeZone) {
        this.schema = selection.schema();
        this.timeZone = timeZone.normalized();
        columnIndexes = Ints.toArray(selection.columnIndexes());
        BitSet omitted = new BitSet();
        omitted.set(0, schema.columns().size());
        selection.columnIndexes().forEach(omitted::clear);
        omittedColumnIndexes = omitted.stream().toArray();
        fieldTypes = selection.getColumns().stream()
                .map(column -> ColumnTypes.toPgType(column.type()))
                .toArray(PgType[]::new);
        vectors = schema.getColumnTypes().stream().map(ColumnVector::new).toArray(ColumnVector[]::new);
    }

    /** Appends a value of {@code type} with an assignment cast. An error names the column. */
    public void appendValue(int fieldIndex, @Nullable Object value, PgType type) {
        if (value == null) {
            appendNull(fieldIndex);
            return;
        }
        ColumnTypes.appendValue(
                vectors[columnIndexes[fieldIndex]], convertValue(value, type, getColumn(fieldIndex), timeZone));
    }

    /** Applies the assignment cast from {@code type}, and returns what {@code column} stores. An error names the column. */
    public static Object convertValue(Object value, PgType type, Column column, ZoneId timeZone) {
        try {
            PgType declaredType = ColumnTypes.getDeclaredType(column);
            Object converted = Casts.castValue(value, type, declaredType, timeZone);
            DateTimes.checkStorable(converted);
            Casts.checkFitsInDouble(converted);
            return Casts.castValue(converted, declaredType, ColumnTypes.toPgType(column.type()), timeZone);
        } catch (ArimadbException e) {
            throw addColumnName(e, column);
        }
    }

    public static ArimadbException createNullError(String columnName) {
        return new ArimadbException(
                ErrorCode.NOT_NULL_VIOLATION,
                "null value in column \"%s\" violates not-null constraint".formatted(columnName));
    }

    void appendNull(int fieldIndex) {
        appendNullToColumn(columnIndexes[fieldIndex]);
    }

    /** Appends the text-format value in {@code bytes[start, end)}. */
    void appendText(int fieldIndex, byte[] bytes, int start, int end) {
        ColumnVector vector = vectors[columnIndexes[fieldIndex]];
        try {
            if (end - start > Casts.DOUBLE_DIGIT_COUNT && getColumn(fieldIndex).declaredNumeric()) {
                Casts.checkFitsInDouble(PgType.NUMERIC.parseText(TextValues.decodeUtf8(bytes, start, end), timeZone));
            }
            switch (vector.getType()) {
                case SMALLINT, INTEGER, BIGINT ->
                    vector.appendLong(TextValues.parseInteger(bytes, start, end, fieldTypes[fieldIndex]));
                case REAL, DOUBLE_PRECISION ->
                    vector.appendDouble(TextValues.parseFloatingPoint(bytes, start, end, fieldTypes[fieldIndex]));
                case TIMESTAMP -> vector.appendLong(DateTimeParser.parseTimestamp(bytes, start, end));
                case TIMESTAMPTZ ->
                    vector.appendLong(DateTimeParser.parseTimestampWithZone(bytes, start, end, timeZone));
                case DATE -> vector.appendLong(DateTimeParser.parseDate(bytes, start, end));
                case BOOLEAN -> vector.appendLong(TextValues.parseBoolean(bytes, start, end) ? 1 : 0);
                case TEXT -> vector.appendText(TextValues.decodeUtf8(bytes, start, end));
                case DOUBLE_ARRAY, INTEGER_ARRAY, TEXT_ARRAY ->
                    ColumnTypes.appendValue(
                            vector,
                            fieldTypes[fieldIndex].parseText(TextValues.decodeUtf8(bytes, start, end), timeZone));
            }
        } catch (ArimadbException e) {
            throw addColumnName(e, getColumn(fieldIndex));
        }
    }

    /** Appends the binary-format value of {@code length} bytes at index {@code start} of {@code input}. */
    void appendBinary(int fieldIndex, ByteBuffer input, int start, int length) {
        ColumnVector vector = vectors[columnIndexes[fieldIndex]];
        PgType type = isNumericFormat(fieldIndex, input, start, length) ? PgType.NUMERIC : fieldTypes[fieldIndex];
        try {
            if (length != Long.BYTES || type.getLength() != Long.BYTES) {
                Object value = type.decodeBinary(input.slice(start, length));
                Casts.checkFitsInDouble(value);
                ColumnTypes.appendValue(vector, Casts.castValue(value, type, fieldTypes[fieldIndex], timeZone));
            } else if (type == PgType.FLOAT8) {
                vector.appendDouble(input.getDouble(start));
            } else {
                vector.appendLong(
                        type == PgType.INT8 ? input.getLong(start) : DateTimes.decodeTimestamp(input.getLong(start)));
            }
        } catch (ArimadbException e) {
            throw addColumnName(e, getColumn(fieldIndex));
        }
    }

    /**
     * A column declared {@code numeric} reads as {@code double precision}, so it accepts both binary formats. The only
     * 8-byte numerics have a digit count of 0 and a sign field whose low 12 bits are 0. Of the doubles, only some below
     * 1.4e-309 have such bits.
     */
    private boolean isNumericFormat(int fieldIndex, ByteBuffer input, int start, int length) {
        return fieldTypes[fieldIndex] == PgType.FLOAT8
                && (length != Double.BYTES || (input.getLong(start) & NUMERIC_ZERO_BITS) == 0)
                && getColumn(fieldIndex).declaredNumeric();
    }

    public void endRow() {
        for (int columnIndex : omittedColumnIndexes) {
            appendNullToColumn(columnIndex);
        }
        rowCount++;
    }

    /** Returns what {@link RowBatch#getByteSize} would return for the completed rows. */
    public long getByteSize() {
        long byteSize = 0;
        for (ColumnVector vector : vectors) {
            byteSize += vector.getByteSize();
        }
        return byteSize;
    }

    /** Returns the completed rows and starts an empty batch. */
    public RowBatch buildBatch() {
        RowBatch batch = new RowBatch(List.of(vectors), rowCount);
        Arrays.setAll(vectors, index -> new ColumnVector(vectors[index].getType()));
        rowCount = 0;
        return batch;
    }

    private Column getColumn(int fieldIndex) {
        return schema.columns().get(columnIndexes[fieldIndex]);
    }

    private void appendNullToColumn(int columnIndex) {
        if (columnIndex == schema.timeColumnIndex() && !schema.hasTimeColumn()) {
            vectors[columnIndex].appendLong(0);
            return;
        }
        checkNullable(columnIndex);
        vectors[columnIndex].appendNull();
    }

    /** Throws {@code NOT_NULL_VIOLATION} if {@code rows}, which have all columns of the table, have a NULL that it refuses. */
    public void checkNullable(RowBatch rows) {
        for (int index = 0; index < rows.getColumnCount(); index++) {
            if (!rows.getColumn(index).getNulls(0, rows.getRowCount()).isEmpty()) {
                checkNullable(index);
            }
        }
    }

    private void checkNullable(int columnIndex) {
        Column column = schema.columns().get(columnIndex);
        if (column.notNull() || columnIndex == schema.timeColumnIndex()) {
            throw createNullError(column.name());
        }
    }

    private static ArimadbException addColumnName(ArimadbException cause, Column column) {
        return new ArimadbException(
                cause.getCode(), "column \"%s\": %s".formatted(column.name(), cause.getMessage()), cause);
    }
}
