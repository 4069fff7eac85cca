package io.arimadb.cli.load.file;

import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.expression.type.Casts;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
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

    /** Returns whether each number of a column has at most {@link Casts#DOUBLE_DIGIT_COUNT} digits, or is stored in a floating-point type. */
    boolean hasOnlyShortNumbers(int column);

    /** Returns the table of the {@linkplain Row#paddedCells cells with their padding}, if any has some. */
    default Optional<CellTable> findPaddedCells() {
        return Optional.empty();
    }

    /** Returns a view, which keeps this table in memory unless it is {@linkplain Row#copyCells copied}. */
    default Row getRow(int row) {
        Optional<CellTable> paddedCells = findPaddedCells();
        return new Row(
                getFirstRowNumber() + row,
                getCells(row),
                getNumericColumns(),
                paddedCells.isEmpty() ? null : paddedCells.get().getCells(row),
                Map.of());
    }

    private List<String> getCells(int row) {
        return new AbstractList<>() {
            @Override
            public String get(int column) {
                return getText(column, row);
            }

            @Override
            public int size() {
                return getColumnCount();
            }
        };
    }
}
