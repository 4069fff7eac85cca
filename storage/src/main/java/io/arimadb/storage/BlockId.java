package io.arimadb.storage;

import java.util.Comparator;
import java.util.HexFormat;

/** The cluster-wide identity of a block. One id always stands for the same bytes. */
public record BlockId(long transactionId, int sequence) implements Comparable<BlockId> {
    private static final Comparator<BlockId> ORDER =
            Comparator.comparingLong(BlockId::transactionId).thenComparingInt(BlockId::sequence);

    @Override
    public int compareTo(BlockId other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(transactionId) + '-' + HexFormat.of().toHexDigits(sequence);
    }
}
