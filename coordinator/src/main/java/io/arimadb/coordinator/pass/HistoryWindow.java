package io.arimadb.coordinator.pass;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;

/**
 * Decides which long histories of one pass come from peers, and limits how many the coordinator reads and sends itself. Only the
 * first chunk of a consecutive run needs one. Only {@link #claimPeerRead} may be called concurrently.
 */
final class HistoryWindow {
    static final int MAX_HISTORY_COUNT = 4;

    private final boolean isLimited;
    private final IntPredicate isHeldByPeers;
    private final Set<Integer> claimedIndexes = ConcurrentHashMap.newKeySet();
    private final Set<Integer> admittedIndexes = new HashSet<>();

    /** @param isHeldByPeers whether live workers hold the history of a run that starts at a chunk index */
    HistoryWindow(boolean isLimited, IntPredicate isHeldByPeers) {
        this.isLimited = isLimited;
        this.isHeldByPeers = isHeldByPeers;
    }

    /** Returns false if a run from {@code index} has tried peers since the last progress. The coordinator copes with any failure. */
    boolean claimPeerRead(int index) {
        return claimedIndexes.add(index);
    }

    /** A run that was preempted or hedged may then start from the same chunk with peers again. */
    void recordProgress() {
        claimedIndexes.clear();
    }

    /**
     * Returns the runs of one worker's ascending {@code indexes} that may start. A run stays in the window until its first
     * chunk is done, and the one at {@code firstUndoneIndex} never waits.
     */
    List<Integer> admitRuns(List<Integer> indexes, int firstUndoneIndex, IntPredicate isDone) {
        if (!isLimited) {
            return indexes;
        }
        admittedIndexes.removeIf(isDone::test);
        List<Integer> admitted = new ArrayList<>();
        boolean isRunAdmitted = false;
        for (int i = 0; i < indexes.size(); i++) {
            int index = indexes.get(i);
            if (i == 0 || indexes.get(i - 1) != index - 1) {
                isRunAdmitted = index == firstUndoneIndex
                        || (!claimedIndexes.contains(index) && isHeldByPeers.test(index))
                        || admitRun(index);
            }
            if (isRunAdmitted) {
                admitted.add(index);
            }
        }
        return admitted;
    }

    private boolean admitRun(int index) {
        return admittedIndexes.contains(index)
                || (admittedIndexes.size() < MAX_HISTORY_COUNT - 1 && admittedIndexes.add(index));
    }
}
