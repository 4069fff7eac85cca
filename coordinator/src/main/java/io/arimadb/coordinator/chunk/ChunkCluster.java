package io.arimadb.coordinator.chunk;

import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.rpc.chunk.ChunkClient;
import java.util.Set;

/** What one epoch's driver knows of the cluster. */
public record ChunkCluster(Catalog catalog, Membership membership, ChunkClient client, long epoch) {
    public WorkerSet getWorkers() {
        return getWorkersExcept(Set.of());
    }

    WorkerSet getWorkersExcept(Set<Integer> excludedIds) {
        return new WorkerSet(membership, client.getScheduler().getHealth(), excludedIds);
    }
}
