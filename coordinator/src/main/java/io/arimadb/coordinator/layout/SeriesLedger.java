package io.arimadb.coordinator.layout;

import io.arimadb.common.BudgetedCache;
import io.arimadb.common.KeyedSemaphore;
import io.arimadb.common.Memo;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.MemoryBudget.Reservation;
import io.arimadb.coordinator.catalog.UserIdentity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Accounts for what all open series hold until they are closed, and keeps one invariant: <em>the held bytes leave room for
 * the largest step of any open series</em>. A step therefore waits only for running steps, caches and sessions. The ledger
 * never blocks; it grants or refuses (journal/bugs/memory/analysts-deadlock.md). Thread-safe.
 *
 * <p>Long series that are open together leave an eighth of the budget to short ones. A short series that would still have to queue may instead run in the <em>side pool</em>, a thirty-second of the budget that the other series
 * never hold and do not count. So it does not wait for long series, even for one that needs the whole budget, and does not delay them.
 */
final class SeriesLedger {
    private final MemoryBudget budget;
    private final BudgetedCache cache;
    private final KeyedSemaphore<QueueKey> admissionQueues = new KeyedSemaphore<>(1);
    private final Set<Account> accounts = new HashSet<>();
    private final Set<Account> sideAccounts = new HashSet<>();
    private final SequencedSet<Admission> queuedAdmissions = new LinkedHashSet<>();
    private final Map<Object, Statistic> statistics = new HashMap<>();
    private final AtomicInteger runningStepCount = new AtomicInteger();
    private volatile long lastProgressNanos = System.nanoTime();
    private long lastArrivalNumber;

    private record QueueKey(UserIdentity owner, boolean isShort) {}

    /** What a series needs: {@code heldBytes} until it is closed, and room for a step of {@code stepBytes}. */
    record Demand(long heldBytes, long stepBytes) {
        static final Demand NONE = new Demand(0, 0);

        Demand combineWith(Demand other) {
            return new Demand(Math.max(heldBytes, other.heldBytes), Math.max(stepBytes, other.stepBytes));
        }
    }

    /** A statistic that is kept while any open series has used it. */
    static final class Statistic {
        final Memo<Object> value = new Memo<>();
        final Reservation reservation;
        private final Object key;
        private final long byteCount;
        private int holderCount;

        private Statistic(Object key, long byteCount, Reservation reservation) {
            this.key = key;
            this.byteCount = byteCount;
            this.reservation = reservation;
        }
    }

    /** One admitted series. */
    static final class Account {
        /** Covers the chunks' records and {@link #spareBytes}. */
        final Reservation reservation;

        private final UserIdentity owner;
        private final boolean isShort;
        private final long arrivalNumber;
        private final List<Statistic> statistics = new ArrayList<>();
        /** Its chunks' records and statistics, as if it shared none. */
        private long usedBytes;
        /** Granted at the admission, and not used yet. */
        private long spareBytes;
        /** Its part of the ledger's held bytes, besides statistics. */
        private long ownBytes;

        private long stepBytes;

        private Account(UserIdentity owner, boolean isShort, Reservation reservation, long arrivalNumber) {
            this.isShort = isShort;
            this.arrivalNumber = arrivalNumber;
            this.owner = owner;
            this.reservation = reservation;
        }
    }

    /** A series' position in the queue, until it is admitted or closed. */
    final class Admission implements AutoCloseable {
        private final Account account;
        private final boolean isRequeued;

        private Admission(Account account, boolean isRequeued) {
            this.account = account;
            this.isRequeued = isRequeued;
        }

        /**
         * Admits the series if its demand fits, and if all that have overtaken the first in the queue still leave room for that
         * one. A new series may fill half of what other owners have left, so that admitted series can grow, and a requeued one
         * may take what a growing one may. The caller must then resize the account's reservation to {@link #getOwnBytes}.
         */
        Optional<Account> tryOpenAccount() {
            synchronized (SeriesLedger.this) {
                Admission first = queuedAdmissions.getFirst();
                List<Account> laterAccounts = Stream.concat(accounts.stream(), Stream.of(account))
                        .filter(other -> other.arrivalNumber > first.account.arrivalNumber)
                        .toList();
                if (fitsBeside(accounts) && first.fitsBeside(laterAccounts)) {
                    accounts.add(account);
                } else if (!tryEnterSidePool()) {
                    return Optional.empty();
                }
                close();
                return Optional.of(account);
            }
        }

