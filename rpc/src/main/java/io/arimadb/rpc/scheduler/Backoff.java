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
    private boolean isStalled;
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

    Duration getTimeout() {
        return policy.timeout();
    }

    /** Reports that no attempt has failed or advanced for {@code stall}, or throws if that exceeds the timeout. */
    void recordStall(ArimadbException cause, Duration stall) {
        if (stall.compareTo(policy.timeout()) > 0) {
            throw policy.listener().createTimeoutError(cause);
        }
        isStalled = true;
        policy.listener().onFailure(cause);
    }

    /** Ends a stall but no outage, or attempts that compute and then fail would be retried without end. */
    void recordActivity() {
        if (isStalled && !isInOutage) {
            policy.listener().onRecovery();
        }
        isStalled = false;
    }

    void recordProgress() {
        if (isInOutage || isStalled) {
            isInOutage = false;
            isStalled = false;
            policy.listener().onRecovery();
        }
    }
}
