package io.arimadb.model.series;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Another series' values in its <em>reference chunks</em>: one chunk for a short series, and otherwise those of a cluster with the
 * default chunk size. The rounding errors of a task, and so the minimum that a long path reaches, are then the same for any chunks of
 * the source. Tasks run on the calling thread, which reads one chunk at a time.
 */
public final class ReferenceSeries implements ChunkedSeries {
    /** A chunk's values are read, decoded and interleaved. */
    private static final int COPY_COUNT = 3;

    private final ChunkedSeries source;
    private final LocalSeries chunks;
    private final ImmutableIntArray rowCounts;
    private final int maxChunkRowCount;

    /** The reference chunks of a time range also depend on the rows outside it, which the source's cache ignores. */
    private record CacheKey(StatisticKey key, ImmutableIntArray rowCounts) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return key.estimateBytes() + (long) rowCounts.length() * Integer.BYTES;
        }
    }

    private ReferenceSeries(ChunkedSeries source, int[] rowCounts) {
        this.source = source;
        chunks = new LocalSeries(source::readRows, rowCounts, source.getFilledRowCount(), false);
        this.rowCounts = ImmutableIntArray.copyOf(rowCounts);
        maxChunkRowCount = Arrays.stream(rowCounts).max().orElse(0);
    }

    /** Returns {@code source} itself if it has the reference chunks. */
    public static ChunkedSeries of(ChunkedSeries source) {
        if (source.getRowCount() == 0) {
            return source;
        }
        int[] rowCounts = isShort(source) ? new int[] {(int) source.getRowCount()} : source.listDefaultChunkRowCounts();
        return Arrays.equals(
                        rowCounts,
                        IntStream.range(0, source.getChunkCount())
                                .map(source::getChunkRowCount)
                                .toArray())
                ? source
                : new ReferenceSeries(source, rowCounts);
    }

    /** Returns whether {@code series} has one reference chunk, wherever its times lie. */
    public static boolean isShort(ChunkedSeries series) {
        return series.getRowCount() <= ChunkBoundaries.DEFAULT_CHUNK_ROWS;
    }

    @Override
    public long getRowCount() {
        return chunks.getRowCount();
    }

    @Override
    public int getChunkCount() {
        return chunks.getChunkCount();
    }

    @Override
    public int getChunkRowCount(int chunkIndex) {
        return chunks.getChunkRowCount(chunkIndex);
    }

    @Override
    public TaskResult runTask(ChunkTask task, List<double[]> chunkInputs) {
        TaskSize size = task.estimateSize(getChunkCount(), maxChunkRowCount);
        int treeDepth = Integer.SIZE - Integer.numberOfLeadingZeros(getChunkCount());
        long byteCount = size.workingBytes()
                + size.outputBytes()
                + (treeDepth + task.groups().length()) * size.sumBytes()
                + (long) COPY_COUNT * Double.BYTES * maxChunkRowCount;
        return callWithMemory("a pass on the coordinator", byteCount, () -> chunks.runTask(task, chunkInputs));
    }

    @Override
    public SeriesRows readRows(long firstRowIndex, int count) {
        return source.readRows(firstRowIndex, count);
    }

    @Override
    public long getFilledRowCount() {
        return source.getFilledRowCount();
    }

    @Override
    public <T> T memoize(StatisticKey key, Class<T> type, Supplier<T> computation) {
        return source.memoize(key.dependsOnChunks() ? new CacheKey(key, rowCounts) : key, type, computation);
    }

    @Override
    public <T> T callWithMemory(String purpose, long byteCount, Supplier<T> action) {
        return source.callWithMemory(purpose, byteCount, action);
    }
}
