package io.arimadb.sql.copy;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.copy.CopyOptions;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.sql.protocol.ClientChannel;
import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.protocol.ServerMessage;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.storage.RowBatch;
import java.time.ZoneId;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends the rows of a COPY TO STDOUT, one in each CopyData message as the protocol requires. */
public abstract class CopyWriter {
    final MessageWriter output;
    final List<ResultColumn> columns;

    CopyWriter(MessageWriter output, List<ResultColumn> columns) {
        this.output = output;
        this.columns = columns;
    }

    /** Switches the client to COPY mode and sends the header. */
    public static CopyWriter startCopy(
            ClientChannel channel, List<ResultColumn> columns, CopyOptions options, ZoneId timeZone) {
        if (options.format == CopyOptions.Format.COLUMNAR) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "COPY format columnar is available only with COPY FROM");
        }
        CopyWriter writer = options.isBinary()
                ? new BinaryWriter(channel.writer(), columns)
                : new DelimitedWriter(channel.writer(), columns, options, timeZone);
        channel.startCopyOut(options.isBinary(), columns.size());
        writer.writeHeader();
        return writer;
    }

    abstract void writeHeader();

    abstract void writeTrailer();

    /** Writes the row whose value in each column {@code values} gives. */
    public abstract void writeRow(IntFunction<@Nullable Object> values);

    public void writeBatch(RowBatch batch) {
        IntStream.range(0, batch.getRowCount())
                .forEach(rowIndex ->
                        writeRow(columnIndex -> ColumnTypes.getValue(batch.getColumn(columnIndex), rowIndex)));
    }

    public final void finishCopy() {
        writeTrailer();
        output.beginMessage(ServerMessage.COPY_DONE).endMessage();
    }
}
