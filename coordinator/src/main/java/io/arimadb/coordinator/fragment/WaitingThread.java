package io.arimadb.coordinator.fragment;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Runs actions for a job's events on the thread that waits for the job. A canceled job does not wait for its running event, so
 * whatever that event did itself could take effect after the statement has ended.
 */
final class WaitingThread {
    private final BlockingQueue<Runnable> actions = new LinkedBlockingQueue<>();
    private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

    /** Returns once {@link #awaitJob} has run {@code action}. Throws the action's failure, or the cancellation that has prevented it. */
    void runAction(Runnable action) {
        Blocking.await(CompletableFuture.anyOf(CompletableFuture.runAsync(action, actions::add), cancellation));
    }

    /** Runs actions until {@code job} ends. An interruption cancels the job, and no action runs afterwards. */
    void awaitJob(ListenableFuture<?> job) {
        job.addListener(() -> actions.add(() -> {}), MoreExecutors.directExecutor());
        try {
            do {
                actions.take().run();
            } while (!job.isDone() || Thread.currentThread().isInterrupted());
        } catch (InterruptedException e) {
            ArimadbException canceled = Blocking.toCanceled(e);
            job.cancel(true);
            cancellation.completeExceptionally(canceled);
            throw canceled;
        }
        Blocking.await(job);
    }
}
