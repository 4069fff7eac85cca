package io.arimadb.coordinator.table;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.arimadb.common.Blocking;
import io.arimadb.storage.RowBatch;
import java.nio.ByteBuffer;

/** The sum of the 128-bit hashes of some rows, which does not depend on their order or their blocks. */
record RowDigest(long low, long high) {
    /** Reads {@code cursor} to its end. */
    static RowDigest computeDigest(RowCursor cursor) {
        long low = 0;
        long high = 0;
        for (RowBatch rows = cursor.readBatch(); rows != null; rows = cursor.readBatch()) {
            Blocking.checkInterrupted();
            for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
                ByteBuffer hash = hashRow(rows, rowIndex);
                low += hash.getLong();
                high += hash.getLong();
            }
        }
        return new RowDigest(low, high);
    }

    static ByteBuffer hashRow(RowBatch rows, int rowIndex) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (int columnIndex = 0; columnIndex < rows.getColumnCount(); columnIndex++) {
            Object value = rows.getValue(columnIndex, rowIndex);
            hasher.putBoolean(value == null);
            switch (value) {
                case null -> {}
                case Long number -> hasher.putLong(number);
                case Double number -> hasher.putLong(Double.doubleToLongBits(number));
                default -> hasher.putInt(value.toString().length()).putUnencodedChars(value.toString());
            }
        }
        return ByteBuffer.wrap(hasher.hash().asBytes());
    }
}
