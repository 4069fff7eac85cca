package io.arimadb.expression.type;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The codec of {@code interval}. The text format is PostgreSQL's {@code IntervalStyle = postgres}. */
final class IntervalCodec implements Codec {
    private static final Pattern COMPONENT = Pattern.compile(
            "\\s*+(?<sign>[+-]?)\\s*+(?:(?<hours>\\d{1,10}):(?<minutes>[0-5]?\\d)(?::(?<seconds>(?:60|[0-5]?\\d)(?:\\.\\d{1,30})?))?(?![\\d.:])"
                    + "|(?<years>\\d{1,9})-(?<months>1[01]|0?\\d)(?!\\S)"
                    + "|(?<amount>\\d{1,18}(?:\\.\\d{0,18})?|\\.\\d{1,18})(?:\\s*+(?<unit>[a-z]++),?|(?=\\s++[+-]?\\d++:)|(?<end>\\z)))");

    /** Minutes with fractional seconds, and the alternative format of ISO 8601. */
    private static final Pattern UNSUPPORTED =
            Pattern.compile("(?<![\\d:])\\d++:\\d++\\.|^p(?:\\d++-|\\d{8}|t\\d++:|t\\d{6}$)");

    private static final Pattern ISO_DURATION =
            Pattern.compile("p(?=.)((?:-?[\\d.]++[ymwd])*+)(?:t((?:-?[\\d.]++[hms])++))?");
    private static final String NEGATION_SUFFIX = " ago";
    private static final BigDecimal DAYS_PER_MONTH = BigDecimal.valueOf(30);

    @Override
    public String formatText(Object value, ZoneId timeZone) {
        PgInterval interval = (PgInterval) value;
        List<String> parts = new ArrayList<>();
        addDatePart(parts, interval.months() / 12, "year");
        addDatePart(parts, interval.months() % 12, "mon");
        addDatePart(parts, interval.days(), "day");
        if (interval.micros() != 0 || parts.isEmpty()) {
            parts.add(formatSign(parts, interval.micros()) + DateTimeCodecs.formatTime(Math.abs(interval.micros())));
        }
        return String.join(" ", parts);
    }

    private static void addDatePart(List<String> parts, long amount, String unit) {
        if (amount != 0) {
            parts.add(formatSign(parts, amount) + Math.abs(amount) + ' ' + unit + (amount == 1 ? "" : "s"));
        }
    }

    private static String formatSign(List<String> previousParts, long amount) {
        if (amount < 0) {
            return "-";
        }
        return !previousParts.isEmpty() && previousParts.getLast().startsWith("-") ? "+" : "";
    }

