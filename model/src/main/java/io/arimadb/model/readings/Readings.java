package io.arimadb.model.readings;

import com.google.common.math.LongMath;
import java.util.Arrays;

/**
 * The non-NULL readings of a chunk or a whole series, sorted by key. Only the first {@code count} elements are used, and
 * the arrays are never changed.
 */
public record Readings(long[] keys, double[] values, int count) {
    /** Readings with distinct times, and the statistics of the rows that they came from. */
    public record Selection(Readings readings, ReadingStatistics statistics) {}

    /** Keeps one reading for each time in an inclusive range. The result does not depend on the order of duplicates. */
    public Selection select(long firstKey, long lastKey, OnDuplicate onDuplicate) {
        int start = 0;
        int end = count;
        while (start < end && keys[start] < firstKey) {
            start++;
        }
        while (start < end && keys[end - 1] > lastKey) {
            end--;
        }
        if (start == 0) {
            Readings prefix = new Readings(keys, values, end);
            ReadingStatistics statistics = prefix.describe(onDuplicate);
            if (statistics.duplicates().count() == 0) {
                return new Selection(prefix, statistics);
            }
        }
        long[] selectedKeys = Arrays.copyOfRange(keys, start, end);
        double[] selectedValues = Arrays.copyOfRange(values, start, end);
        ReadingStatistics statistics = new Readings(selectedKeys, selectedValues, end - start).describe(onDuplicate);
        int selectedCount = 0;
        while (start < end) {
            int runEnd = start + 1;
            while (runEnd < end && keys[runEnd] == keys[start]) {
                runEnd++;
            }
            selectedKeys[selectedCount] = keys[start];
            selectedValues[selectedCount++] = resolveDuplicates(start, runEnd, onDuplicate);
            start = runEnd;
        }
        return new Selection(new Readings(selectedKeys, selectedValues, selectedCount), statistics);
    }

    public ReadingStatistics describe(OnDuplicate onDuplicate) {
        if (count == 0) {
            return ReadingStatistics.EMPTY;
        }
        Occurrences nonFiniteValues = Occurrences.NONE;
        for (int i = 0; i < count; i++) {
            if (!Double.isFinite(values[i])) {
                nonFiniteValues = nonFiniteValues.add(keys[i]);
            }
        }
        Occurrences duplicates = Occurrences.NONE;
        long minimumStep = Long.MAX_VALUE;
        long maximumStep = 0;
        int keyCount = 1;
        int runStart = 0;
        for (int i = 1; i < count; i++) {
            long step = getDistance(keys[i - 1], keys[i]);
            if (step == 0) {
                duplicates = i == runStart + 1 ? duplicates.add(keys[i]) : duplicates;
                continue;
            }
            minimumStep = Math.min(minimumStep, step);
            maximumStep = Math.max(maximumStep, step);
            keyCount++;
            runStart = i;
        }
        Reading last = new Reading(keys[runStart], resolveDuplicates(runStart, count, onDuplicate));
        return new ReadingStatistics(keyCount, keys[0], last, minimumStep, maximumStep, duplicates, nonFiniteValues);
    }

    public static long getDistance(long key, long nextKey) {
        return LongMath.saturatedSubtract(nextKey, key);
    }

    private double resolveDuplicates(int start, int end, OnDuplicate onDuplicate) {
        if (end - start == 1) {
            return values[start];
        }
        double[] sorted = Arrays.copyOfRange(values, start, end);
        Arrays.sort(sorted);
        return switch (onDuplicate) {
            case ERROR, MIN -> sorted[0];
            case MAX -> sorted[sorted.length - 1];
            case MEAN -> Arrays.stream(sorted).reduce(0, Double::sum) / sorted.length;
        };
    }
}
