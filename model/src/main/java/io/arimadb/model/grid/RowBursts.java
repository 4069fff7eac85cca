package io.arimadb.model.grid;

import io.arimadb.model.readings.Readings;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * The bursts of a sample: readings with a few extra rows beside them, as when a meter transmits twice. Their spacing is not the interval.
 *
 * @param maxSpacing the largest distance between successive rows of a burst
 * @param medianSpacing the median of those distances
 */
record RowBursts(KeySample sample, long maxSpacing, long medianSpacing) {
    /** A longer run of close rows is a part of the series that has a shorter interval. */
    private static final int MAX_ROW_COUNT = 4;

    /** Fewer of the times in a sparse series fit a longer interval by chance. */
    private static final int MIN_INTERVAL_COUNT = 16;

    /** A schedule such as three quarter-hours a day pauses for fewer than this many of its intervals. */
    private static final int MAX_SCHEDULE_PAUSE = 100;

    /** Returns empty unless most close rows of {@code sample}, which has a spacing, are in bursts. */
    static Optional<RowBursts> findBursts(KeySample sample) {
        long[] spacings = sample.getSpacings();
        // The upper quartile lies between two bursts, but may span a gap.
        int shortCount = countCloseSpacings(spacings, spacings[3 * spacings.length / 4]);
        long interval = spacings[(shortCount + spacings.length) / 2];
        int closeCount = countCloseSpacings(spacings, interval);
        long medianSpacing = spacings[closeCount / 2];
        boolean isSchedule = 2 * closeCount > spacings.length + sample.windows().size()
                && medianSpacing > interval / MAX_SCHEDULE_PAUSE;
        if (closeCount == 0 || spacings.length - closeCount < MIN_INTERVAL_COUNT || isSchedule) {
            return Optional.empty();
        }
        RowBursts bursts = new RowBursts(sample, spacings[closeCount - 1], medianSpacing);
        int extraRowCount =
                sample.getKeys().length - bursts.removeExtraRows(false).getKeys().length;
        return 2 * extraRowCount > closeCount ? Optional.of(bursts) : Optional.empty();
    }

    /** Returns the sample with only the first row of each burst or, if {@code keepsLastRow}, only the last. */
    KeySample removeExtraRows(boolean keepsLastRow) {
        return new KeySample(sample.windows().stream()
                .map(keys -> removeExtraRows(keys, keepsLastRow))
                .toList());
    }

    private long[] removeExtraRows(long[] keys, boolean keepsLastRow) {
        LongStream.Builder keptKeys = LongStream.builder();
        for (int start = 0, end = 1; end <= keys.length; end++) {
            if (end == keys.length || Readings.getDistance(keys[end - 1], keys[end]) > maxSpacing) {
                if (end - start > MAX_ROW_COUNT) {
                    Arrays.stream(keys, start, end).forEach(keptKeys);
                } else {
                    keptKeys.add(keys[keepsLastRow ? end - 1 : start]);
                }
                start = end;
            }
        }
        return keptKeys.build().toArray();
    }

    /** Counts the spacings that are within the grid's tolerance if {@code pause} is the rest of their interval. */
    private static int countCloseSpacings(long[] spacings, long pause) {
        return (int) Arrays.stream(spacings)
                .filter(spacing -> spacing <= pause / (GridInference.TOLERANCE_DIVISOR - 1))
                .count();
    }
}
