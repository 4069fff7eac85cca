package io.arimadb.coordinator.catalog.raft;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CatalogRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The attempts to make one commit outlast the rollback of any one disk, which a bare majority does not. Either one more
 * coordinator than a majority has applied it, or enough {@link WorkerWitnesses} have saved its position.
 */
final class CommitConfirmation {
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);

    private final PeerClient peers;
    private final WorkerWitnesses witnesses;
    private final Supplier<CatalogState> localState;
    private final AtomicBoolean arePeersLate;
    private final CatalogState state;
    private final CatalogPosition position;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private final Map<Integer, Future<?>> peerCalls = new HashMap<>();
    private final Map<Integer, Future<?>> workerCalls = new HashMap<>();
    private final Set<Integer> confirmingPeerIds = ConcurrentHashMap.newKeySet();
    private final Set<Integer> confirmingWorkerIds = ConcurrentHashMap.newKeySet();
    private long maxWorkerCount;

    /**
     * @param localState already includes the commit
     * @param arePeersLate shared by all commits, so that only the first waits for a coordinator that is down
     */
    CommitConfirmation(
            PeerClient peers,
            WorkerWitnesses witnesses,
            Supplier<CatalogState> localState,
            AtomicBoolean arePeersLate) {
        this.peers = peers;
        this.witnesses = witnesses;
        this.localState = localState;
        this.arePeersLate = arePeersLate;
        state = localState.get();
        position = state.getLineage().position();
        if (peers.listPeerIds().isEmpty() || state.getWorkers().isEmpty()) {
            result.complete(true);
        }
    }

    /** The other records are acknowledged to no client. Their work is repeated if they are lost. */
    static boolean isRequired(CatalogRecord record) {
        return switch (record.getCommand().getKindCase()) {
            case CREATE_CLUSTER, START_SESSION, REGISTER_WORKER, BEGIN_TRANSACTION, ABORT_TRANSACTION -> false;
            default -> record.getEpoch() == 0;
        };
    }

    Future<?> getResult() {
        return result;
    }

    /** The first call asks only the coordinators, unless they were late before. Each later one asks more workers. */
    void sendIfNeeded() {
        if (!peerCalls.isEmpty()) {
            arePeersLate.set(true);
        }
        if (arePeersLate.get()) {
            sendToWorkers();
        }
        for (int peerId : peers.listPeerIds()) {
            if (!confirmingPeerIds.contains(peerId) && isIdle(peerCalls, peerId)) {
                peerCalls.put(
                        peerId,
                        addListener(
                                peers.createStub(peerId, PEER_TIMEOUT).waitForPosition(position),
                                _ -> recordPeer(peerId)));
            }
        }
    }

    private void sendToWorkers() {
        List<WorkerEntry> workers = WorkerWitnesses.listWitnesses(state);
        int requiredCount = WorkerWitnesses.getConfirmationCount(state);
        if (requiredCount == 0) {
            result.complete(true);
        }
        maxWorkerCount = Math.min(workers.size(), 2 * Math.max(maxWorkerCount, requiredCount));
        workers.stream()
                .limit(maxWorkerCount)
                .filter(worker -> !confirmingWorkerIds.contains(worker.id()) && isIdle(workerCalls, worker.id()))
                .forEach(worker -> workerCalls.put(
                        worker.id(),
                        addListener(
                                witnesses.savePosition(worker, position),
                                saved -> recordWorker(worker.id(), saved, requiredCount))));
    }

    private void recordPeer(int peerId) {
        confirmingPeerIds.add(peerId);
        if (Quorum.isMajority(confirmingPeerIds.size(), peers.listPeerIds().size() + 1)) {
            arePeersLate.set(false);
            result.complete(true);
        }
    }

    /** A worker keeps a later position instead, which counts only if it is of this history. */
    private void recordWorker(int workerId, CatalogPosition saved, int requiredCount) {
        if (!CatalogPositions.isAfter(position, saved)
                && (saved.getIncarnation() == position.getIncarnation()
                        || localState.get().getLineage().includesRecord(saved.getIncarnation(), saved.getLogIndex()))) {
            confirmingWorkerIds.add(workerId);
        }
        if (confirmingWorkerIds.size() >= requiredCount) {
            result.complete(true);
        }
    }

    private static boolean isIdle(Map<Integer, Future<?>> calls, int nodeId) {
        Future<?> call = calls.get(nodeId);
        return call == null || call.isDone();
    }

    private static <T> Future<T> addListener(ListenableFuture<T> call, Consumer<T> replyListener) {
        call.addListener(
                () -> {
                    if (call.state() == Future.State.SUCCESS) {
                        replyListener.accept(call.resultNow());
                    }
                },
                MoreExecutors.directExecutor());
        return call;
    }
}
