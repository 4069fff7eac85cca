package io.arimadb.cli.load;

import static com.google.common.collect.BoundType.CLOSED;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableSortedMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.arimadb.cli.load.RepeatedHour.TimedRow;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Verifies the occurrences in a repeated hour that was resolved as one series, although a column may label several. Stations with different
 * intervals share too few times for {@link RepeatedTimes} to detect them.
 */
final class MergedSeriesCheck {
    /** In ascending order of severity. */
    enum Verdict {
        CONSISTENT,
        USES_DEFAULT,
        AMBIGUOUS
    }

    private record Step(long startTime, long endTime) {
        long getLength() {
            return endTime - startTime;
        }
    }

    private static final double MIN_REGULAR_SHARE = 0.75;
    private static final int MIN_INTERLEAVED_STEP_COUNT = 2;

    private final RepeatedHour hour;
    private final Set<TimedRow> firstRows;
    private final List<TimedRow> neighbors;

    /** {@code neighbors} have their cells, and are in the file's order. */
    MergedSeriesCheck(RepeatedHour hour, Set<TimedRow> firstRows, List<TimedRow> neighbors) {
        this.hour = hour;
        this.firstRows = firstRows;
        this.neighbors = IntStream.range(0, neighbors.size())
                .filter(index -> index == 0 || !neighbors.get(index).isCopyOf(neighbors.get(index - 1)))
                .mapToObj(neighbors::get)
                .toList();
    }

    /** Resolves each series of {@code column} separately, and compares the result with {@code firstRows}. */
    Verdict checkColumn(int column) {
        Map<String, List<TimedRow>> neighborsByLabel = groupByLabel(neighbors, column);
        if (!areSeparateSeries(neighborsByLabel.values())) {
            return Verdict.CONSISTENT;
        }
        return groupByLabel(hour.getRows(), column).entrySet().stream()
                .map(entry ->
                        checkSeries(entry.getValue(), neighborsByLabel.getOrDefault(entry.getKey(), List.of()), column))
                .max(Verdict::compareTo)
                .orElseThrow();
    }

    /**
     * Returns whether {@code groups} are sorted and regular, and one has other rows between its own. The values of a reading recur at irregular
     * times, and those of a status last for consecutive rows.
     */
    private boolean areSeparateSeries(Collection<List<TimedRow>> groups) {
        if (!groups.stream().allMatch(MergedSeriesCheck::isStrictlySorted) || neighbors.size() < 3 * groups.size()) {
            return false;
        }
        double regularShare = computeRegularShare(groups);
        if (regularShare < MIN_REGULAR_SHARE
                || (isStrictlySorted(neighbors) && computeRegularShare(List.of(neighbors)) >= regularShare)) {
            return false;
        }
        ImmutableSortedMultiset<Long> times =
                ImmutableSortedMultiset.copyOf(Lists.transform(neighbors, TimedRow::time));
        return groups.stream()
                .map(this::listSteps)
                .anyMatch(steps -> selectRegularSteps(steps)
                                .filter(step -> times.subMultiset(step.startTime, CLOSED, step.endTime, CLOSED)
                                                .size()
                                        > 2)
                                .count()
                        >= Math.max(MIN_INTERLEAVED_STEP_COUNT, MIN_REGULAR_SHARE * steps.size()));
    }

    private double computeRegularShare(Collection<List<TimedRow>> groups) {
        List<List<Step>> steps = groups.stream().map(this::listSteps).toList();
        return (double) steps.stream()
                        .flatMap(MergedSeriesCheck::selectRegularSteps)
                        .count()
                / Math.max(1, steps.stream().mapToInt(List::size).sum());
    }

    /** Returns the steps between the sorted {@code rows}, except for that across the hour. */
    private List<Step> listSteps(List<TimedRow> rows) {
        List<TimedRow> ascendingRows = RepeatedHour.findStrictDirection(rows) < 0 ? rows.reversed() : rows;
        return IntStream.range(1, rows.size())
                .filter(index ->
                        hour.precedesHour(ascendingRows.get(index - 1)) == hour.precedesHour(ascendingRows.get(index)))
                .mapToObj(index -> new Step(
                        ascendingRows.get(index - 1).time(),
                        ascendingRows.get(index).time()))
                .toList();
    }

    /** Returns the steps that are within a tenth of the median. */
    private static Stream<Step> selectRegularSteps(List<Step> steps) {
        long median = steps.stream()
                .mapToLong(Step::getLength)
                .sorted()
                .skip(Math.max(0, steps.size() - 1) / 2)
                .findFirst()
                .orElse(0);
        return steps.stream().filter(step -> 10 * Math.abs(step.getLength() - median) <= median);
    }

    private Verdict checkSeries(List<TimedRow> rows, List<TimedRow> seriesNeighbors, int column) {
        int direction = RepeatedHour.findStrictDirection(seriesNeighbors);
        RepeatedHour series = hour.selectRows(rows, direction);
        Set<TimedRow> mergedResult = rows.stream().filter(firstRows::contains).collect(toSet());
        Optional<Set<TimedRow>> result = series.resolveByLongInterval(() -> seriesNeighbors, () -> seriesNeighbors)
                .or(series::resolveByNotation)
                .or(() -> series.resolveByOrder(seriesNeighbors, direction, true));
        if (series.splitsResentRow(mergedResult, () -> seriesNeighbors, () -> seriesNeighbors)) {
            return Verdict.AMBIGUOUS;
        }
        if (followsFromOrder(column)) {
            return Verdict.CONSISTENT;
        }
        if (result.isPresent()) {
            return result.get().equals(mergedResult) ? Verdict.CONSISTENT : Verdict.AMBIGUOUS;
        }
        return series.resolveSingleOccurrence(seriesNeighbors).equals(Optional.of(mergedResult))
                        && !series.endsBeforeClockChange(seriesNeighbors)
                ? Verdict.USES_DEFAULT
                : Verdict.AMBIGUOUS;
    }

    /** Returns whether the series are sorted together, and {@code firstRows} end at a backward step, or at a time that one series repeats. */
    private boolean followsFromOrder(int column) {
        int direction = RepeatedHour.findStrictDirection(neighbors);
        List<TimedRow> rows = direction < 0 ? hour.getRows().reversed() : hour.getRows();
        int split = firstRows.size();
        if (direction == 0 || split == 0 || split == rows.size() || !firstRows.containsAll(rows.subList(0, split))) {
            return false;
        }
        long step = rows.get(split).time() - rows.get(split - 1).time();
        return step < 0
                || (step == 0
                        && groupByLabel(rows.subList(split - 1, split + 1), column)
                                        .size()
                                == 1);
    }

    private static Map<String, List<TimedRow>> groupByLabel(List<TimedRow> rows, int column) {
        return rows.stream().collect(groupingBy(row -> Iterables.get(row.cells(), column, "")));
    }

    private static boolean isStrictlySorted(List<TimedRow> rows) {
        return RepeatedHour.getSteps(rows).allMatch(step -> step > 0)
                || RepeatedHour.getSteps(rows).allMatch(step -> step < 0);
    }
}
