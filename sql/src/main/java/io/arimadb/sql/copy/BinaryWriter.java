package io.arimadb.sql.copy;

import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.protocol.ServerMessage;
import io.arimadb.sql.query.ResultColumn;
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
            Object value = values.apply(index);
            output.writeValue(value == null ? null : columns.get(index).type().encodeBinary(value));
        }
        output.endMessage();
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
