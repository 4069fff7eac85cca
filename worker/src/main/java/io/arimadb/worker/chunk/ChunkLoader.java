package io.arimadb.worker.chunk;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.LoadedChunk;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Brings chunks into memory. Concurrent requests share the build of a chunk. Thread-safe. */
final class ChunkLoader {
    private final ChunkStore store;
    private final Function<BuildChunksRequest, BuildChunksResponse> builder;
    private final Map<ChunkId, CompletableFuture<?>> runningBuilds = new ConcurrentHashMap<>();

    ChunkLoader(ChunkStore store, Function<BuildChunksRequest, BuildChunksResponse> builder) {
        this.store = store;
        this.builder = builder;
    }

    /** Applies {@code processor} to the prefix of the request's items that fits in memory, once its chunks are there. */
    ProcessChunksResponse processWindow(
            ProcessChunksRequest request, Function<ProcessChunksRequest, ProcessChunksResponse> processor) {
        List<PlannedChunk> planned = request.getBuild().getChunksList();
        Map<ChunkId, Long> sizes =
                planned.stream().collect(Collectors.toMap(PlannedChunk::getId, ChunkLoader::estimateBytes));
        try (ChunkStore.Window window = store.openWindow(
                Lists.transform(request.getItemsList(), ChunkItem::getView), id -> sizes.getOrDefault(id, 0L))) {
            List<ChunkItem> items = request.getItemsList().subList(0, window.getLength());
            Set<ChunkId> requiredIds = items.stream()
                    .map(ChunkItem::getView)
                    .filter(view -> sizes.containsKey(view.getId()))
                    .filter(view -> !view.hasSelection() || !store.isInMemory(view))
                    .map(view -> view.getId())
                    .collect(Collectors.toSet());
            List<LoadedChunk> loaded = loadChunks(
                    request.getBuild(),
                    planned.stream()
                            .filter(chunk -> requiredIds.contains(chunk.getId()))
                            .toList());
            return processor
                    .apply(request.toBuilder()
                            .clearBuild()
                            .clearItems()
                            .addAllItems(items)
                            .build())
                    .toBuilder()
                    .addAllLoadedChunks(loaded)
                    .build();
        }
    }

    /** Builds chunks ahead of their use, or throws {@code INSUFFICIENT_RESOURCES} if they would evict others. */
    BuildChunksResponse buildSpareChunks(BuildChunksRequest request) {
        long byteCount = request.getChunksList().stream()
                .filter(chunk -> !store.containsChunk(chunk.getId()))
                .mapToLong(ChunkLoader::estimateBytes)
                .sum();
        if (!store.hasRoomForSpares(byteCount)) {
            throw new ArimadbException(
                    ErrorCode.INSUFFICIENT_RESOURCES,
                    "spare chunks need %s bytes, and %s of %s are in use"
                            .formatted(byteCount, store.getUsedBytes(), store.getBudgetBytes()));
        }
        List<LoadedChunk> loaded = loadChunks(request, request.getChunksList());
        return BuildChunksResponse.newBuilder()
                .addAllFetchedByteCounts(Lists.transform(loaded, LoadedChunk::getFetchedByteCount))
                .addAllLoadedChunks(loaded)
                .build();
    }

    /** Builds those of {@code chunks} that are absent. It takes over a build that another request fails to finish. */
    private List<LoadedChunk> loadChunks(BuildChunksRequest request, List<PlannedChunk> chunks) {
        Map<ChunkId, Long> fetchedByteCounts = new HashMap<>();
        for (List<PlannedChunk> remaining = chunks; !remaining.isEmpty(); ) {
            CompletableFuture<?> ownBuild = new CompletableFuture<>();
            Map<PlannedChunk, CompletableFuture<?>> otherBuilds = new LinkedHashMap<>();
            List<PlannedChunk> claimed = new ArrayList<>();
            try {
                for (PlannedChunk chunk : remaining) {
                    if (!store.containsChunk(chunk.getId())) {
                        CompletableFuture<?> otherBuild = runningBuilds.putIfAbsent(chunk.getId(), ownBuild);
                        if (otherBuild != null) {
                            otherBuilds.put(chunk, otherBuild);
                        } else if (store.containsChunk(chunk.getId())) {
                            // Another build has ended since the first check, and reports the chunk as its own.
                            runningBuilds.remove(chunk.getId());
                        } else {
                            claimed.add(chunk);
                        }
                    }
                }
                if (!claimed.isEmpty()) {
                    BuildChunksResponse response = builder.apply(request.toBuilder()
                            .clearChunks()
                            .addAllChunks(claimed)
                            .build());
                    for (int i = 0; i < claimed.size(); i++) {
                        fetchedByteCounts.put(claimed.get(i).getId(), response.getFetchedByteCounts(i));
                    }
                }
            } finally {
                claimed.forEach(chunk -> runningBuilds.remove(chunk.getId()));
                ownBuild.complete(null);
            }
            otherBuilds.values().forEach(Blocking::await);
            remaining = List.copyOf(otherBuilds.keySet());
        }
        List<LoadedChunk> loaded = new ArrayList<>();
        for (PlannedChunk chunk : chunks) {
            LoadedChunk.Builder message = LoadedChunk.newBuilder().setId(chunk.getId());
            Optional.ofNullable(fetchedByteCounts.get(chunk.getId())).ifPresent(message::setFetchedByteCount);
            loaded.add(message.build());
        }
        return loaded;
    }

    private static long estimateBytes(PlannedChunk chunk) {
        return (long) Double.BYTES * chunk.getStoredRowCount() * RegressionChunks.countColumns(chunk.getId());
    }
}
