package io.arimadb.rpc.scheduler;

import io.arimadb.common.ArimadbException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.function.Predicate;

/**
 * Which failures an operation retries, and for how long. An outage lasts from a failure until the next progress.
 *
 * @param timeout the longest outage
 * @param maxDelay the limit of the delay between tries, which grows with the outage
 */
public record RetryPolicy(
        Predicate<ArimadbException> isRetryable, Duration timeout, Duration maxDelay, OutageListener listener) {
    private static final Duration DEFAULT_MAX_DELAY = Duration.ofMillis(250);
    private static final OutageListener NO_LISTENER = new OutageListener() {};

    /** Observes the outages of one operation. */
    public interface OutageListener {
        default void onFailure(ArimadbException failure) {}

        default void onRecovery() {}

        /** Returns what the operation throws at the timeout. */
        default ArimadbException createTimeoutError(ArimadbException lastFailure) {
            return lastFailure;
        }
    }

    public static RetryPolicy withBackoff(Predicate<ArimadbException> isRetryable, Duration timeout) {
        return new RetryPolicy(isRetryable, timeout, DEFAULT_MAX_DELAY, NO_LISTENER);
    }

    /** Retries at once and without a timeout, for a job that limits its own attempts. */
    public static RetryPolicy withoutBackoff(Predicate<ArimadbException> isRetryable) {
        return new RetryPolicy(isRetryable, ChronoUnit.FOREVER.getDuration(), Duration.ZERO, NO_LISTENER);
    }

    public RetryPolicy withListener(OutageListener newListener) {
        return new RetryPolicy(isRetryable, timeout, maxDelay, newListener);
    }
}
