package io.arimadb.coordinator.catalog.raft;

import static io.arimadb.coordinator.catalog.raft.CatalogFiles.GROUP_ID;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.NodeIdCheck;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This coordinator's Ratis server, with its storage directory and its network endpoint. */
final class RaftNode implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftNode.class);
    private static final SecureRandom NONCES = new SecureRandom();
    private static final Duration FORWARDING_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration TERM_SAVE_TIMEOUT = Duration.ofSeconds(10);
    private static final int WRITE_PROBE_BYTES = 1 << 16;

    private final CoordinatorConfig config;
    private final PeerClient peers;
    private final CatalogFiles files;
    private final RollbackGuard rollbackGuard;
    private final StallGuard stallGuard;
    private final Consumer<CatalogState> stateListener;
    private final Runnable roleListener;
    private final DiskHistoryStore history;
    private final Admission admission;
    private final RaftTransport transport;
    private final ExecutorService handlerThreads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("raft-rpc-", 0).factory());
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong lastCallId = new AtomicLong();
    private final RpcServer rpcServer;
    private final Stopwatch unsavedTermAge = Stopwatch.createStarted();
    private @Nullable Closeable directoryLock;
    private volatile Optional<CatalogPosition> recovery = Optional.empty();
    private volatile RaftServer.@Nullable Division division;

    /** Binds the port, but does not touch the log before {@link #openLog}. */
    RaftNode(
            CoordinatorConfig config,
            PeerClient peers,
            Catalog catalog,
            Consumer<CatalogState> stateListener,
            Runnable roleListener)
            throws IOException {
        this.config = config;
        this.peers = peers;
        this.stateListener = stateListener;
        this.roleListener = roleListener;
        int coordinatorCount = config.peers().size();
        Path directory = CatalogFiles.inDataDirectory(config.dataDirectory()).directory();
        MessageFile.createDirectories(directory);
        files = new CatalogFiles(directory.toRealPath());
        history = new DiskHistoryStore(files.getHistoryFile(), config.coordinatorId(), coordinatorCount);
        peers.setClusterId(history::getClusterId);
        rollbackGuard =
                new RollbackGuard(config.coordinatorId(), history, catalog.getWitnessReports(), catalog::getLocalState);
        admission = new Admission(history, coordinatorCount, System::nanoTime, rollbackGuard::getWitnessedEntry);
        transport = new RaftTransport(config, peers, history, this);
        stallGuard = new StallGuard(
                files.directory(), coordinatorCount, () -> findDivision().map(RaftServer.Division::getRaftLog));
        try {
            rpcServer = RpcServer.start(
                    config.bindHost(),
                    config.raftPort(),
                    config.tls(),
                    NodeIdCheck.createForCoordinator(
                                    config.coordinatorId(),
                                    history::getClusterId,
                                    config.peers().stream()
                                            .map(CoordinatorConfig.Peer::raftAddress)
                                            .toList())
                            .interceptServices(List.of(new RaftEndpoint(this, history, admission))),
                    handlerThreads);
        } catch (RuntimeException e) {
            stallGuard.close();
            throw e;
        }
    }

    /** Returns a value for {@code CatalogRecord.nonce}. It is odd, since 0 marks a record of format version 1. */
    static long createNonce() {
        return NONCES.nextLong() | 1;
    }

    void openLog() throws IOException {
        directoryLock = files.lockDirectory();
        recovery = CatalogPositions.FILE_FORMAT.findMessage(files.getRecoveryFile());
        LogRecovery logRecovery = new LogRecovery(files, history, config);
        LogSyncer syncer = logRecovery.prepareLog();
        try {
            startServer(syncer);
        } catch (IOException | RuntimeException e) {
            if (config.peers().size() == 1 || LogRecovery.isSetupFailure(e)) {
                throw e;
            }
            checkWritable();
            logRecovery.discardLog(e);
            startServer(logRecovery.prepareLog());
        }
        admission.startSurvey();
    }

    /** Ratis refuses all writes after one has failed, such as on a full disk. That write may have left a torn entry. */
    void restartIfFailed() throws IOException {
        RaftServer.Division current = requireNonNull(division);
        if (findDivision().isEmpty()
                || ((RaftStateMachine) current.getStateMachine()).hasLogFailed()
                || hasElectionFailed(current)) {
            checkWritable();
            LOGGER.warn("Restarting the catalog's Raft server after a failure");
            current.getRaftServer().close();
            LogSyncer syncer = new LogRecovery(files, history, config).prepareLog();
            if (history.hasLostEntries(syncer.getSyncedIndex())) {
                admission.startSurvey();
            }
            startServer(syncer);
        }
    }

    /** Throws the file system's error if the catalog's directory accepts no more data. */
    void checkWritable() throws IOException {
        Files.write(
                files.directory().resolve("write-probe"),
                new byte[WRITE_PROBE_BYTES],
                StandardOpenOption.CREATE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    RaftServer.Division getDivision() {
        return findDivision().orElseThrow(this::createStoppedFailure);
    }

    String getClusterId() {
        return history.getClusterId();
    }

    RollbackGuard getRollbackGuard() {
        return rollbackGuard;
    }

    /** Describes why this coordinator must refuse statements and cannot lead. */
    Optional<String> findFailure() {
        return rollbackGuard.findRollback().or(stallGuard::findWithdrawal);
    }

    Optional<String> findStall() {
        return stallGuard.findStall();
    }

    Optional<String> findMissingCommit() {
        return findDivision().flatMap(current -> rollbackGuard.findMissingCommit(getLastEntry(current)));
    }

    /** Throws if this coordinator must neither send nor accept Raft messages. */
    void checkNotWithdrawn() {
        stallGuard.findWithdrawal().ifPresent(stall -> {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, stall);
        });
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

    /** Ratis acknowledges a snapshot without syncing it. */
    void syncSnapshot() throws IOException {
        MessageFile.syncEntries(files.getSnapshotDirectory());
        MessageFile.syncPath(files.getGroupDirectory());
    }

    long getFullyReplicatedIndex() {
        return Collections.min(history.getHistory().getCommitIndexesList());
    }

    Admission getAdmission() {
        return admission;
    }

    CoordinatorStatus getStatus() {
        CoordinatorStatus.Builder status = getStatusForRead().toBuilder();
        TermIndex lastEntry = getLastEntry(getDivision());
        recovery.filter(position -> RollbackGuard.toEntry(position).equals(lastEntry))
                .ifPresent(status::setRecovery);
        return status.setLastEntryTerm(lastEntry.getTerm())
                .setLastEntryIndex(lastEntry.getIndex())
                .build();
    }

    /**
     * Returns the status without the log's last entry, which a read does not need. Ratis guards that entry with a fair
     * lock, in whose queue concurrent reads and appends would each wait for the scheduling of all earlier threads.
     */
    CoordinatorStatus getStatusForRead() {
        RaftServer.Division current = getDivision();
        // In this order, the commit index is at least that of the epoch's start, and the term at least that of
        // admission.
        boolean isVoter = admission.getStage() == Admission.Stage.VOTING;
        long epoch = getLeaderEpoch();
        long commitIndex = current.getRaftLog().getLastCommittedIndex();
        long term = current.getInfo().getCurrentTerm();
        return CoordinatorStatus.newBuilder()
                .setCoordinatorId(config.coordinatorId())
                .setTerm(term)
                .setLeader(epoch != 0 && epoch == term)
                .setVoter(isVoter)
                .setCommitIndex(commitIndex)
                .setHistory(history.getHistory())
                .putAllWitnessedPositions(rollbackGuard.getWitnessedPositions())
                .setDiskDelayMillis(stallGuard.getDelay().toMillis())
                .build();
    }

    /** Returns the term that this coordinator leads, once it has applied all earlier terms, and otherwise 0. */
    long getLeaderEpoch() {
        RaftServer.Division current = division;
        if (current == null || stallGuard.findWithdrawal().isPresent()) {
            return 0;
        }
        DivisionInfo info = current.getInfo();
        long term = info.getCurrentTerm();
        return info.isAlive() && info.isLeaderReady() && info.getCurrentTerm() == term ? term : 0;
    }

    OptionalInt getLeaderId() {
        RaftServer.Division current = division;
        RaftPeerId leaderId = current == null ? null : current.getInfo().getLeaderId();
        return leaderId == null ? OptionalInt.empty() : OptionalInt.of(Integer.parseInt(leaderId.toString()));
    }

    /** A peer's new boot is saved at once, since the disk of its previous boot is outdated from now on. */
    void mergeStatus(CoordinatorStatus peer) throws IOException {
        history.checkClusterId(peer.getHistory().getClusterId());
        rollbackGuard.mergeReports(peer);
        stallGuard.recordPeerStatus(peer);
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
                : peers.createStub(leaderId, FORWARDING_TIMEOUT).appendRecord(record);
    }

    Future<Acknowledgement> appendLocally(CatalogRecord record) {
        byte[] content = record.toBuilder().setNonce(createNonce()).build().toByteArray();
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(toPeerId(config.coordinatorId()))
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

    @Override
    public void close() {
        rpcServer.close();
        handlerThreads.shutdown();
        stallGuard.close();
        try (var _ = directoryLock) {
            if (division != null) {
                division.getRaftServer().close();
                saveHistory();
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot close the catalog's Raft server", e);
        }
    }

    /** After a failed write, Ratis closes the log and leaves the server alive. */
    private Optional<RaftServer.Division> findDivision() {
        return Optional.ofNullable(division)
                .filter(current ->
                        current.getInfo().isAlive() && current.getRaftLog().isOpened());
    }

    private void startServer(LogSyncer syncer) throws IOException {
        List<RaftPeer> members = IntStream.range(0, config.peers().size())
                .mapToObj(id -> RaftPeer.newBuilder().setId(toPeerId(id)).build())
                .toList();
        RaftServer server = RaftServer.newBuilder()
                .setServerId(toPeerId(config.coordinatorId()))
                .setGroup(RaftGroup.valueOf(GROUP_ID, members))
                .setProperties(RaftSettings.createProperties(files.getRaftDirectory()))
                .setParameters(transport.createParameters())
                .setStateMachine(new RaftStateMachine(files, syncer, this::publishState, roleListener))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        try {
            server.start();
            division = server.getDivision(GROUP_ID);
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
    }

    /** A candidate that cannot save its new term ends its election, and Ratis never starts another. */
    private boolean hasElectionFailed(RaftServer.Division current) throws IOException {
        DivisionInfo info = current.getInfo();
        if (!info.isCandidate()
                || info.getCurrentTerm()
                        <= current.getRaftStorage()
                                .getMetadataFile()
                                .getMetadata()
                                .getTerm()) {
            unsavedTermAge.reset().start();
        }
        return unsavedTermAge.elapsed().compareTo(TERM_SAVE_TIMEOUT) > 0;
    }

    private void publishState(CatalogState state) {
        transport.propagateCommitIndex();
        history.recordProgress(state);
        stateListener.accept(state);
    }

    private static Acknowledgement checkReply(@Nullable RaftClientReply reply, @Nullable Throwable failure) {
        if (reply == null || !reply.isSuccess()) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "cannot append to the catalog log: " + (reply == null ? failure : reply.getException()));
        }
        return Acknowledgement.getDefaultInstance();
    }

    private ArimadbException createStoppedFailure() {
        return new ArimadbException(
                ErrorCode.UNAVAILABLE,
                "the catalog of coordinator %d is not running".formatted(config.coordinatorId()));
    }

    private TermIndex getLastEntry(RaftServer.Division current) {
        SnapshotInfo snapshot = current.getStateMachine().getLatestSnapshot();
        TermIndex snapshotEntry = snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
        TermIndex logEntry;
        try {
            logEntry = current.getRaftLog().getLastEntryTermIndex();
        } catch (IllegalStateException _) {
            // The log was closed after the caller found it open.
            throw createStoppedFailure();
        }
        return logEntry == null || logEntry.getIndex() < snapshotEntry.getIndex() ? snapshotEntry : logEntry;
    }

    private static RaftPeerId toPeerId(int coordinatorId) {
        return RaftPeerId.valueOf(Integer.toString(coordinatorId));
    }
}
