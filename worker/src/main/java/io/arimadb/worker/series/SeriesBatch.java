package io.arimadb.worker.series;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import io.arimadb.common.Blocking;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TimeSlicer;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesBatchResponse;
import io.arimadb.rpc.proto.SeriesItem;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.worker.chunk.KeyedRows;
import io.arimadb.worker.chunk.ReadingsReader;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** One {@link SeriesBatchRequest}: counts its series' rows, reads as many series at once as its memory allows, and computes on each in turn. */
final class SeriesBatch {
    private static final long MAX_GROUP_ROW_COUNT = 1 << 20;

    private final SeriesBatchRequest request;
    private final KeyedRows rows;
    private final SeriesOperation operation;
    private final TimeSlicer slicer;
    private final MemoryBudget budget;
    private final Map<Integer, SeriesResult.Builder> resultsByIndex = new TreeMap<>();

    SeriesBatch(SeriesBatchRequest request, ReadingsReader reader, TimeSlicer slicer, MemoryBudget budget) {
        this.request = request;
        this.slicer = slicer;
        this.budget = budget;
        rows = new KeyedRows(reader, request.getRows(), BlockMessages.fromMessage(request.getKeyCodec()));
        operation = new SeriesOperation(request);
    }

    SeriesBatchResponse computeResponse(ChunkClient peers) {
        ListMultimap<Integer, KeyedRows.Part> allParts = rows.countRows(peers);
        KeyRangeSet keys = rows.codec().coverTimes(Lists.transform(request.getItemsList(), operation::getTimes));
        ListMultimap<Integer, KeyedRows.Part> parts =
                ArrayListMultimap.create(Multimaps.filterValues(allParts, part -> keys.overlaps(part.keys())));
        long maxGroupRowCount = Math.min(MAX_GROUP_ROW_COUNT, budget.getMaxStepBytes() / KeyedRows.BYTES_PER_ROW / 2);
        List<Integer> group = new ArrayList<>();
        long groupRowCount = 0;
        for (int index = 0; index < request.getItemsCount(); index++) {
            int ordinal = getOrdinal(index);
            long rowCount = KeyedRows.sumRowCounts(parts.get(ordinal));
            SeriesResult.Builder result = SeriesResult.newBuilder()
                    .setOrdinal(ordinal)
                    .setRowCount(KeyedRows.sumRowCounts(allParts.get(ordinal)))
                    .setIsTooLong(rowCount > request.getMaxRowCount()
                            || estimateBytes(rowCount, rowCount) > budget.getMaxShareBytes());
            resultsByIndex.put(index, result);
            if (result.getRowCount() > 0 && !result.getIsTooLong()) {
                if (!group.isEmpty() && groupRowCount + rowCount > maxGroupRowCount) {
                    computeGroup(group, parts);
                    group.clear();
                    groupRowCount = 0;
                }
                group.add(index);
                groupRowCount += rowCount;
            }
        }
        if (!group.isEmpty()) {
            computeGroup(group, parts);
        }
        SeriesBatchResponse.Builder response = SeriesBatchResponse.newBuilder();
        resultsByIndex.values().forEach(response::addResults);
        return response.build();
    }

    private void computeGroup(List<Integer> itemIndexes, ListMultimap<Integer, KeyedRows.Part> parts) {
        Set<Integer> ordinals = Set.copyOf(Lists.transform(itemIndexes, this::getOrdinal));
        LongSummaryStatistics rowCounts = ordinals.stream()
                .mapToLong(ordinal -> KeyedRows.sumRowCounts(parts.get(ordinal)))
                .summaryStatistics();
        try (MemoryBudget.Reservation _ =
                rows.reader().reserveMemory(rows.source(), estimateBytes(rowCounts.getSum(), rowCounts.getMax()))) {
            Map<Integer, Readings> readings = rows.readSeries(
                    ordinals.stream()
                            .flatMap(ordinal -> parts.get(ordinal).stream())
                            .map(KeyedRows.Part::keys)
                            .toList(),
                    Maps.asMap(ordinals, ordinal -> KeyedRows.sumRowCounts(parts.get(ordinal))),
                    request.getColumns().getValueColumnIndex(),
                    _ -> {});
            List<SeriesResult> results = slicer.call(
                    rows.source().getQueueKey(),
                    () -> itemIndexes.stream()
                            .map(index -> computeSeries(
                                    request.getItems(index), requireNonNull(readings.get(getOrdinal(index)))))
                            .toList());
            Streams.forEachPair(
                    itemIndexes.stream(),
                    results.stream(),
                    (index, result) -> requireNonNull(resultsByIndex.get(index)).mergeFrom(result));
        }
    }

    private SeriesResult computeSeries(SeriesItem item, Readings readings) {
        Blocking.checkInterrupted();
        TimeSlicer.yieldIfExpired();
        try (TaskResources resources =
                new TaskResources(budget, budget.openReservation(rows.source().getQueueKey(), "a series' gaps"))) {
            return operation.computeResult(item, readings, resources).build();
        }
    }

    private long estimateBytes(long rowCount, long maxSeriesRowCount) {
        return KeyedRows.BYTES_PER_ROW * rowCount + operation.estimateBytes(maxSeriesRowCount);
    }

    private int getOrdinal(int itemIndex) {
        return request.getItems(itemIndex).getOrdinal();
    }
}
