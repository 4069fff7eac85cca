package io.arimadb.cli.load.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.expression.type.DateTimeParser;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.storage.ColumnType;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Period;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Rewrites common formats of dates and times as ISO 8601, for the parser that the server uses. */
public final class DateFormats {
    private static final int MIN_DATE_LENGTH = 8;
    private static final Pattern DATE_TIME = Pattern.compile(
            """
            ((mon|tue|wed|thu|fri|sat|sun)[a-z]*,?\\h+)?
            (   (?<first>\\d{1,4}) \\h? (?<separator>[-/.]) \\h? (?<second>\\d{1,2}) \\h? \\k<separator> \\h? (?<third>\\d{1,4}) \\.?
              | (?<compact>\\d{8})(?=[T\\h])
              | (?<dayBefore>\\d{1,2})? (st|nd|rd|th)? [-/.\\h]* (?<month>(%s)[a-z]*) [-/.\\h]*
                ((?<dayAfter>\\d{1,2}) (st|nd|rd|th)? [-/,\\h]+)? (?<year>\\d{4}|\\d{2})
            )
            (   [T,:\\h]+ (?<hour>\\d{1,2}) [:.h] (?<minute>\\d{2}) ([:.] (?<seconds>\\d{2}([.,]\\d+)?))?
                \\h* (?<meridiem>[ap]m\\b)?
                \\h* (?<zone>[-+(*a-z].*)?
            )?
            """.formatted(String.join("|", MonthNames.ABBREVIATIONS)), Pattern.CASE_INSENSITIVE | Pattern.COMMENTS);

    private static final Pattern COMPACT_DATE_TIME =
            Pattern.compile("((?:19|20)\\d{2})(0[1-9]|1[0-2])(?:([0-3]\\d)(?:T?([0-2]\\d)([0-5]\\d)?([0-5]\\d)?)?)?");
    private static final Pattern YEAR_AND_MONTH = Pattern.compile("(?<year>(19|20)\\d{2})[-/Mm](?<period>\\d{1,2})");
    private static final Pattern MONTH_AND_YEAR = Pattern.compile("(?<period>\\d{1,2})[-/](?<year>(19|20)\\d{2})");
    private static final Pattern YEAR_AND_QUARTER = Pattern.compile("(?<year>\\d{4})[-/ ]?[Qq](?<period>[1-4])");
    private static final Pattern QUARTER_AND_YEAR = Pattern.compile("[Qq](?<period>[1-4])[-/ ](?<year>\\d{4})");
    private static final Pattern WEEK_DATE =
            Pattern.compile("(?<year>\\d{4})[- ]?[Ww](?<week>\\d{1,2})(-?(?<day>[1-7]))?");
    private static final Pattern COMPACT_WEEK = Pattern.compile("(19|20)\\d{2}(0[1-9]|[1-4]\\d|5[0-3])");
    private static final Pattern CLOCK_TIME = Pattern.compile("\\d{1,2}:\\d{2}.*");

    private DateFormats() {}

    /** Returns DATE, TIMESTAMP or TIMESTAMPTZ if {@code text} has the form of one. */
    public static Optional<ColumnType> findType(String text) {
        Matcher matcher = DATE_TIME.matcher(text);
        if (!matcher.matches()) {
            return findStartOfMonth(text).isPresent() || WEEK_DATE.matcher(text).matches()
                    ? Optional.of(ColumnType.DATE)
                    : Optional.empty();
        }
        if (matcher.group("hour") == null) {
            return Optional.of(ColumnType.DATE);
        }
        String zone = matcher.group("zone");
        return Optional.of(zone == null || isRepeatMarker(zone) ? ColumnType.TIMESTAMP : ColumnType.TIMESTAMPTZ);
    }

    /** Returns DATE or TIMESTAMP if {@code text} has no separators, as in 202401, 20240131 or 202401311330. */
    public static Optional<ColumnType> findCompactType(String text) {
        Matcher matcher = COMPACT_DATE_TIME.matcher(text);
        return matcher.matches()
                ? Optional.of(matcher.group(4) == null ? ColumnType.DATE : ColumnType.TIMESTAMP)
                : Optional.empty();
    }

    /** Returns whether {@code text} can be a year followed by the number of a week, such as 202405. */
    public static boolean isCompactWeek(String text) {
        return COMPACT_WEEK.matcher(text).matches();
    }

    /** Returns whether {@code text} has three numbers that are no date in any order, as the code 2.4.517 has. */
    public static boolean isImpossibleDate(String text) {
        Matcher matcher = DATE_TIME.matcher(text);
        return matcher.matches()
                && matcher.group("first") != null
                && Arrays.stream(DateOrder.values()).noneMatch(order -> order.isPlausible(getDateFields(matcher)));
    }

