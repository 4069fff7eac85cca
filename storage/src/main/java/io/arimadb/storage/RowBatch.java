package io.arimadb.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ObjectArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rows in columnar form. A batch is not modified after its creation. Accessors take the column index first. */
public final class RowBatch {
    private final ColumnVector[] columns;
    private final int rowCount;

    /** Takes ownership of {@code columns}, each of which has {@code rowCount} rows. */
    public RowBatch(List<ColumnVector> columns, int rowCount) {
        for (ColumnVector column : columns) {
            checkArgument(column.size() == rowCount, "column has %s rows, expected %s", column.size(), rowCount);
        }
        this.columns = columns.toArray(ColumnVector[]::new);
        this.rowCount = rowCount;
    }

    /** Returns a batch of one bigint column for each of the equally long {@code columns}. */
    public static RowBatch ofLongs(long[]... columns) {
        return new RowBatch(
                Arrays.stream(columns)
                        .map(values -> ColumnVector.ofLongs(ColumnType.BIGINT, values))
                        .toList(),
                columns[0].length);
    }

    public static Builder builder(List<ColumnType> columnTypes) {
        return new Builder(columnTypes);
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getColumnCount() {
        return columns.length;
    }

    public List<ColumnType> getColumnTypes() {
        return Arrays.stream(columns).map(ColumnVector::getType).toList();
    }

    public ColumnVector getColumn(int columnIndex) {
        return columns[columnIndex];
    }

    /** Returns the sum of {@link ColumnVector#getByteSize()} over the columns. */
    public long getByteSize() {
        return sumByteSizes(columns);
    }

    /** Returns the length of the longest prefix of rows whose {@link #getByteSize()} is at most {@code maxByteCount}. */
    public int countFirstRowsWithin(long maxByteCount) {
        long byteCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            for (ColumnVector column : columns) {
                byteCount += column.getByteSize(rowIndex);
            }
            if (byteCount > maxByteCount) {
                return rowIndex;
            }
        }
        return rowCount;
    }

    public boolean isNull(int columnIndex, int rowIndex) {
        return columns[columnIndex].isNull(rowIndex);
    }

    /** Returns a value of an integer, timestamp or date column. */
    public long getLong(int columnIndex, int rowIndex) {
        return columns[columnIndex].getLongs()[rowIndex];
    }

    /** Returns a value of any numeric column as a double. */
    public double getDouble(int columnIndex, int rowIndex) {
        return columns[columnIndex].getDouble(rowIndex);
    }

    public boolean getBoolean(int columnIndex, int rowIndex) {
        return getLong(columnIndex, rowIndex) != 0;
    }

    public String getText(int columnIndex, int rowIndex) {
        return columns[columnIndex].getText(rowIndex);
    }

    /** Returns a value as a Long (integers and times), Double, Boolean or String, or null for NULL. */
    public @Nullable Object getValue(int columnIndex, int rowIndex) {
        if (isNull(columnIndex, rowIndex)) {
            return null;
        }
        return switch (columns[columnIndex].getType()) {
            case REAL, DOUBLE_PRECISION -> getDouble(columnIndex, rowIndex);
            case BOOLEAN -> getBoolean(columnIndex, rowIndex);
            case TEXT, DOUBLE_ARRAY, INTEGER_ARRAY, TEXT_ARRAY -> getText(columnIndex, rowIndex);
            default -> getLong(columnIndex, rowIndex);
        };
    }

    /** Returns the rows in ascending order of a non-null key column. Rows with equal keys keep their order. */
    public RowBatch sortByKey(int keyColumnIndex) {
        long[] keys = columns[keyColumnIndex].getLongs();
        if (KeyValueSorter.isSorted(keys, rowCount)) {
            return this;
        }
        return selectRows(sortRowIndexes(keys, rowCount));
    }

    /** Returns the indexes of the first {@code rowCount} of {@code keys}, in ascending order of those. Equal keys keep their order. */
    public static int[] sortRowIndexes(long[] keys, int rowCount) {
        KeyValueBuffer permutation = new KeyValueBuffer();
        permutation.reserve(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            permutation.append(keys[rowIndex], rowIndex);
        }
        new KeyValueSorter().sort(permutation);
        int[] rowIndexes = new int[rowCount];
        Arrays.setAll(rowIndexes, index -> (int) permutation.getValues()[index]);
        return rowIndexes;
    }

