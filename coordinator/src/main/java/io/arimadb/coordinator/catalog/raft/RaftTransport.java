package io.arimadb.coordinator.catalog.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.AtomicLongMap;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.raft.RaftStateMachine.SuspectFile;
import io.arimadb.coordinator.catalog.raft.witness.AcknowledgedCommits;
import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.coordinator.catalog.raft.witness.PeerClient;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.rpc.proto.RatisMessage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Sends Ratis's messages over the cluster's own gRPC transport, which gives them its TLS, keepalive and fast reconnect,
 * and lets {@code Admission} hold back votes. {@link RaftEndpoint} receives them.
 */
final class RaftTransport implements RaftServerRpc, ServerFactory {
    private static final Duration SNAPSHOT_POLL_INTERVAL = Duration.ofMillis(50);

    private final CoordinatorConfig config;
    private final PeerClient peers;
    private final DiskHistoryStore history;
    private final RaftNode node;
    private final AcknowledgedCommits acknowledgedCommits;
    private volatile long appliedIndex;
    private final Map<RaftPeerId, FollowerLink> links = new ConcurrentHashMap<>();
    private final Map<Integer, RequestSender> sendersByPeerId = new ConcurrentHashMap<>();
    /** The peers that have answered the latest pre-vote. */
    private final Set<Integer> responsivePeerIds = ConcurrentHashMap.newKeySet();

    private final AtomicInteger pendingVoteCount = new AtomicInteger();
    private final AtomicLongMap<Integer> attemptCounts = AtomicLongMap.create();
    private final Set<SuspectFile> suspectFiles = ConcurrentHashMap.newKeySet();

