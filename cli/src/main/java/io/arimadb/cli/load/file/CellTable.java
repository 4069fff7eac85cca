package io.arimadb.cli.load.file;

import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.util.AbstractList;
import java.util.Optional;
import java.util.function.IntPredicate;

/** The rows of a part, if each has a cell for every column. They can be read by column, without an object for each cell. Not thread-safe. */
public interface CellTable {
    int getRowCount();

    /** See {@link Row#number}. The others follow without gaps. */
    long getFirstRowNumber();

    int getColumnCount();

    /** See {@link Row#numericCells}. */
    IntPredicate getNumericColumns();

    String getText(int column, int row);

    /** Returns a hash that two cells of a column share only if they differ in no more than their digits, and both or neither start with the digit 0. */
    long hashShape(int column, int row);

    /**
     * Returns the values of a column, with NULL for an empty cell, if all other cells are plainly of {@code type}: a text that no rule of the
     * loader reads differently, or a value that the file stores with such a type. A timestamp has no offset, and a timestamptz has one.
     */
    Optional<ColumnVector> findValues(int column, ColumnType type, DecimalSeparator separator);

    /** Returns a view, which keeps this table in memory unless it is {@linkplain Row#copyCells copied}. */
    default Row getRow(int row) {
        return new Row(
                getFirstRowNumber() + row,
                new AbstractList<>() {
                    @Override
                    public String get(int column) {
                        return getText(column, row);
                    }

                    @Override
                    public int size() {
                        return getColumnCount();
                    }
                },
                getNumericColumns());
    }
}
