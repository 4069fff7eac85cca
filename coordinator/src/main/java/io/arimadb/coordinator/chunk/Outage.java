package io.arimadb.coordinator.chunk;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Tracks for how long one operation has failed without progress: shows the cause, and gives up after a timeout. */
public final class Outage {
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(250);

    private final Duration timeout;
    private final Consumer<String> phaseListener;
    private final Runnable recoveryListener;
    private final Stopwatch stopwatch = Stopwatch.createUnstarted();

    Outage(Duration timeout, Consumer<String> phaseListener, Runnable recoveryListener) {
        this.timeout = timeout;
        this.phaseListener = phaseListener;
        this.recoveryListener = recoveryListener;
    }

    /** Repeats {@code operation} until it succeeds, fails in a way that is not retryable, or the timeout expires. */
    public <T> T retry(Supplier<T> operation) {
        while (true) {
            try {
                T result = operation.get();
                recordProgress();
                return result;
            } catch (ArimadbException e) {
                Blocking.sleep(recordFailure(e));
            }
        }
    }

    /** Returns the delay before the next try, which grows with the outage, or throws if there is to be none. */
    Duration recordFailure(ArimadbException failure) {
        if (!failure.isRetryable()) {
            throw failure;
        }
        if (!stopwatch.isRunning()) {
            stopwatch.start();
        }
        if (stopwatch.elapsed().compareTo(timeout) > 0) {
            throw new ArimadbException(
                    failure.getCode(),
                    "timed out after waiting %s s for workers: %s".formatted(timeout.toSeconds(), failure.getMessage()),
                    failure);
        }
        phaseListener.accept("waiting for workers: " + failure.getMessage());
        return Comparators.min(stopwatch.elapsed().dividedBy(4), MAX_RETRY_DELAY);
    }

    void recordProgress() {
        if (stopwatch.isRunning()) {
            stopwatch.reset();
            recoveryListener.run();
        }
    }
}
