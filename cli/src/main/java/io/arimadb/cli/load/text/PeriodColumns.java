package io.arimadb.cli.load.text;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** The consecutive columns, such as h1 to h24 or 00:30 to 24:00, of a file that has one row for each day. */
public record PeriodColumns(int firstIndex, int lastIndex, int periodMinutes) {
    public static final int MINUTES_PER_DAY = 1440;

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
