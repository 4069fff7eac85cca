package io.arimadb.worker.chunk;

import io.arimadb.rpc.proto.PassId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Lets the coordinator end a worker's request early, so that idle workers with second copies can share the chunks that it
 * has not begun. See journal/preemption.md. Thread-safe.
 */
final class Preemptions {
    /** Less work is finished sooner than the coordinator could divide it. */
    private static final long MIN_REMAINING_NANOS = Duration.ofMillis(30).toNanos();

    private final Set<Progress> runningRequests = ConcurrentHashMap.newKeySet();
    private final LongSupplier nanoClock;

    Preemptions(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** One running request, which has {@code chunkCount} independent chunks. */
    final class Progress implements AutoCloseable {
        private final PassId passId;
        private final int chunkCount;
        private final long startNanos = nanoClock.getAsLong();
        private int startedCount;
        private int finishedCount;
        private boolean isPreempted;
        private boolean isStopped;

        private Progress(PassId passId, int chunkCount) {
            this.passId = passId;
            this.chunkCount = chunkCount;
        }

        /** Returns the result of one chunk's {@code action}, or empty if the request has stopped. At least one chunk always runs. */
        <T> Optional<T> callChunk(Supplier<Optional<T>> action) {
            if (!tryStartChunk()) {
                return Optional.empty();
            }
            Optional<T> result = action.get();
            synchronized (this) {
                finishedCount++;
            }
            return result;
        }

        synchronized boolean isStopped() {
            return isStopped;
        }

        private synchronized boolean tryStartChunk() {
            isStopped |= isPreempted
                    && finishedCount > 0
                    && (nanoClock.getAsLong() - startNanos) / finishedCount * (chunkCount - startedCount)
                            >= MIN_REMAINING_NANOS;
            startedCount++;
            return !isStopped;
        }

        private synchronized void preempt() {
            isPreempted = true;
        }

        @Override
        public void close() {
            runningRequests.remove(this);
        }
    }

    /** Must precede the reads of the request's histories, during which a preemption would otherwise be lost. */
    Progress startRequest(PassId passId, int chunkCount) {
        Progress progress = new Progress(passId, chunkCount);
        runningRequests.add(progress);
        return progress;
    }

    /** Has no effect on a request that starts later. */
    void preemptRequests(PassId passId) {
        runningRequests.stream()
                .filter(progress -> progress.passId.equals(passId))
                .forEach(Progress::preempt);
    }

    /** Returns {@code chunks} from the middle outward. The two ends have their second copies on different workers. */
    static <T> List<T> orderFromMiddle(List<T> chunks) {
        return IntStream.range(0, chunks.size())
                .mapToObj(i -> chunks.get(chunks.size() / 2 + (i % 2 == 0 ? i / 2 : -(i + 1) / 2)))
                .toList();
    }
}
