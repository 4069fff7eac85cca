package io.arimadb.common;

import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap that users' work may hold in one process. Work reserves bytes before it allocates them, and is split, queued
 * or refused if they do not fit. Thread-safe.
 *
 * <p>A user's <em>share</em> is two thirds of what the other users have left. So no number of users exhausts the budget,
 * and a user who holds nothing always finds room for small work (journal/memory-budget.md).
 *
 * <p>No work waits for a cache: a waiting reservation evicts what it lacks from the {@linkplain #openCacheReservation
 * caches}.
 *
 * <p>A {@linkplain #openStepReservation step} does not starve: the steps that overtake a waiting one together leave room for it.
 *
 * <p>A {@code user} is a key that {@code equals} compares and errors print. For a database user it is the identity, since
 * a name can be reused. The process's own work has string keys, which therefore equal no database user.
 */
public final class MemoryBudget {
    /** The heap of a process is this many times its budget. */
    public static final int HEAP_DIVISOR = 2;

    private static final long MIB = 1 << 20;

    /** Running work usually releases its memory within this time, which spares the caches. */
    private static final long EVICTION_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

    private final long capacityBytes;
    private final Lock lock = new ReentrantLock();
    private final Map<Object, Long> bytesByUser = new ConcurrentHashMap<>();
    private final AtomicLong reservedBytes = new AtomicLong();
    /** In order of arrival. It is changed under the lock. */
    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();

    /** The caches that hold bytes. It is used under the lock. */
    private final Map<Reservation, LongConsumer> evictorsByCache = new LinkedHashMap<>();

    /** The steps that hold bytes. It is used under the lock. */
    private final Set<Reservation> runningSteps = new HashSet<>();

    private final AtomicLong lastStepNumber = new AtomicLong();

    public MemoryBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns a budget of half the heap, with metrics. The rest is for the catalog, caches and garbage. */
    public static MemoryBudget createForProcess() {
        MemoryBudget budget = new MemoryBudget(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
        Metrics.gauge("arimadb.memory.budget.bytes", budget, measured -> measured.capacityBytes);
        Metrics.gauge("arimadb.memory.reserved.bytes", budget, MemoryBudget::getReservedBytes);
        Metrics.gauge("arimadb.memory.waiting", budget, MemoryBudget::getWaitingCount);
        LiveHeapMetrics.registerMetrics(budget);
        return budget;
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }

    public long getUserBytes(Object user) {
        return bytesByUser.getOrDefault(user, 0L);
    }

    /** Returns the most that {@code user} can hold now. */
    public long getShareBytes(Object user) {
        return Math.max(0, capacityBytes - reservedBytes.get() + getUserBytes(user)) / 3 * 2;
    }

    public int getWaitingCount() {
        return waiters.size();
    }

    /** Returns whether idle work should return its memory promptly, because other work may be short of it. {@code ownBytes} count as free. */
    public boolean isUnderPressure(long ownBytes) {
        return reservedBytes.get() - ownBytes > capacityBytes / 4 || !waiters.isEmpty();
    }

    /** Returns the most that one user can hold, which is when no other holds anything. Larger work must be split. */
    public long getMaxShareBytes() {
        return capacityBytes / 3 * 2;
    }

    /** Returns a reservation of no bytes. {@code purpose} is a constant noun phrase for errors and metrics. */
    public Reservation openReservation(Object user, String purpose) {
        return new Reservation(user, purpose, null, 0);
    }

    /**
     * As {@link #openReservation}, for values that can be computed again.
     *
     * @param evictor shrinks the reservation by at least the given bytes, or to 0. A thread that waits for memory calls it
     */
    public Reservation openCacheReservation(Object user, String purpose, LongConsumer evictor) {
        return new Reservation(user, purpose, evictor, 0);
    }

    /** As {@link #openReservation}, for work that never waits for this budget while it holds bytes, even through a peer. */
    public Reservation openStepReservation(Object user, String purpose) {
        return new Reservation(user, purpose, null, lastStepNumber.incrementAndGet());
    }

    /** Opens a reservation and calls {@link Reservation#resize}. */
    public Reservation reserveBytes(Object user, String purpose, long byteCount, Duration timeout) {
        Reservation reservation = openReservation(user, purpose);
        reservation.resize(byteCount, timeout);
        return reservation;
    }

    /**
     * As {@link #reserveBytes}, for a {@linkplain #openStepReservation step} that cannot be split and must run even on a small heap. One of over half
     * the budget waits for that half, which no other such step can have, and is then charged in full.
     */
    public Reservation reserveStep(Object user, String purpose, long byteCount, Duration timeout) {
        checkStepFitsHeap(purpose, byteCount);
        Reservation reservation = openStepReservation(user, purpose);
        reservation.resize(Math.min(byteCount, capacityBytes / 2), timeout);
        reservation.forceResize(byteCount);
        return reservation;
    }

    /** Throws {@code LIMIT_EXCEEDED} if {@code byteCount} exceeds three quarters of the heap that this budget is for. */
    public void checkStepFitsHeap(String purpose, long byteCount) {
        long maxBytes = HEAP_DIVISOR * capacityBytes / 4 * 3;
        if (byteCount > maxBytes) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "%s needs %d MiB, over the limit of %d MiB for one step, which is three quarters of a worker's heap; give the workers a larger heap"
                            .formatted(purpose, Math.ceilDiv(byteCount, MIB), maxBytes / MIB));
        }
    }

    /** Returns the size of a step that has room while half of the budget is held by others. */
    public long getMaxStepBytes() {
        return getMaxShareBytes() / 2;
    }

    /**
     * Counts bytes that cannot wait, such as a message that has already arrived, even beyond the share. Other work then
     * waits for their release.
     */
    public Reservation chargeBytes(Object user, String purpose, long byteCount) {
        Reservation reservation = openReservation(user, purpose);
        reservation.forceResize(byteCount);
        return reservation;
    }

    /** A thread in {@link Reservation#resize}. The releasing thread grants its bytes, so no waiter wakes in vain. */
    private final class Waiter {
        private final Reservation reservation;
        private final long requestedBytes;
        private final long timeoutNanos;
        private final LongSupplier progressNanos;
        private final Condition granted = lock.newCondition();
        private long startNanos = System.nanoTime();
        private boolean isGranted;

        Waiter(Reservation reservation, long requestedBytes, Duration timeout, LongSupplier progressNanos) {
            this.progressNanos = progressNanos;
            this.reservation = reservation;
            this.requestedBytes = requestedBytes;
            timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
        }

        /** Returns false after the timeout. An interruption that follows the grant only sets the thread's flag. */
        boolean waitForGrant() {
            waiters.add(this);
            try {
                do {
                    var _ = granted.awaitNanos(Math.min(getRemainingNanos(), EVICTION_INTERVAL_NANOS));
                    // An earlier step may have stopped waiting, which releases nothing.
                    isGranted = isGranted || reservation.resizeInTurn(requestedBytes);
                    evictCaches();
                } while (!isGranted && getRemainingNanos() > 0);
            } catch (InterruptedException e) {
                ArimadbException cancellation = Blocking.toCanceled(e);
                if (!isGranted) {
                    throw cancellation;
                }
            } finally {
                waiters.remove(this);
            }
            return isGranted;
        }

        void observeRelease(Reservation other, long releasedBytes) {
            if (!isGranted && reservation.resizeInTurn(requestedBytes)) {
                isGranted = true;
                granted.signal();
            } else if (other.user.equals(reservation.user)
                    && other.purpose.equals(reservation.purpose)
                    && releasedBytes >= requestedBytes / 4) {
                startNanos = System.nanoTime();
            }
        }

        private long getRemainingNanos() {
            long lastProgressNanos = progressNanos.getAsLong();
            long nowNanos = System.nanoTime();
            return timeoutNanos - Math.min(nowNanos - startNanos, nowNanos - lastProgressNanos);
        }

        /** Evicts from the largest cache first, unless all caches together hold less than this waiter lacks. */
        private void evictCaches() {
            List<Reservation> caches = evictorsByCache.keySet().stream()
                    .sorted(Comparator.comparingLong(Reservation::getByteCount).reversed())
                    .toList();
            if (getMissingBytes()
                    > caches.stream().mapToLong(Reservation::getByteCount).sum()) {
                return;
            }
            for (Reservation cache : caches) {
                long missingBytes = getMissingBytes();
                LongConsumer evictor = evictorsByCache.get(cache);
                if (!isGranted && evictor != null) {
                    // A cache takes its own lock before the budget's.
                    lock.unlock();
                    try {
                        evictor.accept(missingBytes);
                    } finally {
                        lock.lock();
                    }
                }
            }
        }

        /**
         * Returns whether this waiter would have to wait for later steps if {@code laterStep} took {@code byteCount}. It is false
         * while the end of all steps would not suffice.
         */
        boolean isDelayedBy(Reservation laterStep, long byteCount) {
            if (isGranted || reservation.stepNumber == 0 || reservation.stepNumber >= laterStep.stepNumber) {
                return false;
            }
            long slackBytes = evictorsByCache.keySet().stream()
                            .mapToLong(Reservation::getByteCount)
                            .sum()
                    - getMissingBytes();
            long laterBytes = weighBytes(laterStep, byteCount);
            for (Reservation step : runningSteps) {
                slackBytes += weighBytes(step, step.heldBytes);
                laterBytes += step.stepNumber > reservation.stepNumber ? weighBytes(step, step.heldBytes) : 0;
            }
            return slackBytes >= 0 && laterBytes > slackBytes;
        }

        /** Returns what {@code byteCount} of {@code other} adds to {@link #getMissingBytes}. */
        private long weighBytes(Reservation other, long byteCount) {
            return other.user.equals(reservation.user) ? byteCount / 2 * 3 : byteCount;
        }

        /** Returns how many bytes other users must release before the request fits the share. */
        private long getMissingBytes() {
            long userBytes = getUserBytes(reservation.user);
            long requiredShareBytes = userBytes + requestedBytes - reservation.heldBytes;
            return Math.ceilDiv(requiredShareBytes, 2) * 3 - (capacityBytes - reservedBytes.get() + userBytes);
        }
    }

    /** Bytes that one user holds for one purpose. Shrinking always succeeds, and it can grow again after closing. */
    public final class Reservation implements AutoCloseable {
        private final Object user;
        private final String purpose;
        private final @Nullable LongConsumer evictor;

        /** Orders the steps by arrival, and is 0 for other work. */
        private final long stepNumber;

        private volatile long heldBytes;

        private Reservation(Object user, String purpose, @Nullable LongConsumer evictor, long stepNumber) {
            this.stepNumber = stepNumber;
            this.evictor = evictor;
            this.user = user;
            this.purpose = purpose;
        }

        public long getByteCount() {
            return heldBytes;
        }

        /**
         * Waits until {@code byteCount} fits the user's share. Interruption cancels the wait. The timeout restarts whenever
         * the user finishes work of the same purpose and a similar size, so a queue that advances refuses nothing.
         *
         * @throws ArimadbException {@code OUT_OF_MEMORY} after {@code timeout}, or {@code LIMIT_EXCEEDED} at once if it
         *     can never fit; the reservation is then unchanged
         */
        public void resize(long byteCount, Duration timeout) {
            long startNanos = System.nanoTime();
            resize(byteCount, timeout, () -> startNanos);
        }

        /**
         * As {@link #resize(long, Duration)}, but {@code timeout} also restarts at {@code progressNanos}, the {@link
         * System#nanoTime} of the last progress of the work that this reservation waits for. That supplier must not block.
         */
        public void resize(long byteCount, Duration timeout, LongSupplier progressNanos) {
            lock.lock();
            try {
                if (!resizeInTurn(byteCount)
                        && (byteCount > getMaxShareBytes()
                                || !new Waiter(this, byteCount, timeout, progressNanos).waitForGrant())) {
                    throw createRefusal(byteCount);
                }
            } finally {
                lock.unlock();
            }
        }

        /** As {@link #resize}, but returns false instead of waiting, so that the caller can first release what it holds. */
        public boolean tryResizeInShare(long byteCount) {
            lock.lock();
            try {
                return resizeInTurn(byteCount);
            } finally {
                lock.unlock();
            }
        }

        /** As {@link #tryResizeInShare}, but evicts what it lacks from the caches. */
        public boolean tryResizeByEviction(long byteCount) {
            lock.lock();
            try {
                return resizeInTurn(byteCount)
                        || new Waiter(this, byteCount, Duration.ZERO, System::nanoTime).waitForGrant();
            } finally {
                lock.unlock();
            }
        }

        /** Returns false instead of waiting. It fills only half of the share, which leaves the rest to {@link #resize}. */
        public boolean tryResize(long byteCount) {
            return tryResizeWithin(byteCount, () -> getShareBytes(user) / 2);
        }

        /**
         * As {@link #tryResize}, for bytes that only add speed, such as a larger buffer. They never take the last third of
         * the budget, however many users ask for them.
         */
        public boolean tryResizeOptional(long byteCount) {
            return tryResizeWithin(
                    byteCount,
                    () -> Math.min(
                            getShareBytes(user) / 2, capacityBytes / 3 * 2 - reservedBytes.get() + getUserBytes(user)));
        }

        /** Resizes even beyond the share; see {@link #chargeBytes}. */
        public void forceResize(long byteCount) {
            var _ = tryResizeWithin(byteCount, () -> Long.MAX_VALUE);
        }

        /** Releases what exceeds {@code maxByteCount}. */
        public void shrinkTo(long maxByteCount) {
            if (heldBytes > maxByteCount) {
                resize(maxByteCount, Duration.ZERO);
            }
        }

        @Override
        public void close() {
            shrinkTo(0);
        }

        private boolean tryResizeWithin(long byteCount, LongSupplier maxUserBytes) {
            lock.lock();
            try {
                return resizeWithin(byteCount, maxUserBytes.getAsLong());
            } finally {
                lock.unlock();
            }
        }

        private boolean resizeInTurn(long byteCount) {
            long shareBytes = getShareBytes(user);
            boolean startsStep =
                    stepNumber > 0 && heldBytes == 0 && byteCount > 0 && byteCount <= shareBytes - getUserBytes(user);
            return !(startsStep && waiters.stream().anyMatch(waiter -> waiter.isDelayedBy(this, byteCount)))
                    && resizeWithin(byteCount, shareBytes);
        }

        private boolean resizeWithin(long byteCount, long maxUserBytes) {
            long addedBytes = byteCount - heldBytes;
            if (addedBytes > 0 && addedBytes > maxUserBytes - getUserBytes(user)) {
                return false;
            }
            heldBytes = byteCount;
            reservedBytes.addAndGet(addedBytes);
            bytesByUser.put(user, getUserBytes(user) + addedBytes);
            bytesByUser.remove(user, 0L);
            if (evictor != null) {
                evictorsByCache.compute(this, (_, _) -> byteCount > 0 ? evictor : null);
            }
            if (stepNumber > 0) {
                var _ = byteCount > 0 ? runningSteps.add(this) : runningSteps.remove(this);
            }
            if (addedBytes < 0) {
                waiters.forEach(waiter -> waiter.observeRelease(this, -addedBytes));
            }
            return true;
        }

        private ArimadbException createRefusal(long byteCount) {
            Metrics.counter("arimadb.memory.refusals", "purpose", purpose).increment();
            boolean canFit = byteCount <= getMaxShareBytes();
            return new ArimadbException(
                    canFit ? ErrorCode.OUT_OF_MEMORY : ErrorCode.LIMIT_EXCEEDED,
                    "%s needs %d MiB, but user \"%s\" holds %d MiB and is limited to %d MiB of the memory budget of %d MiB; %s"
                            .formatted(
                                    purpose,
                                    Math.ceilDiv(byteCount, MIB),
                                    user,
                                    getUserBytes(user) / MIB,
                                    getShareBytes(user) / MIB,
                                    capacityBytes / MIB,
                                    canFit
                                            ? "end open transactions and cursors, or retry later"
                                            : "split it, or give the process a larger heap"));
        }
    }
}
