package io.arimadb.model.series;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;

import io.arimadb.common.BudgetedCache;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The immutable rows of one chunk: one or more columns and a validity mask, each interleaved for the vector kernel. Thread-safe; the caller owns the memory.
 *
 * <p>The rows are cut into {@link #LANE_COUNT} consecutive lanes of {@link #getLaneLength} rows each. Row {@code lane *
 * laneLength + step} is stored at element {@code step * LANE_COUNT + lane}. The remaining rows follow in row order.
 */
public final class ChunkValues {
    /** Independent of the hardware's vector width, because it determines the summation order. */
    public static final int LANE_COUNT = 8;

    /** The widest vector that divides the lanes. */
    public static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED.length() <= LANE_COUNT
            ? DoubleVector.SPECIES_PREFERRED
            : DoubleVector.SPECIES_512;

    private static final int TILE_LENGTH = 256;
    /** Short enough for the lanes to be read as eight concurrent streams. */
    private static final int WRITE_TILE_LENGTH = 32;

    private static final MemorySegment NO_MASK = MemorySegment.ofArray(SeriesRows.NO_MASK);

    private final List<MemorySegment> columns;
    private final MemorySegment segment;
    private final MemorySegment mask;
    private final int rowCount;
    private final BiFunction<StatisticKey, Supplier<?>, Object> statistics;

    /** The key of a statistic in the cache of {@link #withCache}. */
    public record CacheKey(Object chunkId, StatisticKey statistic) {}

    private ChunkValues(
            List<MemorySegment> columns,
            MemorySegment mask,
            int rowCount,
            BiFunction<StatisticKey, Supplier<?>, Object> statistics) {
        this.columns = columns;
        this.segment = columns.getFirst();
        this.mask = mask;
        this.rowCount = rowCount;
        this.statistics = statistics;
    }

    public static long getByteSize(int rowCount) {
        return (long) rowCount * Double.BYTES;
    }

    /** Returns the size of the target of {@link #write(SeriesRows, MemorySegment)}. */
    public static long getByteSize(SeriesRows rows) {
        return rows.columns().size() * getByteSize(rows.getRowCount()) + rows.mask().length;
    }

    /** Interleaves {@code rows} into {@code target}. */
    public static ChunkValues write(SeriesRows rows, MemorySegment target) {
        int rowCount = rows.getRowCount();
        List<MemorySegment> columns = new ArrayList<>();
        for (double[] column : rows.columns()) {
            columns.add(write(column, rowCount, target.asSlice(columns.size() * getByteSize(rowCount))).segment);
        }
        MemorySegment mask = NO_MASK;
        if (rows.countFilledRows() > 0) {
            mask = target.asSlice(columns.size() * getByteSize(rowCount), rowCount)
                    .fill(RowMask.READING);
            for (int row = 0; row < rowCount; row++) {
                if (rows.mask()[row] != RowMask.READING) {
                    mask.set(JAVA_BYTE, getElementIndex(row, rowCount / LANE_COUNT), rows.mask()[row]);
                }
            }
        }
        return new ChunkValues(List.copyOf(columns), mask, rowCount, (_, computation) -> computation.get());
    }

