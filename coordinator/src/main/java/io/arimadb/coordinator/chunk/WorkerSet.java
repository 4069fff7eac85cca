package io.arimadb.coordinator.chunk;

import com.google.common.base.Suppliers;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.scheduler.WorkerHealth;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The workers that can take work. A worker's state is read at its first use and then stays fixed, so an assignment of a few chunks does not
 * visit the whole cluster. Thread-safe.
 */
public final class WorkerSet {
    private final Membership membership;
    private final WorkerHealth health;
    private final Set<Integer> excludedIds;
    private final Map<Integer, State> statesByWorker = new ConcurrentHashMap<>();
    private final Supplier<List<WorkerStatus>> liveWorkers = Suppliers.memoize(this::listLiveWorkers);

    /** @param status null unless the worker is live */
    private record State(@Nullable WorkerStatus status, boolean isPreferred) {
        static final State ABSENT = new State(null, false);
    }

    WorkerSet(Membership membership, WorkerHealth health, Set<Integer> excludedIds) {
        this.membership = membership;
        this.health = health;
        this.excludedIds = Set.copyOf(excludedIds);
    }

    public Collection<WorkerStatus> getLiveWorkers() {
        return liveWorkers.get();
    }

    WorkerStatus getStatus(int workerId) {
        return Objects.requireNonNull(getState(workerId).status);
    }

    boolean isLive(int workerId) {
        return getState(workerId).status != null;
    }

    /** Returns whether the worker is live and not draining. */
    boolean isAvailable(@Nullable Integer workerId) {
        return workerId != null && isLive(workerId) && !getStatus(workerId).draining();
    }

    /** Returns whether the worker is live, not draining, and was not recently a straggler. */
    public boolean isPreferred(int workerId) {
        return getState(workerId).isPreferred;
    }

    /** Returns the workers that receive new chunks: the preferred ones, unless they are a minority. */
    List<Integer> getPlacementTargets() {
        List<Integer> liveIds = getLiveWorkers().stream().map(WorkerStatus::id).toList();
        List<Integer> preferredIds = liveIds.stream().filter(this::isPreferred).toList();
        return 2 * preferredIds.size() < liveIds.size() ? liveIds : preferredIds;
    }

    private State getState(int workerId) {
        State state = statesByWorker.get(workerId);
        return state != null
                ? state
                : statesByWorker.computeIfAbsent(
                        workerId,
                        id -> membership.getStatus(id).map(this::toState).orElse(State.ABSENT));
    }

    private List<WorkerStatus> listLiveWorkers() {
        return membership.getWorkers().stream()
                .map(worker -> statesByWorker.computeIfAbsent(worker.id(), _ -> toState(worker)).status)
                .filter(Objects::nonNull)
                .toList();
    }

    private State toState(WorkerStatus worker) {
        return worker.live() && !excludedIds.contains(worker.id())
                ? new State(worker, !worker.draining() && !health.isPenalized(worker.id()))
                : State.ABSENT;
    }
}
