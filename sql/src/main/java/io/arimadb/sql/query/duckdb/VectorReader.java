package io.arimadb.sql.query.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgInterval;
import io.arimadb.expression.type.PgType;
import io.arimadb.storage.ColumnVector;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies a DuckDB vector to the Java values that {@link PgType} specifies, or to a column. */
final class VectorReader {
    /** A string of at most this many bytes is stored in the vector itself. */
    private static final int MAX_INLINE_STRING_BYTES = 12;

    private static final int STRING_BYTES = 16;

    private VectorReader() {}

    static List<@Nullable Object> readVector(long vector, VectorType type, int rowCount) {
        MemorySegment data = MemorySegment.ofAddress(NativeFunction.VECTOR_GET_DATA.call(vector))
                .reinterpret((long) rowCount * type.byteSize());
        BitSet validity = readValidity(vector, rowCount);
        VectorType elementType = type.elementType();
        List<@Nullable Object> elements = elementType == null
                ? List.of()
                : readVector(
                        NativeFunction.LIST_VECTOR_GET_CHILD.call(vector),
                        elementType,
                        Math.toIntExact(NativeFunction.LIST_VECTOR_GET_SIZE.call(vector)));
        List<@Nullable Object> values = new ArrayList<>(rowCount);
        for (int row = 0; row < rowCount; row++) {
            boolean isValid = validity == null || validity.get(row);
            long offset = (long) row * type.byteSize();
            // A constant argument of a function arrives once for each row, and is decoded only once.
            Object previous = row > 0 && type.kind() == VectorType.Kind.VARCHAR && repeatsPreviousString(data, offset)
                    ? values.getLast()
                    : null;
            values.add(!isValid ? null : previous != null ? previous : readValue(data, offset, type, elements));
        }
        return values;
    }

    /** Appends a vector of VARCHAR to a column that is stored as text, one of DOUBLE to a floating-point column, or one of BIGINT to any other. */
    static void appendVector(long vector, int rowCount, Consumer<String[]> textSharer, ColumnVector column) {
        boolean isText = column.getType().isStoredAsText();
        MemorySegment data = MemorySegment.ofAddress(NativeFunction.VECTOR_GET_DATA.call(vector))
                .reinterpret((long) rowCount * (isText ? STRING_BYTES : Long.BYTES));
        BitSet validity = readValidity(vector, rowCount);
        long[] words = data.toArray(JAVA_LONG);
        byte[] bytes = isText ? data.toArray(JAVA_BYTE) : new byte[0];
        for (int start = 0; start < rowCount; ) {
            int end = validity == null ? rowCount : Math.min(rowCount, validity.nextClearBit(start));
            if (end == start) {
                column.appendNull();
                start++;
            } else if (isText) {
                String[] texts = readTexts(data, words, bytes, start, end);
                textSharer.accept(texts);
                column.appendTexts(texts, 0, texts.length);
                start = end;
            } else {
                column.appendLongs(words, start, end - start);
                start = end;
            }
        }
    }

    /** {@code words} and {@code bytes} are copies of {@code data}. The rows from {@code start} to before {@code end} are not NULL. */
    private static String[] readTexts(MemorySegment data, long[] words, byte[] bytes, int start, int end) {
        String[] texts = new String[end - start];
        for (int row = start; row < end; row++) {
            int length = (int) words[2 * row];
            if (row > start && words[2 * row] == words[2 * row - 2] && words[2 * row + 1] == words[2 * row - 1]) {
                texts[row - start] = texts[row - start - 1];
            } else if (length >= 0 && length <= MAX_INLINE_STRING_BYTES) {
                texts[row - start] = new String(bytes, STRING_BYTES * row + Integer.BYTES, length, UTF_8);
            } else {
                texts[row - start] = new String(readBytes(data, (long) STRING_BYTES * row), UTF_8);
            }
        }
        return texts;
    }

    private static boolean repeatsPreviousString(MemorySegment data, long offset) {
        return data.get(JAVA_LONG, offset) == data.get(JAVA_LONG, offset - 16)
                && data.get(JAVA_LONG, offset + 8) == data.get(JAVA_LONG, offset - 8);
    }

