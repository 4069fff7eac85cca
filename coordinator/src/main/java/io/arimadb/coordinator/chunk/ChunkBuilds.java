package io.arimadb.coordinator.chunk;

import com.google.protobuf.ByteString;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The requests that build chunks from blocks. */
final class ChunkBuilds {
    private ChunkBuilds() {}

    static KeyRangeSet getKeys(Collection<Chunk> chunks) {
        List<KeyRange> keys = new ArrayList<>(ChunkDerivation.listKeys(chunks.stream()
                .flatMap(chunk -> Stream.ofNullable(chunk.derivation))
                .toList()));
        chunks.stream().filter(chunk -> !chunk.isDerived()).forEach(chunk -> keys.add(chunk.interval));
        return new KeyRangeSet(keys);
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
                                        ? derivation.message().toByteString()
                                        : ByteString.EMPTY));
        return request.build();
    }

    static void countFetchedBytes(long byteCount) {
        Metrics.counter("arimadb.redistribution.bytes").increment((double) byteCount);
    }
}
