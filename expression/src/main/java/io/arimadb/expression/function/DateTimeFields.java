package io.arimadb.expression.function;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgInterval;
import io.arimadb.expression.type.TextValues;
import io.arimadb.expression.type.TimeZones;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;

/** {@code extract} and {@code date_trunc}. An extracted value is an integer count of {@code 10^-scale}. */
public final class DateTimeFields {
    private static final long MICROS_PER_MINUTE = 60 * DateTimes.MICROS_PER_SECOND;
    private static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;

    private DateTimeFields() {}

    public static int getFieldScale(String field) {
        return switch (DateTimes.normalizeUnit(field)) {
            case "epoch", "second" -> 6;
            case "millisecond" -> 3;
            default -> 0;
        };
    }

    public static long extractFromInstant(String field, Instant instant, ZoneId timeZone) {
        ZoneOffset offset = timeZone.getRules().getOffset(instant);
        return switch (DateTimes.normalizeUnit(field)) {
            case "epoch" -> DateTimes.toEpochMicros(instant);
            case "timezone" -> offset.getTotalSeconds();
            case "timezone_hour" -> offset.getTotalSeconds() / 3600;
            case "timezone_minute" -> offset.getTotalSeconds() / 60 % 60;
            default -> extractFromTimestamp(field, LocalDateTime.ofInstant(instant, offset));
        };
    }

    public static long extractFromTimestamp(String field, LocalDateTime local) {
        return switch (DateTimes.normalizeUnit(field)) {
            case "epoch" -> DateTimes.toEpochMicros(local);
            case "hour", "minute", "second", "millisecond", "microsecond" ->
                extractFromTime(field, local.toLocalTime());
            default -> extractFromDate(field, local.toLocalDate());
        };
    }

    public static long extractFromDate(String field, LocalDate date) {
        int year = date.getYear();
        return switch (DateTimes.normalizeUnit(field)) {
            case "epoch" -> date.toEpochDay() * DateTimes.MICROS_PER_DAY;
            case "day" -> date.getDayOfMonth();
            case "dow" -> date.getDayOfWeek().getValue() % 7;
            case "isodow" -> date.getDayOfWeek().getValue();
            case "doy" -> date.getDayOfYear();
            case "week" -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case "month" -> date.getMonthValue();
            case "quarter" -> date.get(IsoFields.QUARTER_OF_YEAR);
            case "year" -> skipYearZero(year);
            case "isoyear" -> skipYearZero(date.get(IsoFields.WEEK_BASED_YEAR));
            case "decade" -> Math.floorDiv(year, 10);
            case "century" -> skipYearZero(Math.ceilDiv(year, 100));
            case "millennium" -> skipYearZero(Math.ceilDiv(year, 1000));
            default -> throw createUnitError(field);
        };
    }

    public static long extractFromTime(String field, LocalTime time) {
        return extractFromMicros(field, time.toNanoOfDay() / 1000);
    }

    public static long extractFromInterval(String field, PgInterval interval) {
        int years = interval.months() / 12;
        int months = interval.months() % 12;
        return switch (DateTimes.normalizeUnit(field)) {
            // A year counts as 365.25 days.
            case "epoch" ->
                Math.addExact(
                        interval.micros(),
                        Math.multiplyExact(
                                1461L * years + 4 * (30L * months + interval.days()), DateTimes.MICROS_PER_DAY / 4));
            case "day" -> interval.days();
            case "month" -> months;
            case "quarter" -> months / 3 + 1;
            case "year" -> years;
            case "decade" -> years / 10;
            case "century" -> years / 100;
            case "millennium" -> years / 1000;
            default -> extractFromMicros(field, interval.micros());
        };
    }

    private static long extractFromMicros(String field, long micros) {
        return switch (DateTimes.normalizeUnit(field)) {
            case "epoch" -> micros;
            case "hour" -> micros / MICROS_PER_HOUR;
            case "minute" -> micros / MICROS_PER_MINUTE % 60;
            case "second", "millisecond", "microsecond" -> micros % MICROS_PER_MINUTE;
            default -> throw createUnitError(field);
        };
    }

    public static LocalDateTime truncateTimestamp(String field, LocalDateTime local) {
        String unit = DateTimes.normalizeUnit(field);
        long unitMicros = getUnitMicros(unit);
        if (unitMicros > 0) {
            return local.minusNanos(local.toLocalTime().toNanoOfDay() % (1000 * unitMicros));
        }
        LocalDate date = local.toLocalDate();
        LocalDate start = switch (unit) {
            case "day" -> date;
            case "week" -> date.with(DayOfWeek.MONDAY);
            case "month" -> date.withDayOfMonth(1);
            case "quarter" -> date.with(IsoFields.DAY_OF_QUARTER, 1);
            case "year" -> date.withDayOfYear(1);
            case "decade" -> LocalDate.of(Math.floorDiv(date.getYear(), 10) * 10, 1, 1);
            case "century" -> LocalDate.of(Math.ceilDiv(date.getYear(), 100) * 100 - 99, 1, 1);
            case "millennium" -> LocalDate.of(Math.ceilDiv(date.getYear(), 1000) * 1000 - 999, 1, 1);
            default -> throw createUnitError(field);
        };
        return start.atStartOfDay();
    }

    /** A unit below a day keeps the offset, so the two occurrences of a repeated hour stay apart. */
    public static Instant truncateInstant(String field, Instant instant, ZoneId timeZone) {
        ZoneOffset offset = timeZone.getRules().getOffset(instant);
        return DateTimes.toInstant(
                truncateTimestamp(field, LocalDateTime.ofInstant(instant, offset)),
                getUnitMicros(DateTimes.normalizeUnit(field)) > 0 ? offset : timeZone);
    }

    public static Instant truncateInZone(String field, Instant instant, String zoneName) {
        return truncateInstant(field, instant, TimeZones.getNamedZone(zoneName));
    }

    public static PgInterval truncateInterval(String field, PgInterval interval) {
        String unit = DateTimes.normalizeUnit(field);
        long unitMicros = getUnitMicros(unit);
        int months = interval.months();
        return switch (unit) {
            case "year" -> new PgInterval(months - months % 12, 0, 0);
            case "quarter" -> new PgInterval(months - months % 3, 0, 0);
            case "month" -> new PgInterval(months, 0, 0);
            case "day" -> new PgInterval(months, interval.days(), 0);
            default -> {
                if (unitMicros == 0) {
                    throw createUnitError(field);
                }
                yield new PgInterval(months, interval.days(), interval.micros() - interval.micros() % unitMicros);
            }
        };
    }

    /** Returns 0 for a unit whose length varies. */
    private static long getUnitMicros(String unit) {
        return switch (unit) {
            case "hour" -> MICROS_PER_HOUR;
            case "minute" -> MICROS_PER_MINUTE;
            case "second" -> DateTimes.MICROS_PER_SECOND;
            case "millisecond" -> 1000;
            case "microsecond" -> 1;
            default -> 0;
        };
    }

    private static int skipYearZero(int year) {
        return year > 0 ? year : year - 1;
    }

    private static ArimadbException createUnitError(String field) {
        return new ArimadbException(
                ErrorCode.FEATURE_NOT_SUPPORTED,
                "unit %s is not supported for this function and type".formatted(TextValues.quoteForMessage(field)));
    }
}
