package io.arimadb.model.readings;

import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The non-NULL readings of a chunk or a whole series, sorted by key. Only the first {@code count} elements are used, and
 * the arrays are never changed.
 */
public record Readings(long[] keys, double[] values, int count) {
    /** The values that a fit sees. */
    public record Series(double[] values, long gapCount, long lastKey, long keyStep) {}

    /** Readings with distinct times, and the statistics of the rows that they came from. */
    public record Selection(Readings readings, ReadingStatistics statistics) {}

    /** Applies all row options to a whole series, or throws {@code INVALID_SERIES}. */
    public Series toSeries(RowOptions options, LongFunction<String> keyFormatter) {
        Selection selection = select(options.firstKey(), options.lastKey(), options.onDuplicate());
        ReadingStatistics statistics = selection.statistics;
        statistics.check(options.onDuplicate(), keyFormatter);
        Readings selected = selection.readings;
        Gaps gaps = selected.findGaps(statistics.getKeyStep());
        gaps.check(options.onGap(), statistics, keyFormatter);
        return new Series(
                options.onGap() == OnGap.INTERPOLATE
                        ? selected.interpolateGaps(statistics.getKeyStep(), null).values
                        : Arrays.copyOf(selected.values, selected.count),
                gaps.occurrences().count(),
                statistics.last().key(),
                statistics.getKeyStep());
    }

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
        long minimumStepKey = keys[0];
        long maximumStep = 0;
        int keyCount = 1;
        int runStart = 0;
        for (int i = 1; i < count; i++) {
            long step = getDistance(keys[i - 1], keys[i]);
            if (step == 0) {
                duplicates = i == runStart + 1 ? duplicates.add(keys[i]) : duplicates;
                continue;
            }
            if (step < minimumStep) {
                minimumStep = step;
                minimumStepKey = keys[i - 1];
            }
            maximumStep = Math.max(maximumStep, step);
            keyCount++;
            runStart = i;
        }
        Reading last = new Reading(keys[runStart], resolveDuplicates(runStart, count, onDuplicate));
        return new ReadingStatistics(
                keyCount, keys[0], last, minimumStep, minimumStepKey, maximumStep, duplicates, nonFiniteValues);
    }

    public Gaps findGaps(long keyStep) {
        Gaps gaps = Gaps.NONE;
        for (int i = 1; i < count; i++) {
            gaps = gaps.append(Gaps.findBetween(keys[i - 1], keys[i], keyStep));
        }
        return gaps;
    }

    /**
     * Returns these readings with every gap filled linearly. The times must be distinct.
     *
     * @param previous the reading before these; the gap that follows it is filled too
     */
    public Readings interpolateGaps(long keyStep, @Nullable Reading previous) {
        if (count == 0) {
            return this;
        }
        long previousKey = previous == null ? keys[0] : previous.key();
        double previousValue = previous == null ? values[0] : previous.value();
        Gaps gaps = Gaps.findBetween(previousKey, keys[0], keyStep).append(findGaps(keyStep));
        long[] filledKeys = new long[Math.toIntExact(count + gaps.missingCount())];
        double[] filledValues = new double[filledKeys.length];
        int filledCount = 0;
        for (int i = 0; i < count; i++) {
            long distance = getDistance(previousKey, keys[i]);
            long stepCount = Gaps.countMissing(distance, keyStep) + 1;
            for (long step = 1; step < stepCount; step++) {
                filledKeys[filledCount] = previousKey + distance / stepCount * step;
                filledValues[filledCount++] = previousValue + (values[i] - previousValue) * step / stepCount;
            }
            previousKey = keys[i];
            previousValue = values[i];
            filledKeys[filledCount] = previousKey;
            filledValues[filledCount++] = previousValue;
        }
        return new Readings(filledKeys, filledValues, filledCount);
    }

    static long getDistance(long key, long nextKey) {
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
