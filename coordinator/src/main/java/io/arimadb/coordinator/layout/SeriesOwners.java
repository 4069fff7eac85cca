package io.arimadb.coordinator.layout;

import io.arimadb.rpc.scheduler.Attempt;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the <i>owner</i> of each series of a merged series: the worker that describes it, caches its copy and builds its chunks.
 * No result depends on the choice.
 */
final class SeriesOwners {
    static final int NO_OWNER = Attempt.NO_WORKER;

    /** A series that changes its owner crosses the network again, which takes as long as several passes. */
    private static final double MAX_SHARE_FACTOR = 1.25;

    private SeriesOwners() {}

    /**
     * Returns {@code earlierIds}, where a series without an owner joins its predecessor, unless an owner is not in {@code workerIds} or has
     * too many rows. Otherwise each worker gets a consecutive run with an equal share.
     *
     * @param rowCounts of the series, in the order of the merged series
     * @param minShareRowCount a short merged series is left to fewer workers, the first of {@code workerIds}
     */
    static int[] assignOwners(int[] earlierIds, long[] rowCounts, List<Integer> workerIds, long minShareRowCount) {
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
        long precedingRowCount = 0;
        for (int index = 0; index < ownerIds.length; index++) {
            ownerIds[index] =
                    workerIds.get((int) ((precedingRowCount + rowCounts[index] / 2) * ownerCount / totalRowCount));
            precedingRowCount += rowCounts[index];
        }
        return ownerIds;
    }
}
