package io.arimadb.sql.copy;

import com.google.common.primitives.Bytes;
import io.arimadb.coordinator.fragment.FrameLoader;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.copy.ColumnarDecoder;
import io.arimadb.expression.copy.ColumnarFrame;
import io.arimadb.sql.protocol.CopyInput;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Runs {@code COPY FROM (FORMAT columnar)}: cuts the stream into its frames, which it does not decode. */
public final class ColumnarLoader {
    private ColumnarLoader() {}

    /** Reads {@code input} to its end and returns the row count. */
    public static long loadFrames(CopyInput input, FrameLoader loader) {
        if (!Arrays.equals(readBytes(input, ColumnarFrame.STREAM_HEADER.length), ColumnarFrame.STREAM_HEADER)) {
            throw ColumnarDecoder.createFormatError("the signature or the format version is not recognized");
        }
        byte[] firstByte = new byte[1];
        while (input.readBytes(firstByte, 0, 1) > 0) {
            ByteBuffer header =
                    ByteBuffer.wrap(Bytes.concat(firstByte, readBytes(input, ColumnarFrame.HEADER_BYTES - 1)));
            int idBytes = header.getInt();
            int batchBytes = header.getInt();
            SqlLimits.checkLimit(
                    "the size of a frame of COPY",
                    Integer.toUnsignedLong(idBytes) + Integer.toUnsignedLong(batchBytes),
                    ColumnarFrame.MAX_BYTES);
            loader.addFrame(
                    idBytes + batchBytes,
                    () -> new ColumnarFrame(readBytes(input, idBytes), readBytes(input, batchBytes)));
        }
        return loader.finishStatement();
    }

    private static byte[] readBytes(CopyInput input, int count) {
        byte[] bytes = new byte[count];
        if (count > 0 && input.readBytes(bytes, 0, count) < count) {
            throw ColumnarDecoder.createFormatError("the data ends within a header or a frame");
        }
        return bytes;
    }
}
