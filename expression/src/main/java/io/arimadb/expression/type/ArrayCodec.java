package io.arimadb.expression.type;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The codec of a one-dimensional array. */
record ArrayCodec(PgType elementType) implements Codec {
    private static final CharMatcher NEEDS_QUOTES = CharMatcher.anyOf("{},\"\\ \t\n\r\f\013");
    private static final Pattern ELEMENT = Pattern.compile(
            "\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|([^{},\"\\\\]++))(?:,(?=.)|}\\z)", Pattern.DOTALL);
    private static final Pattern UNSUPPORTED_START = Pattern.compile("\\{\\s*+\\{|\\[[-\\d:]++][\\[=]");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

    @Override
    public String formatText(Object value, ZoneId timeZone) {
        StringJoiner text = new StringJoiner(",", "{", "}");
        for (Object element : (List<?>) value) {
            text.add(element == null ? "NULL" : quoteElement(elementType.formatText(element, timeZone)));
        }
        return text.toString();
    }

    private static String quoteElement(String text) {
        if (text.isEmpty() || Ascii.equalsIgnoreCase(text, "NULL") || NEEDS_QUOTES.matchesAnyOf(text)) {
            return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
        }
        return text;
    }

    @Override
    public Object parseText(String text, ZoneId timeZone) {
        String literal = text.strip();
        if (UNSUPPORTED_START.matcher(literal).lookingAt()) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "the array %s is not supported, since it has several dimensions or explicit bounds"
                            .formatted(TextValues.quoteForMessage(text)));
        }
        checkArgument(literal.startsWith("{") && literal.endsWith("}"));
        List<@Nullable Object> elements = new ArrayList<>();
        if (literal.substring(1, literal.length() - 1).isBlank()) {
            return elements;
        }
        Matcher matcher = ELEMENT.matcher(literal);
        for (int position = 1; position < literal.length(); position = matcher.end()) {
            checkArgument(matcher.region(position, literal.length()).lookingAt());
            boolean isQuoted = matcher.group(1) != null;
            String element = isQuoted
                    ? ESCAPE.matcher(matcher.group(1)).replaceAll("$1")
                    : matcher.group(2).strip();
            elements.add(
                    !isQuoted && Ascii.equalsIgnoreCase(element, "NULL")
                            ? null
                            : elementType.parseText(element, timeZone));
        }
        return elements;
    }

    @Override
    public byte[] encodeBinary(Object value) {
        List<?> elements = (List<?>) value;
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeInt(elements.isEmpty() ? 0 : 1);
        output.writeInt(elements.stream().anyMatch(Objects::isNull) ? 1 : 0);
        output.writeInt(elementType.getOid());
        if (!elements.isEmpty()) {
            output.writeInt(elements.size());
            output.writeInt(1); // The lower bound.
        }
        for (Object element : elements) {
            if (element == null) {
                output.writeInt(-1);
            } else {
                byte[] bytes = elementType.encodeBinary(element);
                output.writeInt(bytes.length);
                output.write(bytes);
            }
        }
        return output.toByteArray();
    }

    @Override
    public Object decodeBinary(ByteBuffer input) {
        int dimensionCount = input.getInt();
        input.getInt(); // The null flag is redundant.
        checkArgument((dimensionCount == 0 || dimensionCount == 1) && input.getInt() == elementType.getOid());
        List<@Nullable Object> elements = new ArrayList<>();
        if (dimensionCount == 0) {
            return elements;
        }
        int elementCount = input.getInt();
        input.getInt(); // The lower bound is not kept.
        for (int index = 0; index < elementCount; index++) {
            int length = input.getInt();
            checkArgument(length >= -1 && length <= input.remaining());
            elements.add(length < 0 ? null : elementType.decodeBinary(input.slice(input.position(), length)));
            input.position(input.position() + Math.max(0, length));
        }
        return elements;
    }
}
