package io.arimadb.model.series;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.Objects.requireNonNull;

import io.arimadb.common.BudgetedCache;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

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

    /** The mask's codes of one step, with lane 0 in the lowest byte. */
    private static final ValueLayout.OfLong STEP_CODES =
            ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** In steps. */
    private static final int MASK_TILE_LENGTH = 512;

    private final List<ChunkColumn> columns;
    private final MemorySegment mask;
    private final int rowCount;
    private final BiFunction<StatisticKey, Supplier<?>, Object> statistics;

    private final @Nullable Supplier<long[]> keyReader;

    /** The key of a statistic in the cache of {@link #withCache}. */
    public record CacheKey(Object chunkId, StatisticKey statistic) {}

    ChunkValues(
            List<ChunkColumn> columns,
            MemorySegment mask,
            int rowCount,
            BiFunction<StatisticKey, Supplier<?>, Object> statistics) {
        this(columns, mask, rowCount, statistics, null);
    }

    private ChunkValues(
            List<ChunkColumn> columns,
            MemorySegment mask,
            int rowCount,
            BiFunction<StatisticKey, Supplier<?>, Object> statistics,
            @Nullable Supplier<long[]> keyReader) {
        this.keyReader = keyReader;
        this.columns = columns;

        this.mask = mask;
        this.rowCount = rowCount;
        this.statistics = statistics;
    }

    /** Copies {@code values} to native memory that the garbage collector frees. */
    public static ChunkValues copyOf(double[] values) {
        return copyOf(SeriesRows.of(values));
    }

    /** Copies {@code rows} to native memory that the garbage collector frees. */
    public static ChunkValues copyOf(SeriesRows rows) {
        return ChunkWriter.of(rows).write(Arena.ofAuto());
    }

    /** Copies {@code rows} to the heap, unpacked. */
    public static ChunkValues copyToHeap(SeriesRows rows) {
        ChunkWriter writer = ChunkWriter.ofDoubles(rows);
        return writer.write(MemorySegment.ofArray(new double[(int) Math.ceilDiv(writer.getByteSize(), Double.BYTES)]));
    }

    /** Returns the same values, whose statistics are kept in {@code cache}. {@code chunkId} identifies the values. */
    public ChunkValues withCache(BudgetedCache cache, Object chunkId) {
        return new ChunkValues(
                columns,
                mask,
                rowCount,
                (key, computation) -> cache.getValue(
                        new CacheKey(key.isSharedByChunks() ? key : chunkId, key), key.estimateBytes(), computation),
                keyReader);
    }

    /** Returns the same values, which keep the statistics of their mask. Those take about 8 bytes for each filled row. */
    public ChunkValues withMaskStatistics() {
        Map<StatisticKey, Object> values = new ConcurrentHashMap<>();
        return new ChunkValues(
                columns,
                mask,
                rowCount,
                (key, computation) -> key.dependsOnValues()
                        ? statistics.apply(key, computation)
                        : values.computeIfAbsent(key, _ -> computation.get()),
                keyReader);
    }

    /** Returns the same values, which take the {@linkplain StatisticKey#isSharedByChunks shared} statistics from {@code source}. */
    public ChunkValues withSharedStatistics(ChunkValues source) {
        return new ChunkValues(
                columns,
                mask,
                rowCount,
                (key, computation) -> (key.isSharedByChunks() ? source.statistics : statistics).apply(key, computation),
                keyReader);
    }

    /** Returns the same values, for which {@code reader} returns the key of each row. Few tasks need them, and only without a mask. */
    public ChunkValues withKeys(Supplier<long[]> reader) {
        return new ChunkValues(columns, mask, rowCount, statistics, reader);
    }

    /** Requires {@link #withKeys}. The caller must not change the array. */
    public long[] readKeys() {
        return requireNonNull(keyReader).get();
    }

    /** Returns a chunk with this mask, whose only column views the interleaved {@code elements}. */
    public ChunkValues withValues(double[] elements) {
        return new ChunkValues(
                List.of(new ChunkColumn(elements)),
                mask,
                rowCount,
                (key, computation) -> key.dependsOnValues() ? computation.get() : statistics.apply(key, computation));
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getLaneLength() {
        return rowCount / LANE_COUNT;
    }

    /** Column 0 has the values of the series. */
    public ChunkColumn getColumn(int index) {
        return columns.get(index);
    }

    /** Writes {@code count} interleaved values, from {@code firstElement} on, to {@code target}. */
    public void readElements(long firstElement, double[] target, int targetIndex, int count) {
        columns.getFirst().readElements(firstElement, target, targetIndex, count);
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
        Objects.checkFromIndexSize(firstIndex, count, rowCount);
        return new SeriesRows(
                columns.stream()
                        .map(column -> column.readValues(firstIndex, count, new double[count]))
                        .toList(),
                hasMask() ? readMask(firstIndex, count) : SeriesRows.NO_MASK);
    }

    /** Returns the {@link RowMask} codes of {@code count} rows in row order, starting at row {@code firstIndex} of this chunk. */
    public byte[] readMask(int firstIndex, int count) {
        Objects.checkFromIndexSize(firstIndex, count, rowCount);
        byte[] codes = new byte[count];
        int laneLength = getLaneLength();
        boolean readsAllLanes = count == rowCount && hasMask();
        if (readsAllLanes) {
            copyLaneCodes(codes);
        }
        for (int index = readsAllLanes ? laneLength * LANE_COUNT : 0; index < count && hasMask(); ) {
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
        return columns.getFirst().readValues(firstIndex, count, values);
    }

    /**
     * Returns a statistic of this chunk, from its cache if it has one. {@code key} must include every other input of {@code computation}, such as
     * the history values, and {@code computation} must not call this method.
     */
    public <T> T memoize(StatisticKey key, Class<T> type, Supplier<T> computation) {
        return type.cast(statistics.apply(key, computation));
    }

    /** Returns the number of rows that are not readings. */
    public int countFilledRows() {
        if (!hasMask()) {
            return 0;
        }
        int laneRowCount = getLaneLength() * LANE_COUNT;
        int count = 0;
        long[] tile = new long[MASK_TILE_LENGTH];
        for (int step = 0; step < getLaneLength(); step += tile.length) {
            count += countBits(tile, readStepCodes(step, tile));
        }
        for (byte code : readMask(laneRowCount, rowCount - laneRowCount)) {
            count += Integer.bitCount(code);
        }
        return count;
    }

    /** The code of a filled row has exactly one bit. */
    private static int countBits(long[] stepCodes, int stepCount) {
        int count = 0;
        for (int i = 0; i < stepCount; i++) {
            count += Long.bitCount(stepCodes[i]);
        }
        return count;
    }

    /** Writes the codes of the lanes' filled rows to {@code codes}, in row order. */
    private void copyLaneCodes(byte[] codes) {
        int laneLength = getLaneLength();
        long[] tile = new long[MASK_TILE_LENGTH];
        for (int step = 0; step < laneLength; step += tile.length) {
            int stepCount = readStepCodes(step, tile);
            for (int i = 0; i < stepCount; i++) {
                for (int lane = 0; lane < LANE_COUNT && tile[i] != 0; lane++) {
                    codes[lane * laneLength + step + i] = (byte) (tile[i] >>> (lane * Byte.SIZE));
                }
            }
        }
    }

    /**
     * Copies the {@link #STEP_CODES} from {@code firstStep} on to {@code tile}, and returns their count. C2 has deoptimized and recompiled a method with
     * loops over the segment itself for every chunk (journal/slow-roots-with-gaps.md).
     */
    private int readStepCodes(int firstStep, long[] tile) {
        int stepCount = Math.min(tile.length, getLaneLength() - firstStep);
        MemorySegment.copy(mask, STEP_CODES, (long) firstStep * Long.BYTES, tile, 0, stepCount);
        return stepCount;
    }

    static long getElementIndex(int row, int laneLength) {
        return row < laneLength * LANE_COUNT ? (long) (row % laneLength) * LANE_COUNT + row / laneLength : row;
    }
}
