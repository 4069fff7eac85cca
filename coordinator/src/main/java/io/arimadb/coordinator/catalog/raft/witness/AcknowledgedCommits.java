package io.arimadb.coordinator.catalog.raft.witness;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.rpc.proto.ConfirmedCommit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Confirms a leader's commits from the followers' acknowledgements alone. An entry of the leader's term that all coordinators
 * have synced is still on a majority after the rollback of a minority of disks, so every later leader has it and all earlier entries.
 * Thread-safe.
 */
public final class AcknowledgedCommits {
    /** A follower that lags by more records leaves the earlier ones to {@link CommitConfirmation}. */
    private static final int MAX_PENDING_COUNT = 1024;

    private final DiskHistoryStore history;
    private final int coordinatorCount;
    private final Deque<PendingCommit> pendingCommits = new ArrayDeque<>();

    private record PendingCommit(long term, ConfirmedCommit commit) {}

    public AcknowledgedCommits(DiskHistoryStore history, int coordinatorCount) {
        this.history = history;
        this.coordinatorCount = coordinatorCount;
    }

    /** Called with each state that this coordinator applies as the leader, in order. */
    public synchronized void addState(CatalogState state) {
        if (pendingCommits.size() == MAX_PENDING_COUNT) {
            pendingCommits.remove();
        }
        pendingCommits.add(
                new PendingCommit(state.getLineage().position().getTerm(), CommitConfirmation.describeCommit(state)));
    }

    /** @param syncedIndexes for each follower, the last entry of {@code term} that it has acknowledged to this leader of that term */
    public synchronized void confirmCommits(long term, List<Long> syncedIndexes) {
        for (PendingCommit pending; (pending = pendingCommits.peek()) != null; pendingCommits.remove()) {
            long logIndex = pending.commit().getLogIndex();
            long followerCount =
                    syncedIndexes.stream().filter(index -> index >= logIndex).count();
            if (pending.term() > term || !Quorum.confirmsWithoutWorkers(followerCount, coordinatorCount)) {
                return;
            }
            history.recordConfirmation(pending.commit());
        }
    }
}
