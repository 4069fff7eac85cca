package io.arimadb.coordinator.simulation;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.MergeNode;
import io.arimadb.rpc.chunk.MergeTree;
import io.arimadb.rpc.chunk.TaskMessages;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkInventory;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.DropChunksRequest;
import io.arimadb.rpc.proto.LoadedChunk;
import io.arimadb.rpc.proto.MergeNodeMessage;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.RelayRequest;
import io.arimadb.rpc.proto.RelayResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/** One worker's chunks, as chunks.proto specifies them. All rows of a chunk have the same value. */
final class SimulatedChunkService {
    static final int CHUNK_ROW_COUNT = 1 << 16;

    final SimulatedPartialSums partialSums;

    private final SimulatedCluster cluster;
    private final SimulatedExchange exchange;
    /** The most chunks that the worker's memory holds between requests. */
    int chunkCapacity = Integer.MAX_VALUE;
    /** Other series fill the memory beyond this many chunks. A pass may evict them, and a spare chunk may not. */
    int spareCapacity = Integer.MAX_VALUE;

    long builtChunkCount;
    final List<Long> droppedTableIds = new ArrayList<>();

    /** In order of eviction. */
    private final SequencedMap<ChunkId, StoredChunk> chunksById = new LinkedHashMap<>();

    private ProcessChunksResponse previousPassResponse;
    private Set<ChunkItem> omittedItems = Set.of();

    private record StoredChunk(double value, boolean isSpare) {}

    SimulatedChunkService(SimulatedCluster cluster, SimulatedExchange exchange) {
        this.exchange = exchange;
        this.cluster = cluster;
        partialSums = new SimulatedPartialSums(cluster);
    }

    /** The simulation's task. Its first sum counts chunks, and its second rounds differently in each order. The last
     * output is the state that is handed on: the number of chunks of its group so far. */
    static TaskResult computeResult(
            double parameter, double value, double previousValue, double[] input, double state) {
        return new TaskResult(
                new double[] {1, parameter * value},
                List.of(new double[] {parameter, value, previousValue, input.length, state + 1}));
    }

    void evictChunks() {
        chunksById.clear();
        partialSums.evictSums();
    }

    BuildChunksResponse buildSpareChunks(BuildChunksRequest request) {
        if (request.getChunksCount() > Math.min(spareCapacity, chunkCapacity) - chunksById.size()) {
            throw new ArimadbException(ErrorCode.INSUFFICIENT_RESOURCES, "no memory for spare chunks");
        }
        BuildChunksResponse.Builder response = BuildChunksResponse.newBuilder();
        for (PlannedChunk chunk : request.getChunksList()) {
            LoadedChunk loaded = loadChunk(request, chunk);
            response.addFetchedByteCounts(loaded.getFetchedByteCount()).addLoadedChunks(loaded);
        }
        return response.build();
    }

    /** Returns the chunks that {@code request} would build. */
    List<PlannedChunk> listAbsentChunks(BuildChunksRequest request) {
        return request.getChunksList().stream()
                .filter(chunk -> !chunksById.containsKey(chunk.getId()))
                .limit(chunkCapacity)
                .toList();
    }

    /** A pass is sometimes answered by a duplicate of the previous pass's reply. */
    ProcessChunksResponse processChunks(ProcessChunksRequest request) {
        return processChunks(request, request.getItemsCount());
    }

    /** Runs only the {@code itemCount} items in the middle, as after a preemption. */
    ProcessChunksResponse processChunks(ProcessChunksRequest request, int itemCount) {
        int firstPosition = (request.getItemsCount() - itemCount) / 2;
        omittedItems = new HashSet<>(request.getItemsList());
        request.getItemsList().subList(firstPosition, firstPosition + itemCount).forEach(omittedItems::remove);
        ProcessChunksResponse response = computeResponse(request);
        omittedItems = Set.of();
        if (request.getTasksCount() == 0) {
            return response;
        }
        ProcessChunksResponse duplicate = previousPassResponse;
        previousPassResponse = response;
        if (duplicate == null || !cluster.drawDuplication()) {
            return response;
        }
        return cluster.plantedFault == PlantedFault.STALE_REPLY_ACCEPTED
                ? duplicate.toBuilder().setPassId(request.getPassId()).build()
                : duplicate;
    }

