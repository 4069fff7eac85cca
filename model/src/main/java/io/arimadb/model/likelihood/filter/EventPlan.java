package io.arimadb.model.likelihood.filter;

import com.google.common.primitives.ImmutableIntArray;
import io.arimadb.model.EstimatorVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The steps of an {@link InformationFilter} from the last row of a range to its first. A <i>jump</i> eliminates its row's correction if that is
 * missing, and passes the readings before it, on the core of the state. A <i>cluster</i> has the rows that need the whole state: missing rows that
 * are close together or to an end of the range, and the readings that shift their effect into the core.
 *
 * @param codes for a jump, twice its length, plus 1 if its row is missing; for a cluster, the complement of its index in {@code groups}
 * @param groups one for each distinct pattern
 */
record EventPlan(int[] codes, List<Group> groups, int jumpCount, int clusterCount) {
    // The transfers of a plan have this many rows in all, or one for this many rows of the range if that is more. The
    // first exceeds the longest short gap.
    private static final int MIN_TRANSFER_ROW_BUDGET = 320;
    private static final int ROWS_PER_TRANSFER_ROW = 512;

    /**
     * The rows of a cluster. Immutable: callers must not write to {@code missingRows}.
     *
     * @param missingRows counted from the last row
     * @param isInterior whether only the core of the state enters at both ends
     */
    record Pattern(BitSet missingRows, int rowCount, boolean isInterior) {
        boolean isMissing(int row) {
            return missingRows.get(row);
        }
    }

    /**
     * The clusters of one pattern.
     *
     * @param missingRows those of {@code pattern}
     * @param laterCounts for each cluster, in the plan's order, the number of the range's missing rows after it
     * @param allowsTransfer whether a {@link PatternTransfer} is worth its computation
     */
    record Group(Pattern pattern, int[] missingRows, int[] laterCounts, boolean allowsTransfer) {
        boolean usesTransfer(EstimatorVersion version) {
            return allowsTransfer && version.isAtLeast(EstimatorVersion.THIRD);
        }
    }

    private record GroupBuilder(int index, ImmutableIntArray.Builder laterCounts) {}

    /** Plans the rows from {@code firstRow} up to {@code endRow}, of which the ascending {@code missingRows} are missing. */
    static EventPlan create(int[] missingRows, int firstRow, int endRow, int size, int maxJumpLength) {
        int[] codes = new int[missingRows.length + (endRow - firstRow) / maxJumpLength + 2];
        Map<Pattern, GroupBuilder> builders = new LinkedHashMap<>();
        int lagCount = size - ResidualBasis.CORE_SIZE;
        int eventCount = 0;
        int jumpCount = 0;
        for (int index = missingRows.length - 1, row = endRow - 1; row >= firstRow; eventCount++) {
            if (eventCount == codes.length) {
                codes = Arrays.copyOf(codes, 2 * eventCount);
            }
            int missingCount = index >= 0 && missingRows[index] == row ? 1 : 0;
            int earlierRow = index < missingCount ? firstRow - 1 : missingRows[index - missingCount];
            int length = Math.min(maxJumpLength, row - earlierRow);
            if (eventCount > 0 && (missingCount == 0 || length > lagCount)) {
                codes[eventCount] = 2 * length + missingCount;
                jumpCount++;
                index -= missingCount;
                row -= length;
                continue;
            }
            int laterCount = missingRows.length - 1 - index;
            BitSet clusterRows = new BitSet();
            // A cluster starts with the readings that shift the other elements into the core.
            int startRow = row + 1 - lagCount;
            while (index >= 0 && missingRows[index] >= startRow) {
                int lastRow = missingRows[index];
                int gapRow = lastRow;
                while (--index >= 0 && missingRows[index] == gapRow - 1) {
                    gapRow--;
                }
                clusterRows.set(row - lastRow, row - gapRow + 1);
                startRow = gapRow - lagCount;
            }
            Pattern pattern = new Pattern(
                    clusterRows, row + 1 - Math.max(startRow, firstRow), eventCount > 0 && startRow >= firstRow);
            GroupBuilder builder = builders.computeIfAbsent(
                    pattern, _ -> new GroupBuilder(builders.size(), ImmutableIntArray.builder()));
            builder.laterCounts.add(laterCount);
            codes[eventCount] = ~builder.index;
            row = startRow - 1;
        }
        return new EventPlan(
                Arrays.copyOf(codes, eventCount),
                listGroups(builders, endRow - firstRow),
                jumpCount,
                eventCount - jumpCount);
    }

    /** Returns the doubles that the filter records for a {@link ResidualBasis} of {@code size}. */
    long getTapeLength(int size, EstimatorVersion version) {
        long length = (long) jumpCount * JumpFilter.TAPE_LENGTH;
        for (Group group : groups) {
            length += group.usesTransfer(version)
                    ? PatternFilter.getTapeLength(group)
                    : (long) group.laterCounts.length * group.pattern.rowCount * ClusterRows.getTapeLength(size);
        }
        return length;
    }

    /** Returns a bound on the doubles that the transfers of a range of {@code rowCount} rows take. */
    static long estimateTransferDoubleCount(int rowCount) {
        return Math.max(
                PatternTransfer.estimateDoubleCount(MIN_TRANSFER_ROW_BUDGET),
                (long) PatternTransfer.DOUBLES_PER_ROW * (rowCount / ROWS_PER_TRANSFER_ROW));
    }

    /** Gives transfers to the most frequent patterns that repeat. A short range often has one cluster, whose transfer another range has computed. */
    private static List<Group> listGroups(Map<Pattern, GroupBuilder> builders, int rowCount) {
        List<Group> groups = new ArrayList<>();
        builders.forEach((pattern, builder) -> groups.add(new Group(
                pattern,
                pattern.missingRows.stream().toArray(),
                builder.laterCounts.build().toArray(),
                false)));
        List<Integer> candidates = IntStream.range(0, groups.size())
                .filter(index -> groups.get(index).pattern.isInterior)
                .boxed()
                .sorted(Comparator.comparingInt(index -> -groups.get(index).laterCounts.length))
                .toList();
        long freeCount = estimateTransferDoubleCount(rowCount);
        for (int index : candidates) {
            Group group = groups.get(index);
            long doubleCount = PatternTransfer.estimateDoubleCount(group.pattern.rowCount);
            if (doubleCount <= freeCount && (group.laterCounts.length > 1 || candidates.size() == 1)) {
                freeCount -= doubleCount;
                groups.set(index, new Group(group.pattern, group.missingRows, group.laterCounts, true));
            }
        }
        return groups;
    }
}
