package io.arimadb.coordinator.membership;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.WitnessQuorum;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.WitnessServiceGrpc;
import io.arimadb.rpc.scheduler.QuorumJob;
import io.arimadb.rpc.scheduler.RetryPolicy;
import io.arimadb.rpc.scheduler.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** Stores the catalog's position on workers. */
public record WorkerWitnesses(WorkerDirectory directory, Membership membership) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration HEDGE_DELAY = Duration.ofMillis(500);

    /** Prefers the lowest ids, which also a coordinator with an old list of workers waits for. */
    public ListenableFuture<?> savePosition(CatalogState state) {
        WitnessQuorum quorum = WitnessQuorum.of(state);
        if (quorum.workers().isEmpty()) {
            return Futures.immediateVoidFuture();
        }
        Scheduler scheduler = directory.getScheduler();
        List<QuorumJob.Candidate<CatalogPosition>> candidates = quorum.workers().stream()
                .map(WorkerEntry::id)
                .sorted(Comparator.comparing(
                        id -> !membership.isLive(id) || scheduler.getHealth().isPenalized(id)))
                .map(id -> scheduler.createCandidate(
                        id,
                        () -> WitnessServiceGrpc.newBlockingStub(directory.getChannel(id))
                                .withDeadlineAfter(CALL_TIMEOUT)
                                .savePosition(state.getLineage().position())))
                .toList();
        return scheduler.startJob(
                new QuorumJob<>(candidates, quorum.getWriteCount(), HEDGE_DELAY),
                RetryPolicy.withoutBackoff(_ -> true));
    }
}
