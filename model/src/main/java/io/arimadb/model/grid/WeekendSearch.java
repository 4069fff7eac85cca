package io.arimadb.model.grid;

import io.arimadb.model.grid.KeySample.Window;
import io.arimadb.model.readings.TimeGrid;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the rows on both sides of weekends by bisection. They show whether a timestamptz keeps to the weekdays of its zone, but the windows of a
 * {@link KeySample} with a short interval rarely contain them.
 */
final class WeekendSearch {
    private static final long MICROS_PER_WEEK = 7 * TimeGrid.MICROS_PER_DAY;
    private static final long SUNDAY_KEY =
            LocalDate.EPOCH.with(DayOfWeek.SUNDAY).toEpochDay() * TimeGrid.MICROS_PER_DAY;

    /** A time within this distance of Sunday 00:00 UTC is on the weekend in every zone. */
    private static final long WEEKEND_RADIUS = 10 * TimeGrid.MICROS_PER_DAY / 24;

    /** Two rows of different weeks, which begin on Sunday at 00:00 UTC. */
    private record Bracket(long lowIndex, long lowKey, long highIndex, long highKey) {
        long getMiddleIndex() {
            return lowIndex + (highIndex - lowIndex) / 2;
        }

        /** Returns the half in which the week of {@code highKey} begins. */
        Bracket selectHalf(long middleKey) {
            return getWeek(middleKey) == getWeek(highKey)
                    ? new Bracket(lowIndex, lowKey, getMiddleIndex(), middleKey)
                    : new Bracket(getMiddleIndex(), middleKey, highIndex, highKey);
        }
    }

    private WeekendSearch() {}

    /** Adds the two rows around the last weekend between each pair of windows, unless {@code sample} has a time on a weekend. */
    static KeySample addWeekends(KeySample sample, long rowCount, KeySample.Reader reader) {
        if (hasWeekendTime(sample.getKeys())) {
            return sample;
        }
        List<Window> windows = KeySample.chooseWindows(rowCount);
        List<Bracket> brackets = new ArrayList<>();
        for (int i = 1; i < windows.size(); i++) {
            int lastRow = windows.get(i - 1).length() - 1;
            long lowKey = sample.windows().get(i - 1)[lastRow];
            long highKey = sample.windows().get(i)[0];
            if (getWeek(lowKey) < getWeek(highKey)) {
                brackets.add(new Bracket(
                        windows.get(i - 1).firstIndex() + lastRow,
                        lowKey,
                        windows.get(i).firstIndex(),
                        highKey));
            }
        }
        while (brackets.stream().anyMatch(bracket -> bracket.getMiddleIndex() > bracket.lowIndex)) {
            List<long[]> keys = reader.readKeys(brackets.stream()
                    .map(bracket -> new Window(bracket.getMiddleIndex(), 1))
                    .toList());
            IntStream.range(0, brackets.size())
                    .forEach(i -> brackets.set(i, brackets.get(i).selectHalf(keys.get(i)[0])));
        }
        return new KeySample(Stream.concat(
                        sample.windows().stream(),
                        brackets.stream().map(bracket -> new long[] {bracket.lowKey, bracket.highKey}))
                .sorted(Comparator.comparingLong(keys -> keys[0]))
                .toList());
    }

    /** Returns whether one of {@code keys} is on a weekend in every zone. */
    static boolean hasWeekendTime(long[] keys) {
        return Arrays.stream(keys).anyMatch(key -> getWeek(key - WEEKEND_RADIUS) != getWeek(key + WEEKEND_RADIUS));
    }

    private static long getWeek(long key) {
        return Math.floorDiv(key - SUNDAY_KEY, MICROS_PER_WEEK);
    }
}
