package io.arimadb.coordinator.chunk;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.FirstLevelSums;
import io.arimadb.model.summary.SummaryTask;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.TaskMessages;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.rpc.proto.PassInput;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.RowsMessage;
import io.arimadb.rpc.proto.ValueSlice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Has workers describe and summarize the chunks of {@link EarlyBuilds} while other ranges are still being sorted. The sums
 * are discarded. A worker caches them under all their inputs, so the search's own pass either finds the same bits there or
 * computes them. A call that fails is left to that pass. Thread-safe.
 */
final class EarlySummaries {
    private final List<Chunk> chunks;
    private final List<Differencing> differencings;
    private final ViewPredictor views;
    private final BiFunction<Integer, ProcessChunksRequest.Builder, ListenableFuture<ProcessChunksResponse>> caller;
    private final Map<Chunk, Integer> indexesByChunk = new HashMap<>();

    private final Map<Integer, DescribedChunk> descriptionsByIndex = new HashMap<>();

    /** The chunks with evenly spaced, finite values, and those with gaps whose view is predicted. */
    private final Map<Integer, Part> partsByIndex = new HashMap<>();

    private final NavigableSet<Integer> pendingIndexes = new TreeSet<>();

    /** Empty until the first rows have been read, which determine the centers. */
    private List<SummaryTask> tasks = List.of();

    private boolean isClosed;

    private record DescribedChunk(int workerId, ReadingStatistics rows) {}

    /** The row count of {@code view} is from {@code readingCount} to {@code maxRowCount}. */
    private record Part(int workerId, ChunkView view, long readingCount, long maxRowCount) {}

    /**
     * @param chunks those of a whole series, in key order
     * @param differencings those whose first level the search will need
     * @param caller starts a call on a worker
     */
    EarlySummaries(
            List<Chunk> chunks,
            List<Differencing> differencings,
            ViewPredictor views,
            BiFunction<Integer, ProcessChunksRequest.Builder, ListenableFuture<ProcessChunksResponse>> caller) {
        this.chunks = chunks;
        this.differencings = differencings;
        this.views = views;
        this.caller = caller;
        chunks.forEach(chunk -> indexesByChunk.put(chunk, indexesByChunk.size()));
    }

