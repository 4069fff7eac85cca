package io.arimadb.sql.query.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.type.PgInterval;
import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.protocol.Payload;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes the Java values of all SQL types without loss, each after a byte that names its class. */
final class ValueCodec {

    private static final int TARGET_PAGE_BYTES = 256 << 10;
    private static final int MAX_ROW_BYTES = 2 * SqlLimits.MAX_MESSAGE_BYTES;

    private ValueCodec() {}

    /** Takes rows while there are some and they fit one message. */
    static List<List<@Nullable Object>> collectPage(BooleanSupplier hasRow, Supplier<List<@Nullable Object>> nextRow) {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        long pageBytes = 0;
        while (pageBytes < TARGET_PAGE_BYTES && hasRow.getAsBoolean()) {
            rows.add(nextRow.get());
            long rowBytes = estimateBytes(rows.getLast());
            SqlLimits.checkLimit("the byte size of a row", rowBytes, MAX_ROW_BYTES);
            pageBytes += rowBytes;
        }
        return rows;
    }

    private static long estimateBytes(@Nullable Object value) {
        return switch (value) {
            case Number _ -> Long.BYTES;
            case String text -> text.length() + Integer.BYTES;
            case byte[] bytes -> bytes.length + Integer.BYTES;
            case List<?> elements -> {
                long byteCount = Integer.BYTES;
                for (Object element : elements) {
                    byteCount += estimateBytes(element);
                }
                yield byteCount;
            }
            case null, default -> Long.BYTES;
        };
    }

    static void writeList(MessageWriter output, List<? extends @Nullable Object> values) {
        output.writeInt(values.size());
        for (Object value : values) {
            writeValue(output, value);
        }
    }

    static List<@Nullable Object> readList(Payload input) {
        int size = input.readInt();
        List<@Nullable Object> values = new ArrayList<>(size);
        for (int index = 0; index < size; index++) {
            values.add(readValue(input));
        }
        return values;
    }

    private static void writeValue(MessageWriter output, @Nullable Object value) {
        switch (value) {
            case null -> output.writeByte('0');
            case Long number -> output.writeByte('l').writeLong(number);
            case Double number -> output.writeByte('d').writeLong(Double.doubleToRawLongBits(number));
            case List<?> elements -> writeList(output.writeByte('['), elements);
            case String text -> output.writeByte('t').writeValue(text.getBytes(UTF_8));
            case Integer number -> output.writeByte('i').writeInt(number);
            case Short number -> output.writeByte('s').writeShort(number);
            case Float number -> output.writeByte('f').writeInt(Float.floatToRawIntBits(number));
            case Boolean flag -> output.writeByte(flag ? '+' : '-');
            case byte[] bytes -> output.writeByte('b').writeValue(bytes);
            case BigInteger number -> output.writeByte('I').writeValue(number.toByteArray());
            case BigDecimal number ->
                output.writeByte('N')
                        .writeInt(number.scale())
                        .writeValue(number.unscaledValue().toByteArray());
            case Instant time -> writeInstant(output.writeByte('Z'), time);
            case LocalDateTime time -> writeInstant(output.writeByte('L'), time.toInstant(ZoneOffset.UTC));
            case LocalDate date -> output.writeByte('D').writeLong(date.toEpochDay());
            case LocalTime time -> output.writeByte('T').writeLong(time.toNanoOfDay());
            case PgInterval interval ->
                output.writeByte('P')
                        .writeInt(interval.months())
                        .writeInt(interval.days())
                        .writeLong(interval.micros());
            case UUID id -> {
                output.writeByte('U').writeLong(id.getMostSignificantBits());
                output.writeLong(id.getLeastSignificantBits());
            }
            default -> throw new IllegalArgumentException("cannot encode a " + value.getClass());
        }
    }

    private static @Nullable Object readValue(Payload input) {
        byte tag = input.readByte();
        return switch (tag) {
            case '0' -> null;
            case 'l' -> input.readLong();
            case 'd' -> Double.longBitsToDouble(input.readLong());
            case '[' -> readList(input);
            case 't' -> new String(readBytes(input), UTF_8);
            case 'i' -> input.readInt();
            case 's' -> (short) input.readUnsignedShort();
            case 'f' -> Float.intBitsToFloat(input.readInt());
            case '+', '-' -> tag == '+';
            case 'b' -> readBytes(input);
            case 'I' -> new BigInteger(readBytes(input));
            case 'N' -> {
                int scale = input.readInt();
                yield new BigDecimal(new BigInteger(readBytes(input)), scale);
            }
            case 'Z' -> readInstant(input);
            case 'L' -> LocalDateTime.ofInstant(readInstant(input), ZoneOffset.UTC);
            case 'D' -> LocalDate.ofEpochDay(input.readLong());
            case 'T' -> LocalTime.ofNanoOfDay(input.readLong());
            case 'P' -> new PgInterval(input.readInt(), input.readInt(), input.readLong());
            case 'U' -> new UUID(input.readLong(), input.readLong());
            default -> throw new IllegalArgumentException("unknown value tag " + tag);
        };
    }

    @SuppressWarnings("JavaInstantGetSecondsGetNano") // Both parts are written.
    private static void writeInstant(MessageWriter output, Instant time) {
        output.writeLong(time.getEpochSecond());
        output.writeInt(time.getNano());
    }

    private static Instant readInstant(Payload input) {
        return Instant.ofEpochSecond(input.readLong(), input.readInt());
    }

    private static byte[] readBytes(Payload input) {
        byte[] bytes = new byte[input.readInt()];
        input.readBytes(bytes.length).get(bytes);
        return bytes;
    }
}
