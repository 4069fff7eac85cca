package io.arimadb.coordinator.catalog.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.recovery.GenerationStart;
import io.arimadb.coordinator.catalog.raft.recovery.StoredLog;
import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.coordinator.catalog.raft.witness.GenerationCheck;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.NodeIdCheck;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.proto.RaftServiceGrpc;
import io.grpc.BindableService;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the catalog's directory and the Raft port, and replaces the {@link RaftNode} when a new generation of coordinators starts. */
final class RaftHost implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftHost.class);

    private final CoordinatorConfig config;
    private final RaftNode.Owner owner;
    private final ExecutorService handlerThreads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("raft-rpc-", 0).factory());
    private final Lock replacementLock = new ReentrantLock();
    private final CatalogFiles files;
    private @Nullable Closeable directoryLock;
    private @Nullable RpcServer rpcServer;
    private volatile @Nullable RaftNode node;
    private volatile long openGeneration;
    private volatile long bootId;

    RaftHost(CoordinatorConfig config, RaftNode.Owner owner) throws IOException {
        this.config = config;
        this.owner = owner;
        Path directory = CatalogFiles.inDataDirectory(config.dataDirectory()).directory();
        MessageFile.createDirectories(directory);
        files = new CatalogFiles(directory.toRealPath());
    }

    /** Opens the log, and serves Raft and {@code setService}. */
    void start(BindableService setService) throws IOException {
        directoryLock = files.lockDirectory();
        DiskHistoryStore history = loadHistory();
        bootId = history.createBootId();
        StoredLog log = new GenerationStart(files, history).prepareLog();
        RaftNode first = createNode(history, choosePeers(history.getCoordinators()));
        // The endpoint only declares the methods, whose calls dispatchCall passes to the current node.
        BindableService raftService =
                () -> ServerInterceptors.intercept(new RaftServiceGrpc.RaftServiceImplBase() {}, this::dispatchCall);
        rpcServer = RpcServer.start(
                config.bindHost(),
                config.raftPort(),
                config.tls(),
                NodeIdCheck.createForCoordinator(
                                config.coordinatorId(),
                                () -> getNode().getClusterId(),
                                config.peers().stream()
                                        .map(CoordinatorConfig.Peer::raftAddress)
                                        .toList())
                        .interceptServices(List.of(raftService, setService)),
                Map.of(RaftServiceGrpc.getGetReadStatusMethod().getFullMethodName(), Runnable::run),
                handlerThreads);
        first.start(log, false);
        openGeneration = first.getGeneration();
    }

    /** Returns the latest node, which may be closed or not yet open. It is never of an earlier generation than a state that was read before. */
    RaftNode getNode() {
        return requireNonNull(node);
    }

    /** As {@link #getNode}, after a replacement that is in progress. */
    RaftNode waitForNode() {
        if (Uninterruptibles.tryLockUninterruptibly(replacementLock, RaftSettings.REQUEST_TIMEOUT)) {
            replacementLock.unlock();
        }
        return getNode();
    }

    /** Returns the generation of the last node whose log was opened. */
    long getOpenGeneration() {
        return openGeneration;
    }

    CatalogFiles getFiles() {
        return files;
    }

    long getBootId() {
        return bootId;
    }

    /** Returns the bound port, which the system chooses if the configured one is 0. */
    int getPort() {
        return requireNonNull(rpcServer).getPort();
    }

    /** Continues as a member of {@code coordinators}, which have started. Only one thread calls this, and repeats it after a failure. */
    void joinGeneration(CoordinatorSet coordinators) throws IOException {
        replacementLock.lock();
        try {
            getNode().supersede(coordinators);
            DiskHistoryStore history = loadHistory();
            history.startGeneration(coordinators);
            StoredLog log = new GenerationStart(files, history).prepareLog();
            boolean ranBeforeChange =
                    coordinators.members().get(config.coordinatorId()).bootId() == bootId;
            createNode(history, coordinators.getPeers()).start(log, ranBeforeChange);
            openGeneration = coordinators.getGeneration();
            LOGGER.info("The coordinators are now {}", getNode().getConfig().getRpcAddresses());
        } finally {
            replacementLock.unlock();
        }
    }

    @Override
    public void close() {
        Optional.ofNullable(node).ifPresent(RaftNode::stopMonitor);
        Optional.ofNullable(rpcServer).ifPresent(RpcServer::close);
        handlerThreads.shutdown();
        try (var _ = directoryLock) {
            Optional.ofNullable(node).ifPresent(RaftNode::close);
        } catch (IOException e) {
            LOGGER.warn("Cannot unlock {}", files.directory(), e);
        }
    }

    private DiskHistoryStore loadHistory() throws IOException {
        return new DiskHistoryStore(
                files.getHistoryFile(), config.coordinatorId(), config.peers().size());
    }

    private RaftNode createNode(DiskHistoryStore history, List<CoordinatorConfig.Peer> peers) {
        RaftNode created = new RaftNode(config.withPeers(peers), files, history, owner, handlerThreads);
        node = created;
        return created;
    }

    private List<CoordinatorConfig.Peer> choosePeers(CoordinatorSet stored) {
        if (stored.getGeneration() == 0 || stored.getPeers().equals(config.peers())) {
            return config.peers();
        }
        if (!config.overridesAddresses()) {
            LOGGER.warn(
                    "Using the coordinators that arimadb_set_coordinators has set, {}, and not those of the command line",
                    config.withPeers(stored.getPeers()).getRpcAddresses());
            return stored.getPeers();
        }
        if (stored.members().size() != config.peers().size()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "the cluster has %d coordinators, but --override-addresses is given %d"
                            .formatted(stored.members().size(), config.peers().size()));
        }
        return config.peers();
    }

    private <Q, R> ServerCall.Listener<Q> dispatchCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> unimplemented) {
        RaftNode current = getNode();
        Optional<ArimadbException> mismatch = GenerationCheck.findMismatch(headers, current.getGeneration());
        if (mismatch.isPresent()) {
            StatusRuntimeException refusal = RpcCalls.toStatusException(mismatch.get());
            call.close(refusal.getStatus(), requireNonNull(Status.trailersFromThrowable(refusal)));
            return new ServerCall.Listener<>() {};
        }
        @SuppressWarnings("unchecked") // Both definitions are of one service.
        ServerCallHandler<Q, R> handler = (ServerCallHandler<Q, R>) current.getService()
                .getMethod(call.getMethodDescriptor().getFullMethodName())
                .getServerCallHandler();
        return handler.startCall(call, headers);
    }
}
