package io.arimadb.rpc;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TaskGroup;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Sends an idempotent request to further candidates when the earlier ones fail or are late. */
public final class HedgedCall {
    private HedgedCall() {}

    /**
     * Returns the first successful result and interrupts the other attempts. The next candidate starts when an attempt
     * fails with a retryable error, or after {@code hedgeDelay} without a result.
     *
     * @param attempt a blocking call with its own deadline
     * @throws ArimadbException the first failure that is not retryable, or the last one if all candidates fail
     */
    public static <C, T> T call(List<C> candidates, Duration hedgeDelay, Function<C, T> attempt) {
        ArimadbException failure = null;
        Iterator<C> remaining = candidates.iterator();
        try (TaskGroup<T> attempts = new TaskGroup<>()) {
            while (remaining.hasNext() || attempts.getPendingCount() > 0) {
                if (remaining.hasNext()) {
                    C candidate = remaining.next();
                    attempts.start(() -> attempt.apply(candidate));
                }
                Future<T> finished = remaining.hasNext() ? attempts.pollFinished(hedgeDelay) : attempts.takeFinished();
                if (finished == null) {
                    continue;
                }
                if (finished.state() == Future.State.SUCCESS) {
                    return finished.resultNow();
                }
                failure = RpcCalls.toException(finished.exceptionNow());
                if (!failure.isRetryable()) {
                    throw failure;
                }
            }
        }
        throw failure != null ? failure : new ArimadbException(ErrorCode.UNAVAILABLE, "no node can serve the request");
    }
}