    /** Starts describing the chunks that a worker has just built. The future ends once their summaries have started. */
    @CanIgnoreReturnValue
    synchronized ListenableFuture<?> addBuiltChunks(int workerId, List<Chunk> built) {
        if (differencings.isEmpty()) {
            return Futures.immediateVoidFuture();
        }
        ProcessChunksRequest.Builder request = ProcessChunksRequest.newBuilder();
        built.stream()
                .mapToInt(chunk -> requireNonNull(indexesByChunk.get(chunk)))
                .sorted()
                .forEach(index ->
                        request.addItems(createItem(index).setDescribe(true).setIndex(index)));
        return startCall(workerId, request, response -> acceptDescriptions(workerId, response));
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
            ReadingStatistics rows = ChunkMessages.toStatistics(result.getDescription());
            if (rows.keyCount() > 0
                    && rows.duplicates().count() + rows.nonFiniteValues().count() == 0) {
                descriptionsByIndex.put(index, new DescribedChunk(workerId, rows));
                IntStream.rangeClosed(index - 1, index + 1).forEach(this::addPartIfKnown);
                if (index == 0) {
                    startReadingFirstRows(workerId, rows.keyCount());
                }
            }
        }
        startSummaries();
    }

    /** The view of a chunk with gaps depends on both of its neighbors. */
    private void addPartIfKnown(int index) {
        DescribedChunk chunk = descriptionsByIndex.get(index);
        if (chunk == null || partsByIndex.containsKey(index)) {
            return;
        }
        ReadingStatistics previous = findRows(index - 1);
        ReadingStatistics next = findRows(index + 1);
        if (chunk.rows.minimumStep() == chunk.rows.maximumStep()) {
            addPart(index, chunk, ChunkReference.ofWholeChunk(chunks.get(index)), chunk.rows.keyCount());
        } else if ((previous != null || index == 0) && (next != null || index == chunks.size() - 1)) {
            views.predictView(chunks.get(index), previous, chunk.rows, next)
                    .ifPresent(view -> addPart(index, chunk, view.reference(), view.maxRowCount()));
        }
    }

    private void addPart(int index, DescribedChunk chunk, ChunkReference reference, long maxRowCount) {
        partsByIndex.put(index, new Part(chunk.workerId, reference.view(), chunk.rows.keyCount(), maxRowCount));
        pendingIndexes.add(index);
    }

    private @Nullable ReadingStatistics findRows(int index) {
        return descriptionsByIndex.get(index) instanceof DescribedChunk chunk ? chunk.rows : null;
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

    private void startSummaries() {
        if (tasks.isEmpty()) {
            return;
        }
        int historyLength =
                tasks.stream().mapToInt(SummaryTask::historyLength).max().orElseThrow();
        Map<Integer, ProcessChunksRequest.Builder> requestsByWorker = new TreeMap<>();
        for (int index : List.copyOf(pendingIndexes)) {
            Part chunk = partsByIndex.get(index);
            Part previous = partsByIndex.get(index - 1);
            if (chunk == null || previous == null) {
                continue;
            }
            pendingIndexes.remove(index);
            if (previous.readingCount < historyLength) {
                continue;
            }
            if (previous.workerId == chunk.workerId) {
                addPassItem(
                        requestsByWorker.computeIfAbsent(chunk.workerId, _ -> createPassRequest()),
                        index,
                        PassInput.newBuilder().setFirstRowIndex(historyLength).setHistoryChunk(previous.view));
            } else if (!previous.view.hasSelection()) {
                startReadingHistory(index, previous, historyLength);
            }
        }
        requestsByWorker.forEach((workerId, request) -> startCall(workerId, request, _ -> {}));
    }

    /** Reads the rows that the search's own passes send with the chunk at {@code index}, and keeps them for those. */
    private void startReadingHistory(int index, Part previous, int historyLength) {
        int rowCount = ReadResults.roundHistoryLength(historyLength);
        if (rowCount <= previous.readingCount) {
            ChunkItem item = createItem(index - 1)
                    .setRead(ValueSlice.newBuilder()
                            .setFirstIndex((int) previous.readingCount - rowCount)
                            .setCount(rowCount))
                    .build();
            startCall(
                    previous.workerId,
                    ProcessChunksRequest.newBuilder().addItems(item),
                    response -> response.getResultsList().forEach(result -> {
                        chunks.get(index - 1).results.addResult(item, result);
                        startSummaryWithHistory(index, result.getRows(), historyLength);
                    }));
        }
    }

    private synchronized void startSummaryWithHistory(int index, RowsMessage rows, int historyLength) {
        ProcessChunksRequest.Builder request = createPassRequest();
        addPassItem(
                request,
                index,
                PassInput.newBuilder()
                        .setFirstRowIndex(historyLength)
                        .addAllHistory(ChunkMessages.sliceTail(List.of(rows), historyLength)));
        startCall(requireNonNull(partsByIndex.get(index)).workerId, request, _ -> {});
    }

    private ProcessChunksRequest.Builder createPassRequest() {
        return ProcessChunksRequest.newBuilder().addAllTasks(Lists.transform(tasks, TaskMessages::toMessage));
    }

    private void addPassItem(ProcessChunksRequest.Builder request, int index, PassInput.Builder input) {
        Part part = requireNonNull(partsByIndex.get(index));
        request.addItems(ChunkItem.newBuilder()
                        .setView(part.view)
                        .setIndex(index)
                        .setPass(input))
                .setMaxChunkRowCount(Math.max(request.getMaxChunkRowCount(), (int) part.maxRowCount));
    }

    private ChunkItem.Builder createItem(int index) {
        return ChunkReference.ofWholeChunk(chunks.get(index)).createItem();
    }

    /** The future ends after {@code listener}, or when the call fails. */
    @CanIgnoreReturnValue
    private ListenableFuture<?> startCall(
            int workerId, ProcessChunksRequest.Builder request, Consumer<ProcessChunksResponse> listener) {
        if (isClosed) {
            return Futures.immediateVoidFuture();
        }
        return Futures.transform(
                caller.apply(workerId, request),
                response -> {
                    listener.accept(response);
                    return response;
                },
                directExecutor());
    }
}
