package io.arimadb.cli.load.text;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The consecutive columns, such as h1 to h24 or 00:30 to 24:00, of a file that has one row for each day. */
public record PeriodColumns(int firstIndex, int lastIndex, int periodMinutes) {
    public static final int MINUTES_PER_DAY = 1440;

    private static final Pattern CLOCK_TIME =
            Pattern.compile("(?i)(?<hour>\\d{1,2}):(?<minute>\\d{2})(:\\d{2})?(?<afternoon> *pm)?");
    /** Anything but letters, and the suffixes of a period's number or of a time of day. */
    private static final Pattern NON_WORD = Pattern.compile("(?i)\\d\\h*([abx]|dst|[ap]m)\\b|\\P{L}");

    private static final Pattern MERIDIEM = Pattern.compile("(?i)\\d *[ap]m");

    /** Finds columns among {@code names} that number the periods of a whole day. */
    public static Optional<PeriodColumns> find(List<String> names) {
        int firstIndex = 0;
        for (int index = 1; index <= names.size(); index++) {
            if (index == names.size() || !isSuccessor(names.get(index - 1), names.get(index))) {
                OptionalInt minutes = findPeriodMinutes(index - firstIndex);
                if (minutes.isPresent()) {
                    return Optional.of(new PeriodColumns(firstIndex, index - 1, minutes.getAsInt()));
                }
                firstIndex = index;
            }
        }
        return Optional.empty();
    }

    /** Returns the usual period length that gives a day of 23 to 25 hours {@code periodCount} periods. */
    public static OptionalInt findPeriodMinutes(int periodCount) {
        return IntStream.of(60, 30, 15, 10, 5)
                .filter(minutes -> Math.abs(periodCount * minutes - MINUTES_PER_DAY) <= 60)
                .findFirst();
    }

    public static boolean containsClockTime(String name) {
        return CLOCK_TIME.matcher(name).find();
    }

    /** Returns the first of {@code names} that is a time of day outside its period, counted from midnight. */
    public static Optional<String> findMisplacedClockTime(List<String> names, int periodMinutes) {
        for (int index = 0; index < names.size(); index++) {
            Matcher clock = CLOCK_TIME.matcher(names.get(index));
            if (clock.find()) {
                int hour = Integer.parseInt(clock.group("hour"));
                int minutes = 60 * hour + Integer.parseInt(clock.group("minute"));
                boolean hasMeridiem = MERIDIEM.matcher(names.get(index)).find();
                // Only a rotation by exactly 12 hours would go unnoticed on a 12-hour clock, so its first name is
                // checked.
                boolean startsAtNoon = index == 0 && clock.group("afternoon") != null;
                if (startsAtNoon
                        || Math.floorMod(minutes - index * periodMinutes, MINUTES_PER_DAY / (hasMeridiem ? 2 : 1))
                                > periodMinutes) {
                    return Optional.of(names.get(index));
                }
            }
        }
        return Optional.empty();
    }

    /**
     * Returns one of {@code names} that shows other columns between the periods, as in h1, flag1, h2: its words differ from those of a name before it and
     * one after it, or the periods are numbered and it is one too many. If there are as many names as a day has periods, the words must alternate throughout.
     */
    public static Optional<String> findInterleavedName(List<String> names, int periodMinutes) {
        List<String> words = names.stream()
                .map(name -> Ascii.toLowerCase(NON_WORD.matcher(name).replaceAll("")))
                .toList();
        int extraMinutes = names.size() * periodMinutes - MINUTES_PER_DAY;
        boolean comparesWords = Math.abs(extraMinutes) > 60
                || IntStream.range(2, words.size())
                        .allMatch(index -> words.get(index).equals(words.get(index - 2)));
        for (int index = 1; comparesWords && index < names.size(); index++) {
            String previousWords = words.get(index - 1);
            if (!words.get(index).equals(previousWords) && words.lastIndexOf(previousWords) > index) {
                return Optional.of(names.get(index));
            }
        }
        Optional<String> unnumberedName =
                names.stream().filter(name -> PeriodLabel.find(name).isEmpty()).findFirst();
        if (unnumberedName.isPresent()) {
            Optional<Integer> numberedCount = PeriodLabel.find(names.getFirst())
                    .flatMap(
                            first -> PeriodLabel.find(names.getLast()).map(last -> last.number() - first.number() + 1));
            int repeatedCount = extraMinutes == 60 ? 60 / periodMinutes : 0;
            return unnumberedName.filter(_ -> numberedCount
                    .filter(count -> count + repeatedCount < names.size())
                    .isPresent());
        }
        Set<Integer> numbers = new HashSet<>();
        List<String> repeatedNames = new ArrayList<>();
        for (String name : names) {
            if (!numbers.add(PeriodLabel.find(name).orElseThrow().number())) {
                repeatedNames.add(name);
            }
        }
        // Only the periods of the hour that repeats in autumn can have two columns.
        return repeatedNames.stream().findFirst().filter(_ -> repeatedNames.size() > Math.ceilDiv(60, periodMinutes));
    }

    private static boolean isSuccessor(String previousName, String name) {
        if (DateFormats.isClockTime(previousName) && DateFormats.isClockTime(name)) {
            return true;
        }
        Optional<PeriodLabel> previous = PeriodLabel.find(previousName);
        return previous.isPresent()
                && PeriodLabel.find(name)
                        .filter(label -> label.number() == previous.get().number() + (label.isRepeat() ? 0 : 1))
                        .isPresent();
    }
}
