package io.arimadb.common;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Blocking calls that report thread interruption as {@link ErrorCode#QUERY_CANCELED}. */
public final class Blocking {
    private Blocking() {}

    /** Returns the future's value, or rethrows its failure unwrapped. Interruption does not cancel the future. */
    public static <T> T await(Future<T> future) {
        try {
            return future.get();
        } catch (InterruptedException e) {
            throw toCanceled(e);
        } catch (CancellationException e) {
            throw new ArimadbException(ErrorCode.QUERY_CANCELED, "the operation was canceled", e);
        } catch (ExecutionException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            Throwables.throwIfUnchecked(cause);
            throw new ArimadbException(ErrorCode.INTERNAL_ERROR, cause.toString(), cause);
        }
    }

    /** As {@link #await}, but interruption also cancels the future. */
    public static <T> T awaitOrCancel(Future<T> future) {
        try {
            return await(future);
        } finally {
            future.cancel(true);
        }
    }

    /** Returns whether the future succeeded within {@code timeout}, or rethrows its failure as {@link #await} does. */
    public static boolean waitUntilDone(Future<?> future, Duration timeout) {
        try {
            future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
            return false;
        } catch (InterruptedException e) {
            throw toCanceled(e);
        } catch (CancellationException | ExecutionException e) {
            await(future);
        }
        return true;
    }

    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            throw toCanceled(e);
        }
    }

    public static void acquire(Semaphore semaphore, int permitCount) {
        try {
            semaphore.acquire(permitCount);
        } catch (InterruptedException e) {
            throw toCanceled(e);
        }
    }

    /** Runs {@code action} while holding one permit of {@code semaphore}. */
    public static <T> T callWithPermit(Semaphore semaphore, Supplier<T> action) {
        acquire(semaphore, 1);
        try {
            return action.get();
        } finally {
            semaphore.release();
        }
    }

    /** Lets a loop that does not block respond to cancellation. */
    public static void checkInterrupted() {
        if (Thread.currentThread().isInterrupted()) {
            throw toCanceled(new InterruptedException());
        }
    }

    /** Restores the thread's interrupt flag and returns the exception to throw. */
    public static ArimadbException toCanceled(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new ArimadbException(ErrorCode.QUERY_CANCELED, "the operation was canceled", cause);
    }
}
