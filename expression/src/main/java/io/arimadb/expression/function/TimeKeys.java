package io.arimadb.expression.function;

import com.google.common.base.Splitter;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgType;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Derives keys from the text of a time, which sort as the times do. In each function, {@code typeNames} lists the
 * {@link PgType} constants that the text may have, separated by commas.
 */
public final class TimeKeys {
    /** A key is a position in 16 hexadecimal digits, and a suffix that tells a time from other text. */
    public static final int KEY_LENGTH = 17;

    private static final String PREFIX_SUFFIX = "0";
    private static final String TIME_SUFFIX = "1";
    private static final String LABEL_KEY = "f".repeat(KEY_LENGTH);
    private static final String FIRST_TIME = "0001-01-01 00:00";
    private static final Pattern TIME_PREFIX = Pattern.compile("\\d{4}(-\\d\\d(-\\d\\d \\d\\d)?)?");
    private static final Pattern AMBIGUOUS_DIGITS = Pattern.compile("\\d{4}|\\d{8}");

    private record Time(PgType type, Object value) {
        long getPosition() {
            return value instanceof Number number
                    ? number.longValue()
                    : DateTimes.toEpochMicros(
                            (Instant) Casts.castValue(value, type, PgType.TIMESTAMPTZ, ZoneOffset.UTC));
        }
    }

    private TimeKeys() {}

    /** Throws unless {@code text} is a time, or a prefix such as {@code 2020-02}, which precedes the times that start with it. */
    public static String getOrderKey(String text, String typeNames, ZoneId timeZone) {
        checkUnambiguous(text, typeNames);
        return computeKey(text, typeNames, timeZone);
    }

    private static void checkUnambiguous(String text, String typeNames) {
        if (typeNames.contains(",") && AMBIGUOUS_DIGITS.matcher(text.strip()).matches()) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "\"%s\" can be an integer or a date, and the compared columns hold times of both types; cast the time column, as in time::bigint"
                            .formatted(text.strip()));
        }
    }

    private static String computeKey(String text, String typeNames, ZoneId timeZone) {
        if (text.isEmpty()) {
            return formatKey(Long.MIN_VALUE, PREFIX_SUFFIX);
        }
        try {
            return formatKey(parseTime(text, typeNames, timeZone).getPosition(), TIME_SUFFIX);
        } catch (ArimadbException e) {
            if (!TIME_PREFIX.matcher(text).matches()) {
                throw e;
            }
            Time first = parseTime(text + FIRST_TIME.substring(text.length()), typeNames, timeZone);
            return formatKey(first.getPosition(), PREFIX_SUFFIX);
        }
    }

    /** Text that is no time equals only itself. Throws for a time in an unsupported format. */
    public static String getEqualityKey(String text, String typeNames, ZoneId timeZone) {
        checkUnambiguous(text, typeNames);
        try {
            return formatKey(parseTime(text, typeNames, timeZone).getPosition(), TIME_SUFFIX);
        } catch (ArimadbException e) {
            if (e.getCode() == ErrorCode.FEATURE_NOT_SUPPORTED) {
                throw e;
            }
            return LABEL_KEY + text;
        }
    }

    /** Text that has no {@link #getOrderKey order key} sorts after all times. */
    public static String prependSortKey(String text, String typeNames, ZoneId timeZone) {
        try {
            return computeKey(text, typeNames, timeZone) + text;
        } catch (ArimadbException e) {
            return LABEL_KEY + text;
        }
    }

    /** Returns a time in its type's output format, and other text unchanged. */
    public static String normalizeTimeText(String text, String typeNames, ZoneId timeZone) {
        try {
            Time time = parseTime(text, typeNames, timeZone);
            return time.type().formatText(time.value(), timeZone);
        } catch (ArimadbException e) {
            return text;
        }
    }

    private static Time parseTime(String text, String typeNames, ZoneId timeZone) {
        List<ArimadbException> errors = new ArrayList<>();
        for (String typeName : Splitter.on(',').split(typeNames)) {
            PgType type = PgType.valueOf(typeName);
            try {
                return new Time(type, type.parseText(text, timeZone));
            } catch (ArimadbException e) {
                errors.add(e);
            }
        }
        throw errors.getLast();
    }

    private static String formatKey(long position, String suffix) {
        return HexFormat.of().toHexDigits(position ^ Long.MIN_VALUE) + suffix;
    }
}
