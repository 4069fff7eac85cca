package io.arimadb.testing.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.readings.OnGap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Generates the changes and searches of one table. A change locks its keys until its outcome is known, so concurrent
 * changes commute, and the set of committed changes determines the rows. Thread-safe.
 */
public final class WorkloadTable {
    private static final int PERIOD = 12;
    /** The last four entries hold over-differenced and seasonal orders, whose chunks exchange the most state. Only those
     * of the last have seasonal MA roots that decay within a long chunk. */
    private static final List<String> ORDER_LISTS = List.of(
            "(2,1,1)",
            "(0..2,1,0..1)",
            "(2,0,1); (1,1,2)",
            "(2,1,1); (1,2,1)",
            "(0,2,2); (2,1,1)(1,0,0)[12]",
            "(1,1,1)(0,1,1)[12]",
            "(2,1,1)(0,0,1)[12]; (1,1,1)(0,0,1)[12](0,0,1)[24]");

    /** A settlement replaces up to one day in this many, where a day is {@link #PERIOD} keys. */
    private static final int DAYS_PER_SETTLED_DAY = 20;

    private static final int MAX_SETTLED_DAY_COUNT = 8000;

    private static final int GAP_COUNT = 40;
    private static final int LONG_GAP_LENGTH = 300;

    private final String name;
    private final int initialRowCount;
    private final double[] series;
    private final RangeSet<Integer> lockedKeys = TreeRangeSet.create();
    /** The keys before {@code endKey} that have no row, unless they are locked. */
    private final RangeSet<Integer> missingKeys = TreeRangeSet.create();

    private int endKey;
    private int lastChangeId;

    WorkloadTable(String name, int rowCount, RandomGenerator random) {
        this.name = name;
        this.initialRowCount = rowCount;
        this.series = generateSeries(2 * rowCount, random);
    }

    public String getName() {
        return name;
    }

    /** Returns the number of rows that no change of unknown outcome can have deleted. */
    synchronized int countCertainRows() {
        RangeSet<Integer> excludedKeys = TreeRangeSet.create(missingKeys);
        excludedKeys.addAll(lockedKeys);
        return endKey
                - excludedKeys.asRanges().stream()
                        .mapToInt(keys -> keys.upperEndpoint() - keys.lowerEndpoint())
                        .sum();
    }

    synchronized Change createInitialChange(RandomGenerator random) {
        return lockChange(Change.Kind.APPEND, List.of(Range.closedOpen(0, initialRowCount)), random);
    }

    /** Deletes single keys and runs of keys all over the series, and one run that is long enough to end a segment. */
    synchronized Optional<Change> createGaps(RandomGenerator random) {
        RangeSet<Integer> gaps = TreeRangeSet.create();
        for (int index = 0; index < GAP_COUNT; index++) {
            int length = index == 0 ? LONG_GAP_LENGTH : index % 4 == 0 ? 1 + random.nextInt(2 * PERIOD) : 1;
            int firstKey = random.nextInt(endKey - length);
            gaps.add(Range.closedOpen(firstKey, firstKey + length));
        }
        return tryLockChange(Change.Kind.DELETE, gaps.asRanges().stream(), random);
    }

    /** Returns empty if the chosen keys are locked. */
    synchronized Optional<Change> createChange(RandomGenerator random) {
        return switch (random.nextInt(10)) {
            case 0 -> createSettlement(random);
            case 1 -> createLateRows(random);
            default -> createRangeChange(random);
        };
    }

    /** Returns a change that writes only its marker row. */
    synchronized Change createEmptyChange() {
        return new Change(++lastChangeId, Change.Kind.LATE_ROWS, List.of());
    }

    /** Unlocks the keys of {@code change} if its outcome is known. */
    synchronized void recordOutcome(Change change, Outcome outcome) {
        if (outcome == Outcome.UNKNOWN) {
            return;
        }
        for (Change.Run run : change.runs()) {
            lockedKeys.remove(run.getKeys());
            if (outcome == Outcome.ACKNOWLEDGED && change.kind() == Change.Kind.DELETE) {
                missingKeys.add(run.getKeys());
            } else if (outcome == Outcome.ACKNOWLEDGED) {
                missingKeys.remove(run.getKeys());
            }
        }
    }

