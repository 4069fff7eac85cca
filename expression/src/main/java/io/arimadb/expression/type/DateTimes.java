package io.arimadb.expression.type;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** Converts between {@code java.time}, stored values (counted from 1970) and binary values (counted from 2000). */
public final class DateTimes {
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
    public static final int POSTGRES_EPOCH_DAY = 10_957;
    public static final long POSTGRES_EPOCH_MICROS = POSTGRES_EPOCH_DAY * MICROS_PER_DAY;

    /** Both bounds include one extra day, which a UTC offset can reach. */
    private static final long MIN_EPOCH_DAY = LocalDate.of(0, 12, 31).toEpochDay();

    private static final long MAX_EPOCH_DAY = LocalDate.of(10_000, 1, 1).toEpochDay();

    private static final ImmutableMap<String, String> UNITS_BY_ALIAS = indexUnits("""
            microsecond microseconds us usec usecs usecond useconds
            millisecond milliseconds ms msec msecs msecond mseconds
            second seconds s sec secs
            minute minutes m min mins
            hour hours h hr hrs
            day days d
            week weeks w
            month months mon mons
            quarter qtr
            year years y yr yrs
            decade decades dec decs
            century centuries c cent
            millennium millennia millenniums mil mils""");

    private DateTimes() {}

    private static ImmutableMap<String, String> indexUnits(String lines) {
        ImmutableMap.Builder<String, String> units = ImmutableMap.builder();
        lines.lines()
                .map(Splitter.on(' ')::splitToList)
                .forEach(aliases -> aliases.forEach(alias -> units.put(alias, aliases.getFirst())));
        return units.buildOrThrow();
    }

    /** Returns the singular name of a unit such as {@code HRS}. Any other word is returned in lower case. */
    public static String normalizeUnit(String alias) {
        String lowerCase = Ascii.toLowerCase(alias);
        return requireNonNullElse(UNITS_BY_ALIAS.get(lowerCase), lowerCase);
    }

    public static long toEpochMicros(Instant instant) {
        return Math.addExact(Math.multiplyExact(instant.getEpochSecond(), MICROS_PER_SECOND), instant.getNano() / 1000);
    }

    public static long toEpochMicros(LocalDateTime dateTime) {
        return toEpochMicros(dateTime.toInstant(ZoneOffset.UTC));
    }

    public static Instant toInstant(long epochMicros) {
        return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
    }

    /** Resolves a local time as PostgreSQL does: a repeated time means its second occurrence. */
    public static Instant toInstant(LocalDateTime dateTime, ZoneId timeZone) {
        return dateTime.atZone(timeZone).withLaterOffsetAtOverlap().toInstant();
    }

    public static LocalDateTime toLocalDateTime(long epochMicros) {
        return LocalDateTime.ofInstant(toInstant(epochMicros), ZoneOffset.UTC);
    }

    /** Converts microseconds since midnight. */
    public static LocalTime toLocalTime(long dayMicros) {
        if (dayMicros == MICROS_PER_DAY) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "the time 24:00:00 is not supported; use an interval");
        }
        return LocalTime.ofNanoOfDay(Math.multiplyExact(dayMicros, 1000));
    }

    /** Converts a binary date to days since 1970. */
    public static long decodeDate(int postgresDay) {
        checkRange(postgresDay, postgresDay);
        return (long) postgresDay + POSTGRES_EPOCH_DAY;
    }

    /** Converts a binary timestamp to microseconds since 1970. */
    public static long decodeTimestamp(long postgresMicros) {
        checkRange(Math.floorDiv(postgresMicros, MICROS_PER_DAY), postgresMicros);
        return postgresMicros + POSTGRES_EPOCH_MICROS;
    }

    /** Throws if {@code value} is a date or timestamp that no literal can express. */
    public static void checkStorable(Object value) {
        boolean isStorable = switch (value) {
            case LocalDate date -> date.toEpochDay() > MIN_EPOCH_DAY && date.toEpochDay() < MAX_EPOCH_DAY;
            case LocalDateTime time -> time.getYear() >= 1 && time.toLocalDate().toEpochDay() < MAX_EPOCH_DAY;
            case Instant instant ->
                isDayInRange(LocalDate.ofInstant(instant, ZoneOffset.UTC).toEpochDay());
            default -> true;
        };
        if (!isStorable) {
            throw new ArimadbException(
                    ErrorCode.DATETIME_FIELD_OVERFLOW, "date/time value " + value + " is outside the years 1 to 9999");
        }
    }

    /** Returns whether {@code epochDay} is in the years 1 to 9999, or is the day before or after them. */
    static boolean isDayInRange(long epochDay) {
        return epochDay >= MIN_EPOCH_DAY && epochDay <= MAX_EPOCH_DAY;
    }

    private static void checkRange(long postgresDay, long binaryValue) {
        if (!isDayInRange(postgresDay + POSTGRES_EPOCH_DAY)) {
            throw new ArimadbException(
                    ErrorCode.DATETIME_FIELD_OVERFLOW,
                    "binary date/time value " + binaryValue + " is outside the years 1 to 9999");
        }
    }
}
