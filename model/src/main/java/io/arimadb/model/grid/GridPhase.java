package io.arimadb.model.grid;

import static io.arimadb.model.grid.KeySample.countEqual;
import static io.arimadb.model.grid.KeySample.findMode;

import com.google.common.math.Stats;
import io.arimadb.model.readings.TimeGrid;
import java.util.Arrays;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Where in an interval the readings are scheduled.
 *
 * @param phase the remainder of a scheduled time modulo {@code step}
 * @param earlierPhase the next best phase before {@code phase}, for times that jitter past the end of their day; {@code phase} if there is none
 * @param fallbackPhase a phase on the other date if the roundest time is midnight: that time if it follows {@code phase}, otherwise the best before it
 * @param tolerance the distance from a scheduled time that jitter explains
 */
record GridPhase(long step, long phase, long earlierPhase, long fallbackPhase, long tolerance) {
    private static final long MICROS_PER_MINUTE = 60_000_000;
    static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    private static final long HALF_HOUR = MICROS_PER_HOUR / 2;
    private static final long QUARTER_HOUR = MICROS_PER_HOUR / 4;

    /** The units to which jittering intervals and times are rounded, in microseconds and in plain keys. */
    private static final long[] MICROSECOND_UNITS = {
        TimeGrid.MICROS_PER_DAY,
        MICROS_PER_HOUR,
        QUARTER_HOUR,
        5 * MICROS_PER_MINUTE,
        MICROS_PER_MINUTE,
        10_000_000,
        1_000_000,
        50_000,
        1000
    };

    private static final long[] INTEGER_UNITS = {86_400_000, 3_600_000, 86_400, 60_000, 3600, 1000, 60, 10};

    private static final double SIGNIFICANT_STANDARD_ERRORS = 3.5;

    private static final double HALF_HOUR_COST = 3;
    private static final double QUARTER_HOUR_COST = 5;

    /** The cost of a time that is neither the mean nor the start of the rows, as when a few are early and most are late. */
    private static final double MAX_COST = 8;

    /** More rows add no evidence, since a schedule's least delay and mean jitter are only about 0. */
    private static final int MAX_ROW_COUNT = 80;

    /** Midnight on the keys' own clock does not depend on an inferred zone, so its least delay may be a tenth of the delays' range. */
    private static final int MAX_MIDNIGHT_ROW_COUNT = 26;

    /** Returns the units for rounding, the largest first. */
    static LongStream listUnits(long keysPerDay) {
        return Arrays.stream(keysPerDay > 1 ? MICROSECOND_UNITS : INTEGER_UNITS);
    }

