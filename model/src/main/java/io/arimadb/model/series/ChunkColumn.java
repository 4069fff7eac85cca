package io.arimadb.model.series;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** One column of a chunk, in the element order of {@link ChunkValues}: doubles, or packed decimals in half the memory. Thread-safe. */
public final class ChunkColumn {
    private static final int READ_TILE_LENGTH = 256;

    /** Short enough for the lanes to be read as eight concurrent streams. */
    private static final int WRITE_TILE_LENGTH = 32;

    private final MemorySegment segment;
    private final int rowCount;
    private final @Nullable DecimalPacking packing;
    private final ColumnExceptions exceptions;
    private int writtenExceptionCount;

    /** Interleaves the first {@code rowCount} of {@code values} into {@code target}. */
    ChunkColumn(double[] values, int rowCount, @Nullable DecimalPacking packing, MemorySegment target) {
        segment = target.asSlice(0, getByteSize(rowCount, packing));
        this.rowCount = rowCount;
        this.packing = packing;
        exceptions = new ColumnExceptions(segment.asSlice(getElementBytes(rowCount, packing)));
        int laneLength = rowCount / LANE_COUNT;
        double[] tile = new double[WRITE_TILE_LENGTH * LANE_COUNT];
        int[] integers = new int[tile.length];
        double[] decoded = new double[tile.length];
        for (int step = 0; step < laneLength; step += WRITE_TILE_LENGTH) {
            int stepCount = Math.min(WRITE_TILE_LENGTH, laneLength - step);
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                spreadLane(values, lane * laneLength + step, stepCount, tile, lane);
            }
            writeElements(tile, stepCount * LANE_COUNT, integers, decoded, step * LANE_COUNT);
        }
        int tailIndex = laneLength * LANE_COUNT;
        System.arraycopy(values, tailIndex, tile, 0, rowCount - tailIndex);
        writeElements(tile, rowCount - tailIndex, integers, decoded, tailIndex);
    }

    /** Views {@code elements}, which are interleaved already. */
    ChunkColumn(double[] elements) {
        segment = MemorySegment.ofArray(elements);
        rowCount = elements.length;
        packing = null;
        exceptions = new ColumnExceptions(segment.asSlice(segment.byteSize()));
    }

    /** Returns a multiple of 8, which keeps the next column aligned. */
    static long getByteSize(int rowCount, @Nullable DecimalPacking packing) {
        return getElementBytes(rowCount, packing)
                + (packing == null ? 0 : (long) ColumnExceptions.ENTRY_BYTES * packing.getExceptionCount());
    }

    private static long getElementBytes(int rowCount, @Nullable DecimalPacking packing) {
        return (long) Double.BYTES * (packing == null ? rowCount : Math.ceilDiv(rowCount, 2));
    }

    /** Writes {@code count} interleaved elements, from {@code firstElement} on, to {@code target}. */
    public void readElements(long firstElement, double[] target, int targetIndex, int count) {
        if (packing == null) {
            MemorySegment.copy(segment, JAVA_DOUBLE_UNALIGNED, firstElement * Double.BYTES, target, targetIndex, count);
        } else {
            packing.decodeValues(segment, firstElement, count, target, targetIndex);
            exceptions.patchElements(firstElement, 1, target, targetIndex, count);
        }
    }

    /** Writes {@code count} values in row order, from row {@code firstIndex} on, to the start of {@code values}, and returns it. */
    double[] readValues(int firstIndex, int count, double[] values) {
        int laneLength = rowCount / LANE_COUNT;
        int interleavedCount = Math.clamp((long) laneLength * LANE_COUNT - firstIndex, 0, count);
        if (interleavedCount > 0) {
            int endIndex = firstIndex + interleavedCount;
            // A range of several lanes is read a tile at a time, so that they share each cache line.
            int tileLength = interleavedCount > laneLength ? READ_TILE_LENGTH : laneLength;
            for (int step = 0; step < laneLength; step += tileLength) {
                for (int lane = firstIndex / laneLength; lane * laneLength < endIndex; lane++) {
                    int start = Math.max(firstIndex, lane * laneLength + step);
                    int end = Math.min(endIndex, lane * laneLength + Math.min(laneLength, step + tileLength));
                    long firstElement = (long) (start - lane * laneLength) * LANE_COUNT + lane;
                    if (packing == null) {
                        copyDoubles(firstElement, values, start - firstIndex, end - start);
                    } else {
                        copyDecimals(packing, firstElement, values, start - firstIndex, end - start);
                        exceptions.patchElements(firstElement, LANE_COUNT, values, start - firstIndex, end - start);
                    }
                }
            }
        }
        readElements(firstIndex + interleavedCount, values, interleavedCount, count - interleavedCount);
        return values;
    }

    private void writeElements(double[] elements, int count, int[] integers, double[] decoded, long firstElement) {
        if (packing == null) {
            MemorySegment.copy(elements, 0, segment, JAVA_DOUBLE_UNALIGNED, firstElement * Double.BYTES, count);
            return;
        }
        packing.encodeValues(elements, 0, count, integers);
        if (writtenExceptionCount < packing.getExceptionCount()) {
            packing.visitExceptions(
                    elements,
                    0,
                    count,
                    integers,
                    decoded,
                    i -> exceptions.setEntry(writtenExceptionCount++, firstElement + i, elements[i]));
        }
        // An odd count ends the column, whose padding must not keep the bytes of an earlier allocation.
        int paddedCount = count + count % 2;
        if (paddedCount > count) {
            integers[count] = 0;
        }
        MemorySegment.copy(integers, 0, segment, JAVA_INT_UNALIGNED, firstElement * Integer.BYTES, paddedCount);
    }

    private static void spreadLane(double[] values, int firstIndex, int count, double[] tile, int lane) {
        for (int i = 0; i < count; i++) {
            tile[i * LANE_COUNT + lane] = values[firstIndex + i];
        }
    }

    private void copyDoubles(long firstElement, double[] target, int targetIndex, int count) {
        for (int i = 0; i < count; i++) {
            target[targetIndex + i] = segment.getAtIndex(JAVA_DOUBLE_UNALIGNED, firstElement + (long) i * LANE_COUNT);
        }
    }

    private void copyDecimals(DecimalPacking decimals, long firstElement, double[] target, int targetIndex, int count) {
        for (int i = 0; i < count; i++) {
            target[targetIndex + i] =
                    decimals.decodeValue(segment.getAtIndex(JAVA_INT_UNALIGNED, firstElement + (long) i * LANE_COUNT));
        }
    }
}
