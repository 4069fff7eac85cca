package io.arimadb.coordinator.chunk;

import com.google.common.collect.RangeMap;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.arimadb.rpc.proto.DerivedChunk;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.TimeRange;
import java.util.Optional;

/**
 * How a chunk derives from some series of a table that is keyed by series. Its interval is one of times or of positions, not of storage keys.
 *
 * @param digest with the interval and the table's version, it determines the chunk's rows
 */
public record ChunkDerivation(DerivedChunk message, ByteString digest) {
    private static final int BYTES_PER_PIECE = 64;

    public static ChunkDerivation of(DerivedChunk message) {
        // A commit can change the extents without changing the chunk's rows.
        byte[] identity = message.toBuilder()
                .clearExtents()
                .clearCopies()
                .clearUsesCorners()
                .build()
                .toByteArray();
        return new ChunkDerivation(
                message,
                ByteString.copyFrom(Hashing.sha256().hashBytes(identity).asBytes(), 0, 16));
    }

    /** Returns the worker that probably has a copy of the chunk's series. */
    Optional<Integer> findOwnerId() {
        return message.hasCopies() ? Optional.of(message.getCopies().getOwnerWorkerId()) : Optional.empty();
    }

    TimeRange getTimes() {
        return SeriesRanges.getTimes(message);
    }

    boolean readsAny(RangeMap<Integer, ?> ordinals) {
        return message.getPiecesList().stream().anyMatch(piece -> ordinals.get(piece.getOrdinal()) != null);
    }

    long estimateBytes() {
        return (long) BYTES_PER_PIECE * message.getPiecesCount();
    }
}
