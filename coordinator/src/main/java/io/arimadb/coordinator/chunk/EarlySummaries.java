package io.arimadb.coordinator.chunk;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.FirstLevelSums;
import io.arimadb.model.summary.SummaryTask;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.TaskMessages;
import io.arimadb.rpc.proto.ChunkDescription;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.PassInput;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.ValueSlice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Has workers describe and summarize the chunks of {@link EarlyBuilds} while other ranges are still being sorted. The sums
 * are discarded. A worker caches them under all their inputs, so the search's own pass either finds the same bits there or
 * computes them. A call that fails is left to that pass. Thread-safe.
 */
final class EarlySummaries {
    private final List<Chunk> chunks;
    private final List<Differencing> differencings;
    private final BiFunction<Integer, ProcessChunksRequest.Builder, ListenableFuture<ProcessChunksResponse>> caller;
    private final Map<Chunk, Integer> indexesByChunk = new HashMap<>();

    /** The chunks with evenly spaced, finite values. The search would summarize a view of any other. */
    private final Map<Integer, RegularChunk> regularChunksByIndex = new HashMap<>();

    private final NavigableSet<Integer> pendingIndexes = new TreeSet<>();

    /** Empty until the first rows have been read, which determine the centers. */
    private List<SummaryTask> tasks = List.of();

    private boolean isClosed;

    private record RegularChunk(int workerId, long rowCount) {}

    /**
     * @param chunks those of a whole series, in key order
     * @param differencings those whose first level the search will need
     * @param caller starts a call on a worker
     */
    EarlySummaries(
            List<Chunk> chunks,
            List<Differencing> differencings,
            BiFunction<Integer, ProcessChunksRequest.Builder, ListenableFuture<ProcessChunksResponse>> caller) {
        this.chunks = chunks;
        this.differencings = differencings;
        this.caller = caller;
        chunks.forEach(chunk -> indexesByChunk.put(chunk, indexesByChunk.size()));
    }

    /** Starts describing the chunks that a worker has just built. */
    synchronized void addBuiltChunks(int workerId, List<Chunk> built) {
        if (isClosed || differencings.isEmpty()) {
            return;
        }
        ProcessChunksRequest.Builder request = ProcessChunksRequest.newBuilder();
        built.stream()
                .mapToInt(chunk -> requireNonNull(indexesByChunk.get(chunk)))
                .sorted()
                .forEach(index ->
                        request.addItems(createItem(index).setDescribe(true).setIndex(index)));
        startCall(workerId, request, response -> acceptDescriptions(workerId, response));
    }

    /** Starts no further calls. */
    synchronized void close() {
        isClosed = true;
    }

    private synchronized void acceptDescriptions(int workerId, ProcessChunksResponse response) {
        for (ChunkItemResult result : response.getResultsList()) {
            int index = result.getIndex();
            chunks.get(index)
                    .results
                    .addResult(createItem(index).setDescribe(true).build(), result);
            ChunkDescription rows = result.getDescription();
            if (rows.getMinimumStep() == rows.getMaximumStep()
                    && rows.getDuplicates().getCount()
                                    + rows.getNonFiniteValues().getCount()
                            == 0) {
                regularChunksByIndex.put(index, new RegularChunk(workerId, rows.getKeyCount()));
                pendingIndexes.add(index);
                if (index == 0) {
                    startReadingFirstRows(workerId, rows.getKeyCount());
                }
            }
        }
        startSummaries();
    }

    private void startReadingFirstRows(int workerId, long chunkRowCount) {
        int rowCount = differencings.stream()
                .mapToInt(FirstLevelSums::countCenterRows)
                .max()
                .orElseThrow();
        if (rowCount <= chunkRowCount) {
            ChunkItem.Builder item =
                    createItem(0).setRead(ValueSlice.newBuilder().setCount(rowCount));
            startCall(workerId, ProcessChunksRequest.newBuilder().addItems(item), this::acceptFirstRows);
        }
    }

    private synchronized void acceptFirstRows(ProcessChunksResponse response) {
        for (ChunkItemResult result : response.getResultsList()) {
            double[] firstRows =
                    ChunkMessages.toRows(List.of(result.getRows())).columns().getFirst();
            tasks = differencings.stream()
                    .map(differencing -> FirstLevelSums.createTask(differencing, firstRows))
                    .toList();
        }
        startSummaries();
    }

    /** Leaves out each chunk whose history is on another worker, which would cost a call. */
    private void startSummaries() {
        if (tasks.isEmpty()) {
            return;
        }
        int historyLength =
                tasks.stream().mapToInt(SummaryTask::historyLength).max().orElseThrow();
        Map<Integer, ProcessChunksRequest.Builder> requestsByWorker = new TreeMap<>();
        for (int index : List.copyOf(pendingIndexes)) {
            RegularChunk chunk = regularChunksByIndex.get(index);
            RegularChunk previous = regularChunksByIndex.get(index - 1);
            if (chunk == null || previous == null) {
                continue;
            }
            pendingIndexes.remove(index);
            if (previous.workerId == chunk.workerId && previous.rowCount >= historyLength) {
                ProcessChunksRequest.Builder request =
                        requestsByWorker.computeIfAbsent(chunk.workerId, _ -> ProcessChunksRequest.newBuilder());
                PassInput.Builder input = PassInput.newBuilder()
                        .setFirstRowIndex(historyLength)
                        .setHistoryChunk(createItem(index - 1).getView());
                request.addItems(createItem(index).setIndex(index).setPass(input))
                        .setMaxChunkRowCount(Math.max(request.getMaxChunkRowCount(), (int) chunk.rowCount));
            }
        }
        requestsByWorker.forEach((workerId, request) ->
                startCall(workerId, request.addAllTasks(Lists.transform(tasks, TaskMessages::toMessage)), _ -> {}));
    }

    private ChunkItem.Builder createItem(int index) {
        return ChunkReference.ofWholeChunk(chunks.get(index)).createItem();
    }

    private void startCall(
            int workerId, ProcessChunksRequest.Builder request, Consumer<ProcessChunksResponse> listener) {
        if (isClosed) {
            return;
        }
        ListenableFuture<ProcessChunksResponse> call = caller.apply(workerId, request);
        call.addListener(
                () -> {
                    if (call.state() == Future.State.SUCCESS) {
                        listener.accept(call.resultNow());
                    }
                },
                directExecutor());
    }
}