    /** Interleaves the first {@code rowCount} of {@code values} into {@code target}. */
    public static ChunkValues write(double[] values, int rowCount, MemorySegment target) {
        int laneLength = rowCount / LANE_COUNT;
        double[] tile = new double[WRITE_TILE_LENGTH * LANE_COUNT];
        for (int step = 0; step < laneLength; step += WRITE_TILE_LENGTH) {
            int stepCount = Math.min(WRITE_TILE_LENGTH, laneLength - step);
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                spreadLane(values, lane * laneLength + step, stepCount, tile, lane);
            }
            MemorySegment.copy(
                    tile, 0, target, JAVA_DOUBLE_UNALIGNED, getByteSize(step * LANE_COUNT), stepCount * LANE_COUNT);
        }
        int tailIndex = laneLength * LANE_COUNT;
        MemorySegment.copy(
                values, tailIndex, target, JAVA_DOUBLE_UNALIGNED, getByteSize(tailIndex), rowCount - tailIndex);
        return wrap(target, rowCount);
    }

    /** Copies {@code values} to native memory that the garbage collector frees. */
    public static ChunkValues copyOf(double[] values) {
        return copyOf(SeriesRows.of(values));
    }

    /** Copies {@code rows} to native memory that the garbage collector frees. */
    public static ChunkValues copyOf(SeriesRows rows) {
        return write(rows, Arena.ofAuto().allocate(getByteSize(rows), Double.BYTES));
    }

    static ChunkValues copyToHeap(SeriesRows rows) {
        return write(rows, MemorySegment.ofArray(new double[(int) Math.ceilDiv(getByteSize(rows), Double.BYTES)]));
    }

    /** Wraps the bytes that {@link #write(double[], int, MemorySegment)} produced. */
    public static ChunkValues wrap(MemorySegment segment, int rowCount) {
        return new ChunkValues(
                List.of(segment.asSlice(0, getByteSize(rowCount))),
                NO_MASK,
                rowCount,
                (_, computation) -> computation.get());
    }

    /** Returns the same values, whose statistics are kept in {@code cache}. {@code chunkId} identifies the values. */
    public ChunkValues withCache(BudgetedCache cache, Object chunkId) {
        return new ChunkValues(
                columns,
                mask,
                rowCount,
                (key, computation) -> cache.getValue(new CacheKey(chunkId, key), key.estimateBytes(), computation));
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getLaneLength() {
        return rowCount / LANE_COUNT;
    }

    /** Returns the interleaved values: the first column. */
    public MemorySegment getSegment() {
        return segment;
    }

    /** Returns whether any row is not a reading. */
    public boolean hasMask() {
        return mask.byteSize() > 0;
    }

    /** Returns the {@link RowMask} code of each row, one byte each and interleaved like the values. Requires {@link #hasMask}. */
    public MemorySegment getMaskSegment() {
        return mask;
    }

    /** Returns {@code count} rows in row order, starting at row {@code firstIndex} of this chunk. */
    public SeriesRows readRows(int firstIndex, int count) {
        return new SeriesRows(
                columns.stream()
                        .map(column -> wrap(column, rowCount).readValues(firstIndex, count))
                        .toList(),
                hasMask() ? readMask(firstIndex, count) : SeriesRows.NO_MASK);
    }

    /** Returns the {@link RowMask} codes of {@code count} rows in row order, starting at row {@code firstIndex} of this chunk. */
    public byte[] readMask(int firstIndex, int count) {
        Objects.checkFromIndexSize(firstIndex, count, rowCount);
        byte[] codes = new byte[count];
        int laneLength = getLaneLength();
        for (int index = 0; index < count && hasMask(); ) {
            int row = firstIndex + index;
            long element = getElementIndex(row, laneLength);
            int end =
                    row < laneLength * LANE_COUNT ? Math.min(count, index + laneLength - row % laneLength) : index + 1;
            for (; index < end; element += LANE_COUNT) {
                codes[index++] = mask.get(JAVA_BYTE, element);
            }
        }
        return codes;
    }

    /** Returns {@code count} values in row order, starting at row {@code firstIndex} of this chunk. */
    public double[] readValues(int firstIndex, int count) {
        Objects.checkFromIndexSize(firstIndex, count, rowCount);
        return readValues(firstIndex, count, new double[count]);
    }

    /** As {@link #readValues(int, int)}, into the start of {@code values}, which it returns. */
    public double[] readValues(int firstIndex, int count, double[] values) {
        Objects.checkFromIndexSize(firstIndex, count, rowCount);
        int laneLength = getLaneLength();
        int interleavedCount = Math.clamp((long) laneLength * LANE_COUNT - firstIndex, 0, count);
        if (interleavedCount > 0) {
            int endIndex = firstIndex + interleavedCount;
            // A range of several lanes is read a tile at a time, so that they share each cache line.
            int tileLength = interleavedCount > laneLength ? TILE_LENGTH : laneLength;
            for (int step = 0; step < laneLength; step += tileLength) {
                for (int lane = firstIndex / laneLength; lane * laneLength < endIndex; lane++) {
                    int start = Math.max(firstIndex, lane * laneLength + step);
                    int end = Math.min(endIndex, lane * laneLength + Math.min(laneLength, step + tileLength));
                    long firstElement = (long) (start - lane * laneLength) * LANE_COUNT + lane;
                    copyLane(firstElement, values, start - firstIndex, end - start);
                }
            }
        }
        long tailOffset = getByteSize(firstIndex + interleavedCount);
        MemorySegment.copy(
                segment, JAVA_DOUBLE_UNALIGNED, tailOffset, values, interleavedCount, count - interleavedCount);
        return values;
    }

    /**
     * Returns a statistic of this chunk, from its cache if it has one. {@code key} must include every other input of {@code computation}, such as
     * the history values, and {@code computation} must not call this method.
     */
    public <T> T memoize(StatisticKey key, Class<T> type, Supplier<T> computation) {
        return type.cast(statistics.apply(key, computation));
    }

    int countFilledRows() {
        int count = 0;
        for (long element = 0; element < mask.byteSize(); element++) {
            count += mask.get(JAVA_BYTE, element) == RowMask.READING ? 0 : 1;
        }
        return count;
    }

    private static long getElementIndex(int row, int laneLength) {
        return row < laneLength * LANE_COUNT ? (long) (row % laneLength) * LANE_COUNT + row / laneLength : row;
    }

    private static void spreadLane(double[] values, int firstIndex, int count, double[] tile, int lane) {
        for (int i = 0; i < count; i++) {
            tile[i * LANE_COUNT + lane] = values[firstIndex + i];
        }
    }

    private void copyLane(long firstElement, double[] target, int targetIndex, int count) {
        for (int i = 0; i < count; i++) {
            target[targetIndex + i] = segment.getAtIndex(JAVA_DOUBLE_UNALIGNED, firstElement + (long) i * LANE_COUNT);
        }
    }
}
