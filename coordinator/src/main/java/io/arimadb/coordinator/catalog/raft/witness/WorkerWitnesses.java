package io.arimadb.coordinator.catalog.raft.witness;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.WitnessReports;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.coordinator.catalog.WorkerState;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.ConfirmedCommit;
import io.grpc.Status;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * The workers as witnesses of commits that too few coordinators hold. Every set of workers that may confirm a commit shares
 * a member with every set that may complete a survey. See journal/bugs/catalog/old-disk-within-witness-lag.md.
 */
public final class WorkerWitnesses {
    public static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final PeerClient peers;
    private final WitnessReports reports;
    private final Set<Integer> timedOutIds = ConcurrentHashMap.newKeySet();

    public WorkerWitnesses(PeerClient peers, WitnessReports reports) {
        this.peers = peers;
        this.reports = reports;
    }

    static List<WorkerEntry> listWitnesses(CatalogState state) {
        return state.getWorkers().stream()
                .filter(worker -> worker.state() != WorkerState.REMOVED)
                .toList();
    }

    /** Returns how many workers must save a commit's position. It is no more than a write of rows needs. */
    public int getConfirmationCount(CatalogState state) {
        return getConfirmationCount(state, listWitnesses(state).size());
    }

    /**
     * Returns whether {@code savedIds} intersect every survey that starts from a log between {@code previous} and {@code state}. Such a
     * log may lack the latest workers, or still have those that were removed.
     */
    boolean isQuorum(CatalogState state, ConfirmedCommit previous, Set<Integer> savedIds) {
        // No survey of a log without workers is complete.
        int lastKnownId = previous.getLastWorkerId() == 0 ? Integer.MAX_VALUE : previous.getLastWorkerId();
        int witnessCount = 0;
        int removedCount = 0;
        int savedCount = 0;
        for (WorkerEntry worker : state.getWorkers()) {
            if (worker.state() != WorkerState.REMOVED) {
                witnessCount++;
                savedCount += savedIds.contains(worker.id()) ? 1 : 0;
            } else if (worker.version() > previous.getLogIndex()) {
                removedCount++;
            }
            if (worker.id() >= Math.min(lastKnownId, state.getWorkers().size())
                    && savedCount < getConfirmationCount(state, witnessCount + removedCount)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Describes why a survey of the workers in {@code state} may have missed an acknowledged commit.
     *
     * @param peerReportedAddresses the {@link WitnessReports#getReportedAddresses} of the peer that requests the survey, if any
     */
    public Optional<String> findShortage(CatalogState state, Map<String, String> peerReportedAddresses) {
        // Decommissioning is how the operator of a single coordinator gives up on a worker.
        List<WorkerEntry> workers = listWitnesses(state).stream()
                .filter(worker -> worker.state() == WorkerState.ACTIVE || !isSingleCoordinator())
                .toList();
        int answerCount = surveyWorkers(workers, List.of(reports.getReportedAddresses(), peerReportedAddresses));
        int requiredCount = getSurveyCount(state, workers.size());
        String format = isSingleCoordinator()
                ? "a single coordinator needs answers from %d workers to rule out an old disk, but has %d; start or decommission the missing workers"
                : "a restart without all coordinators needs answers from %d workers, but has %d; start the missing coordinators or workers, or run 'arimadb recover'";
        return answerCount >= requiredCount
                ? Optional.empty()
                : Optional.of(format.formatted(requiredCount, answerCount));
    }

    boolean isSingleCoordinator() {
        return peers.listPeerIds().isEmpty();
    }

    ListenableFuture<CatalogPosition> savePosition(WorkerEntry worker, CatalogPosition position) {
        ListenableFuture<CatalogPosition> call =
                peers.createWitnessStub(worker.id(), worker.address(), TIMEOUT).savePosition(position);
        call.addListener(
                () -> {
                    if (call.state() == Future.State.FAILED
                            && Status.fromThrowable(call.exceptionNow()).getCode() == Status.Code.DEADLINE_EXCEEDED) {
                        timedOutIds.add(worker.id());
                    } else if (call.state() == Future.State.SUCCESS) {
                        timedOutIds.remove(worker.id());
                    }
                },
                MoreExecutors.directExecutor());
        return call;
    }

    /** Returns whether a {@link #savePosition} has timed out, and none has succeeded since. */
    boolean hasTimedOut(WorkerEntry worker) {
        return timedOutIds.contains(worker.id());
    }

    private int getConfirmationCount(CatalogState state, int witnessCount) {
        return Math.min(
                state.getReplicationFactor(), isSingleCoordinator() ? witnessCount : Math.ceilDiv(witnessCount, 2));
    }

    /** Without workers, only a missing coordinator can answer, if there is one. */
    private int getSurveyCount(CatalogState state, int witnessCount) {
        int count = witnessCount - getConfirmationCount(state, witnessCount) + 1;
        return isSingleCoordinator() ? Math.min(count, witnessCount) : count;
    }

    /**
     * Reports the position of each worker that answers, and returns their count. A worker's own report is no answer, since it may have
     * been created before the latest commit.
     */
    private int surveyWorkers(List<WorkerEntry> workers, List<Map<String, String>> reportedAddresses) {
        record PositionCall(int workerId, NodeAddress address, ListenableFuture<CatalogPosition> reply) {}
        List<PositionCall> calls = workers.stream()
                .flatMap(worker -> listAddresses(worker, reportedAddresses).stream()
                        .map(address -> new PositionCall(
                                worker.id(),
                                address,
                                peers.createWitnessStub(worker.id(), address, TIMEOUT)
                                        .getPosition(Acknowledgement.getDefaultInstance()))))
                .toList();
        var _ = Blocking.await(
                Futures.successfulAsList(calls.stream().map(PositionCall::reply).toList()));
        Set<Integer> answeringIds = new HashSet<>();
        for (PositionCall call : calls) {
            if (call.reply().state() == Future.State.SUCCESS) {
                reports.reportPosition(
                        "the worker at " + call.address(), call.reply().resultNow());
                answeringIds.add(call.workerId());
            }
        }
        return answeringIds.size();
    }

    private static List<NodeAddress> listAddresses(WorkerEntry worker, List<Map<String, String>> reportedAddresses) {
        return Stream.concat(
                        Stream.of(worker.address()),
                        reportedAddresses.stream()
                                .flatMap(addresses -> Stream.ofNullable(addresses.get(worker.diskId())))
                                .map(NodeAddress::parse))
                .distinct()
                .toList();
    }
}
