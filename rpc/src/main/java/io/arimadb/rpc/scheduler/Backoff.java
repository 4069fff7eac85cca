package io.arimadb.rpc.scheduler;

import io.arimadb.common.ArimadbException;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** Applies a {@link RetryPolicy} to one operation. Not thread-safe. */
final class Backoff {
    private static final long MIN_DELAY_NANOS = Duration.ofMillis(5).toNanos();

    private final RetryPolicy policy;
    private final Clock clock;
    private final RandomGenerator random;
    private boolean isInOutage;
    private long outageStartNanos;

    Backoff(RetryPolicy policy, Clock clock, RandomGenerator random) {
        this.policy = policy;
        this.clock = clock;
        this.random = random;
    }

    void checkRetryable(ArimadbException failure) {
        if (!policy.isRetryable().test(failure)) {
            throw failure;
        }
    }

    /** Returns the nanoseconds until the next try, or throws if there is to be none. The first retry is immediate. */
    long recordFailure(ArimadbException failure) {
        checkRetryable(failure);
        long delayNanos = 0;
        if (isInOutage) {
            long outageNanos = clock.getNanos() - outageStartNanos;
            if (Duration.ofNanos(outageNanos).compareTo(policy.timeout()) > 0) {
                throw policy.listener().createTimeoutError(failure);
            }
            long limitNanos = Math.min(
                    Math.max(outageNanos / 2, MIN_DELAY_NANOS),
                    policy.maxDelay().toNanos());
            // The jitter spreads the retries of operations that one fault failed together.
            delayNanos = limitNanos - random.nextLong(limitNanos / 2 + 1);
        } else {
            isInOutage = true;
            outageStartNanos = clock.getNanos();
        }
        policy.listener().onFailure(failure);
        return delayNanos;
    }

    void recordProgress() {
        if (isInOutage) {
            isInOutage = false;
            policy.listener().onRecovery();
        }
    }
}
