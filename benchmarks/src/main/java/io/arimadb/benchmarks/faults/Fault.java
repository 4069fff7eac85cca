package io.arimadb.benchmarks.faults;

import io.arimadb.common.Blocking;
import io.arimadb.testing.ProcessNode;
import java.time.Duration;
import java.util.concurrent.Future;

/** What happens to one process during a search. */
enum Fault {
    PAUSED_WORKER,
    /** The worker runs for a tenth of the time. */
    SLOW_WORKER,
    KILLED_WORKER,
    KILLED_LEADER;

    private static final Duration TIME_SLICE = Duration.ofMillis(10);

    /** Returns once {@code node} is dead, or {@code search} is done and the node runs normally again. */
    void injectDuring(Future<?> search, ProcessNode node) {
        switch (this) {
            case KILLED_WORKER, KILLED_LEADER -> node.kill();
            case PAUSED_WORKER -> {
                node.pause();
                Blocking.await(search);
                node.resume();
            }
            case SLOW_WORKER -> throttleNode(search, node);
        }
    }

    private static void throttleNode(Future<?> search, ProcessNode node) {
        Duration runningTime = TIME_SLICE;
        node.pause();
        while (!search.isDone()) {
            Blocking.sleep(runningTime.multipliedBy(9));
            node.resume();
            long resumedNanos = System.nanoTime();
            Blocking.sleep(TIME_SLICE);
            node.pause();
            runningTime = Duration.ofNanos(System.nanoTime() - resumedNanos);
        }
        node.resume();
    }
}
