package io.arimadb.expression.type;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.UUID;

/** The codecs of booleans, integers, floating-point numbers and strings. */
final class ScalarCodecs {
    static final Codec BOOL = new FunctionCodec<>(
            Boolean.class,
            (value, _) -> value ? "t" : "f",
            (text, _) -> TextValues.parseBoolean(text, 0, text.length),
            value -> new byte[] {(byte) (value ? 1 : 0)},
            input -> input.get() != 0);
    static final Codec INT2 = new FunctionCodec<>(
            Number.class,
            (value, _) -> value.toString(),
            (text, _) -> (short) TextValues.parseInteger(text, 0, text.length, PgType.INT2),
            value -> Shorts.toByteArray(value.shortValue()),
            ByteBuffer::getShort);
    static final Codec INT4 = new FunctionCodec<>(
            Number.class,
            (value, _) -> value.toString(),
            (text, _) -> (int) TextValues.parseInteger(text, 0, text.length, PgType.INT4),
            value -> Ints.toByteArray(value.intValue()),
            ByteBuffer::getInt);
    static final Codec INT8 = new FunctionCodec<>(
            Number.class,
            (value, _) -> value.toString(),
            (text, _) -> TextValues.parseInteger(text, 0, text.length, PgType.INT8),
            value -> Longs.toByteArray(value.longValue()),
            ByteBuffer::getLong);
    static final Codec OID = new FunctionCodec<>(
            Number.class,
            (value, _) -> value.toString(),
            (text, _) -> Integer.toUnsignedLong(Integer.parseUnsignedInt(new String(text, UTF_8).strip())),
            value -> Ints.toByteArray(value.intValue()),
            input -> Integer.toUnsignedLong(input.getInt()));
    static final Codec FLOAT4 = new FunctionCodec<>(
            Number.class,
            (value, _) -> FloatFormatter.formatFloat(value.floatValue()),
            (text, _) -> (float) TextValues.parseFloatingPoint(text, 0, text.length, PgType.FLOAT4),
            value -> Ints.toByteArray(Float.floatToRawIntBits(value.floatValue())),
            ByteBuffer::getFloat);
    static final Codec FLOAT8 = new FunctionCodec<>(
            Number.class,
            (value, _) -> FloatFormatter.formatDouble(value.doubleValue()),
            (text, _) -> TextValues.parseFloatingPoint(text, 0, text.length, PgType.FLOAT8),
            value -> Longs.toByteArray(Double.doubleToRawLongBits(value.doubleValue())),
            ByteBuffer::getDouble);
    static final Codec TEXT = new FunctionCodec<>(
            Object.class,
            (value, _) -> value.toString(),
            (text, _) -> decodeString(text),
            value -> value.toString().getBytes(UTF_8),
            input -> decodeString(readRemaining(input)));
    static final Codec BYTEA = new FunctionCodec<>(
            byte[].class,
            (value, _) -> "\\x" + HexFormat.of().formatHex(value),
            (text, _) -> parseBytes(text),
            value -> value,
            ScalarCodecs::readRemaining);
    static final Codec UUID_CODEC = new FunctionCodec<>(
            UUID.class,
            (value, _) -> value.toString(),
            (text, _) -> parseUuid(decodeString(text)),
            value -> ByteBuffer.allocate(16)
                    .putLong(value.getMostSignificantBits())
                    .putLong(value.getLeastSignificantBits())
                    .array(),
            input -> new UUID(input.getLong(), input.getLong()));

    private ScalarCodecs() {}

    private static String decodeString(byte[] bytes) {
        return TextValues.decodeUtf8(bytes, 0, bytes.length);
    }

    private static byte[] readRemaining(ByteBuffer input) {
        byte[] bytes = new byte[input.remaining()];
        input.get(bytes);
        return bytes;
    }

    private static UUID parseUuid(String text) {
        String digits = CharMatcher.anyOf("{-}").removeFrom(text);
        checkArgument(digits.length() == 32);
        return new UUID(HexFormat.fromHexDigitsToLong(digits, 0, 16), HexFormat.fromHexDigitsToLong(digits, 16, 32));
    }

    private static byte[] parseBytes(byte[] text) {
        String string = decodeString(text);
        return string.startsWith("\\x")
                ? HexFormat.of().parseHex(string.substring(2))
                : BackslashEscapes.decodeEscapes(text, 0, text.length, false);
    }
}
