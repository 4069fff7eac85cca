package io.arimadb.model.diagnostics;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.forecast.EstimateTask;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.forecast.GapResiduals;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.RowRange;
import io.arimadb.model.series.TaskResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Lists the smoothed missing readings of a series, or its anomalies, in pages of a bounded size. The first page runs on all chunks, and
 * has all estimates if they are few. Otherwise it cuts the rows into later pages, which are independent of each other.
 */
public final class ReadingEstimates {
    public static final int PAGE_LENGTH = 1 << 16;

    private final FittedModel model;
    private final TimeGrid grid;
    private final ChunkedSeries readings;
    private final ChunkedSeries modeledRows;
    private final GapResiduals filter;
    private final long missingCount;

    /**
     * @param series has the readings
     * @param modeledSeries the one that the ARIMA part of {@code model} describes, at the same times
     */
    public ReadingEstimates(
            FittedModel model, FitOptions.Method method, TimedSeries series, TimedSeries modeledSeries) {
        this.model = model;
        grid = series.getPlan().grid();
        missingCount = series.getPlan().statistics().missingCount();
        int period = Forecaster.getPeriod(model);
        readings = series.hasGaps() ? series.markGaps(period) : series.getValues();
        modeledRows = series.hasGaps() ? modeledSeries.markGaps(period) : modeledSeries.getValues();
        filter = GapResiduals.createTask(model, readings.getRowCount()).withMethod(method);
    }

    public EstimatePage computePage(EstimateQuery query) {
        if (readings.getRowCount() == 0 || (query.kind() == EstimateTask.Kind.FILL && missingCount == 0)) {
            return EstimatePage.createEmpty(List.of(), 0);
        }
        RowRange rows = query.page() == null ? findRows(query) : query.page();
        int chunkCount = (int) listChunkStarts().filter(rows::containsRow).count() + 1;
        TaskResult result = modeledRows.runTask(
                new EstimateTask(
                        query.kind(),
                        filter,
                        EstimateTask.computeQuantile(query.level()) * Math.sqrt(model.getResidualVariance()),
                        missingCount,
                        rows,
                        query.page() == null
                                ? query.maxCount() / Math.min(chunkCount, readings.getChunkCount())
                                : query.maxCount(),
                        query.maxCount()),
                List.of());
        List<EstimateTask.Output> outputs = Lists.transform(result.chunkOutputs(), EstimateTask.Output::new);
        long skippedGapCount = query.page() == null ? (long) result.sums()[0] : 0;
        if (outputs.stream().allMatch(EstimateTask.Output::hasEstimates)
                && outputs.stream().mapToLong(EstimateTask.Output::getCount).sum() <= query.maxCount()) {
            return addTimes(
                    query,
                    outputs.stream()
                            .flatMap(EstimateTask.Output::streamEstimates)
                            .toList(),
                    skippedGapCount);
        }
        checkState(query.page() == null, "the rows %s have more estimates than the first page has counted", rows);
        return EstimatePage.createEmpty(cutPages(outputs, rows.endRowIndex()), skippedGapCount);
    }

    /** Returns the rows of the chunks that can have a time of {@code query}. A gap is in the chunk of the reading that ends it. */
    private RowRange findRows(EstimateQuery query) {
        long[] starts = listChunkStarts().toArray();
        RowRange rows = new RowRange(0, readings.getRowCount());
        if (query.firstKey() == Long.MIN_VALUE && query.lastKey() == Long.MAX_VALUE) {
            return rows;
        }
        long[] lastRows = LongStream.concat(Arrays.stream(starts).skip(1), LongStream.of(rows.endRowIndex()))
                .map(end -> end - 1)
                .toArray();
        List<RowLookupTask.Row> lastReadings = RowLookupTask.readRows(readings, lastRows);
        int firstChunk = (int) lastReadings.stream()
                .filter(row -> row.key() < query.firstKey())
                .count();
        int lastChunk = (int)
                lastReadings.stream().filter(row -> row.key() < query.lastKey()).count();
        return new RowRange(
                firstChunk == starts.length ? rows.endRowIndex() : starts[firstChunk],
                lastRows[Math.min(lastChunk, starts.length - 1)] + 1);
    }

    private LongStream listChunkStarts() {
        long[] starts = new long[readings.getChunkCount()];
        for (int chunk = 1; chunk < starts.length; chunk++) {
            starts[chunk] = starts[chunk - 1] + readings.getChunkRowCount(chunk - 1);
        }
        return Arrays.stream(starts);
    }

    private static List<RowRange> cutPages(List<EstimateTask.Output> outputs, long endRowIndex) {
        List<Long> starts = new ArrayList<>();
        int pageLength = PAGE_LENGTH;
        for (EstimateTask.Output output : outputs) {
            for (int index = 0; index < output.getCount(); index += EstimateTask.MARK_INTERVAL) {
                int count = Math.min(EstimateTask.MARK_INTERVAL, output.getCount() - index);
                if (pageLength + count > PAGE_LENGTH) {
                    starts.add(output.getMarkedRow(index));
                    pageLength = 0;
                }
                pageLength += count;
            }
        }
        starts.add(endRowIndex);
        return IntStream.range(1, starts.size())
                .mapToObj(index -> new RowRange(starts.get(index - 1), starts.get(index)))
                .toList();
    }

    private EstimatePage addTimes(EstimateQuery query, List<EstimateTask.Estimate> estimates, long skippedGapCount) {
        List<RowLookupTask.Row> rows = RowLookupTask.readRows(
                readings,
                estimates.stream().mapToLong(EstimateTask.Estimate::rowIndex).toArray());
        long[] keys = rows.stream()
                .mapToLong(
                        row -> row.distance() == 0 ? row.key() : grid.getKey(grid.getIndex(row.key()) - row.distance()))
                .toArray();
        int[] indexes = IntStream.range(0, keys.length)
                .filter(index -> keys[index] >= query.firstKey() && keys[index] <= query.lastKey())
                .toArray();
        return new EstimatePage(
                Arrays.stream(indexes).mapToLong(index -> keys[index]).toArray(),
                Arrays.stream(indexes)
                        .mapToDouble(index -> rows.get(index).value())
                        .toArray(),
                Arrays.stream(indexes)
                        .mapToDouble(index -> estimates.get(index).value())
                        .toArray(),
                Arrays.stream(indexes)
                        .mapToDouble(index -> Math.sqrt(estimates.get(index).variance() * model.getResidualVariance()))
                        .toArray(),
                List.of(),
                skippedGapCount);
    }
}
