package io.arimadb.coordinator.catalog.raft;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.WitnessReports;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.coordinator.catalog.WorkerState;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogPosition;
import java.time.Duration;
import java.util.List;

/**
 * The workers as witnesses of commits that too few coordinators hold. Every set of workers that may confirm a commit shares
 * a member with every set that may complete a survey. See journal/bug-old-disk-within-witness-lag.md.
 */
final class WorkerWitnesses {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final PeerClient peers;
    private final WitnessReports reports;

    WorkerWitnesses(PeerClient peers, WitnessReports reports) {
        this.peers = peers;
        this.reports = reports;
    }

    static List<WorkerEntry> listWitnesses(CatalogState state) {
        return state.getWorkers().stream()
                .filter(worker -> worker.state() != WorkerState.REMOVED)
                .toList();
    }

    /** Returns how many workers must save a commit's position. It is no more than a write of rows needs. */
    static int getConfirmationCount(CatalogState state) {
        return Math.min(
                state.getReplicationFactor(), Math.ceilDiv(listWitnesses(state).size(), 2));
    }

    /** Returns how many workers must answer a survey. */
    static int getSurveyCount(CatalogState state) {
        int witnessCount = listWitnesses(state).size();
        return Math.min(witnessCount, witnessCount - getConfirmationCount(state) + 1);
    }

    ListenableFuture<CatalogPosition> savePosition(WorkerEntry worker, CatalogPosition position) {
        return peers.createWitnessStub(worker, TIMEOUT).savePosition(position);
    }

    /** Reports the position of each worker in {@code state} that answers, and returns how many have answered or called. A worker at a new address cannot register before there is a leader. */
    int surveyWorkers(CatalogState state) {
        List<WorkerEntry> workers = listWitnesses(state);
        var positions = Blocking.await(Futures.successfulAsList(workers.stream()
                .map(worker ->
                        peers.createWitnessStub(worker, TIMEOUT).getPosition(Acknowledgement.getDefaultInstance()))
                .toList()));
        int answerCount = 0;
        for (int index = 0; index < workers.size(); index++) {
            CatalogPosition position = positions.get(index);
            if (position != null) {
                reports.reportPosition("the worker at " + workers.get(index).address(), position);
            }
            if (position != null || reports.hasReported(workers.get(index))) {
                answerCount++;
            }
        }
        return answerCount;
    }
}
