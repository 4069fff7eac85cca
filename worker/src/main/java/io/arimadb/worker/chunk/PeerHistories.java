package io.arimadb.worker.chunk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.rpc.proto.PeerRead;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.RowsMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the long histories of a pass from the workers that hold them, which spares the coordinator's link. */
final class PeerHistories {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerHistories.class);

    /** The coordinator can route around a paused or busy peer, so the request soon returns to it. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

    /** A read waits for its peer's current task, so a worker with many runs overlaps them. */
    private static final int MAX_CONCURRENT_READ_COUNT = 32;

    /** The rows of {@code view} that end at {@code endIndex}. The longest read of them serves all history lengths. */
    record CacheKey(ChunkView view, int endIndex) {
        static CacheKey of(ChunkItem item) {
            return new CacheKey(
                    item.getView(),
                    item.getRead().getFirstIndex() + item.getRead().getCount());
        }
    }

    private record CachedRows(RowsMessage rows, int rowCount) {}

    private PeerHistories() {}

    /** Returns {@code request} with its histories, or nothing if a peer did not supply one. */
    static Optional<ProcessChunksRequest> addHistories(
            ChunkClient peers, BudgetedCache cache, ProcessChunksRequest request) {
        if (request.getItemsList().stream().allMatch(item -> item.getPass().getHistoryReadsCount() == 0)) {
            return Optional.of(request);
        }
        Map<ChunkItem, RowsMessage> rowsByItem = new HashMap<>();
        SetMultimap<Integer, ChunkItem> uncachedByWorker = LinkedHashMultimap.create();
        for (ChunkItem item : request.getItemsList()) {
            for (PeerRead read : item.getPass().getHistoryReadsList()) {
                findRows(cache, read.getItem())
                        .ifPresentOrElse(
                                rows -> rowsByItem.put(read.getItem(), rows),
                                () -> uncachedByWorker.put(read.getWorkerId(), read.getItem()));
            }
        }
        Map<ChunkItem, RowsMessage> fetched = new HashMap<>();
        TaskGroup.mapConcurrently(
                        List.copyOf(uncachedByWorker.keySet()),
                        MAX_CONCURRENT_READ_COUNT,
                        workerId -> readRows(
                                peers, request.getQueueKey(), workerId, List.copyOf(uncachedByWorker.get(workerId))))
                .forEach(fetched::putAll);
        // Every evaluation reads its history again. A summary's result is cached instead.
        if (request.getPartialSumsCount() == 0) {
            fetched.forEach((item, rows) -> cache.replaceValue(
                    CacheKey.of(item),
                    rows.getSerializedSize(),
                    new CachedRows(rows, item.getRead().getCount())));
        }
        if (!fetched.keySet().containsAll(uncachedByWorker.values())) {
            return Optional.empty();
        }
        rowsByItem.putAll(fetched);
        ProcessChunksRequest.Builder completed = request.toBuilder();
        for (ChunkItem.Builder item : completed.getItemsBuilderList()) {
            for (PeerRead read : item.getPass().getHistoryReadsList()) {
                item.getPassBuilder().addHistory(requireNonNull(rowsByItem.get(read.getItem())));
            }
        }
        return Optional.of(completed.build());
    }

    private static Optional<RowsMessage> findRows(BudgetedCache cache, ChunkItem item) {
        int rowCount = item.getRead().getCount();
        return cache.findValue(CacheKey.of(item))
                .map(CachedRows.class::cast)
                .filter(cached -> cached.rowCount >= rowCount)
                .map(cached ->
                        ChunkMessages.sliceTail(List.of(cached.rows), rowCount).getFirst());
    }

    /** Returns the rows that the peer supplies. A history can span hundreds of short chunks, so they share a call. */
    private static Map<ChunkItem, RowsMessage> readRows(
            ChunkClient peers, String queueKey, int workerId, List<ChunkItem> items) {
        Map<ChunkItem, RowsMessage> rowsByItem = new HashMap<>();
        try {
            while (rowsByItem.size() < items.size()) {
                ProcessChunksRequest.Builder request =
                        ProcessChunksRequest.newBuilder().setQueueKey(queueKey);
                IntStream.range(0, items.size())
                        .filter(index -> !rowsByItem.containsKey(items.get(index)))
                        .forEach(index ->
                                request.addItems(items.get(index).toBuilder().setIndex(index)));
                ProcessChunksResponse response = peers.call(
                        workerId, stub -> stub.withDeadlineAfter(READ_TIMEOUT).processChunks(request.build()));
                response.getResultsList()
                        .forEach(result -> rowsByItem.put(items.get(result.getIndex()), result.getRows()));
                // Otherwise, only a full response leaves items out.
                if (response.getMissingIndexesCount() > 0 || response.getResultsCount() == 0) {
                    break;
                }
            }
        } catch (ArimadbException e) {
            LOGGER.debug("Reading a history from worker {} failed: {}", workerId, e.getMessage());
        }
        return rowsByItem;
    }
}
