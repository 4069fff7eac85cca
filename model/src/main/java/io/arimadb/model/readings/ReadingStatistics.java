package io.arimadb.model.readings;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.function.LongFunction;

/**
 * Describes consecutive readings. The statistics of adjacent chunks combine into those of the series.
 *
 * @param keyCount the number of distinct times
 * @param last the last reading, with duplicates resolved
 * @param minimumStep the least distance between consecutive times, or {@link Long#MAX_VALUE} with fewer than two
 * @param minimumStepKey the first time that is followed by that distance
 */
public record ReadingStatistics(
        long keyCount,
        long firstKey,
        Reading last,
        long minimumStep,
        long minimumStepKey,
        long maximumStep,
        Occurrences duplicates,
        Occurrences nonFiniteValues) {
    public static final ReadingStatistics EMPTY =
            new ReadingStatistics(0, 0, new Reading(0, 0), Long.MAX_VALUE, 0, 0, Occurrences.NONE, Occurrences.NONE);

    /** Returns the statistics of these readings followed by those of {@code next}. */
    public ReadingStatistics append(ReadingStatistics next) {
        if (keyCount == 0 || next.keyCount == 0) {
            return keyCount == 0 ? next : this;
        }
        long boundaryStep = Readings.getDistance(last.key(), next.firstKey);
        long leastStep = Math.min(minimumStep, Math.min(boundaryStep, next.minimumStep));
        long laterKey = leastStep == boundaryStep ? last.key() : next.minimumStepKey;
        return new ReadingStatistics(
                keyCount + next.keyCount,
                firstKey,
                next.last,
                leastStep,
                leastStep == minimumStep ? minimumStepKey : laterKey,
                Math.max(maximumStep, Math.max(boundaryStep, next.maximumStep)),
                duplicates.append(next.duplicates),
                nonFiniteValues.append(next.nonFiniteValues));
    }

    /** Returns the sampling interval: the least distance between consecutive times, or 1 with fewer than two. */
    public long getKeyStep() {
        return keyCount < 2 ? 1 : minimumStep;
    }

    /** Throws if a value is not finite, or if a time is duplicated and {@code onDuplicate} does not resolve it. */
    public void check(OnDuplicate onDuplicate, LongFunction<String> keyFormatter) {
        if (nonFiniteValues.count() > 0) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES,
                    "non-finite value (NaN or infinity) at time %s (%s in all); delete such rows or store NULL instead"
                            .formatted(keyFormatter.apply(nonFiniteValues.firstKey()), nonFiniteValues.count()));
        }
        if (duplicates.count() > 0 && onDuplicate == OnDuplicate.ERROR) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES,
                    "duplicate time %s (%s duplicated in all); set on_duplicate => 'mean', 'min' or 'max'"
                            .formatted(keyFormatter.apply(duplicates.firstKey()), duplicates.count()));
        }
    }
}
