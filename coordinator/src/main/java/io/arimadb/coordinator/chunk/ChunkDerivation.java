package io.arimadb.coordinator.chunk;

import com.google.common.collect.Lists;
import com.google.common.collect.RangeMap;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.DerivedChunk;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.SeriesKeys;
import io.arimadb.storage.TimeRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/**
 * How a chunk derives from some series of a table that is keyed by series. Its interval is one of times or of positions, not of storage keys.
 *
 * @param header the message without its elements for each series
 * @param ordinals those of the pieces
 * @param encodedMessage the whole {@link DerivedChunk}, which takes a third of the heap of its objects
 * @param digest with the interval and the table's version, it determines the chunk's rows
 */
public record ChunkDerivation(
        DerivedChunk header, ImmutableIntArray ordinals, ByteString encodedMessage, ByteString digest) {
    /** Encodes each piece when it is added. A parser merges concatenated messages. Not thread-safe. */
    public static final class Builder {
        private final ByteString.Output pieces = ByteString.newOutput();
        private final ImmutableIntArray.Builder ordinals = ImmutableIntArray.builder();

        public Builder addPiece(DerivedChunk.Piece.Builder piece) {
            try {
                pieces.write(DerivedChunk.newBuilder().addPieces(piece).build().toByteArray());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            ordinals.add(piece.getOrdinal());
            return this;
        }

        /** {@code chunk} has all fields but the pieces. */
        public ChunkDerivation build(DerivedChunk chunk) {
            ByteString encodedPieces = pieces.toByteString();
            DerivedChunk.Builder header = chunk.toBuilder();
            if (chunk.hasCopies()) {
                header.getCopiesBuilder().clearMinVersions().clearStoredRowCounts();
            }
            return new ChunkDerivation(
                    header.build(),
                    ordinals.build().trimmed(),
                    chunk.toByteString().concat(encodedPieces),
                    computeDigest(chunk, encodedPieces));
        }

        /** Hashes the fields that determine the rows, in the order of their numbers. A commit can change the extents without changing the rows. */
        private static ByteString computeDigest(DerivedChunk chunk, ByteString encodedPieces) {
            DerivedChunk identity = chunk.toBuilder()
                    .clearExtents()
                    .clearCopies()
                    .clearUsesCorners()
                    .build();
            Hasher hasher = Hashing.sha256().newHasher();
            hasher.putBytes(identity.toBuilder()
                    .clearColumns()
                    .clearRowOptions()
                    .build()
                    .toByteArray());
            encodedPieces.asReadOnlyByteBufferList().forEach(hasher::putBytes);
            hasher.putBytes(
                    identity.toBuilder().clearKeyCodec().clearTimes().build().toByteArray());
            return ByteString.copyFrom(hasher.hash().asBytes(), 0, 16);
        }
    }

    /** Returns the keys of all series of {@code derivations}, which are of one table, at all their times. */
    static SeriesKeys getKeys(List<ChunkDerivation> derivations) {
        ImmutableIntArray.Builder allOrdinals = ImmutableIntArray.builder();
        derivations.forEach(derivation -> allOrdinals.addAll(derivation.ordinals));
        return SeriesKeys.of(
                BlockMessages.fromMessage(derivations.getFirst().header.getKeyCodec()),
                allOrdinals.build().asList(),
                Lists.transform(derivations, ChunkDerivation::getTimes));
    }

    /** Returns the worker that probably has a copy of the chunk's series. */
    Optional<Integer> findOwnerId() {
        return header.hasCopies() ? Optional.of(header.getCopies().getOwnerWorkerId()) : Optional.empty();
    }

    TimeRange getTimes() {
        return SeriesRanges.getTimes(header);
    }

    boolean readsAny(RangeMap<Integer, ?> changedOrdinals) {
        return ordinals.stream().anyMatch(ordinal -> changedOrdinals.get(ordinal) != null);
    }

    public long estimateBytes() {
        return encodedMessage.size() + (long) Integer.BYTES * ordinals.length();
    }
}
