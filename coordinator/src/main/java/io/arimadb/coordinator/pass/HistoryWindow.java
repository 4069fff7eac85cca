package io.arimadb.coordinator.pass;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Limits how many long histories of one pass the coordinator reads and sends itself, because no peer supplies them. Only the
 * first chunk of a consecutive run needs one. Not thread-safe.
 */
final class HistoryWindow {
    static final int MAX_HISTORY_COUNT = 4;

    private final IntPredicate needsCoordinator;
    private final Set<Integer> admittedIndexes = new HashSet<>();

    /** @param needsCoordinator whether a run that starts at a chunk index needs a long history from the coordinator */
    HistoryWindow(IntPredicate needsCoordinator) {
        this.needsCoordinator = needsCoordinator;
    }

    /**
     * Returns the runs of one worker's ascending {@code indexes} that may start. A run stays in the window until its first
     * chunk is done, and the one at {@code firstUndoneIndex} never waits.
     */
    List<Integer> admitRuns(List<Integer> indexes, int firstUndoneIndex, IntPredicate isDone) {
        admittedIndexes.removeIf(isDone::test);
        List<Integer> admitted = new ArrayList<>();
        boolean isRunAdmitted = false;
        for (int i = 0; i < indexes.size(); i++) {
            int index = indexes.get(i);
            if (i == 0 || indexes.get(i - 1) != index - 1) {
                isRunAdmitted = index == firstUndoneIndex || !needsCoordinator.test(index) || admitRun(index);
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
