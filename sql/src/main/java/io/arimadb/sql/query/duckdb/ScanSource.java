package io.arimadb.sql.query.duckdb;

import io.arimadb.sql.query.ResultColumn;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Rows that a statement reads as {@code arimadb_scan('name')}.
 *
 * @param estimatedRowCount decides the join order, so that a large table streams instead of being hashed
 * @param opener starts a scan of the columns with the given indexes; it may be called any number of times
 */
public record ScanSource(List<ResultColumn> columns, long estimatedRowCount, Function<List<Integer>, Scan> opener) {
    public static final String FUNCTION_NAME = "arimadb_scan";

    /** Returns a source without rows, which suffices to describe a statement. */
    public static ScanSource createEmpty(List<ResultColumn> columns) {
        return new ScanSource(columns, 0, _ -> Scan.ofRows(Stream.empty()));
    }
}
