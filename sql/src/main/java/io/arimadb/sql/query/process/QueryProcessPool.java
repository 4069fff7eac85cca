package io.arimadb.sql.query.process;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.KeyedSemaphore;
import io.arimadb.coordinator.catalog.UserIdentity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Assigns statements to query processes. A process serves one user's open statements, so that its memory limit or its
 * end affects nobody else, and is free for anyone after the last of them. Users share a process only if none is free
 * and the pool is at its maximum size. Thread-safe. See journal/query-processes.md.
 */
public final class QueryProcessPool implements AutoCloseable {
    /** One user can occupy two processes, and must not make the next user wait for a JVM to start. */
    private static final int MIN_PROCESS_COUNT = 3;

    /** A new coordinator with few cores needs them all, so for this long it starts a process only when none is free. */
    private static final Duration SPARE_DELAY =
            Duration.ofSeconds(Runtime.getRuntime().availableProcessors() > 4 ? 0 : 10);

    private static final int MAX_PROCESS_COUNT = 16;
    private static final Duration MONITOR_INTERVAL = Duration.ofMillis(20);

    /** The pool grows when no process has been free for this long. Shorter waits are cheaper than starting a JVM. */
    private static final Duration GROWTH_DELAY = Duration.ofMillis(100);

    private static final Duration QUEUE_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration STATEMENT_SLOT_TIMEOUT = Duration.ofSeconds(5);

    /** Further queries of tables queue, since together they would reach the memory limit. An idle cursor does not count. */
    private static final int MAX_ACTIVE_TABLE_QUERY_COUNT = 16;

    /** Further slots of each process, so that users at their limits cannot lock out an administrator who would end their sessions. */
    private static final int RESERVED_SLOT_COUNT = 64;

    /** A user with this many statements of one kind gets no reserved slot. */
    private static final int MAX_RESERVED_SLOTS_PER_USER = 2;

    private static final Duration IDLE_DELAY = Duration.ofMillis(250);

    /** A free process of this size is replaced, since native allocators do not return all memory. */
    private static final int MAX_IDLE_RESIDENT_MIB = QueryProcess.MAX_RESIDENT_MIB / 2;

    private final QueryProcessLauncher launcher;
    private final int maxProcessCount;
    private final List<Member> members = new ArrayList<>();

    /** Users who lost a process that has no replacement yet. They do not get the last free one. */
    private final Set<UserIdentity> restrictedUsers = new HashSet<>();

    /** Only the head of each queue waits in this pool's monitor. Hundreds of threads there would starve other users. */
    private final KeyedSemaphore<QueueKey> queues = new KeyedSemaphore<>(1);

    private final BackgroundLoop monitor;
    private final long creationNanos = System.nanoTime();
    private int targetProcessCount = 1;
    private long lastFreeNanos = System.nanoTime();
    private boolean isClosed;

    private record QueueKey(UserIdentity user, boolean readsTables) {}

    private static final class Member {
        final QueryProcess process;
        final List<Lease> leases = new ArrayList<>();
        final long startNanos = System.nanoTime();
        boolean isReady;
        /**
         * Its socket has been deleted, a statement has ignored its cancellation, or it is dedicated. It serves its open
         * statements, and does not count toward the pool's size.
         */
        boolean isDraining;

        /** It was started for one user's retries, and accepts only those. Its queries of tables run one at a time. */
        boolean isDedicated;

        Member(QueryProcess process) {
            this.process = process;
        }

        boolean isUsable() {
            return isReady && !isDraining && isHealthy();
        }

        boolean isHealthy() {
            return process.isAlive() && leases.stream().noneMatch(lease -> lease.isCanceled);
        }

        boolean hasLease(UserIdentity user, boolean readsTables) {
            return leases.stream().anyMatch(lease -> lease.user.equals(user) && lease.readsTables == readsTables);
        }

        boolean hasEnded() {
            return !process.isAlive()
                    || (isDraining && leases.isEmpty())
                    || (!isReady && System.nanoTime() - startNanos > QUEUE_TIMEOUT.toNanos());
        }

        void checkSocket() {
            isDraining |= isReady && !process.hasSocket();
        }

        boolean isFree() {
            return leases.isEmpty() && isUsable();
        }

        boolean canStartRetry() {
            return hasSlot(/* mayUseReserve= */ false) && leases.stream().noneMatch(Lease::isActive);
        }

        boolean hasSlot(boolean mayUseReserve) {
            return leases.size() < QueryProcess.MAX_STATEMENT_COUNT + (mayUseReserve ? RESERVED_SLOT_COUNT : 0);
        }
    }

