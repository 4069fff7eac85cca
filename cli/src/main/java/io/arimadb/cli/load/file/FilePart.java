package io.arimadb.cli.load.file;

import java.util.function.Consumer;

/** Consecutive rows of a file. Parts can be read concurrently. */
public interface FilePart {
    /** Returns this part's share of the file's size, for progress. */
    long getByteCount();

    void readRows(Consumer<Row> consumer);
}
