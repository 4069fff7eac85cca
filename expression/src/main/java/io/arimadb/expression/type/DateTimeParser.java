package io.arimadb.expression.type;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;

/**
 * Parses ISO 8601 dates and times from the text in {@code bytes[start, end)}.
 *
 * <p>The grammar is {@code YYYY-MM-DD [HH:MM[:SS[.fraction]]] [Z | offset | zone name] [BC]}. Outside the years 1 to 9999,
 * only the values that a table can hold are read. It reads bytes directly because COPY calls it for every row.
 */
public final class DateTimeParser {
    private static final int MAX_OFFSET_HOURS = 15;
    private static final byte[] ERA_SUFFIX = " BC".getBytes(US_ASCII);
    private static final byte[] LAST_YEAR_PREFIX = "10000-".getBytes(US_ASCII);

    private final byte[] bytes;
    private final int start;
    private final int textEnd;

    /** The end of the text before {@link #ERA_SUFFIX}. */
    private final int end;

    private final PgType type;
    private int position;

    private DateTimeParser(byte[] bytes, int start, int end, PgType type) {
        this.bytes = bytes;
        this.start = start;
        this.textEnd = end;
        this.end = hasBytes(ERA_SUFFIX, end - ERA_SUFFIX.length) ? end - ERA_SUFFIX.length : end;
        this.type = type;
        this.position = start;
    }

    /** Returns days since 1970. A time and a zone are accepted and ignored. */
    public static long parseDate(byte[] bytes, int start, int end) {
        DateTimeParser parser = new DateTimeParser(bytes, start, end, PgType.DATE);
        long epochDay = parser.readDate();
        parser.readOptionalTime();
        parser.readZone(ZoneOffset.UTC);
        parser.checkSyntax(DateTimes.isDayInRange(epochDay));
        return epochDay;
    }

    /** Returns microseconds since midnight. A zone is accepted and ignored. */
    static long parseTime(byte[] bytes, int start, int end) {
        DateTimeParser parser = new DateTimeParser(bytes, start, end, PgType.TIME);
        parser.checkSyntax(!parser.hasEraSuffix());
        parser.skipSpaces();
        long micros = parser.readTime();
        parser.readZone(ZoneOffset.UTC);
        return micros;
    }

    /** Returns local microseconds since 1970. A zone is accepted and ignored. */
    public static long parseTimestamp(byte[] bytes, int start, int end) {
        DateTimeParser parser = new DateTimeParser(bytes, start, end, PgType.TIMESTAMP);
        long localMicros = parser.readDateTime();
        parser.readZone(ZoneOffset.UTC);
        return parser.checkRange(localMicros);
    }

    /** Returns microseconds since 1970 UTC. Text without a zone is in {@code defaultZone}. */
    public static long parseTimestampWithZone(byte[] bytes, int start, int end, ZoneId defaultZone) {
        DateTimeParser parser = new DateTimeParser(bytes, start, end, PgType.TIMESTAMPTZ);
        long localMicros = parser.readDateTime();
        ZoneId zone = parser.readZone(defaultZone);
        return parser.checkRange(
                zone instanceof ZoneOffset offset
                        ? localMicros - offset.getTotalSeconds() * DateTimes.MICROS_PER_SECOND
                        : DateTimes.toEpochMicros(DateTimes.toInstant(DateTimes.toLocalDateTime(localMicros), zone)));
    }

    private long checkRange(long epochMicros) {
        checkSyntax(DateTimes.isDayInRange(Math.floorDiv(epochMicros, DateTimes.MICROS_PER_DAY)));
        return epochMicros;
    }

    private boolean hasEraSuffix() {
        return end < textEnd;
    }

    private boolean hasBytes(byte[] expected, int offset) {
        return offset >= start
                && offset + expected.length <= textEnd
                && Arrays.equals(bytes, offset, offset + expected.length, expected, 0, expected.length);
    }

    private long readDateTime() {
        return readDate() * DateTimes.MICROS_PER_DAY + readOptionalTime();
    }

