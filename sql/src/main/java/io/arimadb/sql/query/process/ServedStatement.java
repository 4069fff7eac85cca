package io.arimadb.sql.query.process;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.function.ScalarFunction;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.protocol.ConnectionException;
import io.arimadb.sql.protocol.MessageReader;
import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.query.duckdb.EmbeddedDatabase;
import io.arimadb.sql.query.duckdb.ResultCursor;
import io.arimadb.sql.query.duckdb.Scan;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.storage.codec.RowBatchCodec;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The query process's end of one statement. The end of the coordinator's stream ends the statement, and closing the
 * connection confirms that its memory is free.
 */
final class ServedStatement implements Runnable {
    private static final ScopedValue<ServedStatement> CURRENT = ScopedValue.newInstance();

    private static final Map<Long, Thread> THREADS_BY_STATEMENT_ID = new ConcurrentHashMap<>();

    /** Later pages span chunks, which saves round trips. Earlier ones do not, so that the first rows wait for no others. */
    private static final int SINGLE_CHUNK_PAGE_COUNT = 4;

    static final ScalarFunction SIGNAL_SESSION = new ScalarFunction(
            "signal_session",
            List.of(PgType.INT4, PgType.BOOL),
            PgType.BOOL,
            true,
            (arguments, _) -> CURRENT.get()
                    .callCoordinator(MessageType.SIGNAL_SESSION, arguments)
                    .getValue(0, Boolean.class));

    /** These take DuckDB's {@code random()} as an unused argument, so that it calls them for each row. */
    static final List<ScalarFunction> RANDOM_FUNCTIONS = List.of(
            new ScalarFunction(
                    "draw_double",
                    List.of(PgType.FLOAT8),
                    PgType.FLOAT8,
                    true,
                    (_, _) -> CURRENT.get().random.drawDouble()),
            new ScalarFunction(
                    "draw_uuid",
                    List.of(PgType.FLOAT8),
                    PgType.UUID,
                    true,
                    (_, _) -> CURRENT.get().random.drawUuid()));

    private final StatementRandom random = new StatementRandom();
    private final EmbeddedDatabase database;
    private final SocketChannel channel;
    private final MessageWriter writer;
    private final MessageReader reader;
    private @Nullable ResultCursor cursor;
    private long pageCount;

    ServedStatement(EmbeddedDatabase database, SocketChannel channel) {
        this.database = database;
        this.channel = channel;
        this.reader = new MessageReader(Channels.newInputStream(channel));
        this.writer = new MessageWriter(Channels.newOutputStream(channel));
    }

    /** Has no effect if the statement has not started or has ended. */
    static void cancelStatement(long statementId) {
        THREADS_BY_STATEMENT_ID.computeIfPresent(statementId, (_, thread) -> {
            thread.interrupt();
            return thread;
        });
    }

    @Override
    public void run() {
        try (channel) {
            ScopedValue.where(CURRENT, this).run(this::serveRequests);
        } catch (IOException | ConnectionException | ArimadbException _) {
            // The coordinator has ended the statement.
        }
    }

    private void serveRequests() {
        long statementId = readMessage().getValue(0, Long.class);
        THREADS_BY_STATEMENT_ID.put(statementId, Thread.currentThread());
        try {
            while (true) {
                Message response = handleRequest(readMessage());
                // A write by an interrupted thread would close the connection before the cursor.
                Blocking.checkInterrupted();
                response.writeMessage(writer);
            }
        } finally {
            THREADS_BY_STATEMENT_ID.remove(statementId);
            if (cursor != null) {
                cursor.close();
            }
        }
    }

    private Message handleRequest(Message request) {
        try {
            return switch (request.type()) {
                case DESCRIBE ->
                    Message.of(
                            MessageType.RESULT,
                            Message.encodeColumns(
                                    database.describeQuery(request.getValue(0, String.class), this::bindSource)));
                case EXECUTE -> {
                    random.setSeed(request.getValue(2, byte[].class));
                    cursor = database.executeQuery(
                            request.getValue(0, String.class),
                            name -> (String) callCoordinator(MessageType.GET_PARAMETER, name)
                                    .values()
                                    .getFirst(),
                            this::bindSource,
                            ZoneId.of(request.getValue(1, String.class)));
                    yield Message.of(MessageType.RESULT);
                }
                case FETCH -> Message.of(MessageType.RESULT, fetchRows(requireNonNull(cursor)));
                default -> throw new IllegalArgumentException("unexpected request " + request.type());
            };
        } catch (ArimadbException e) {
            return Message.of(MessageType.ERROR, e.getCode().name(), e.getMessage());
        } catch (RuntimeException e) {
            return Message.of(MessageType.ERROR, ErrorCode.INTERNAL_ERROR.name(), "internal error: " + e);
        }
    }

    private List<List<@Nullable Object>> fetchRows(ResultCursor rows) {
        rows.fillBuffer();
        return ValueCodec.collectPage(
                ++pageCount > SINGLE_CHUNK_PAGE_COUNT ? rows::fillBuffer : rows::hasBufferedRow, rows::readRow);
    }

    private ScanSource bindSource(String name) {
        Message source = callCoordinator(MessageType.BIND_SOURCE, name);
        return new ScanSource(
                source.getColumns(2),
                source.getValue(1, Long.class),
                columnIndexes -> openScan(source.getValue(0, Integer.class), columnIndexes));
    }

    private Scan openScan(int sourceIndex, List<Integer> columnIndexes) {
        Message scan = callCoordinator(MessageType.OPEN_SCAN, sourceIndex, columnIndexes);
        Stream<Message> pages = Stream.generate(
                        () -> callCoordinator(MessageType.READ_SCAN, scan.getValue(0, Integer.class)))
                .takeWhile(page -> !page.values().isEmpty());
        return scan.getValue(1, Boolean.class)
                ? Scan.ofBatches(pages.map(page -> RowBatchCodec.decode(page.getValue(0, byte[].class))))
                : Scan.ofRows(pages.flatMap(page -> page.<List<@Nullable Object>>getList(0).stream()));
    }

    private Message callCoordinator(MessageType type, Object... values) {
        Blocking.checkInterrupted();
        Message.of(type, values).writeMessage(writer);
        return readMessage();
    }

    private Message readMessage() {
        return Message.readMessage(reader, _ -> {});
    }
}