    List<RelayResponse> relayRequests(RelayRequest relayed) {
        RelayResponse.Builder batch = RelayResponse.newBuilder();
        MergeTree tree = new MergeTree();
        boolean hasDuplicates = cluster.drawDuplication();
        relayed.getRequestsMap().forEach((workerId, partial) -> {
            SimulatedWorker member = cluster.getWorker(workerId);
            if (member.isRunning()) {
                ProcessChunksResponse response = member.chunks.computeResponse(
                        partial.toBuilder().addAllTasks(relayed.getTasksList()).build());
                response.getNodesList().forEach(node -> addNode(tree, node, hasDuplicates));
                batch.putResponses(workerId, response.toBuilder().clearNodes().build());
            }
        });
        tree.getNodes().forEach(node -> batch.addNodes(node.toMessage()));
        return hasDuplicates ? List.of(batch.build(), batch.build()) : List.of(batch.build());
    }

    ChunkInventory listChunks() {
        ChunkInventory.Builder inventory = ChunkInventory.newBuilder();
        chunksById.forEach((id, chunk) -> {
            var _ = chunk.isSpare ? inventory.addSpareChunks(id) : inventory.addBuiltChunks(id);
        });
        return inventory.build();
    }

    Acknowledgement dropChunks(DropChunksRequest request) {
        request.getIdsList().forEach(chunksById::remove);
        droppedTableIds.addAll(request.getDroppedTableIdsList());
        return Acknowledgement.getDefaultInstance();
    }

    private void addNode(MergeTree tree, MergeNodeMessage message, boolean isDuplicated) {
        MergeNode node = MergeNode.fromMessage(message);
        if (isDuplicated && cluster.plantedFault == PlantedFault.RELAY_COUNTS_TWICE) {
            node.results().forEach(result -> Arrays.setAll(result.sums(), i -> 2 * result.sums()[i]));
        }
        tree.addNode(node);
        if (isDuplicated) {
            tree.addNode(node);
        }
    }

    private LoadedChunk loadChunk(BuildChunksRequest request, PlannedChunk chunk) {
        LoadedChunk.Builder loaded = LoadedChunk.newBuilder().setId(chunk.getId());
        if (!chunksById.containsKey(chunk.getId())) {
            chunksById.putFirst(
                    chunk.getId(),
                    new StoredChunk(exchange.fetchChunk(request, chunk).sumValues(), true));
            builtChunkCount++;
            loaded.setFetchedByteCount(1);
        }
        return loaded.build();
    }

    /** Builds and processes as many items as memory holds. */
    private ProcessChunksResponse computeResponse(ProcessChunksRequest request) {
        List<PlannedChunk> planned = request.getBuild().getChunksList();
        cluster.loop.check(
                planned.stream().distinct().count() == planned.size(),
                "progress",
                "a build request lists a chunk twice");
        List<ChunkItem> window = request.getItemsList().stream()
                .limit(planned.isEmpty() ? Integer.MAX_VALUE : chunkCapacity)
                .toList();
        List<ChunkId> ids = window.stream().map(item -> item.getView().getId()).toList();
        ProcessChunksResponse.Builder response =
                ProcessChunksResponse.newBuilder().setPassId(request.getPassId());
        Set<ChunkId> idSet = Set.copyOf(ids);
        planned.stream()
                .filter(chunk -> idSet.contains(chunk.getId()))
                .forEach(chunk -> response.addLoadedChunks(loadChunk(request.getBuild(), chunk)));
        cluster.recordSituation(Situation.CHUNKS_EXCEED_MEMORY, window.size() < request.getItemsCount());
        cluster.recordSituation(
                Situation.SPARE_CHUNK_USED,
                planned.isEmpty()
                        && ids.stream().map(chunksById::get).anyMatch(chunk -> chunk != null && chunk.isSpare));
        ids.stream()
                .filter(chunksById::containsKey)
                .forEach(id -> chunksById.putLast(id, new StoredChunk(chunksById.get(id).value, false)));
        processItems(request.toBuilder().clearItems().addAllItems(window).build(), response);
        while (chunksById.size() > chunkCapacity) {
            chunksById.pollFirstEntry();
        }
        return response.build();
    }

