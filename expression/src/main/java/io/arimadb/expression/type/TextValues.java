package io.arimadb.expression.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import ch.randelshofer.fastdoubleparser.JavaFloatParser;
import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.regex.Pattern;

/** Parses values from the UTF-8 text in {@code bytes[start, end)}. The number parsers do not allocate. */
public final class TextValues {
    private static final int MAX_QUOTED_LENGTH = 100;
    private static final int MAX_DIGITS_WITHOUT_OVERFLOW = 18;
    private static final int LOWER_CASE_BIT = 0x20;
    private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]++");

    /** The forms that PostgreSQL accepts only because the C library's strtod does. */
    private static final Pattern C_FLOAT =
            Pattern.compile("(?i)[+-]?(?:0x\\.?\\p{XDigit}[\\p{XDigit}.]*+(?:p[+-]?[0-9]++)?|nan\\(\\w*+\\))");

    private TextValues() {}

    /** Decodes text, refusing malformed UTF-8 and the zero byte as PostgreSQL does. */
    public static String decodeUtf8(byte[] bytes, int start, int end) {
        String text = new String(bytes, start, end - start, UTF_8);
        if (text.indexOf(0) >= 0 || !Utf8.isWellFormed(bytes, start, end - start)) {
            throw new ArimadbException(
                    ErrorCode.CHARACTER_NOT_IN_REPERTOIRE,
                    "invalid byte sequence for encoding UTF8 in " + quoteForMessage(text));
        }
        return text;
    }

    /** Quotes a value for an error message, truncating a long one. */
    public static String quoteForMessage(String text) {
        return '"' + Ascii.truncate(text, MAX_QUOTED_LENGTH, "...") + '"';
    }

    public static boolean parseBoolean(byte[] bytes, int start, int end) {
        String text = decodeUtf8(bytes, start, end);
        return switch (Ascii.toLowerCase(text.trim())) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw createSyntaxError(PgType.BOOL, text);
        };
    }

    /** Parses a value of {@code type}, which is INT2, INT4 or INT8. */
    public static long parseInteger(byte[] bytes, int start, int end, PgType type) {
        boolean isNegative = start < end && bytes[start] == '-';
        int index = isNegative ? start + 1 : start;
        boolean isPlain = index < end && end - index <= MAX_DIGITS_WITHOUT_OVERFLOW;
        long value = 0;
        for (; index < end; index++) {
            int digit = bytes[index] - '0';
            isPlain &= digit >= 0 && digit <= 9;
            value = value * 10 + digit;
        }
        if (!isPlain) {
            return checkIntegerRange(parseGeneralInteger(decodeUtf8(bytes, start, end), type), type);
        }
        return checkIntegerRange(isNegative ? -value : value, type);
    }

    private static long parseGeneralInteger(String text, PgType type) {
        if (!INTEGER.matcher(text.trim()).matches()) {
            throw createSyntaxError(type, text);
        }
        try {
            return Long.parseLong(text.trim());
        } catch (NumberFormatException e) {
            throw createRangeError(type, text);
        }
    }

    static long checkIntegerRange(long value, PgType type) {
        int unusedBitCount = Long.SIZE - Byte.SIZE * type.getLength();
        if (((value << unusedBitCount) >> unusedBitCount) != value) {
            throw createRangeError(type, Long.toString(value));
        }
        return value;
    }

    /** Parses a correctly rounded value of {@code type}, which is FLOAT4 or FLOAT8. */
    public static double parseFloatingPoint(byte[] bytes, int start, int end, PgType type) {
        int trimmedEnd = end;
        while (trimmedEnd > start && Byte.toUnsignedInt(bytes[trimmedEnd - 1]) <= ' ') {
            trimmedEnd--;
        }
        // This also keeps Java's type suffixes, as in "1d", from the library parser.
        if (trimmedEnd == start || bytes[trimmedEnd - 1] > '9') {
            return parseNonDecimal(decodeUtf8(bytes, start, end), type);
        }
        double value;
        try {
            value = type == PgType.FLOAT4
                    ? JavaFloatParser.parseFloat(bytes, start, trimmedEnd - start)
                    : JavaDoubleParser.parseDouble(bytes, start, trimmedEnd - start);
        } catch (NumberFormatException e) {
            return parseNonDecimal(decodeUtf8(bytes, start, end), type);
        }
        if (Double.isInfinite(value) || (value == 0 && hasNonZeroSignificand(bytes, start, end))) {
            throw createRangeError(type, decodeUtf8(bytes, start, end));
        }
        return value;
    }

    private static boolean hasNonZeroSignificand(byte[] bytes, int start, int end) {
        int exponentMarker = 'e';
        for (int index = start; index < end && (bytes[index] | LOWER_CASE_BIT) != exponentMarker; index++) {
            if ((bytes[index] | LOWER_CASE_BIT) == 'x') {
                exponentMarker = 'p';
            } else if (bytes[index] >= '1') {
                return true;
            }
        }
        return false;
    }

    /** Unlike a numeric, a float accepts a signed NaN, which C's printf writes. */
    private static double parseNonDecimal(String text, PgType type) {
        String trimmed = text.trim();
        if (C_FLOAT.matcher(trimmed).matches()) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "the %s value %s is not supported; write it in decimal digits, or as NaN"
                            .formatted(type.getSqlName(), quoteForMessage(text)));
        }
        return Ascii.equalsIgnoreCase(trimmed, "-nan") || Ascii.equalsIgnoreCase(trimmed, "+nan")
                ? Double.NaN
                : parseNonFinite(text, type);
    }

    static double parseNonFinite(String text, PgType type) {
        return switch (Ascii.toLowerCase(text.trim())) {
            case "nan" -> Double.NaN;
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> throw createSyntaxError(type, text);
        };
    }

    static ArimadbException createSyntaxError(PgType type, String text) {
        ErrorCode code = switch (type) {
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> ErrorCode.INVALID_DATETIME_FORMAT;
            default -> ErrorCode.INVALID_TEXT_REPRESENTATION;
        };
        return new ArimadbException(
                code, "invalid input syntax for type " + type.getSqlName() + ": " + quoteForMessage(text));
    }

    static ArimadbException createRangeError(PgType type, String text) {
        return new ArimadbException(
                ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                "value " + quoteForMessage(text) + " is out of range for type " + type.getSqlName());
    }
}