    /** One open statement's use of a process. */
    final class Lease {
        private final Member member;
        private final UserIdentity user;
        private final boolean readsTables;
        private volatile boolean isCanceled;
        private volatile boolean wasShared;
        private volatile boolean wasConcurrent;
        private volatile boolean isComputing = true;
        private volatile long lastResultNanos;

        private Lease(Member member, UserIdentity user, boolean readsTables) {
            this.member = member;
            this.user = user;
            this.readsTables = readsTables;
        }

        QueryProcess getProcess() {
            return member.process;
        }

        /** Returns whether the process has had another user's statement during this lease. */
        boolean wasShared() {
            return wasShared;
        }

        /** Returns whether this query of tables has run beside another one in its process. */
        boolean wasConcurrent() {
            return wasConcurrent;
        }

        boolean isComputing() {
            return isComputing;
        }

        void setComputing(boolean computing) {
            lastResultNanos = System.nanoTime();
            isComputing = computing;
        }

        private boolean isActive() {
            return readsTables && !isIdle();
        }

        private boolean isIdle() {
            return !isComputing && System.nanoTime() - lastResultNanos >= IDLE_DELAY.toNanos();
        }

        /** Keeps new statements out of the process until the release, since it may have to be killed. */
        void markCanceled() {
            isCanceled = true;
        }

        /** Kills the process, or drains it first if it has other users' statements. */
        void endIgnoredCancellation() {
            if (!tryDrainSharedProcess(this)) {
                member.process.killAfterCancellation();
            }
        }

        void releaseProcess() {
            removeLease(this);
        }
    }

    /** Starts processes of {@code mainClass}, which calls {@link QueryServer#serveStatements}, in the background. */
    public QueryProcessPool(Class<?> mainClass, Path temporaryDirectory, Path dataDirectory) {
        // The heap is 30% of memory by default, so processes at their limit take another 45%.
        this(
                mainClass,
                temporaryDirectory,
                dataDirectory,
                Math.round(Runtime.getRuntime().maxMemory() / 0x1p30));
    }

    QueryProcessPool(Class<?> mainClass, Path temporaryDirectory, Path dataDirectory, long maxCount) {
        launcher = new QueryProcessLauncher(mainClass, temporaryDirectory, dataDirectory);
        maxProcessCount = Math.clamp(maxCount, MIN_PROCESS_COUNT, MAX_PROCESS_COUNT);
        monitor = BackgroundLoop.start("query-process-monitor", MONITOR_INTERVAL, this::monitorProcesses);
    }

    Lease acquireProcess(UserIdentity user, boolean readsTables) {
        long startNanos = System.nanoTime();
        return Blocking.callWithPermit(
                queues.getSemaphore(new QueueKey(user, readsTables)),
                () -> waitForProcess(user, readsTables, startNanos));
    }

    private synchronized Lease waitForProcess(UserIdentity user, boolean readsTables, long startNanos) {
        while (!isClosed) {
            // Other users' statements in a shared process do not count against this user's limits.
            List<Lease> own = listOwnLeases(user, readsTables);
            boolean mayUseReserve = own.size() < MAX_RESERVED_SLOTS_PER_USER;
            boolean hasOwnSlot = own.size() < QueryProcess.MAX_STATEMENT_COUNT;
            boolean isWithinLimits =
                    hasOwnSlot && own.stream().filter(Lease::isActive).count() < MAX_ACTIVE_TABLE_QUERY_COUNT;
            Optional<Member> chosen = isWithinLimits
                    ? own.stream()
                            .map(lease -> lease.member)
                            .filter(member -> member.hasSlot(mayUseReserve))
                            .findFirst()
                            .or(() -> chooseProcess(user, mayUseReserve))
                    : Optional.empty();
            if (chosen.isPresent() && !chosen.get().process.hasSocket()) {
                members.forEach(Member::checkSocket);
                continue;
            }
            if (chosen.isPresent()) {
                return addLease(chosen.get(), user, readsTables);
            }
            Optional<String> fault = launcher.findFault();
            if (fault.isPresent() && isWithinLimits) {
                throw new ArimadbException(ErrorCode.INSUFFICIENT_RESOURCES, fault.get());
            }
            boolean isFull = !hasOwnSlot
                    || (isAtMaximum() && members.stream().noneMatch(member -> member.hasSlot(mayUseReserve)));
            Duration remaining =
                    (isFull ? STATEMENT_SLOT_TIMEOUT : QUEUE_TIMEOUT).minusNanos(System.nanoTime() - startNanos);
            if (!remaining.isPositive()) {
                throw createRefusal(user, isFull, !isWithinLimits);
            }
            waitForChange();
        }
        throw new ArimadbException(ErrorCode.UNAVAILABLE, "the coordinator is shutting down");
    }

