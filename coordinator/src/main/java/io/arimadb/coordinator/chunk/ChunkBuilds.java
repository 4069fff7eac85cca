package io.arimadb.coordinator.chunk;

import com.google.protobuf.ByteString;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeySet;
import io.micrometer.core.instrument.Metrics;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The requests that build chunks from blocks. */
final class ChunkBuilds {
    private ChunkBuilds() {}

    /** {@code chunks} are of one table, so either all or none are derived. */
    static KeySet getKeys(Collection<Chunk> chunks) {
        List<ChunkDerivation> derivations = chunks.stream()
                .flatMap(chunk -> Stream.ofNullable(chunk.derivation))
                .toList();
        return derivations.isEmpty()
                ? new KeyRangeSet(chunks.stream().map(chunk -> chunk.interval).toList())
                : ChunkDerivation.getKeys(derivations);
    }

    /** {@code chunks} may have repeats, since a job can have several items on one chunk. */
    static BuildChunksRequest createRequest(BlockSources sources, String queueKey, int workerId, List<Chunk> chunks) {
        BlockSources.Selection selection = sources.selectForReader(workerId, getKeys(chunks));
        BuildChunksRequest.Builder request = BuildChunksRequest.newBuilder()
                .setQueueKey(queueKey)
                .setWorkerId(workerId)
                .addAllSources(selection.sources())
                .setTombstones(selection.tombstones());
        chunks.stream()
                .distinct()
                .sorted(Comparator.comparingLong(chunk -> chunk.interval.firstKey()))
                .forEach(chunk -> request.addChunksBuilder()
                        .setId(chunk.id)
                        .setStoredRowCount(chunk.storedRowCount)
                        .setDerivation(
                                chunk.derivation instanceof ChunkDerivation derivation
                                        ? derivation.encodedMessage()
                                        : ByteString.EMPTY));
        return request.build();
    }

    static void countFetchedBytes(long byteCount) {
        Metrics.counter("arimadb.redistribution.bytes").increment((double) byteCount);
    }
}