    /** Returns the length of a quarter, a month or a week without a day, and otherwise zero. */
    public static Period findPeriod(String text) {
        Matcher week = WEEK_DATE.matcher(text);
        if (week.matches() && week.group("day") == null) {
            return Period.ofWeeks(1);
        }
        if (YEAR_AND_QUARTER.matcher(text).matches()
                || QUARTER_AND_YEAR.matcher(text).matches()) {
            return Period.ofMonths(3);
        }
        Matcher named = DATE_TIME.matcher(text);
        Matcher compact = COMPACT_DATE_TIME.matcher(text);
        boolean isMonth = findStartOfMonth(text).isPresent()
                || (compact.matches() && compact.group(3) == null)
                || (named.matches()
                        && named.group("month") != null
                        && named.group("dayBefore") == null
                        && named.group("dayAfter") == null);
        return Period.ofMonths(isMonth ? 1 : 0);
    }

    /** Returns whether {@code values} are times of day without a colon, such as 30, 100 and 1330. */
    public static boolean areCompactClockTimes(List<String> values) {
        return values.stream().allMatch(value -> value.matches("\\d{0,2}([0-5][05])|0"))
                && values.stream().anyMatch(value -> value.length() > 2);
    }

    /** Returns whether {@code text} starts with a time of day, such as 13:30. */
    public static boolean isClockTime(String text) {
        return CLOCK_TIME.matcher(text).matches();
    }

    /** Returns whether the {@code suffix} of a time marks its second occurrence, as in 02:00 DST or 02:00*. */
    public static boolean isRepeatMarker(String suffix) {
        return suffix.equals("DST") || suffix.equals("*");
    }

    /**
     * Returns whether {@code text[0, end)} has the layout of 2024-01-31 13:30 or 2024-01-31 13:30:00. This tests a few
     * characters only, since it runs for every row. The ISO parser rejects what passes wrongly.
     */
    public static boolean hasCanonicalLayout(String text, int end) {
        return (end == 16 || (end == 19 && text.charAt(16) == ':'))
                && text.charAt(4) == '-'
                && text.charAt(7) == '-'
                && text.charAt(13) == ':'
                && Character.isDigit(text.charAt(end - 1));
    }

    /** Returns the index of the offset or zone in a result of {@link #toIsoText}, or its length if it has none. */
    public static int findZoneIndex(String isoText) {
        boolean isPastDate = false;
        for (int index = MIN_DATE_LENGTH; index < isoText.length(); index++) {
            char next = isoText.charAt(index);
            if (next == ' ' || next == '\t' || (next == 'T' && !isPastDate)) {
                isPastDate = true;
            } else if ((next < '0' || next > ':') && next != '.') {
                return index;
            }
        }
        return isoText.length();
    }

    /** Returns the orders that {@code text} may have; none if it is not a date whose order can vary. 30/02/24 is a likelier mistake than a date in 2030, so it does not rule out DMY. */
    public static Set<DateOrder> findPossibleOrders(String text) {
        Set<DateOrder> orders = EnumSet.noneOf(DateOrder.class);
        Matcher matcher = DATE_TIME.matcher(text);
        if (!startsWithYear(text) && matcher.matches() && matcher.group("first") != null) {
            Arrays.stream(DateOrder.values())
                    .filter(order -> order.isPlausible(getDateFields(matcher)))
                    .forEach(orders::add);
        }
        return orders;
    }

    /** Rewrites {@code text}. The order applies only to a date that has no year of four digits at its start, or after the name of a month. */
    public static String toIsoText(String text, DateOrder order) {
        if (isIsoText(text)) {
            return text;
        }
        Matcher matcher = DATE_TIME.matcher(text);
        if (!matcher.matches()) {
            return findStartOfMonth(text)
                    .or(() -> findWeekDate(text))
                    .or(() -> expandCompactText(text))
                    .orElseThrow(() -> new InvalidInputException(
                            DecimalSeparator.isNumber(text)
                                    ? "expected a date or time (for a spreadsheet's serial numbers, pass --serial-dates; for weeks such as 202405, --iso-weeks)"
                                    : "expected a date or time, such as 2024-01-31 or 2024-01-31 13:30:00"));
        }
        LocalDate date = findDate(matcher, order)
                .orElseThrow(() -> new InvalidInputException(
                        "not a valid date%s",
                        findPossibleOrders(text).stream().allMatch(order::equals)
                                ? ""
                                : " in the order " + order + " (see --date-order)"));
        if (matcher.group("hour") == null) {
            return date.toString();
        }
        return date + " " + getHourOfDay(matcher) + ":" + matcher.group("minute") + ":"
                + requireNonNullElse(matcher.group("seconds"), "00").replace(',', '.') + " "
                + Strings.nullToEmpty(matcher.group("zone"));
    }