    /** Finds the most frequent remainder of the ascending {@code localKeys} on {@code clock} or, if they jitter, the roundest. */
    static GridPhase find(long[] localKeys, long step, TimeGrid clock) {
        long keysPerDay = clock.keysPerDay();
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
        long roundTime =
                findRoundTime(cluster, Long.MAX_VALUE, step, keysPerDay).orElse(cluster[cluster.length / 2]);
        long phase = roundTime;
        if (keysPerDay > 1) {
            boolean isMidnight = clock.zoneId().isEmpty() && phase % keysPerDay == 0;
            phase = phase % QUARTER_HOUR == 0
                    ? chooseQuarterHour(cluster, phase, isMidnight ? MAX_MIDNIGHT_ROW_COUNT : MAX_ROW_COUNT)
                    : chooseMinute(cluster, phase);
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
        long fallbackPhase = roundTime > phase
                ? roundTime
                : findRoundTime(cluster, roundTime - 1, step, keysPerDay).orElse(earlierPhase);
        long jitterReach = Math.abs(jitter.center() - phase) + jitter.radius();
        return new GridPhase(
                step,
                Math.floorMod(phase, step),
                Math.floorMod(earlierPhase, step),
                Math.floorMod(fallbackPhase, step),
                Math.max(step / GridInference.TOLERANCE_DIVISOR, jitterReach));
    }

    /** Returns the whole hour before a quarter-hour {@link #phase} if the times may be delays from it; otherwise {@code phase}. */
    long findRoundestPhase() {
        return phase % QUARTER_HOUR == 0 && earlierPhase == phase - phase % MICROS_PER_HOUR ? earlierPhase : phase;
    }

    /** Returns the schedules to try if this one puts a row on a weekend: at other phases, and for days with delays of up to six hours. */
    Stream<GridPhase> listAlternatives(long keysPerDay) {
        Stream<GridPhase> movedPhases = LongStream.of(earlierPhase, fallbackPhase)
                .distinct()
                .mapToObj(time -> new GridPhase(
                        step, time, time, time, tolerance + Math.abs(Jitter.getOffset(time, phase, step))));
        return step == keysPerDay
                ? Stream.concat(movedPhases, Stream.of(new GridPhase(step, phase, phase, phase, step / 4)))
                : movedPhases;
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
     * Returns the likeliest scheduled time of the sorted {@code cluster}: {@code roundTime}, or a half hour or quarter-hour from it that is the
     * cluster's mean or start, as midnight is in another zone.
     */
    private static long chooseQuarterHour(long[] cluster, long roundTime, int maxRowCount) {
        if (canBeMean(roundTime, cluster)) {
            return roundTime;
        }
        long[] offsets = Arrays.stream(cluster).map(time -> time - roundTime).toArray();
        int rowCount = Math.min(cluster.length, maxRowCount);
        // Some quarter-hour is near the mean of any wide jitter, so it replaces only a time that precedes all rows.
        LongStream units = offsets[0] > 0 ? LongStream.of(HALF_HOUR, QUARTER_HOUR) : LongStream.of(HALF_HOUR);
        LongStream shifts = units.flatMap(unit -> {
            long mean = roundMean(offsets, 0, unit);
            long start = Math.floorDiv(offsets[0], unit) * unit;
            return LongStream.of(
                    0, canBeMean(mean, offsets) ? mean : 0, start > 0 || startsAt(start, offsets) ? start : 0);
        });
        return roundTime
                + shifts.boxed()
                        .min(Comparator.comparingDouble(
                                shift -> computeCost(offsets, shift, rowCount) + getPriorCost(shift)))
                        .orElseThrow();
    }

    /** Returns the log-likelihood that a time {@code shift} from the roundest must gain to replace it. */
    private static double getPriorCost(long shift) {
        if (shift == 0) {
            return 0;
        }
        return shift % HALF_HOUR == 0 ? HALF_HOUR_COST : QUARTER_HOUR_COST;
    }

    /**
     * Returns the log-likelihood that {@code rowCount} rows of the sorted {@code cluster} lose if they are scheduled at {@code time}. They either
     * jitter around it, so that their mean is normal, or follow it, so that their least delay is exponential.
     */
    private static double computeCost(long[] cluster, long time, int rowCount) {
        Stats stats = Stats.of(cluster);
        double meanOffset = stats.mean() - (double) time;
        double jitterCost = meanOffset * meanOffset / (2 * stats.populationVariance() + 1);
        double delayCost = time > cluster[0]
                ? Double.POSITIVE_INFINITY
                : (cluster[0] - time) / (2 * (stats.mean() - stats.min()) + 1);
        return Math.min(MAX_COST, rowCount * Math.min(jitterCost, delayCost));
    }

    /** Returns the mean of the sorted {@code cluster} if it is whole minutes after {@code roundTime} and no time is near that; otherwise {@code roundTime}. */
    private static long chooseMinute(long[] cluster, long roundTime) {
        long delay = roundMean(cluster, roundTime, MICROS_PER_MINUTE) - roundTime;
        return cluster[0] - roundTime > (delay > MICROS_PER_MINUTE ? delay / 3 : MICROS_PER_MINUTE / 4)
                        && canBeMean(roundTime + delay, cluster)
                ? roundTime + delay
                : roundTime;
    }

    private static long roundMean(long[] cluster, long origin, long unit) {
        return origin + Math.round((Stats.meanOf(cluster) - (double) origin) / unit) * unit;
    }

    /** Returns whether the times are centered a minute before {@code roundTime}, as those at 23:59 in an unknown zone are. */
    private static boolean closesDay(long[] cluster, long roundTime, long step, long keysPerDay) {
        return keysPerDay > 1
                && step >= keysPerDay
                && roundTime % QUARTER_HOUR == 0
                && !canBeMean(roundTime, cluster)
                && canBeMean(roundTime - MICROS_PER_MINUTE, cluster);
    }

    /** Returns whether the sorted {@code cluster} has an edge at {@code time}, rather than a tail that ends near it by chance. */
    private static boolean startsAt(long time, long[] cluster) {
        double range = 2 * (Stats.meanOf(cluster) - (double) time);
        return cluster[0] - time <= HALF_HOUR_COST * range / Math.min(cluster.length, MAX_ROW_COUNT)
                && cluster[cluster.length / 10] - time <= range / 5;
    }

    private static boolean canBeMean(long time, long[] remainders) {
        Stats stats = Stats.of(remainders);
        return Math.abs(stats.mean() - (double) time)
                <= SIGNIFICANT_STANDARD_ERRORS * Math.sqrt(stats.populationVariance() / remainders.length);
    }
}