    @Override
    public Object parseText(String text, ZoneId timeZone) {
        String normalized = Ascii.toLowerCase(CharMatcher.is('@').trimLeadingFrom(text.strip()));
        Matcher iso = ISO_DURATION.matcher(normalized);
        if (iso.matches()) {
            return parseComponents(iso.group(1).replace("m", "mon") + Strings.nullToEmpty(iso.group(2)), 1);
        }
        if (UNSUPPORTED.matcher(normalized).find()) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "the interval %s is not supported; write it as 1 year 2 days 03:04:05.6"
                            .formatted(TextValues.quoteForMessage(text)));
        }
        return normalized.endsWith(NEGATION_SUFFIX)
                ? parseComponents(normalized.substring(0, normalized.length() - NEGATION_SUFFIX.length()), -1)
                : parseComponents(normalized, 1);
    }

    private static PgInterval parseComponents(String normalized, int overallSign) {
        Matcher matcher = COMPONENT.matcher(normalized);
        PgInterval sum = new PgInterval(0, 0, 0);
        Set<String> usedUnits = new HashSet<>();
        int position = 0;
        do {
            checkArgument(matcher.region(position, normalized.length()).lookingAt());
            for (String unit :
                    matcher.group("hours") != null ? List.of("hour", "minute", "second") : List.of(getUnit(matcher))) {
                checkArgument(usedUnits.add(unit), "repeated interval unit %s", unit);
            }
            PgInterval component = parseComponent(matcher);
            int sign = matcher.group("sign").equals("-") ? -overallSign : overallSign;
            sum = new PgInterval(
                    Math.addExact(sum.months(), sign * component.months()),
                    Math.addExact(sum.days(), sign * component.days()),
                    Math.addExact(sum.micros(), sign * component.micros()));
            position = matcher.end();
        } while (position < normalized.length());
        return sum;
    }

    private static PgInterval parseComponent(Matcher matcher) {
        if (matcher.group("years") != null) {
            return new PgInterval(
                    Math.toIntExact(
                            12 * Long.parseLong(matcher.group("years")) + Long.parseLong(matcher.group("months"))),
                    0,
                    0);
        }
        if (matcher.group("hours") != null) {
            long minutes = 60 * Long.parseLong(matcher.group("hours")) + Long.parseLong(matcher.group("minutes"));
            BigDecimal seconds = new BigDecimal(Objects.requireNonNullElse(matcher.group("seconds"), "0"));
            return scaleUnit(seconds.add(BigDecimal.valueOf(60 * minutes)), 0, 0, DateTimes.MICROS_PER_SECOND);
        }
        BigDecimal amount = new BigDecimal(matcher.group("amount"));
        String unit = getUnit(matcher);
        return switch (unit) {
            case "millennium" -> scaleYears(amount, 1000);
            case "century" -> scaleYears(amount, 100);
            case "decade" -> scaleYears(amount, 10);
            case "year" -> scaleYears(amount, 1);
            case "month" -> scaleUnit(amount, 1, 0, 0);
            case "week" -> scaleUnit(amount, 0, 7, 0);
            case "day" -> scaleUnit(amount, 0, 1, 0);
            case "hour" -> scaleUnit(amount, 0, 0, 3600 * DateTimes.MICROS_PER_SECOND);
            case "minute" -> scaleUnit(amount, 0, 0, 60 * DateTimes.MICROS_PER_SECOND);
            case "second" -> scaleUnit(amount, 0, 0, DateTimes.MICROS_PER_SECOND);
            case "millisecond" -> scaleUnit(amount, 0, 0, 1000);
            case "microsecond" -> scaleUnit(amount, 0, 0, 1);
            default -> throw new IllegalArgumentException("unknown interval unit " + unit);
        };
    }

    /** A number without a unit is seconds at the end, and days before a time. */
    private static String getUnit(Matcher matcher) {
        String defaultUnit = matcher.group("years") != null ? "month" : matcher.group("end") != null ? "second" : "day";
        return DateTimes.normalizeUnit(Objects.requireNonNullElse(matcher.group("unit"), defaultUnit));
    }

    /** A fraction of a year is rounded to whole months. */
    private static PgInterval scaleYears(BigDecimal amount, long unitYears) {
        return scaleUnit(
                amount.multiply(BigDecimal.valueOf(12 * unitYears)).setScale(0, RoundingMode.HALF_EVEN), 1, 0, 0);
    }

    /** Multiplies a unit by {@code amount}; the fraction of each field carries into the next smaller field. */
    private static PgInterval scaleUnit(BigDecimal amount, int unitMonths, int unitDays, long unitMicros) {
        BigDecimal months = amount.multiply(BigDecimal.valueOf(unitMonths));
        BigDecimal days = amount.multiply(BigDecimal.valueOf(unitDays))
                .add(months.remainder(BigDecimal.ONE).multiply(DAYS_PER_MONTH));
        BigDecimal micros = amount.multiply(BigDecimal.valueOf(unitMicros))
                .add(days.remainder(BigDecimal.ONE).multiply(BigDecimal.valueOf(DateTimes.MICROS_PER_DAY)));
        return new PgInterval(
                months.toBigInteger().intValueExact(),
                days.toBigInteger().intValueExact(),
                micros.setScale(0, RoundingMode.HALF_EVEN).longValueExact());
    }

    @Override
    public byte[] encodeBinary(Object value) {
        PgInterval interval = (PgInterval) value;
        return ByteBuffer.allocate(16)
                .putLong(interval.micros())
                .putInt(interval.days())
                .putInt(interval.months())
                .array();
    }

    @Override
    public Object decodeBinary(ByteBuffer input) {
        long micros = input.getLong();
        int days = input.getInt();
        return new PgInterval(input.getInt(), days, micros);
    }
}
