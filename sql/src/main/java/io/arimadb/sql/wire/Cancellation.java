package io.arimadb.sql.wire;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Cancels a session's statement by interrupting its thread. A request has an effect only between {@link #startStatement}
 * and {@link #finishStatement}, so an interrupt never reaches a rollback or a later statement.
 */
final class Cancellation {
    private static final Duration OVERDUE_INTERVAL = Duration.ofSeconds(5);

    private final Thread sessionThread = Thread.currentThread();
    private final ScheduledExecutorService timer;
    private final Runnable overdueAction;
    private long statementNumber;
    private boolean isRunning;
    private long startNanos;
    private @Nullable Future<?> timeoutTask;
    private @Nullable Future<?> overdueTask;
    private @Nullable String reason;

    /**
     * Must be called on the session's thread.
     *
     * @param overdueAction runs at intervals while a canceled statement continues, as one that is blocked on its socket does
     */
    Cancellation(ScheduledExecutorService timer, Runnable overdueAction) {
        this.overdueAction = overdueAction;
        this.timer = timer;
    }

    /** Starts or restarts the timeout, of which zero means none. A pending cancellation stays pending. */
    synchronized void startStatement(Duration timeout) {
        stopTimeout();
        isRunning = true;
        startNanos = System.nanoTime();
        long number = ++statementNumber;
        if (timeout.isPositive()) {
            timeoutTask = timer.schedule(() -> expireTimeout(number), timeout.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    /** Clears the interrupt, and returns the reason if the statement was canceled. */
    @CanIgnoreReturnValue
    synchronized Optional<String> finishStatement() {
        stopTimeout();
        isRunning = false;
        if (overdueTask != null) {
            overdueTask.cancel(false);
            overdueTask = null;
        }
        var _ = Thread.interrupted();
        Optional<String> result = Optional.ofNullable(reason);
        reason = null;
        return result;
    }

    synchronized boolean hasRunFor(Duration duration) {
        return isRunning && System.nanoTime() - startNanos >= duration.toNanos();
    }

    synchronized void cancelStatement(String cancelReason) {
        if (isRunning) {
            reason = cancelReason;
            sessionThread.interrupt();
            if (overdueTask == null) {
                overdueTask = timer.scheduleWithFixedDelay(
                        overdueAction, OVERDUE_INTERVAL.toMillis(), OVERDUE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            }
        }
    }

    private synchronized void expireTimeout(long number) {
        if (number == statementNumber) {
            cancelStatement("statement timeout");
        }
    }

    private void stopTimeout() {
        if (timeoutTask != null) {
            timeoutTask.cancel(false);
            timeoutTask = null;
        }
    }
}
