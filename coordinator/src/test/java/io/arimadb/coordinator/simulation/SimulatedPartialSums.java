package io.arimadb.coordinator.simulation;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import io.arimadb.model.series.FixedPoint;
import io.arimadb.model.series.Reduction;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.SummaryTask;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.MergeNode;
import io.arimadb.rpc.chunk.SumReduction;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.PartialSumMessage;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.ReduceSumsRequest;
import io.arimadb.rpc.proto.ReduceSumsResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One worker's stored partial sums, and its part in their reduction. */
final class SimulatedPartialSums {
    /** Has two sums, and one row of history. */
    static final SummaryTask TASK = new SummaryTask(Differencing.NONE, 2, 0, new FixedPoint(0));

    private final SimulatedCluster cluster;
    private final Map<ByteString, double[]> sumsById = new HashMap<>();

    SimulatedPartialSums(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Its first sum counts chunks, in units of {@link Double#MIN_VALUE}, and its second identifies the rows. */
    static TaskResult computeResult(double value, double previousValue) {
        long hash = Hashing.murmur3_128()
                .newHasher()
                .putDouble(value)
                .putDouble(previousValue)
                .hash()
                .asLong();
        return new TaskResult(
                new double[] {Double.MIN_VALUE, Double.longBitsToDouble(hash >>> 2)},
                List.of(new double[0]),
                Reduction.FIXED_POINT_SUM);
    }

    void evictSums() {
        sumsById.clear();
    }

    /** Stores the sums for which {@code nodesByIndex} has all chunks. Sometimes one fails, or is evicted at once. */
    void storeSums(
            ProcessChunksRequest request,
            Map<Integer, MergeNode> nodesByIndex,
            ProcessChunksResponse.Builder response) {
        int position = 0;
        for (PartialSumMessage sum : request.getPartialSumsList()) {
            List<Integer> indexes = request.getItemsList().stream()
                    .skip(position)
                    .limit(sum.getItemCount())
                    .map(ChunkItem::getIndex)
                    .toList();
            boolean exceedsMemory = position == 0 && indexes.size() < sum.getItemCount();
            position += sum.getItemCount();
            if (exceedsMemory || cluster.drawDuplication()) {
                response.addFailedSumIds(sum.getId());
            } else if (indexes.size() == sum.getItemCount()
                    && nodesByIndex.keySet().containsAll(indexes)) {
                double[] total = new double[TASK.lagCount()];
                indexes.forEach(index -> FixedPoint.addInPlace(
                        total, nodesByIndex.get(index).results().getFirst().sums()));
                if (!cluster.drawDuplication()) {
                    sumsById.put(sum.getId(), total);
                }
                response.addStoredSumIds(sum.getId());
            }
        }
    }

    ListenableFuture<ReduceSumsResponse> startReduction(ReduceSumsRequest request) {
        ChunkClient peers = new ChunkClient(cluster.directory);
        return Futures.transform(
                Futures.allAsList(SumReduction.listChildRequests(request).stream()
                        .map(child -> SumReduction.startReduction(peers, child))
                        .toList()),
                childResponses -> SumReduction.addSums(request, this::findSums, childResponses),
                cluster.loop);
    }

    private Optional<double[]> findSums(ByteString id) {
        return cluster.plantedFault == PlantedFault.EVICTED_SUM_COUNTS_AS_ZERO
                ? Optional.of(sumsById.getOrDefault(id, new double[TASK.lagCount()]))
                : Optional.ofNullable(sumsById.get(id));
    }
}