    /** Parses a result of {@link #toIsoText}, and ignores its offset or zone. */
    public static LocalDateTime parseLocalTime(String isoText) {
        byte[] bytes = isoText.substring(0, findZoneIndex(isoText)).getBytes(UTF_8);
        return DateTimes.toLocalDateTime(DateTimeParser.parseTimestamp(bytes, 0, bytes.length));
    }

    /** A test without the pattern, since it runs for every row. The ISO parser rejects what passes wrongly. */
    private static boolean isIsoText(String text) {
        return startsWithYear(text)
                && (text.charAt(4) == '-' || text.charAt(4) == '/' || text.indexOf(':') > MIN_DATE_LENGTH)
                && !hasOtherNotation(text)
                && text.indexOf(',') < 0
                && text.indexOf('M') < 0
                && text.indexOf('m') < 0;
    }

    /** Returns whether a character before the first colon shows a form such as 2024.01.31, 2024 / 01 / 31, 13.30, 13h30 or 2024-W05. */
    private static boolean hasOtherNotation(String text) {
        for (int index = 4; index < text.length() && text.charAt(index) != ':'; index++) {
            char next = text.charAt(index);
            if (next == '.' || next == 'h' || next == 'W' || next == 'w' || (next == ' ' && index < 6)) {
                return true;
            }
        }
        return false;
    }

    private static List<String> getDateFields(Matcher matcher) {
        return List.of(matcher.group("first"), matcher.group("second"), matcher.group("third"));
    }

    /** Returns the date of an ISO 8601 week date such as 2024-W05-3, or the Monday of a week such as 2024-W05. */
    private static Optional<String> findWeekDate(String text) {
        Matcher matcher = WEEK_DATE.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        String weekDate = matcher.group("year") + "-W" + Strings.padStart(matcher.group("week"), 2, '0') + "-"
                + requireNonNullElse(matcher.group("day"), "1");
        try {
            return Optional.of(
                    LocalDate.parse(weekDate, DateTimeFormatter.ISO_WEEK_DATE).toString());
        } catch (DateTimeParseException _) {
            throw new InvalidInputException("not a valid ISO week");
        }
    }

    private static boolean startsWithYear(String text) {
        return text.length() >= MIN_DATE_LENGTH
                && Character.isDigit(text.charAt(1))
                && Character.isDigit(text.charAt(2))
                && Character.isDigit(text.charAt(3));
    }

    /** Returns the first day of a month or quarter, such as 2024-01, 01/2024, 2024M01, 2024-Q1 or Q1 2024. */
    private static Optional<String> findStartOfMonth(String text) {
        return findStartOfMonth(YEAR_AND_MONTH.matcher(text), 1)
                .or(() -> findStartOfMonth(MONTH_AND_YEAR.matcher(text), 1))
                .or(() -> findStartOfMonth(YEAR_AND_QUARTER.matcher(text), 3))
                .or(() -> findStartOfMonth(QUARTER_AND_YEAR.matcher(text), 3));
    }

    private static Optional<String> findStartOfMonth(Matcher matcher, int monthsPerPeriod) {
        if (!matcher.matches()) {
            return Optional.empty();
        }
        int month = (Integer.parseInt(matcher.group("period")) - 1) * monthsPerPeriod + 1;
        return DateOrder.YMD
                .findDate(List.of(matcher.group("year"), Integer.toString(month), "1"))
                .map(LocalDate::toString);
    }

    private static Optional<String> expandCompactText(String text) {
        Matcher matcher = COMPACT_DATE_TIME.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        return Optional.of(matcher.group(1) + "-" + matcher.group(2) + "-" + requireNonNullElse(matcher.group(3), "01")
                + " " + requireNonNullElse(matcher.group(4), "00") + ":" + requireNonNullElse(matcher.group(5), "00")
                + ":" + requireNonNullElse(matcher.group(6), "00"));
    }

    private static Optional<LocalDate> findDate(Matcher matcher, DateOrder order) {
        String first = matcher.group("first");
        if (first != null) {
            return (first.length() == 4 ? DateOrder.YMD : order).findDate(getDateFields(matcher));
        }
        String compact = matcher.group("compact");
        if (compact != null) {
            return DateOrder.YMD.findDate(
                    List.of(compact.substring(0, 4), compact.substring(4, 6), compact.substring(6)));
        }
        String year = matcher.group("year");
        String month =
                Integer.toString(MonthNames.parseMonth(matcher.group("month")).getValue());
        List<String> days = Stream.of(matcher.group("dayBefore"), matcher.group("dayAfter"))
                .filter(Objects::nonNull)
                .toList();
        // "Jan 2024" is the first day of the month, but the number in "Jan 24" may be a day or a year.
        if (days.isEmpty() && year.length() == 4) {
            return DateOrder.YMD.findDate(List.of(year, month, "1"));
        }
        if (order == DateOrder.YMD && year.length() == 2 && matcher.group("dayBefore") != null && days.size() == 1) {
            return order.findDate(List.of(days.getFirst(), month, year));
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
