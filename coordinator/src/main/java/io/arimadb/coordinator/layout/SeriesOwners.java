package io.arimadb.coordinator.layout;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.arimadb.rpc.scheduler.Attempt;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Chooses the <i>owner</i> of each series of a merged series: the worker that describes it, caches its copy and builds its chunks.
 * No result depends on the choice.
 */
final class SeriesOwners {
    static final int NO_OWNER = Attempt.NO_WORKER;

    /** A series that changes its owner crosses the network again, which takes as long as several passes. */
    private static final double MAX_SHARE_FACTOR = 1.25;

    private static final int SAMPLES_PER_RUN = 16;

    private record Match(int runIndex, int workerId) {}

    private SeriesOwners() {}

    /**
     * Returns {@code earlierIds}, where a series without an owner joins its predecessor, unless an owner is not in {@code workerIds} or has
     * too many rows. Otherwise each worker gets a consecutive run with an equal share, if possible one that it stores.
     *
     * @param rowCounts of the series, in the order of the merged series
     * @param minShareRowCount a short merged series is left to fewer workers, the first of {@code workerIds} unless others store it
     * @param holderFinder returns the workers that store most of the series at an index, if there are any
     */
    static int[] assignOwners(
            int[] earlierIds,
            long[] rowCounts,
            List<Integer> workerIds,
            long minShareRowCount,
            IntFunction<List<Integer>> holderFinder) {
        long totalRowCount = 1 + Arrays.stream(rowCounts).sum();
        int ownerCount = Math.clamp(totalRowCount / minShareRowCount, 1, workerIds.size());
        int[] ownerIds = new int[rowCounts.length];
        Map<Integer, Long> rowCountsByOwner = new HashMap<>();
        int ownerId = Arrays.stream(earlierIds)
                .filter(id -> id != NO_OWNER)
                .findFirst()
                .orElse(NO_OWNER);
        for (int index = 0; index < ownerIds.length; index++) {
            ownerId = earlierIds[index] == NO_OWNER ? ownerId : earlierIds[index];
            ownerIds[index] = ownerId;
            rowCountsByOwner.merge(ownerId, rowCounts[index], Long::sum);
        }
        double maxRowCount = MAX_SHARE_FACTOR * totalRowCount / ownerCount
                + Arrays.stream(rowCounts).max().orElse(0);
        if (Set.copyOf(workerIds).containsAll(rowCountsByOwner.keySet())
                && rowCountsByOwner.values().stream().allMatch(rowCount -> rowCount <= maxRowCount)) {
            return ownerIds;
        }
        int[] runIndexes = new int[rowCounts.length];
        long precedingRowCount = 0;
        for (int index = 0; index < ownerIds.length; index++) {
            runIndexes[index] = (int) ((precedingRowCount + rowCounts[index] / 2) * ownerCount / totalRowCount);
            precedingRowCount += rowCounts[index];
        }
        int[] idsByRun = matchRuns(runIndexes, ownerCount, workerIds, holderFinder);
        Arrays.setAll(ownerIds, index -> idsByRun[runIndexes[index]]);
        return ownerIds;
    }

    /** Returns another worker for each run. The pairs in which the worker stores most of the run's sampled series are matched first. */
    private static int[] matchRuns(
            int[] runIndexes, int runCount, List<Integer> workerIds, IntFunction<List<Integer>> holderFinder) {
        Multiset<Match> matches = LinkedHashMultiset.create();
        int stride = Math.max(1, runIndexes.length / runCount / SAMPLES_PER_RUN);
        for (int index = 0; index < runIndexes.length; index += stride) {
            for (int workerId : holderFinder.apply(index)) {
                matches.add(new Match(runIndexes[index], workerId));
            }
        }
        int[] idsByRun = new int[runCount];
        Arrays.fill(idsByRun, NO_OWNER);
        SequencedSet<Integer> freeIds = new LinkedHashSet<>(workerIds);
        for (Match match : Multisets.copyHighestCountFirst(matches).elementSet()) {
            if (idsByRun[match.runIndex] == NO_OWNER && freeIds.remove(match.workerId)) {
                idsByRun[match.runIndex] = match.workerId;
            }
        }
        Arrays.setAll(idsByRun, run -> idsByRun[run] == NO_OWNER ? freeIds.removeFirst() : idsByRun[run]);
        return idsByRun;
    }
}
