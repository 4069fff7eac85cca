package io.arimadb.cli.load.text;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Sets;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cells that hold an interval, such as {@code 31.01.2024 13:00 - 31.01.2024 14:00} or {@code 13:00-14:00}. */
public final class TimeRanges {
    /** A range that cannot be a time with an offset: it has spaces around its separator, or a second date. */
    private static final Pattern SEPARATED_RANGE = Pattern.compile(
            "(?<start>\\w.{3,39}?)(\\h+(-|to)\\h+|\\h*[–—]\\h*|(?<=:\\d\\d|Z)[-/](?=\\d+[-./]\\d))(?<end>\\w.{3,39})");

    private static final Pattern CLOCK_RANGE = Pattern.compile(
            "(?<start>[^:]*?(?<iso>\\dT)?(?<startClock>\\d{1,2}:\\d{2})(?<startSeconds>:\\d{2})?)-(?<endClock>\\d{1,2}:\\d{2})(?<endSeconds>:\\d{2})?");
    private static final Pattern HOUR_RANGE =
            Pattern.compile("(?<start>[01]?\\d|2[0-3])\\h*[-–—]\\h*(?<end>[01]?\\d|2[0-4])");
    private static final int MAX_SHORT_RANGE_MINUTES = 120;
    private static final int MAX_OFFSET_MINUTES = 12 * 60;
    /** The offsets west of Greenwich that are not whole hours: Newfoundland, Venezuela and the Marquesas. */
    private static final Set<Integer> FRACTIONAL_OFFSET_MINUTES = Set.of(150, 210, 270, 570);

    private static final Pattern CLOCK_TIME = Pattern.compile("\\d{1,2}:\\d{2}");
    private static final Pattern TEXT_AFTER_CLOCK = Pattern.compile("[^:]*:\\d{2}(:\\d{2}(\\.\\d+)?)?(?<suffix>.*)");

    /** The ranges that a column holds. */
    public enum Kind {
        NONE,
        /** Only those that cannot be a time with an offset. */
        SEPARATED,
        /** Also those such as 01:00-02:00. */
        CLOCK;

        /** Returns the start of {@code text} if it is such a range, and otherwise {@code text}. */
        public String removeEnd(String text) {
            String start = this == NONE ? text : removeSeparatedEnd(text);
            if (this != CLOCK || !start.equals(text)) {
                return start;
            }
            Matcher matcher = CLOCK_RANGE.matcher(text);
            return matcher.matches() ? matcher.group("start") : text;
        }

        /** Returns the end of {@code text} if it is such a range. */
        Optional<String> findEnd(String text) {
            if (this == NONE) {
                return Optional.empty();
            }
            Matcher matcher = CLOCK_RANGE.matcher(text);
            return findSeparatedRange(text)
                    .map(RangeText::end)
                    .or(() -> this == CLOCK && matcher.matches()
                            ? Optional.of(text.substring(matcher.start("endClock")))
                            : Optional.empty());
        }
    }

    /** The two clock times of a cell, in minutes. {@code isIso} holds for T04:00-05:00 and 04:00:00-05:00. */
    private record ClockPair(int start, int end, boolean isIso) {
        int getLength() {
            return Math.floorMod(end - start, PeriodColumns.MINUTES_PER_DAY);
        }

        /** The minutes of a local mean time, such as -04:56, are seldom a multiple of five. */
        boolean mayEndWithOffset() {
            return end <= MAX_OFFSET_MINUTES
                    && (end % 60 == 0 || FRACTIONAL_OFFSET_MINUTES.contains(end) || (isIso && end % 5 != 0));
        }
    }

    /** The two times of a range, without the {@code zone} that follows only its end. */
    public record RangeText(String start, String end, String zone) {}

    /**
     * What is common to a column's ranges whose zone follows only the end.
     *
     * @param hasOneZone whether they all name the same zone
     * @param usualMinutes the most frequent difference of their times of day, or -1 without such ranges
     */
    public record Convention(boolean hasOneZone, int usualMinutes) {}

    private TimeRanges() {}

    public static Convention findConvention(List<String> values) {
        List<RangeText> ranges = values.stream()
                .flatMap(value -> findRangeWithEndZone(value).stream())
                .toList();
        Multiset<Integer> lengths = ranges.stream()
                .map(range -> Math.floorMod(
                        findMinuteOfDay(range.end) - findMinuteOfDay(range.start), PeriodColumns.MINUTES_PER_DAY))
                .collect(ImmutableMultiset.toImmutableMultiset());
        return new Convention(
                ranges.stream().map(RangeText::zone).distinct().count() == 1,
                Multisets.copyHighestCountFirst(lengths).stream().findFirst().orElse(-1));
    }

    public static Optional<RangeText> findRangeWithEndZone(String text) {
        return findSeparatedRange(text).filter(range -> !range.zone.isEmpty());
    }

