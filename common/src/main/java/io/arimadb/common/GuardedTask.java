package io.arimadb.common;

import com.google.common.util.concurrent.RateLimiter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Background work that is repeated, and that therefore logs its failures instead of throwing them. An uncaught failure
 * ends a thread, and a scheduled executor cancels a periodic task after one without any report. Errors are caught too:
 * the JVM raises {@link InternalError} for SIGBUS, and {@link OutOfMemoryError} when it cannot start a thread.
 */
public final class GuardedTask implements Runnable {
    private static final Logger LOGGER = LoggerFactory.getLogger(GuardedTask.class);
    private static final double LOG_RECORDS_PER_SECOND = 0.1;

    private final String name;
    private final Action action;
    private final RateLimiter logLimiter = RateLimiter.create(LOG_RECORDS_PER_SECOND);

    /** One repetition of the work. */
    @FunctionalInterface
    public interface Action {
        void run() throws Exception;
    }

    public GuardedTask(String name, Action action) {
        this.name = name;
        this.action = action;
    }

    @Override
    public void run() {
        var _ = tryRun();
    }

    /** Returns whether the action succeeded. An interruption is not logged, and leaves the interrupt flag set. */
    public boolean tryRun() {
        try {
            action.run();
            return true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (Throwable e) {
            if (!Thread.currentThread().isInterrupted() && logLimiter.tryAcquire()) {
                logFailure(e);
            }
        }
        return false;
    }

    private void logFailure(Throwable failure) {
        if (failure instanceof ArimadbException expected
                && expected.getCode().getCategory() != ErrorCode.Category.INTERNAL) {
            LOGGER.info("Task {} did not finish, and will run again: {}", name, expected.getMessage());
        } else {
            LOGGER.error("Task {} failed, and will run again", name, failure);
        }
    }
}
