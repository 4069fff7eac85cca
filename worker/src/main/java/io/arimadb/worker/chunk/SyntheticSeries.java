package io.arimadb.worker.chunk;

import com.google.common.collect.Lists;
import io.arimadb.common.Memo;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.MergeNode;
import io.arimadb.rpc.chunk.MergeTree;
import io.arimadb.rpc.chunk.TaskMessages;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.rpc.proto.PassInput;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.ValueSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** The series of {@link GapWarmUp}. It repeats a few views of this worker, and sends the requests that a driver would. One thread fits it. */
final class SyntheticSeries implements ChunkedSeries {
    /** The warm-up pauses only between requests. This many chunks take about 20 ms once their code is compiled. */
    private static final int CHUNKS_PER_REQUEST = 8;

    private final List<Part> parts;
    private final int rowCount;
    private final Function<ProcessChunksRequest, ProcessChunksResponse> processor;
    private final Map<Boolean, ChunkTask> lastEvaluationsByIsPreparation = new HashMap<>();
    private final Map<StatisticKey, Memo<Object>> statistics = new ConcurrentHashMap<>();

    /** One chunk. {@code view} can change between requests, but its rows cannot. */
    record Part(Supplier<ChunkView> view, int rowCount, int filledRowCount) {}

    SyntheticSeries(List<Part> parts, Function<ProcessChunksRequest, ProcessChunksResponse> processor) {
        this.parts = parts;
        this.processor = processor;
        rowCount = parts.stream().mapToInt(Part::rowCount).sum();
    }

    @Override
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public long getFilledRowCount() {
        return parts.stream().mapToLong(Part::filledRowCount).sum();
    }

    @Override
    public int getChunkCount() {
        return parts.size();
    }

    @Override
    public int getChunkRowCount(int chunkIndex) {
        return parts.get(chunkIndex).rowCount;
    }

    /** Makes these chunks the reference chunks, so that the estimator runs every task on them. */
    @Override
    public int[] listDefaultChunkRowCounts() {
        return parts.stream().mapToInt(Part::rowCount).toArray();
    }

    @Override
    public boolean allowsHelperThreads() {
        return false;
    }

    @Override
    public TaskResult runTask(ChunkTask task, List<double[]> chunkInputs) {
        List<ChunkTask> tasks = new ArrayList<>(List.of(task));
        if (task.isEvaluation() && chunkInputs.isEmpty() && task.groups().length() == 1) {
            // The orders of a real search share their passes, so the previous evaluation is repeated.
            Optional.ofNullable(lastEvaluationsByIsPreparation.put(task.isPreparation(), task))
                    .ifPresent(tasks::add);
        }
        int historyLength =
                tasks.stream().mapToInt(ChunkTask::historyLength).max().orElseThrow();
        IntSummaryStatistics rowCounts =
                Arrays.stream(listDefaultChunkRowCounts()).summaryStatistics();
        boolean isDivisible = task.groups().length() == 1 && historyLength <= rowCounts.getMin();
        MergeTree tree = new MergeTree();
        for (List<ChunkItem> items :
                Lists.partition(createPassItems(chunkInputs), isDivisible ? CHUNKS_PER_REQUEST : parts.size())) {
            ProcessChunksRequest.Builder request = ProcessChunksRequest.newBuilder()
                    .addAllTasks(Lists.transform(tasks, TaskMessages::toMessage))
                    .setMaxChunkRowCount(rowCounts.getMax())
                    .setIsPreemptible(task.isEvaluation() && isDivisible)
                    .addAllItems(items);
            int firstIndex = items.getFirst().getIndex();
            if (firstIndex > 0) {
                request.getItemsBuilder(0)
                        .getPassBuilder()
                        .setHistoryChunk(parts.get(firstIndex - 1).view.get());
            }
            processor.apply(request.build()).getNodesList().forEach(node -> tree.addNode(MergeNode.fromMessage(node)));
        }
        return tree.getRoot(parts.size()).results().getFirst();
    }

    @Override
    public SeriesRows readRows(long firstRowIndex, int count) {
        List<SeriesRows> slices = new ArrayList<>();
        for (int index = 0, firstRow = 0; index < parts.size(); firstRow += getChunkRowCount(index++)) {
            int start = Math.clamp(firstRowIndex - firstRow, 0, getChunkRowCount(index));
            int end = Math.clamp(firstRowIndex + count - firstRow, 0, getChunkRowCount(index));
            if (start < end) {
                ProcessChunksRequest request = ProcessChunksRequest.newBuilder()
                        .addItems(createItem(index)
                                .setRead(ValueSlice.newBuilder()
                                        .setFirstIndex(start)
                                        .setCount(end - start)))
                        .build();
                slices.add(ChunkMessages.toRows(
                        Lists.transform(processor.apply(request).getResultsList(), ChunkItemResult::getRows)));
            }
        }
        return SeriesRows.concat(slices);
    }

    @Override
    public <T> T memoize(StatisticKey key, Class<T> type, Supplier<T> computation) {
        return type.cast(statistics.computeIfAbsent(key, _ -> new Memo<>()).get(computation::get));
    }

    private List<ChunkItem> createPassItems(List<double[]> chunkInputs) {
        List<ChunkItem> items = new ArrayList<>();
        for (int index = 0, firstRow = 0; index < parts.size(); firstRow += getChunkRowCount(index++)) {
            PassInput.Builder pass = PassInput.newBuilder().setFirstRowIndex(firstRow);
            if (!chunkInputs.isEmpty()) {
                pass.addAllChunkInputs(ChunkMessages.encodeArrays(List.of(chunkInputs.get(index))));
            }
            items.add(createItem(index).setPass(pass).build());
        }
        return items;
    }

    private ChunkItem.Builder createItem(int index) {
        return ChunkItem.newBuilder()
                .setIndex(index)
                .setView(parts.get(index).view.get());
    }
}
