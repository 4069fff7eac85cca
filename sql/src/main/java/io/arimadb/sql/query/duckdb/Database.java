package io.arimadb.sql.query.duckdb;

import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs DuckDB's SQL on {@link ScanSource}s. Callbacks arrive on the calling thread, and interrupting it cancels a call. */
public interface Database {
    /** The limit of DuckDB's sorts, joins and groups, for all statements of one instance. */
    int MEMORY_LIMIT_MIB = 1024;

    /** Returns the result columns of {@code sql}. It opens no scan. */
    List<ResultColumn> describeQuery(String sql, Function<String, ScanSource> sourcesByName);

    /**
     * Starts {@code sql}. It runs only as far as the cursor is read.
     *
     * @param parametersByName returns the value of a parameter as text, or null for NULL
     */
    RowCursor executeQuery(
            String sql,
            Function<String, @Nullable String> parametersByName,
            Function<String, ScanSource> sourcesByName,
            ZoneId timeZone);

    /** As the other overload. After a data error, an implementation may continue with the equivalent {@code guardedSql}. */
    default RowCursor executeQuery(
            String sql,
            Optional<String> guardedSql,
            Function<String, @Nullable String> parametersByName,
            Function<String, ScanSource> sourcesByName,
            ZoneId timeZone) {
        return executeQuery(sql, parametersByName, sourcesByName, timeZone);
    }
}
