package io.arimadb.testing.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.readings.OnGap;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Generates the changes and searches of one table. A change locks its keys until its outcome is known, so concurrent
 * changes commute, and the set of committed changes determines the rows. Thread-safe.
 */
public final class WorkloadTable {
    private static final int PERIOD = 12;
    /** The last three entries hold over-differenced and seasonal orders, whose chunks exchange the most state. */
    private static final List<String> ORDER_LISTS = List.of(
            "(2,1,1)",
            "(0..2,1,0..1)",
            "(2,0,1); (1,1,2)",
            "(2,1,1); (1,2,1)",
            "(0,2,2); (2,1,1)(1,0,0)[12]",
            "(1,1,1)(0,1,1)[12]");

    private final String name;
    private final int initialRowCount;
    private final double[] series;
    private final RangeSet<Integer> lockedKeys = TreeRangeSet.create();
    private int endKey;
    private int lastChangeId;

    WorkloadTable(String name, int rowCount, RandomGenerator random) {
        this.name = name;
        this.initialRowCount = rowCount;
        this.series = generateSeries(2 * rowCount, random);
    }

    String getName() {
        return name;
    }

    synchronized Change createInitialChange(RandomGenerator random) {
        return lockChange(Change.Kind.APPEND, 0, initialRowCount, random);
    }

    /** Returns empty if the chosen keys are locked. */
    synchronized Optional<Change> createChange(RandomGenerator random) {
        int keyCount = 1 + random.nextInt(random.nextBoolean() ? 8 : Math.min(20_000, initialRowCount / 100));
        if (random.nextInt(5) < 2 && endKey + keyCount <= series.length) {
            return Optional.of(lockChange(Change.Kind.APPEND, endKey, keyCount, random));
        }
        int firstKey = random.nextInt(endKey - keyCount);
        if (lockedKeys.intersects(Range.closedOpen(firstKey, firstKey + keyCount))) {
            return Optional.empty();
        }
        Change.Kind kind = random.nextInt(8) == 0 ? Change.Kind.DELETE : Change.Kind.CORRECTION;
        return Optional.of(lockChange(kind, firstKey, keyCount, random));
    }

    synchronized void unlockKeys(Change change) {
        lockedKeys.remove(Range.closedOpen(change.firstKey(), change.getEndKey()));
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

    /** Adds new noise, so that no two changes write the same value. */
    private Change lockChange(Change.Kind kind, int firstKey, int keyCount, RandomGenerator random) {
        lockedKeys.add(Range.closedOpen(firstKey, firstKey + keyCount));
        endKey = Math.max(endKey, firstKey + keyCount);
        return new Change(
                ++lastChangeId,
                kind,
                firstKey,
                ImmutableDoubleArray.copyOf(Arrays.stream(series, firstKey, firstKey + keyCount)
                        .map(value -> kind == Change.Kind.DELETE ? Double.NaN : random.nextGaussian(value, 0.3))));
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
