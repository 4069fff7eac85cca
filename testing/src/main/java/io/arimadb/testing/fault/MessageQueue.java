package io.arimadb.testing.fault;

import com.google.common.util.concurrent.MoreExecutors;
import io.arimadb.common.Blocking;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** One direction of one call. Its actions run in order, on a thread that may block. */
final class MessageQueue {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final Executor executor = MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);
    private final String sender;
    private final String receiver;
    private final Supplier<NetworkFault> fault;
    private boolean isClosed;

    MessageQueue(String sender, String receiver, Supplier<NetworkFault> fault) {
        this.sender = sender;
        this.receiver = receiver;
        this.fault = fault;
    }

    /** Runs {@code delivery} when the fault allows it, or runs {@code lossAction} and drops all later messages. */
    void sendMessage(Runnable delivery, Runnable lossAction) {
        executor.execute(() -> {
            if (!isClosed) {
                isClosed = !waitForDelivery();
                (isClosed ? lossAction : delivery).run();
            }
        });
    }

    /** Delays the later messages until {@code release} is done. */
    void holdUntil(Future<?> release) {
        executor.execute(() -> Blocking.await(release));
    }

    boolean shouldDuplicate() {
        return ThreadLocalRandom.current().nextDouble() < fault.get().duplicateProbability();
    }

    /** Returns false if the message is lost. */
    boolean waitForDelivery() {
        long delayMillis = (long) (fault.get().maxDelayMillis()
                * Math.pow(ThreadLocalRandom.current().nextDouble(), 30));
        if (delayMillis > 0) {
            Blocking.sleep(Duration.ofMillis(delayMillis));
        }
        for (NetworkFault current = fault.get(); current.blocked().test(sender, receiver); current = fault.get()) {
            if (current.failsCalls()) {
                return false;
            }
            Blocking.sleep(POLL_INTERVAL);
        }
        return true;
    }
}
