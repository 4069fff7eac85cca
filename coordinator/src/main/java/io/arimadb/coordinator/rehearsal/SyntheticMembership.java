package io.arimadb.coordinator.rehearsal;

import com.google.common.collect.Maps;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.SegmentUsage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Live one-core workers that all have the same address. */
record SyntheticMembership(Map<Integer, WorkerStatus> workersById) implements Membership {
    private static final int WORKER_COUNT = 96;

    /** One worker's disk cannot take the whole table, as in a real cluster, so the placement accounts for each range. */
    private static final SegmentUsage SEGMENT = SegmentUsage.newBuilder()
            .setMemoryBudgetBytes(1L << 30)
            .setDiskBudgetBytes(1L << 32)
            .build();

    static SyntheticMembership create(NodeAddress address) {
        return new SyntheticMembership(Maps.toMap(
                IntStream.rangeClosed(1, WORKER_COUNT).iterator(),
                id -> new WorkerStatus(id, address, "", true, false, 1, 1, 0, List.of(SEGMENT))));
    }

    @Override
    public List<WorkerStatus> getWorkers() {
        return List.copyOf(workersById.values());
    }

    @Override
    public Optional<WorkerStatus> getStatus(int workerId) {
        return Optional.ofNullable(workersById.get(workerId));
    }
}
