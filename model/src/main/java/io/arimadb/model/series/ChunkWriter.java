package io.arimadb.model.series;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the representation of a chunk's columns, which determines its size, and then writes it to the caller's memory. */
public final class ChunkWriter {
    private record Column(double[] values, @Nullable DecimalPacking packing) {}

    private final List<Column> columns;
    private final byte[] mask;
    private final int rowCount;

    private ChunkWriter(List<double[]> columns, byte[] mask, int rowCount, boolean packsDecimals) {
        this.columns = columns.stream()
                .map(values -> new Column(values, packsDecimals ? DecimalPacking.find(values, rowCount) : null))
                .toList();
        this.mask = mask;
        this.rowCount = rowCount;
    }

    /** Takes the first {@code rowCount} of {@code values}, and packs them if they are decimals. */
    public static ChunkWriter of(double[] values, int rowCount) {
        return new ChunkWriter(List.of(values), SeriesRows.NO_MASK, rowCount, true);
    }

    /** Packs each column of decimals. */
    public static ChunkWriter of(SeriesRows rows) {
        return create(rows, true);
    }

    /** Packs no column, for a chunk that is read only once. */
    public static ChunkWriter ofDoubles(SeriesRows rows) {
        return create(rows, false);
    }

    private static ChunkWriter create(SeriesRows rows, boolean packsDecimals) {
        byte[] mask = RowMask.findFilledRow(rows.mask(), 0) < rows.mask().length ? rows.mask() : SeriesRows.NO_MASK;
        return new ChunkWriter(rows.columns(), mask, rows.getRowCount(), packsDecimals);
    }

    /** Returns the number of bytes that {@link #write} overwrites. */
    public long getByteSize() {
        return columns.stream()
                        .mapToLong(column -> ChunkColumn.getByteSize(rowCount, column.packing))
                        .sum()
                + mask.length;
    }

    public ChunkValues write(Arena arena) {
        return write(arena.allocate(getByteSize(), Double.BYTES));
    }

    public ChunkValues write(MemorySegment target) {
        List<ChunkColumn> written = new ArrayList<>();
        long offset = 0;
        for (Column column : columns) {
            written.add(new ChunkColumn(column.values, rowCount, column.packing, target.asSlice(offset)));
            offset += ChunkColumn.getByteSize(rowCount, column.packing);
        }
        MemorySegment codes = target.asSlice(offset, mask.length).fill(RowMask.READING);
        for (int row = RowMask.findFilledRow(mask, 0); row < mask.length; row = RowMask.findFilledRow(mask, row + 1)) {
            codes.set(JAVA_BYTE, ChunkValues.getElementIndex(row, rowCount / ChunkValues.LANE_COUNT), mask[row]);
        }
        return new ChunkValues(List.copyOf(written), codes, rowCount, (_, computation) -> computation.get());
    }
}
