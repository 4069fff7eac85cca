package io.arimadb.coordinator.chunk;

import com.google.common.collect.Maps;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.scheduler.WorkerHealth;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The workers that can take work at one moment. */
public final class WorkerSet {
    private final Map<Integer, WorkerStatus> liveWorkers;
    private final Set<Integer> preferredIds;

    WorkerSet(Membership membership, WorkerHealth health, Set<Integer> excludedIds) {
        liveWorkers = Maps.uniqueIndex(
                membership.getWorkers().stream()
                        .filter(worker -> worker.live() && !excludedIds.contains(worker.id()))
                        .iterator(),
                WorkerStatus::id);
        preferredIds = liveWorkers.values().stream()
                .filter(worker -> !worker.draining() && !health.isPenalized(worker.id()))
                .map(WorkerStatus::id)
                .collect(Collectors.toSet());
    }

    public Collection<WorkerStatus> getLiveWorkers() {
        return liveWorkers.values();
    }

    WorkerStatus getStatus(int workerId) {
        return Objects.requireNonNull(liveWorkers.get(workerId));
    }

    boolean isLive(int workerId) {
        return liveWorkers.containsKey(workerId);
    }

    /** Returns whether the worker is live and not draining. */
    boolean isAvailable(@Nullable Integer workerId) {
        return workerId != null && isLive(workerId) && !getStatus(workerId).draining();
    }

    /** Returns whether the worker is live, not draining, and was not recently a straggler. */
    public boolean isPreferred(int workerId) {
        return preferredIds.contains(workerId);
    }

    /** Returns the workers that receive new chunks: the preferred ones, unless they are a minority. */
    List<Integer> getPlacementTargets() {
        boolean useAll = 2 * preferredIds.size() < liveWorkers.size();
        return liveWorkers.keySet().stream()
                .filter(id -> useAll || isPreferred(id))
                .toList();
    }
}
