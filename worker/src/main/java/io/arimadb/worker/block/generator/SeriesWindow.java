package io.arimadb.worker.block.generator;

import static io.arimadb.model.generator.SeriesSpec.RUN_ROW_COUNT;

import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import java.util.Arrays;
import java.util.function.LongToIntFunction;

/**
 * Reusable buffers for consecutive rows of a generated series. A <i>slot</i> is the position of a block in the list of
 * blocks that one pass over the series creates.
 */
final class SeriesWindow {
    static final int MAX_ROW_COUNT = 1 << 17;
    static final int NO_SLOT = -1;

    private final SeriesSpec spec;
    private final SeriesGenerator generator;
    private final LongToIntFunction blockAssignment;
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
        blockAssignment = spec.createBlockAssignment();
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
        int selectedCount = 0;
        for (int start = 0; start < rowCount; ) {
            int end = (int) Math.min(rowCount, start + RUN_ROW_COUNT - (firstRow + start) % RUN_ROW_COUNT);
            if (isNeeded(firstRow + start, firstRow + end - 1)) {
                generator.generateNoise(firstRow + start, values, start, end - start);
                selectedCount = selectRows(start, end, selectedCount);
            }
            start = end;
        }
        groupBySlot(selectedCount);
    }

    /** No row depends on a run of feeders, whose rows are in at most two blocks. */
    private boolean isNeeded(long firstRunRow, long lastRunRow) {
        return spec.shape() != SeriesSpec.Shape.FEEDERS
                || slotsByBlockIndex[blockAssignment.applyAsInt(firstRunRow)] != NO_SLOT
                || slotsByBlockIndex[blockAssignment.applyAsInt(lastRunRow)] != NO_SLOT;
    }

    /** Returns the new number of selected rows. */
    private int selectRows(int start, int end, int earlierCount) {
        int selectedCount = earlierCount;
        for (int offset = start; offset < end; offset++) {
            blockIndexes[offset] = blockAssignment.applyAsInt(firstRow + offset);
            // Branch-free, because the selection is unpredictable.
            selectedOffsets[selectedCount] = offset;
            selectedCount += ~getSlot(offset) >>> 31;
        }
        return selectedCount;
    }

    /** Turns the noise into values. Windows do this in row order. */
    void computeValues() {
        generator.filterNoise(values, rowCount);
    }

    void copyRows(int slot, GeneratedBlock block) {
        for (int index = slotStarts[slot]; index < slotStarts[slot + 1]; index++) {
            int offset = groupedOffsets[index];
            block.appendRow((firstRow + offset) * spec.getKeyStep(), values[offset]);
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