    /**
     * Returns a lease of a process that no other user can join. If none can be had, as while idle cursors hold all extra
     * processes, it is {@link #acquireProcess}.
     */
    Lease acquireDedicatedProcess(UserIdentity user, boolean readsTables) {
        return waitForDedicatedProcess(user, readsTables).orElseGet(() -> acquireProcess(user, readsTables));
    }

    private synchronized Optional<Lease> waitForDedicatedProcess(UserIdentity user, boolean readsTables) {
        long startNanos = System.nanoTime();
        while (!isClosed && System.nanoTime() - startNanos < QUEUE_TIMEOUT.toNanos()) {
            Optional<Member> own = members.stream()
                    .filter(member -> member.isDedicated && member.isHealthy() && member.hasLease(user, readsTables))
                    .findFirst()
                    .or(this::tryStartDedicatedProcess);
            if (own.isPresent() && own.get().canStartRetry()) {
                return waitUntilReady(addLease(own.get(), user, readsTables));
            }
            if (members.stream()
                    .noneMatch(member -> member.isDraining
                            && (member.hasEnded() || member.leases.stream().noneMatch(Lease::isIdle)))) {
                break;
            }
            waitForChange();
        }
        return Optional.empty();
    }

    private Optional<Member> tryStartDedicatedProcess() {
        Optional<Member> started =
                canAddExtraProcess() ? launcher.tryStartProcess().map(Member::new) : Optional.empty();
        started.ifPresent(member -> {
            member.isDedicated = true;
            member.isDraining = true;
            members.add(member);
        });
        return started;
    }

    /** Releases {@code lease} unless it returns it. */
    private Optional<Lease> waitUntilReady(Lease lease) {
        boolean isReady = false;
        try {
            while (!lease.member.isReady && lease.member.process.isAlive()) {
                waitForChange();
            }
            isReady = lease.member.isReady;
            return isReady ? Optional.of(lease) : Optional.empty();
        } finally {
            if (!isReady) {
                removeLease(lease);
            }
        }
    }

    private Lease addLease(Member member, UserIdentity user, boolean readsTables) {
        Lease added = new Lease(member, user, readsTables);
        member.leases.add(added);
        if (member.leases.stream().anyMatch(lease -> !lease.user.equals(user))) {
            member.leases.forEach(lease -> lease.wasShared = true);
        }
        List<Lease> active = member.leases.stream().filter(Lease::isActive).toList();
        if (active.size() > 1) {
            active.forEach(lease -> lease.wasConcurrent = true);
        }
        return added;
    }

    private synchronized void waitForChange() {
        try {
            TimeUnit.NANOSECONDS.timedWait(this, GROWTH_DELAY.toNanos());
        } catch (InterruptedException e) {
            throw Blocking.toCanceled(e);
        }
    }

    /** Describes why new processes do not start, if so. */
    public Optional<String> findFault() {
        return launcher.findFault();
    }

    @Override
    public void close() {
        monitor.close();
        synchronized (this) {
            isClosed = true;
            members.forEach(member -> member.process.closeProcess());
            notifyAll();
        }
    }

