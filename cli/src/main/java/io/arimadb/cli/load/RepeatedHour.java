package io.arimadb.cli.load;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Comparators;
import io.arimadb.expression.type.DateTimes;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.zone.ZoneOffsetTransition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows of one series in an hour that repeats, in file order. Each {@code resolve} method returns their instants, or nothing if
 * it does not determine them.
 *
 * <p>Both bounds belong to the hour. When clocks go back from 02:00 to 01:00, a file of interval starts has 01:00 twice, and a file
 * of interval ends has 02:00 twice. In both, the first occurrence has the old offset.
 */
record RepeatedHour(ZoneOffsetTransition transition, List<DeferredRow> rows) {
    /** The values of --repeated-hour. */
    enum Rule {
        ASCENDING,
        DESCENDING,
        FIRST,
        SECOND
    }

    /**
     * Resolves a series that has one exact interval from the first occurrence to the second, ascending or descending. The interval must
     * hold from two rows before the hour to two rows after it.
     *
     * @param keysBefore the keys of the series' rows that precede {@link #rows} in the file
     * @param keysAfter the keys of those that follow
     */
    Optional<List<Instant>> resolveByInterval(List<Long> keysBefore, List<Long> keysAfter) {
        Map<List<Instant>, Boolean> assignments = findExactAssignments(keysBefore, keysAfter);
        reverse()
                .findExactAssignments(keysAfter.reversed(), keysBefore.reversed())
                .forEach((instants, hasBothOccurrences) -> assignments.put(instants.reversed(), hasBothOccurrences));
        return assignments.size() == 1 && assignments.containsValue(true)
                ? assignments.keySet().stream().findFirst()
                : Optional.empty();
    }

    /**
     * Resolves an hour in which a suffix marks every row of the second occurrence.
     *
     * @param areAdjacent whether the series has no other row between {@link #rows}
     */
    Optional<List<Instant>> resolveBySuffixes(boolean areAdjacent) {
        Map<LocalDateTime, List<DeferredRow>> rowsByTime = rows.stream().collect(groupingBy(DeferredRow::localTime));
        boolean hasIntervalEnds = rows.stream().anyMatch(row -> row.isRepeat() && isAtEnd(row));
        // One of the bounds occurs once in each series, and so has no suffix.
        LocalDateTime singleBound = hasIntervalEnds ? transition.getDateTimeAfter() : transition.getDateTimeBefore();
        rowsByTime.remove(singleBound);
        boolean isComplete = rows.stream().anyMatch(DeferredRow::isRepeat)
                && rowsByTime.values().stream()
                        .allMatch(group -> group.size() == 1 || group.stream().anyMatch(DeferredRow::isRepeat));
        // Among the other rows, the end of the hour may be an interval end whose suffixed row is missing.
        boolean hasUncertainEnd = areAdjacent
                && !hasIntervalEnds
                && rows.stream().anyMatch(this::isAtEnd)
                && !isAtEnd(rows.getFirst())
                && !isAtEnd(rows.getLast());
        return isComplete && !hasUncertainEnd
                ? Optional.of(assignInstants(index -> hasIntervalEnds || !isAtEnd(rows.get(index))))
                : Optional.empty();
    }

    /** Resolves a single row at the end of the hour, whose local time is unambiguous. */
    Optional<List<Instant>> resolveSingleEnd() {
        return rows.size() == 1 && isAtEnd(rows.getFirst()) ? resolveByRule(Rule.SECOND) : Optional.empty();
    }

    Optional<List<Instant>> resolveByRule(Rule rule) {
        return switch (rule) {
            case ASCENDING -> resolveAscending();
            case DESCENDING -> reverse().resolveAscending().map(List::reversed);
            case FIRST -> resolveSingleOccurrence(index -> !isAtEnd(rows.get(index)));
            case SECOND -> resolveSingleOccurrence(_ -> false);
        };
    }

    /** A time with two rows contradicts a single occurrence. */
    private Optional<List<Instant>> resolveSingleOccurrence(IntPredicate isFirst) {
        return Optional.of(assignInstants(isFirst))
                .filter(instants -> Set.copyOf(instants).size() == rows.size());
    }

    /** The second occurrence starts where the time steps back or repeats. Seconds are ignored, since a meter may be late. */
    private Optional<List<Instant>> resolveAscending() {
        return findShortestStep()
                .filter(split -> getStep(split).toMinutes() <= 0)
                .map(split -> assignInstants(index -> index < split))
                .filter(instants -> Comparators.isInOrder(instants, Comparator.naturalOrder()));
    }

    /** Maps each ascending assignment with equal steps to whether its series reaches both occurrences. */
    private Map<List<Instant>, Boolean> findExactAssignments(List<Long> keysBefore, List<Long> keysAfter) {
        Map<List<Instant>, Boolean> assignments = new HashMap<>();
        // Among equal steps, the one across the clock change is the shortest in local time.
        for (int split : Set.copyOf(List.of(0, findShortestStep().orElse(0), rows.size()))) {
            List<Instant> instants = assignInstants(index -> index < split);
            List<Long> keys = Stream.of(
                            keysBefore,
                            instants.stream().map(DateTimes::toEpochMicros).toList(),
                            keysAfter)
                    .flatMap(List::stream)
                    .toList();
            if (hasEqualPositiveSteps(keys) && rows.subList(0, split).stream().noneMatch(DeferredRow::isRepeat)) {
                assignments.put(instants, split + keysBefore.size() > 0 && split < rows.size() + keysAfter.size());
            }
        }
        return assignments;
    }

    /** Returns the index of the row after the shortest step, unless several steps are the shortest. */
    private Optional<Integer> findShortestStep() {
        List<Integer> indexes = IntStream.range(1, rows.size())
                .boxed()
                .collect(Comparators.least(2, Comparator.comparing(this::getStep)));
        return indexes.size() == 2 && getStep(indexes.getFirst()).equals(getStep(indexes.getLast()))
                ? Optional.empty()
                : indexes.stream().findFirst();
    }

    /** A row with a suffix is in the second occurrence, whatever {@code isFirst} says of its index. */
    private List<Instant> assignInstants(IntPredicate isFirst) {
        return IntStream.range(0, rows.size())
                .mapToObj(index -> rows.get(index)
                        .localTime()
                        .toInstant(
                                isFirst.test(index) && !rows.get(index).isRepeat()
                                        ? transition.getOffsetBefore()
                                        : transition.getOffsetAfter()))
                .toList();
    }

    private Duration getStep(int index) {
        return Duration.between(rows.get(index - 1).localTime(), rows.get(index).localTime());
    }

    boolean isAtEnd(DeferredRow row) {
        return row.localTime().equals(transition.getDateTimeBefore());
    }

    private RepeatedHour reverse() {
        return new RepeatedHour(transition, rows.reversed());
    }

    private static boolean hasEqualPositiveSteps(List<Long> keys) {
        return IntStream.range(1, keys.size())
                .mapToLong(index -> keys.get(index) - keys.get(index - 1))
                .allMatch(step -> step > 0 && step == keys.get(1) - keys.get(0));
    }
}
