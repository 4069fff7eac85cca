package io.arimadb.model.summary;

import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.DerivingTask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.Optional;

/** Runs {@code task} on a {@link DifferencedSeries}, which has {@code mean} where {@code differences} has no value. */
public record DifferenceTask(SegmentDifferences differences, double mean, ChunkTask task) implements DerivingTask {
    /** The rows exist joined to their history, and three times as differences, whose unused mask bytes cover the undefined rows. */
    private static final int COPY_COUNT = 4;

    static SeriesRows fillDifferences(SegmentDifferences differences, double mean, SeriesRows rows) {
        double[] values = new double[rows.getRowCount()];
        double[] defined = differences.differencing().apply(rows.values().clone());
        System.arraycopy(defined, 0, values, values.length - defined.length, defined.length);
        differences.findUndefinedRows(rows.mask(), values.length).stream().forEach(row -> values[row] = mean);
        return SeriesRows.of(values);
    }

    @Override
    public int historyLength() {
        return task.historyLength() + differences.historyLength();
    }

    @Override
    public boolean isSummary() {
        return task.isSummary();
    }

    @Override
    public int countFixedPointSums() {
        return task.countFixedPointSums();
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        TaskSize size = task.estimateSize(chunkCount, rowCount);
        long bytesPerRow = findDirectSummary().isPresent()
                ? SegmentDifferences.WORKING_BYTES_PER_ROW
                : COPY_COUNT * SeriesRows.BYTES_PER_ROW;
        return new TaskSize(
                size.sumBytes(),
                size.outputBytes(),
                size.workingBytes() + bytesPerRow * ((long) rowCount + historyLength()));
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        return findDirectSummary()
                .map(summary -> summarizeSource(summary, chunk, input))
                .orElseGet(() -> DerivingTask.super.execute(chunk, input));
    }

    /** Returns {@code task} if it can read the source's chunk, without a derived copy. */
    private Optional<SummaryTask> findDirectSummary() {
        return task instanceof SummaryTask summary && summary.differencing().equals(Differencing.NONE)
                ? Optional.of(summary)
                : Optional.empty();
    }

    /** A chunk without undefined differences shares its cached first level with the source. */
    private TaskResult summarizeSource(SummaryTask summary, ChunkValues chunk, TaskInput input) {
        int[] rows = differences.listUndefinedRows(chunk, input.historyRows(), summary.historyLength());
        SummaryTask sourceTask =
                new SummaryTask(differences.differencing(), summary.lagCount(), summary.center(), summary.format());
        return sourceTask.summarizeChunk(
                chunk,
                input.historyRows().sliceTail(sourceTask.historyLength()).values(),
                new ReplacedRows(rows, mean));
    }

    @Override
    public SeriesRows deriveRows(ChunkValues chunk, TaskInput input) {
        return fillDifferences(differences, mean, input.readRowsWithHistory(chunk));
    }
}