    private static ArimadbException createRefusal(UserIdentity user, boolean isFull, boolean hasProcess) {
        if (!isFull && !hasProcess) {
            return new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "no query process started within %d s; see the coordinator's log"
                            .formatted(QUEUE_TIMEOUT.toSeconds()));
        }
        String limit = isFull
                ? QueryProcess.MAX_STATEMENT_COUNT + " open queries and cursors"
                : MAX_ACTIVE_TABLE_QUERY_COUNT + " running queries of tables";
        return new ArimadbException(
                ErrorCode.INSUFFICIENT_RESOURCES,
                "the query process of user \"%s\" has reached the limit of %s".formatted(user, limit));
    }

    private List<Lease> listOwnLeases(UserIdentity user, boolean readsTables) {
        return members.stream()
                .filter(Member::isUsable)
                .flatMap(member -> member.leases.stream())
                .filter(lease -> lease.user.equals(user) && lease.readsTables == readsTables)
                .toList();
    }

    private Optional<Member> chooseProcess(UserIdentity user, boolean mayUseReserve) {
        List<Member> free = members.stream().filter(Member::isFree).toList();
        if (isRestricted(user)) {
            return free.stream().skip(1).findFirst();
        }
        if (!free.isEmpty() || !isAtMaximum()) {
            return free.stream().findFirst();
        }
        return members.stream()
                .filter(member -> member.isUsable() && member.hasSlot(mayUseReserve))
                .min(Comparator.comparingLong(member -> member.process.getResidentMib()));
    }

    private boolean isRestricted(UserIdentity user) {
        return restrictedUsers.contains(user)
                || members.stream()
                        .flatMap(member -> member.leases.stream())
                        .anyMatch(lease -> lease.isCanceled && lease.user.equals(user));
    }

    /** Returns whether waiting would not bring another process. */
    private boolean isAtMaximum() {
        return getPoolSize() == maxProcessCount
                && members.stream().allMatch(member -> member.isReady || member.isDedicated);
    }

    private long getPoolSize() {
        return members.stream().filter(member -> !member.isDraining).count();
    }

    /** At most as many processes drain as the pool may have, which bounds their memory and their runaway statements. */
    private boolean canAddExtraProcess() {
        return members.size() - getPoolSize() < maxProcessCount;
    }

    private synchronized boolean tryDrainSharedProcess(Lease canceled) {
        Member member = canceled.member;
        boolean isShared =
                member.leases.stream().anyMatch(lease -> !lease.isCanceled && !lease.user.equals(canceled.user));
        member.isDraining |= isShared && canAddExtraProcess();
        return isShared && member.isDraining;
    }

    private synchronized void removeLease(Lease lease) {
        lease.member.leases.remove(lease);
        if (!lease.member.process.isAlive() && members.contains(lease.member)) {
            restrictUser(lease);
        } else if (lease.member.leases.isEmpty()) {
            lastFreeNanos = System.nanoTime();
        }
        notifyAll();
    }

    /** A draining process gets no further replacement, whose start would lift the restriction. */
    private void restrictUser(Lease lease) {
        if (!lease.member.isDraining) {
            restrictedUsers.add(lease.user);
        }
    }

    private void monitorProcesses() {
        for (QueryProcess process : listProcessesToMeasure()) {
            process.enforceMemoryLimit();
            process.enforceDiskLimit();
        }
        List<Member> ended = removeEndedMembers();
        ended.forEach(member -> member.process.closeProcess());
        if (ended.stream().anyMatch(member -> !member.isReady && !member.isDedicated)) {
            launcher.recordFailure("the process ended before it was ready; see the coordinator's log");
        }
        if (needsProcess()) {
            launcher.tryStartProcess().map(Member::new).ifPresent(this::addMember);
        }
    }

    private synchronized List<QueryProcess> listProcessesToMeasure() {
        return members.stream()
                .filter(member -> !member.leases.isEmpty() || isOversized(member))
                .map(member -> member.process)
                .toList();
    }

    private static boolean isOversized(Member member) {
        return member.process.getResidentMib() > MAX_IDLE_RESIDENT_MIB;
    }

    private synchronized List<Member> removeEndedMembers() {
        members.forEach(Member::checkSocket);
        boolean hasSpare = members.stream().filter(Member::isFree).count() > 1;
        List<Member> ended = members.stream()
                .filter(member -> member.hasEnded() || (hasSpare && member.isFree() && isOversized(member)))
                .toList();
        ended.forEach(member -> member.leases.forEach(this::restrictUser));
        members.removeAll(ended);
        return ended;
    }

    /** Processes start one at a time, which leaves cores to the coordinator. */
    private synchronized boolean needsProcess() {
        for (Member member : members) {
            if (!member.isReady) {
                if (!member.process.hasSocket()) {
                    return false;
                }
                member.isReady = true;
                launcher.recordSuccess();
                lastFreeNanos = System.nanoTime();
                restrictedUsers.clear();
                notifyAll();
            }
        }
        if (members.stream().anyMatch(Member::isFree)) {
            lastFreeNanos = System.nanoTime();
        } else if (System.nanoTime() - lastFreeNanos > GROWTH_DELAY.toNanos()) {
            targetProcessCount = Math.clamp(getPoolSize() + 1, targetProcessCount, maxProcessCount);
        }
        if (System.nanoTime() - creationNanos > SPARE_DELAY.toNanos()) {
            targetProcessCount = Math.max(targetProcessCount, MIN_PROCESS_COUNT);
        }
        return getPoolSize() < targetProcessCount;
    }

    private synchronized void addMember(Member member) {
        members.add(member);
    }
}
