package io.arimadb.model.readings;

import static io.arimadb.model.readings.KeySample.countEqual;
import static io.arimadb.model.readings.KeySample.findMode;

import com.google.common.math.Stats;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Where in an interval the readings are scheduled.
 *
 * @param phase the remainder of a scheduled time modulo {@code step}
 * @param earlierPhase the next best phase before {@code phase}, for times that jitter past the end of their day; {@code phase} if there is none
 * @param tolerance the distance from a scheduled time that jitter explains
 */
record GridPhase(long step, long phase, long earlierPhase, long tolerance) {
    private static final long MICROS_PER_MINUTE = 60_000_000;
    static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;

    /** The units to which jittering intervals and times are rounded, in microseconds and in plain keys. */
    private static final long[] MICROSECOND_UNITS = {
        TimeGrid.MICROS_PER_DAY,
        MICROS_PER_HOUR,
        15 * MICROS_PER_MINUTE,
        5 * MICROS_PER_MINUTE,
        MICROS_PER_MINUTE,
        10_000_000,
        1_000_000,
        50_000,
        1000
    };

    private static final long[] INTEGER_UNITS = {86_400_000, 3_600_000, 86_400, 60_000, 3600, 1000, 60, 10};

    private static final double SIGNIFICANT_STANDARD_ERRORS = 3.5;

    /** Returns the units for rounding, the largest first. */
    static LongStream listUnits(long keysPerDay) {
        return Arrays.stream(keysPerDay > 1 ? MICROSECOND_UNITS : INTEGER_UNITS);
    }

    /** Finds the most frequent remainder of the ascending {@code localKeys} or, if they jitter, the roundest. */
    static GridPhase find(long[] localKeys, long step, long keysPerDay) {
        long[] allRemainders = Jitter.unwrapRemainders(localKeys, step);
        Jitter jitter = Jitter.estimate(allRemainders, step, Jitter.getResolution(step));
        long[] remainders = removeExtraRows(localKeys, allRemainders, jitter.center());
        long mode = findMode(Arrays.stream(remainders));
        long modeCount = countEqual(remainders, mode);
        boolean hasFrequentMode = 4 * modeCount > remainders.length;
        long maxDistance = hasFrequentMode ? step / 3 : Math.min(step / 3, jitter.radius());
        long[] cluster = Arrays.stream(remainders)
                .filter(remainder -> Math.abs(remainder - jitter.center()) <= maxDistance)
                .sorted()
                .toArray();
        long phase = findRoundTime(cluster, Long.MAX_VALUE, step, keysPerDay).orElse(cluster[cluster.length / 2]);
        if (keysPerDay > 1) {
            phase = findRoundCenter(cluster, phase).orElse(phase);
        }
        if (closesDay(cluster, phase, step, keysPerDay)) {
            phase -= MICROS_PER_MINUTE;
        }
        long repeatCount = IntStream.range(1, remainders.length)
                .filter(i -> remainders[i] == remainders[i - 1])
                .count();
        // Jitter in whole minutes has a frequent remainder too, but alternates between it and the round one.
        boolean alternates =
                4 * repeatCount < 3L * remainders.length && 10 * countEqual(remainders, phase) >= modeCount;
        if (step < 12 || (hasFrequentMode && !alternates)) {
            phase = mode;
        }
        long earlierPhase = findRoundTime(cluster, phase - 1, step, keysPerDay).orElse(phase);
        long jitterReach = Math.abs(jitter.center() - phase) + jitter.radius();
        return new GridPhase(
                step,
                Math.floorMod(phase, step),
                Math.floorMod(earlierPhase, step),
                Math.max(step / GridInference.TOLERANCE_DIVISOR, jitterReach));
    }

    /** Returns this schedule at {@link #earlierPhase}. */
    GridPhase moveEarlier() {
        return new GridPhase(step, earlierPhase, earlierPhase, tolerance + Math.floorMod(phase - earlierPhase, step));
    }

    /** Moves each time that is within the tolerance of a scheduled time onto it, so that jitter changes no date. */
    long[] snapKeys(long[] localKeys) {
        return Arrays.stream(localKeys)
                .map(key -> {
                    long offset = Jitter.getOffset(key, phase, step);
                    return Math.abs(offset) <= tolerance ? key - offset : key;
                })
                .toArray();
    }

    /** Returns the {@code remainders} of the rows that have no neighbor in their interval nearer to {@code center}. */
    private static long[] removeExtraRows(long[] localKeys, long[] remainders, long center) {
        return IntStream.range(0, remainders.length)
                .filter(row -> IntStream.of(row - 1, row + 1)
                        .filter(other -> other >= 0 && other < remainders.length)
                        .noneMatch(other -> localKeys[other] - remainders[other] == localKeys[row] - remainders[row]
                                && Math.abs(remainders[other] - center) < Math.abs(remainders[row] - center)))
                .mapToLong(row -> remainders[row])
                .toArray();
    }

    /** Returns the roundest time up to {@code maxTime} within the sorted {@code cluster} or shortly before it: readings are more often late than early. */
    private static OptionalLong findRoundTime(long[] cluster, long maxTime, long step, long keysPerDay) {
        long first = cluster[cluster.length / 10];
        long last = cluster[cluster.length - 1 - cluster.length / 10];
        long spread = last - first;
        long lead = spread / 2 + spread / cluster.length * 10;
        // The latest readings must stay nearer to their own time than to the next.
        long earliest = Math.max(first - lead, last + spread / 6 - step / 2);
        long target = Math.min(cluster[cluster.length / 2], maxTime);
        // A multiple of a week, for example, is round only in the epoch's arithmetic.
        LongStream wholeStep = LongStream.of(step).filter(unit -> keysPerDay % unit == 0);
        return LongStream.concat(wholeStep, listUnits(keysPerDay))
                .filter(unit -> step % unit == 0)
                .flatMap(unit ->
                        LongStream.of(Math.round((double) target / unit) * unit, Math.floorDiv(target, unit) * unit))
                .filter(time -> time >= earliest && time <= Math.min(last, maxTime))
                .findFirst();
    }

    /**
     * Returns the mean of the sorted times if all are well after {@code roundTime}, and the mean is about as round: whole half hours later, as
     * midnight is in another zone, or whole minutes later than a time that is no quarter-hour.
     */
    private static OptionalLong findRoundCenter(long[] cluster, long roundTime) {
        long unit = roundTime % (15 * MICROS_PER_MINUTE) == 0 ? MICROS_PER_HOUR / 2 : MICROS_PER_MINUTE;
        long center = roundTime + Math.round((Stats.meanOf(cluster) - (double) roundTime) / unit) * unit;
        return cluster[0] - roundTime > (center - roundTime > unit ? (center - roundTime) / 3 : unit / 4)
                        && canBeMean(center, cluster)
                ? OptionalLong.of(center)
                : OptionalLong.empty();
    }

    /** Returns whether the times are centered a minute before {@code roundTime}, as those at 23:59 in an unknown zone are. */
    private static boolean closesDay(long[] cluster, long roundTime, long step, long keysPerDay) {
        return keysPerDay > 1
                && step >= keysPerDay
                && roundTime % (15 * MICROS_PER_MINUTE) == 0
                && !canBeMean(roundTime, cluster)
                && canBeMean(roundTime - MICROS_PER_MINUTE, cluster);
    }

    private static boolean canBeMean(long time, long[] remainders) {
        Stats stats = Stats.of(remainders);
        return Math.abs(stats.mean() - (double) time)
                <= SIGNIFICANT_STANDARD_ERRORS * Math.sqrt(stats.populationVariance() / remainders.length);
    }
}
