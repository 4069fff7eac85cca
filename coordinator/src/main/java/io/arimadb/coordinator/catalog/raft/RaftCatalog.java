package io.arimadb.coordinator.catalog.raft;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.GuardedTask;
import io.arimadb.coordinator.catalog.AbstractCatalog;
import io.arimadb.coordinator.catalog.AppliedState;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.coordinator.catalog.CoordinatorProgress;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.coordinator.catalog.raft.admission.Admission;
import io.arimadb.coordinator.catalog.raft.witness.CommitConfirmation;
import io.arimadb.coordinator.catalog.raft.witness.WorkerWitnesses;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.CoordinatorAddresses;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog, replicated by Raft. A command is sent to the leader, again after each failure or leader change, until its
 * outcome appears in the local state. So a lost reply or a paused leader never decides what the caller is told.
 */
public final class RaftCatalog extends AbstractCatalog implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftCatalog.class);
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
    /** How often a waiting call checks whether to retry. Success wakes it at once. */
    private static final Duration RETRY_CHECK_INTERVAL = Duration.ofMillis(50);

    private static final Duration WITNESS_CHECK_INTERVAL = Duration.ofMillis(250);
    /** How long an interrupted command still waits for its outcome. */
    private static final Duration INTERRUPTED_TIMEOUT = Duration.ofSeconds(1);

    private final CoordinatorConfig config;
    private final Duration timeout;
    private final LeaderServices leaderServices = new LeaderServices();
    private final RaftHost host;
    private final GenerationMonitor generations;
    private final CompletableFuture<Boolean> joined = new CompletableFuture<>();
    /** Done once enough witnesses have answered that no read or commit can use a rolled-back catalog. */
    private final CompletableFuture<Boolean> surveyed = new CompletableFuture<>();

    private volatile boolean closed;
    private volatile boolean isStopping;
    private volatile Supplier<List<Integer>> liveWorkerIds = List::of;
    private volatile Supplier<Integer> reachedWorkerCount = () -> 0;
    /** Why {@link #surveyed} is not done. */
    private volatile Optional<String> witnessShortage = Optional.empty();

    private long joinedRecoveryTerm;
    private final Object sessionLock = new Object();
    private volatile boolean hasSession;

    private RaftCatalog(CoordinatorConfig config, Duration timeout) throws IOException {
        super(config.coordinatorId());
        this.config = config;
        this.timeout = timeout;
        host = new RaftHost(
                config,
                new RaftNode.Owner(
                        this,
                        this::applyState,
                        leaderServices::requestCheck,
                        position -> watchState(state ->
                                state.getLineage().includesRecord(position.getIncarnation(), position.getLogIndex())),
                        () -> liveWorkerIds.get(),
                        () -> reachedWorkerCount.get(),
                        () -> isStopping));
        generations = new GenerationMonitor(config, host);
    }

    /** Opens the local log and returns. Joining the cluster continues in the background, and calls wait for it. */
    public static RaftCatalog start(CoordinatorConfig config) {
        return start(config, DEFAULT_TIMEOUT);
    }

    static RaftCatalog start(CoordinatorConfig config, Duration timeout) {
        RaftCatalog catalog = RpcCalls.call(() -> new RaftCatalog(config, timeout));
        try {
            catalog.host.start(catalog.generations);
        } catch (IOException | RuntimeException e) {
            catalog.close();
            throw new ArimadbException(
                    ErrorCode.IO_ERROR,
                    "cannot open the catalog in %s: %s"
                            .formatted(
                                    config.dataDirectory(),
                                    Throwables.getRootCause(e).getMessage()),
                    e);
        }
        catalog.generations.start();
        Thread.ofPlatform().daemon().name("catalog-session").start(catalog::maintainSession);
        return catalog;
    }

    /** Returns whether this coordinator has joined the cluster, is up to date and knows a leader. */
    public boolean isReady() {
        return joined.isDone() && getLeaderId().isPresent();
    }

    /** Returns the cluster of this data directory, or an empty string while it has none. It does not block. */
    public String getClusterId() {
        return getNode().getClusterId();
    }

    /** Lets this coordinator give up its leadership to one that has more live workers. Its peers are sent {@code reachedCount}. */
    public void setLiveWorkers(Supplier<List<Integer>> liveIds, Supplier<Integer> reachedCount) {
        // Each read asks for a status, and there may be 1,000 workers.
        liveWorkerIds = Suppliers.memoizeWithExpiration(liveIds::get, Duration.ofSeconds(1));
        reachedWorkerCount = Suppliers.memoizeWithExpiration(reachedCount::get, Duration.ofSeconds(1));
    }

    /** Describes a stalled or unwritable disk on this coordinator, or a catalog that may lack commits. It does not block. */
    public Optional<String> findFault() {
        RaftNode current = getNode();
        return current.findFailure()
                .or(generations::findJoinFailure)
                .or(current::findDiskFault)
                .or(current::findUnwitnessedRecovery)
                .or(() -> witnessShortage.filter(_ -> !surveyed.isDone()));
    }

    /** Asks every coordinator for its status. This needs no majority. */
    public List<CoordinatorRow> getCoordinators() {
        RaftNode current = host.waitForNode();
        try {
            return CoordinatorRow.fetchRows(current);
        } catch (ArimadbException e) {
            if (current.isSuperseded()) {
                return CoordinatorRow.fetchRows(host.waitForNode());
            }
            throw e;
        }
    }

    @Override
    public CoordinatorAddresses getCoordinatorAddresses() {
        // Before the survey's end, the other coordinators may still refuse a recovery.
        long recoveryTerm = isSurveyed() ? getLocalState().getLineage().recoveryTerm() : 0;
        RaftNode current = getNode();
        return CoordinatorAddresses.newBuilder()
                .setRecoveryTerm(recoveryTerm)
                .setGeneration(current.getGeneration())
                .addAllAddresses(Lists.transform(current.getConfig().getRpcAddresses(), NodeAddress::toString))
                .build();
    }

    /** Returns the RPC addresses of the current coordinators, by id. */
    public List<NodeAddress> getRpcAddresses() {
        return getNode().getConfig().getRpcAddresses();
    }

    public CoordinatorChanger getChanger() {
        return new CoordinatorChanger(this, generations, config.peers(), timeout);
    }

    @Override
    public CatalogState read() {
        return read(Function.identity());
    }

    @Override
    public CatalogState readForLogin(String userName) {
        if (!retryUntilDone(joined, this::checkQuorum, timeout)) {
            throw createWaitFailure();
        }
        CatalogState state = readLatestState(this::checkQuorum);
        confirmRead(state, current -> current.findUser(userName));
        return state;
    }

    @Override
    public void confirmRead(CatalogState state, Function<CatalogState, ?> selector) {
        if (!surveyed.isDone()) {
            if (isAdministrator(selector.apply(state))) {
                return;
            }
            waitUntilSurveyed();
        }
        // A prompt confirmation costs less than a selector over a large catalog.
        if (!getNode().arePeersLate() && tryConfirmState(state, RETRY_CHECK_INTERVAL)) {
            return;
        }
        if (getNode().getServer().getUnconfirmedChanges().affects(state, selector)
                && !tryConfirmState(state, timeout)) {
            throw isWaitAborted()
                    ? createWaitFailure()
                    : new ArimadbException(
                            ErrorCode.UNAVAILABLE,
                            "the latest change cannot be read yet: " + describeMissingConfirmation());
        }
    }

    @Override
    public boolean tryConfirmState(CatalogState state, Duration confirmationTimeout) {
        return getNode().getServer().getUnconfirmedChanges().isConfirmed(state)
                || tryConfirmPosition(state, confirmationTimeout);
    }

    @Override
    public boolean isSurveyed() {
        return surveyed.isDone();
    }

    @Override
    public CatalogState readUnconfirmed() {
        waitUntilJoined();
        return readLatestState(this::checkLeaderLink);
    }

    @Override
    public void addLeaderService(LeaderService service) {
        leaderServices.addService(service);
    }

    @Override
    public OptionalInt getLeaderId() {
        return getNode().getLeaderId();
    }

    @Override
    public List<CoordinatorProgress> getCoordinatorProgress() {
        return getNode().getCoordinatorProgress();
    }

    @Override
    public void raiseCatchUpIndex(long logIndex) {
        getNode().getTransport().raiseCatchUpIndex(logIndex);
    }

    /** Tells the peers not to hand this coordinator the leadership. It keeps serving until {@link #close}. */
    public void markStopping() {
        isStopping = true;
    }

    /** See {@link LeadershipTransfer#transferLeadership}. */
    public void transferLeadership() {
        new LeadershipTransfer(getNode()).transferLeadership();
    }

    @Override
    public void close() {
        closed = true;
        leaderServices.close();
        generations.close();
        host.close();
    }

    RaftNode getNode() {
        return host.getNode();
    }

    int getRaftPort() {
        return host.getPort();
    }

    RaftServer.Division getDivision() {
        return getNode().getDivision();
    }

    CoordinatorStatus getStatus() {
        return getNode().getStatus();
    }

    @Override
    protected CatalogState appendRecord(CatalogRecord record) {
        if (record.getSerializedSize() > RaftSettings.MAX_RECORD_BYTES) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the catalog record has %d bytes and the limit is %d; use smaller transactions"
                            .formatted(record.getSerializedSize(), RaftSettings.MAX_RECORD_BYTES));
        }
        if (CommitConfirmation.isRequired(record) && !record.getCommand().hasDecommissionWorker()) {
            waitUntilSurveyed();
        }
        if (!record.getCommand().hasStartSession()) {
            ensureSession();
        }
        RecordSender sender = new RecordSender(record);
        CompletableFuture<CatalogState> applied = watchState(
                state -> CatalogStateMachine.findOutcome(state, record).isPresent());
        Runnable attempt = () -> {
            if (!sender.hasSent()) {
                checkLeaderLink();
            }
            runOnNode(sender::sendIfNeeded);
        };
        boolean isApplied;
        try {
            isApplied = waitForCommand(applied, attempt, () -> {});
        } finally {
            applied.cancel(false);
        }
        if (!isApplied) {
            ArimadbException cause = createWaitFailure();
            throw sender.hasSent()
                    ? new ArimadbException(
                            ErrorCode.OUTCOME_UNKNOWN, "the change may or may not be committed: " + cause.getMessage())
                    : cause;
        }
        if (CommitConfirmation.decommissionsDownWorker(record)) {
            var _ = tryConfirmPosition(getLocalState(), WorkerWitnesses.TIMEOUT);
        } else if (CommitConfirmation.isRequired(record) && surveyed.isDone()) {
            confirmCommit(record, applied.resultNow());
        }
        return applied.resultNow();
    }

    /** An administrator must be able to log in, list the workers and decommission those that keep the survey incomplete. */
    private static boolean isAdministrator(Object selection) {
        return selection instanceof Optional<?> found
                && found.orElse(null) instanceof User user
                && user.isAdministrator();
    }

    private void waitUntilSurveyed() {
        if (!retryUntilDone(surveyed, () -> {}, timeout)) {
            throw createWaitFailure();
        }
    }

    /** {@code state} is the first local one that includes {@code record}. */
    private void confirmCommit(CatalogRecord record, CatalogState state) {
        boolean isConfirmed;
        if (CommitConfirmation.isFrequent(record)) {
            try (ConfirmationRequest request = new ConfirmationRequest(getNode(), getPositionIndex(state))) {
                isConfirmed = waitForCommand(request.getResult(), request::sendIfNeeded, request::sendIfNeeded);
            }
        } else {
            RaftNode current = getNode();
            CommitConfirmation confirmation = current.createConfirmation();
            Runnable attempt = () -> {
                if (current.isSuperseded()) {
                    confirmation.getResult().complete(true);
                } else {
                    confirmation.sendIfNeeded();
                }
            };
            isConfirmed = waitForCommand(confirmation.getResult(), attempt, attempt);
        }
        if (!isConfirmed) {
            throw new ArimadbException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the change may or may not be committed: "
                            + (isWaitAborted() ? createWaitFailure().getMessage() : describeMissingConfirmation()));
        }
        saveConfirmedWorkers();
    }

    /** A single coordinator has no peer from which it could learn after a crash that its latest workers are witnesses. */
    private void saveConfirmedWorkers() {
        RaftNode current = getNode();
        try {
            if (current.getConfig().peers().size() == 1) {
                current.getHistory().saveConfirmedWorkers();
            }
        } catch (IOException | ArimadbException e) {
            // The commit is confirmed nevertheless, and PeerMonitor repeats the save and reports its failure.
            LOGGER.debug("Cannot save the confirmed workers", e);
        }
    }

    private boolean tryConfirmPosition(CatalogState state, Duration confirmationTimeout) {
        if (!surveyed.isDone()) {
            return false;
        }
        try (ConfirmationRequest request = new ConfirmationRequest(getNode(), getPositionIndex(state))) {
            return retryUntilDone(request.getResult(), request::sendIfNeeded, confirmationTimeout);
        }
    }

    private static long getPositionIndex(CatalogState state) {
        return state.getLineage().position().getLogIndex();
    }

    boolean isWaitAborted() {
        return Thread.currentThread().isInterrupted()
                || closed
                || getNode().findFailure().isPresent();
    }

    private String describeMissingConfirmation() {
        String format = getNode().getConfig().peers().size() == 1
                ? "a single coordinator needs witnesses, and fewer than %s saved its position within %d s, not counting those that have just joined; start or decommission the missing workers"
                : "not all coordinators have it, and fewer than %s saved its position within %d s, not counting those that have just joined or changed their zone; start the missing coordinators or workers";
        return format.formatted(getNode().getWitnesses().describeConfirmation(getLocalState()), timeout.toSeconds());
    }

    /** An interruption shortens the wait, during which {@code interruptedAttempt} replaces {@code attempt}. */
    private boolean waitForCommand(Future<?> result, Runnable attempt, Runnable interruptedAttempt) {
        boolean isDone = retryUntilDone(result, attempt, timeout);
        if (!isDone && Thread.interrupted()) {
            isDone = retryUntilDone(result, interruptedAttempt, INTERRUPTED_TIMEOUT);
            Thread.currentThread().interrupt();
        }
        return isDone;
    }

    private void checkQuorum() {
        if (getNode().getQuorumTracker().isQuorumLost()) {
            throw createWaitFailure(Admission.SURVEY_TIMEOUT);
        }
    }

    /** The other coordinators serve meanwhile, so no election will end this wait. */
    private void checkLeaderLink() {
        if (getNode().getQuorumTracker().isLeaderLinkLost()) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "coordinator %d has been cut off from the leader for over %d s; connect to another coordinator"
                            .formatted(getCoordinatorId(), Admission.SURVEY_TIMEOUT.toSeconds()));
        }
    }

    private CatalogState readLatestState() {
        return readLatestState(() -> {});
    }

    /** {@code precondition} runs before each attempt to find the leader or to reach its commit index, and ends the read by throwing. */
    private CatalogState readLatestState(Runnable precondition) {
        Map<String, CatalogPosition> earlierReports =
                getNode().getRollbackGuard().getOpenReports();
        ReadIndexRequest request = new ReadIndexRequest();
        Runnable attempt = () -> {
            precondition.run();
            runOnNode(node -> request.sendIfNeeded(node, getAppliedState().term()));
        };
        if (retryUntilDone(request.getResult(), attempt, timeout)) {
            RaftNode reader = request.getResult().resultNow().node();
            CoordinatorStatus leader = request.getResult().resultNow().leader();
            reader.getHistory()
                    .mergeConfirmation(
                            leader.getHistory().getClusterId(),
                            leader.getHistory().getConfirmedCommit());
            if (waitForState(
                    state -> state.getLogIndex() >= leader.getCommitIndex() || reader.isSealed(), precondition)) {
                reader.getQuorumTracker().recordQuorum();
                CatalogState reached = getLocalState();
                if (reader.isSealed()) {
                    // The next generation may have committed more.
                    return readLatestState(precondition);
                }
                getNode().getRollbackGuard().verifyRead(earlierReports, reached);
                if (leader.getCoordinatorId() != getCoordinatorId()) {
                    reader.getDivergenceGuard().recordPeerStatus(leader);
                }
                boolean isDecided = waitForState(
                        _ -> {
                            AppliedState latest = getAppliedState();
                            return latest.includesCommitsOf(leader)
                                    || latest.term() > leader.getTerm()
                                    || reader.isSealed();
                        },
                        precondition);
                if (isDecided && getNode().findFailure().isEmpty()) {
                    AppliedState applied = getAppliedState();
                    return applied.includesCommitsOf(leader) && !reader.isSealed()
                            ? applied.state()
                            : readLatestState(precondition);
                }
            }
        }
        throw createWaitFailure();
    }

    private boolean waitForState(Predicate<CatalogState> condition, Runnable precondition) {
        CompletableFuture<CatalogState> watch = watchState(condition);
        try {
            return retryUntilDone(watch, precondition, timeout);
        } finally {
            watch.cancel(false);
        }
    }

    /** The caller repeats {@code action}, so its failure on a node that is being replaced is none. */
    private void runOnNode(Consumer<RaftNode> action) {
        RaftNode current = getNode();
        try {
            if (current.getGeneration() == host.getOpenGeneration()) {
                action.accept(current);
            }
        } catch (ArimadbException e) {
            if (!current.isSuperseded()) {
                throw e;
            }
        }
    }

    private void applyState(AppliedState applied) {
        publishState(applied);
        if (applied.state().getCoordinators().getGeneration() > host.getOpenGeneration()) {
            generations.requestCheck();
        }
    }

    /** A leader whose generation has ended may share its term with one of the next. */
    private long getServiceEpoch() {
        RaftNode current = getNode();
        long epoch = current.getLeaderEpoch();
        return current.findFailure().isPresent() || current.isSealed() || !surveyed.isDone() ? 0 : epoch;
    }

    private void maintainSession() {
        GuardedTask task = new GuardedTask("catalog session", this::checkSession);
        while (!closed) {
            Blocking.sleep(joined.isDone() ? WITNESS_CHECK_INTERVAL : RETRY_CHECK_INTERVAL);
            if (!closed
                    && getNode().getAdmission().getStage() == Admission.Stage.VOTING
                    && getNode().getVersionGuard().findMismatch().isEmpty()) {
                task.run();
            }
        }
    }

    private void checkSession() throws IOException {
        if (!joined.isDone()) {
            completeJoin();
        } else if (getLocalState().getLineage().recoveryTerm() != joinedRecoveryTerm) {
            // This coordinator ran through a recovery, and the recovered state may predate its boot.
            startSession();
            joinedRecoveryTerm = getLocalState().getLineage().recoveryTerm();
        } else if (!getNode().getRollbackGuard().getOpenReports().isEmpty()) {
            // The read decides whether the local state only lags, without waiting for a client to ask.
            readLatestState();
        } else if (!surveyed.isDone()) {
            surveyWitnesses();
        } else if (getLocalState().getWorkers().stream()
                        .mapToLong(WorkerEntry::version)
                        .max()
                        .orElse(0)
                > getNode().getConfirmedIndex()) {
            // Until this succeeds, commits depend on the previous set of workers too.
            var _ = tryConfirmPosition(getLocalState(), WITNESS_CHECK_INTERVAL);
            saveConfirmedWorkers();
        } else {
            // A fit that nobody has read yet must stay readable if nodes fail next.
            var _ = tryConfirmState(getLocalState(), WITNESS_CHECK_INTERVAL);
        }
    }

    private void completeJoin() throws IOException {
        boolean isNewCluster = readLatestState().getClusterId().isEmpty();
        surveyWitnesses();
        if (getLocalState().predatesRollingUpgrades()) {
            // The session raises the cluster version, which workers need to join. Such a cluster cannot have grown.
            ensureSession();
        }
        joinedRecoveryTerm = getLocalState().getLineage().recoveryTerm();
        if (isNewCluster) {
            executeInSession(
                    0,
                    CatalogCommands.createCluster(
                            UUID.randomUUID().toString(),
                            config.replicationFactor(),
                            config.chunkRows() == 0 ? ChunkBoundaries.DEFAULT_CHUNK_ROWS : config.chunkRows(),
                            config.administratorVerifier()));
        }
        getNode().getVersionGuard().checkCurrentVersion(getLocalState().getClusterVersion());
        LOGGER.info(
                "Joined cluster {} at log index {}",
                getLocalState().getClusterId(),
                getLocalState().getLogIndex());
        joined.complete(true);
        leaderServices.start(this::getServiceEpoch);
    }

    /** Ratis elects a single member without a vote, which a witness could have prevented. */
    private void surveyWitnesses() {
        CatalogState state = readLatestState();
        // Only after that read is the generation current.
        RaftNode current = getNode();
        if (current.getConfig().peers().size() == 1) {
            Optional<String> shortage = current.getWitnesses()
                    .findShortage(
                            state, current.getHistory().getConfirmedCommit(), Map.of(), /* excludesCopies= */ false);
            // The read throws if an answer has revealed a rollback.
            readLatestState();
            if (shortage.isPresent()) {
                witnessShortage = shortage;
                return;
            }
        }
        ensureSession();
        surveyed.complete(true);
        leaderServices.requestCheck();
    }

    /** On an old disk, any record starts a history that the cluster lacks. So the session waits for the end of the survey, or for a command. */
    private void ensureSession() {
        if (!hasSession) {
            synchronized (sessionLock) {
                startSession();
                hasSession = true;
            }
        }
    }

    @Override
    protected void waitUntilJoined() {
        if (!retryUntilDone(joined, () -> {}, timeout)) {
            throw createWaitFailure();
        }
    }

    /** Runs {@code attempt} at intervals until {@code result} is done. Gives up on timeout, interruption, shutdown or a failure of this node. */
    boolean retryUntilDone(Future<?> result, Runnable attempt, Duration retryTimeout) {
        long startNanos = System.nanoTime();
        while (!result.isDone()
                && !closed
                && getNode().findFailure().isEmpty()
                && System.nanoTime() - startNanos < retryTimeout.toNanos()) {
            attempt.run();
            try {
                result.get(RETRY_CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException | ExecutionException _) {
                // The loop condition decides whether to go on.
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                break;
            }
        }
        return result.isDone();
    }

    ArimadbException createWaitFailure() {
        return createWaitFailure(timeout);
    }

    private ArimadbException createWaitFailure(Duration waitTime) {
        if (Thread.currentThread().isInterrupted()) {
            return Blocking.toCanceled(new InterruptedException());
        }
        String reason = closed ? "is shutting down" : describeUnavailability(waitTime);
        return new ArimadbException(ErrorCode.UNAVAILABLE, "coordinator %d %s".formatted(getCoordinatorId(), reason));
    }

    private String describeUnavailability(Duration waitTime) {
        Optional<String> fault = findFault();
        if (fault.isPresent()) {
            return fault.equals(getNode().getServer().findWriteFailure())
                    ? fault.get()
                    : "is unavailable: " + fault.get();
        }
        try {
            getNode().checkWritable();
        } catch (IOException e) {
            return "cannot write its catalog in %s: %s".formatted(config.dataDirectory(), e.getMessage());
        }
        if (getNode().isSealed()) {
            return "waits for the coordinators of the last change, and for the workers that confirm it; start those that are down";
        }
        return "could not reach a leader and a majority of the %d coordinators within %d s%s"
                .formatted(
                        getNode().getConfig().peers().size(),
                        waitTime.toSeconds(),
                        getNode()
                                .findMissingCommit()
                                .or(getNode()::findWitnessShortage)
                                .map("; "::concat)
                                .orElse(""));
    }
}