    SearchSpec createSearch(RandomGenerator random) {
        return new SearchSpec(
                ORDER_LISTS.get(random.nextInt(ORDER_LISTS.size())),
                random.nextInt(6) == 0 ? random.nextInt(initialRowCount / 4) : 0,
                switch (random.nextInt(5)) {
                    case 0 -> OnGap.INTERPOLATE;
                    case 1 -> null;
                    default -> OnGap.IGNORE;
                },
                random.nextInt(3) != 0);
    }

    /** Returns a search with the default gap policy. */
    SearchSpec createDefaultSearch(RandomGenerator random) {
        return new SearchSpec(ORDER_LISTS.get(random.nextInt(ORDER_LISTS.size())), 0, null, true);
    }

    private Optional<Change> createRangeChange(RandomGenerator random) {
        int keyCount = 1 + random.nextInt(random.nextBoolean() ? 8 : Math.min(20_000, initialRowCount / 100));
        if (random.nextInt(5) < 2 && endKey + keyCount <= series.length) {
            return Optional.of(
                    lockChange(Change.Kind.APPEND, List.of(Range.closedOpen(endKey, endKey + keyCount)), random));
        }
        int firstKey = random.nextInt(endKey - keyCount);
        return tryLockChange(
                chooseDeletingKind(random), Stream.of(Range.closedOpen(firstKey, firstKey + keyCount)), random);
    }

    /** Replaces or deletes single days all over the series. */
    private Optional<Change> createSettlement(RandomGenerator random) {
        int dayCount = endKey / PERIOD;
        int settledCount = 1 + random.nextInt(Math.min(MAX_SETTLED_DAY_COUNT, dayCount / DAYS_PER_SETTLED_DAY));
        List<Range<Integer>> days = random.ints(settledCount, 0, dayCount)
                .distinct()
                .mapToObj(day -> Range.closedOpen(day * PERIOD, (day + 1) * PERIOD))
                .toList();
        return tryLockChange(chooseDeletingKind(random), days.stream(), random);
    }

    /** Fills about half of the gaps that deletions and aborted appends have left. */
    private Optional<Change> createLateRows(RandomGenerator random) {
        return tryLockChange(
                Change.Kind.LATE_ROWS, missingKeys.asRanges().stream().filter(_ -> random.nextBoolean()), random);
    }

    private static Change.Kind chooseDeletingKind(RandomGenerator random) {
        return random.nextInt(8) == 0 ? Change.Kind.DELETE : Change.Kind.CORRECTION;
    }

    /** Skips the ranges that have a locked key. */
    private Optional<Change> tryLockChange(
            Change.Kind kind, Stream<Range<Integer>> candidates, RandomGenerator random) {
        List<Range<Integer>> ranges =
                candidates.filter(keys -> !lockedKeys.intersects(keys)).toList();
        return ranges.isEmpty() ? Optional.empty() : Optional.of(lockChange(kind, ranges, random));
    }

    /** Adds new noise, so that no two changes write the same value. */
    private Change lockChange(Change.Kind kind, List<Range<Integer>> ranges, RandomGenerator random) {
        List<Change.Run> runs = new ArrayList<>();
        for (Range<Integer> keys : ranges) {
            lockedKeys.add(keys);
            if (kind == Change.Kind.APPEND) {
                missingKeys.add(keys);
                endKey = keys.upperEndpoint();
            }
            runs.add(new Change.Run(
                    keys.lowerEndpoint(),
                    ImmutableDoubleArray.copyOf(Arrays.stream(series, keys.lowerEndpoint(), keys.upperEndpoint())
                            .map(value -> kind == Change.Kind.DELETE ? Double.NaN : random.nextGaussian(value, 0.3)))));
        }
        return new Change(++lastChangeId, kind, runs);
    }

    /** An integrated ARMA process with a seasonal term. */
    private static double[] generateSeries(int rowCount, RandomGenerator random) {
        double[] values = new double[rowCount];
        double previousNoise = 0;
        for (int t = PERIOD; t < rowCount; t++) {
            double noise = random.nextGaussian();
            values[t] =
                    0.5 * values[t - 1] - 0.3 * values[t - 2] + 0.3 * values[t - PERIOD] + noise + 0.6 * previousNoise;
            previousNoise = noise;
        }
        for (int t = 1; t < rowCount; t++) {
            values[t] += values[t - 1];
        }
        return values;
    }
}