    private void processItems(ProcessChunksRequest request, ProcessChunksResponse.Builder response) {
        MergeTree tree = new MergeTree();
        Map<Integer, MergeNode> nodesByIndex = new HashMap<>();
        Consumer<MergeNode> nodeSink = request.getPartialSumsCount() == 0
                ? tree::addNode
                : node -> nodesByIndex.put(node.firstChunkIndex(), node);
        StoredChunk previous = null;
        Map<Integer, double[]> outputsByIndex = new HashMap<>();
        for (ChunkItem item : request.getItemsList()) {
            StoredChunk chunk = chunksById.get(item.getView().getId());
            if (chunk == null) {
                response.addMissingIndexes(item.getIndex());
            } else if (item.hasRead()) {
                double[] values = new double[item.getRead().getCount()];
                Arrays.fill(values, chunk.value);
                response.addResultsBuilder()
                        .setIndex(item.getIndex())
                        .setRows(ChunkMessages.toMessage(SeriesRows.of(values)));
            } else if (omittedItems.contains(item)) {
                cluster.recordSituation(Situation.PASS_PREEMPTED, true);
            } else if (item.getPass().hasHistoryChunk()) {
                Optional.ofNullable(
                                chunksById.get(item.getPass().getHistoryChunk().getId()))
                        .flatMap(predecessor -> runTask(request, item, chunk.value, predecessor.value, outputsByIndex))
                        .ifPresent(nodeSink);
            } else if (item.getPass().getHistoryCount() > 0) {
                double[] history =
                        ChunkMessages.toRows(item.getPass().getHistoryList()).values();
                runTask(request, item, chunk.value, history[history.length - 1], outputsByIndex)
                        .ifPresent(nodeSink);
            } else if (item.getIndex() == 0 || previous != null) {
                runTask(request, item, chunk.value, previous == null ? 0 : previous.value, outputsByIndex)
                        .ifPresent(nodeSink);
            }
            previous = chunk;
            if (!tree.getNodes().isEmpty() && cluster.drawDuplication()) {
                break; // As when the reply has reached ChunkLimits.TARGET_MESSAGE_BYTES.
            }
        }
        partialSums.storeSums(request, nodesByIndex, response);
        tree.getNodes().forEach(node -> response.addNodes(node.toMessage()));
    }

    /** Returns nothing if the chunk takes the state of one in this request that did not run. */
    private static Optional<MergeNode> runTask(
            ProcessChunksRequest request,
            ChunkItem item,
            double value,
            double previousValue,
            Map<Integer, double[]> outputsByIndex) {
        if (!(TaskMessages.toTask(request.getTasks(0)) instanceof RecurrenceTask task)) {
            return Optional.of(createNode(item, SimulatedPartialSums.computeResult(value, previousValue)));
        }
        double[] input = ChunkMessages.decodeArrays(item.getPass().getChunkInputsList(), 1)
                .getFirst();
        double state = 0;
        if (task.groups().isChained(item.getIndex())) {
            double[] handed = item.getPass().getHistoryCount() > 0 ? input : outputsByIndex.get(item.getIndex() - 1);
            if (handed == null) {
                return Optional.empty();
            }
            state = handed[handed.length - 1];
        }
        TaskResult result = computeResult(
                task.recurrence().getParameters().coefficients().get(0), value, previousValue, input, state);
        outputsByIndex.put(item.getIndex(), result.chunkOutputs().getFirst());
        return Optional.of(createNode(item, result));
    }

    private static MergeNode createNode(ChunkItem item, TaskResult result) {
        return new MergeNode(
                item.getIndex(),
                1,
                MergeNode.computeDigest(item.getView(), item.getPass().getFirstRowIndex()),
                CHUNK_ROW_COUNT,
                List.of(result));
    }
}
