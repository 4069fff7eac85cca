package io.arimadb.worker.block.generator;

import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import java.util.Arrays;

/**
 * Reusable buffers for consecutive rows of a generated series. A <i>slot</i> is the position of a block in the list of
 * blocks that one pass over the series creates.
 */
final class SeriesWindow {
    static final int MAX_ROW_COUNT = 1 << 17;
    static final int NO_SLOT = -1;

    private final SeriesSpec spec;
    private final SeriesGenerator generator;
    private final int[] slotsByBlockIndex;
    private final double[] values;
    private final int[] blockIndexes;
    private final int[] selectedOffsets;
    /** The offsets of the rows that have a slot, ordered by slot. */
    private final int[] groupedOffsets;
    /** Element {@code i} is the start of slot {@code i} in {@link #groupedOffsets}. */
    private final int[] slotStarts;

    private long firstRow;
    private int rowCount;

    SeriesWindow(SeriesSpec spec, SeriesGenerator generator, int[] slotsByBlockIndex, int slotCount) {
        this.spec = spec;
        this.generator = generator;
        this.slotsByBlockIndex = slotsByBlockIndex;
        int capacity = (int) Math.min(MAX_ROW_COUNT, spec.rowCount());
        values = new double[capacity];
        blockIndexes = new int[capacity];
        selectedOffsets = new int[capacity];
        groupedOffsets = new int[capacity];
        slotStarts = new int[slotCount + 2];
    }

    /** Computes the noise and the slots of the given rows. Windows can do this in parallel. */
    void prepareRows(long newFirstRow, int newRowCount) {
        firstRow = newFirstRow;
        rowCount = newRowCount;
        generator.generateNoise(firstRow, values, rowCount);
        spec.assignBlocks(firstRow, blockIndexes, rowCount);
        int selectedCount = 0;
        for (int offset = 0; offset < rowCount; offset++) {
            // Branch-free, because the selection is unpredictable.
            selectedOffsets[selectedCount] = offset;
            selectedCount += ~getSlot(offset) >>> 31;
        }
        groupBySlot(selectedCount);
    }

    /** Turns the noise into values. Windows do this in row order. */
    void computeValues() {
        generator.filterNoise(values, rowCount);
    }

    void copyRows(int slot, GeneratedBlock block) {
        for (int index = slotStarts[slot]; index < slotStarts[slot + 1]; index++) {
            int offset = groupedOffsets[index];
            block.appendRow(firstRow + offset, values[offset]);
        }
    }

    private void groupBySlot(int selectedCount) {
        Arrays.fill(slotStarts, 0);
        for (int index = 0; index < selectedCount; index++) {
            slotStarts[getSlot(selectedOffsets[index]) + 2]++;
        }
        for (int index = 1; index < slotStarts.length; index++) {
            slotStarts[index] += slotStarts[index - 1];
        }
        for (int index = 0; index < selectedCount; index++) {
            groupedOffsets[slotStarts[getSlot(selectedOffsets[index]) + 1]++] = selectedOffsets[index];
        }
    }

    private int getSlot(int offset) {
        return slotsByBlockIndex[blockIndexes[offset]];
    }
}
