package io.arimadb.cli.load;

import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.arimadb.cli.client.Client;
import io.arimadb.common.Blocking;
import io.arimadb.expression.copy.ColumnarFrame;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.block.BlockEncoder;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.postgresql.copy.CopyIn;

/** Sends rows through one COPY. It gathers them into frames of about one block, and encodes several frames at once. */
final class CopyStream {
    private static final byte[] BINARY_HEADER = "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(ISO_8859_1);
    private static final byte[] BINARY_TRAILER = {-1, -1};
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    /** Short texts take several times their {@link RowBatch#getByteSize}, and parts that are being parsed need heap too. */
    private static final long MAX_HELD_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private static final long FRAME_BYTES = Math.min(BlockEncoder.TARGET_BYTE_SIZE, MAX_HELD_BYTES / 2);
    private static final int MAX_PENDING_COUNT =
            Math.clamp(MAX_HELD_BYTES / FRAME_BYTES - 1, 1, Runtime.getRuntime().availableProcessors());

    private final TableSchema schema;
    private final CopyIn copy;

    /** False for a lookup table, whose hidden key a client cannot send. */
    private final boolean isColumnar;

    private final Queue<Future<List<byte[]>>> pendingFrames = new ArrayDeque<>();
    private final List<RowBatch> parts = new ArrayList<>();
    private long rowCount;
    private long byteCount;

    CopyStream(Client client, String table, TableSchema schema) throws SQLException {
        this.schema = schema;
        isColumnar = schema.hasTimeColumn();
        copy = client.getCopyManager()
                .copyIn("COPY %s FROM STDIN (FORMAT %s)"
                        .formatted(quoteIdentifier(table), isColumnar ? "columnar" : "binary"));
        sendBytes(isColumnar ? ColumnarFrame.STREAM_HEADER : BINARY_HEADER);
    }

    void addRows(RowBatch rows) throws SQLException {
        int count = rows.getRowCount();
        if (count > ColumnarFrame.MAX_ROW_COUNT || (count > 1 && rows.getByteSize() > FRAME_BYTES)) {
            addRows(rows.selectRows(VectorBatch.listRows(0, count / 2)));
            addRows(rows.selectRows(VectorBatch.listRows(count / 2, count)));
            return;
        }
        if (rowCount + count > ColumnarFrame.MAX_ROW_COUNT || byteCount + rows.getByteSize() > FRAME_BYTES) {
            startFrame();
        }
        parts.add(rows);
        rowCount += count;
        byteCount += rows.getByteSize();
        sendFrames(MAX_PENDING_COUNT);
    }

    /** Returns the number of rows that the server has stored. */
    long finishCopy() throws SQLException {
        startFrame();
        sendFrames(0);
        if (!isColumnar) {
            sendBytes(BINARY_TRAILER);
        }
        return copy.endCopy();
    }

    private void startFrame() {
        if (rowCount > 0) {
            List<RowBatch> frameParts = List.copyOf(parts);
            pendingFrames.add(CompletableFuture.supplyAsync(
                    () -> isColumnar ? encodeColumnar(frameParts) : encodeBinary(frameParts)));
        }
        parts.clear();
        rowCount = 0;
        byteCount = 0;
    }

    private List<byte[]> encodeColumnar(List<RowBatch> frameParts) {
        ColumnarFrame frame = ColumnarFrame.encodeRows(frameParts, schema);
        return List.of(frame.encodeHeader(), frame.ids(), frame.batches());
    }

    private List<byte[]> encodeBinary(List<RowBatch> frameParts) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        int columnCount = schema.getNamedColumns().size();
        for (RowBatch rows : frameParts) {
            for (int row = 0; row < rows.getRowCount(); row++) {
                output.writeShort(columnCount);
                for (int index = 0; index < columnCount; index++) {
                    ColumnVector column = rows.getColumn(index);
                    Object value = ColumnTypes.getValue(column, row);
                    byte[] bytes = value == null
                            ? new byte[0]
                            : ColumnTypes.toPgType(column.getType()).encodeBinary(value);
                    output.writeInt(value == null ? -1 : bytes.length);
                    output.write(bytes);
                }
            }
        }
        return List.of(output.toByteArray());
    }

    private void sendFrames(int maxPendingCount) throws SQLException {
        while (!pendingFrames.isEmpty()
                && (pendingFrames.size() > maxPendingCount
                        || pendingFrames.element().isDone())) {
            for (byte[] bytes : Blocking.await(pendingFrames.remove())) {
                sendBytes(bytes);
            }
        }
    }

    private void sendBytes(byte[] bytes) throws SQLException {
        for (int offset = 0; offset < bytes.length; offset += MAX_MESSAGE_BYTES) {
            copy.writeToCopy(bytes, offset, Math.min(MAX_MESSAGE_BYTES, bytes.length - offset));
        }
    }
}
