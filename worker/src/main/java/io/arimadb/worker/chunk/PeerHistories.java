package io.arimadb.worker.chunk;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.BudgetedCache;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.PeerRead;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.RowsMessage;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the long histories of a pass from the workers that hold them, which spares the coordinator's link. */
final class PeerHistories {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerHistories.class);

    /** The coordinator can route around a paused or busy peer, so the request soon returns to it. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

    private PeerHistories() {}

    /** Returns {@code request} with its histories, or nothing if a peer did not supply one. */
    static Optional<ProcessChunksRequest> addHistories(
            ChunkClient peers, BudgetedCache cache, ProcessChunksRequest request) {
        if (request.getItemsList().stream().allMatch(item -> item.getPass().getHistoryReadsCount() == 0)) {
            return Optional.of(request);
        }
        ProcessChunksRequest.Builder completed = request.toBuilder();
        for (ChunkItem.Builder item : completed.getItemsBuilderList()) {
            for (PeerRead read : item.getPass().getHistoryReadsList()) {
                Optional<RowsMessage> rows = cache.findValue(read.getItem())
                        .map(RowsMessage.class::cast)
                        .or(() -> readRows(peers, request.getQueueKey(), read));
                if (rows.isEmpty()) {
                    return Optional.empty();
                }
                // Every evaluation reads its history again. A summary's result is cached instead.
                if (request.getPartialSumsCount() == 0) {
                    cache.getValue(read.getItem(), rows.get().getSerializedSize(), rows::get);
                }
                item.getPassBuilder().addHistory(rows.get());
            }
        }
        return Optional.of(completed.build());
    }

    private static Optional<RowsMessage> readRows(ChunkClient peers, String queueKey, PeerRead read) {
        ProcessChunksRequest request = ProcessChunksRequest.newBuilder()
                .setQueueKey(queueKey)
                .addItems(read.getItem())
                .build();
        try {
            ProcessChunksResponse response = peers.call(
                    read.getWorkerId(),
                    stub -> stub.withDeadlineAfter(READ_TIMEOUT).processChunks(request));
            return response.getResultsList().stream().findFirst().map(ChunkItemResult::getRows);
        } catch (ArimadbException e) {
            LOGGER.debug("Reading a history from worker {} failed: {}", read.getWorkerId(), e.getMessage());
            return Optional.empty();
        }
    }
}
