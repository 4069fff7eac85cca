package io.arimadb.coordinator.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.arimadb.rpc.proto.DerivedChunk;
import org.junit.jupiter.api.Test;

class ChunkDerivationTest {
    /** Release 0.6.0 hashed the whole message, and the workers keep the chunks that it named. */
    @Test
    void encodedPiecesGiveTheMessageAndItsDigest() throws InvalidProtocolBufferException {
        DerivedChunk.Builder identity = DerivedChunk.newBuilder();
        identity.getKeyCodecBuilder().setTimeStep(60);
        identity.getTimesBuilder().setLastKey(100);
        var _ = identity.getColumnsBuilder();
        identity.getRowOptionsBuilder().setLastTime(100);
        DerivedChunk.Builder chunk = identity.clone().setUsesCorners(true);
        chunk.addExtentsBuilder().setLastKey(7);
        chunk.getCopiesBuilder().setOwnerWorkerId(3).addMinVersions(2);
        ChunkDerivation.Builder builder = new ChunkDerivation.Builder();
        for (int ordinal = 0; ordinal < 1000; ordinal++) {
            builder.addPiece(identity.addPiecesBuilder().setOrdinal(ordinal).setFirstPosition(5L * ordinal));
        }

        ChunkDerivation derivation = builder.build(chunk.build());

        assertThat(DerivedChunk.parseFrom(derivation.encodedMessage()))
                .isEqualTo(chunk.addAllPieces(identity.getPiecesList()).build());
        assertThat(derivation.digest())
                .isEqualTo(ByteString.copyFrom(
                        Hashing.sha256()
                                .hashBytes(identity.build().toByteArray())
                                .asBytes(),
                        0,
                        16));
        assertThat(derivation.findOwnerId()).hasValue(3);
    }
}
