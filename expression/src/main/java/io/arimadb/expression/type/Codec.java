package io.arimadb.expression.type;

import java.nio.ByteBuffer;
import java.time.ZoneId;

/** Converts the non-null values of one type. {@link PgType} turns the JDK's parsing exceptions into SQL errors. */
interface Codec {
    String formatText(Object value, ZoneId timeZone);

    Object parseText(String text, ZoneId timeZone);

    byte[] encodeBinary(Object value);

    Object decodeBinary(ByteBuffer input);
}