        @Override
        public void close() {
            synchronized (SeriesLedger.this) {
                queuedAdmissions.remove(this);
            }
        }

        /** A new series' spare bytes are for its longest summary, which few searches need. Here it gets memory only as it grows. */
        private boolean tryEnterSidePool() {
            long waivedBytes = isRequeued ? 0 : account.spareBytes;
            if (!account.isShort
                    || account.stepBytes > getMaxStepBytes()
                    || !canGrowInSidePool(account, account.ownBytes - waivedBytes)) {
                return false;
            }
            account.spareBytes -= waivedBytes;
            account.ownBytes -= waivedBytes;
            return sideAccounts.add(account);
        }

        private boolean fitsBeside(Collection<Account> openAccounts) {
            return canGrow(openAccounts, account, account.ownBytes, account.stepBytes, !isRequeued);
        }
    }

    /** @param cache keeps statistics for later searches of identical series */
    SeriesLedger(MemoryBudget budget, BudgetedCache cache) {
        this.budget = budget;
        this.cache = cache;
    }

    MemoryBudget getBudget() {
        return budget;
    }

    BudgetedCache getCache() {
        return cache;
    }

    /** Returns one permit, which admits the short or the other series of {@code owner} in order, or small ones would starve a large one. */
    Semaphore getAdmissionQueue(UserIdentity owner, boolean isShort) {
        return admissionQueues.getSemaphore(new QueueKey(owner, isShort));
    }

    /** Returns the size of a step that has room without being part of a {@link Demand}. */
    long getMaxStepBytes() {
        return budget.getMaxShareBytes() / 4;
    }

    /** Returns the most that a series with steps of {@code stepBytes} can hold while no other is open; it may be negative. */
    long getMaxHeldBytes(long stepBytes) {
        return Math.min(budget.getMaxShareBytes(), getBytesBesideStep(stepBytes));
    }

    /** A sixteenth is left to the side pool, and to what sessions keep while they are idle, such as prepared statements. */
    private long getBytesBesideStep(long stepBytes) {
        return budget.getCapacityBytes() / 16 * 15 - Math.ceilDiv(stepBytes, 2) * 3;
    }

    synchronized Admission queueAdmission(
            UserIdentity owner, long chunkBytes, Demand demand, boolean isShort, boolean isRequeued) {
        Account account = new Account(owner, isShort, openReservation(owner), ++lastArrivalNumber);
        account.usedBytes = chunkBytes;
        account.spareBytes = demand.heldBytes - chunkBytes;
        account.ownBytes = demand.heldBytes;
        account.stepBytes = demand.stepBytes;
        Admission admission = new Admission(account, isRequeued);
        queuedAdmissions.add(admission);
        return admission;
    }

    /**
     * Holds the statistic with {@code key} until {@code account} is closed, if it fits. The spare bytes pay for it first. The
     * caller must then {@linkplain #reserveStatistic reserve} the rest.
     */
    synchronized Optional<Statistic> holdStatistic(Account account, Object key, long byteCount) {
        Statistic statistic = statistics.get(key);
        if (statistic != null && account.statistics.contains(statistic)) {
            return Optional.of(statistic);
        }
        long paidBytes = Math.min(account.spareBytes, byteCount);
        boolean isInSidePool = sideAccounts.contains(account);
        Set<Account> pool = isInSidePool ? sideAccounts : accounts;
        boolean isCounted = pool.stream().anyMatch(other -> other.statistics.contains(statistics.get(key)));
        long addedBytes = (isCounted ? 0 : byteCount) - paidBytes;
        boolean hasRoom = addedBytes <= 0
                || (isInSidePool
                        ? canGrowInSidePool(account, addedBytes)
                        : canGrow(accounts, account, addedBytes, account.stepBytes, false));
        if (!pool.contains(account) || !hasRoom) {
            return Optional.empty();
        }
        if (statistic == null) {
            statistic = new Statistic(key, byteCount, openReservation(account.owner));
            statistic.reservation.forceResize(paidBytes);
            statistics.put(key, statistic);
        }
        statistic.holderCount++;
        account.statistics.add(statistic);
        account.usedBytes += byteCount;
        account.spareBytes -= paidBytes;
        account.ownBytes -= paidBytes;
        account.reservation.shrinkTo(account.ownBytes);
        return Optional.of(statistic);
    }

    /** Moves the bytes of {@code reserved} to {@code statistic}, unless its last holder has been closed meanwhile. */
    synchronized void reserveStatistic(Statistic statistic, Reservation reserved) {
        if (statistic.holderCount > 0) {
            statistic.reservation.forceResize(statistic.byteCount);
        }
        reserved.close();
    }

