package io.arimadb.coordinator.table;

import com.google.common.base.Stopwatch;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import java.time.Duration;
import java.util.function.Supplier;

/** Repeats a call across a short outage, such as a worker's restart or its reconnection to a restarted coordinator. */
final class Retries {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration DELAY = Duration.ofMillis(200);

    private Retries() {}

    /** Retries {@code call} while it throws {@code UNAVAILABLE}, and rethrows that after the timeout. */
    static <T> T retryWhileUnavailable(Supplier<T> call) {
        Stopwatch outage = Stopwatch.createUnstarted();
        while (true) {
            try {
                return call.get();
            } catch (ArimadbException e) {
                if (e.getCode() != ErrorCode.UNAVAILABLE || outage.elapsed().compareTo(TIMEOUT) > 0) {
                    throw e;
                }
                if (!outage.isRunning()) {
                    outage.start();
                }
                Blocking.sleep(DELAY);
            }
        }
    }
}
