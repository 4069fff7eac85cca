package io.arimadb.expression.copy;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.CorruptDataException;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.RowBatchCodec;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the parts of a client's {@link ColumnarFrame}, and refuses every value that the other formats of COPY could not store. */
public final class ColumnarDecoder {
    /** The arrays and the string headers of one decoded batch. */
    public static final long MAX_BATCH_HEAP_BYTES = 64L * ColumnarFrame.MAX_BATCH_VALUE_COUNT;

    private final ByteBuffer input;
    private final List<ColumnType> types;
    private int remainingRowCount = ColumnarFrame.MAX_ROW_COUNT;

    /** @param types those of the table's columns, but bigint for its series column */
    public ColumnarDecoder(ByteBuffer batches, List<ColumnType> types) {
        input = batches;
        this.types = types;
    }

    public static ArimadbException createFormatError(String problem) {
        return new ArimadbException(ErrorCode.BAD_COPY_FILE_FORMAT, "invalid columnar COPY data: " + problem);
    }

    /** Returns the number of ids, without decoding them. */
    public static int countIds(byte[] ids, ColumnType type) {
        return readRowCount(ids, List.of(type), ColumnarFrame.MAX_ROW_COUNT);
    }

    public static RowBatch decodeIds(byte[] ids, ColumnType type) {
        RowBatch rows = decodeBatch(ids, List.of(type), ColumnarFrame.MAX_ROW_COUNT);
        if (!rows.getColumn(0).getNulls(0, rows.getRowCount()).isEmpty()) {
            throw createFormatError("a series id is NULL");
        }
        return rows;
    }

    /** Returns null after the last batch. */
    public @Nullable RowBatch readBatch() {
        if (!input.hasRemaining()) {
            return null;
        }
        int length = input.remaining() < Integer.BYTES ? -1 : input.getInt();
        if (length < 0 || length > input.remaining()) {
            throw createFormatError("the length of a batch exceeds its frame");
        }
        byte[] bytes = new byte[length];
        input.get(bytes);
        RowBatch rows = decodeBatch(
                bytes, types, Math.min(remainingRowCount, ColumnarFrame.MAX_BATCH_VALUE_COUNT / types.size()));
        remainingRowCount -= rows.getRowCount();
        return rows;
    }

    private static int readRowCount(byte[] bytes, List<ColumnType> expectedTypes, int maxRowCount) {
        try {
            ByteReader header = new ByteReader(bytes);
            List<ColumnType> types = RowBatchCodec.readColumnTypes(header);
            if (!types.equals(expectedTypes)) {
                throw createFormatError("a batch has the types %s, expected %s".formatted(types, expectedTypes));
            }
            return header.readBoundedVarint("row count", maxRowCount);
        } catch (CorruptDataException e) {
            throw createFormatError(String.valueOf(e.getMessage()));
        }
    }

    private static RowBatch decodeBatch(byte[] bytes, List<ColumnType> types, int maxRowCount) {
        int rowCount = readRowCount(bytes, types, maxRowCount);
        RowBatch rows;
        try {
            rows = RowBatchCodec.decode(bytes);
        } catch (CorruptDataException e) {
            throw createFormatError(String.valueOf(e.getMessage()));
        }
        for (int index = 0; index < types.size(); index++) {
            checkValues(rows.getColumn(index), rowCount);
        }
        return rows;
    }

    /** A NULL row holds 0 or the empty string. */
    private static void checkValues(ColumnVector column, int rowCount) {
        ColumnType type = column.getType();
        long[] values = column.getLongs();
        for (int row = 0; row < rowCount; row++) {
            boolean isValid = type.isStoredAsText()
                    ? column.isNull(row) || isValidText(column.getText(row), type)
                    : ColumnTypes.isStorable(type, values[row]);
            if (!isValid) {
                throw createFormatError(
                        "a column of type %s has a value that is not of that type".formatted(type.getSqlName()));
            }
        }
    }

    /** Equal arrays must have equal texts. */
    private static boolean isValidText(String text, ColumnType type) {
        SqlLimits.checkLimit("the length of a text", text.length(), SqlLimits.MAX_COPY_ROW_BYTES);
        if (text.indexOf(0) >= 0) {
            return false;
        }
        PgType pgType = ColumnTypes.toPgType(type);
        return type == ColumnType.TEXT
                || text.equals(pgType.formatText(pgType.parseText(text, ZoneOffset.UTC), ZoneOffset.UTC));
    }
}
