package io.arimadb.storage.block;

import io.arimadb.storage.CorruptDataException;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.ByteWriter;
import java.util.zip.CRC32C;

/** The CRC-32C that ends the header and each page of a block. */
final class Checksums {
    static final int BYTES = Integer.BYTES;

    private Checksums() {}

    /** Appends the checksum of the bytes of {@code output} from {@code offset}. */
    static void append(ByteWriter output, int offset) {
        output.writeInt(compute(output.getBytes(), offset, output.size() - offset));
    }

    /** Verifies the first {@code length} bytes, which end with their checksum, and returns a reader of the payload. */
    static ByteReader verify(byte[] bytes, int length) {
        int payloadLength = length - BYTES;
        int expected = new ByteReader(bytes, payloadLength, BYTES).readInt();
        int actual = compute(bytes, 0, payloadLength);
        if (actual != expected) {
            throw new CorruptDataException("checksum is %08x, expected %08x".formatted(actual, expected));
        }
        return new ByteReader(bytes, 0, payloadLength);
    }

    static int compute(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }
}