    /** Ratis instantiates this class by name, and takes the transport from the server's parameters. */
    public static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(name(), RaftTransport.class);
        }
    }

    RaftTransport(CoordinatorConfig config, PeerClient peers, DiskHistoryStore history, RaftNode node) {
        this.config = config;
        this.peers = peers;
        this.history = history;
        this.node = node;
        acknowledgedCommits = new AcknowledgedCommits(history, config.peers().size());
    }

    Parameters createParameters() {
        Parameters parameters = new Parameters();
        parameters.put(getRpcType().name(), this, RaftTransport.class);
        return parameters;
    }

    /** Returns how many messages Ratis has tried to send to a coordinator, including those that were held back. */
    long getAttemptCount(int recipientId) {
        return attemptCounts.get(recipientId);
    }

    /** See {@link FollowerLink#getLastSentTransactionId}. This coordinator's own log has no bound. */
    long getLastSentTransactionId(int recipientId, CatalogState state) {
        FollowerLink link = links.get(LocalRaftServer.toPeerId(recipientId));
        return link == null ? Long.MAX_VALUE : link.getLastSentTransactionId(state);
    }

    /** See {@link SnapshotProgress}. */
    boolean isSendingSnapshot(int recipientId) {
        return getSender(recipientId).getSnapshotProgress().isInTransfer();
    }

    /** Returns whether a follower is receiving a snapshot, or entries that a purge of the log would replace by another. */
    boolean isAnyFollowerCatchingUp() {
        return links.values().stream().anyMatch(FollowerLink::isCatchingUp)
                || sendersByPeerId.keySet().stream().anyMatch(this::isSendingSnapshot);
    }

    /** See {@link Catalog#raiseCatchUpIndex}. */
    void raiseCatchUpIndex(long logIndex) {
        links.values().forEach(link -> link.raiseCatchUpIndex(logIndex));
    }

    /** Holds back this coordinator's campaigns during {@code vote}. Ratis's timer does not cover the last fsync of a vote. */
    <T> T runVote(CheckedSupplier<T, IOException> vote) throws IOException {
        pendingVoteCount.incrementAndGet();
        try {
            return vote.get();
        } finally {
            pendingVoteCount.decrementAndGet();
        }
    }

    /** Returns the kinds of file that could not be sent since the last call. */
    Set<SuspectFile> takeSuspectFiles() {
        Set<SuspectFile> taken = Set.copyOf(suspectFiles);
        suspectFiles.removeAll(taken);
        return taken;
    }

    /** Returns a request that only resets the follower's election timer. */
    static AppendEntriesRequestProto toKeepalive(AppendEntriesRequestProto request) {
        return request.toBuilder()
                .clearEntries()
                .clearPreviousLog()
                .setLeaderCommit(-1)
                .build();
    }

    /** Called with each state that this coordinator has applied, before it is published. */
    void recordAppliedState(CatalogState state) {
        if (node.getServer().findInfo().filter(DivisionInfo::isLeader).isPresent()) {
            acknowledgedCommits.addState(state);
            appliedIndex = state.getLogIndex();
            propagateProgress();
        }
    }

    /** Confirms what the followers have acknowledged, and tells the idle ones now, instead of with the next heartbeat. */
    private void propagateProgress() {
        List<FollowerLink> currentLinks = List.copyOf(links.values());
        long term = currentLinks.stream().mapToLong(FollowerLink::getTerm).max().orElse(0);
        acknowledgedCommits.confirmCommits(
                term,
                currentLinks.stream()
                        .filter(link -> link.getTerm() == term)
                        .map(FollowerLink::getSyncedIndex)
                        .toList());
        long confirmedIndex = node.getConfirmedIndex();
        currentLinks.forEach(link -> link.propagateProgress(appliedIndex, confirmedIndex));
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        checkPermission(request.getServerRequest(), () -> node.getAdmission().checkCandidate(request));
        int peerId = getRecipientId(request.getServerRequest());
        if (request.getPreVote()) {
            if (pendingVoteCount.get() > 0) {
                throw new IOException("this coordinator is handling the vote request of another");
            }
            responsivePeerIds.remove(peerId);
        }
        Stopwatch delay = Stopwatch.createStarted();
        ListenableFuture<RatisMessage> reply = getSender(peerId).sendVoteRequest(request);
        // The candidate's own vote must be durable only before it counts the others.
        node.syncVote(request);
        byte[] content = waitForReply(reply, () -> {
            if (delay.elapsed().compareTo(RaftSettings.MAX_ELECTION_TIMEOUT) > 0
                    && !responsivePeerIds.contains(peerId)) {
                reply.cancel(true);
            }
        });
        if (request.getPreVote()) {
            responsivePeerIds.add(peerId);
            node.getServer().findDivision().ifPresent(CandidateTimeout::extendTimeout);
        }
        // Ratis would ignore the vote of an empty log, which Admission allows only for a new or recovered catalog.
        return RequestVoteReplyProto.newBuilder()
                .mergeFrom(content)
                .clearLastEntry()
                .build();
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto fullRequest) throws IOException {
        AppendEntriesRequestProto request =
                getSender(fullRequest.getServerRequest()).limitEntries(fullRequest);
        boolean hasEntries = request.getEntriesCount() > 0;
        FollowerLink link = prepareLink(
                request.getServerRequest(),
                request.getLeaderTerm(),
                hasEntries ? request.getEntriesList().getLast().getIndex() : -1);
        AppendEntriesRequestProto sentRequest = request;
        if (hasEntries
                && request.getEntries(0).getIndex()
                        <= link.findCatchUpIndex(request.getEntries(0).getIndex())) {
            InstallSnapshotReplyProto snapshotReply = sendSnapshot(
                    link, prepareSnapshot(link, request.getEntries(0).getIndex(), request), request);
            if (!snapshotReply.getServerReply().getSuccess()) {
                return AppendEntriesReplyProto.newBuilder()
                        .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                        .setTerm(snapshotReply.getTerm())
                        .build();
            }
            // The follower now refuses the first entry, and replies with its next index.
            sentRequest = request.toBuilder()
                    .clearEntries()
                    .addEntries(request.getEntries(0))
                    .build();
        }
        link.recordProgress(request.getLeaderCommit(), node.getConfirmedIndex());
        AppendEntriesReplyProto reply = exchangeEntries(sentRequest, link);
        link.recordReply(sentRequest, reply);
        propagateProgress();
        long knownIndex = history.getHistory().getCommitIndexes(getRecipientId(request.getServerRequest()));
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && knownIndex <= link.getAppender().getRaftLog().getLastCommittedIndex()) {
            // A follower may have lost its log, and no block is retained for the states before knownIndex.
            link.raiseCatchUpIndex(knownIndex);
        }
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return getLink(request.getServerRequest())
                .getBatcher(request.getSnapshotChunk().getRequestId())
                .addPart(request, this::sendSnapshotPart);
    }

    private InstallSnapshotReplyProto sendSnapshot(
            FollowerLink link, SnapshotSource snapshot, AppendEntriesRequestProto pending) throws IOException {
        return snapshot.sendParts(part -> {
            InstallSnapshotReplyProto reply = installSnapshot(InstallSnapshotRequestProto.newBuilder()
                    .setServerRequest(pending.getServerRequest())
                    .setLeaderTerm(pending.getLeaderTerm())
                    .setSnapshotChunk(part)
                    .build());
            if (reply.getServerReply().getSuccess()) {
                link.recordKeepalive();
            }
            return reply;
        });
    }

    private InstallSnapshotReplyProto sendSnapshotPart(InstallSnapshotRequestProto request) throws IOException {
        InstallSnapshotRequestProto.SnapshotChunkProto part = request.getSnapshotChunk();
        long lastIndex = part.getTermIndex().getIndex();
        AppendEntriesRequestProto keepalive = createKeepalive(request.getServerRequest(), request.getLeaderTerm());
        try {
            FollowerLink link = prepareLink(request.getServerRequest(), request.getLeaderTerm(), lastIndex);
            if (part.getRequestIndex() == 0 && lastIndex < link.findCatchUpIndex(lastIndex + 1)) {
                // Ratis's retry would send the superseded file again if the disk has refused the new one.
                SnapshotSource snapshot = prepareSnapshot(link, lastIndex + 1, keepalive);
                InstallSnapshotReplyProto reply = sendSnapshot(link, snapshot, keepalive);
                if (!reply.getServerReply().getSuccess()) {
                    return reply;
                }
                link.getAppender()
                        .getFollower()
                        .setSnapshotIndex(snapshot.lastEntry().getIndex());
                throw new IOException("the snapshot of log index %d has been superseded".formatted(lastIndex));
            }
            return exchangeSnapshotBatch(request, keepalive, link);
        } catch (IOException e) {
            if (part.getDone()) {
                suspectFiles.add(SuspectFile.SNAPSHOT);
            }
            // Ratis retries a snapshot without any delay.
            Uninterruptibles.sleepUninterruptibly(RaftSettings.HEARTBEAT_INTERVAL);
            throw e;
        }
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        checkPermission(request.getServerRequest(), () -> {});
        return StartLeaderElectionReplyProto.parseFrom(
                waitForReply(getSender(request.getServerRequest()).sendElectionRequest(request), () -> {}));
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        LogAppender appender = ServerFactory.super.newLogAppender(server, state, follower);
        FollowerLink link = new FollowerLink(appender);
        FollowerLink previous = links.put(follower.getId(), link);
        if (previous != null && previous.getTerm() == link.getTerm()) {
            // This is the only sign of an entry that cannot be loaded: Ratis replaces the appender, without end.
            suspectFiles.add(SuspectFile.SEGMENT);
        }
        return appender;
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return new InetSocketAddress(config.raftPort());
    }

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> addedPeers) {}

    @Override
    public void handleException(RaftPeerId serverId, Exception exception, boolean reconnect) {}

    @Override
    public void close() {}

    /**
     * Admits a request that can extend a follower's log to {@code lastIndex}. A request without a reply may still have
     * arrived, so the next one waits for the reply to a keepalive. That bounds the log of an unreachable follower.
     */
    private FollowerLink prepareLink(RaftRpcRequestProto header, long term, long lastIndex) throws IOException {
        FollowerLink link = getLink(header);
        try {
            checkPermission(header, () -> node.checkFollower(getRecipientId(header)));
            if (link.isAwaitingReply() || node.getLogBounds().hasBound(getRecipientId(header))) {
                // Its reply does not count as a response: a leader whose entries are refused must step down.
                var _ = waitForReply(sendEntries(createKeepalive(header, term)), () -> {});
            }
        } catch (IOException e) {
            link.recordFailure();
            throw e;
        }
        node.getLogBounds().removeBound(getRecipientId(header));
        link.recordRequest(lastIndex);
        return link;
    }

    /** Returns a snapshot that reaches the catch-up index of a follower that lacks the entries from {@code nextIndex} on. */
    private SnapshotSource prepareSnapshot(FollowerLink link, long nextIndex, AppendEntriesRequestProto pending)
            throws IOException {
        RaftServer.Division division = link.getAppender().getServer();
        long catchUpIndex = link.findCatchUpIndex(nextIndex);
        // A restarted leader knows of no commit until a follower has caught up.
        division.getRaftLog().updateCommitIndex(catchUpIndex, link.getTerm(), false);
        RaftStateMachine machine = LocalRaftServer.getStateMachine(division);
        Optional<SnapshotSource> snapshot;
        while ((snapshot = machine.pollSnapshot(catchUpIndex)).isEmpty()) {
            checkPermission(pending.getServerRequest(), () -> {});
            sendKeepalive(pending, link);
            try {
                Thread.sleep(SNAPSHOT_POLL_INTERVAL);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
        return snapshot.get();
    }

    private AppendEntriesReplyProto exchangeEntries(AppendEntriesRequestProto request, FollowerLink link)
            throws IOException {
        return AppendEntriesReplyProto.parseFrom(waitForDelivery(
                link,
                getSender(request.getServerRequest()).sendEntries(request, link::recordKeepalive),
                () -> sendKeepalive(request, link)));
    }

    private InstallSnapshotReplyProto exchangeSnapshotBatch(
            InstallSnapshotRequestProto request, AppendEntriesRequestProto keepalive, FollowerLink link)
            throws IOException {
        RequestSender sender = getSender(request.getServerRequest());
        SnapshotProgress progress = sender.getSnapshotProgress();
        long lastIndex = request.getSnapshotChunk().getTermIndex().getIndex();
        progress.recordPart(lastIndex, -1);
        InstallSnapshotReplyProto reply = InstallSnapshotReplyProto.parseFrom(waitForDelivery(
                link,
                sender.sendSnapshotBatch(request, keepalive, link::recordKeepalive),
                () -> sendKeepalive(keepalive, link)));
        if (reply.getServerReply().getSuccess()) {
            progress.recordPart(lastIndex, reply.getRequestIndex());
            if (request.getSnapshotChunk().getDone()) {
                progress.recordInstallation();
            }
        }
        return reply;
    }

    private static AppendEntriesRequestProto createKeepalive(RaftRpcRequestProto header, long term) {
        return toKeepalive(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(header)
                .setLeaderTerm(term)
                .build());
    }

    private static byte[] waitForDelivery(FollowerLink link, Future<RatisMessage> reply, Runnable delayListener)
            throws IOException {
        try {
            byte[] content = waitForReply(reply, delayListener);
            link.recordDelivery();
            return content;
        } catch (IOException e) {
            reply.cancel(false);
            link.recordFailure();
            throw e;
        }
    }

    /** Ratis retries a message after an {@code IOException}. */
    private void checkPermission(RaftRpcRequestProto header, Runnable check) throws IOException {
        attemptCounts.incrementAndGet(getRecipientId(header));
        try {
            node.checkSender();
            check.run();
        } catch (ArimadbException e) {
            throw new IOException(e);
        }
    }

    private FollowerLink getLink(RaftRpcRequestProto header) {
        return requireNonNull(links.get(RaftPeerId.valueOf(header.getReplyId())));
    }

    private static int getRecipientId(RaftRpcRequestProto header) {
        return Integer.parseInt(header.getReplyId().toStringUtf8());
    }

    private RequestSender getSender(RaftRpcRequestProto header) {
        return getSender(getRecipientId(header));
    }

    private RequestSender getSender(int peerId) {
        return sendersByPeerId.computeIfAbsent(peerId, _ -> new RequestSender(peers, peerId, history));
    }

    private ListenableFuture<RatisMessage> sendEntries(AppendEntriesRequestProto request) {
        return getSender(request.getServerRequest()).sendEntries(request, () -> {});
    }

    /** Ratis sends one request at a time, so a slow fsync on the followers would otherwise look like a lost majority. */
    private void sendKeepalive(AppendEntriesRequestProto pending, FollowerLink link) {
        runOnSuccess(sendEntries(toKeepalive(pending)), link::recordKeepalive);
    }

    private static void runOnSuccess(ListenableFuture<?> reply, Runnable action) {
        reply.addListener(
                () -> {
                    if (reply.state() == Future.State.SUCCESS) {
                        action.run();
                    }
                },
                MoreExecutors.directExecutor());
    }

    private static byte[] waitForReply(Future<RatisMessage> reply, Runnable delayListener) throws IOException {
        while (true) {
            try {
                return reply.get(RaftSettings.HEARTBEAT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                        .getContent()
                        .toByteArray();
            } catch (TimeoutException e) {
                delayListener.run();
            } catch (ExecutionException e) {
                throw new IOException(e.getCause());
            } catch (CancellationException e) {
                throw new IOException("the peer gave no answer in time", e);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
    }
}
