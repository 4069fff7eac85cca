package io.arimadb.sql.session;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.command.Result;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.statement.Statement;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A prepared statement with parameter values. It runs once, and its rows may be fetched in several parts. */
public final class Portal {
    private final PreparedStatement prepared;
    private final List<@Nullable Object> parameters;
    private final BitSet binaryColumns;
    private @Nullable Result result;
    private boolean isExhausted;

    /** A portal from before a savepoint outlives its own error, after which its rows would seem to end. */
    private boolean isFailed;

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

    /** Runs the statement on the first call. The result has the next {@code maxRowCount} rows and need not be closed. */
    Result fetchResult(long maxRowCount) {
        if (isFailed) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has failed and cannot be run");
        }
        if (result == null) {
            result = prepared.plan().action().apply(parameters);
        } else if (result.rows() == null) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has already been executed");
        }
        return result.rows() == null
                ? result
                : new Result(result.commandTag(), new LimitedCursor(result.rows(), maxRowCount));
    }

    /** Releases the query's resources. */
    void close() {
        if (!isExhausted && result != null && result.rows() != null) {
            isExhausted = true;
            result.rows().close();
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
            if (isExhausted || remainingRowCount-- <= 0) {
                return false;
            }
            isFailed = true;
            boolean hasRow = source.next();
            isFailed = false;
            if (!hasRow) {
                Portal.this.close();
            }
            return !isExhausted;
        }

        @Override
        public @Nullable Object getValue(int columnIndex) {
            return source.getValue(columnIndex);
        }

        @Override
        public void close() {}
    }
}
