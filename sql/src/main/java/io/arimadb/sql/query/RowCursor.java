package io.arimadb.sql.query;

import io.arimadb.expression.type.PgType;
import io.arimadb.storage.RowBatch;
import java.util.Iterator;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A stream of result rows, used by one thread at a time. */
public interface RowCursor extends AutoCloseable {
    /** Advances to the next row, and returns false after the last. Interrupting the thread cancels the query. */
    boolean next();

    /** Returns a value of the current row, of the Java class that its column's type names. Indexes start at 0. */
    @Nullable
    Object getValue(int columnIndex);

    /** Returns all rows as batches, instead of {@link #next}, if they are unchanged columns of a table. */
    default Optional<Iterator<RowBatch>> findBatches() {
        return Optional.empty();
    }

    /** Returns the real types of the query's time columns that were prepared as text. */
    default Set<PgType> getTimeTypes() {
        return Set.of();
    }

    @Override
    void close();
}
