package io.arimadb.expression.function;

import com.google.common.math.LongMath;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgInterval;
import io.arimadb.expression.type.TimeZones;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Time zone conversion, and arithmetic on timestamps. */
final class DateTimeFunctions {
    private DateTimeFunctions() {}

    public static LocalDateTime toLocal(Instant instant, ZoneId timeZone) {
        return LocalDateTime.ofInstant(instant, timeZone);
    }

    public static Instant toInstant(LocalDateTime local, ZoneId timeZone) {
        return DateTimes.toInstant(local, timeZone);
    }

    public static LocalDateTime toLocalInZone(Instant instant, String zoneName) {
        return toLocal(instant, TimeZones.getNamedZone(zoneName));
    }

    public static Instant toInstantInZone(LocalDateTime local, String zoneName) {
        return toInstant(local, TimeZones.getNamedZone(zoneName));
    }

    public static LocalDateTime addToTimestamp(LocalDateTime local, PgInterval interval) {
        return local.plusMonths(interval.months()).plusDays(interval.days()).plus(interval.micros(), ChronoUnit.MICROS);
    }

    /** Months and days move the local date, each resolved to an instant in turn; the rest is elapsed time. */
    public static Instant addToInstant(Instant instant, PgInterval interval, ZoneId timeZone) {
        Instant sum = instant;
        if (interval.months() != 0) {
            sum = toInstant(toLocal(sum, timeZone).plusMonths(interval.months()), timeZone);
        }
        if (interval.days() != 0) {
            sum = toInstant(toLocal(sum, timeZone).plusDays(interval.days()), timeZone);
        }
        return sum.plus(interval.micros(), ChronoUnit.MICROS);
    }

    public static PgInterval computeAge(LocalDateTime end, LocalDateTime start) {
        return computeInstantAge(end.toInstant(ZoneOffset.UTC), start.toInstant(ZoneOffset.UTC), ZoneOffset.UTC);
    }

    /** Subtracts the local times field by field, and borrows the length of the earlier one's month. */
    public static PgInterval computeInstantAge(Instant end, Instant start, ZoneId timeZone) {
        int sign = end.isBefore(start) ? -1 : 1;
        LocalDateTime earlier = toLocal(sign < 0 ? end : start, timeZone);
        LocalDateTime later = toLocal(sign < 0 ? start : end, timeZone);
        long micros = ChronoUnit.MICROS.between(earlier.toLocalTime(), later.toLocalTime());
        long days = later.getDayOfMonth() - earlier.getDayOfMonth() - (micros < 0 ? 1L : 0L);
        long months = ChronoUnit.MONTHS.between(YearMonth.from(earlier), YearMonth.from(later));
        return IntervalFunctions.createInterval(
                sign * (days < 0 ? months - 1 : months),
                sign * (days < 0 ? days + earlier.toLocalDate().lengthOfMonth() : days),
                sign * Math.floorMod(micros, DateTimes.MICROS_PER_DAY));
    }

    public static LocalDate createDate(int year, int month, int day) {
        if (year < 1) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "year %d is not supported; the first year is 1".formatted(year));
        }
        return LocalDate.of(year, month, day);
    }

    /** Returns the microseconds since midnight, which can reach 24:00. */
    public static long computeDayMicros(int hour, int minute, double second) {
        double secondMicros = Math.rint(second * DateTimes.MICROS_PER_SECOND);
        long micros = (60L * hour + minute) * 60 * DateTimes.MICROS_PER_SECOND + (long) secondMicros;
        if (hour < 0
                || hour > 24
                || minute < 0
                || minute > 59
                || !(secondMicros >= 0 && secondMicros <= 60e6)
                || micros > DateTimes.MICROS_PER_DAY) {
            throw new ArimadbException(
                    ErrorCode.DATETIME_FIELD_OVERFLOW,
                    "time field value out of range: %d:%d:%s".formatted(hour, minute, second));
        }
        return micros;
    }

    public static LocalDateTime createTimestamp(int year, int month, int day, int hour, int minute, double second) {
        return createDate(year, month, day)
                .atStartOfDay()
                .plus(computeDayMicros(hour, minute, second), ChronoUnit.MICROS);
    }

    public static LocalTime createTime(long dayMicros) {
        return DateTimes.toLocalTime(dayMicros);
    }

    /** Converts an ISO offset such as {@code +03}, which counts eastward, to a POSIX one. A name is unchanged. */
    public static String invertOffset(String zoneName) {
        return zoneName.startsWith("+")
                ? zoneName.replace('+', '-')
                : zoneName.startsWith("-") ? zoneName.substring(1) : zoneName;
    }

    /** Takes a volatile argument, so that DuckDB calls it for each row. */
    public static long getClockMicros(double unusedRandom) {
        return DateTimes.toEpochMicros(Instant.now());
    }

    /** Returns the start of the bin that contains {@code micros}. */
    public static long findBin(PgInterval stride, long micros, long originMicros) {
        if (stride.months() != 0) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "a date_bin stride in months or years is not supported");
        }
        long strideMicros = Math.addExact(Math.multiplyExact(DateTimes.MICROS_PER_DAY, stride.days()), stride.micros());
        if (strideMicros <= 0) {
            throw new ArimadbException(ErrorCode.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
        }
        return micros - Math.floorMod(micros - originMicros, strideMicros);
    }

    /** Rounds to {@code precision} fractional digits, with ties away from {@code originMicros}. */
    public static long roundMicros(long micros, long originMicros, int precision) {
        long unit = LongMath.pow(10, Math.max(0, 6 - precision));
        return originMicros + LongMath.divide(micros - originMicros, unit, RoundingMode.HALF_UP) * unit;
    }

    /** Returns whether the step is the same elapsed time from every instant. */
    public static boolean isFixedStep(PgInterval step) {
        return step.months() == 0 && step.days() == 0;
    }

    public static List<LocalDateTime> generateTimestamps(LocalDateTime start, LocalDateTime stop, PgInterval step) {
        return NumericFunctions.generateSeries(start, stop, getSign(step), value -> addToTimestamp(value, step));
    }

    public static List<Instant> generateInstants(Instant start, Instant stop, PgInterval step, ZoneId timeZone) {
        return NumericFunctions.generateSeries(
                start, stop, getSign(step), value -> addToInstant(value, step, timeZone));
    }

    private static int getSign(PgInterval step) {
        return (int)
                Math.signum((step.months() * 30.0 + step.days()) * DateTimes.MICROS_PER_DAY + (double) step.micros());
    }
}
