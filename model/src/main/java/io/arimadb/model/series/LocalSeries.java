package io.arimadb.model.series;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import io.arimadb.common.Blocking;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A series whose chunks are in this process. Tasks run on the common fork-join pool. */
public final class LocalSeries implements ChunkedSeries {
    private final List<ChunkValues> chunks;
    private final long[] firstRowIndexes;
    private final Map<Object, Supplier<?>> memoized = new ConcurrentHashMap<>();

    public LocalSeries(List<ChunkValues> chunks) {
        this.chunks = List.copyOf(chunks);
        firstRowIndexes = new long[chunks.size() + 1];
        for (int i = 0; i < chunks.size(); i++) {
            checkArgument(chunks.get(i).getRowCount() > 0, "chunk %s is empty", i);
            firstRowIndexes[i + 1] = firstRowIndexes[i] + chunks.get(i).getRowCount();
        }
    }

    /** Copies {@code values} into {@code chunkCount} chunks whose row counts differ by at most one. */
    public static LocalSeries of(double[] values, int chunkCount) {
        List<ChunkValues> chunks = new ArrayList<>();
        for (long i = 0; i < chunkCount; i++) {
            double[] rows = Arrays.copyOfRange(
                    values, (int) (i * values.length / chunkCount), (int) ((i + 1) * values.length / chunkCount));
            chunks.add(ChunkValues.copyOf(rows));
        }
        return new LocalSeries(chunks);
    }

    @Override
    public long getRowCount() {
        return firstRowIndexes[chunks.size()];
    }

    @Override
    public int getChunkCount() {
        return chunks.size();
    }

    @Override
    public int getChunkRowCount(int chunkIndex) {
        return chunks.get(chunkIndex).getRowCount();
    }

    @Override
    public TaskResult runTask(ChunkTask task, List<double[]> chunkInputs) {
        Blocking.checkInterrupted();
        return mergeResults(IntStream.range(0, chunks.size())
                .parallel()
                .mapToObj(i -> runOnChunk(task, i, chunkInputs.isEmpty() ? new double[0] : chunkInputs.get(i)))
                .toList());
    }

    @Override
    public double[] readValues(long firstRowIndex, int count) {
        Objects.checkFromIndexSize(firstRowIndex, count, getRowCount());
        double[] values = new double[count];
        int searchResult = Arrays.binarySearch(firstRowIndexes, firstRowIndex);
        int chunkIndex = searchResult >= 0 ? searchResult : -searchResult - 2;
        for (int copiedCount = 0; copiedCount < count; chunkIndex++) {
            int firstIndex = (int) (firstRowIndex + copiedCount - firstRowIndexes[chunkIndex]);
            int length = Math.min(count - copiedCount, getChunkRowCount(chunkIndex) - firstIndex);
            System.arraycopy(chunks.get(chunkIndex).readValues(firstIndex, length), 0, values, copiedCount, length);
            copiedCount += length;
        }
        return values;
    }

    @Override
    public <T> T memoize(Object key, Class<T> type, Supplier<T> computation) {
        return type.cast(memoized.computeIfAbsent(key, _ -> Suppliers.memoize(computation::get))
                .get());
    }

    private TaskResult runOnChunk(ChunkTask task, int chunkIndex, double[] chunkInput) {
        long firstRowIndex = firstRowIndexes[chunkIndex];
        int historyLength = (int) Math.min(task.historyLength(), firstRowIndex);
        double[] history = readValues(firstRowIndex - historyLength, historyLength);
        TaskInput input = new TaskInput(task, firstRowIndex, history, chunkInput);
        return ChunkOperations.execute(chunks.get(chunkIndex), List.of(input)).getFirst();
    }

    private static TaskResult mergeResults(List<TaskResult> results) {
        if (results.size() == 1) {
            return results.getFirst();
        }
        int middle = results.size() / 2;
        return mergeResults(results.subList(0, middle)).merge(mergeResults(results.subList(middle, results.size())));
    }
}
