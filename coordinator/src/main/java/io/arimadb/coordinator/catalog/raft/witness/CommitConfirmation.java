package io.arimadb.coordinator.catalog.raft.witness;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.ConfirmedCommit;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * The attempts to make one commit outlast the rollback of a minority of the disks. Either all
 * coordinators have applied it, or enough {@link WorkerWitnesses} have saved its position. In the second
 * case a majority must still have it afterwards, since a disk that was rolled back earlier may have surveyed the workers too soon.
 */
public final class CommitConfirmation {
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
    private final Set<Integer> confirmingPeerIds = new HashSet<>();
    /** The peers that had the commit after the workers had saved it. */
    private final Set<Integer> reconfirmingPeerIds = new HashSet<>();

    private final Set<Integer> confirmingWorkerIds = new HashSet<>();
    private final DiskHistoryStore history;
    private boolean isWitnessed;
    private int maxWorkerCount;

    /**
     * @param localState already includes the commit
     * @param arePeersLate shared by all commits, so that only the first waits for a coordinator that is down
     */
    public CommitConfirmation(
            PeerClient peers,
            WorkerWitnesses witnesses,
            DiskHistoryStore history,
            Supplier<CatalogState> localState,
            AtomicBoolean arePeersLate) {
        this.peers = peers;
        this.witnesses = witnesses;
        this.localState = localState;
        this.arePeersLate = arePeersLate;
        state = localState.get();
        position = state.getLineage().position();
        this.history = history;
    }

    /** The other records are acknowledged to no client. Their work is repeated if they are lost. */
    public static boolean isRequired(CatalogRecord record) {
        return switch (record.getCommand().getKindCase()) {
            case CREATE_CLUSTER,
                    START_SESSION,
                    REGISTER_WORKER,
                    REPORT_WORKER_VERSIONS,
                    BEGIN_TRANSACTION,
                    ABORT_TRANSACTION -> false;
            default -> record.getEpoch() == 0;
        };
    }

    /** Returns whether the record's effect is shown to clients only once it is confirmed. */
    public static boolean isRequiredForReads(CatalogRecord record) {
        return record.getCommand().hasFinishFits() || (isRequired(record) && !decommissionsDownWorker(record));
    }

    /** Such a record must not depend on the workers that are down. Its loss would only undo itself. */
    public static boolean decommissionsDownWorker(CatalogRecord record) {
        CatalogCommand.DecommissionWorker command = record.getCommand().getDecommissionWorker();
        return command.getDownWorkerIdsList().contains(command.getWorkerId());
    }

    /**
     * Returns whether the followers' acknowledgements suffice for the record. Rarer commands also wait until the peers have applied them,
     * so that the sessions of a dropped user, for example, fail on every coordinator that is up.
     */
    public static boolean isFrequent(CatalogRecord record) {
        return record.getCommand().hasSubmitSearch()
                || record.getCommand().getCommitTransaction().getBeginsNextTransaction();
    }

    public static ConfirmedCommit describeCommit(CatalogState state) {
        return ConfirmedCommit.newBuilder()
                .setLogIndex(state.getLineage().position().getLogIndex())
                .setLastWorkerId(state.getWorkers().size())
                .setClusterVersion(state.getClusterVersion().number())
                .build();
    }

    public CompletableFuture<Boolean> getResult() {
        return result;
    }

    /** The first call asks only the coordinators, unless they were late before. Each later one asks more workers. */
    public synchronized void sendIfNeeded() {
        if (!peerCalls.isEmpty()) {
            arePeersLate.set(true);
        }
        if (arePeersLate.get() || witnesses.isSingleCoordinator()) {
            sendToWorkers();
            evaluateWorkers();
        }
        peers.listPeerIds().forEach(this::sendToPeer);
    }

    private void sendToPeer(int peerId) {
        boolean isReconfirmation = isWitnessed;
        if (!result.isDone()
                && !(isReconfirmation ? reconfirmingPeerIds : confirmingPeerIds).contains(peerId)
                && isIdle(peerCalls, peerId)) {
            ListenableFuture<?> call = peers.createStub(peerId, PEER_TIMEOUT).waitForPosition(position);
            peerCalls.put(peerId, call);
            call.addListener(() -> recordPeer(peerId, call, isReconfirmation), MoreExecutors.directExecutor());
        }
    }

    private void sendToWorkers() {
        List<WorkerEntry> workers = WitnessQuorums.listWitnesses(state);
        maxWorkerCount = Math.min(workers.size(), 2 * Math.max(maxWorkerCount, witnesses.getConfirmationCount(state)));
        for (WorkerEntry worker : workers.subList(0, maxWorkerCount)) {
            if (!isWitnessed && !confirmingWorkerIds.contains(worker.id()) && isIdle(workerCalls, worker.id())) {
                ListenableFuture<CatalogPosition> call = witnesses.savePosition(worker, position);
                workerCalls.put(worker.id(), call);
                call.addListener(() -> recordWorker(worker.id(), call), MoreExecutors.directExecutor());
            }
        }
    }

    private synchronized void recordPeer(int peerId, Future<?> call, boolean isReconfirmation) {
        if (call.state() != Future.State.SUCCESS) {
            return;
        }
        confirmingPeerIds.add(peerId);
        if (isReconfirmation) {
            reconfirmingPeerIds.add(peerId);
        }
        int coordinatorCount = peers.listPeerIds().size() + 1;
        if (Quorum.confirmsWithoutWorkers(confirmingPeerIds.size(), coordinatorCount)) {
            arePeersLate.set(false);
            completeConfirmation();
        } else if (Quorum.isMajority(reconfirmingPeerIds.size() + 1L, coordinatorCount)) {
            completeConfirmation();
        }
        sendToPeer(peerId);
    }

    private synchronized void recordWorker(int workerId, Future<CatalogPosition> call) {
        if (call.state() == Future.State.SUCCESS && coversCommit(call.resultNow())) {
            confirmingWorkerIds.add(workerId);
        }
        evaluateWorkers();
    }

    /** A worker keeps a later position instead, which counts only if it is of this history. */
    private boolean coversCommit(CatalogPosition saved) {
        return !CatalogPositions.isAfter(position, saved)
                && (saved.getIncarnation() == position.getIncarnation()
                        || localState.get().getLineage().includesRecord(saved.getIncarnation(), saved.getLogIndex()));
    }

    private void evaluateWorkers() {
        if (isWitnessed) {
            return;
        }
        isWitnessed = witnesses.getQuorums().confirmsCommit(state, history.getConfirmedCommit(), confirmingWorkerIds);
        if (isWitnessed && witnesses.isSingleCoordinator()) {
            completeConfirmation();
        } else if (isWitnessed) {
            peers.listPeerIds().forEach(this::sendToPeer);
        }
    }

    private void completeConfirmation() {
        history.recordConfirmation(describeCommit(state));
        result.complete(true);
    }

    private static boolean isIdle(Map<Integer, Future<?>> calls, int nodeId) {
        Future<?> call = calls.get(nodeId);
        return call == null || call.isDone();
    }
}
