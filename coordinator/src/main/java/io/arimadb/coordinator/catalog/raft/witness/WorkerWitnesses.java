package io.arimadb.coordinator.catalog.raft.witness;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.WitnessReports;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.ConfirmedCommit;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Calls the workers as witnesses of commits that too few coordinators hold. See {@link WitnessQuorums} and
 * journal/bugs/catalog/old-disk-within-witness-lag.md.
 */
public final class WorkerWitnesses {
    public static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final PeerClient peers;
    private final WitnessReports reports;
    private final WitnessQuorums quorums;

    public WorkerWitnesses(PeerClient peers, WitnessReports reports) {
        this.peers = peers;
        this.reports = reports;
        quorums = new WitnessQuorums(peers.listPeerIds().isEmpty());
    }

    WitnessQuorums getQuorums() {
        return quorums;
    }

    int getConfirmationCount(CatalogState state) {
        return quorums.getConfirmationCount(state, listCountedWitnesses(state).size());
    }

    /** Describes the workers that must save a commit's position. */
    public String describeConfirmation(CatalogState state) {
        if (quorums.hasDominantZone(state)) {
            return getConfirmationCount(state) + " workers, or than all outside the largest zone,";
        }
        return getConfirmationCount(state)
                + (quorums.needsTwoZones(state) ? " workers in at least two zones" : " workers");
    }

    /**
     * Describes why a survey of the workers in {@code state} may have missed an acknowledged commit.
     *
     * @param confirmed the last commit that this coordinator knows to be confirmed
     * @param peerReportedAddresses the {@link WitnessReports#getReportedAddresses} of the peer that requests the survey, if any
     * @param excludesCopies whether a coordinator is missing, which may have the only log of a commit that a restored worker has forgotten
     */
    public Optional<String> findShortage(
            CatalogState state,
            ConfirmedCommit confirmed,
            Map<String, String> peerReportedAddresses,
            boolean excludesCopies) {
        List<WorkerEntry> workers = listCountedWitnesses(state);
        Set<Integer> answeringIds =
                surveyWorkers(workers, List.of(reports.getReportedAddresses(), peerReportedAddresses), excludesCopies);
        // A single coordinator registers workers before its survey ends, and those cannot stand in for the earlier
        // ones.
        int lastId = state.getWorkers().size();
        int lastKnownId = isSingleCoordinator() && confirmed.getLastWorkerId() > 0
                ? Math.min(lastId, confirmed.getLastWorkerId())
                : lastId;
        return IntStream.rangeClosed(lastKnownId, lastId)
                .mapToObj(maxId ->
                        workers.stream().filter(worker -> worker.id() <= maxId).toList())
                .flatMap(known -> describeShortage(state, known, answeringIds).stream())
                .findFirst();
    }

    private List<WorkerEntry> listCountedWitnesses(CatalogState state) {
        return state.getWorkers().stream().filter(quorums::isWitness).toList();
    }

    private Optional<String> describeShortage(
            CatalogState state, List<WorkerEntry> workers, Set<Integer> answeringIds) {
        Set<Integer> workerIds = workers.stream().map(WorkerEntry::id).collect(Collectors.toSet());
        if (quorums.completesSurvey(state, workers, Sets.difference(workerIds, answeringIds))) {
            return Optional.empty();
        }
        String format = isSingleCoordinator()
                ? "a single coordinator needs answers from %d workers%s to rule out an old disk, but has %d; start or decommission the missing workers"
                : "a restart without all coordinators needs answers from %d workers%s, but has %d, not counting copied data directories; start the missing coordinators or workers, or run 'arimadb recover'";
        return Optional.of(format.formatted(
                quorums.getSurveyCount(state, workers.size()),
                quorums.hasDominantZone(state)
                        ? ", one of them outside the largest zone"
                        : quorums.needsTwoZones(state) ? " or from all outside one zone" : "",
                Sets.intersection(workerIds, answeringIds).size()));
    }

    boolean isSingleCoordinator() {
        return quorums.isSingleCoordinator();
    }

    ListenableFuture<CatalogPosition> savePosition(WorkerEntry worker, CatalogPosition position) {
        return peers.createWitnessStub(worker.id(), worker.address(), TIMEOUT).savePosition(position);
    }

    /**
     * Reports the position of each worker that answers, and returns their ids. A worker's own report is no answer, since it may have
     * been created before the latest commit.
     */
    private Set<Integer> surveyWorkers(
            List<WorkerEntry> workers, List<Map<String, String>> reportedAddresses, boolean excludesCopies) {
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
                CatalogPosition position = call.reply().resultNow();
                reports.reportPosition(
                        "the worker at " + call.address(),
                        position.toBuilder().clearIsFromCopy().build());
                if (!(excludesCopies && position.getIsFromCopy())) {
                    answeringIds.add(call.workerId());
                }
            }
        }
        return answeringIds;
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
