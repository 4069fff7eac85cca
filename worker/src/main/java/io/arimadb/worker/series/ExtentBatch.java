package io.arimadb.worker.series;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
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
import io.arimadb.rpc.proto.RowSource;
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
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TimeRange;
import io.arimadb.worker.chunk.SeriesCopies;
import io.arimadb.worker.chunk.SeriesCopy;
import java.util.ArrayList;
import java.util.Comparator;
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
                codec.coverPartitions(Lists.transform(request.getRows().getRangesList(), BlockMessages::fromMessage)),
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
                        SeriesCopies.Item::rowCount,
                        group ->
                                copies.tryReadSeries(selection, group, maxRowCount, rows -> describeGroup(group, rows)))
                .forEach(results -> results.ifPresent(collector));
        // A count is another call to every source, with an interval for each series and partition.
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
                        SeriesCopies.Item::rowCount,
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
        ListMultimap<TimeRange, Integer> ordinalsByTimes = ArrayListMultimap.create();
        for (SeriesItem item : items) {
            SeriesCopies.Prefix prefix = copies.findPrefix(selection, toItem(item, 0));
            cachedRowCounts.put(item.getOrdinal(), prefix.copy().countRows());
            prefix.findMissingTimes(selection).ifPresent(times -> ordinalsByTimes.put(times, item.getOrdinal()));
        }
        List<KeyRange> ranges = new ArrayList<>();
        KeyCodec codec = selection.codec();
        KeyRangeSet extents = new KeyRangeSet(selection.extents());
        ordinalsByTimes.asMap().forEach((times, ordinals) -> {
            for (KeyRange partitions :
                    codec.coverPartitions(codec.coverTimes(List.of(times)).ranges())) {
                ranges.addAll(SeriesRanges.listRanges(codec, extents.intersect(partitions), ordinals, TimeRange.ALL));
            }
        });
        ranges.sort(Comparator.comparingLong(KeyRange::firstKey));
        RowSource source = request.getRows().toBuilder()
                .clearRanges()
                .addAllRanges(Lists.transform(ranges, BlockMessages::toMessage))
                .clearSources()
                .addAllSources(BlockMessages.selectSources(request.getRows().getSourcesList(), new KeyRangeSet(ranges)))
                .build();
        ListMultimap<Integer, SeriesCounter.Part> parts = new SeriesCounter(source, codec).countRows(peers);
        return items.stream()
                .map(item -> toItem(
                        item,
                        cachedRowCounts.getOrDefault(item.getOrdinal(), 0L)
                                + SeriesCounter.sumRowCounts(parts.get(item.getOrdinal()))))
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
            SeriesResult.Builder result = createResult(item.ordinal(), copy.countRows());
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
                .setLastTime(span.lastKey());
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
