package io.arimadb.expression.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.function.BiFunction;
import java.util.function.Function;

/** A codec composed of four functions. */
record FunctionCodec<T>(
        Class<T> valueClass,
        BiFunction<T, ZoneId, String> formatter,
        TextParser<T> parser,
        Function<T, byte[]> encoder,
        Function<ByteBuffer, T> decoder)
        implements Codec {
    /** Parses UTF-8 text. */
    interface TextParser<T> {
        T parseText(byte[] text, ZoneId timeZone);
    }

    @Override
    public String formatText(Object value, ZoneId timeZone) {
        return formatter.apply(valueClass.cast(value), timeZone);
    }

    @Override
    public Object parseText(String text, ZoneId timeZone) {
        return parser.parseText(text.getBytes(UTF_8), timeZone);
    }

    @Override
    public byte[] encodeBinary(Object value) {
        return encoder.apply(valueClass.cast(value));
    }

    @Override
    public Object decodeBinary(ByteBuffer input) {
        return decoder.apply(input);
    }
}
