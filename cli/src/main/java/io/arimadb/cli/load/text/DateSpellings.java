package io.arimadb.cli.load.text;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.storage.ColumnType;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Rewrites common spellings of dates and times as ISO 8601, for the parser that the server uses. */
public final class DateSpellings {
    private static final List<String> MONTHS =
            List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");
    private static final Pattern DATE_TIME =
            Pattern.compile("""
            ((mon|tue|wed|thu|fri|sat|sun)[a-z]*,?\\h+)?
            (   (?<first>\\d{1,4}) (?<separator>[-/.]) (?<second>\\d{1,2}) \\k<separator> (?<third>\\d{1,4})
              | (?<compact>\\d{8})(?=[T\\h])
              | (?<dayBefore>\\d{1,2})? (st|nd|rd|th)? [-/.\\h]* (?<month>%s)[a-z]* [-/.\\h]*
                ((?<dayAfter>\\d{1,2}) (st|nd|rd|th)? [-/,\\h]+)? (?<year>\\d{4}|\\d{2})
            )
            (   [T,:\\h]+ (?<hour>\\d{1,2}) (?<minutes>:\\d{2}(:\\d{2}([.,]\\d+)?)?) \\h* (?<meridiem>[ap]m\\b)?
                \\h* (?<zone>[-+a-z].*)?
            )?
            """.formatted(String.join("|", MONTHS)), Pattern.CASE_INSENSITIVE | Pattern.COMMENTS);

    private DateSpellings() {}

    /** Returns DATE, TIMESTAMP or TIMESTAMPTZ if {@code text} has the form of one. */
    public static Optional<ColumnType> findType(String text) {
        Matcher matcher = DATE_TIME.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        if (matcher.group("hour") == null) {
            return Optional.of(ColumnType.DATE);
        }
        return Optional.of(matcher.group("zone") == null ? ColumnType.TIMESTAMP : ColumnType.TIMESTAMPTZ);
    }

    /** Returns the orders in which {@code text} is a valid date; none if it is not a date whose order can vary. */
    public static Set<DateOrder> findValidOrders(String text) {
        Set<DateOrder> orders = EnumSet.noneOf(DateOrder.class);
        Matcher matcher = DATE_TIME.matcher(text);
        if (!startsWithYear(text) && matcher.matches() && matcher.group("first") != null) {
            Arrays.stream(DateOrder.values())
                    .filter(order -> findDate(matcher, order).isPresent())
                    .forEach(orders::add);
        }
        return orders;
    }

    /** Rewrites {@code text}. The order applies only to a date of three numbers that does not start with four digits. */
    public static String toIsoText(String text, DateOrder order) {
        if (isIsoText(text)) {
            return text;
        }
        Matcher matcher = DATE_TIME.matcher(text);
        if (!matcher.matches()) {
            throw new InvalidInputException("expected a date or time, such as 2024-01-31 or 2024-01-31 13:30:00");
        }
        LocalDate date = findDate(matcher, order)
                .orElseThrow(() -> new InvalidInputException(
                        "not a valid date%s",
                        findValidOrders(text).isEmpty() ? "" : " in the order " + order + " (see --date-order)"));
        if (matcher.group("hour") == null) {
            return date.toString();
        }
        return date + " " + getHourOfDay(matcher) + matcher.group("minutes").replace(',', '.') + " "
                + Strings.nullToEmpty(matcher.group("zone"));
    }

    /** A test without the pattern, since it runs for every row. The ISO parser rejects what passes wrongly. */
    private static boolean isIsoText(String text) {
        return startsWithYear(text)
                && text.charAt(4) != '.'
                && text.indexOf(',') < 0
                && text.indexOf('M') < 0
                && text.indexOf('m') < 0;
    }

    private static boolean startsWithYear(String text) {
        return text.length() >= 8
                && Character.isDigit(text.charAt(1))
                && Character.isDigit(text.charAt(2))
                && Character.isDigit(text.charAt(3));
    }

    private static Optional<LocalDate> findDate(Matcher matcher, DateOrder order) {
        String first = matcher.group("first");
        if (first != null) {
            return (first.length() == 4 ? DateOrder.YMD : order)
                    .findDate(List.of(first, matcher.group("second"), matcher.group("third")));
        }
        String compact = matcher.group("compact");
        if (compact != null) {
            return DateOrder.YMD.findDate(
                    List.of(compact.substring(0, 4), compact.substring(4, 6), compact.substring(6)));
        }
        String year = matcher.group("year");
        String month = Integer.toString(MONTHS.indexOf(Ascii.toLowerCase(matcher.group("month"))) + 1);
        List<String> days = Stream.of(matcher.group("dayBefore"), matcher.group("dayAfter"))
                .filter(Objects::nonNull)
                .toList();
        // "Jan 2024" is the first day of the month, but the number in "Jan 24" may be a day or a year.
        if (days.isEmpty() && year.length() == 4) {
            return DateOrder.YMD.findDate(List.of(year, month, "1"));
        }
        return days.size() == 1 ? DateOrder.YMD.findDate(List.of(year, month, days.getFirst())) : Optional.empty();
    }

    private static int getHourOfDay(Matcher matcher) {
        int hour = Integer.parseInt(matcher.group("hour"));
        String meridiem = matcher.group("meridiem");
        if (meridiem == null) {
            return hour;
        }
        if (hour > 12) {
            throw new InvalidInputException("hour %d cannot be followed by %s", hour, meridiem);
        }
        return hour % 12 + (Ascii.equalsIgnoreCase(meridiem, "pm") ? 12 : 0);
    }
}
