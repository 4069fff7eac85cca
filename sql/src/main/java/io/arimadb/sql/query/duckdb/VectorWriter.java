package io.arimadb.sql.query.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgInterval;
import io.arimadb.storage.ColumnVector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.math.BigInteger;
import java.time.LocalTime;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Fills one output vector of a scan or function. It is valid only during the callback that created it. */
final class VectorWriter {
    private final long vector;
    private final VectorType type;
    private final MemorySegment data;

    VectorWriter(long vector, VectorType type, long capacity) {
        this.vector = vector;
        this.type = type;
        this.data = MemorySegment.ofAddress(NativeFunction.VECTOR_GET_DATA.call(vector))
                .reinterpret(capacity * type.byteSize());
    }

    /** Writes {@code rowCount} stored values from index {@code firstRow} of {@code column}. */
    void writeColumn(ColumnVector column, int firstRow, int rowCount) {
        if (type.byteSize() == Long.BYTES) {
            // Storage and DuckDB represent bigint, double precision and both timestamp types with the same bits.
            MemorySegment.copy(column.getLongs(), firstRow, data, JAVA_LONG, 0, rowCount);
            column.getNulls(firstRow, rowCount).stream().forEach(this::writeNull);
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            writeValue(row, ColumnTypes.getValue(column, firstRow + row));
        }
    }

    void writeValue(long row, @Nullable Object value) {
        if (value == null) {
            writeNull(row);
            return;
        }
        switch (type.kind()) {
            case BOOLEAN -> data.setAtIndex(JAVA_BOOLEAN, row, (Boolean) value);
            case SMALLINT -> data.setAtIndex(JAVA_SHORT, row, ((Number) value).shortValue());
            case INTEGER, UINTEGER, DATE -> data.setAtIndex(JAVA_INT, row, (int) ColumnTypes.toKey(value));
            case BIGINT, TIMESTAMP, TIMESTAMPTZ -> data.setAtIndex(JAVA_LONG, row, ColumnTypes.toKey(value));
            case FLOAT -> data.setAtIndex(JAVA_FLOAT, row, ((Number) value).floatValue());
            case DOUBLE -> data.setAtIndex(JAVA_DOUBLE, row, ((Number) value).doubleValue());
            case DECIMAL -> {
                BigInteger integer = (BigInteger) value;
                writePair(
                        row, integer.longValue(), integer.shiftRight(Long.SIZE).longValue());
            }
            case TIME -> data.setAtIndex(JAVA_LONG, row, ((LocalTime) value).toNanoOfDay() / 1000);
            case INTERVAL -> {
                PgInterval interval = (PgInterval) value;
                writePair(
                        row,
                        ((long) interval.days() << Integer.SIZE) | Integer.toUnsignedLong(interval.months()),
                        interval.micros());
            }
            case UUID ->
                writePair(
                        row,
                        ((UUID) value).getLeastSignificantBits(),
                        ((UUID) value).getMostSignificantBits() ^ Long.MIN_VALUE);
            case VARCHAR -> writeBytes(row, ((String) value).getBytes(UTF_8));
            case BLOB -> writeBytes(row, (byte[]) value);
            case LIST -> writeList(row, (List<?>) value);
            default -> throw new IllegalArgumentException("cannot write the type " + type);
        }
    }

    private void writeNull(long row) {
        NativeFunction.VECTOR_ENSURE_VALIDITY_WRITABLE.call(vector);
        NativeFunction.VALIDITY_SET_ROW_INVALID.call(NativeFunction.VECTOR_GET_VALIDITY.call(vector), row);
    }

    private void writePair(long row, long first, long second) {
        data.setAtIndex(JAVA_LONG, 2 * row, first);
        data.setAtIndex(JAVA_LONG, 2 * row + 1, second);
    }

    private void writeBytes(long row, byte[] value) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment bytes = arena.allocateFrom(JAVA_BYTE, value);
            NativeFunction.VECTOR_ASSIGN_STRING_ELEMENT_LEN.call(vector, row, bytes.address(), value.length);
        }
    }

    private void writeList(long row, List<?> elements) {
        long firstIndex = NativeFunction.LIST_VECTOR_GET_SIZE.call(vector);
        long size = firstIndex + elements.size();
        DuckDbErrors.checkState(NativeFunction.LIST_VECTOR_RESERVE.call(vector, size), "allocate an array");
        VectorWriter child = new VectorWriter(
                NativeFunction.LIST_VECTOR_GET_CHILD.call(vector), requireNonNull(type.elementType()), size);
        for (int index = 0; index < elements.size(); index++) {
            child.writeValue(firstIndex + index, elements.get(index));
        }
        NativeFunction.LIST_VECTOR_SET_SIZE.call(vector, size);
        writePair(row, firstIndex, elements.size());
    }
}
