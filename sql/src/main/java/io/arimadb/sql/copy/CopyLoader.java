package io.arimadb.sql.copy;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.sql.SqlLimits;
import io.arimadb.sql.protocol.CopyInput;
import io.arimadb.storage.RowBatch;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Runs COPY FROM: cuts the stream into buffers at row boundaries, parses them in parallel, and passes their rows on in order. */
public final class CopyLoader {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final int PENDING_BUFFERS_PER_THREAD = 2;

    /** A buffer and its parsed rows, at up to 8 bytes for every 2 of input. */
    private static final long HEAP_BYTES_PER_BUFFER = 5L * BUFFER_BYTES;

    private final String tableName;
    private final ColumnSelection selection;
    private final CopyOptions options;
    private final ZoneId timeZone;
    private final Consumer<RowBatch> rowConsumer;
    private final FairExecutor executor;
    private final Queue<Future<CopyReader.Result>> pendingResults = new ArrayDeque<>();
    private int maxPendingBufferCount;
    private long lineCount;
    private long rowCount;
    private boolean hasEndMarker;

    public CopyLoader(
            String tableName,
            ColumnSelection selection,
            CopyOptions options,
            ZoneId timeZone,
            FairExecutor executor,
            Consumer<RowBatch> rowConsumer) {
        this.tableName = tableName;
        this.selection = selection;
        this.options = options;
        this.timeZone = timeZone;
        this.executor = executor;
        this.maxPendingBufferCount = PENDING_BUFFERS_PER_THREAD * executor.getThreadCount();
        this.rowConsumer = rowConsumer;
    }

    /** Reserves the buffers of {@link #loadRows}, which parses one at a time if memory is short. */
    public void reserveBuffers(MemoryBudget.Reservation reservation) {
        if (!reservation.tryResize((maxPendingBufferCount + 1) * HEAP_BYTES_PER_BUFFER)) {
            maxPendingBufferCount = 1;
            reservation.resize(2 * HEAP_BYTES_PER_BUFFER, SqlLimits.MEMORY_TIMEOUT);
        }
    }

    /** Reads {@code input} to its end and returns the row count. An error names the first bad line. */
    public long loadRows(CopyInput input) {
        // Unlisted columns take memory but no input, so a buffer shrinks with the share of listed columns.
        int bufferSize = BUFFER_BYTES
                / selection.schema().columns().size()
                * selection.columnIndexes().size();
        byte[] bytes = new byte[bufferSize];
        int length = 0;
        boolean isFirstBuffer = true;
        while (true) {
            length += input.readBytes(bytes, length, bytes.length - length);
            if (length < bytes.length) {
                if (length > 0 || isFirstBuffer) {
                    parseBuffer(bytes, length, isFirstBuffer);
                }
                consumeResults(0);
                return rowCount;
            }
            int rowEnd = findLastRowEnd(bytes, isFirstBuffer);
            length -= rowEnd;
            if (length >= SqlLimits.MAX_COPY_ROW_BYTES) {
                consumeResults(0);
                throw addLineNumber(new ArimadbException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "row exceeds the limit of " + SqlLimits.MAX_COPY_ROW_BYTES
                                + " bytes, or has an unterminated quote"));
            }
            byte[] nextBytes = Arrays.copyOfRange(
                    bytes, rowEnd, rowEnd + Math.clamp(2L * length, bufferSize, SqlLimits.MAX_COPY_ROW_BYTES));
            if (rowEnd > 0) {
                parseBuffer(bytes, rowEnd, isFirstBuffer);
                isFirstBuffer = false;
            }
            bytes = nextBytes;
        }
    }

    private int findLastRowEnd(byte[] bytes, boolean isFirstBuffer) {
        return switch (options.format) {
            case TEXT -> TextReader.findLastRowEnd(bytes, bytes.length);
            case CSV -> CsvReader.findLastRowEnd(bytes, bytes.length, options);
            case BINARY ->
                BinaryReader.findLastRowEnd(
                        bytes,
                        bytes.length,
                        isFirstBuffer,
                        selection.columnIndexes().size());
        };
    }

    private CopyReader createReader(byte[] bytes, int length) {
        return switch (options.format) {
            case TEXT -> new TextReader(bytes, length, selection, timeZone, options);
            case CSV -> new CsvReader(bytes, length, selection, timeZone, options);
            case BINARY -> new BinaryReader(bytes, length, selection, timeZone);
        };
    }

    private void parseBuffer(byte[] bytes, int length, boolean isFirstBuffer) {
        pendingResults.add(
                executor.submit(this, () -> createReader(bytes, length).readBuffer(isFirstBuffer)));
        consumeResults(maxPendingBufferCount);
    }

    private void consumeResults(int maxPendingCount) {
        while (!pendingResults.isEmpty()
                && (pendingResults.size() > maxPendingCount
                        || pendingResults.element().isDone())) {
            consumeResult(Blocking.await(pendingResults.remove()));
        }
    }

    private void consumeResult(CopyReader.Result result) {
        if (hasEndMarker) {
            throw addLineNumber(CopyReader.createTrailingDataError());
        }
        lineCount += result.lineCount();
        if (result.error() != null) {
            throw addLineNumber(result.error());
        }
        RowBatch rows = requireNonNull(result.rows());
        rowConsumer.accept(rows);
        rowCount += rows.getRowCount();
        hasEndMarker = result.hasEndMarker();
    }

    private ArimadbException addLineNumber(ArimadbException cause) {
        return new ArimadbException(
                cause.getCode(), "COPY " + tableName + ", line " + (lineCount + 1) + ": " + cause.getMessage(), cause);
    }
}
