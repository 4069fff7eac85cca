package io.arimadb.coordinator.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.CommandOutcome;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of a catalog that does not depend on how records reach the log: numbering, outcomes and listeners. */
@SuppressWarnings("UndefinedEquals") // Watches are compared by identity.
public abstract class AbstractCatalog implements Catalog {
    private static final Logger LOGGER = LoggerFactory.getLogger(AbstractCatalog.class);

    private final int coordinatorId;
    private final long bootId = UUID.randomUUID().getLeastSignificantBits();
    private final ConcurrentSkipListSet<Long> pendingSequences = new ConcurrentSkipListSet<>();
    private final List<Consumer<CatalogState>> listeners = new CopyOnWriteArrayList<>();
    private final Map<CompletableFuture<CatalogState>, Predicate<CatalogState>> watches = new ConcurrentHashMap<>();
    private final CatalogSize size = new CatalogSize(CatalogSize.MAX_BYTES);
    private final Object publicationLock = new Object();
    private final WitnessReports witnessReports = new WitnessReports(this::getLocalState);
    private long lastSequence;
    private volatile AppliedState published = AppliedState.EMPTY;

    protected AbstractCatalog(int coordinatorId) {
        this.coordinatorId = coordinatorId;
    }

    /**
     * Appends {@code record} at least once, and returns a local state that has its outcome. A later state can lack it, since the removal of a
     * coordinator drops its outcomes.
     */
    @CanIgnoreReturnValue
    protected abstract CatalogState appendRecord(CatalogRecord record);

    /** Returns when this coordinator may append records, or throws. */
    protected void waitUntilJoined() {}

    @Override
    public final int getCoordinatorId() {
        return coordinatorId;
    }

    @Override
    public final CatalogState getLocalState() {
        return published.state();
    }

    @Override
    public List<CoordinatorProgress> getCoordinatorProgress() {
        return List.of(new CoordinatorProgress(getLocalState().getLogIndex(), Long.MAX_VALUE));
    }

    @Override
    public final WitnessReports getWitnessReports() {
        return witnessReports;
    }

    @Override
    public final long execute(CatalogCommand command) {
        return executeAsLeader(0, command);
    }

    @Override
    public final long executeOrResolve(CatalogCommand command, LongConsumer lateResultHandler) {
        waitUntilJoined();
        size.checkCommand(getLocalState(), command);
        return executeRecord(createRecord(0, command), lateResultHandler);
    }

    @Override
    public long executeAsLeader(long epoch, CatalogCommand command) {
        waitUntilJoined();
        size.checkCommand(getLocalState(), command);
        return executeInSession(epoch, command);
    }

    @Override
    public final CatalogState waitUntil(Predicate<CatalogState> condition, Duration timeout) {
        CompletableFuture<CatalogState> watch = watchState(condition);
        try {
            Blocking.await(watch.completeOnTimeout(CatalogState.EMPTY, timeout.toMillis(), TimeUnit.MILLISECONDS));
            return getLocalState();
        } finally {
            watch.cancel(false);
        }
    }

    @Override
    public final Registration addChangeListener(Consumer<CatalogState> listener) {
        synchronized (publicationLock) {
            listeners.add(listener);
            listener.accept(getLocalState());
        }
        return () -> listeners.remove(listener);
    }

    /** Logs this boot with its version range, which aborts the transactions of earlier boots. No other command is accepted before it. */
    protected final void startSession() {
        long previousBootId = CatalogStateMachine.getBootId(getLocalState(), coordinatorId);
        if (previousBootId != bootId) {
            executeInSession(
                    0,
                    CatalogCommand.newBuilder()
                            .setStartSession(CatalogCommand.StartSession.newBuilder()
                                    .setPreviousBootId(previousBootId)
                                    .setSupportedVersions(VersionRange.SUPPORTED.toMessage()))
                            .build());
        }
    }

    /** Returns a future of the first local state that satisfies {@code condition}. Cancel it to stop watching. */
    protected final CompletableFuture<CatalogState> watchState(Predicate<CatalogState> condition) {
        CompletableFuture<CatalogState> watch = new CompletableFuture<>();
        watches.put(watch, condition);
        var _ = watch.whenComplete((_, _) -> watches.remove(watch));
        completeWatch(watch, condition);
        return watch;
    }

