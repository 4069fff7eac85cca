package io.arimadb.cli.load;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.cli.load.file.Row;
import java.time.Duration;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the columns that identify a series from the hour that repeats, in which each series has two rows at a time. */
final class RepeatedHourSeries {
    private RepeatedHourSeries() {}

    /** Returns the series of a row, if columns pair all rows of the repeated times and separate those of {@code sample}. */
    static Optional<Function<Row, String>> findSeriesFunction(
            List<DeferredRow> rows, KeySample sample, ZoneRules rules, int columnCount) {
        // The times of a file of interval ends repeat up to and including the end of the hour.
        return Stream.of(Duration.ZERO, Duration.ofNanos(1))
                .map(shift -> rows.stream()
                        .filter(row -> Optional.ofNullable(
                                        rules.getTransition(row.localTime().minus(shift)))
                                .filter(ZoneOffsetTransition::isOverlap)
                                .isPresent())
                        .collect(groupingBy(DeferredRow::localTime))
                        .values()
                        .stream()
                        .map(group -> group.stream().map(DeferredRow::row).toList())
                        .toList())
                .filter(groups -> !groups.isEmpty())
                .flatMap(groups -> findPairingFunction(groups, sample, columnCount).stream())
                .filter(function -> !sample.getGroups().isEmpty()
                        && countRows(sample.getGroups(), function).allMatch(count -> count == 1))
                .findFirst();
    }

    /** Tries identifiers first: unlike a temperature that the series share, they have few values and vary at a time. */
    private static Optional<Function<Row, String>> findPairingFunction(
            List<List<Row>> groups, KeySample sample, int columnCount) {
        List<Integer> candidates = IntStream.range(0, columnCount)
                .boxed()
                .sorted(Comparator.comparing((Integer column) -> sample.getGroups().stream()
                                .allMatch(rows -> RepeatedTimes.countValues(rows, column) == 1))
                        .thenComparing(column -> sample.collectValues(column).size()))
                .toList();
        List<Integer> columns = new ArrayList<>();
        Function<Row, String> function =
                row -> String.join("\0", columns.stream().map(row::getCell).toList());
        for (int column : candidates) {
            columns.add(column);
            if (countRows(groups, function).allMatch(count -> count == 2)) {
                return Optional.of(function);
            }
            if (countRows(groups, function).anyMatch(count -> count % 2 != 0)) {
                columns.removeLast();
            }
        }
        return Optional.empty();
    }

    /** Returns the number of rows for each value of {@code function} in each group. */
    private static IntStream countRows(Collection<List<Row>> groups, Function<Row, String> function) {
        return groups.stream()
                .flatMap(group ->
                        group.stream()
                                .map(function)
                                .collect(ImmutableMultiset.toImmutableMultiset())
                                .entrySet()
                                .stream())
                .mapToInt(Multiset.Entry::getCount);
    }
}
