package io.arimadb.cli.load.text;

import io.arimadb.cli.client.InvalidInputException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How one column writes its dates and times, where a single cell does not show it.
 *
 * @param ranges the cells that are intervals, whose start is the value
 * @param serialEpoch the day of the number 0, if numbers are a spreadsheet's serial dates
 */
public record DateFormat(
        DateOrder order,
        TimeRanges.Kind ranges,
        TimeRanges.Convention rangeConvention,
        @Nullable LocalDate serialEpoch) {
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
            return DateFormats.toIsoText(ranges.removeEnd(text), order);
        }
        if (!SERIAL_DATE.matcher(text).matches()) {
            throw new InvalidInputException("expected a serial date of five digits, as --serial-dates is given");
        }
        return serialEpoch
                .atStartOfDay()
                .plusSeconds(Math.round(parseDays(text) * SECONDS_PER_DAY))
                .format(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
    }

    private static double parseDays(String text) {
        return Double.parseDouble(text.replace(',', '.'));
    }
}