    protected final AppliedState getAppliedState() {
        return published;
    }

    /** For a catalog whose log has no terms. */
    protected final void publishState(CatalogState newState) {
        publishState(new AppliedState(newState, 0));
    }

    /** Makes {@code applied} the local state, unless it is older, as it is while the log is replayed. */
    protected final void publishState(AppliedState applied) {
        synchronized (publicationLock) {
            if (!applied.supersedes(published)) {
                return;
            }
            published = applied;
            listeners.forEach(this::notifyListener);
        }
        watches.forEach(this::completeWatch);
    }

    @CanIgnoreReturnValue
    protected final long executeInSession(long epoch, CatalogCommand command) {
        return executeRecord(createRecord(epoch, command), null);
    }

    private long executeRecord(CatalogRecord record, @Nullable LongConsumer lateResultHandler) {
        CatalogState applied;
        try {
            applied = appendRecord(record);
        } catch (RuntimeException e) {
            if (lateResultHandler != null
                    && e instanceof ArimadbException failure
                    && failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
                Thread.startVirtualThread(() -> resolveOutcome(record, lateResultHandler));
            } else {
                pendingSequences.remove(record.getSequence());
            }
            throw e;
        }
        CommandOutcome outcome = takeOutcome(applied, record);
        if (!outcome.getErrorCode().isEmpty()) {
            throw new ArimadbException(ErrorCode.valueOf(outcome.getErrorCode()), outcome.getErrorMessage());
        }
        return outcome.getResult();
    }

    /** The sequence stays pending meanwhile, so the state keeps its outcome and applies no duplicate. */
    private void resolveOutcome(CatalogRecord record, LongConsumer resultHandler) {
        CatalogState applied = getLocalState();
        while (CatalogStateMachine.findOutcome(applied, record).isEmpty()) {
            try {
                applied = appendRecord(record);
            } catch (ArimadbException e) {
                LOGGER.debug("The outcome of command {} is still unknown: {}", record.getSequence(), e.getMessage());
                Blocking.sleep(Duration.ofSeconds(1));
                applied = getLocalState();
            }
        }
        CommandOutcome outcome = takeOutcome(applied, record);
        if (outcome.getErrorCode().isEmpty()) {
            resultHandler.accept(outcome.getResult());
        }
    }

    private CommandOutcome takeOutcome(CatalogState applied, CatalogRecord record) {
        try {
            return CatalogStateMachine.findOutcome(applied, record).orElseThrow();
        } finally {
            pendingSequences.remove(record.getSequence());
        }
    }

    private synchronized CatalogRecord createRecord(long epoch, CatalogCommand command) {
        pendingSequences.add(++lastSequence);
        // A cluster before version 2 is upgraded by a full stop, so its first session sets the latest version.
        CatalogState current = getLocalState();
        ClusterVersion version = current.predatesRollingUpgrades()
                ? VersionRange.SUPPORTED.getLatestVersion()
                : current.getClusterVersion();
        return CatalogRecord.newBuilder()
                .setFormatVersion(version.getCatalogFormat())
                .setCoordinatorId(coordinatorId)
                .setBootId(bootId)
                .setSequence(lastSequence)
                .setFirstPendingSequence(pendingSequences.first())
                .setEpoch(epoch)
                .setTimeMicros(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()))
                .setCommand(command)
                .build();
    }

    private void completeWatch(CompletableFuture<CatalogState> watch, Predicate<CatalogState> condition) {
        CatalogState current = getLocalState();
        try {
            if (condition.test(current)) {
                watch.complete(current);
            }
        } catch (RuntimeException exception) {
            watch.completeExceptionally(exception);
        }
    }

    private void notifyListener(Consumer<CatalogState> listener) {
        try {
            listener.accept(getLocalState());
        } catch (RuntimeException exception) {
            LOGGER.error("A catalog change listener failed", exception);
        }
    }
}
