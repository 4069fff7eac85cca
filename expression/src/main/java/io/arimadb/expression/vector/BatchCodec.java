package io.arimadb.expression.vector;

import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.storage.codec.PageCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a batch as a frame: its length in bytes, its row and column counts, and for each column a type code, or 0 if it is
 * absent, and its pages. Frames never outlive a statement. Not thread-safe.
 */
public final class BatchCodec {
    private final PageCodec pageCodec = new PageCodec();
    private final ByteWriter output = new ByteWriter();

    public byte[] encodeFrame(VectorBatch batch) {
        int rowCount = batch.getRowCount();
        output.clear();
        output.writeInt(0);
        output.writeVarint(rowCount);
        output.writeVarint(batch.getColumnCount());
        for (int index = 0; index < batch.getColumnCount(); index++) {
            ValueVector vector = batch.getColumn(index);
            output.writeByte(vector.isAbsent() ? 0 : vector.type().getCode());
            if (!vector.isAbsent()) {
                ColumnVector column = new ColumnVector(vector.type());
                vector.appendTo(column, 0, rowCount);
                for (int row = 0; row < rowCount; row += PageCodec.PAGE_ROW_COUNT) {
                    pageCodec.encode(column, row, Math.min(PageCodec.PAGE_ROW_COUNT, rowCount - row), output);
                }
            }
        }
        byte[] frame = output.toByteArray();
        ByteBuffer.wrap(frame).putInt(frame.length);
        return frame;
    }

    /** Returns whether a whole frame starts at the position of {@code input}. */
    public static boolean hasFrame(ByteBuffer input) {
        return input.remaining() >= Integer.BYTES && input.remaining() >= input.getInt(input.position());
    }

    /** Reads the next frame of {@code input}, which wraps a whole array. */
    public VectorBatch decodeFrame(ByteBuffer input) {
        int payloadBytes = input.getInt() - Integer.BYTES;
        ByteReader payload = new ByteReader(input.array(), input.position(), payloadBytes);
        input.position(input.position() + payloadBytes);
        int rowCount = payload.readBoundedVarint("row count", Integer.MAX_VALUE);
        List<ValueVector> columns = new ArrayList<>();
        for (int count = payload.readBoundedVarint("column count", payloadBytes); count > 0; count--) {
            int typeCode = payload.readUnsignedByte();
            columns.add(
                    typeCode == 0
                            ? ValueVector.ABSENT
                            : decodeColumn(payload, ColumnType.fromCode(typeCode), rowCount));
        }
        return new VectorBatch(columns, rowCount);
    }

    private ValueVector decodeColumn(ByteReader payload, ColumnType type, int rowCount) {
        ColumnVector column = new ColumnVector(type);
        column.reserveLongs(type.isStoredAsText() ? 0 : rowCount);
        while (column.size() < rowCount) {
            pageCodec.decode(payload, Math.min(PageCodec.PAGE_ROW_COUNT, rowCount - column.size()), column);
        }
        return ValueVector.fromColumn(column);
    }
}
