package io.arimadb.expression.copy;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.RowBatch;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses one buffer of a COPY stream. A buffer holds whole rows, so that buffers are independent of each other.
 */
public abstract class CopyReader {
    /**
     * The outcome of one buffer.
     *
     * @param lineCount the lines before the failed row, or all lines if there is no error; a binary row counts as a line
     */
    public record Result(
            @Nullable RowBatch rows, @Nullable ArimadbException error, int lineCount, boolean hasEndMarker) {}

    final byte[] bytes;
    final int length;
    final RowAssembler assembler;
    final List<String> columnNames;
    int position;
    int lineCount;
    boolean hasEndMarker;

    CopyReader(byte[] bytes, int length, ColumnSelection selection, ZoneId timeZone) {
        this.bytes = bytes;
        this.length = length;
        this.assembler = new RowAssembler(selection, timeZone);
        this.columnNames = List.copyOf(selection.getColumnNames());
    }

    static ArimadbException createFormatError(String message) {
        return new ArimadbException(ErrorCode.BAD_COPY_FILE_FORMAT, message);
    }

    public static ArimadbException createTrailingDataError() {
        return createFormatError("data follows the end-of-data marker");
    }

    abstract void readHeader();

    /** Reads one row or the end marker, and counts its lines only if it is valid. */
    abstract void readRow();

    public final Result readBuffer(boolean isFirstBuffer) {
        try {
            if (isFirstBuffer) {
                readHeader();
            }
            while (position < length) {
                if (hasEndMarker) {
                    throw createTrailingDataError();
                }
                readRow();
            }
            return new Result(assembler.buildBatch(), null, lineCount, hasEndMarker);
        } catch (ArimadbException e) {
            return new Result(null, e, lineCount, hasEndMarker);
        }
    }
}
