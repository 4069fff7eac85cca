package io.arimadb.coordinator.chunk;

import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.scheduler.Scheduler;
import java.util.Set;

/** What a coordinator knows of the cluster. */
public record ChunkCluster(Catalog catalog, Membership membership, ChunkClient client, WorkerSpeeds speeds) {
    public ChunkCluster(Catalog catalog, Membership membership, ChunkClient client) {
        this(catalog, membership, client, new WorkerSpeeds());
    }

    public Scheduler getScheduler() {
        return client.getScheduler();
    }

    public WorkerSet getWorkers() {
        return getWorkersExcept(Set.of());
    }

    /** Such a search may have another driver, whose work on the workers this coordinator does not see. */
    boolean hasSearchOfOtherTable(long tableId) {
        return catalog.getLocalState().getPinnedSnapshots().values().stream().anyMatch(table -> table.id() != tableId);
    }

    WorkerSet getWorkersExcept(Set<Integer> excludedIds) {
        return new WorkerSet(membership, getScheduler().getHealth(), excludedIds);
    }
}
