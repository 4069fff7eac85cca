package io.arimadb.model.likelihood.filter;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatisticKey;
import java.util.Arrays;
import java.util.Optional;

/**
 * The rows of a chunk and of its history that are not readings. Those of the history have negative indexes.
 *
 * @param rows ascending
 * @param longGapRows those of {@code rows} that belong to a long gap
 */
public record MissingRows(int[] rows, int[] longGapRows) {
    private static final MissingRows NONE = new MissingRows(new int[0], new int[0]);

    private interface MaskKey extends StatisticKey {
        @Override
        default boolean dependsOnValues() {
            return false;
        }
    }

    private record CountKey() implements MaskKey {
        @Override
        public long estimateBytes() {
            return Integer.BYTES;
        }
    }

    private record ListKey(int count) implements MaskKey {
        @Override
        public long estimateBytes() {
            return 2L * Integer.BYTES * count;
        }
    }

    /** Returns the most missing rows of its own that a chunk of {@code rowCount} rows has if {@link #findForSparseSolver} accepts it. */
    public static int getMaxCount(int rowCount, EstimatorVersion version) {
        return SparseBatch.getMaxMissingCount(rowCount, version);
    }

    /** Returns empty if {@code chunk} has too many missing rows for the sparse solver. */
    public static Optional<MissingRows> findForSparseSolver(
            ChunkValues chunk, SeriesRows history, EstimatorVersion version) {
        return find(chunk, history, SparseBatch.getMaxMissingCount(chunk.getRowCount(), version));
    }

    /** Returns empty if {@code chunk} has more than {@code maxCount} missing rows. Its own list is cached with it. */
    static Optional<MissingRows> find(ChunkValues chunk, SeriesRows history, int maxCount) {
        int count = chunk.memoize(new CountKey(), Integer.class, chunk::countFilledRows);
        if (count > maxCount) {
            return Optional.empty();
        }
        MissingRows own = count == 0
                ? NONE
                : chunk.memoize(
                        new ListKey(count), MissingRows.class, () -> of(chunk.readMask(0, chunk.getRowCount()), 0));
        MissingRows earlier = of(history.mask(), -history.getRowCount());
        return Optional.of(new MissingRows(
                Ints.concat(earlier.rows, own.rows), Ints.concat(earlier.longGapRows, own.longGapRows)));
    }

    /** Returns the rows from {@code firstRow} up to {@code endRow}, less {@code origin}. */
    int[] sliceRows(int firstRow, int endRow, int origin) {
        int[] slice = Arrays.copyOfRange(rows, findIndex(firstRow), findIndex(Math.max(firstRow, endRow)));
        for (int i = 0; i < slice.length; i++) {
            slice[i] -= origin;
        }
        return slice;
    }

    int countRows(int firstRow, int endRow) {
        return findIndex(endRow) - findIndex(firstRow);
    }

    /** Returns the index of the first missing row from {@code row} on. */
    int findIndex(int row) {
        int index = Arrays.binarySearch(rows, row);
        return index >= 0 ? index : ~index;
    }

    private static MissingRows of(byte[] mask, int firstRow) {
        ImmutableIntArray.Builder rows = ImmutableIntArray.builder();
        ImmutableIntArray.Builder longGapRows = ImmutableIntArray.builder();
        for (int index = 0; index < mask.length; index++) {
            if (mask[index] != RowMask.READING) {
                rows.add(firstRow + index);
                if (mask[index] == RowMask.LONG_GAP) {
                    longGapRows.add(firstRow + index);
                }
            }
        }
        return new MissingRows(rows.build().toArray(), longGapRows.build().toArray());
    }
}
