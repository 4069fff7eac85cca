package io.arimadb.sql.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.command.Result;
import io.arimadb.sql.query.BoundQuery;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.duckdb.Scan;
import io.arimadb.sql.statement.Statement;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A prepared statement with parameter values. It runs once, and its rows may be fetched in several parts. */
public final class Portal {
    private final PreparedStatement prepared;
    private final List<@Nullable Object> parameters;
    private final BitSet binaryColumns;

    /** Null before {@link #takeSnapshot} and from the start of the query, whose cursor then owns the snapshot. */
    private @Nullable BoundQuery boundQuery;

    private @Nullable Result result;
    private boolean isExhausted;

    private boolean hasCurrentRow;

    /** A portal from before a savepoint outlives the failure of its statement. */
    private boolean isFailed;

    /** The fetch whose end has not been read. After an error, the rows that it has consumed are lost. */
    private @Nullable LimitedCursor unfinishedFetch;

    public Portal(PreparedStatement prepared, List<@Nullable Object> parameters, BitSet binaryColumns) {
        this.prepared = prepared;
        this.parameters = parameters;
        this.binaryColumns = binaryColumns;
    }

    /** Returns null if the statement returns no rows. */
    public @Nullable List<ResultColumn> getColumns() {
        return prepared.plan().columns();
    }

    public boolean isBinaryColumn(int columnIndex) {
        return binaryColumns.get(columnIndex);
    }

    public String getDisplayText() {
        return prepared.displayText();
    }

    /** Returns whether the portal has run, and has no rows to be fetched. */
    boolean isCompletedCommand() {
        return result != null && result.rows() == null;
    }

    Statement getStatement() {
        return prepared.statement();
    }

    /** Lets a completed command, whose transaction was aborted, run again. */
    void resetCommand() {
        result = null;
    }

    /** Makes a query read the tables as they are now, whenever it starts. */
    void takeSnapshot() {
        var binder = prepared.plan().queryBinder();
        boundQuery = binder == null ? null : binder.apply(parameters);
    }

    /** Runs the statement, unless it has run. */
    @CanIgnoreReturnValue
    Result startStatement() {
        if (result == null) {
            isFailed = true;
            // A canceled FETCH stops at its first row instead, so that its cursor fails however early the cancellation
            // came.
            if (!(getStatement() instanceof Statement.Fetch)) {
                Blocking.checkInterrupted();
            }
            BoundQuery query = boundQuery;
            boundQuery = null;
            result = query == null ? prepared.plan().action().apply(parameters) : new Result("SELECT", query.execute());
            isFailed = false;
        }
        return result;
    }

    /**
     * Runs the statement on the first call. The result has the next {@code maxRowCount} rows and need not be closed, but
     * the portal fails unless all of them are read.
     */
    Result fetchResult(long maxRowCount) {
        checkRunnable(!isFailed && unfinishedFetch == null, "its previous fetch failed or was not read to its end");
        checkRunnable(!isCompletedCommand(), "it has already been executed");
        if (maxRowCount == 0 && hasCurrentRow) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "FETCH 0, which repeats the current row, is not supported; cursors are forward-only");
        }
        if (maxRowCount != Long.MAX_VALUE) {
            prepared.plan().signalUse().checkRowLimit();
        }
        Result started = startStatement();
        if (started.rows() == null) {
            return started;
        }
        unfinishedFetch = new LimitedCursor(started.rows(), maxRowCount);
        return new Result(started.commandTag(), unfinishedFetch);
    }

    private static void checkRunnable(boolean isRunnable, String reason) {
        if (!isRunnable) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal or cursor cannot be run: " + reason);
        }
    }

    /** Releases the query's resources. */
    void close() {
        isFailed |= !isExhausted;
        if (boundQuery != null) {
            boundQuery.close();
            boundQuery = null;
        }
        closeRows();
    }

    private void closeRows() {
        if (!isExhausted && result != null && result.rows() != null) {
            isExhausted = true;
            RowCursor rows = result.rows();
            // A closed cursor still refers to its plan, which is no longer charged.
            result = new Result(result.commandTag(), Scan.ofRows(Stream.empty()).toCursor());
            rows.close();
        }
    }

    private final class LimitedCursor implements RowCursor {
        private final RowCursor source;
        private long remainingRowCount;

        LimitedCursor(RowCursor source, long maxRowCount) {
            this.source = source;
            this.remainingRowCount = maxRowCount;
        }

        @Override
        public boolean next() {
            Blocking.checkInterrupted();
            if (remainingRowCount == 0) {
                finishFetch();
                return false;
            }
            checkRunnable(!isFailed, "it has been closed");
            hasCurrentRow = !isExhausted && source.next();
            remainingRowCount = hasCurrentRow ? remainingRowCount - 1 : 0;
            if (!hasCurrentRow) {
                closeRows();
                finishFetch();
            }
            return hasCurrentRow;
        }

        private void finishFetch() {
            if (equals(unfinishedFetch)) {
                unfinishedFetch = null;
            }
            // The row limit of an Execute message can suspend a FETCH statement right after its last row.
            if (source instanceof LimitedCursor fetch && fetch.remainingRowCount == 0) {
                fetch.finishFetch();
            }
        }

        @Override
        public @Nullable Object getValue(int columnIndex) {
            return source.getValue(columnIndex);
        }

        @Override
        public void close() {}
    }
}
