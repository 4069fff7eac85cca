package io.arimadb.testing.history;

import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A chunked series whose merge mishandles the sums of its first chunk. Its row and chunk counts stay correct. */
final class FaultySeries implements ChunkedSeries {
    enum MergeFault {
        NONE,
        CHUNK_COUNTED_TWICE,
        CHUNK_DROPPED,
        RESULT_OF_OLDER_PASS
    }

    private final ChunkedSeries series;
    private final ChunkValues firstChunk;
    private final MergeFault fault;
    private final Map<List<Object>, double[]> firstSumsByTaskShape = new HashMap<>();

    FaultySeries(SeriesRows rows, int chunkCount, MergeFault fault) {
        this.series = LocalSeries.of(rows, chunkCount);
        this.firstChunk = ChunkValues.copyOf(rows.slice(0, series.getChunkRowCount(0)));
        this.fault = fault;
    }

    @Override
    public TaskResult runTask(ChunkTask task, List<double[]> chunkInputs) {
        TaskResult result = series.runTask(task, chunkInputs);
        TaskInput input =
                new TaskInput(task, 0, new double[0], chunkInputs.isEmpty() ? new double[0] : chunkInputs.getFirst());
        double[] chunkSums =
                ChunkOperations.execute(firstChunk, List.of(input)).getFirst().sums();
        double[] olderSums =
                firstSumsByTaskShape.computeIfAbsent(List.of(task.getClass(), chunkSums.length), _ -> chunkSums);
        double[] sums = new double[chunkSums.length];
        Arrays.setAll(
                sums,
                i -> result.sums()[i]
                        + switch (fault) {
                            case NONE -> 0;
                            case CHUNK_COUNTED_TWICE -> chunkSums[i];
                            case CHUNK_DROPPED -> -chunkSums[i];
                            case RESULT_OF_OLDER_PASS -> olderSums[i] - chunkSums[i];
                        });
        return new TaskResult(sums, result.chunkOutputs());
    }

    @Override
    public long getRowCount() {
        return series.getRowCount();
    }

    @Override
    public int getChunkCount() {
        return series.getChunkCount();
    }

    @Override
    public int getChunkRowCount(int chunkIndex) {
        return series.getChunkRowCount(chunkIndex);
    }

    @Override
    public SeriesRows readRows(long firstRowIndex, int count) {
        return series.readRows(firstRowIndex, count);
    }

    @Override
    public long getFilledRowCount() {
        return series.getFilledRowCount();
    }

    @Override
    public <T> T memoize(StatisticKey key, Class<T> type, Supplier<T> computation) {
        return series.memoize(key, type, computation);
    }
}
