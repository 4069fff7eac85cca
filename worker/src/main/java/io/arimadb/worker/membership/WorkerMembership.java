package io.arimadb.worker.membership;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.DirectoryUpdate;
import io.arimadb.rpc.proto.Heartbeat;
import io.arimadb.rpc.proto.JoinClusterRequest;
import io.arimadb.rpc.proto.JoinClusterResponse;
import io.arimadb.rpc.proto.MembershipServiceGrpc;
import io.arimadb.rpc.proto.SegmentUsage;
import io.arimadb.rpc.proto.WorkerIdentity;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers this worker, sends heartbeats to every coordinator and keeps the worker directory current.
 *
 * <p>Heartbeats use platform threads, so that they do not queue behind virtual threads on a busy one-core machine.
 */
public final class WorkerMembership implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerMembership.class);
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration JOIN_HEDGE_DELAY = Duration.ofSeconds(3);
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(30);

    /** Coordinators count a worker as down whose heartbeats take longer. */
    private static final Duration ADDRESS_TIMEOUT = Duration.ofSeconds(6);

    private final long bootId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    /** Canceling it ends all calls and threads. */
    private final Context.CancellableContext context = Context.ROOT.withCancellation();

    private final IdentityFile identityFile;
    private final CatalogWitness witness;
    private final CoordinatorList coordinatorList;
    /** Canceling one ends the heartbeats to that coordinator. */
    private final Map<NodeAddress, Context.CancellableContext> contextsByCoordinator = new HashMap<>();

    private final NodeAddress address;
    private final String zone;
    private final RpcChannels channels;
    private final WorkerDirectory directory;
    private final Supplier<List<SegmentUsage>> segmentUsage;
    private final LongSupplier lostBlockCount;
    private final Set<DirectoryObserver> openStreams = ConcurrentHashMap.newKeySet();
    private volatile long directoryVersion;
    private volatile boolean isAccepted;
    private volatile ClusterVersion clusterVersion = new ClusterVersion(VersionRange.SUPPORTED.minVersion());

    /** The retry loops whose latest attempt was refused as decommissioned. A recovery of the catalog can undo the removal. */
    private final Set<String> refusedLoopNames = ConcurrentHashMap.newKeySet();

    /** Loads or creates the identity file in {@code dataDirectory}. Nothing is sent before {@link #joinCluster}. */
    public WorkerMembership(
            Path dataDirectory,
            NodeAddress advertisedAddress,
            String zone,
            RpcChannels channels,
            WorkerDirectory directory,
            Supplier<List<SegmentUsage>> segmentUsage,
            LongSupplier lostBlockCount) {
        this.identityFile = new IdentityFile(dataDirectory);
        this.witness = new CatalogWitness(dataDirectory, this::getClusterId, this::getWorkerId);
        this.coordinatorList = new CoordinatorList(dataDirectory);
        this.address = advertisedAddress;
        this.zone = zone;
        this.channels = channels;
        this.directory = directory;
        this.segmentUsage = segmentUsage;
        this.lostBlockCount = lostBlockCount;
        channels.setClusterId(() -> identityFile.getIdentity().getClusterId());
        directory.setAddressFetcher(this::fetchAddress);
    }

    /** Starts registration and heartbeats in the background. Both are retried until {@link #close}. */
    public void joinCluster(List<NodeAddress> configuredCoordinators) {
        Set<NodeAddress> coordinators = coordinatorList.listInitialAddresses(configuredCoordinators);
        List<NodeAddress> candidates = new ArrayList<>(coordinators);
        Collections.shuffle(candidates);
        startRetryLoop("registration", context, () -> {
            register(candidates);
            LOGGER.info("Registered as worker {} at {}", getWorkerId(), address);
            setHeartbeatRecipients(coordinators);
            if (witness.isCopy()) {
                startRetryLoop("fetching the catalog position", context, this::fetchCurrentPosition);
            }
        });
    }

    /** Returns whether a coordinator has accepted a heartbeat of this process, and none has refused it as decommissioned since. */
    public boolean isJoined() {
        return directoryVersion > 0 && isAccepted;
    }

    /** Returns whether a coordinator currently refuses this data directory because its worker was removed. */
    public boolean isDecommissioned() {
        return !refusedLoopNames.isEmpty();
    }

    /** Returns this worker's id, or 0 before the first registration of its data directory. */
    public int getWorkerId() {
        return identityFile.getIdentity().getWorkerId();
    }

    /** Returns an empty string before the first registration of its data directory. */
    public String getClusterId() {
        return identityFile.getIdentity().getClusterId();
    }

    /** Returns the version whose formats this worker may write. It may lag, and starts at the lowest one that this release supports. */
    public ClusterVersion getClusterVersion() {
        return clusterVersion;
    }

    public String getDiskId() {
        return identityFile.getIdentity().getDiskId();
    }

    public CatalogWitness getWitness() {
        return witness;
    }

    /** Closes the streams to the coordinators, for good. */
    public void stopHeartbeats() {
        context.close();
    }

    @Override
    public void close() {
        stopHeartbeats();
        witness.close();
    }

    private synchronized void setHeartbeatRecipients(Set<NodeAddress> coordinators) {
        for (NodeAddress removed :
                Sets.difference(contextsByCoordinator.keySet(), coordinators).immutableCopy()) {
            requireNonNull(contextsByCoordinator.remove(removed)).close();
        }
        for (NodeAddress added :
                Sets.difference(coordinators, contextsByCoordinator.keySet()).immutableCopy()) {
            Context.CancellableContext loopContext = context.withCancellation();
            contextsByCoordinator.put(added, loopContext);
            String loopName = "heartbeats to " + added;
            startRetryLoop(loopName, loopContext, () -> sendHeartbeats(added, loopName));
        }
    }

    private void startRetryLoop(String name, Context loopContext, Runnable action) {
        Thread.ofPlatform().name(name).daemon().start(loopContext.wrap(() -> retryUntilSuccess(name, action)));
    }

    private void retryUntilSuccess(String name, Runnable action) {
        ErrorCode loggedCode = null;
        while (!Context.current().isCancelled()) {
            try {
                action.run();
                refusedLoopNames.remove(name);
                return;
            } catch (RuntimeException | Error e) {
                ArimadbException failure = RpcCalls.toException(e);
                if (failure.getCode() == ErrorCode.WORKER_DECOMMISSIONED) {
                    refusedLoopNames.add(name);
                    isAccepted = false;
                } else {
                    refusedLoopNames.remove(name);
                }
                if (failure.getCode() != loggedCode && !Context.current().isCancelled()) {
                    LOGGER.warn("Retrying {}: {}", name, failure.getMessage());
                    loggedCode = failure.getCode();
                }
                Blocking.sleep(RETRY_DELAY);
            }
        }
        refusedLoopNames.remove(name);
    }

    private void register(List<NodeAddress> coordinators) {
        WorkerIdentity identity = identityFile.getIdentity();
        JoinClusterRequest request = JoinClusterRequest.newBuilder()
                .setClusterId(identity.getClusterId())
                .setDiskId(identity.getDiskId())
                .setAddress(address.toString())
                .setZone(zone)
                .setSupportedVersions(VersionRange.SUPPORTED.toMessage())
                .setCatalogPosition(witness.getLatestPosition())
                .build();
        JoinClusterResponse response = directory
                .getScheduler()
                .callAnyTarget(
                        coordinators,
                        JOIN_HEDGE_DELAY,
                        coordinator -> MembershipServiceGrpc.newBlockingStub(channels.getChannel(coordinator))
                                .withDeadlineAfter(JOIN_TIMEOUT)
                                .joinCluster(request));
        if (!context.isCancelled()) {
            identityFile.recordRegistration(response);
            if (response.hasCatalogPosition()) {
                witness.recordCurrentPosition(response.getCatalogPosition());
            }
        }
    }

    /** Only a registration is a linearizable read. The position in the reply to a heartbeat may be that of a lagging coordinator. */
    private void fetchCurrentPosition() {
        while (witness.isCopy() && !context.isCancelled()) {
            Blocking.sleep(JOIN_HEDGE_DELAY);
            register(List.copyOf(coordinatorList.listCurrentAddresses()));
        }
    }

    /** Sends heartbeats on one stream until it fails, and throws that failure. */
    private void sendHeartbeats(NodeAddress coordinator, String loopName) {
        DirectoryObserver observer = new DirectoryObserver(coordinator, loopName);
        StreamObserver<Heartbeat> heartbeats =
                MembershipServiceGrpc.newStub(channels.getChannel(coordinator)).sendHeartbeats(observer);
        openStreams.add(observer);
        try {
            do {
                heartbeats.onNext(createHeartbeat());
                var _ = Uninterruptibles.tryAcquireUninterruptibly(observer.wakeups, HEARTBEAT_INTERVAL);
                observer.wakeups.drainPermits();
            } while (!observer.isEnded);
        } finally {
            openStreams.remove(observer);
            heartbeats.onCompleted();
        }
        callFormerCoordinatorsIfDisconnected();
        if (observer.failure.getCode() == ErrorCode.UNDEFINED_OBJECT) {
            register(List.of(coordinator));
        }
        throw observer.failure;
    }

    /** A recovery can return to an earlier list. The next list that a current coordinator sends ends these heartbeats again. */
    private synchronized void callFormerCoordinatorsIfDisconnected() {
        if (!Context.current().isCancelled() && openStreams.stream().noneMatch(stream -> stream.hasReply)) {
            setHeartbeatRecipients(coordinatorList.listKnownAddresses());
        }
    }

    /** A request can name a worker that has only just joined. Its coordinator has the address, and sends it in reply to a heartbeat. */
    private synchronized void fetchAddress(int workerId) {
        openStreams.forEach(stream -> stream.wakeups.release());
        long deadlineNanos = System.nanoTime() + ADDRESS_TIMEOUT.toNanos();
        try {
            while (!directory.getAddresses().containsKey(workerId) && deadlineNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
            }
        } catch (InterruptedException e) {
            throw Blocking.toCanceled(e);
        }
    }

    private Heartbeat createHeartbeat() {
        WorkerIdentity identity = identityFile.getIdentity();
        return Heartbeat.newBuilder()
                .setWorkerId(identity.getWorkerId())
                .setDiskId(identity.getDiskId())
                .setAddress(address.toString())
                .setZone(zone)
                .setSupportedVersions(VersionRange.SUPPORTED.toMessage())
                .setBootId(bootId)
                .setCoreCount(Runtime.getRuntime().availableProcessors())
                .addAllSegments(segmentUsage.get())
                .setLostBlockCount(lostBlockCount.getAsLong())
                .setDirectoryVersion(directoryVersion)
                .setCatalogPosition(witness.getLatestPosition())
                .build();
    }

    /** An update that is older than the directory comes from a lagging coordinator, and is ignored. */
    private synchronized void applyUpdate(NodeAddress sender, DirectoryUpdate update) {
        witness.recordClusterVersion(update.getClusterVersion());
        if (update.getClusterVersion() > clusterVersion.number()) {
            clusterVersion = new ClusterVersion(update.getClusterVersion());
            LOGGER.info("The cluster has version {}", clusterVersion.number());
        }
        if (coordinatorList.acceptUpdate(update.getCoordinators())) {
            witness.recordCoordinatorGeneration(coordinatorList.getGeneration());
            startRetryLoop("saving the coordinators", context, coordinatorList::saveList);
            setHeartbeatRecipients(coordinatorList.listCurrentAddresses());
        } else if (update.hasCoordinators()
                && coordinatorList.listCurrentAddresses().contains(sender)) {
            setHeartbeatRecipients(coordinatorList.listCurrentAddresses());
        }
        if (update.getVersion() > directoryVersion) {
            Map<Integer, NodeAddress> addresses = new HashMap<>(directory.getAddresses());
            update.getAddressesMap().forEach((workerId, text) -> addresses.put(workerId, NodeAddress.parse(text)));
            directory.update(addresses);
            witness.recordAddresses(update.getAddressesMap());
            directoryVersion = update.getVersion();
            notifyAll();
        }
    }

    private final class DirectoryObserver implements StreamObserver<DirectoryUpdate> {
        final Semaphore wakeups = new Semaphore(0);
        volatile boolean hasReply;
        volatile boolean isEnded;
        ArimadbException failure = new ArimadbException(ErrorCode.UNAVAILABLE, "the coordinator ended the stream");
        private final NodeAddress coordinator;
        private final String loopName;

        DirectoryObserver(NodeAddress coordinator, String loopName) {
            this.coordinator = coordinator;
            this.loopName = loopName;
        }

        @Override
        public void onNext(DirectoryUpdate update) {
            hasReply = true;
            applyUpdate(coordinator, update);
            witness.recordLineage(update.getLineage());
            witness.recordPosition(update.getCatalogPosition());
            isAccepted = true;
            refusedLoopNames.remove(loopName);
        }

        @Override
        public void onError(Throwable cause) {
            failure = RpcCalls.toException(cause);
            onCompleted();
        }

        @Override
        public void onCompleted() {
            isEnded = true;
            wakeups.release();
        }
    }
}
