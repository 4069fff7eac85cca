package io.arimadb.coordinator.layout;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.MemoryBudget.Reservation;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.layout.SeriesLedger.Account;
import io.arimadb.coordinator.layout.SeriesLedger.Demand;
import io.arimadb.coordinator.layout.SeriesLedger.Statistic;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.summary.SeriesSummary;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one open series takes of the coordinator's memory budget (journal/fit-memory.md). Thread-safe.
 *
 * <p><i>Held</i> memory, the chunks' records and the statistics, is reserved until the series is closed. <i>Transient</i>
 * memory is reserved for one step, which waits for no other memory and for no other thread's statistic. A series never waits
 * for what other series hold: if the {@link SeriesLedger} refuses it, the call fails, and the series must be closed and
 * admitted again with its {@link #findUnmetDemand}.
 */
final class SeriesMemory implements AutoCloseable {
    private static final long MIB = 1 << 20;

    /** A chunk's entry in the registry, its description and its elements in a sequence. */
    private static final long HELD_BYTES_PER_CHUNK = 3072;

    /** Smaller steps must not queue behind large ones, so they are charged without waiting. */
    private static final long MIN_QUEUED_BYTES = MIB;

    /** The part of {@link #smallStepPeak} that stays reserved between steps. */
    private static final long MAX_IDLE_PEAK_BYTES = 16 << 10;

    /** The admitted series end by timeouts of their own, so this is a safeguard. */
    private static final Duration ADMISSION_TIMEOUT = Duration.ofHours(1);

    /** A fit's thread has helpers that explore nested orders, which are smaller on average. */
    private static final int THREAD_FACTOR = 2;

    private static final Duration ADMISSION_POLL_INTERVAL = Duration.ofMillis(20);
    private static final ScopedValue<Boolean> IN_STEP = ScopedValue.newInstance();

    private final SeriesLedger ledger;
    private final MemoryBudget budget;
    private final UserIdentity owner;
    private final Duration waitTimeout;
    private final Consumer<Boolean> waitListener;
    private final Map<Object, Object> statistics = new ConcurrentHashMap<>();
    private final AtomicLong smallStepBytes = new AtomicLong();
    /** Keeps a low peak of {@link #smallStepBytes}, so that a fit's thousands of steps rarely take the budget's lock. */
    private final Reservation smallStepPeak;

    private volatile @Nullable Account account;
    private @Nullable Demand unmetDemand;
    private int waitingCount;
    private int runningStepCount;
    private boolean isWaiting;
    private boolean isClosed;

    /**
     * @param waitTimeout how long an admitted series waits for memory while no step of any series runs
     * @param waitListener told whether the series only waits for memory, at each change
     */
    SeriesMemory(SeriesLedger ledger, UserIdentity owner, Duration waitTimeout, Consumer<Boolean> waitListener) {
        this.ledger = ledger;
        this.budget = ledger.getBudget();
        this.owner = owner;
        this.waitTimeout = waitTimeout;
        this.waitListener = waitListener;
        smallStepPeak = budget.openReservation("(small steps)", "the small steps of a series");
    }

    /**
     * Waits, holding nothing, until the chunks and the longest summary fit.
     *
     * @param unmet what an earlier attempt was refused, or {@link Demand#NONE}. Such a series has had its turn in the owner's
     *     queue
     */
    void waitForAdmission(long rowCount, int chunkCount, Demand unmet) {
        long chunkBytes = chunkCount * HELD_BYTES_PER_CHUNK;
        checkDemand(new Demand(chunkBytes, 0));
        long summaryBytes = SeriesSummary.estimateBytes(Math.min(rowCount, SeriesSummary.LEVELS.getLast()));
        long expectedBytes = Math.min(chunkBytes + summaryBytes, getMaxStepBytes());
        // The added half lowers the number of attempts. It is a guess, so it never takes the room of other users.
        long maxGuessBytes = Math.min(budget.getCapacityBytes() / 2, ledger.getMaxHeldBytes(unmet.stepBytes()));
        long grownBytes = Math.max(unmet.heldBytes(), Math.min(unmet.heldBytes() / 2 * 3, maxGuessBytes));
        boolean isRequeued = !unmet.equals(Demand.NONE);
        Demand demand = new Demand(Math.max(chunkBytes, isRequeued ? grownBytes : expectedBytes), unmet.stepBytes());
        boolean isShort = rowCount <= SeriesSource.MAX_SHORT_ROW_COUNT;
        Semaphore queue = isRequeued ? new Semaphore(1) : ledger.getAdmissionQueue(owner, isShort);
        boolean isQueued = queue.availablePermits() == 0;
        Supplier<Account> turn = () -> Blocking.callWithPermit(queue, () -> {
            try (SeriesLedger.Admission admission =
                    ledger.queueAdmission(owner, chunkBytes, demand, isShort, isRequeued)) {
                return admission
                        .tryOpenAccount()
                        .orElseGet(() -> callWhileWaiting(() -> pollAdmission(admission, demand)));
            }
        });
        Account admitted = isQueued ? callWhileWaiting(turn) : turn.get();
        account = admitted;
        waitForHeldBytes(admitted.reservation, ledger.getOwnBytes(admitted));
    }

    /** Keeps the statistic until this series is closed, even if the shared cache evicts it. */
    Object getStatistic(SeriesVersion series, StatisticKey key, Supplier<?> computation) {
        Object sharedKey = new CacheKey(series, key);
        Object value = statistics.get(sharedKey);
        if (value == null) {
            value = loadStatistic(sharedKey, key.estimateBytes(), computation);
            statistics.put(sharedKey, value);
        }
        return value;
    }

    /** Holds the working memory of at least 1 and at most {@code maxCount} threads until the close, and returns their count. */
    int reserveThreads(int maxCount, long bytesPerThread) {
        int threadCount = Math.clamp(getMaxStepBytes() / Math.max(1, bytesPerThread) / THREAD_FACTOR, 1, maxCount);
        holdBytes(THREAD_FACTOR * threadCount * bytesPerThread);
        return threadCount;
    }

    /** Holds {@code byteCount} until the close. */
    void holdBytes(long byteCount) {
        waitForStatisticBytes(holdStatistic(new Object(), byteCount), byteCount);
    }

    /** Takes over the bytes of {@code reserved} until the close. */
    void holdReservedBytes(Reservation reserved) {
        ledger.reserveStatistic(holdStatistic(new Object(), reserved.getByteCount()), reserved);
    }

    /** Evicts the statistics of the series that can no longer be opened. */
    static void removeObsoleteStatistics(BudgetedCache cache) {
        Map<SeriesVersion, Boolean> isObsoleteBySeries = new HashMap<>();
        cache.removeValues(key -> key instanceof CacheKey cacheKey
                && isObsoleteBySeries.computeIfAbsent(cacheKey.series, SeriesVersion::isObsolete));
    }

    BudgetedCache getSharedCache() {
        return ledger.getCache();
    }

    /** Returns the size of a step that has room whatever other series hold. */
    long getMaxStepBytes() {
        return ledger.getMaxStepBytes();
    }

    /** Returns what this series needs, if a call has failed with {@code OUT_OF_MEMORY} because of what others hold. */
    synchronized Optional<Demand> findUnmetDemand() {
        return Optional.ofNullable(unmetDemand);
    }

    /** Runs a step. A step inside another is covered by that one's reservation. */
    <T> T callWithMemory(String purpose, long byteCount, Supplier<T> action) {
        if (IN_STEP.isBound()) {
            return action.get();
        }
        if (byteCount < MIN_QUEUED_BYTES) {
            return callSmallStep(byteCount, action);
        }
        Account admitted = requireNonNull(account);
        if (byteCount <= budget.getMaxShareBytes() && !ledger.allowStep(admitted, byteCount)) {
            throw createRefusal(ledger.getDemand(admitted).combineWith(new Demand(0, byteCount)));
        }
        try (Reservation reservation = budget.openStepReservation(new ShareKey(owner, "passes"), purpose)) {
            waitForBytes(reservation, byteCount);
            addActivity(0, 1);
            try {
                return ledger.runStep(() -> ScopedValue.where(IN_STEP, true).call(action::get));
            } finally {
                addActivity(0, -1);
            }
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        statistics.clear();
        Optional.ofNullable(account).ifPresent(ledger::closeAccount);
        smallStepPeak.close();
    }

    private Account pollAdmission(SeriesLedger.Admission admission, Demand demand) {
        long startNanos = System.nanoTime();
        while (true) {
            Blocking.sleep(ADMISSION_POLL_INTERVAL);
            Optional<Account> admitted = admission.tryOpenAccount();
            if (admitted.isPresent()) {
                return admitted.get();
            }
            long nowNanos = System.nanoTime();
            if (Math.min(nowNanos - startNanos, nowNanos - ledger.getProgressNanos()) > ADMISSION_TIMEOUT.toNanos()) {
                throw new ArimadbException(
                        ErrorCode.OUT_OF_MEMORY,
                        "%s, but other series have held the memory budget of %d MiB for %d minutes; retry later"
                                .formatted(
                                        describeDemand(demand),
                                        budget.getCapacityBytes() / MIB,
                                        ADMISSION_TIMEOUT.toMinutes()));
            }
        }
    }

    private Statistic holdStatistic(Object key, long byteCount) {
        Account admitted = requireNonNull(account);
        return ledger.holdStatistic(admitted, key, byteCount).orElseThrow(() -> {
            Demand demand = ledger.getDemand(admitted);
            return createRefusal(new Demand(demand.heldBytes() + byteCount, demand.stepBytes()));
        });
    }

    private void waitForStatisticBytes(Statistic statistic, long byteCount) {
        try (Reservation missing = ledger.openReservation(owner)) {
            waitForHeldBytes(missing, byteCount - statistic.reservation.getByteCount());
            ledger.reserveStatistic(statistic, missing);
        }
    }

    private Object loadStatistic(Object key, long byteCount, Supplier<?> computation) {
        Statistic statistic = holdStatistic(key, byteCount);
        if (IN_STEP.isBound()) {
            // The thread that computes the statistic may be waiting for this step's memory.
            ledger.reserveStatistic(statistic, ledger.openReservation(owner));
            Object value = statistic
                    .value
                    .findValue()
                    .or(() -> getSharedCache().findValue(key))
                    .orElseGet(computation);
            statistic.value.setValue(value);
            getSharedCache().putValue(key, byteCount, value);
            return value;
        }
        return statistic.value.get(() -> {
            waitForStatisticBytes(statistic, byteCount);
            return getSharedCache().getValue(key, byteCount, computation);
        });
    }

    /** Records {@code demand} for the next admission, or throws if it can never be met. */
    private synchronized ArimadbException createRefusal(Demand demand) {
        if (isClosed) {
            return new ArimadbException(ErrorCode.QUERY_CANCELED, "the series has been closed");
        }
        Demand total = findUnmetDemand().map(demand::combineWith).orElse(demand);
        checkDemand(total);
        unmetDemand = total;
        return new ArimadbException(
                ErrorCode.OUT_OF_MEMORY,
                "%s, which other series hold of the memory budget of %d MiB"
                        .formatted(describeDemand(total), budget.getCapacityBytes() / MIB));
    }

    private void checkDemand(Demand demand) {
        long maxBytes = ledger.getMaxHeldBytes(demand.stepBytes());
        if (demand.heldBytes() > maxBytes) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "%s, but it is limited to %d MiB of the memory budget of %d MiB; search fewer differencings at once, or give the coordinator a larger heap"
                            .formatted(
                                    describeDemand(demand),
                                    Math.max(0, maxBytes) / MIB,
                                    budget.getCapacityBytes() / MIB));
        }
    }

    private static String describeDemand(Demand demand) {
        return "a series with its summaries needs %d MiB, beside %d MiB for its largest step"
                .formatted(Math.ceilDiv(demand.heldBytes(), MIB), Math.ceilDiv(demand.stepBytes(), MIB));
    }

    /** Takes the bytes a step's size at a time. As one request they would be limited to a share, which the ledger may exceed. */
    private void waitForHeldBytes(Reservation reservation, long byteCount) {
        while (reservation.getByteCount() < byteCount) {
            try (Reservation part = ledger.openReservation(owner)) {
                waitForBytes(part, Math.min(byteCount - reservation.getByteCount(), getMaxStepBytes()));
                reservation.forceResize(reservation.getByteCount() + part.getByteCount());
            }
        }
    }

    /** The ledger has granted the bytes, so only running steps, caches and sessions can hold them. */
    private void waitForBytes(Reservation reservation, long byteCount) {
        if (!reservation.tryResizeInShare(byteCount)) {
            callWhileWaiting(() -> {
                reservation.resize(byteCount, waitTimeout, ledger::getProgressNanos);
                return reservation;
            });
        }
    }

    private <T> T callWhileWaiting(Supplier<T> wait) {
        addActivity(1, 0);
        try {
            return wait.get();
        } finally {
            addActivity(-1, 0);
        }
    }

    private synchronized void addActivity(int addedWaitingCount, int addedStepCount) {
        waitingCount += addedWaitingCount;
        runningStepCount += addedStepCount;
        if (isWaiting != (waitingCount > 0 && runningStepCount == 0)) {
            isWaiting = !isWaiting;
            waitListener.accept(isWaiting);
        }
    }

    private <T> T callSmallStep(long byteCount, Supplier<T> action) {
        long totalBytes = smallStepBytes.addAndGet(byteCount);
        try {
            if (totalBytes > smallStepPeak.getByteCount()) {
                updateSmallStepPeak();
            }
            return action.get();
        } finally {
            if (smallStepBytes.addAndGet(-byteCount) == 0 && smallStepPeak.getByteCount() > MAX_IDLE_PEAK_BYTES) {
                updateSmallStepPeak();
            }
        }
    }

    private synchronized void updateSmallStepPeak() {
        if (!isClosed) {
            smallStepPeak.forceResize(smallStepBytes.get());
        }
    }

    private record CacheKey(SeriesVersion series, StatisticKey statistic) {}

    private record ShareKey(UserIdentity owner, String usage) {
        @Override
        public String toString() {
            return "%s (%s)".formatted(owner, usage);
        }
    }
}
