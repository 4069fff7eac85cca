package io.arimadb.coordinator.catalog.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.GuardedTask;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.NodeIdCheck;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CoordinatorProfile;
import io.arimadb.rpc.proto.CoordinatorSetMessage;
import io.arimadb.rpc.proto.CoordinatorSetServiceGrpc;
import io.arimadb.rpc.proto.CoordinatorStatus;
import io.arimadb.rpc.proto.StartPart;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A background thread that moves this coordinator to the latest generation that has started. It learns of one from the {@link StartCondition}
 * of its own log, or from any coordinator that knows it. Only started sets are exchanged.
 */
final class GenerationMonitor extends CoordinatorSetServiceGrpc.CoordinatorSetServiceImplBase implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(GenerationMonitor.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
    private static final Duration SEALED_CHECK_INTERVAL = Duration.ofMillis(20);
    private static final Duration EXCHANGE_TIMEOUT = Duration.ofSeconds(10);

    private final CoordinatorConfig config;
    private final RaftHost host;
    private final RpcChannels channels;
    private final AtomicReference<CoordinatorSet> learnedSet = new AtomicReference<>(CoordinatorSet.ORIGINAL);
    private final StartReceiver startReceiver;
    private final RateLimiter exchangeLimiter = RateLimiter.create(1);
    private final Semaphore wakeups = new Semaphore(0);
    private final Thread thread =
            Thread.ofPlatform().daemon().name("catalog-generations").unstarted(this::runRounds);
    private volatile boolean isClosed;
    private volatile Optional<String> joinFailure = Optional.empty();
    private long announcedGeneration;
    private @Nullable StartCondition startCondition;

    /** {@code config} has the addresses of the command line. */
    GenerationMonitor(CoordinatorConfig config, RaftHost host) {
        this.config = config;
        this.host = host;
        startReceiver = new StartReceiver(host.getFiles());
        channels = new RpcChannels(config.tls());
        channels.setClusterId(() -> host.getNode().getClusterId());
    }

    void start() {
        thread.start();
    }

    void requestCheck() {
        wakeups.release();
    }

    /** Describes why the last attempt to join a generation has failed. */
    Optional<String> findJoinFailure() {
        return joinFailure;
    }

    /** Exchanges the latest sets with the process that runs as {@code coordinatorId}. At a new address, it may have been started only just now. */
    ListenableFuture<CoordinatorProfile> fetchProfile(int coordinatorId, CoordinatorConfig.Peer peer) {
        CoordinatorSetServiceGrpc.CoordinatorSetServiceFutureStub stub = createStub(coordinatorId, peer);
        return sendSet(host.getNode().getConfig().peers().contains(peer) ? stub : stub.withWaitForReady());
    }

    CoordinatorProfile getProfile() {
        RaftNode node = host.getNode();
        CoordinatorProfile.Builder profile = CoordinatorProfile.newBuilder()
                .setLatestSet(getLatestSet().toMessage())
                .setRpcAddress(getOwnAddress().toString())
                .setBootId(host.getBootId())
                .setSupportedVersions(VersionRange.SUPPORTED.toMessage())
                .setChunkRows(config.chunkRows())
                .setGeneration(node.getGeneration());
        node.getServer().findDivision().ifPresent(division -> {
            CoordinatorStatus status = node.createReadStatus(division).build();
            profile.setIsVoter(status.getVoter())
                    .setHasEmptyLog(node.getServer().getLastEntry(division).getIndex() < 0);
        });
        return profile.build();
    }

    @Override
    public void exchangeSet(CoordinatorSetMessage request, StreamObserver<CoordinatorProfile> observer) {
        RpcCalls.respond(observer, () -> {
            learnSet(CoordinatorSet.fromMessage(request));
            CoordinatorProfile profile = getProfile();
            if (profile.getHasEmptyLog()) {
                saveDirectoryId();
            }
            return profile;
        });
    }

    @Override
    public void storeStart(StartPart part, StreamObserver<Acknowledgement> observer) {
        RpcCalls.respond(observer, () -> {
            if (host.getNode().getGeneration() >= part.getStart().getLogIndex()) {
                throw new ArimadbException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "generation %d has already started"
                                .formatted(part.getStart().getLogIndex()));
            }
            startReceiver.receivePart(part);
            return Acknowledgement.getDefaultInstance();
        });
    }

    @Override
    public void close() {
        isClosed = true;
        requestCheck();
        Uninterruptibles.joinUninterruptibly(thread);
        closeStartCondition();
        channels.close();
    }

    /** A state stops at the start of the next generation, so a set that starts before it is of a history that a recovery has discarded. */
    private CoordinatorSet getLatestSet() {
        CoordinatorSet learned = requireNonNull(learnedSet.get());
        RaftNode node = host.getNode();
        return learned.getGeneration() > node.getGeneration()
                        && !CatalogPositions.isAfter(node.getHistory().getPosition(), learned.start())
                ? learned
                : node.getCoordinators();
    }

    private NodeAddress getOwnAddress() {
        return config.peers().get(config.coordinatorId()).rpcAddress();
    }

    private void learnSet(CoordinatorSet set) {
        if (set.getGeneration() > requireNonNull(learnedSet.get()).getGeneration()) {
            host.getNode().getHistory().checkClusterId(set.start().getClusterId());
            learnedSet.updateAndGet(known -> set.getGeneration() > known.getGeneration() ? set : known);
            requestCheck();
        }
    }

    private void runRounds() {
        GuardedTask round = new GuardedTask("catalog generations", this::runRound);
        while (!isClosed) {
            round.run();
            var _ = Uninterruptibles.tryAcquireUninterruptibly(
                    wakeups, startCondition != null ? SEALED_CHECK_INTERVAL : CHECK_INTERVAL);
            wakeups.drainPermits();
        }
    }

    private void runRound() throws IOException {
        RaftNode node = host.getNode();
        checkOwnLog(node);
        CoordinatorSet latest = getLatestSet();
        boolean isBehind = latest.getGeneration() > host.getOpenGeneration();
        if (latest.getGeneration() > announcedGeneration
                || ((isBehind || node.hasUnreachablePeer()) && exchangeLimiter.tryAcquire())) {
            announcedGeneration = latest.getGeneration();
            exchangeWithAll(node.getConfig().peers());
            exchangeWithAll(latest.getPeers());
        }
        if (isBehind) {
            if (latest.hasMember(config.coordinatorId(), getOwnAddress())) {
                joinGeneration(latest);
            } else {
                node.exclude("%s is not coordinator %d of the cluster; stop it, or add it with arimadb_set_coordinators"
                        .formatted(getOwnAddress(), config.coordinatorId()));
            }
        }
    }

    private void checkOwnLog(RaftNode node) {
        CoordinatorSet logged = node.getLocalState().getCoordinators();
        if (logged.getGeneration() <= getLatestSet().getGeneration()) {
            closeStartCondition();
            return;
        }
        StartCondition condition = startCondition == null
                ? new StartCondition(
                        node,
                        logged,
                        id -> new StartSender(
                                createStub(id, logged.getPeers().get(id)).getChannel(), config.coordinatorId()))
                : startCondition;
        startCondition = condition;
        if (condition.pollResult()) {
            learnSet(logged);
        }
    }

    private void closeStartCondition() {
        Optional.ofNullable(startCondition).ifPresent(StartCondition::close);
        startCondition = null;
    }

    /** The reply may put this process's boot id into a change, which must be recognized after a crash. */
    private void saveDirectoryId() {
        try {
            host.getNode().saveHistory();
        } catch (IOException | ArimadbException e) {
            // Without the id, the directory only counts as empty. PeerMonitor repeats the save and reports its failure.
            LOGGER.debug("Cannot save the directory id", e);
        }
    }

    private CoordinatorSetServiceGrpc.CoordinatorSetServiceFutureStub createStub(
            int coordinatorId, CoordinatorConfig.Peer peer) {
        return CoordinatorSetServiceGrpc.newFutureStub(
                        NodeIdCheck.attachCoordinatorId(channels.getChannel(peer.raftAddress()), coordinatorId))
                .withDeadlineAfter(EXCHANGE_TIMEOUT);
    }

    private ListenableFuture<CoordinatorProfile> sendSet(
            CoordinatorSetServiceGrpc.CoordinatorSetServiceFutureStub stub) {
        return Futures.transform(
                stub.exchangeSet(getLatestSet().toMessage()),
                profile -> {
                    learnSet(CoordinatorSet.fromMessage(profile.getLatestSet()));
                    return profile;
                },
                MoreExecutors.directExecutor());
    }

    private void exchangeWithAll(List<CoordinatorConfig.Peer> peers) {
        for (int id = 0; id < peers.size(); id++) {
            if (id != config.coordinatorId()) {
                Future<?> _ = sendSet(createStub(id, peers.get(id)));
            }
        }
    }

    private void joinGeneration(CoordinatorSet set) throws IOException {
        try {
            host.joinGeneration(set);
            joinFailure = Optional.empty();
        } catch (IOException | RuntimeException e) {
            joinFailure = Optional.of("cannot join the new coordinators: "
                    + Throwables.getRootCause(e).getMessage());
            throw e;
        }
    }
}
