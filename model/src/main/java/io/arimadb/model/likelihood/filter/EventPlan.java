package io.arimadb.model.likelihood.filter;

import com.google.common.primitives.Booleans;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The steps of an {@link InformationFilter} from the last row of a range to its first. A <i>jump</i> eliminates its row's correction if that is
 * missing, and passes the readings before it, on the core of the state. A <i>cluster</i> has the rows that need the whole state: missing rows that
 * are close together or to an end of the range, and the readings that shift their effect into the core.
 *
 * @param codes for a jump, twice its length, plus 1 if its row is missing; for a cluster, the complement of its index in {@code patterns}
 * @param patterns the distinct clusters: whether each row is missing, from the last row on
 */
record EventPlan(int[] codes, List<boolean[]> patterns, int jumpCount, int clusterCount, int clusterRowCount) {
    /** Plans the rows from {@code firstRow} up to {@code endRow}, of which the ascending {@code missingRows} are missing. */
    static EventPlan create(int[] missingRows, int firstRow, int endRow, int size, int maxJumpLength) {
        ImmutableIntArray.Builder codes = ImmutableIntArray.builder(missingRows.length + missingRows.length / 8);
        Map<List<Boolean>, Integer> patternIndexes = new LinkedHashMap<>();
        List<Boolean> cluster = new ArrayList<>();
        int lagCount = size - ResidualBasis.CORE_SIZE;
        int jumpCount = 0;
        int clusterRowCount = 0;
        // The number of readings that shift the other elements into the core.
        int pendingCount = lagCount;
        for (int index = missingRows.length - 1, row = endRow - 1; row >= firstRow; ) {
            int missingCount = index >= 0 && missingRows[index] == row ? 1 : 0;
            index -= missingCount;
            int length = Math.min(maxJumpLength, row - (index < 0 ? firstRow - 1 : missingRows[index]));
            if (pendingCount == 0 && (missingCount == 0 || length > lagCount)) {
                codes.add(2 * length + missingCount);
                jumpCount++;
                row -= length;
                continue;
            }
            cluster.add(missingCount == 1);
            pendingCount = missingCount == 1 ? lagCount : pendingCount - 1;
            if (--row < firstRow || pendingCount == 0) {
                codes.add(~patternIndexes.computeIfAbsent(cluster, _ -> patternIndexes.size()));
                clusterRowCount += cluster.size();
                cluster = new ArrayList<>();
            }
        }
        int[] allCodes = codes.build().toArray();
        return new EventPlan(
                allCodes,
                patternIndexes.keySet().stream().map(Booleans::toArray).toList(),
                jumpCount,
                allCodes.length - jumpCount,
                clusterRowCount);
    }

    /** Returns the doubles that the filter records for a {@link ResidualBasis} of {@code size}. */
    long getTapeLength(int size) {
        return (long) jumpCount * JumpFilter.TAPE_LENGTH + (long) clusterRowCount * ClusterFilter.getTapeLength(size);
    }
}
