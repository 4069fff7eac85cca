package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;

/**
 * The differenced rows of a {@link SolvedWindow} with its corrections, in tiles of consecutive steps. They start in the history, and end with it or with the
 * chunk. Only the first lane has negative steps, and only the last has the chunk's remaining rows. A <i>term</i> is what the corrections add to one
 * differenced row. It is NaN for a difference that has no meaning, because it reaches into a long gap or before the series. Not thread-safe.
 */
final class CorrectedRows {
    /** Shorter tiles cost more in checkpoints than they save in the L1 cache. */
    static final int TILE_LENGTH = 512;

    final DifferencedBlock block;
    final SolvedWindow window;
    final int firstRow;
    final int endRow;
    /** 0 if the rows end with the history. */
    final int laneLength;

    private final double[] history;
    /** The first step of each tile, and the end of the last. */
    private final int[] steps;
    /** The first term of each tile, and the end of the last. */
    private final int[] firstTerms;

    // For each term, its index among the elements of its tile, its value, and the index of its row among the missing
    // ones, or -1.
    private final int[] elements;
    private final double[] terms;
    private final int[] missingIndexes;

    /**
     * @param history the last differenced rows before the chunk, from which on the window counts
     * @param differencing the coefficients of the differencing polynomial
     * @param window has {@linkplain SolvedWindow#markLongGaps marked long gaps}
     * @param undefinedCount the first differences, which reach before the series
     */
    CorrectedRows(
            DifferencedBlock block,
            double[] history,
            double[] differencing,
            SolvedWindow window,
            int endRow,
            int undefinedCount) {
        this.block = block;
        this.history = history;
        this.window = window;
        this.endRow = endRow;
        firstRow = -history.length;
        laneLength = endRow / LANE_COUNT;
        steps = listSteps(firstRow, 0, laneLength, DifferencedBlock.getEndStep(endRow));
        Terms listed = new Terms(differencing, undefinedCount);
        firstTerms = new int[steps.length];
        elements = new int[listed.count];
        terms = new double[listed.count];
        missingIndexes = new int[listed.count];
        sortTerms(listed);
    }

    /** The terms in the order of their rows. */
    private final class Terms {
        final int[] rows;
        final double[] values;
        final int[] missingIndexes;
        int count;

        Terms(double[] differencing, int undefinedCount) {
            int[] missingRows = window.layout().missingRows;
            double[] corrections = window.corrections();
            rows = new int[corrections.length * differencing.length + undefinedCount];
            values = new double[rows.length];
            missingIndexes = new int[rows.length];
            Arrays.fill(missingIndexes, -1);
            for (; count < Math.min(undefinedCount, endRow - firstRow); count++) {
                rows[count] = firstRow + count;
                values[count] = Double.NaN;
            }
            for (int index = window.findMissingIndex(firstRow); index < corrections.length; index++) {
                int row = missingRows[index];
                // The last terms have consecutive rows, which may include this one.
                int first = count == 0 ? 0 : count - Math.max(0, rows[count - 1] + 1 - row);
                missingIndexes[first] = index;
                count = first + Math.min(differencing.length, endRow - row);
                for (int lag = 0; first + lag < count; lag++) {
                    rows[first + lag] = row + lag;
                    values[first + lag] += differencing[lag] * corrections[index];
                }
            }
        }
    }

    /** Returns the doubles that an instance holds for {@code missingCount} rows that are differenced over {@code lag} rows. */
    static long estimateDoubleCount(int missingCount, int lag) {
        return 2L * missingCount * (lag + 1);
    }

    int getTileCount() {
        return steps.length - 1;
    }

    /** {@code tile} may be the tile count. */
    int getFirstStep(int tile) {
        return steps[tile];
    }

    int getStepCount(int tile) {
        return steps[tile + 1] - steps[tile];
    }

    /** Returns the index of the first tile that starts at {@code step} or later. */
    int findTile(int step) {
        int index = Arrays.binarySearch(steps, step);
        return index >= 0 ? index : ~index;
    }

    /** {@code tile} may be the tile count. */
    int getFirstTerm(int tile) {
        return firstTerms[tile];
    }

    /** Returns the index of the row of {@code term} among the elements of its tile. */
    int getElement(int term) {
        return elements[term];
    }

    /** Returns the index of the row of {@code term} among the missing rows, or -1 for a reading. */
    int getMissingIndex(int term) {
        return missingIndexes[term];
    }

    /** Returns the index of {@code tile} in the values of the block, until {@link #releaseTile}. {@code filler} replaces absent rows and those with a term of NaN. */
    int loadTile(int tile, double filler) {
        int firstIndex = DifferencedBlock.SPARE_INDEX;
        double[] values = block.values;
        if (steps[tile] >= 0 && steps[tile] < laneLength) {
            firstIndex = block.loadStep(steps[tile]);
        } else {
            Arrays.fill(values, firstIndex, values.length, filler);
            for (int step = steps[tile], index = firstIndex; step < steps[tile + 1]; step++, index += LANE_COUNT) {
                if (step < 0) {
                    values[index] = history[history.length + step];
                } else {
                    values[index + LANE_COUNT - 1] = values[block.loadStep(step) + LANE_COUNT - 1];
                }
            }
        }
        for (int first = firstTerms[tile], term = first; term < firstTerms[tile + 1]; term++) {
            double value = values[firstIndex + elements[term]];
            block.savedValues[term - first] = value;
            values[firstIndex + elements[term]] = Double.isNaN(terms[term]) ? filler : value + terms[term];
        }
        return firstIndex;
    }

    /** Removes the terms from the block, which has {@code tile} at {@code firstIndex}. */
    void releaseTile(int tile, int firstIndex) {
        for (int first = firstTerms[tile], term = first; term < firstTerms[tile + 1]; term++) {
            block.values[firstIndex + elements[term]] = block.savedValues[term - first];
        }
    }

    /** Cuts the steps from {@code firstStep} on at each of {@code ends}, and at the multiples of the tile length. */
    private static int[] listSteps(int firstStep, int... ends) {
        ImmutableIntArray.Builder cuts = ImmutableIntArray.builder();
        int step = firstStep;
        for (int end : ends) {
            for (; step < end; step = Math.min(end, (Math.floorDiv(step, TILE_LENGTH) + 1) * TILE_LENGTH)) {
                cuts.add(step);
            }
        }
        return cuts.add(step).build().toArray();
    }

    /** A counting sort by tile. It replaces the rows of {@code listed} by their elements. */
    private void sortTerms(Terms listed) {
        int firstLaneTile = findTile(0);
        int[] tiles = new int[listed.count];
        for (int i = 0, lane = 0; i < listed.count; i++) {
            while (lane < LANE_COUNT - 1 && listed.rows[i] >= (lane + 1) * laneLength) {
                lane++;
            }
            int step = listed.rows[i] - lane * laneLength;
            tiles[i] = step < laneLength ? firstLaneTile + Math.floorDiv(step, TILE_LENGTH) : findTile(step + 1) - 1;
            listed.rows[i] = (step - steps[tiles[i]]) * LANE_COUNT + lane;
            firstTerms[tiles[i]]++;
        }
        for (int tile = 1; tile < firstTerms.length; tile++) {
            firstTerms[tile] += firstTerms[tile - 1];
        }
        for (int i = listed.count - 1; i >= 0; i--) {
            int term = --firstTerms[tiles[i]];
            elements[term] = listed.rows[i];
            terms[term] = listed.values[i];
            missingIndexes[term] = listed.missingIndexes[i];
        }
    }
}
