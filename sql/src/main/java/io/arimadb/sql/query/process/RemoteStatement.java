package io.arimadb.sql.query.process;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.expression.SqlLimits;
import io.arimadb.sql.protocol.ConnectionException;
import io.arimadb.sql.query.PlanningMemory;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.duckdb.Scan;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.RowBatchCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The coordinator's end of one statement in a query process. While it waits for a result, it serves the statement's scans. */
final class RemoteStatement implements AutoCloseable {
    /** How long a statement may take to stop before its process is killed. */
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

    /** Covers a message, its boxed values, and their copies in the client's format. */
    private static final int HEAP_BYTES_PER_MESSAGE_BYTE = 8;

    /** Covers a message and the text that it holds, which no client receives. */
    private static final int PLANNING_BYTES_PER_MESSAGE_BYTE = 3;

    private static final int MAX_UNRESERVED_MESSAGE_BYTES = 16 << 10;

    private static final AtomicLong LAST_ID = new AtomicLong();

    private final long id = LAST_ID.incrementAndGet();
    private final QueryProcessPool.Lease lease;
    private final QueryContext context;
    private final MemoryBudget.Reservation reservation;
    private final @Nullable PlanningMemory planningMemory;
    private final Function<String, @Nullable String> parametersByName;
    private final Function<String, ScanSource> sourcesByName;
    private final List<ScanSource> sources = new ArrayList<>();
    private final List<OpenScan> scans = new ArrayList<>();
    private @Nullable StatementConnection connection;

    /** The process has ended, or has reached the memory limit of all its statements. */
    private boolean hasProcessFailure;

    private boolean hasSideEffect;
    private boolean isClosed;

    private record OpenScan(Scan scan, Supplier<Message> pageReader) {}

    /** Takes ownership of {@code lease}. */
    RemoteStatement(
            QueryProcessPool.Lease lease,
            QueryContext context,
            MemoryBudget budget,
            @Nullable PlanningMemory planningMemory,
            Function<String, @Nullable String> parametersByName,
            Function<String, ScanSource> sourcesByName) {
        this.lease = lease;
        this.context = context;
        this.planningMemory = planningMemory;
        this.reservation = budget.openReservation(context.getUserIdentity(), "a query result");
        this.parametersByName = parametersByName;
        this.sourcesByName = sourcesByName;
    }

    Message callProcess(Message request) {
        lease.setComputing(true);
        Message response = exchangeMessages(request);
        while (response.type() != MessageType.RESULT && response.type() != MessageType.ERROR) {
            response = exchangeMessages(handleRequest(response));
        }
        lease.setComputing(false);
        if (response.type() == MessageType.ERROR) {
            ErrorCode code = ErrorCode.valueOf(response.getValue(0, String.class));
            hasProcessFailure = code == ErrorCode.OUT_OF_MEMORY;
            throw new ArimadbException(code, response.getValue(1, String.class));
        }
        return response;
    }

    boolean isProcessAlive() {
        return lease.getProcess().isAlive();
    }

    /** Returns whether another statement may have made the last call fail with {@code error}, and a new execution would be harmless. */
    boolean canRetry(ArimadbException error) {
        return hasProcessFailure
                && !hasSideEffect
                && (lease.wasShared() || (lease.wasConcurrent() && error.getCode() == ErrorCode.OUT_OF_MEMORY));
    }

    boolean hasSideEffect() {
        return hasSideEffect;
    }

