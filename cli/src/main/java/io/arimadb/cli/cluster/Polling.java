package io.arimadb.cli.cluster;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for the state of another process. */
final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(40);

    private Polling() {}

    /** Returns whether {@code condition} became true in time. Interruption is deferred, so cleanup always finishes. */
    static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (!condition.getAsBoolean()) {
            if (stopwatch.elapsed().compareTo(timeout) > 0) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(INTERVAL);
        }
        return true;
    }
}