    /** Returns a batch that shares the columns at {@code columnIndexes}. */
    public RowBatch selectColumns(List<Integer> columnIndexes) {
        return new RowBatch(columnIndexes.stream().map(this::getColumn).toList(), rowCount);
    }

    /** Returns a batch that shares the columns from {@code startIndex} to before {@code endIndex}. */
    public RowBatch sliceColumns(int startIndex, int endIndex) {
        return new RowBatch(Arrays.asList(columns).subList(startIndex, endIndex), rowCount);
    }

    /** Returns a batch that shares the columns of this one, followed by those of {@code other}. */
    public RowBatch appendColumns(RowBatch other) {
        return new RowBatch(List.of(ObjectArrays.concat(columns, other.columns, ColumnVector.class)), rowCount);
    }

    /** Returns a batch that has {@code column} at {@code columnIndex}, and shares the others. */
    public RowBatch replaceColumn(int columnIndex, ColumnVector column) {
        ColumnVector[] replaced = columns.clone();
        replaced[columnIndex] = column;
        return new RowBatch(List.of(replaced), rowCount);
    }

    public RowBatch reverseRows() {
        return selectRows(
                IntStream.range(0, rowCount).map(index -> rowCount - 1 - index).toArray());
    }

    /** Returns a batch of the rows at {@code rowIndexes}. */
    public RowBatch selectRows(int[] rowIndexes) {
        return new RowBatch(
                Arrays.stream(columns)
                        .map(column -> column.selectRows(rowIndexes))
                        .toList(),
                rowIndexes.length);
    }

    private static long sumByteSizes(ColumnVector[] columns) {
        long byteSize = 0;
        for (ColumnVector column : columns) {
            byteSize += column.getByteSize();
        }
        return byteSize;
    }

    /** Accumulates rows: append exactly one value to each column, in any order, then call {@link #endRow()}. */
    public static final class Builder {
        private final ColumnVector[] columns;
        private int rowCount;

        private Builder(List<ColumnType> columnTypes) {
            columns = columnTypes.stream().map(ColumnVector::new).toArray(ColumnVector[]::new);
        }

        public void appendNull(int columnIndex) {
            columns[columnIndex].appendNull();
        }

        /** Appends to an integer, timestamp or date column. */
        public void appendLong(int columnIndex, long value) {
            columns[columnIndex].appendLong(value);
        }

        /** Appends to a floating-point column. The caller rounds a value of a real column to float. */
        public void appendDouble(int columnIndex, double value) {
            columns[columnIndex].appendDouble(value);
        }

        public void appendBoolean(int columnIndex, boolean value) {
            columns[columnIndex].appendLong(value ? 1 : 0);
        }

        public void appendText(int columnIndex, String value) {
            columns[columnIndex].appendText(value);
        }

        /** Returns the accumulated values of a column, which the caller must not change. */
        public ColumnVector getColumn(int columnIndex) {
            return columns[columnIndex];
        }

        public void endRow() {
            rowCount++;
        }

        /** Appends {@code count} complete rows of {@code source}, which has the same column types. */
        public void appendRows(RowBatch source, int firstRowIndex, int count) {
            for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
                columns[columnIndex].appendRange(source.columns[columnIndex], firstRowIndex, count);
            }
            rowCount += count;
        }

        public int getRowCount() {
            return rowCount;
        }

        /** Returns what {@link RowBatch#getByteSize()} would return for the accumulated rows. */
        public long getByteSize() {
            return sumByteSizes(columns);
        }

        /** Returns the accumulated rows without copying them, and resets this builder to empty. */
        public RowBatch build() {
            RowBatch batch = new RowBatch(Arrays.asList(columns), rowCount);
            Arrays.setAll(columns, index -> new ColumnVector(columns[index].getType()));
            rowCount = 0;
            return batch;
        }
    }
}
