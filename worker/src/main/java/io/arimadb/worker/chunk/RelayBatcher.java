package io.arimadb.worker.chunk;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.FetchRowsResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;

/**
 * Lets a relay fetch once for several readers of its row. One fetch of the same sources runs at a time, and the requests that
 * arrive meanwhile share the next, so an idle relay adds no delay. See journal/cold-sort.md. Thread-safe.
 */
final class RelayBatcher {
    private final RelayMemory memory;
    private final BiFunction<FetchRowsRequest, LongConsumer, FetchRowsResponse> fetcher;

    /** Has an entry while a fetch of that kind runs. */
    private final Map<Kind, List<Waiter>> waitersByKind = new HashMap<>();

    /** All of a request but its ranges. Readers list the sources in different orders. */
    private record Kind(FetchRowsRequest template, Set<BlockSource> sources) {}

    private record Waiter(
            FetchRowsRequest request,
            RelayMemory.Allocation allocation,
            CompletableFuture<FetchRowsResponse> response) {}

    /**
     * {@code fetcher} returns the rows of a request's relayed sources, in memory that stays valid. It passes their size to
     * its second argument before it stores them.
     */
    RelayBatcher(RelayMemory memory, BiFunction<FetchRowsRequest, LongConsumer, FetchRowsResponse> fetcher) {
        this.memory = memory;
        this.fetcher = fetcher;
    }

    /**
     * A failed fetch fails all its requests with a retryable error, and their readers then call the sources directly.
     *
     * @param allocation receives the bytes of the response
     */
    CompletableFuture<FetchRowsResponse> startFetch(FetchRowsRequest request, RelayMemory.Allocation allocation) {
        Kind kind = new Kind(
                request.toBuilder().clearRanges().clearRelayedSources().build(),
                Set.copyOf(request.getRelayedSourcesList()));
        Waiter waiter = new Waiter(request, allocation, new CompletableFuture<>());
        synchronized (this) {
            List<Waiter> waiters = waitersByKind.get(kind);
            if (waiters == null) {
                waitersByKind.put(kind, new ArrayList<>());
                Thread.startVirtualThread(() -> runFetches(kind, List.of(waiter)));
            } else {
                waiters.add(waiter);
            }
        }
        return waiter.response;
    }

    private void runFetches(Kind kind, List<Waiter> firstBatch) {
        for (List<Waiter> batch = firstBatch; !batch.isEmpty(); batch = takeBatch(kind)) {
            FetchRowsRequest.Builder combined =
                    batch.getFirst().request.toBuilder().clearRanges();
            batch.forEach(waiter -> combined.addAllRanges(waiter.request.getRangesList()));
            try (RelayMemory.Allocation allocation = memory.openAllocation()) {
                List<ByteString> rows = fetchRows(combined.build(), allocation).getEncodedRowsList();
                for (Waiter waiter : batch) {
                    int rangeCount = waiter.request.getRangesCount();
                    List<ByteString> ownRows = rows.subList(0, rangeCount);
                    allocation.moveBytes(
                            waiter.allocation,
                            ownRows.stream().mapToLong(ByteString::size).sum());
                    waiter.response.complete(FetchRowsResponse.newBuilder()
                            .addAllEncodedRows(ownRows)
                            .build());
                    rows = rows.subList(rangeCount, rows.size());
                }
            } catch (RuntimeException e) {
                // The combined response may have been too large.
                ArimadbException failure =
                        new ArimadbException(ErrorCode.UNAVAILABLE, "a relay cannot fetch rows: " + e.getMessage(), e);
                batch.forEach(waiter -> waiter.response.completeExceptionally(failure));
            }
        }
    }

    /** Cancels the fetch once {@code allocation} refuses rows, which the fetcher would request again from other replicas. */
    private FetchRowsResponse fetchRows(FetchRowsRequest request, RelayMemory.Allocation allocation) {
        CompletableFuture<FetchRowsResponse> refusal = new CompletableFuture<>();
        try (TaskGroup<FetchRowsResponse> tasks = new TaskGroup<>()) {
            tasks.start(() -> Blocking.await(refusal));
            tasks.start(() -> fetcher.apply(request, byteCount -> {
                try {
                    allocation.addBytes(byteCount);
                } catch (ArimadbException e) {
                    refusal.completeExceptionally(e);
                    throw e;
                }
            }));
            return Blocking.await(tasks.takeFinished());
        }
    }

    private synchronized List<Waiter> takeBatch(Kind kind) {
        List<Waiter> batch = requireNonNull(waitersByKind.remove(kind));
        batch.removeIf(waiter -> waiter.response.isCancelled());
        if (!batch.isEmpty()) {
            waitersByKind.put(kind, new ArrayList<>());
        }
        return batch;
    }
}
