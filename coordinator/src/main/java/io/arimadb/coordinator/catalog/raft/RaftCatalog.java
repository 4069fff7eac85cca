package io.arimadb.coordinator.catalog.raft;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.GuardedTask;
import io.arimadb.coordinator.catalog.AbstractCatalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.coordinator.catalog.CoordinatorProgress;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.coordinator.catalog.raft.admission.Admission;
import io.arimadb.coordinator.catalog.raft.witness.CommitConfirmation;
import io.arimadb.coordinator.catalog.raft.witness.PeerClient;
import io.arimadb.coordinator.catalog.raft.witness.WorkerWitnesses;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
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
import java.util.function.Function;
import java.util.function.IntSupplier;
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
    private final PeerClient peers;
    private final LeaderServices leaderServices = new LeaderServices();
    private final RaftNode node;
    private final QuorumTracker quorumTracker;
    private final PeerMonitor monitor;
    private final CompletableFuture<Boolean> joined = new CompletableFuture<>();
    /** Done once enough witnesses have answered that no read or commit can use a rolled-back catalog. */
    private final CompletableFuture<Boolean> surveyed = new CompletableFuture<>();

    private volatile boolean closed;
    /** Why {@link #surveyed} is not done. */
    private volatile Optional<String> witnessShortage = Optional.empty();

    private long joinedRecoveryTerm;

    private RaftCatalog(CoordinatorConfig config, Duration timeout) throws IOException {
        super(config.coordinatorId());
        this.config = config;
        this.timeout = timeout;
        peers = new PeerClient(config);
        node = new RaftNode(
                config,
                peers,
                this,
                this::publishState,
                leaderServices::requestCheck,
                position -> watchState(
                        state -> state.getLineage().includesRecord(position.getIncarnation(), position.getLogIndex())));
        quorumTracker = new QuorumTracker(config.peers().size(), System::nanoTime);
        monitor = new PeerMonitor(node, peers, quorumTracker);
    }

    /** Opens the local log and returns. Joining the cluster continues in the background, and calls wait for it. */
    public static RaftCatalog start(CoordinatorConfig config) {
        return start(config, DEFAULT_TIMEOUT);
    }

    static RaftCatalog start(CoordinatorConfig config, Duration timeout) {
        RaftCatalog catalog = RpcCalls.call(() -> new RaftCatalog(config, timeout));
        try {
            catalog.node.openLog();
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
        catalog.monitor.start();
        Thread.ofPlatform().daemon().name("catalog-session").start(catalog::maintainSession);
        return catalog;
    }

    /** Returns whether this coordinator has joined the cluster, is up to date and knows a leader. */
    public boolean isReady() {
        return joined.isDone() && getLeaderId().isPresent();
    }

    /** Returns the cluster of this data directory, or an empty string while it has none. It does not block. */
    public String getClusterId() {
        return node.getClusterId();
    }

    /** Lets this coordinator give up its leadership to one that has more live workers. */
    public void setLiveWorkerCount(IntSupplier supplier) {
        node.setLiveWorkerCount(supplier);
    }

    /** Describes a stalled or unwritable disk on this coordinator, or a catalog that may lack commits. It does not block. */
    public Optional<String> findFault() {
        return node.findFailure()
                .or(node::findDiskFault)
                .or(node::findUnwitnessedRecovery)
                .or(() -> witnessShortage.filter(_ -> !surveyed.isDone()));
    }

    /** Asks every coordinator for its status. This needs no majority. */
    public List<CoordinatorRow> getCoordinators() {
        CoordinatorStatus local = node.getStatus();
        Map<Integer, ListenableFuture<CoordinatorStatus>> replies = peers.exchangeStatus(local);
        List<CoordinatorRow> rows = new ArrayList<>();
        for (int id = 0; id < config.peers().size(); id++) {
            ListenableFuture<CoordinatorStatus> reply = replies.getOrDefault(id, Futures.immediateFuture(local));
            CoordinatorStatus status = Blocking.await(Futures.catching(
                    reply,
                    Exception.class,
                    _ -> CoordinatorStatus.getDefaultInstance(),
                    MoreExecutors.directExecutor()));
            rows.add(new CoordinatorRow(
                    id,
                    config.peers().get(id).rpcAddress(),
                    id == getCoordinatorId(),
                    CoordinatorRow.Role.of(status),
                    status.getTerm(),
                    status.getCommitIndex()));
        }
        return rows;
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
        if (!surveyed.isDone() && !isAdministrator(selector.apply(state))) {
            waitUntilSurveyed();
        }
        // A prompt confirmation costs less than a selector over a large catalog.
        if (!node.arePeersLate() && tryConfirmState(state, RETRY_CHECK_INTERVAL)) {
            return;
        }
        if (node.getServer().getUnconfirmedChanges().affects(state, selector) && !tryConfirmState(state, timeout)) {
            throw isWaitAborted()
                    ? createWaitFailure()
                    : new ArimadbException(
                            ErrorCode.UNAVAILABLE,
                            "the latest change cannot be read yet: " + describeMissingConfirmation());
        }
    }

    @Override
    public boolean tryConfirmState(CatalogState state, Duration confirmationTimeout) {
        return node.getServer().getUnconfirmedChanges().isConfirmed(state)
                || tryConfirmPosition(state, confirmationTimeout);
    }

    @Override
    public CatalogState readUnconfirmed() {
        waitUntilJoined();
        return readLatestState();
    }

    @Override
    public void addLeaderService(LeaderService service) {
        leaderServices.addService(service);
    }

    @Override
    public OptionalInt getLeaderId() {
        return node.getLeaderId();
    }

    @Override
    public List<CoordinatorProgress> getCoordinatorProgress() {
        return node.getCoordinatorProgress();
    }

    @Override
    public void raiseCatchUpIndex(long logIndex) {
        node.getTransport().raiseCatchUpIndex(logIndex);
    }

    /** Tells the peers not to hand this coordinator the leadership. It keeps serving until {@link #close}. */
    public void markStopping() {
        node.markStopping();
    }

    /** See {@link LeadershipTransfer#transferLeadership}. */
    public void transferLeadership() {
        new LeadershipTransfer(node, peers).transferLeadership();
    }

    @Override
    public void close() {
        closed = true;
        leaderServices.close();
        peers.close();
        monitor.close();
        node.close();
    }

    RaftNode getNode() {
        return node;
    }

    RaftServer.Division getDivision() {
        return node.getDivision();
    }

    CoordinatorStatus getStatus() {
        return node.getStatus();
    }

    @Override
    protected void appendRecord(CatalogRecord record) {
        if (record.getSerializedSize() > RaftSettings.MAX_RECORD_BYTES) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the catalog record has %d bytes and the limit is %d; use smaller transactions"
                            .formatted(record.getSerializedSize(), RaftSettings.MAX_RECORD_BYTES));
        }
        if (CommitConfirmation.isRequired(record) && !record.getCommand().hasDecommissionWorker()) {
            waitUntilSurveyed();
        }
        RecordSender sender = new RecordSender(node, record);
        CompletableFuture<CatalogState> applied = watchState(
                state -> CatalogStateMachine.findOutcome(state, record).isPresent());
        boolean isApplied = waitForCommand(applied, sender::sendIfNeeded, () -> {});
        applied.cancel(false);
        if (!isApplied) {
            ArimadbException cause = createWaitFailure();
            throw sender.hasSent()
                    ? new ArimadbException(
                            ErrorCode.OUTCOME_UNKNOWN, "the change may or may not be committed: " + cause.getMessage())
                    : cause;
        }
        if (CommitConfirmation.decommissionsDownWorker(record)) {
            var _ = tryConfirmPosition(getLocalState(), WorkerWitnesses.TIMEOUT);
        } else if (CommitConfirmation.isRequired(record)) {
            confirmCommit(record, applied.resultNow());
        }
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
            try (ConfirmationRequest request = new ConfirmationRequest(node, getPositionIndex(state))) {
                isConfirmed = waitForCommand(request.getResult(), request::sendIfNeeded, request::sendIfNeeded);
            }
        } else {
            CommitConfirmation confirmation = node.createConfirmation();
            isConfirmed =
                    waitForCommand(confirmation.getResult(), confirmation::sendIfNeeded, confirmation::sendIfNeeded);
        }
        if (!isConfirmed) {
            throw new ArimadbException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the change may or may not be committed: "
                            + (isWaitAborted() ? createWaitFailure().getMessage() : describeMissingConfirmation()));
        }
    }

    private boolean tryConfirmPosition(CatalogState state, Duration confirmationTimeout) {
        try (ConfirmationRequest request = new ConfirmationRequest(node, getPositionIndex(state))) {
            return retryUntilDone(request.getResult(), request::sendIfNeeded, confirmationTimeout);
        }
    }

    private static long getPositionIndex(CatalogState state) {
        return state.getLineage().position().getLogIndex();
    }

    private boolean isWaitAborted() {
        return Thread.currentThread().isInterrupted()
                || closed
                || node.findFailure().isPresent();
    }

    private String describeMissingConfirmation() {
        return "only a bare majority of coordinators has it, and fewer than %s saved its position within %d s, not counting those that have just joined or changed their zone; start the missing coordinators or workers"
                .formatted(node.getWitnesses().describeConfirmation(getLocalState()), timeout.toSeconds());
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
        if (quorumTracker.isQuorumLost()) {
            throw createWaitFailure(Admission.SURVEY_TIMEOUT);
        }
    }

    private CatalogState readLatestState() {
        return readLatestState(() -> {});
    }

    /** {@code precondition} runs before each attempt to find the leader, and ends the read by throwing. */
    private CatalogState readLatestState(Runnable precondition) {
        Map<String, CatalogPosition> earlierReports = node.getRollbackGuard().getOpenReports();
        ReadIndexRequest request = new ReadIndexRequest(node);
        Runnable attempt = () -> {
            precondition.run();
            request.sendIfNeeded();
        };
        if (retryUntilDone(request.getResult(), attempt, timeout)) {
            quorumTracker.recordQuorum();
            CoordinatorStatus leader = request.getResult().resultNow();
            long readIndex = leader.getCommitIndex();
            node.getHistory()
                    .mergeConfirmation(
                            leader.getHistory().getClusterId(),
                            leader.getHistory().getConfirmedCommit());
            CompletableFuture<CatalogState> applied = watchState(state -> state.getLogIndex() >= readIndex);
            if (retryUntilDone(applied, () -> {}, timeout)) {
                node.getRollbackGuard().verifyRead(earlierReports, applied.resultNow());
                if (leader.getCoordinatorId() != getCoordinatorId()) {
                    node.getDivergenceGuard().recordPeerStatus(leader);
                }
                if (node.findFailure().isEmpty()) {
                    return applied.resultNow();
                }
            }
            applied.cancel(false);
        }
        throw createWaitFailure();
    }

    private void maintainSession() {
        GuardedTask task = new GuardedTask("catalog session", this::checkSession);
        while (!closed) {
            Blocking.sleep(joined.isDone() ? WITNESS_CHECK_INTERVAL : RETRY_CHECK_INTERVAL);
            if (!closed
                    && node.getAdmission().getStage() == Admission.Stage.VOTING
                    && node.getVersionGuard().findMismatch().isEmpty()) {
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
        } else if (!node.getRollbackGuard().getOpenReports().isEmpty()) {
            // The read decides whether the local state only lags, without waiting for a client to ask.
            readLatestState();
        } else if (!surveyed.isDone()) {
            surveyWitnesses();
        } else if (getLocalState().getWorkers().stream()
                        .mapToLong(WorkerEntry::version)
                        .max()
                        .orElse(0)
                > node.getConfirmedIndex()) {
            // Until this succeeds, commits depend on the previous set of workers too.
            var _ = tryConfirmPosition(getLocalState(), WITNESS_CHECK_INTERVAL);
        } else {
            // A fit that nobody has read yet must stay readable if nodes fail next.
            var _ = tryConfirmState(getLocalState(), WITNESS_CHECK_INTERVAL);
        }
    }

    private void completeJoin() throws IOException {
        if (config.peers().size() == 1) {
            surveyWitnesses();
        } else {
            surveyed.complete(true);
        }
        boolean isNewCluster = readLatestState().getClusterId().isEmpty();
        startSession();
        joinedRecoveryTerm = getLocalState().getLineage().recoveryTerm();
        if (isNewCluster) {
            executeInSession(
                    0,
                    CatalogCommands.createCluster(
                            UUID.randomUUID().toString(),
                            config.replicationFactor(),
                            config.chunkRows(),
                            config.administratorVerifier()));
        }
        node.getVersionGuard().checkCurrentVersion(getLocalState().getClusterVersion());
        LOGGER.info(
                "Joined cluster {} at log index {}",
                getLocalState().getClusterId(),
                getLocalState().getLogIndex());
        joined.complete(true);
        leaderServices.start(() -> node.findFailure().isPresent() ? 0 : node.getLeaderEpoch());
    }

    /** Ratis elects a single member without a vote, which a witness could have prevented. */
    private void surveyWitnesses() {
        Optional<String> shortage = node.getWitnesses().findShortage(readLatestState(), Map.of());
        // The read throws if an answer has revealed a rollback.
        readLatestState();
        shortage.ifPresentOrElse(_ -> witnessShortage = shortage, () -> surveyed.complete(true));
    }

    @Override
    protected void waitUntilJoined() {
        if (!retryUntilDone(joined, () -> {}, timeout)) {
            throw createWaitFailure();
        }
    }

    /** Runs {@code attempt} at intervals until {@code result} is done. Gives up on timeout, interruption, shutdown or a failure of this node. */
    private boolean retryUntilDone(Future<?> result, Runnable attempt, Duration retryTimeout) {
        long startNanos = System.nanoTime();
        while (!result.isDone()
                && !closed
                && node.findFailure().isEmpty()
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

    private ArimadbException createWaitFailure() {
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
            return fault.equals(node.getServer().findWriteFailure()) ? fault.get() : "is unavailable: " + fault.get();
        }
        try {
            node.checkWritable();
        } catch (IOException e) {
            return "cannot write its catalog in %s: %s".formatted(config.dataDirectory(), e.getMessage());
        }
        return "could not reach a leader and a majority of the %d coordinators within %d s%s"
                .formatted(
                        config.peers().size(),
                        waitTime.toSeconds(),
                        node.findMissingCommit()
                                .or(node::findWitnessShortage)
                                .map("; "::concat)
                                .orElse(""));
    }
}
