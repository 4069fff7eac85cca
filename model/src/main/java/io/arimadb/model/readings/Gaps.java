package io.arimadb.model.readings;

import com.google.common.math.LongMath;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.math.RoundingMode;
import java.util.function.LongFunction;

/**
 * The gaps among consecutive readings. Two times enclose a gap when they are at least two sampling intervals apart, so
 * months of unequal length and 25-hour days are not gaps.
 *
 * @param occurrences each gap under the time that precedes it
 * @param missingCount the number of readings that would fill the gaps
 */
public record Gaps(Occurrences occurrences, long missingCount) {
    public static final Gaps NONE = new Gaps(Occurrences.NONE, 0);

    /** Returns the gap between two consecutive times, if there is one. */
    public static Gaps findBetween(long key, long nextKey, long keyStep) {
        long missingCount = countMissing(Readings.getDistance(key, nextKey), keyStep);
        return missingCount == 0 ? NONE : new Gaps(new Occurrences(1, key), missingCount);
    }

    /** Returns how many readings are missing between two times that are {@code distance} apart. */
    public static long countMissing(long distance, long keyStep) {
        return distance >> 1 < keyStep ? 0 : LongMath.divide(distance, keyStep, RoundingMode.HALF_DOWN) - 1;
    }

    public Gaps append(Gaps next) {
        return next.missingCount == 0
                ? this
                : new Gaps(
                        occurrences.append(next.occurrences), LongMath.saturatedAdd(missingCount, next.missingCount));
    }

    /** Throws if these gaps of a whole series are not acceptable under {@code onGap}. */
    public void check(OnGap onGap, ReadingStatistics series, LongFunction<String> keyFormatter) {
        boolean tooSparse = onGap == OnGap.INTERPOLATE && missingCount > series.keyCount();
        if (!tooSparse && (missingCount == 0 || onGap != OnGap.ERROR)) {
            return;
        }
        throw new ArimadbException(
                ErrorCode.INVALID_SERIES,
                "gap after time %s (%s gaps and %s missing readings in all, at the interval between %s and %s); %s"
                        .formatted(
                                keyFormatter.apply(occurrences.firstKey()),
                                occurrences.count(),
                                missingCount,
                                keyFormatter.apply(series.minimumStepKey()),
                                keyFormatter.apply(series.minimumStepKey() + series.minimumStep()),
                                tooSparse
                                        ? "interpolation fills at most half of a series, so set on_gap => 'ignore'"
                                                + " or narrow time_from and time_to"
                                        : "set on_gap => 'interpolate' or 'ignore'"));
    }
}
