package io.arimadb.worker.chunk;

import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.PartialSumMessage;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Executes a request whose chunks may exceed the worker's memory, one window of chunks after another. Returning to the
 * coordinator after each window would cost a round trip, a new assignment and a history that may have been evicted.
 */
final class WindowedRequest {
    /** No window follows this much output, which is held without a reservation while the next one is built. */
    private static final int MAX_HELD_BYTES = 1 << 20;

    private final Function<ProcessChunksRequest, Optional<ChunkProcessor>> processorFactory;
    private final MemoryBudget.Reservation reservation;
    private final long targetBytes;
    private @Nullable ProcessChunksRequest remainder;

    /**
     * @param processorFactory returns empty for a window whose history a peer did not supply
     * @param targetBytes see {@link ChunkProcessor#process}
     */
    WindowedRequest(
            Function<ProcessChunksRequest, Optional<ChunkProcessor>> processorFactory,
            MemoryBudget.Reservation reservation,
            long targetBytes) {
        this.processorFactory = processorFactory;
        this.reservation = reservation;
        this.targetBytes = targetBytes;
    }

    ProcessChunksResponse processWindows(ChunkLoader loader, ProcessChunksRequest request) {
        ProcessChunksResponse.Builder response = ProcessChunksResponse.newBuilder();
        long byteCount = 0;
        remainder = request;
        while (remainder != null && byteCount < MAX_HELD_BYTES) {
            ProcessChunksRequest current = remainder;
            remainder = null;
            // A build waits for the budget, so it must hold none of it.
            reservation.shrinkTo(0);
            ProcessChunksResponse part = loader.processWindow(current, window -> processWindow(window, current));
            byteCount += part.getSerializedSize();
            response.mergeFrom(part);
        }
        return response.build();
    }

    /** Runs while the chunks of {@code window}, a prefix of {@code request}, are pinned. */
    private ProcessChunksResponse processWindow(ProcessChunksRequest window, ProcessChunksRequest request) {
        Optional<ChunkProcessor> processor = processorFactory.apply(window);
        if (processor.isEmpty()) {
            return ProcessChunksResponse.newBuilder()
                    .addAllFailedSumIds(window.getPartialSumsList().stream()
                            .map(PartialSumMessage::getId)
                            .toList())
                    .build();
        }
        ProcessChunksResponse response = processor.get().process(reservation, targetBytes);
        int itemCount = window.getItemsCount();
        long doneCount = response.getResultsCount()
                + response.getNodesList().stream()
                        .mapToLong(node -> node.getChunkCount())
                        .sum();
        if (itemCount < request.getItemsCount() && doneCount == itemCount) {
            Optional<ChunkItem> next = processor.get().prepareNextItem(request.getItems(itemCount));
            remainder = next.map(item -> request.toBuilder()
                            .clearItems()
                            .addItems(item)
                            .addAllItems(request.getItemsList().subList(itemCount + 1, request.getItemsCount()))
                            .build())
                    .orElse(null);
        }
        return response;
    }
}
