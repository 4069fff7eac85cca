package io.arimadb.model.likelihood.sample;

import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.StatisticKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A sample of one chunk's gaps, which depends on its rows alone. A group's probability is proportional to its energy, so a jump or a stray reading beside
 * a gap is nearly always drawn. See journal/gap-sample.md.
 *
 * @param totalGroupCount the groups of the chunk
 * @param totalGapCount their gaps
 */
record GapDraw(List<GapGroup> groups, int totalGroupCount, int totalGapCount) {
    /** The differences that count on each side of a gap. */
    private static final int ENERGY_MARGIN = 4;

    /** A group has the gaps that begin within this many rows. */
    private static final int GROUP_LENGTH = 1024;

    /** The groups that a chunk caches, of which each task draws its own. */
    private static final int MAX_GROUP_COUNT = 64;

    /** The likelihood takes as long for a missing row as for this many readings. */
    private static final int ROWS_PER_MISSING_ROW = 30;

    /** The part of the probabilities that ignores the energy. The margins of a group may have energy that its gaps lack. */
    private static final double UNIFORM_SHARE = 0.1;

    private static final int GROUP_BYTES = 64;

    private record CacheKey() implements StatisticKey {
        @Override
        public long estimateBytes() {
            return (long) GROUP_BYTES * (MAX_GROUP_COUNT + 1);
        }
    }

    /** Returns as many groups as fit the budget of {@code design} on average, but at least one if there is a gap. */
    static GapDraw of(ChunkValues chunk, SampleDesign design) {
        GapDraw cached = chunk.memoize(
                new CacheKey(), GapDraw.class, () -> listGroups(chunk).drawGroups(MAX_GROUP_COUNT));
        double meanCost = cached.groups.stream()
                .mapToInt(group -> group.countRows(design.marginLength()) + ROWS_PER_MISSING_ROW * group.missingCount())
                .average()
                .orElse(1);
        return cached.drawGroups(Math.max(1, (int) (design.rowBudget() / meanCost)));
    }

    /** Bounds the rows of the groups that {@link #of} returns, with their margins. */
    static int getMaxRowCount(SampleDesign design) {
        int count = Math.clamp(design.rowBudget() / (2 * design.marginLength()), 1, MAX_GROUP_COUNT);
        return count * (2 * GROUP_LENGTH + 2 * design.marginLength());
    }

    /** Bounds the heap that {@link #of} takes for a chunk of {@code rowCount} rows. */
    static long estimateBytes(int rowCount) {
        return rowCount + 2L * GROUP_BYTES * (rowCount / GROUP_LENGTH + MAX_GROUP_COUNT);
    }

    /** Returns the chunk's groups for each drawn one. That weight is unbiased for a function of the mask, if the energy does not depend on the mask. */
    double getMaskWeight() {
        return (double) totalGroupCount / groups.size();
    }

    /** Returns the estimate of {@link #totalGapCount} that {@link #getMaskWeight} gives. */
    double estimateGapCount() {
        return getMaskWeight() * countGaps(groups);
    }

    private static int countGaps(List<GapGroup> groups) {
        return groups.stream().mapToInt(GapGroup::gapCount).sum();
    }

    /** Systematic sampling, in row order. */
    private GapDraw drawGroups(int count) {
        if (count >= groups.size()) {
            return this;
        }
        double[] probabilities = computeProbabilities(
                groups.stream()
                        .mapToDouble(group -> group.weight() * group.energy())
                        .toArray(),
                count);
        List<GapGroup> drawn = new ArrayList<>();
        double position = new SplittableRandom(groups.getLast().endRow() + 31L * totalGapCount + count).nextDouble();
        for (int i = 0; i < probabilities.length; i++) {
            position += probabilities[i];
            if (position >= 1 && drawn.size() < count) {
                position -= 1;
                drawn.add(groups.get(i).multiplyWeight(1 / probabilities[i]));
            }
        }
        return new GapDraw(List.copyOf(drawn), totalGroupCount, totalGapCount);
    }

    /** Returns probabilities that add up to {@code count}, and are linear in {@code sizes} unless they are 1. */
    private static double[] computeProbabilities(double[] sizes, int count) {
        double[] sorted = sizes.clone();
        Arrays.sort(sorted);
        double[] sums = sorted.clone();
        for (int i = 1; i < sums.length; i++) {
            sums[i] += sums[i - 1];
        }
        int last = sorted.length - 1;
        int remainingCount = count;
        while (remainingCount > 1 && sorted[last] * remainingCount > sums[last]) {
            last--;
            remainingCount--;
        }
        double maxSize = sorted[last];
        double uniform = 1.0 / (last + 1);
        double[] probabilities = new double[sizes.length];
        for (int i = 0; i < sizes.length; i++) {
            double proportional = sums[last] > 0 ? sizes[i] / sums[last] : uniform;
            probabilities[i] = sizes[i] > maxSize
                    ? 1
                    : remainingCount * (UNIFORM_SHARE * uniform + (1 - UNIFORM_SHARE) * proportional);
        }
        return probabilities;
    }

    private static GapDraw listGroups(ChunkValues chunk) {
        List<GapGroup> groups = new ArrayList<>();
        byte[] mask = chunk.hasMask() ? chunk.readMask(0, chunk.getRowCount()) : new byte[0];
        for (int row = RowMask.findFilledRow(mask, 0); row < mask.length; row = RowMask.findFilledRow(mask, row)) {
            int firstRow = row;
            while (row < Math.min(mask.length, firstRow + GROUP_LENGTH) && mask[row] != RowMask.READING) {
                row++;
            }
            GapGroup gap = new GapGroup(firstRow, row, 1, row - firstRow, measureEnergy(chunk, mask, firstRow, row), 1);
            boolean joinsGroup =
                    !groups.isEmpty() && firstRow - groups.getLast().firstRow() < GROUP_LENGTH;
            groups.add(joinsGroup ? groups.removeLast().append(gap) : gap);
        }
        return new GapDraw(groups, groups.size(), countGaps(groups));
    }

    /** A jump across a long gap has no effect on the likelihood. */
    private static double measureEnergy(ChunkValues chunk, byte[] mask, int firstRow, int endRow) {
        int start = Math.max(0, firstRow - ENERGY_MARGIN - 1);
        double[] values = chunk.readValues(start, Math.min(mask.length, endRow + ENERGY_MARGIN + 1) - start);
        double energy = 0;
        for (int i = 1; i < values.length; i++) {
            if (mask[start + i - 1] != RowMask.LONG_GAP && mask[start + i] != RowMask.LONG_GAP) {
                energy += (values[i] - values[i - 1]) * (values[i] - values[i - 1]);
            }
        }
        return energy;
    }
}
