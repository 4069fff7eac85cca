package io.arimadb.coordinator.catalog.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.CoordinatorConfig;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.CoordinatorStatus;
import io.arimadb.storage.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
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
    private static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));
    private static final Duration FORWARDING_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration TERM_SAVE_TIMEOUT = Duration.ofSeconds(10);
    private static final int WRITE_PROBE_BYTES = 1 << 16;

    private final CoordinatorConfig config;
    private final PeerClient peers;
    private final Path directory;
    private final Consumer<CatalogState> stateListener;
    private final Runnable roleListener;
    private final DiskHistoryStore history;
    private final Admission admission;
    private final RaftTransport transport;
    private final ExecutorService handlerThreads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("raft-rpc-", 0).factory());
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong lastCallId = new AtomicLong();
    private final SecureRandom nonces = new SecureRandom();
    private final RpcServer rpcServer;
    private final Stopwatch unsavedTermAge = Stopwatch.createStarted();
    private volatile RaftServer.@Nullable Division division;

    /** Binds the port first, so that a second process with the same settings fails before it touches the log. */
    RaftNode(CoordinatorConfig config, PeerClient peers, Consumer<CatalogState> stateListener, Runnable roleListener)
            throws IOException {
        this.config = config;
        this.peers = peers;
        this.stateListener = stateListener;
        this.roleListener = roleListener;
        directory = Files.createDirectories(config.dataDirectory().resolve("catalog"))
                .toRealPath();
        history = new DiskHistoryStore(
                directory.resolve("disk-history"),
                config.coordinatorId(),
                config.peers().size());
        admission = new Admission(history, config.peers().size(), System::nanoTime);
        transport = new RaftTransport(config, peers, history, admission);
        rpcServer = RpcServer.start(
                config.bindHost(),
                config.raftPort(),
                config.tls(),
                List.of(new RaftEndpoint(this, history, admission)),
                handlerThreads);
    }

    void openLog() throws IOException {
        LogRecovery.openLog(directory.resolve("raft"), config.peers().size() > 1, this::startServer);
        admission.startSurvey();
    }

    /** Ratis refuses all writes after one has failed, such as on a full disk. That write may have left a torn entry. */
    void restartIfFailed() throws IOException {
        RaftServer.Division current = requireNonNull(division);
        if (!current.getInfo().isAlive()
                || ((RaftStateMachine) current.getStateMachine()).hasLogFailed()
                || hasElectionFailed(current)) {
            checkWritable();
            LOGGER.warn("Restarting the catalog's Raft server after a failure");
            current.getRaftServer().close();
            startServer(CorruptionPolicy.WARN_AND_RETURN, true);
        }
    }

    /** Throws the file system's error if the catalog's directory accepts no more data. */
    void checkWritable() throws IOException {
        Files.write(
                directory.resolve("write-probe"),
                new byte[WRITE_PROBE_BYTES],
                StandardOpenOption.CREATE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    RaftServer.Division getDivision() {
        RaftServer.Division current = division;
        if (current == null || !current.getInfo().isAlive()) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "the catalog of coordinator %d is not running".formatted(config.coordinatorId()));
        }
        return current;
    }

    Admission getAdmission() {
        return admission;
    }

    CoordinatorStatus getStatus() {
        RaftServer.Division current = getDivision();
        // In this order, the commit index is at least that of the epoch's start, and the term at least that of
        // admission.
        boolean isVoter = admission.getStage() == Admission.Stage.VOTING;
        long epoch = getLeaderEpoch();
        long commitIndex = current.getRaftLog().getLastCommittedIndex();
        long term = current.getInfo().getCurrentTerm();
        TermIndex lastEntry = getLastEntry(current);

        return CoordinatorStatus.newBuilder()
                .setCoordinatorId(config.coordinatorId())
                .setTerm(term)
                .setLeader(epoch != 0 && epoch == term)
                .setVoter(isVoter)
                .setCommitIndex(commitIndex)
                .setLastEntryTerm(lastEntry.getTerm())
                .setLastEntryIndex(lastEntry.getIndex())
                .setHistory(history.getHistory())
                .build();
    }

    /** Returns the term that this coordinator leads, once it has applied all earlier terms, and otherwise 0. */
    long getLeaderEpoch() {
        RaftServer.Division current = division;
        if (current == null) {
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
    void mergeHistory(CoordinatorStatus peer) throws IOException {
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
        // The nonce is odd, since 0 marks a record of format version 1.
        byte[] content =
                record.toBuilder().setNonce(nonces.nextLong() | 1).build().toByteArray();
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
        try {
            if (division != null) {
                division.getRaftServer().close();
                saveHistory();
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot close the catalog's Raft server", e);
        }
    }

    private void startServer(CorruptionPolicy policy, boolean mustBeComplete) throws IOException {
        LogRecovery.repairTermFile(
                directory.resolve("raft").resolve(GROUP_ID.getUuid().toString()), toPeerId(config.coordinatorId()));
        List<RaftPeer> members = IntStream.range(0, config.peers().size())
                .mapToObj(id -> RaftPeer.newBuilder().setId(toPeerId(id)).build())
                .toList();
        RaftServer server = RaftServer.newBuilder()
                .setServerId(toPeerId(config.coordinatorId()))
                .setGroup(RaftGroup.valueOf(GROUP_ID, members))
                .setProperties(RaftSettings.createProperties(directory.resolve("raft"), policy))
                .setParameters(transport.createParameters())
                .setStateMachine(
                        new RaftStateMachine(directory.resolve("snapshot.tmp"), this::publishState, roleListener))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        try {
            server.start();
            if (mustBeComplete) {
                checkLogComplete(server.getDivision(GROUP_ID));
            }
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

    private void checkLogComplete(RaftServer.Division opened) {
        long lastEntryIndex = getLastEntry(opened).getIndex();
        if (history.hasLostEntries(lastEntryIndex)) {
            throw new CorruptDataException("the readable log ends at index %d, but index %d was committed"
                    .formatted(lastEntryIndex, history.getHistory().getCommitIndexes(0)));
        }
    }

    private void publishState(CatalogState state) {
        transport.propagateCommitIndex();
        history.recordProgress(state.getClusterId(), state.getLogIndex());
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

    private static TermIndex getLastEntry(RaftServer.Division division) {
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        TermIndex snapshotEntry = snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
        TermIndex logEntry = division.getRaftLog().getLastEntryTermIndex();
        return logEntry == null || logEntry.getIndex() < snapshotEntry.getIndex() ? snapshotEntry : logEntry;
    }

    private static RaftPeerId toPeerId(int coordinatorId) {
        return RaftPeerId.valueOf(Integer.toString(coordinatorId));
    }
}
