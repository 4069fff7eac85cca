package io.arimadb.coordinator.catalog.raft;

import static io.arimadb.coordinator.catalog.raft.log.CatalogFiles.GROUP_ID;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.DiskMonitor;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.AppliedState;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CoordinatorProgress;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.coordinator.catalog.WitnessReports;
import io.arimadb.coordinator.catalog.raft.admission.Admission;
import io.arimadb.coordinator.catalog.raft.admission.DivergenceGuard;
import io.arimadb.coordinator.catalog.raft.admission.RecoveryGuard;
import io.arimadb.coordinator.catalog.raft.admission.RollbackGuard;
import io.arimadb.coordinator.catalog.raft.admission.StallGuard;
import io.arimadb.coordinator.catalog.raft.admission.VersionGuard;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.LogEntries;
import io.arimadb.coordinator.catalog.raft.recovery.StoredLog;
import io.arimadb.coordinator.catalog.raft.witness.CommitConfirmation;
import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.coordinator.catalog.raft.witness.PeerClient;
import io.arimadb.coordinator.catalog.raft.witness.PeerLogBounds;
import io.arimadb.coordinator.catalog.raft.witness.WorkerWitnesses;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.CoordinatorStatus;
import io.arimadb.rpc.proto.SurveyWitnessesRequest;
import io.grpc.ServerServiceDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This coordinator's Ratis server in one generation of coordinators, with its guards and its network endpoint. */
final class RaftNode implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftNode.class);
    private static final Duration FORWARDING_TIMEOUT = Duration.ofSeconds(10);

    private final CoordinatorConfig config;
    private final PeerClient peers;
    private final CatalogFiles files;
    private final RollbackGuard rollbackGuard;
    private final StallGuard stallGuard;
    private final VersionGuard versionGuard;
    private final DivergenceGuard divergenceGuard;
    private final WorkerWitnesses witnesses;
    private final WitnessReports reports;
    private final LocalRaftServer server;
    private final WorkerReachGuard reachGuard = new WorkerReachGuard(System::nanoTime);
    private final Supplier<CatalogState> localState;
    private final DiskHistoryStore history;
    private final PeerLogBounds logBounds;
    private final Admission admission;
    private final RaftTransport transport;
    private final MessageSerializer serializer = new MessageSerializer();
    private final Owner owner;
    private final Executor handlerThreads;
    private final CallCoalescer<CoordinatorStatus> readIndexCalls;
    private final CallCoalescer<Boolean> confirmations;
    private final QuorumTracker quorumTracker;
    private final PeerMonitor monitor;
    private final AtomicBoolean arePeersLate = new AtomicBoolean();
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong lastCallId = new AtomicLong();
    private final ServerServiceDefinition service;
    private volatile Optional<CatalogPosition> recovery = Optional.empty();
    private volatile boolean isRecoveryWitnessed;
    private volatile boolean isSuperseded;
    private volatile Optional<String> exclusion = Optional.empty();
    private volatile Optional<String> witnessShortage = Optional.empty();

    /**
     * What the nodes of all generations share.
     *
     * @param positionWatcher returns a future of the local state that includes a position
     */
    record Owner(
            Catalog catalog,
            Consumer<AppliedState> stateListener,
            Runnable roleListener,
            Function<CatalogPosition, CompletableFuture<?>> positionWatcher,
            Supplier<List<Integer>> liveWorkerIds,
            Supplier<Integer> reachedWorkerCount,
            BooleanSupplier isStopping) {}

    /** Does not touch the log before {@link #start}. {@code config} has the coordinators of the generation of {@code history}. */
    RaftNode(
            CoordinatorConfig config,
            CatalogFiles files,
            DiskHistoryStore history,
            Owner owner,
            Executor handlerThreads) {
        this.config = config;
        this.files = files;
        this.history = history;
        this.owner = owner;
        this.handlerThreads = handlerThreads;
        readIndexCalls = new CallCoalescer<>(this::sendReadIndexRequest, handlerThreads, System::nanoTime);
        confirmations = new CallCoalescer<>(this::startConfirmation, handlerThreads, System::nanoTime);
        peers = new PeerClient(config, history.getCoordinators().getGeneration());
        Catalog catalog = owner.catalog;
        localState = catalog::getLocalState;
        int coordinatorCount = config.peers().size();
        versionGuard = new VersionGuard(config.coordinatorId(), history);
        peers.setClusterId(history::getClusterId);
        logBounds = new PeerLogBounds(history, coordinatorCount);
        reports = catalog.getWitnessReports();
        rollbackGuard = new RollbackGuard(config.coordinatorId(), history, reports, catalog::getLocalState);
        admission = new Admission(
                history, coordinatorCount, System::nanoTime, rollbackGuard::getWitnessedEntry, this::surveyWitnesses);
        transport = new RaftTransport(config, peers, history, this);
        divergenceGuard = new DivergenceGuard(coordinatorCount, catalog::getLocalState);
        witnesses = new WorkerWitnesses(peers, reports);
        server = new LocalRaftServer(
                config, files, history, admission, transport, this::publishState, owner.roleListener);
        service = new RaftEndpoint(
                        this,
                        history,
                        admission,
                        new SnapshotReceiver(files, server, rollbackGuard),
                        owner.positionWatcher)
                .bindService();
        stallGuard = new StallGuard(
                files.directory(), coordinatorCount, () -> server.findDivision().map(RaftServer.Division::getRaftLog));
        stallGuard.addWriteCheck(() -> !logBounds.blocksPeer());
        quorumTracker = new QuorumTracker(coordinatorCount, System::nanoTime);
        monitor = new PeerMonitor(this, peers, quorumTracker);
        reports.reportPosition(
                "the change of coordinators", history.getCoordinators().start());
    }

    /** For {@code ranBeforeGeneration}, see {@link Admission#admitVoter}. */
    void start(StoredLog log, boolean ranBeforeGeneration) throws IOException {
        versionGuard.checkSavedVersion();
        recovery = CatalogPositions.FILE_FORMAT.findMessage(files.getRecoveryFile());
        isRecoveryWitnessed =
                recovery.equals(CatalogPositions.FILE_FORMAT.findMessage(files.getWitnessedRecoveryFile()));
        server.start(log);
        if (ranBeforeGeneration) {
            admission.admitVoter();
        }
        monitor.start();
    }

    /** Returns the configuration with the coordinators of this generation. */
    CoordinatorConfig getConfig() {
        return config;
    }

    long getGeneration() {
        return history.getCoordinators().getGeneration();
    }

    /** Returns this generation's set, with the addresses that are in use. */
    CoordinatorSet getCoordinators() {
        return history.getCoordinators().withPeers(config.peers());
    }

    /** Returns whether the local state has reached the end of this generation. */
    boolean isSealed() {
        return localState.get().getCoordinators().getGeneration() > getGeneration();
    }

    /** Returns whether a later generation has started, which confirms everything that this node has applied. */
    boolean isSuperseded() {
        return isSuperseded;
    }

    /** Closes this node, since {@code next} has started. */
    void supersede(CoordinatorSet next) {
        isSuperseded = true;
        history.recordConfirmation(next.getStartCommit());
        close();
    }

    /** Withdraws this node for good, since a later generation does without it. */
    void exclude(String reason) {
        exclusion = Optional.of(reason);
    }

    ServerServiceDefinition getService() {
        return service;
    }

    PeerClient getPeers() {
        return peers;
    }

    QuorumTracker getQuorumTracker() {
        return quorumTracker;
    }

    boolean hasUnreachablePeer() {
        return monitor.hasUnreachablePeer();
    }

    /** Throws the file system's error if the catalog's directory accepts no more data. */
    void checkWritable() throws IOException {
        files.checkWritable();
    }

    RaftTransport getTransport() {
        return transport;
    }

    MessageSerializer getSerializer() {
        return serializer;
    }

    LocalRaftServer getServer() {
        return server;
    }

    RaftServer.Division getDivision() {
        return server.getDivision();
    }

    CatalogState getLocalState() {
        return localState.get();
    }

    DiskHistoryStore getHistory() {
        return history;
    }

    PeerLogBounds getLogBounds() {
        return logBounds;
    }

    WorkerWitnesses getWitnesses() {
        return witnesses;
    }

    /** Returns the attempts to confirm the local state. The peers are told of their success. */
    CommitConfirmation createConfirmation() {
        CommitConfirmation confirmation = new CommitConfirmation(peers, witnesses, history, localState, arePeersLate);
        var _ = confirmation.getResult().thenRunAsync(this::announceConfirmation, handlerThreads);
        return confirmation;
    }

    /** Asks the witnesses to confirm the local state, unless the followers' acknowledgements can be expected to. */
    void requestSharedConfirmation() {
        if (arePeersLate.get() || config.peers().size() == 1) {
            var _ = confirmations.requestCall();
        }
    }

    /** Returns whether the last confirmation had to do without some coordinator. */
    boolean arePeersLate() {
        return arePeersLate.get();
    }

    /** See {@link PeerClient#requestReadIndex}. It throws if the local log is closed. */
    CompletableFuture<CoordinatorStatus> requestReadIndex() {
        var _ = getDivision();
        return config.peers().size() == 1 ? sendReadIndexRequest() : readIndexCalls.requestCall();
    }

    private CompletableFuture<CoordinatorStatus> sendReadIndexRequest() {
        return peers.requestReadIndex(createReadStatus(getDivision()).build());
    }

    private CompletableFuture<Boolean> startConfirmation() {
        CommitConfirmation confirmation = createConfirmation();
        confirmation.sendIfNeeded();
        return confirmation.getResult();
    }

    long getConfirmedIndex() {
        return history.getConfirmedCommit().getLogIndex();
    }

    /** Lets the peers read a confirmed commit even if this coordinator and the workers fail next. It awaits no reply. */
    private void announceConfirmation() {
        try {
            var _ = peers.exchangeStatus(getStatus());
        } catch (ArimadbException e) {
            LOGGER.debug("Cannot announce a confirmation: {}", e.getMessage());
        }
    }

    /** Describes what this coordinator's recovered catalog waits for, if too few workers have saved it. */
    Optional<String> findUnwitnessedRecovery() {
        return admission.getStage() == Admission.Stage.SURVEYING && !isRecoveryWitnessed
                ? server.findDivision()
                        .flatMap(current -> findRecovery(server.getLastEntry(current)))
                        .map(_ -> RecoveryGuard.REFUSAL)
                : Optional.empty();
    }

    DivergenceGuard getDivergenceGuard() {
        return divergenceGuard;
    }

    /** Describes why the last survey of the workers was incomplete, while that keeps this coordinator from voting. */
    Optional<String> findWitnessShortage() {
        return witnessShortage.filter(_ -> admission.getStage() == Admission.Stage.SURVEYING);
    }

    /** Ratis adopts a term only from a message, and would otherwise need one failed election for each term. */
    void raiseTerm() throws IOException {
        RaftServer.Division current = getDivision();
        long minTerm = admission.getMinTerm();
        if (current.getInfo().getCurrentTerm() < minTerm) {
            var ownId = current.getId().toByteString();
            var _ = current.getRaftServer()
                    .requestVote(RequestVoteRequestProto.newBuilder()
                            .setServerRequest(RaftRpcRequestProto.newBuilder()
                                    .setRequestorId(ownId)
                                    .setReplyId(ownId)
                                    .setRaftGroupId(
                                            RaftGroupIdProto.newBuilder().setId(GROUP_ID.toByteString())))
                            .setCandidateTerm(minTerm)
                            .build());
        }
    }

    String getClusterId() {
        return history.getClusterId();
    }

    VersionGuard getVersionGuard() {
        return versionGuard;
    }

    RollbackGuard getRollbackGuard() {
        return rollbackGuard;
    }

    /** Describes why this coordinator must refuse statements and cannot lead. */
    Optional<String> findFailure() {
        return exclusion
                .or(versionGuard::findMismatch)
                .or(divergenceGuard::findDivergence)
                .or(rollbackGuard::findRollback)
                .or(() -> stallGuard.findWithdrawal().map(this::describeStall));
    }

    Optional<String> findDiskFault() {
        return server.findWriteFailure().or(stallGuard::findStall);
    }

    Optional<String> findMissingCommit() {
        return server.findDivision().flatMap(current -> rollbackGuard.findMissingCommit(server.getLastEntry(current)));
    }

    /** Throws if this coordinator must neither send nor accept Raft messages. */
    void checkNotWithdrawn() {
        findWithdrawal().ifPresent(reason -> {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, reason);
        });
    }

    /** Throws if this coordinator must send no Raft message. */
    void checkSender() {
        checkNotWithdrawn();
        if (reachGuard.isYielding()) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "another coordinator has more live workers");
        }
    }

    void compareLiveWorkers(CoordinatorStatus local, List<CoordinatorStatus> statuses) {
        reachGuard.recordRound(
                local, owner.liveWorkerIds.get(), statuses, localState.get().getReplicationFactor());
    }

    /** Throws if entries from this leader could overwrite commits that only the follower has. */
    void checkFollower(int followerId) {
        if (getLeaderEpoch() != 0 && rollbackGuard.hasDiverged(followerId)) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE, "coordinator %d has commits that this leader lacks".formatted(followerId));
        }
    }

    /** Ratis renames the file that holds a vote, a candidate's own included, but does not sync its directory. */
    void syncVote(RequestVoteRequestProto request) throws IOException {
        if (!request.getPreVote()) {
            MessageFile.syncPath(files.getSegmentDirectory());
        }
    }

    List<CoordinatorProgress> getCoordinatorProgress() {
        return IntStream.range(0, config.peers().size())
                .mapToObj(id -> new CoordinatorProgress(
                        history.getHistory().getCommitIndexes(id),
                        history.getHistory().getSavedCommitIndexes(id),
                        transport.isSendingSnapshot(id)
                                ? Long.MAX_VALUE
                                : Math.min(
                                        transport.getLastSentTransactionId(id, localState.get()),
                                        logBounds.getBound(id, getLeaderEpoch()))))
                .toList();
    }

    Admission getAdmission() {
        return admission;
    }

    CoordinatorStatus getStatus() {
        CoordinatorStatus.Builder status = createReadStatus(getDivision())
                .putAllWitnessedPositions(rollbackGuard.getWitnessedPositions())
                .setDiskDelayMillis(getDiskDelay().toMillis());
        getLeaderId().ifPresent(status::setLeaderId);
        TermIndex lastEntry = server.getLastEntry(getDivision());
        findRecovery(lastEntry)
                .ifPresent(position -> status.setRecovery(position).setRecoveryWitnessed(isRecoveryWitnessed));
        return status.setLiveWorkerCount(owner.reachedWorkerCount.get())
                .putAllLogBounds(history.getLogBounds())
                .setStopping(owner.isStopping.getAsBoolean())
                .setLostEntries(history.hasLostEntries())
                .setLastEntryTerm(lastEntry.getTerm())
                .setLastEntryIndex(lastEntry.getIndex())
                .build();
    }

    /**
     * Returns the part of the status that a read needs, and does not block. Ratis guards the log's last entry with a fair
     * lock, in whose queue concurrent reads and appends would each wait for the scheduling of all earlier threads.
     */
    CoordinatorStatus.Builder createReadStatus(RaftServer.Division current) {
        // In this order, the commit index is at least that of the epoch's start, and the term at least that of
        // admission.
        boolean isVoter = admission.getStage() == Admission.Stage.VOTING
                && exclusion.isEmpty()
                && versionGuard.findMismatch().isEmpty();
        long epoch = getLeaderEpoch();
        long commitIndex = current.getRaftLog().getLastCommittedIndex();
        long term = current.getInfo().getCurrentTerm();
        DivergenceGuard.Fingerprint fingerprint = divergenceGuard.getFingerprint();
        return CoordinatorStatus.newBuilder()
                .setIncarnation(fingerprint.incarnation())
                .setLineageHash(fingerprint.lineageHash())
                .setCoordinatorId(config.coordinatorId())
                .setTerm(term)
                .setLeader(epoch != 0 && epoch == term)
                .setVoter(isVoter)
                .setCommitIndex(commitIndex)
                .setHistory(history.getHistory());
    }

    /** Returns the term that this coordinator leads, once it has applied all earlier terms, and otherwise 0. */
    long getLeaderEpoch() {
        DivisionInfo info = server.findInfo().orElse(null);
        if (info == null || findWithdrawal().isPresent()) {
            return 0;
        }
        long term = info.getCurrentTerm();
        return info.isAlive() && info.isLeaderReady() && info.getCurrentTerm() == term ? term : 0;
    }

    OptionalInt getLeaderId() {
        RaftPeerId leaderId = server.findInfo().map(DivisionInfo::getLeaderId).orElse(null);
        return leaderId == null || exclusion.isPresent()
                ? OptionalInt.empty()
                : OptionalInt.of(Integer.parseInt(leaderId.toString()));
    }

    /** A peer's new boot is saved at once, since the disk of its previous boot is outdated from now on. */
    void mergeStatus(CoordinatorStatus peer) throws IOException {
        history.checkClusterId(peer.getHistory().getClusterId());
        if (RecoveryGuard.hasUnwitnessedRecovery(peer)) {
            // Its position is not passed on as a witness's, which would stop the coordinators that have continued.
            RecoveryGuard.checkLog(server.getLastEntry(getDivision()), peer.getRecovery());
        } else {
            rollbackGuard.mergeReports(peer);
        }
        stallGuard.recordPeerStatus(peer);
        divergenceGuard.recordPeerStatus(peer);
        if (history.mergeHistory(peer.getHistory())) {
            saveHistory();
        }
    }

    void saveHistory() throws IOException {
        history.saveChanges();
    }

    Future<Acknowledgement> sendRecord(int leaderId, CatalogRecord record) {
        return leaderId == config.coordinatorId()
                ? appendLocally(record)
                : peers.createStub(
                                leaderId,
                                FORWARDING_TIMEOUT.plus(RaftSettings.getTransferTime(record.getSerializedSize())))
                        .appendRecord(record);
    }

    Future<Acknowledgement> appendLocally(CatalogRecord record) {
        long commitIndex = server.findDivision()
                .map(current -> current.getRaftLog().getLastCommittedIndex())
                .orElse(0L);
        byte[] content = record.toBuilder()
                .setNonce(LogEntries.createNonce())
                .setCommitIndex(commitIndex)
                .setGeneration(getGeneration())
                .build()
                .toByteArray();
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(LocalRaftServer.toPeerId(config.coordinatorId()))
                .setGroupId(GROUP_ID)
                .setCallId(lastCallId.incrementAndGet())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(content)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            return getDivision()
                    .getRaftServer()
                    .submitClientRequestAsync(request)
                    .handle(RaftNode::checkReply);
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    void stopMonitor() {
        peers.close();
        monitor.close();
    }

    /** Further calls have no effect. */
    @Override
    public void close() {
        stopMonitor();
        stallGuard.close();
        try {
            server.close();
        } catch (IOException e) {
            LOGGER.warn("Cannot close the catalog's Raft server", e);
        } finally {
            history.close();
        }
    }

    private Optional<String> findWithdrawal() {
        return exclusion
                .or(versionGuard::findMismatch)
                .or(() ->
                        divergenceGuard.isOutvoted() ? divergenceGuard.findDivergence() : stallGuard.findWithdrawal());
    }

    /** Only the latest log is certain to list workers that have seen any later commit, so the coordinator that has it surveys. */
    private boolean surveyWitnesses(List<CoordinatorStatus> statuses) throws IOException {
        TermIndex latestEntry = statuses.stream()
                .map(Admission::getLastEntry)
                .max(TermIndex::compareTo)
                .orElse(TermIndex.INITIAL_VALUE);
        TermIndex localEntry = server.getLastEntry(getDivision());
        boolean excludesCopies = statuses.size() + 1 < config.peers().size();
        if (latestEntry.compareTo(localEntry) <= 0) {
            witnessShortage = surveyKnownWorkers(Map.of(), excludesCopies);
            if (witnessShortage.isEmpty() || !latestEntry.equals(localEntry)) {
                return witnessShortage.isEmpty();
            }
            // A peer with the same log may know the workers' new addresses.
        }
        SurveyWitnessesRequest request = SurveyWitnessesRequest.newBuilder()
                .putAllReportedAddresses(reports.getReportedAddresses())
                .setExcludesCopies(excludesCopies)
                .build();
        for (CoordinatorStatus peer : statuses) {
            if (Admission.getLastEntry(peer).equals(latestEntry)) {
                try {
                    mergeStatus(RpcCalls.call(
                            peers.createStub(peer.getCoordinatorId(), WorkerWitnesses.TIMEOUT.multipliedBy(2))
                                    .surveyWitnesses(request)::get));
                    return true;
                } catch (ArimadbException e) {
                    witnessShortage = Optional.ofNullable(e.getMessage());
                }
            }
        }
        return false;
    }

    /** Describes a shortage of answers. The log is not applied before there is a leader, so the workers come from a preview. */
    Optional<String> surveyKnownWorkers(Map<String, String> peerReportedAddresses, boolean excludesCopies)
            throws IOException {
        RaftServer.Division current = getDivision();
        return witnesses.findShortage(
                LocalRaftServer.getStateMachine(current).previewLog(current.getRaftLog()),
                history.getConfirmedCommit(),
                peerReportedAddresses,
                excludesCopies);
    }

    private void publishState(AppliedState applied) {
        transport.recordAppliedState(applied.state());
        history.recordProgress(applied.state());
        owner.stateListener.accept(applied);
    }

    /** A disk that accepts no new file cannot save a vote, so the peers must take it for stalled. */
    private Duration getDiskDelay() {
        return history.findSaveFailure().isPresent() ? DiskMonitor.STALL_TIMEOUT : stallGuard.getDelay();
    }

    /** After a failed write, the log makes no progress either. */
    private String describeStall(String stall) {
        return server.findWriteFailure().orElse(stall);
    }

    /** Returns the position at which {@code arimadb recover} continued the log, while it ends there. */
    private Optional<CatalogPosition> findRecovery(TermIndex lastEntry) {
        return recovery.filter(position -> RollbackGuard.toEntry(position).equals(lastEntry));
    }

    private static Acknowledgement checkReply(@Nullable RaftClientReply reply, @Nullable Throwable failure) {
        if (reply == null || !reply.isSuccess()) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "cannot append to the catalog log: " + (reply == null ? failure : reply.getException()));
        }
        return Acknowledgement.getDefaultInstance();
    }
}
