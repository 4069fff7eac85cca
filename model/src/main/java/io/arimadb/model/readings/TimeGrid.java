package io.arimadb.model.readings;

import com.google.common.math.LongMath;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneRules;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The times at which a series is expected to have readings, numbered by consecutive indexes.
 *
 * @param step the interval: in months or half months if {@link Kind#countsMonths}, otherwise in keys
 * @param phase the remainder of a grid time's local key, or of its month since 1970, modulo {@code step}
 * @param keysPerDay 0 if the keys are plain integers
 * @param offsetInMonth if {@link Kind#countsMonths}, in keys from the start of the month; a day past its end is its last day
 * @param zoneId the time zone on whose clock the grid is regular; empty for the keys' own clock
 */
public record TimeGrid(Kind kind, long step, long phase, long keysPerDay, long offsetInMonth, String zoneId) {
    public static final long MICROS_PER_DAY = 86_400_000_000L;
    public static final double DAYS_PER_MONTH = 365.25 / 12;

    /** A clock change of an hour moves the phase only of a step of at least two hours. */
    public static final long MIN_ZONED_STEP = MICROS_PER_DAY / 12;

    /** The day of {@code offsetInMonth} for a grid at the ends of months. */
    public static final int LAST_DAY_OF_MONTH = 31;

    private static final int MIDDLE_DAY_OF_MONTH = 15;

    /** 1970-01-01 was a Thursday. */
    private static final int EPOCH_DAYS_AFTER_MONDAY = 3;

    private static final YearMonth EPOCH_MONTH = YearMonth.of(1970, 1);

    /** Fits store these names. */
    public enum Kind {
        /** No interval fits the times. The rows count as consecutive, and {@code step} only spaces the forecasts. */
        NONE,
        FIXED,
        /** A fixed interval that divides a day, without Saturdays and Sundays. */
        WEEKDAYS,
        MONTHS,
        /** The 1st and the 15th, or the 15th and the last day: pandas' SMS and SME. The step is 1. */
        HALF_MONTHS,
        /** The first or the last day from Monday to Friday of a month: pandas' BMS and BME. */
        BUSINESS_MONTHS;

        public boolean countsMonths() {
            return this == MONTHS || this == HALF_MONTHS || this == BUSINESS_MONTHS;
        }
    }

    public static TimeGrid createIrregular(long step) {
        return new TimeGrid(Kind.NONE, step, 0, 0, 0, "");
    }

    /** Returns a grid that serves only to convert keys to local time. */
    public static TimeGrid createClock(long keysPerDay, String zoneId) {
        return new TimeGrid(Kind.FIXED, 1, 0, keysPerDay, 0, zoneId);
    }

    /** Returns a grid that has only this one's interval and the days of its half months, so that it is equal for series of any phase and zone. */
    public TimeGrid toCalendar() {
        long dayOffset = kind == Kind.HALF_MONTHS ? offsetInMonth - offsetInMonth % keysPerDay : 0;
        return new TimeGrid(kind, step, 0, keysPerDay, dayOffset, "");
    }

    /** Returns whether the grid has the 1st and the 15th of each month. */
    public boolean hasFirstAndFifteenth() {
        return kind == Kind.HALF_MONTHS && offsetInMonth < keysPerDay;
    }

    /** Returns the index of the grid time that is nearest to {@code key}; of two, the earlier. */
    public long getIndex(long key) {
        long index = getLocalIndex(toLocalKey(key));
        if (kind != Kind.FIXED || zoneId.isEmpty() || step < MIN_ZONED_STEP || step >= keysPerDay) {
            return index;
        }
        // Beside a clock change, another grid time can be nearer in UTC than on the clock.
        long offset = key - getKey(index);
        long neighbor = index + Long.signum(offset);
        return offset != 0 && getDeviation(key, neighbor) < Math.abs(offset) ? neighbor : index;
    }

    private long getLocalIndex(long localKey) {
        if (kind.countsMonths()) {
            long month = getMonth(localKey);
            long index = kind == Kind.HALF_MONTHS ? 2 * month + 1 : Math.floorDiv(month - phase, step);
            while (getLocalKey(index) > localKey) {
                index--;
            }
            return localKey - getLocalKey(index) > getLocalKey(index + 1) - localKey ? index + 1 : index;
        }
        long position = kind == Kind.WEEKDAYS ? removeWeekends(localKey) : localKey;
        long index = Math.floorDiv(position, step);
        long offset = position - index * step - phase;
        if (offset > step / 2) {
            return index + 1;
        }
        return -offset > (step - 1) / 2 ? index - 1 : index;
    }

    /** Returns the index of the first grid time after {@code key}. */
    public long findIndexAfter(long key) {
        long index = getIndex(key);
        return getKey(index) > key ? index : index + 1;
    }

    /** Returns whether successive grid times are always {@code step} keys apart. */
    public boolean isEquallySpaced() {
        return kind == Kind.FIXED && zoneId.isEmpty();
    }

    public boolean hasClockChanges() {
        return !zoneId.isEmpty() && !(ZoneId.of(zoneId) instanceof ZoneOffset);
    }

    /** Returns the indexes from {@code firstIndex} to {@code lastIndex} whose local times a clock change omits, in ascending order. */
    public LongStream listNonexistentIndexes(long firstIndex, long lastIndex) {
        if (!hasClockChanges()) {
            return LongStream.empty();
        }
        ZoneRules rules = getZone().getRules();
        // The key of a nonexistent time follows its clock change, by less than a day.
        Instant start = toInstant(getKey(firstIndex)).minus(1, ChronoUnit.DAYS);
        Instant end = toInstant(getKey(lastIndex));
        return Stream.iterate(
                        rules.nextTransition(start),
                        change -> change != null && !change.getInstant().isAfter(end),
                        change -> rules.nextTransition(change.getInstant()))
                .mapToLong(change -> TimeUnit.SECONDS.toMicros(change.toEpochSecond()))
                .flatMap(key -> LongStream.rangeClosed(getIndex(key - 1), getIndex(key)))
                .filter(index -> index >= firstIndex && index <= lastIndex && getIndex(getKey(index)) != index);
    }

    /**
     * Returns how many grid times after the one nearest to {@code key} each of the next {@code count} existing ones is. Only a grid of weekdays has
     * others, since a fixed interval that a clock change could skip is elapsed time.
     */
    public int[] listExistingOffsets(long key, int count) {
        if (kind != Kind.WEEKDAYS || !hasClockChanges()) {
            return IntStream.rangeClosed(1, count).toArray();
        }
        long origin = getIndex(key);
        for (int lastOffset = count; ; ) {
            Set<Long> omitted = listNonexistentIndexes(origin + 1, origin + lastOffset)
                    .boxed()
                    .collect(Collectors.toSet());
            if (lastOffset - omitted.size() == count) {
                return IntStream.rangeClosed(1, lastOffset)
                        .filter(offset -> !omitted.contains(origin + offset))
                        .toArray();
            }
            lastOffset = count + omitted.size();
        }
    }

    /** Returns the grid time {@code stepCount} steps after the one nearest to {@code key}. */
    public long getKeyAfter(long key, long stepCount) {
        try {
            long linearKey = Math.addExact(key, Math.multiplyExact(getNominalStep(), stepCount));
            long result = kind == Kind.NONE ? linearKey : getKey(getIndex(key) + stepCount);
            if (result <= key) {
                throw new ArithmeticException("long overflow");
            }
            return result;
        } catch (ArithmeticException e) {
            throw new ArimadbException(
                    ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                    "the time of forecast step " + stepCount + " is out of range",
                    e);
        }
    }

    /** Returns the number of grid times strictly between those nearest to two keys. */
    public long countMissing(long key, long nextKey) {
        return Math.max(0, LongMath.saturatedSubtract(getIndex(nextKey), getIndex(key)) - 1);
    }

    /** Returns the grid time at {@code index}. */
    public long getKey(long index) {
        long localKey = getLocalKey(index);
        if (zoneId.isEmpty()) {
            return localKey;
        }
        LocalDateTime localTime = LocalDateTime.ofInstant(toInstant(localKey), ZoneOffset.UTC);
        return localKey - toMicros(ZoneId.of(zoneId).getRules().getOffset(localTime));
    }

    /** Returns how far {@code key} is from the grid time at {@code index}. */
    public long getDeviation(long key, long index) {
        return Math.abs(key - getKey(index));
    }

    /** Returns whether {@code key} is over half a step from its grid time at {@code index}, because the grid skips a weekend between them. */
    public boolean isDistant(long key, long index) {
        return kind == Kind.WEEKDAYS && getDeviation(key, index) > step / 2;
    }

    /** Returns the typical distance between two grid times, in keys. */
    public long getNominalStep() {
        double monthCount = kind == Kind.HALF_MONTHS ? 0.5 : step;
        return kind.countsMonths() ? (long) (monthCount * DAYS_PER_MONTH * keysPerDay) : step;
    }

    public long toLocalKey(long key) {
        return zoneId.isEmpty() ? key : toLocalKey(key, getZone());
    }

    public static long toLocalKey(long key, ZoneId zone) {
        return key + toMicros(zone.getRules().getOffset(toInstant(key)));
    }

    public ZoneId getZone() {
        return zoneId.isEmpty() ? ZoneOffset.UTC : ZoneId.of(zoneId);
    }

    /** Returns a name that the option {@code time_zone} accepts. An offset is in POSIX's form, which counts westward. */
    public static String formatZone(ZoneId zone) {
        if (!(zone instanceof ZoneOffset offset)) {
            return zone.getId();
        }
        return offset.equals(ZoneOffset.UTC)
                ? "UTC"
                : "<%s>%s".formatted(offset, ZoneOffset.ofTotalSeconds(-offset.getTotalSeconds()));
    }

    public static boolean isWeekend(LocalDate date) {
        return date.getDayOfWeek().compareTo(DayOfWeek.SATURDAY) >= 0;
    }

    /** Returns the number of months from January 1970 to {@code localKey}. */
    public long getMonth(long localKey) {
        return EPOCH_MONTH.until(YearMonth.from(getDate(localKey)), ChronoUnit.MONTHS);
    }

    public LocalDate getDate(long localKey) {
        return LocalDate.ofEpochDay(Math.floorDiv(localKey, keysPerDay));
    }

    public static Instant toInstant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    private long getLocalKey(long index) {
        long position = index * step + phase;
        return switch (kind) {
            case NONE, FIXED -> position;
            case WEEKDAYS ->
                position + (2 * Math.floorDiv(position, 5 * keysPerDay) - EPOCH_DAYS_AFTER_MONDAY) * keysPerDay;
            case MONTHS, HALF_MONTHS, BUSINESS_MONTHS ->
                getCalendarDate(position).toEpochDay() * keysPerDay + offsetInMonth % keysPerDay;
        };
    }

    /** Returns the date of the month, or of the half month, that is {@code position} after the start of 1970. */
    private LocalDate getCalendarDate(long position) {
        YearMonth month = EPOCH_MONTH.plusMonths(kind == Kind.HALF_MONTHS ? Math.floorDiv(position, 2) : position);
        int day = (int) (offsetInMonth / keysPerDay + 1);
        boolean isMonthEnd = day == LAST_DAY_OF_MONTH;
        if (kind == Kind.HALF_MONTHS && isMonthEnd == (position % 2 == 0)) {
            return month.atDay(MIDDLE_DAY_OF_MONTH);
        }
        LocalDate date = month.atDay(Math.min(day, month.lengthOfMonth()));
        while (kind == Kind.BUSINESS_MONTHS && isWeekend(date)) {
            date = date.plusDays(isMonthEnd ? -1 : 1);
        }
        return date;
    }

    /** Returns the position on an axis of five-day weeks. A weekend collapses onto the start of the next Monday. */
    private long removeWeekends(long localKey) {
        long sinceMonday = localKey + EPOCH_DAYS_AFTER_MONDAY * keysPerDay;
        return Math.floorDiv(sinceMonday, 7 * keysPerDay) * 5 * keysPerDay
                + Math.min(Math.floorMod(sinceMonday, 7 * keysPerDay), 5 * keysPerDay);
    }

    private static long toMicros(ZoneOffset offset) {
        return offset.getTotalSeconds() * 1_000_000L;
    }
}
