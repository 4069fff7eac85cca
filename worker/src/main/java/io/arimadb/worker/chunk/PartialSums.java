package io.arimadb.worker.chunk;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.ByteString;
import io.arimadb.common.Blocking;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.series.FixedPoint;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.SumReduction;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.PartialSumMessage;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.ReduceSumsRequest;
import io.arimadb.rpc.proto.ReduceSumsResponse;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The fixed-point sums of a few chunks each that this worker keeps, by their ids. Any may be evicted. Thread-safe. */
record PartialSums(BudgetedCache cache) {
    /** Each child's sums and the total exist as an array, as a message and in the transport's buffers. */
    private static final int COPY_COUNT = 3 * (SumReduction.MAX_CHILD_COUNT + 1);

    /** Names a sum in the cache. Only {@code id} is compared, since it is a hash of the chunks' ids. */
    record Key(ByteString id, List<ChunkId> chunkIds) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key && key.id.equals(id);
        }

        @Override
        public int hashCode() {
            return id.hashCode();
        }
    }

    /** Adds up the chunks of one partial sum, and stores the total once it is complete. Thread-safe. */
    final class Accumulator {
        private final Key key;
        private final Consumer<ByteString> completionListener;
        private int remainingCount;
        private double @Nullable [] total;

        Accumulator(PartialSumMessage sum, List<ChunkId> chunkIds, Consumer<ByteString> completionListener) {
            this.completionListener = completionListener;
            key = new Key(sum.getId(), chunkIds);
            remainingCount = sum.getItemCount();
        }

        /** Takes ownership of one chunk's {@code sums}. */
        synchronized void addSums(double[] sums) {
            if (total != null) {
                FixedPoint.addInPlace(sums, total);
            }
            total = sums;
            if (--remainingCount == 0) {
                total = null;
                cache.getValue(key, (long) sums.length * Double.BYTES, () -> sums);
                completionListener.accept(key.id);
            }
        }
    }

    Optional<double[]> findSums(ByteString id) {
        return cache.findValue(new Key(id, List.of())).map(double[].class::cast);
    }

    /** Returns the response to a request for partial sums that are all stored already. */
    Optional<ProcessChunksResponse> findResponse(ProcessChunksRequest request) {
        List<ByteString> ids = Lists.transform(request.getPartialSumsList(), PartialSumMessage::getId);
        return !ids.isEmpty() && ids.stream().allMatch(id -> findSums(id).isPresent())
                ? Optional.of(ProcessChunksResponse.newBuilder()
                        .addAllStoredSumIds(ids)
                        .setIsCached(true)
                        .build())
                : Optional.empty();
    }

    ReduceSumsResponse reduceSums(ChunkClient peers, ReduceSumsRequest request, MemoryBudget.Reservation reservation) {
        reservation.resize((long) COPY_COUNT * request.getValueCount() * Double.BYTES, SumReduction.LEVEL_TIMEOUT);
        List<ReduceSumsResponse> childResponses =
                Blocking.awaitOrCancel(Futures.allAsList(SumReduction.listChildRequests(request).stream()
                        .map(child -> SumReduction.startReduction(peers, child))
                        .toList()));
        return SumReduction.addSums(request, this::findSums, childResponses);
    }
}
