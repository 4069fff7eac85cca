package io.arimadb.model.likelihood.sample;

import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.summary.Differencing;
import java.util.Arrays;
import java.util.Collections;
import java.util.Optional;

/**
 * The groups of a {@link GapDraw} with their margins, joined to one short series. Each group's differences are multiplied by the root of its weight, which
 * weights their sums of squares. The gaps in a margin count as readings, and the differences outside the chunk or across a long gap are 0.
 *
 * @param masked the rows with their mask
 * @param differences those of {@code masked}
 */
record SampleRows(ChunkValues masked, double[] differences, GapDraw draw) {
    /** The samples of all chunks then have few distinct lengths, and share the sparse solver's constants for those. */
    private static final int ROW_COUNT_UNIT = 512;

    static int getMaxRowCount(SampleDesign design) {
        return padRowCount(GapDraw.getMaxRowCount(design));
    }

    /** Returns empty if {@code chunk} has no gap. */
    static Optional<SampleRows> read(ChunkValues chunk, SampleDesign design) {
        GapDraw draw = GapDraw.of(chunk, design);
        if (draw.groups().isEmpty()) {
            return Optional.empty();
        }
        int rowCount = padRowCount(draw.groups().stream()
                .mapToInt(group -> group.countRows(design.marginLength()))
                .sum());
        double[] values = new double[rowCount];
        byte[] mask = new byte[rowCount];
        int index = 0;
        for (GapGroup group : draw.groups()) {
            writeGroup(chunk, design, group, values, mask, index + design.marginLength() - group.firstRow());
            index += group.countRows(design.marginLength());
        }
        double[] differences = Arrays.copyOfRange(values, design.differenceCount(), rowCount);
        for (int i = 0; i < design.differenceCount(); i++) {
            for (int row = 1; row < rowCount; row++) {
                values[row] += values[row - 1];
            }
        }
        return Optional.of(new SampleRows(
                ChunkValues.copyToHeap(SeriesRows.of(values, mask))
                        .withMaskStatistics()
                        .withSharedStatistics(chunk),
                differences,
                draw));
    }

    private static int padRowCount(int rowCount) {
        return Math.ceilDiv(rowCount, ROW_COUNT_UNIT) * ROW_COUNT_UNIT;
    }

    /** Writes the difference and the code of each row of {@code chunk} at its index plus {@code offset}. */
    private static void writeGroup(
            ChunkValues chunk, SampleDesign design, GapGroup group, double[] target, byte[] targetMask, int offset) {
        int lag = design.differenceCount();
        int start = Math.max(0, group.firstRow() - design.marginLength() - lag);
        int end = Math.min(chunk.getRowCount(), group.endRow() + design.marginLength());
        SeriesRows rows = chunk.readRows(start, end - start);
        byte[] mask = rows.mask();
        double[] differences = new Differencing(Collections.nCopies(lag, 1)).apply(rows.values());
        double scale = Math.sqrt(group.weight());
        for (int i = 0; i < differences.length; i++) {
            boolean crossesLongGap = lag > 0 && (mask[i] == RowMask.LONG_GAP || mask[i + lag] == RowMask.LONG_GAP);
            target[offset + start + lag + i] = crossesLongGap ? 0 : scale * (differences[i] - design.mean());
        }
        System.arraycopy(mask, group.firstRow() - start, targetMask, offset + group.firstRow(), group.countRows(0));
    }
}
