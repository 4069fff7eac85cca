package io.arimadb.cli.load.text;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cells that hold an interval, such as {@code 31.01.2024 13:00 - 31.01.2024 14:00} or {@code 13:00-14:00}. */
public final class TimeRanges {
    /** A range that cannot be a time with an offset: it has spaces around its separator, or a second date. */
    private static final Pattern SEPARATED_RANGE = Pattern.compile(
            "(?<start>\\w.{3,39}?)(\\h+(-|to)\\h+|\\h*[–—]\\h*|(?<=:\\d\\d|Z)[-/](?=\\d+[-./]\\d))(?<end>\\w.{3,39})");

    private static final Pattern CLOCK_RANGE =
            Pattern.compile("(?<start>.*?(?<startClock>\\d{1,2}:\\d{2})(:00)?)-(?<endClock>\\d{1,2}:\\d{2})(:00)?");
    private static final Pattern TEXT_AFTER_CLOCK = Pattern.compile("[^:]*:\\d{2}(:\\d{2}(\\.\\d+)?)?(?<suffix>.*)");

    private TimeRanges() {}

    /**
     * Returns whether {@code values} are ranges. The end of 01:00-02:00 has the form of a UTC offset, but an offset
     * does not advance with the time, whereas each range ends where another starts.
     */
    public static boolean areRanges(List<String> values) {
        if (2
                        * values.stream()
                                .filter(value -> !removeSeparatedEnd(value).equals(value))
                                .count()
                > values.size()) {
            return true;
        }
        List<MatchResult> matches = values.stream()
                .map(CLOCK_RANGE::matcher)
                .filter(Matcher::matches)
                .map(Matcher::toMatchResult)
                .toList();
        Set<String> starts =
                matches.stream().map(match -> match.group("startClock")).collect(toSet());
        Set<String> ends =
                matches.stream().map(match -> match.group("endClock")).collect(toSet());
        return ends.size() >= 2
                && 2 * ends.size() > starts.size()
                && 2 * Sets.intersection(starts, ends).size() >= ends.size();
    }

    /** Returns whether a column with only {@code text} may hold a range of up to an hour, or a time with an offset. */
    public static boolean isAmbiguous(String text) {
        Matcher matcher = CLOCK_RANGE.matcher(text);
        if (!matcher.matches()
                || text.contains("T")
                || !text.endsWith(matcher.group("startClock") + "-" + matcher.group("endClock"))) {
            return false;
        }
        int minutes = toMinutes(matcher.group("endClock")) - toMinutes(matcher.group("startClock"));
        return minutes > 0 && minutes <= 60;
    }

    /** Returns the start of a range in a column for which {@link #areRanges} holds. */
    public static String removeEnd(String text) {
        String start = removeSeparatedEnd(text);
        Matcher matcher = CLOCK_RANGE.matcher(text);
        return start.equals(text) && matcher.matches() ? matcher.group("start") : start;
    }

    /** Returns the start of {@code text} if it can only be a range, and otherwise {@code text}. */
    public static String removeSeparatedEnd(String text) {
        Matcher matcher = SEPARATED_RANGE.matcher(text);
        if (!matcher.matches()) {
            return text;
        }
        String start = matcher.group("start");
        Matcher startClock = TEXT_AFTER_CLOCK.matcher(start);
        Matcher endClock = TEXT_AFTER_CLOCK.matcher(matcher.group("end"));
        if (startClock.matches() != endClock.matches()) {
            return text;
        }
        if (!startClock.matches() || !startClock.group("suffix").isEmpty()) {
            return start;
        }
        // A zone after the end applies to both times, but PM in "11:00 - 12:00 PM" does not.
        String suffix = endClock.group("suffix");
        return suffix.matches("(?i)\\h*[ap]m\\b.*") ? text : start + suffix;
    }

    private static int toMinutes(String clockTime) {
        int colonIndex = clockTime.indexOf(':');
        return 60 * Integer.parseInt(clockTime.substring(0, colonIndex))
                + Integer.parseInt(clockTime.substring(colonIndex + 1));
    }
}
