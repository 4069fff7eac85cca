package io.arimadb.model.likelihood.filter;

import com.google.common.primitives.ImmutableIntArray;
import io.arimadb.model.EstimatorVersion;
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
 * @param tree has the most frequent interior patterns
 */
record EventPlan(int[] codes, List<Group> groups, PatternTree tree, int jumpCount, int clusterCount) {
    // A tree has at most this many nodes, or one for this many rows of the range if that is more. The first exceeds the
    // longest short gap.
    private static final int MIN_NODE_BUDGET = 320;
    private static final int ROWS_PER_NODE = 512;

    /** Limits the transfers to 3 MiB, so that a pass on a full chunk fits a heap of 110 MB. */
    private static final int MAX_NODE_BUDGET = 1024;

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
     * @param nodes those of the pattern's rows, or none if the tree does not have it
     */
    record Group(Pattern pattern, int[] missingRows, int[] laterCounts, int[] nodes) {
        boolean usesTransfer(EstimatorVersion version) {
            return nodes.length > 0 && version.isAtLeast(EstimatorVersion.THIRD);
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
        PatternTree.Builder tree = new PatternTree.Builder(getMaxNodeCount(endRow - firstRow));
        List<Group> groups = listGroups(builders, tree);
        return new EventPlan(Arrays.copyOf(codes, eventCount), groups, tree.build(), jumpCount, eventCount - jumpCount);
    }

    /** Returns this plan with one jump for each run of readings longer than {@code decayLength}, after which the tables are 0. */
    EventPlan joinJumps(int decayLength) {
        int[] joined = new int[codes.length];
        int count = 0;
        for (int event = 0, endEvent; event < codes.length; event = endEvent) {
            int code = codes[event];
            for (endEvent = event + 1;
                    code >= 0 && endEvent < codes.length && isReadingJump(codes[endEvent]);
                    endEvent++) {
                code += codes[endEvent];
            }
            if (code >> 1 > decayLength) {
                joined[count++] = code;
            } else {
                for (int index = event; index < endEvent; index++) {
                    joined[count++] = codes[index];
                }
            }
        }
        return new EventPlan(Arrays.copyOf(joined, count), groups, tree, count - clusterCount, clusterCount);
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

    /** Returns a bound on the doubles that the transfers of a range of {@code rowCount} rows take. Half is for each pattern's buffers. */
    static long estimateTransferDoubleCount(int rowCount) {
        return 2L * PatternRows.getTapeLength(getMaxNodeCount(rowCount), ResidualBasis.MAX_SIZE);
    }

    private static boolean isReadingJump(int code) {
        return code >= 0 && (code & 1) == 0;
    }

    private static int getMaxNodeCount(int rowCount) {
        return Math.clamp(rowCount / ROWS_PER_NODE, MIN_NODE_BUDGET, MAX_NODE_BUDGET);
    }

    /** Adds the patterns to {@code tree}, the most frequent first. */
    private static List<Group> listGroups(Map<Pattern, GroupBuilder> builders, PatternTree.Builder tree) {
        Group[] groups = new Group[builders.size()];
        List<Pattern> patterns = List.copyOf(builders.keySet());
        List<int[]> laterCounts = builders.values().stream()
                .map(builder -> builder.laterCounts.build().toArray())
                .toList();
        IntStream.range(0, groups.length)
                .boxed()
                .sorted(Comparator.comparingInt(index -> -laterCounts.get(index).length))
                .forEachOrdered(index -> {
                    Pattern pattern = patterns.get(index);
                    groups[index] = new Group(
                            pattern,
                            pattern.missingRows.stream().toArray(),
                            laterCounts.get(index),
                            pattern.isInterior ? tree.addPattern(pattern) : new int[0]);
                });
        return List.of(groups);
    }
}
