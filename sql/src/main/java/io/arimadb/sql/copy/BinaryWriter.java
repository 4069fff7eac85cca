package io.arimadb.sql.copy;

import io.arimadb.expression.copy.BinaryReader;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.protocol.ServerMessage;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writes COPY's binary format. */
final class BinaryWriter extends CopyWriter {
    private boolean isHeaderPending;

    BinaryWriter(MessageWriter output, List<ResultColumn> columns) {
        super(output, columns);
    }

    /** PostgreSQL sends the header in the message of the first row, and clients that parse rows rely on that. */
    @Override
    void writeHeader() {
        isHeaderPending = true;
    }

    @Override
    public void writeRow(IntFunction<@Nullable Object> values) {
        beginRow(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            writeValue(index, values.apply(index));
        }
        output.endMessage();
    }

    @Override
    public void writeBatch(RowBatch batch) {
        for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
            beginRow(batch.getColumnCount());
            for (int columnIndex = 0; columnIndex < batch.getColumnCount(); columnIndex++) {
                writeStoredValue(columnIndex, batch.getColumn(columnIndex), rowIndex);
            }
            output.endMessage();
        }
    }

    /** Writes the 8-byte types without boxing. */
    private void writeStoredValue(int columnIndex, ColumnVector vector, int rowIndex) {
        ColumnType type = vector.getType();
        boolean isTimestamp = type == ColumnType.TIMESTAMP || type == ColumnType.TIMESTAMPTZ;
        if ((isTimestamp || type == ColumnType.BIGINT || type == ColumnType.DOUBLE_PRECISION)
                && !vector.isNull(rowIndex)) {
            long bits = vector.getLongs()[rowIndex];
            output.writeInt(Long.BYTES).writeLong(isTimestamp ? bits - DateTimes.POSTGRES_EPOCH_MICROS : bits);
        } else {
            writeValue(columnIndex, ColumnTypes.getValue(vector, rowIndex));
        }
    }

    private void writeValue(int columnIndex, @Nullable Object value) {
        output.writeValue(value == null ? null : columns.get(columnIndex).type().encodeBinary(value));
    }

    @Override
    void writeTrailer() {
        beginRow(BinaryReader.END_MARKER);
        output.endMessage();
    }

    private void beginRow(int fieldCount) {
        output.beginMessage(ServerMessage.COPY_DATA);
        if (isHeaderPending) {
            output.writeBytes(Arrays.copyOf(BinaryReader.SIGNATURE, BinaryReader.HEADER_BYTES));
            isHeaderPending = false;
        }
        output.writeShort(fieldCount);
    }
}