    /**
     * Returns the kind of a column's ranges, or nothing if the ends of {@code values} such as 01:00-02:00 may also be UTC
     * offsets. An offset does not advance with the time, whereas a range ends where another starts.
     */
    public static Optional<Kind> findKind(List<String> values) {
        Set<ClockPair> pairs =
                values.stream().flatMap(value -> findClockPair(value).stream()).collect(toSet());
        Set<Integer> starts = pairs.stream().map(ClockPair::start).collect(toSet());
        Set<Integer> ends = pairs.stream().map(ClockPair::end).collect(toSet());
        boolean mayBeOffsets = pairs.stream().allMatch(ClockPair::mayEndWithOffset);
        boolean areAdjacent = ends.size() >= 2
                && 2 * Sets.intersection(starts, ends).size() >= ends.size()
                && pairs.stream().map(ClockPair::getLength).distinct().count() == 1;
        if (areAdjacent || (!mayBeOffsets && 2 * ends.size() > starts.size() && 2 * starts.size() > ends.size())) {
            return Optional.of(Kind.CLOCK);
        }
        // Short ranges overlap in a file that changes its resolution.
        boolean wouldOverlap = Math.min(starts.size(), ends.size())
                        < pairs.stream()
                                .map(pair -> List.of(pair.start, pair.end))
                                .distinct()
                                .count()
                && pairs.stream().anyMatch(pair -> pair.getLength() == 0 || pair.getLength() > MAX_SHORT_RANGE_MINUTES);
        return pairs.stream().allMatch(ClockPair::isIso) || (mayBeOffsets && wouldOverlap)
                ? Optional.of(findSeparatedKind(values))
                : Optional.empty();
    }

    /** Returns the kind of a column in which the end of 01:00-02:00 is an offset. */
    public static Kind findSeparatedKind(List<String> values) {
        return values.stream().allMatch(value -> removeSeparatedEnd(value).equals(value)) ? Kind.NONE : Kind.SEPARATED;
    }

    /** Like {@link #hasClockPair}, but not for 01:00:00-02:00, whose two times differ in their precision. */
    public static boolean mayBeClockRange(String text) {
        Matcher matcher = CLOCK_RANGE.matcher(text);
        return matcher.matches() && (matcher.group("startSeconds") == null || matcher.group("endSeconds") != null);
    }

    /** Returns false if one of {@code values} ends with a time that no zone has as its offset. */
    public static boolean mayEndWithOffsets(List<String> values) {
        return values.stream().flatMap(value -> findClockPair(value).stream()).allMatch(ClockPair::mayEndWithOffset);
    }

    /** Returns whether {@code text} has the form of 01:00-02:00. */
    public static boolean hasClockPair(String text) {
        return findClockPair(text).isPresent();
    }

    /** Returns the start of {@code text} if it can only be a range, and otherwise {@code text}. */
    public static String removeSeparatedEnd(String text) {
        return findSeparatedRange(text).map(range -> range.start + range.zone).orElse(text);
    }

    /** Parses the {@code end} of a range. A time of day is on the date of {@code start} or the next. */
    public static LocalDateTime parseEnd(String end, LocalDateTime start, DateOrder order) {
        boolean hasDate = DateFormats.findType(end).isPresent();
        LocalDateTime time = DateFormats.parseLocalTime(
                DateFormats.toIsoText(hasDate ? end : start.toLocalDate() + " " + end, order));
        // An end less than an hour before the start is in the hour that repeats.
        return hasDate || time.isAfter(start.minusHours(1)) ? time : time.plusDays(1);
    }

    /** Rewrites a range of whole hours such as {@code 13 - 14} as {@code 13:00 - 14:00}. Returns other text unchanged. */
    public static String expandHourRange(String text) {
        Matcher matcher = HOUR_RANGE.matcher(text);
        return matcher.matches() ? matcher.group("start") + ":00 - " + matcher.group("end") + ":00" : text;
    }

    private static Optional<RangeText> findSeparatedRange(String text) {
        Matcher matcher = SEPARATED_RANGE.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        String start = matcher.group("start");
        String end = matcher.group("end");
        Matcher startClock = TEXT_AFTER_CLOCK.matcher(start);
        Matcher endClock = TEXT_AFTER_CLOCK.matcher(end);
        if (startClock.matches() != endClock.matches()) {
            return Optional.empty();
        }
        if (!startClock.matches() || !startClock.group("suffix").isEmpty()) {
            return Optional.of(new RangeText(start, end, ""));
        }
        // A zone after the end applies to both times, but PM in "11:00 - 12:00 PM" does not.
        String suffix = endClock.group("suffix");
        return suffix.matches("(?i)\\h*[ap]m\\b.*")
                ? Optional.empty()
                : Optional.of(new RangeText(start, end.substring(0, endClock.start("suffix")), suffix));
    }

    private static int findMinuteOfDay(String text) {
        Matcher matcher = CLOCK_TIME.matcher(text);
        return matcher.find() ? toMinutes(matcher.group()) : 0;
    }

    private static Optional<ClockPair> findClockPair(String text) {
        Matcher matcher = CLOCK_RANGE.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        return Optional.of(new ClockPair(
                toMinutes(matcher.group("startClock")),
                toMinutes(matcher.group("endClock")),
                matcher.group("endSeconds") == null
                        && (matcher.group("iso") != null || matcher.group("startSeconds") != null)));
    }

    private static int toMinutes(String clockTime) {
        int colonIndex = clockTime.indexOf(':');
        return 60 * Integer.parseInt(clockTime.substring(0, colonIndex))
                + Integer.parseInt(clockTime.substring(colonIndex + 1));
    }
}