    /** A statement that is still computing is stopped in the background, so that its client gets the error at once. */
    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        if (lease.isComputing() && isProcessAlive()) {
            lease.markCanceled();
            Thread.startVirtualThread(this::stopStatement);
        } else {
            stopStatement();
        }
        reservation.close();
        scans.forEach(open -> open.scan.close());
    }

    private void stopStatement() {
        if (connection != null
                && !connection.closeConnection(
                        STOP_TIMEOUT, () -> lease.getProcess().sendCancellation(id))) {
            lease.endIgnoredCancellation();
        }
        lease.releaseProcess();
    }

    private Message exchangeMessages(Message message) {
        Blocking.checkInterrupted();
        try {
            if (connection == null) {
                connection = new StatementConnection(lease.getProcess().getSocketPath());
                Message.of(MessageType.IDENTIFY, id).bufferMessage(connection.writer);
            }
            message.writeMessage(connection.writer);
            return Message.readMessage(connection.reader, this::reserveMessage);
        } catch (ConnectionException | IOException e) {
            throw createFailure(e);
        }
    }

    private void reserveMessage(int byteCount) {
        long heapBytes = (long) byteCount * HEAP_BYTES_PER_MESSAGE_BYTE;
        if (planningMemory != null) {
            planningMemory.reserveTemporaryBytes((long) byteCount * PLANNING_BYTES_PER_MESSAGE_BYTE);
        } else if (byteCount > MAX_UNRESERVED_MESSAGE_BYTES && heapBytes > reservation.getByteCount()) {
            reservation.resize(heapBytes, SqlLimits.MEMORY_TIMEOUT);
        }
    }

    private ArimadbException createFailure(Exception cause) {
        Blocking.checkInterrupted();
        hasProcessFailure = true;
        return lease.getProcess().describeFailure(cause);
    }

    private Message handleRequest(Message request) {
        hasSideEffect |= request.type() == MessageType.SIGNAL_SESSION;
        return switch (request.type()) {
            case GET_PARAMETER ->
                Message.of(MessageType.RESULT, parametersByName.apply(request.getValue(0, String.class)));
            case BIND_SOURCE -> bindSource(sourcesByName.apply(request.getValue(0, String.class)));
            case OPEN_SCAN ->
                addScan(sources.get(request.getValue(0, Integer.class)).opener().apply(request.getList(1)));
            case READ_SCAN ->
                scans.get(request.getValue(0, Integer.class)).pageReader.get();
            case SIGNAL_SESSION ->
                Message.of(
                        MessageType.RESULT,
                        context.getSessionControl()
                                .signalSession(request.getValue(0, Integer.class), request.getValue(1, Boolean.class)));
            default -> throw new IllegalArgumentException("unexpected request " + request.type());
        };
    }

    private Message bindSource(ScanSource source) {
        sources.add(source);
        return Message.of(
                MessageType.RESULT,
                sources.size() - 1,
                source.estimatedRowCount(),
                Message.encodeColumns(source.columns()));
    }

    private Message addScan(Scan scan) {
        Iterator<RowBatch> batches = scan.findBatches().orElse(null);
        scans.add(new OpenScan(
                scan, batches == null ? () -> readRows(scan.getRows()) : new BatchPager(batches)::readPage));
        return Message.of(MessageType.RESULT, scans.size() - 1, batches != null);
    }

    private static Message readRows(Iterator<List<@Nullable Object>> scannedRows) {
        return scannedRows.hasNext()
                ? Message.of(MessageType.RESULT, ValueCodec.collectPage(scannedRows::hasNext, scannedRows::next))
                : Message.of(MessageType.RESULT);
    }

    /** Divides batches into pages, since the process's heap counts towards its resident limit, and a batch can have a million rows. */
    private static final class BatchPager {
        private static final long TARGET_PAGE_BYTES = 1 << 20;

        private final Iterator<RowBatch> batches;
        private RowBatch batch = new RowBatch(List.of(), 0);
        private int nextRow;

        BatchPager(Iterator<RowBatch> batches) {
            this.batches = batches;
        }

        Message readPage() {
            if (nextRow == batch.getRowCount()) {
                if (!batches.hasNext()) {
                    return Message.of(MessageType.RESULT);
                }
                batch = batches.next();
                nextRow = 0;
            }
            int pageRowCount = (int) Math.min(
                    batch.getRowCount() - nextRow,
                    1 + TARGET_PAGE_BYTES * batch.getRowCount() / (batch.getByteSize() + 1));
            byte[] page = RowBatchCodec.encode(batch, nextRow, pageRowCount);
            nextRow += pageRowCount;
            return Message.of(MessageType.RESULT, (Object) page);
        }
    }
}
