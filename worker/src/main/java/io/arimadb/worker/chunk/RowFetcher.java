package io.arimadb.worker.chunk;

import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.FetchRowsResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fetches key ranges from other workers' blocks, directly or through relays, and hedges on other replicas. */
final class RowFetcher {
    private static final int MAX_CONCURRENT_FETCHES = 8;

    private final ChunkClient peers;
    private final @Nullable BulkRows bulk;
    private final SourceSelector selector = new SourceSelector(Ticker.systemTicker());

    RowFetcher(ChunkClient peers, @Nullable BulkRows bulk) {
        this.bulk = bulk;
        this.peers = peers;
    }

    /** See {@link SourceSelector#takeLatencyReport}. */
    Map<Integer, Float> takeLatencyReport() {
        return selector.takeLatencyReport();
    }

    /** Returns the rows of all {@code sources} for the queue key, column and ranges of {@code template}. */
    FetchRowsResponse fetchRows(FetchRowsRequest template, List<BlockSource> sources, BufferLease lease) {
        return combineResponses(template, fetchResponses(template, sources, lease));
    }

    private static FetchRowsResponse combineResponses(FetchRowsRequest template, List<FetchRowsResponse> responses) {
        FetchRowsResponse.Builder combined = FetchRowsResponse.newBuilder();
        for (int i = 0; i < template.getRangesCount(); i++) {
            int rangeIndex = i;
            combined.addEncodedRows(
                    ByteString.copyFrom(Lists.transform(responses, response -> response.getEncodedRows(rangeIndex))));
        }
        return combined.build();
    }

    /** As {@link #fetchRows}, with one response for each worker that is called. */
    List<FetchRowsResponse> fetchResponses(FetchRowsRequest template, List<BlockSource> sources, BufferLease lease) {
        List<Supplier<FetchRowsResponse>> fetches = new ArrayList<>();
        Multimaps.index(
                        sources.stream().filter(BlockSource::hasRelayWorkerId).iterator(),
                        BlockSource::getRelayWorkerId)
                .asMap()
                .forEach((relayId, relayed) ->
                        fetches.add(() -> fetchThroughRelay(template, relayId, List.copyOf(relayed), lease)));
        // A relay combines the requests of its row, so they should all arrive at once. There are few relays.
        int maxConcurrentCount = fetches.size() + MAX_CONCURRENT_FETCHES;
        selector.groupSources(sources.stream()
                        .filter(source -> !source.hasRelayWorkerId())
                        .toList())
                .asMap()
                .forEach((workerId, grouped) ->
                        fetches.add(() -> fetchGroup(template, workerId, List.copyOf(grouped), lease)));
        return TaskGroup.mapConcurrently(fetches, maxConcurrentCount, Supplier::get);
    }

    /** Fetches {@code sources} in one call on {@code workerId}, and hedges by fetching each from its other replicas. */
    private FetchRowsResponse fetchGroup(
            FetchRowsRequest template, int workerId, List<BlockSource> sources, BufferLease lease) {
        if (sources.size() == 1) {
            return fetchSource(
                    template,
                    sources.getFirst(),
                    selector.orderSources(sources.getFirst().getWorkerIdsList()),
                    lease);
        }
        FetchRowsRequest.Builder request = template.toBuilder();
        sources.forEach(source -> request.addAllBlocks(source.getBlocksList()));
        List<Supplier<FetchRowsResponse>> routes = List.of(
                () -> fetchFromWorker(workerId, request.build(), lease),
                () -> combineResponses(
                        template,
                        TaskGroup.mapConcurrently(
                                sources,
                                source -> fetchSource(
                                        template,
                                        source,
                                        ImmutableList.sortedCopyOf(
                                                Comparator.comparing(id -> id == workerId), source.getWorkerIdsList()),
                                        lease))));
        return peers.getScheduler().callAnyTarget(routes, selector.getHedgeDelay(), Supplier::get);
    }

    private FetchRowsResponse fetchSource(
            FetchRowsRequest template, BlockSource source, List<Integer> workerIds, BufferLease lease) {
        FetchRowsRequest request =
                template.toBuilder().addAllBlocks(source.getBlocksList()).build();
        return peers.getScheduler()
                .callAnyWorker(
                        workerIds, selector.getHedgeDelay(), workerId -> fetchFromWorker(workerId, request, lease));
    }

    private FetchRowsResponse fetchFromWorker(int workerId, FetchRowsRequest request, BufferLease lease) {
        long startNanos = System.nanoTime();
        try {
            FetchRowsResponse response = Optional.ofNullable(request.getIsBulk() ? bulk : null)
                    .flatMap(transport -> transport.tryFetchRows(workerId, request, lease))
                    .orElseGet(() -> peers.call(workerId, stub -> new RowsMarshaller(lease).fetchRows(stub, request)));
            selector.recordLatency(workerId, System.nanoTime() - startNanos);
            return response;
        } catch (ArimadbException e) {
            selector.recordLowerBound(workerId, System.nanoTime() - startNanos);
            throw e;
        }
    }

    private FetchRowsResponse fetchThroughRelay(
            FetchRowsRequest template, int relayId, List<BlockSource> relayed, BufferLease lease) {
        List<BlockSource> sources = Lists.transform(
                relayed, source -> source.toBuilder().clearRelayWorkerId().build());
        FetchRowsRequest request =
                template.toBuilder().addAllRelayedSources(sources).build();
        List<Supplier<FetchRowsResponse>> routes = List.of(
                () -> peers.call(relayId, stub -> new RowsMarshaller(lease).fetchRows(stub, request)),
                () -> fetchRows(template, sources, lease));
        // The relay gets the time to hedge by itself first.
        return peers.getScheduler()
                .callAnyTarget(routes, selector.getHedgeDelay().multipliedBy(3), Supplier::get);
    }
}
