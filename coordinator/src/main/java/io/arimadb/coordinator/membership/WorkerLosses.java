package io.arimadb.coordinator.membership;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.scheduler.NoResponseException;
import java.util.ArrayList;
import java.util.List;

/** The workers that stopped responding while they ran one task. It keeps a task that ends its workers from ending all. Not thread-safe. */
public final class WorkerLosses {
    /** As for a search that gets its coordinator killed. */
    private static final int MAX_EXIT_COUNT = 4;

    /** Includes the losses after which the same process answered again, as after a network failure. */
    private static final int MAX_LOSS_COUNT = 8;

    private final Membership membership;
    private final List<Loss> losses = new ArrayList<>();

    private record Loss(int workerId, long bootId) {}

    public WorkerLosses(Membership membership) {
        this.membership = membership;
    }

    /** Returns whether an attempt must first reach its worker. One that was down already, as in a lost zone, must not count against the task. */
    public boolean needsProbe() {
        return !losses.isEmpty();
    }

    /**
     * Records the {@code failure} of an attempt.
     *
     * @param wasProbed whether the worker answered a probe before the attempt
     * @throws ArimadbException {@code LIMIT_EXCEEDED} if the task must not run again
     */
    public void recordFailure(int workerId, boolean wasProbed, ArimadbException failure) {
        if (!(failure instanceof NoResponseException) || (needsProbe() && !wasProbed)) {
            return;
        }
        // The membership may not show the newest exit yet.
        long exitCount = losses.stream().filter(this::hasExited).count() + 1;
        losses.add(new Loss(
                workerId,
                membership.getStatus(workerId).map(WorkerStatus::bootId).orElse(0L)));
        if (exitCount >= MAX_EXIT_COUNT || losses.size() >= MAX_LOSS_COUNT) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    ("workers stopped responding %d times while they ran the same task, last worker %d, so it is not retried again;"
                                    + " check that a worker's heap and --memory-budget fit in its container, or lower the orders of a fit")
                            .formatted(losses.size(), workerId),
                    failure);
        }
    }

    /** Throws {@code UNAVAILABLE} while several of the task's workers are down, and another attempt could end the last live one. */
    public void checkSpareWorker() {
        List<Integer> downIds = losses.stream()
                .map(Loss::workerId)
                .distinct()
                .filter(id -> !membership.isLive(id))
                .toList();
        if (downIds.size() > 1 && membership.getLiveWorkers().size() == 1) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "workers %s stopped in turn while they ran the same task, so it does not run on the last live worker; restart them"
                            .formatted(downIds));
        }
    }

    private boolean hasExited(Loss loss) {
        return membership
                .getStatus(loss.workerId())
                .map(status -> !status.live() || status.bootId() != loss.bootId())
                .orElse(true);
    }
}
