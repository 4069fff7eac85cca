package io.arimadb.storage.codec;

import static io.arimadb.storage.codec.PageCodec.PAGE_ROW_COUNT;

import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The encoding of a {@link RowBatch} on the network and in backup files: its column types, its row count, then the pages
 * of each column.
 */
public final class RowBatchCodec {
    private RowBatchCodec() {}

    public static byte[] encode(RowBatch rows) {
        return encode(rows, 0, rows.getRowCount());
    }

    /** Encodes {@code rowCount} rows from {@code firstRow}. */
    public static byte[] encode(RowBatch rows, int firstRow, int rowCount) {
        ByteWriter output = new ByteWriter();
        writeColumnTypes(rows.getColumnTypes(), output);
        output.writeVarint(rowCount);
        PageCodec codec = new PageCodec();
        for (int columnIndex = 0; columnIndex < rows.getColumnCount(); columnIndex++) {
            for (int offset = 0; offset < rowCount; offset += PAGE_ROW_COUNT) {
                codec.encode(
                        rows.getColumn(columnIndex),
                        firstRow + offset,
                        Math.min(PAGE_ROW_COUNT, rowCount - offset),
                        output);
            }
        }
        return output.toByteArray();
    }

    public static int readRowCount(byte[] bytes) {
        ByteReader input = new ByteReader(bytes);
        var _ = readColumnTypes(input);
        return input.readBoundedVarint("row count", Integer.MAX_VALUE);
    }

    public static RowBatch decode(byte[] bytes) {
        ByteReader input = new ByteReader(bytes);
        List<ColumnVector> columns =
                readColumnTypes(input).stream().map(ColumnVector::new).toList();
        int rowCount = input.readBoundedVarint("row count", Integer.MAX_VALUE);
        PageCodec codec = new PageCodec();
        for (ColumnVector column : columns) {
            while (column.size() < rowCount) {
                codec.decode(input, Math.min(PAGE_ROW_COUNT, rowCount - column.size()), column);
            }
        }
        return new RowBatch(columns, rowCount);
    }

    /** Writes a varint count and one {@link ColumnType#getCode()} byte for each column. */
    public static void writeColumnTypes(List<ColumnType> columnTypes, ByteWriter output) {
        output.writeVarint(columnTypes.size());
        columnTypes.forEach(type -> output.writeByte(type.getCode()));
    }

    public static List<ColumnType> readColumnTypes(ByteReader input) {
        return IntStream.range(0, input.readBoundedVarint("column count", TableSchema.MAX_SPOOLED_COLUMN_COUNT))
                .mapToObj(_ -> ColumnType.fromCode(input.readUnsignedByte()))
                .toList();
    }
}
