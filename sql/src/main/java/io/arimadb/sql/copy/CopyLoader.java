package io.arimadb.sql.copy;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.copy.BinaryReader;
import io.arimadb.expression.copy.ColumnSelection;
import io.arimadb.expression.copy.CopyOptions;
import io.arimadb.expression.copy.CopyReader;
import io.arimadb.expression.copy.CsvReader;
import io.arimadb.expression.copy.TextReader;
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

    /** Input and its parsed rows, at up to 8 bytes for every 2 of input. */
    private static final long HEAP_BYTES_PER_INPUT_BYTE = 5;

    private record PendingBuffer(Future<CopyReader.Result> result, long heapBytes) {}

    private final String tableName;
    private final ColumnSelection selection;
    private final CopyOptions options;
    private final ZoneId timeZone;
    private final Consumer<RowBatch> rowConsumer;
    private final FairExecutor executor;
    private final MemoryBudget.Reservation reservation;
    private final Queue<PendingBuffer> pendingBuffers = new ArrayDeque<>();
    private long lineCount;
    private long rowCount;
    private boolean hasEndMarker;

    public CopyLoader(
            String tableName,
            ColumnSelection selection,
            CopyOptions options,
            ZoneId timeZone,
            FairExecutor executor,
            MemoryBudget.Reservation reservation,
            Consumer<RowBatch> rowConsumer) {
        this.tableName = tableName;
        this.selection = selection;
        this.options = options;
        this.timeZone = timeZone;
        this.executor = executor;
        this.reservation = reservation;
        this.rowConsumer = rowConsumer;
    }

    /** Reads {@code input} to its end and returns the row count. An error names the first bad line. */
    public long loadRows(CopyInput input) {
        // Unlisted columns take memory but no input, so a buffer shrinks with the share of listed columns.
        int bufferSize = BUFFER_BYTES
                / selection.schema().columns().size()
                * selection.columnIndexes().size();
        reserveBuffer(bufferSize);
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
            if (rowEnd > 0) {
                parseBuffer(bytes, rowEnd, isFirstBuffer);
                isFirstBuffer = false;
            }
            int nextSize = Math.clamp(2L * length, bufferSize, SqlLimits.MAX_COPY_ROW_BYTES);
            reserveBuffer(nextSize);
            bytes = Arrays.copyOfRange(bytes, rowEnd, rowEnd + nextSize);
        }
    }

    private int findLastRowEnd(byte[] bytes, boolean isFirstBuffer) {
        return switch (options.format) {
            case TEXT -> TextReader.findLastRowEnd(bytes, bytes.length);
            case CSV -> CsvReader.findLastRowEnd(bytes, bytes.length, options);
            case BINARY, COLUMNAR ->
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
            case BINARY, COLUMNAR -> new BinaryReader(bytes, length, selection, timeZone);
        };
    }

    /** Resizes the reservation to the pending buffers and a new one. If memory is short, none stays pending. */
    private void reserveBuffer(int byteCount) {
        long pendingBytes =
                pendingBuffers.stream().mapToLong(PendingBuffer::heapBytes).sum();
        if (!reservation.tryResizeOptional(pendingBytes + estimateHeapBytes(byteCount))) {
            consumeResults(0);
            reservation.shrinkTo(estimateHeapBytes(byteCount));
            if (!reservation.tryResizeInShare(estimateHeapBytes(byteCount))) {
                reservation.close();
                reservation.resize(estimateHeapBytes(byteCount), SqlLimits.MEMORY_TIMEOUT);
            }
        }
    }

    /** A buffer of the usual size also covers the unlisted columns of its rows. */
    private static long estimateHeapBytes(int bufferSize) {
        return HEAP_BYTES_PER_INPUT_BYTE * Math.max(bufferSize, BUFFER_BYTES);
    }

    private void parseBuffer(byte[] bytes, int length, boolean isFirstBuffer) {
        pendingBuffers.add(new PendingBuffer(
                executor.submit(this, () -> createReader(bytes, length).readBuffer(isFirstBuffer)),
                estimateHeapBytes(bytes.length)));
        consumeResults(PENDING_BUFFERS_PER_THREAD * executor.getThreadCount());
    }

    private void consumeResults(int maxPendingCount) {
        while (!pendingBuffers.isEmpty()
                && (pendingBuffers.size() > maxPendingCount
                        || pendingBuffers.element().result.isDone())) {
            consumeResult(Blocking.await(pendingBuffers.remove().result));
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
