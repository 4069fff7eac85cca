package io.arimadb.coordinator.catalog.raft.witness;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/** Keeps the CRC-32C of an edited message, so that overwriting its file leaves the last sector as it is. */
final class ChecksumPadding {
    private ChecksumPadding() {}

    /**
     * Returns the padding with which the edited message has the checksum of {@code original}. The checksum is an affine bijection of any 32
     * consecutive bits, which Gaussian elimination inverts.
     *
     * @param byteCount at least 4
     * @param editor returns the edited message with the given padding
     */
    static ByteString findPadding(MessageLite original, int byteCount, Function<ByteString, MessageLite> editor) {
        IntFunction<ByteString> toPadding = bits ->
                ByteString.copyFrom(ByteBuffer.allocate(byteCount).putInt(bits).array());
        IntUnaryOperator toChecksum = bits -> computeChecksum(editor.apply(toPadding.apply(bits)));
        int baseChecksum = toChecksum.applyAsInt(0);
        // The upper half of a row is a change of the checksum, and the lower half the padding that causes it.
        long[] rowsByPivot = new long[Integer.SIZE];
        for (int bit = 0; bit < Integer.SIZE; bit++) {
            long change = toChecksum.applyAsInt(1 << bit) ^ baseChecksum;
            long row = reduceRow(change << Integer.SIZE | 1L << bit, rowsByPivot);
            rowsByPivot[Long.numberOfLeadingZeros(row)] = row;
        }
        long requiredChange = computeChecksum(original) ^ baseChecksum;
        return toPadding.apply((int) reduceRow(requiredChange << Integer.SIZE, rowsByPivot));
    }

    private static long reduceRow(long row, long[] rowsByPivot) {
        long reduced = row;
        for (int pivot = 0; pivot < rowsByPivot.length; pivot++) {
            if (reduced << pivot < 0) {
                reduced ^= rowsByPivot[pivot];
            }
        }
        return reduced;
    }

    private static int computeChecksum(MessageLite message) {
        return Hashing.crc32c().hashBytes(message.toByteArray()).asInt();
    }
}
