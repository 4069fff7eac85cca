package io.arimadb.cli.load;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The median step between the distinct local times of a series near a clock change. All values are microseconds. */
final class SamplingInterval {
    /** With fewer steps, a median below {@link #MIN_UNCONFIRMED_STEP} may be jitter. */
    private static final int MIN_STEP_COUNT = 8;

    private static final long MIN_UNCONFIRMED_STEP = TimeUnit.MINUTES.toMicros(4);

    private final long[] steps;
    private final long clockShift;
    private final long medianStep;

    SamplingInterval(LongStream localTimes, long clockShift) {
        long[] times = localTimes.distinct().sorted().toArray();
        steps = IntStream.range(1, times.length)
                .mapToLong(index -> times[index] - times[index - 1])
                .sorted()
                .toArray();
        this.clockShift = clockShift;
        medianStep = steps.length == 0 ? clockShift : steps[steps.length / 2];
    }

    boolean isRegular() {
        return !isTooShort(medianStep) && holdsForMostSteps(step -> 2 * step > medianStep && !isTooLong(step));
    }

    /** Returns whether consecutive readings have the same local time when clocks go back. */
    boolean equalsClockShift() {
        return holdsForMostSteps(step -> step % clockShift == 0);
    }

    /** Merging both occurrences of an hour gives steps of at most half the interval, plus jitter. */
    boolean isTooShort(long step) {
        return 5 * step < 3 * Math.min(medianStep, clockShift)
                || (steps.length < MIN_STEP_COUNT && step < MIN_UNCONFIRMED_STEP);
    }

    /** Returns whether the interval is longer than {@code step} by more than jitter. */
    boolean exceedsStep(long step) {
        return 4 * step < 3 * medianStep;
    }

    boolean isTooLong(long step) {
        return 2 * step > 3 * medianStep;
    }

    private boolean holdsForMostSteps(LongPredicate predicate) {
        return 3 * Arrays.stream(steps).filter(predicate).count() >= 2L * steps.length;
    }
}
