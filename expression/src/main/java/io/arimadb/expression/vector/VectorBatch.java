package io.arimadb.expression.vector;

import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Rows in columnar form, whose columns can be computed at their first use. Thread-safe only if it was created from a list. */
public final class VectorBatch {
    /** The number of rows whose vectors fit a core's cache. */
    public static final int TARGET_ROW_COUNT = 4096;

    /** A batch without rows, whose columns must not be read. */
    public static final VectorBatch EMPTY = new VectorBatch(List.of(), 0);

    private final @Nullable ValueVector[] columns;
    private final IntFunction<ValueVector> columnFactory;
    private final int rowCount;

    public VectorBatch(List<ValueVector> columns, int rowCount) {
        this.columns = columns.toArray(ValueVector[]::new);
        this.columnFactory = columns::get;
        this.rowCount = rowCount;
    }

    public VectorBatch(int columnCount, int rowCount, IntFunction<ValueVector> columnFactory) {
        this.columns = new ValueVector[columnCount];
        this.columnFactory = columnFactory;
        this.rowCount = rowCount;
    }

    /** Returns the indexes from {@code startRow} to before {@code endRow}. Workers do not optimize the code of streams. */
    public static int[] listRows(int startRow, int endRow) {
        int[] rows = new int[endRow - startRow];
        for (int index = 0; index < rows.length; index++) {
            rows[index] = startRow + index;
        }
        return rows;
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getColumnCount() {
        return columns.length;
    }

    public ValueVector getColumn(int index) {
        ValueVector column = columns[index];
        if (column == null) {
            column = columnFactory.apply(index);
            columns[index] = column;
        }
        return column;
    }

    public VectorBatch selectColumns(List<Integer> indexes) {
        return new VectorBatch(indexes.size(), rowCount, index -> getColumn(indexes.get(index)));
    }

    /** Returns the first {@code count} of {@code rows}, an array that must not change afterwards. */
    public VectorBatch selectRows(int[] rows, int count) {
        return new VectorBatch(columns.length, count, index -> getColumn(index).selectRows(rows, count));
    }

    /** Returns up to {@link #TARGET_ROW_COUNT} rows from {@code startRow}. */
    public VectorBatch sliceRows(int startRow) {
        return sliceRows(startRow, Math.min(rowCount, startRow + TARGET_ROW_COUNT));
    }

    /** Returns the rows from {@code startRow} to before {@code endRow}. */
    public VectorBatch sliceRows(int startRow, int endRow) {
        return endRow - startRow == rowCount ? this : selectRows(listRows(startRow, endRow), endRow - startRow);
    }

    /** Returns the columns of this batch and then those of {@code other}, which has as many rows. */
    public VectorBatch appendColumns(VectorBatch other) {
        return new VectorBatch(
                columns.length + other.columns.length,
                rowCount,
                index -> index < columns.length ? getColumn(index) : other.getColumn(index - columns.length));
    }

    /** Returns a batch that has {@code column} at {@code columnIndex}, and shares the others. */
    public VectorBatch replaceColumn(int columnIndex, ValueVector column) {
        return new VectorBatch(columns.length, rowCount, index -> index == columnIndex ? column : getColumn(index));
    }

    public long estimateBytes() {
        long byteCount = 0;
        for (int index = 0; index < columns.length; index++) {
            byteCount += getColumn(index).estimateBytes(rowCount);
        }
        return byteCount;
    }

    /** Copies the rows from {@code startRow} to before {@code endRow}. No column may be absent. */
    public RowBatch copyRows(int startRow, int endRow) {
        List<ColumnVector> copies = new ArrayList<>();
        for (int index = 0; index < columns.length; index++) {
            copies.add(new ColumnVector(getColumn(index).type()));
            getColumn(index).appendTo(copies.getLast(), startRow, endRow);
        }
        return new RowBatch(copies, endRow - startRow);
    }
}