    /** Keeps room for a step of {@code byteCount} until {@code account} is closed, if the held bytes allow it. */
    synchronized boolean allowStep(Account account, long byteCount) {
        boolean isAllowed = byteCount <= Math.max(account.stepBytes, getMaxStepBytes())
                || (!sideAccounts.contains(account) && canGrow(accounts, account, 0, byteCount, false));
        if (isAllowed) {
            account.stepBytes = Math.max(account.stepBytes, byteCount);
        }
        return isAllowed;
    }

    synchronized long getOwnBytes(Account account) {
        return account.ownBytes;
    }

    synchronized Demand getDemand(Account account) {
        return new Demand(account.usedBytes, account.stepBytes);
    }

    synchronized void closeAccount(Account account) {
        if (accounts.remove(account) || sideAccounts.remove(account)) {
            for (Statistic statistic : account.statistics) {
                if (--statistic.holderCount == 0) {
                    statistics.remove(statistic.key);
                    statistic.reservation.close();
                }
            }
            account.statistics.clear();
            account.reservation.close();
            lastProgressNanos = System.nanoTime();
        }
    }

    /** Returns a reservation with a share of its own, since the ledger limits what an owner holds. */
    Reservation openReservation(UserIdentity owner) {
        Object user = new Object() {
            @Override
            public String toString() {
                return owner + " (series)";
            }
        };
        return budget.openReservation(user, "a series with its summaries");
    }

    /** Runs a step, which counts as progress while it runs, since its own waits have timeouts. */
    <T> T runStep(Supplier<T> step) {
        runningStepCount.incrementAndGet();
        try {
            return step.get();
        } finally {
            lastProgressNanos = System.nanoTime();
            runningStepCount.decrementAndGet();
        }
    }

    /** Returns the last {@link System#nanoTime} at which a step ran or a series was closed. */
    long getProgressNanos() {
        return runningStepCount.get() > 0 ? System.nanoTime() : lastProgressNanos;
    }

    /**
     * Returns whether the invariant still holds after the addition, and the owner stays within a share of what the others
     * have left. An owner's only admitted series may take all of that.
     */
    private boolean canGrow(
            Collection<Account> openAccounts, Account account, long addedBytes, long stepBytes, boolean isNew) {
        long totalBytes = sumHeldBytes(openAccounts);
        if (openAccounts.stream().allMatch(account::equals)) {
            return totalBytes + addedBytes <= getMaxHeldBytes(stepBytes);
        }
        long largestStepBytes = openAccounts.stream()
                .mapToLong(other -> other.stepBytes)
                .reduce(Math.max(stepBytes, getMaxStepBytes()), Math::max);
        List<Account> ownerAccounts = openAccounts.stream()
                .filter(other -> other.owner.equals(account.owner))
                .toList();
        boolean isOwnersOnlySeries = ownerAccounts.stream().allMatch(account::equals);
        long ownerBytes = sumHeldBytes(ownerAccounts);
        long shortBytes = sumHeldBytes(
                openAccounts.stream().filter(other -> other.isShort).toList());
        long keptBytes =
                account.isShort || addedBytes == 0 ? 0 : Math.max(0, budget.getCapacityBytes() / 8 - shortBytes);
        long availableBytes = getBytesBesideStep(largestStepBytes) - (totalBytes - ownerBytes) - keptBytes;
        long shareBytes = isNew ? availableBytes / 2 : isOwnersOnlySeries ? availableBytes : availableBytes / 3 * 2;
        return ownerBytes + addedBytes <= (addedBytes == 0 ? availableBytes : shareBytes);
    }

    /** An owner may fill half of what the others have left. */
    private boolean canGrowInSidePool(Account account, long addedBytes) {
        long ownerBytes = sumHeldBytes(sideAccounts.stream()
                .filter(other -> other.owner.equals(account.owner))
                .toList());
        long availableBytes = budget.getCapacityBytes() / 32 - (sumHeldBytes(sideAccounts) - ownerBytes);
        return ownerBytes + addedBytes <= availableBytes / 2;
    }

    /** Counts each statistic once. */
    private static long sumHeldBytes(Collection<Account> holders) {
        return holders.stream().mapToLong(holder -> holder.ownBytes).sum()
                + holders.stream()
                        .flatMap(holder -> holder.statistics.stream())
                        .distinct()
                        .mapToLong(statistic -> statistic.byteCount)
                        .sum();
    }
}
