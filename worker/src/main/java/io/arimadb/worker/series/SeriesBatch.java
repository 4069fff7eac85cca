package io.arimadb.worker.series;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.arimadb.common.Blocking;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TimeSlicer;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.regression.RegressorTable;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesBatchResponse;
import io.arimadb.rpc.proto.SeriesItem;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.rpc.search.TaskResources;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.SeriesKeys;
import io.arimadb.storage.TimeRange;
import io.arimadb.worker.chunk.ReadingsReader;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One {@link SeriesBatchRequest}: counts its series' rows, reads as many series at once as its memory allows, and computes on each in turn. */
final class SeriesBatch {
    private static final long MAX_GROUP_ROW_COUNT = 1 << 20;

    private final SeriesBatchRequest request;
    private final ReadingsReader reader;
    private final KeyCodec codec;
    private final SeriesOperation operation;

    /** Whole partitions, which have the times that any item needs. */
    private final TimeRange times;

    private final TimeSlicer slicer;
    private final MemoryBudget budget;
    private final Map<Integer, SeriesResult.Builder> resultsByIndex = new TreeMap<>();
    private long remainingElementCount;

    SeriesBatch(
            SeriesBatchRequest request,
            @Nullable RegressorTable regressorTable,
            ReadingsReader reader,
            TimeSlicer slicer,
            MemoryBudget budget) {
        this.request = request;
        this.slicer = slicer;
        this.budget = budget;
        this.reader = reader;
        codec = BlockMessages.fromMessage(request.getKeyCodec());
        operation = new SeriesOperation(request, regressorTable);
        remainingElementCount = request.hasMaxElementCount() ? request.getMaxElementCount() : Long.MAX_VALUE;
        times = codec.coverPartitionTimes(request.getItemsList().stream()
                .map(operation::getTimes)
                .reduce(TimeRange::span)
                .orElse(TimeRange.ALL));
    }

    SeriesBatchResponse computeResponse(ChunkClient peers) {
        SeriesCounter counter = new SeriesCounter(request.getRows(), codec);
        Map<Integer, Long> totalRowCounts = counter.countRows(
                peers, Maps.toMap(Lists.transform(request.getItemsList(), SeriesItem::getOrdinal), _ -> TimeRange.ALL));
        boolean readsAllRows = SeriesRanges.listExtents(request.getRows(), codec).stream()
                .map(codec::decodeRange)
                .allMatch(extent -> times.span(extent).equals(times));
        Map<Integer, Long> rowCounts = readsAllRows
                ? totalRowCounts
                : counter.countRows(peers, Maps.toMap(totalRowCounts.keySet(), _ -> times));
        long maxGroupRowCount = Math.min(MAX_GROUP_ROW_COUNT, budget.getMaxStepBytes() / getBytesPerRow() / 2);
        List<Integer> group = new ArrayList<>();
        long groupRowCount = 0;
        for (int index = 0; index < request.getItemsCount(); index++) {
            int ordinal = getOrdinal(index);
            long rowCount = requireNonNull(rowCounts.get(ordinal));
            long totalRowCount = requireNonNull(totalRowCounts.get(ordinal));
            SeriesResult.Builder result = SeriesResult.newBuilder()
                    .setOrdinal(ordinal)
                    .setRowCount(totalRowCount)
                    .setIsTooLong((operation.countsAllRows() ? totalRowCount : rowCount) > request.getMaxRowCount()
                            || estimateBytes(rowCount, rowCount) > budget.getMaxShareBytes());
            resultsByIndex.put(index, result);
            if (result.getRowCount() > 0 && !result.getIsTooLong()) {
                if (!group.isEmpty() && groupRowCount + rowCount > maxGroupRowCount) {
                    computeGroup(group, rowCounts);
                    group.clear();
                    groupRowCount = 0;
                }
                group.add(index);
                groupRowCount += rowCount;
            }
        }
        if (!group.isEmpty()) {
            computeGroup(group, rowCounts);
        }
        SeriesBatchResponse.Builder response = SeriesBatchResponse.newBuilder();
        resultsByIndex.values().forEach(response::addResults);
        return response.build();
    }

    private void computeGroup(List<Integer> itemIndexes, Map<Integer, Long> allRowCounts) {
        Map<Integer, Long> countsByOrdinal = Maps.toMap(
                Lists.transform(itemIndexes, this::getOrdinal), ordinal -> requireNonNull(allRowCounts.get(ordinal)));
        LongSummaryStatistics rowCounts =
                countsByOrdinal.values().stream().mapToLong(Long::longValue).summaryStatistics();
        try (MemoryBudget.Reservation _ =
                reader.reserveMemory(request.getRows(), estimateBytes(rowCounts.getSum(), rowCounts.getMax()))) {
            SeriesKeys keys = SeriesKeys.of(codec, countsByOrdinal.keySet(), List.of(times));
            List<ReadingsReader.Result> columns = Stream.concat(
                            Stream.of(request.getColumns().getValueColumnIndex()),
                            request.getRegressorColumnIndexesList().stream())
                    .map(column -> reader.readSeries(request.getRows(), keys, codec, column, countsByOrdinal))
                    .toList();
            List<SeriesResult> results = slicer.call(
                    request.getRows().getQueueKey(),
                    () -> itemIndexes.stream()
                            .map(index -> limitResult(computeSeries(request.getItems(index), columns)))
                            .toList());
            Streams.forEachPair(
                    itemIndexes.stream(),
                    results.stream(),
                    (index, result) -> requireNonNull(resultsByIndex.get(index)).mergeFrom(result));
        }
    }

    private SeriesResult computeSeries(SeriesItem item, List<ReadingsReader.Result> columns) {
        List<Readings> readings = Lists.transform(columns, column -> column.getReadings(item.getOrdinal()));
        Blocking.checkInterrupted();
        TimeSlicer.yieldIfExpired();
        try (TaskResources resources = new TaskResources(
                budget, budget.openReservation(request.getRows().getQueueKey(), "a series' gaps"))) {
            return operation
                    .computeResult(item, readings.getFirst(), readings.subList(1, readings.size()), resources)
                    .build();
        }
    }

    /** Replaces a result for which the response has no room with its size. */
    private SeriesResult limitResult(SeriesResult result) {
        long elementCount = SeriesMessages.countElements(result);
        if (elementCount > remainingElementCount) {
            return SeriesResult.newBuilder()
                    .setOmittedElementCount(elementCount)
                    .build();
        }
        remainingElementCount -= elementCount;
        return result;
    }

    private long estimateBytes(long rowCount, long maxSeriesRowCount) {
        return getBytesPerRow() * rowCount + operation.estimateBytes(maxSeriesRowCount);
    }

    /** The columns are read in turn, so a regressor adds only its readings. Their arrays may be twice as long after growing. */
    private long getBytesPerRow() {
        return ReadingsReader.BYTES_PER_ROW
                + 2L * (Long.BYTES + Double.BYTES) * request.getRegressorColumnIndexesCount();
    }

    private int getOrdinal(int itemIndex) {
        return request.getItems(itemIndex).getOrdinal();
    }
}
