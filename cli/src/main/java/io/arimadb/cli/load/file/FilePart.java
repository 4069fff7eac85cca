package io.arimadb.cli.load.file;

import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Consecutive rows of a file. Parts can be read concurrently. */
public interface FilePart {
    /** Returns this part's share of the file's size, for progress. */
    long getByteCount();

    void readRows(Consumer<Row> consumer);

    /** Returns the rows of {@link #readRows}, if they are regular enough for a table of {@code columnCount} columns. */
    default Optional<CellTable> readCells(int columnCount) {
        return Optional.empty();
    }

    /** As {@link #readCells(int)}, but the cells of {@code unusedColumns} may be empty. */
    default Optional<CellTable> readCells(int columnCount, Set<Integer> unusedColumns) {
        return readCells(columnCount);
    }
}