    private static @Nullable BitSet readValidity(long vector, int rowCount) {
        long pointer = NativeFunction.VECTOR_GET_VALIDITY.call(vector);
        long byteSize = (long) Math.ceilDiv(rowCount, Long.SIZE) * Long.BYTES;
        return pointer == 0
                ? null
                : BitSet.valueOf(
                        MemorySegment.ofAddress(pointer).reinterpret(byteSize).toArray(JAVA_LONG));
    }

    private static @Nullable Object readValue(
            MemorySegment data, long offset, VectorType type, List<@Nullable Object> elements) {
        return switch (type.kind()) {
            case BOOLEAN -> data.get(JAVA_BOOLEAN, offset);
            case TINYINT -> (short) data.get(JAVA_BYTE, offset);
            case SMALLINT -> data.get(JAVA_SHORT, offset);
            case INTEGER -> data.get(JAVA_INT, offset);
            case UINTEGER -> Integer.toUnsignedLong(data.get(JAVA_INT, offset));
            case BIGINT -> data.get(JAVA_LONG, offset);
            case FLOAT -> data.get(JAVA_FLOAT, offset);
            case DOUBLE -> data.get(JAVA_DOUBLE, offset);
            case HUGEINT ->
                Casts.castValue(
                        readInteger(data, offset, type.byteSize()), PgType.NUMERIC, PgType.INT8, ZoneOffset.UTC);
            case DECIMAL -> new BigDecimal(readInteger(data, offset, type.byteSize()), type.scale());
            case DATE -> LocalDate.ofEpochDay(checkFinite(data.get(JAVA_INT, offset), Integer.MAX_VALUE));
            case TIME -> LocalTime.MIDNIGHT.plusNanos(TimeUnit.MICROSECONDS.toNanos(data.get(JAVA_LONG, offset)));
            case TIMESTAMP -> DateTimes.toLocalDateTime(checkFinite(data.get(JAVA_LONG, offset), Long.MAX_VALUE));
            case TIMESTAMPTZ -> DateTimes.toInstant(checkFinite(data.get(JAVA_LONG, offset), Long.MAX_VALUE));
            case INTERVAL ->
                new PgInterval(
                        data.get(JAVA_INT, offset), data.get(JAVA_INT, offset + 4), data.get(JAVA_LONG, offset + 8));
            case VARCHAR -> new String(readBytes(data, offset), UTF_8);
            case BLOB -> readBytes(data, offset);
            case UUID -> new UUID(data.get(JAVA_LONG, offset + 8) ^ Long.MIN_VALUE, data.get(JAVA_LONG, offset));
            case LIST -> {
                int length = (int) data.get(JAVA_LONG, offset + 8);
                int firstIndex = length == 0 ? 0 : (int) data.get(JAVA_LONG, offset);
                yield elements.subList(firstIndex, firstIndex + length);
            }
            case SQLNULL -> null;
        };
    }

    private static long checkFinite(long value, long infinity) {
        if (value == infinity || value == -infinity) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "infinite dates and timestamps are not supported");
        }
        return value;
    }

    private static BigInteger readInteger(MemorySegment data, long offset, int byteSize) {
        return switch (byteSize) {
            case Short.BYTES -> BigInteger.valueOf(data.get(JAVA_SHORT, offset));
            case Integer.BYTES -> BigInteger.valueOf(data.get(JAVA_INT, offset));
            case Long.BYTES -> BigInteger.valueOf(data.get(JAVA_LONG, offset));
            default ->
                new BigInteger(ByteBuffer.allocate(byteSize)
                        .putLong(data.get(JAVA_LONG, offset + 8))
                        .putLong(data.get(JAVA_LONG, offset))
                        .array());
        };
    }

    /** Reads a {@code duckdb_string_t}: a 4-byte length, then the bytes, or a 4-byte prefix and a pointer. */
    private static byte[] readBytes(MemorySegment data, long offset) {
        long length = Integer.toUnsignedLong(data.get(JAVA_INT, offset));
        SqlLimits.checkLimit("the byte size of a result value", length, SqlLimits.MAX_MESSAGE_BYTES);
        MemorySegment bytes = length <= MAX_INLINE_STRING_BYTES
                ? data.asSlice(offset + 4, length)
                : MemorySegment.ofAddress(data.get(JAVA_LONG, offset + 8)).reinterpret(length);
        return bytes.toArray(JAVA_BYTE);
    }
}
