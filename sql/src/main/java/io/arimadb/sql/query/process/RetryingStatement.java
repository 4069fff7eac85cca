package io.arimadb.sql.query.process;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.query.RowCursor;
import java.io.OutputStream;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A statement that is executed again if another statement may have made it fail, or in its guarded form after a data
 * error. Its sources keep their snapshot and repeat no side effect. A cursor continues only if the new execution starts with
 * the rows that were already returned, so its result is always that of one execution. See
 * journal/bugs/sql/shared-query-process-memory.md and journal/bugs/sql/guarded-errors.md.
 */
final class RetryingStatement implements RowCursor {
    /** A retry in a dedicated process is the last, so this limit applies only while the pool has none to give. */
    private static final int MAX_RETRY_COUNT = 3;

    private final Function<Boolean, RemoteStatement> opener;
    private final RowChecksum fetchedRows = new RowChecksum();
    private Message startRequest;

    /** Replaces {@link #startRequest} after the first data error. */
    private @Nullable Message guardedRequest;

    /** The error that started the guarded execution. */
    private @Nullable ArimadbException dataError;

    private @Nullable RemoteStatement statement;

    /** Later calls repeat it, since the position of {@link #statement} in its result is then unknown. */
    private @Nullable ArimadbException lastFailure;

    private Iterator<List<@Nullable Object>> rows = Collections.emptyIterator();
    private List<@Nullable Object> row = List.of();

    /** The count and the checksum of a sequence of rows, whatever its page boundaries. */
    private static final class RowChecksum {
        private final CRC32C checksum = new CRC32C();
        private long rowCount;

        void addRows(List<List<@Nullable Object>> page) {
            if (!page.isEmpty()) {
                MessageWriter writer =
                        new MessageWriter(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
                page.forEach(values -> new Message(MessageType.RESULT, values).bufferMessage(writer));
                writer.flush();
                rowCount += page.size();
            }
        }
    }

    /** @param opener connects to a query process, which is a dedicated one if its argument is true */
    RetryingStatement(
            Function<Boolean, RemoteStatement> opener, Message startRequest, @Nullable Message guardedRequest) {
        this.guardedRequest = guardedRequest;
        this.opener = opener;
        this.startRequest = startRequest;
        statement = opener.apply(false);
    }

    /** Returns the result of {@code startRequest}. Call it once, before {@link #next}. */
    Message startStatement() {
        return callWithRetries(this::sendStartRequest, _ -> sendStartRequest());
    }

    @Override
    public boolean next() {
        if (!rows.hasNext() && statement != null) {
            List<List<@Nullable Object>> page = callWithRetries(this::fetchPage, this::fetchAfterReturnedRows);
            fetchedRows.addRows(page);
            rows = page.iterator();
        }
        boolean hasRow = rows.hasNext();
        row = hasRow ? rows.next() : List.of();
        return hasRow;
    }

    @Override
    public @Nullable Object getValue(int columnIndex) {
        return row.get(columnIndex);
    }

    @Override
    public void close() {
        if (statement != null) {
            statement.close();
            statement = null;
        }
    }

    /** {@code retry} runs on a new connection, and receives the failure of the previous one. */
    private <T> T callWithRetries(Supplier<T> firstAttempt, Function<ArimadbException, T> retry) {
        if (lastFailure != null) {
            throw lastFailure;
        }
        Supplier<T> attempt = firstAttempt;
        for (int retryCount = 0; ; retryCount++) {
            RemoteStatement current = requireNonNull(statement);
            // A cursor that was idle when its process ended is not the cause, and may share a process again.
            boolean isSuspect = current.isProcessAlive();
            try {
                T result = attempt.get();
                lastFailure = null;
                return result;
            } catch (ArimadbException e) {
                lastFailure = e;
                if (guardedRequest != null && mayBeAvoidedByGuards(e) && !current.hasSideEffect()) {
                    startRequest = guardedRequest;
                    guardedRequest = null;
                    dataError = e;
                    isSuspect = false;
                } else if (!current.canRetry(e) || retryCount >= MAX_RETRY_COUNT) {
                    lastFailure = dataError != null && isPlanError(e) ? dataError : e;
                    throw lastFailure;
                }
                current.close();
                statement = opener.apply(isSuspect);
                attempt = () -> retry.apply(e);
            }
        }
    }

    /** An internal error of DuckDB's planner is {@code FEATURE_NOT_SUPPORTED}. */
    private static boolean mayBeAvoidedByGuards(ArimadbException error) {
        return error.getCode() == ErrorCode.FEATURE_NOT_SUPPORTED
                || error.getCode() == ErrorCode.CARDINALITY_VIOLATION
                || error.getCode().getSqlState().startsWith("22");
    }

    /** Returns whether {@code error} can result from the guarded form itself, which the user has not written. */
    private static boolean isPlanError(ArimadbException error) {
        return error.getCode().getSqlState().matches("0A000|42...|53200|XX000");
    }

    private Message sendStartRequest() {
        return requireNonNull(statement).callProcess(startRequest);
    }

    private List<List<@Nullable Object>> fetchPage() {
        return requireNonNull(statement)
                .callProcess(Message.of(MessageType.FETCH))
                .getList(0);
    }

    /** Starts a new execution, and returns its page that follows {@link #fetchedRows}. */
    private List<List<@Nullable Object>> fetchAfterReturnedRows(ArimadbException failure) {
        var _ = sendStartRequest();
        RowChecksum skippedRows = new RowChecksum();
        List<List<@Nullable Object>> page;
        int skippedCount;
        do {
            page = fetchPage();
            skippedCount = (int) Math.min(page.size(), fetchedRows.rowCount - skippedRows.rowCount);
            skippedRows.addRows(page.subList(0, skippedCount));
        } while (!page.isEmpty() && skippedCount == page.size());
        if (skippedRows.rowCount != fetchedRows.rowCount
                || skippedRows.checksum.getValue() != fetchedRows.checksum.getValue()) {
            throw new ArimadbException(
                    failure.getCode(),
                    "%s; the query was executed again, but its first %d rows differed"
                            .formatted(failure.getMessage(), fetchedRows.rowCount),
                    failure);
        }
        return page.subList(skippedCount, page.size());
    }
}