    private long readDate() {
        skipSpaces();
        int yearOfEra = readNumber(4, hasBytes(LAST_YEAR_PREFIX, position) ? 5 : 4);
        int year = hasEraSuffix() ? 1 - yearOfEra : yearOfEra;
        char separator = position < end && bytes[position] == '/' ? '/' : '-';
        boolean hasSeparator = acceptByte(separator);
        int month = readNumber(hasSeparator ? 1 : 2, 2);
        checkSyntax(!hasSeparator || acceptByte(separator));
        int day = readNumber(hasSeparator ? 1 : 2, 2);
        checkField(yearOfEra >= 1
                && month >= 1
                && month <= 12
                && day >= 1
                && day <= Month.of(month).length(Year.isLeap(year)));
        return LocalDate.of(year, month, day).toEpochDay();
    }

    private long readOptionalTime() {
        if (acceptByte('T')) {
            return readTime();
        }
        checkSyntax(!hasDigit() && !acceptByte('-'));
        skipSpaces();
        return hasDigit() ? readTime() : 0;
    }

    private long readTime() {
        int hour = readNumber(1, 2);
        checkSyntax(acceptByte(':'));
        int minute = readNumber(1, 2);
        int second = 0;
        long fractionMicros = 0;
        if (acceptByte(':')) {
            second = readNumber(1, 2);
            fractionMicros = acceptByte('.') ? readFractionMicros() : 0;
        }
        long micros = (hour * 3600L + minute * 60L + second) * DateTimes.MICROS_PER_SECOND + fractionMicros;
        checkField(minute < 60 && second <= 60 && micros <= DateTimes.MICROS_PER_DAY);
        return micros;
    }

    private long readFractionMicros() {
        long nanos = 0;
        for (long weight = 100_000_000; hasDigit(); weight /= 10) {
            nanos += weight * (bytes[position++] - '0');
        }
        return (long) Math.rint(nanos / 1000.0);
    }

    /** Reads all the remaining text. */
    private ZoneId readZone(ZoneId defaultZone) {
        skipSpaces();
        if (position == end) {
            return defaultZone;
        }
        if (position + 1 == end && acceptByte('Z')) {
            return ZoneOffset.UTC;
        }
        int sign = acceptByte('+') ? 1 : acceptByte('-') ? -1 : 0;
        if (sign == 0) {
            String name = TextValues.decodeUtf8(bytes, position, end).trim();
            checkSyntax(!hasDigit());
            return TimeZones.findNamedZone(name).orElseThrow(this::createSyntaxError);
        }
        int hours = readNumber(1, 2);
        int minutes = acceptByte(':') || hasDigit() ? readNumber(2, 2) : 0;
        int seconds = acceptByte(':') ? readNumber(2, 2) : 0;
        skipSpaces();
        checkSyntax(position == end);
        checkField(hours <= MAX_OFFSET_HOURS && minutes < 60 && seconds < 60);
        return ZoneOffset.ofTotalSeconds(sign * (hours * 3600 + minutes * 60 + seconds));
    }

    private int readNumber(int minDigitCount, int maxDigitCount) {
        int value = 0;
        int digitCount = 0;
        for (; digitCount < maxDigitCount && hasDigit(); digitCount++) {
            value = value * 10 + bytes[position++] - '0';
        }
        checkSyntax(digitCount >= minDigitCount);
        return value;
    }

    private boolean hasDigit() {
        return position < end && bytes[position] >= '0' && bytes[position] <= '9';
    }

    private boolean acceptByte(char expected) {
        boolean isMatch = position < end && bytes[position] == expected;
        if (isMatch) {
            position++;
        }
        return isMatch;
    }

    private void skipSpaces() {
        while (position < end && (bytes[position] == ' ' || bytes[position] == '\t')) {
            position++;
        }
    }

    private void checkSyntax(boolean isValid) {
        if (!isValid) {
            throw createSyntaxError();
        }
    }

    private ArimadbException createSyntaxError() {
        return TextValues.createSyntaxError(type, TextValues.decodeUtf8(bytes, start, textEnd));
    }

    private void checkField(boolean isValid) {
        if (!isValid) {
            throw new ArimadbException(
                    ErrorCode.DATETIME_FIELD_OVERFLOW,
                    "date/time field value out of range: "
                            + TextValues.quoteForMessage(TextValues.decodeUtf8(bytes, start, textEnd)));
        }
    }
}
