package io.arimadb.cli.load.text;

import com.google.common.collect.Range;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.storage.ColumnType;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Period;
import java.time.format.DateTimeFormatter;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How one column writes its dates and times, where a single cell does not show it.
 *
 * @param ranges the cells that are intervals, whose start is the value
 * @param serialEpoch the day of the number 0, if numbers are a spreadsheet's serial dates
 * @param hasCompactWeeks whether a number such as 202405 is an ISO week
 */
public record DateFormat(
        DateOrder order,
        TimeRanges.Kind ranges,
        TimeRanges.Convention rangeConvention,
        @Nullable LocalDate serialEpoch,
        boolean hasCompactWeeks) {
    private static final Pattern SERIAL_DATE = Pattern.compile("\\d{5}([.,]\\d*)?");
    private static final double SERIAL_1970 = 25_569;
    private static final double SERIAL_2100 = 73_051;
    private static final int SECONDS_PER_DAY = 86_400;

    /** Returns whether {@code text} is the serial number of a time from 1970 to 2099. */
    public static boolean isRecentSerialDate(String text) {
        return SERIAL_DATE.matcher(text).matches() && parseDays(text) >= SERIAL_1970 && parseDays(text) < SERIAL_2100;
    }

    /** Rewrites {@code text} as ISO 8601. A serial date is rounded to a second. */
    public String toIsoText(String text) {
        if (serialEpoch == null) {
            return DateFormats.toIsoText(expandWeek(ranges.removeEnd(text)), order);
        }
        if (!SERIAL_DATE.matcher(text).matches()) {
            throw new InvalidInputException("expected a serial date of five digits, as --serial-dates is given");
        }
        return serialEpoch
                .atStartOfDay()
                .plusSeconds(Math.round(parseDays(text) * SECONDS_PER_DAY))
                .format(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
    }

    /**
     * Returns the local times that {@code text} covers, in microseconds. The range is empty for a single date or time, and absent if
     * its end is not after its start, as in the hour that repeats when clocks go back.
     */
    public Optional<Range<Long>> findRange(String text) {
        LocalDateTime start = DateFormats.parseLocalTime(toIsoText(text));
        Optional<LocalDateTime> end = ranges.findEnd(text).map(endText -> parseEnd(endText, start));
        return end.isPresent() && !end.get().isAfter(start)
                ? Optional.empty()
                : Optional.of(Range.closedOpen(
                        DateTimes.toEpochMicros(start),
                        DateTimes.toEpochMicros(end.orElseGet(() -> start.plus(findPeriod(text))))));
    }

    /** See {@link DateFormats#findPeriod}. */
    public Period findPeriod(String text) {
        return DateFormats.findPeriod(expandWeek(text));
    }

    /** A range includes the whole of a last date, week or month. */
    private LocalDateTime parseEnd(String text, LocalDateTime start) {
        LocalDateTime end = TimeRanges.parseEnd(text, start, order);
        if (DateFormats.findType(text).filter(ColumnType.DATE::equals).isEmpty()) {
            return end;
        }
        return findPeriod(text).isZero() ? end.plusDays(1) : end.plus(findPeriod(text));
    }

    private String expandWeek(String text) {
        return hasCompactWeeks && DateFormats.isCompactWeek(text)
                ? text.substring(0, 4) + "W" + text.substring(4)
                : text;
    }

    private static double parseDays(String text) {
        return Double.parseDouble(text.replace(',', '.'));
    }
}
