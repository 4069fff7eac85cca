package io.arimadb.worker.series;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.Order;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PlannedReadings;
import io.arimadb.model.plan.SeriesSpan;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.RowOptionsMessage;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesBatchResponse;
import io.arimadb.rpc.proto.SeriesExtent;
import io.arimadb.rpc.proto.SeriesItem;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.rpc.search.AnalysisMessages;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.rpc.search.TaskResources;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.TimeRange;
import io.arimadb.worker.chunk.SeriesCopies;
import io.arimadb.worker.chunk.SeriesCopy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One {@link SeriesBatchRequest} that describes the series of a merged series. It leaves their copies in this worker's cache. */
final class ExtentBatch {
    private final SeriesBatchRequest request;
    private final SeriesCopies copies;
    private final SeriesCopies.Selection selection;
    private final RowOptions options;
    private final SeriesColumns columns;
    private final long maxRowCount;

    ExtentBatch(SeriesBatchRequest request, SeriesCopies copies, MemoryBudget budget) {
        this.request = request;
        this.copies = copies;
        RowOptionsMessage rowOptions = request.getModel().getRowOptions();
        options = SeriesMessages.toRowOptions(rowOptions, Order.of(0, 0, 0));
        columns = SeriesMessages.toColumns(request.getColumns());
        maxRowCount = Math.min(request.getMaxRowCount(), budget.getMaxShareBytes() / SeriesCopies.BYTES_PER_LONE_ROW);
        KeyCodec codec = BlockMessages.fromMessage(request.getKeyCodec());
        selection = new SeriesCopies.Selection(
                request.getRows(),
                codec,
                SeriesRanges.listExtents(request.getRows(), codec),
                new TimeRange(rowOptions.getFirstTime(), rowOptions.getLastTime()),
                request.getColumns().getValueColumnIndex(),
                request.hasSnapshot() ? request.getSnapshot() : null);
    }

    SeriesBatchResponse computeResponse(ChunkClient peers) {
        Map<Integer, SeriesResult> resultsByOrdinal = new HashMap<>();
        Consumer<List<SeriesResult>> collector =
                results -> results.forEach(result -> resultsByOrdinal.put(result.getOrdinal(), result));
        List<SeriesCopies.Item> estimated = request.getItemsList().stream()
                .filter(item -> item.getEstimatedRowCount() > 0 && item.getEstimatedRowCount() <= maxRowCount)
                .map(item -> toItem(item, item.getEstimatedRowCount()))
                .toList();
        copies.mapGroups(
                        estimated,
                        selection::estimateBytes,
                        group ->
                                copies.tryReadSeries(selection, group, maxRowCount, rows -> describeGroup(group, rows)))
                .forEach(results -> results.ifPresent(collector));
        // A count is another call to every source.
        Map<Boolean, List<SeriesCopies.Item>> countedByExcess = countRows(
                        peers,
                        request.getItemsList().stream()
                                .filter(item -> !resultsByOrdinal.containsKey(item.getOrdinal()))
                                .toList())
                .stream()
                .collect(Collectors.partitioningBy(item -> item.rowCount() > maxRowCount));
        collector.accept(Lists.transform(
                countedByExcess.getOrDefault(true, List.of()),
                item -> createResult(item.ordinal(), item.rowCount())
                        .setIsTooLong(true)
                        .build()));
        copies.mapGroups(
                        countedByExcess.getOrDefault(false, List.of()),
                        selection::estimateBytes,
                        group -> copies.readSeries(selection, group, true, rows -> describeGroup(group, rows)))
                .forEach(collector);
        return SeriesBatchResponse.newBuilder()
                .addAllResults(Lists.transform(
                        request.getItemsList(), item -> requireNonNull(resultsByOrdinal.get(item.getOrdinal()))))
                .build();
    }

    /** Returns {@code items} with their rows in the selected partitions. The peers count only those that are not cached. */
    private List<SeriesCopies.Item> countRows(ChunkClient peers, List<SeriesItem> items) {
        Map<Integer, Long> cachedRowCounts = new HashMap<>();
        Map<Integer, TimeRange> missingTimes = new HashMap<>();
        for (SeriesItem item : items) {
            SeriesCopies.Prefix prefix = copies.findPrefix(selection, toItem(item, 0));
            cachedRowCounts.put(item.getOrdinal(), prefix.copy().countStoredRows());
            prefix.findMissingTimes(selection).ifPresent(times -> missingTimes.put(item.getOrdinal(), times));
        }
        Map<Integer, Long> missingRowCounts =
                new SeriesCounter(request.getRows(), selection.codec()).countRows(peers, missingTimes);
        return items.stream()
                .map(item -> toItem(
                        item,
                        cachedRowCounts.getOrDefault(item.getOrdinal(), 0L)
                                + missingRowCounts.getOrDefault(item.getOrdinal(), 0L)))
                .toList();
    }

    private static SeriesCopies.Item toItem(SeriesItem item, long rowCount) {
        return new SeriesCopies.Item(
                item.getOrdinal(), rowCount, item.getMinCopyVersion(), item.getFirstChangedPartition());
    }

    private List<SeriesResult> describeGroup(List<SeriesCopies.Item> items, SeriesCopies.Result rows) {
        SeriesCopy.Codec decoder = new SeriesCopy.Codec();
        List<SeriesResult> results = new ArrayList<>();
        for (SeriesCopies.Item item : items) {
            SeriesCopy copy = rows.getCopy(item.ordinal());
            SeriesResult.Builder result = createResult(item.ordinal(), copy.countStoredRows());
            try {
                result.setExtent(describeExtent(copy, decoder.decodeReadings(copy)));
            } catch (RuntimeException e) {
                result.setAnalysis(AnalysisMessages.toResponse(TaskResources.checkFinalFailure(e)));
            }
            results.add(result.build());
        }
        return results;
    }

    private SeriesExtent describeExtent(SeriesCopy copy, Readings readings) {
        if (readings.count() == 0) {
            return SeriesExtent.getDefaultInstance();
        }
        PlannedReadings planned = PlannedReadings.create(readings, options, columns);
        copy.rememberPositions(request.getModel().getRowOptions(), planned);
        SeriesSpan span = SeriesSpan.of(planned);
        SeriesExtent.Builder extent = SeriesExtent.newBuilder()
                .setReadingCount(span.readingCount())
                .setPositionCount(span.positionCount())
                .setGapCount(span.gapCount())
                .setInterval(span.interval())
                .setWarning(span.warning())
                .setLastTime(span.lastKey())
                .setOmittedCount(span.countedRows().omittedCount())
                .addAllCutPositions(span.countedRows().cutPositions().asList());
        // Otherwise a fit's interval would depend on the release of each series' worker.
        if (span.calendar() != null && options.grid().version().isAtLeast(EstimatorVersion.THIRD)) {
            extent.setCalendar(GridMessages.toMessage(span.calendar()));
        }
        return extent.build();
    }

    private static SeriesResult.Builder createResult(int ordinal, long rowCount) {
        return SeriesResult.newBuilder().setOrdinal(ordinal).setRowCount(rowCount);
    }
}
