package io.arimadb.coordinator.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import com.google.common.collect.RangeMap;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.batch.SeriesBatches;
import io.arimadb.coordinator.catalog.SeriesBlockIndex;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.model.Order;
import io.arimadb.model.plan.CommonInterval;
import io.arimadb.model.plan.CountedRows;
import io.arimadb.model.plan.SeriesSpan;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.RowOptionsMessage;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesExtent;
import io.arimadb.rpc.proto.SeriesItem;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.rpc.proto.SeriesSnapshotId;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.TimeRange;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the workers describe the series that a merged series joins. It keeps the latest descriptions of a column, so that after a write
 * only the changed series are read. Thread-safe.
 */
final class SeriesExtents {
    /** A description, with an error or a warning in some. */
    static final long BYTES_PER_SERIES = 248;

    /** A task reads a series as a whole, and its rows must fit in one message. */
    private static final int MAX_ROW_COUNT = 1 << 22;

    /** Before cluster version 3, a task has a range of keys for each series and partition, unless its ordinals are consecutive. */
    private static final int MAX_TASK_RANGE_COUNT = 1 << 16;

    private static final int MIN_TASK_SERIES_COUNT = 64;
    private static final int MAX_TASK_SERIES_COUNT = 4096;

    /** An item and its result, as messages. */
    private static final long TASK_BYTES_PER_SERIES = 400;

    /** The objects of a warning or an error, and its entry among the distinct ones. */
    private static final long BYTES_PER_TEXT = 96;

    private static final Interner<TimeGrid> CALENDARS = Interners.newWeakInterner();

    private final SeriesBatches batches;
    private final BudgetedCache cache;

    /** Those of the cached entries, each of which has the only strong reference. */
    private final Map<Key, TrackedChanges> changesByKey =
            new MapMaker().weakValues().makeMap();

    private final long nonce = new SecureRandom().nextLong();

    /**
     * @param storedRowCount the rows that a worker fetches, including those that are no readings
     * @param error null unless the row options refuse the series
     * @param version that at which the series was described
     * @param ownerId see {@link SeriesOwners}
     * @param options null unless they replace the search's, for a {@link CommonInterval}
     */
    record Extent(
            SeriesSpan span,
            long storedRowCount,
            @Nullable AnalysisResponse error,
            long version,
            int ownerId,
            @Nullable RowOptionsMessage options) {
        Extent withOwner(int workerId) {
            return workerId == ownerId ? this : new Extent(span, storedRowCount, error, version, workerId, options);
        }
    }

    private record Key(long tableId, int columnIndex, RowOptionsMessage options) {}

    /** {@code extents} is by ordinal, and null for a series that no search has selected. */
    private record Entry(long version, List<@Nullable Extent> extents, TrackedChanges changes) {
        @Nullable
        Extent findExtent(int ordinal) {
            return ordinal < extents.size() ? extents.get(ordinal) : null;
        }

        long estimateRowCount(int ordinal, long meanRowCount) {
            return findExtent(ordinal) instanceof Extent extent ? extent.storedRowCount : meanRowCount;
        }

        long sumBytes() {
            long byteCount = TrackedChanges.MAX_BYTE_COUNT + (long) Long.BYTES * extents.size();
            for (Extent extent : extents) {
                byteCount += extent == null
                        ? 0
                        : BYTES_PER_SERIES
                                + extent.span.warning().length()
                                + extent.span.countedRows().estimateBytes();
            }
            return byteCount;
        }
    }

    SeriesExtents(SeriesBatches batches, BudgetedCache cache) {
        this.batches = batches;
        this.cache = cache;
    }

    /** Reads the change logs of the described tables. It must run before they have overflowed, or all their series are read again. */
    void trackChanges() {
        if (!changesByKey.isEmpty()) {
            Map<Long, TableSnapshot> tables = Maps.uniqueIndex(
                    batches.getCluster().catalog().getLocalState().getTables(), TableSnapshot::id);
            changesByKey.forEach((key, changes) ->
                    Optional.ofNullable(tables.get(key.tableId)).ifPresent(changes::advanceTo));
        }
    }

    SeriesSnapshotId createSnapshotId(TableSnapshot table) {
        return SeriesSnapshotId.newBuilder()
                .setDriverNonce(nonce)
                .setTableId(table.id())
                .setVersion(table.version())
                .build();
    }

    /** Returns the heap of the running tasks that describe {@code seriesCount} series. */
    long estimateTaskBytes(long seriesCount) {
        return TASK_BYTES_PER_SERIES
                * Math.min(seriesCount, (long) chooseConcurrency(seriesCount) * MAX_TASK_SERIES_COUNT);
    }

    /** Sets no limit of its own if all {@code seriesCount} series can be in running tasks at once. */
    private int chooseConcurrency(long seriesCount) {
        int fullTaskCount = batches.chooseConcurrency(TASK_BYTES_PER_SERIES * MAX_TASK_SERIES_COUNT);
        return seriesCount <= (long) fullTaskCount * MAX_TASK_SERIES_COUNT
                ? batches.chooseConcurrency(1)
                : fullTaskCount;
    }

    /**
     * Returns an extent for each of {@code ordinals}, which are in the order of the merged series. The caller has reserved them and their tasks.
     *
     * @param charger receives the bytes of warnings, errors, long gaps and second descriptions, and throws if they do not fit
     */
    List<Extent> describeSeries(
            SeriesContext context, int columnIndex, RowOptionsMessage options, int[] ordinals, LongConsumer charger) {
        List<Extent> extents = describeWithOptions(context, columnIndex, options, ordinals, charger);
        CommonInterval common = CommonInterval.find(
                        Lists.transform(extents, Extent::span), SeriesMessages.toRowOptions(options, Order.of(0, 0, 0)))
                .orElse(null);
        if (common == null) {
            return extents;
        }
        // A refused series has no span, so only another description shows whether it is short.
        int[] indexes = IntStream.range(0, ordinals.length)
                .filter(index -> extents.get(index).error != null || common.replacesInterval(extents.get(index).span))
                .toArray();
        if (indexes.length == 0) {
            return extents;
        }
        charger.accept(BYTES_PER_SERIES * indexes.length);
        RowOptionsMessage commonOptions = SeriesMessages.toMessage(common.options());
        List<Extent> replacements = describeWithOptions(
                context,
                columnIndex,
                commonOptions,
                Arrays.stream(indexes).map(index -> ordinals[index]).toArray(),
                charger);
        for (int i = 0; i < indexes.length; i++) {
            Extent own = extents.get(indexes[i]);
            Extent next = replacements.get(i);
            if (own.error == null || (next.error == null && CommonInterval.isShort(next.span))) {
                extents.set(
                        indexes[i],
                        new Extent(next.span, own.storedRowCount, next.error, own.version, own.ownerId, commonOptions));
            }
        }
        return extents;
    }

    private List<Extent> describeWithOptions(
            SeriesContext context, int columnIndex, RowOptionsMessage options, int[] ordinals, LongConsumer charger) {
        TableSnapshot table = context.getSnapshot();
        Key key = new Key(table.id(), columnIndex, options);
        TimeRange times = new TimeRange(options.getFirstTime(), options.getLastTime());
        Entry earlier = (Entry) cache.findValue(key).orElse(new Entry(0, List.of(), new TrackedChanges(0, times)));
        RangeMap<Integer, Long> changedPartitions = SeriesRanges.findFirstPartitions(
                table.schema().getKeyCodec(), earlier.changes.getChangedKeys(table), times);
        long meanRowCount =
                1 + table.sumStoredRows() / Math.max(1, table.series().size());
        int[] ownerIds = assignOwners(table, ordinals, earlier, meanRowCount);
        List<@Nullable Extent> extents = new ArrayList<>();
        for (int ordinal = 0; ordinal < table.series().size(); ordinal++) {
            extents.add(changedPartitions.get(ordinal) == null ? earlier.findExtent(ordinal) : null);
        }
        Map<Integer, ImmutableIntArray.Builder> ordinalsByOwner = new HashMap<>();
        for (int index = 0; index < ordinals.length; index++) {
            if (extents.get(ordinals[index]) == null) {
                ordinalsByOwner
                        .computeIfAbsent(ownerIds[index], _ -> ImmutableIntArray.builder())
                        .add(ordinals[index]);
            }
        }
        SeriesBatchRequest.Builder template = SeriesBatchRequest.newBuilder()
                .setDescribeExtent(true)
                .setSnapshot(createSnapshotId(table))
                .setColumns(SeriesSchemas.toMessage(table.schema(), columnIndex))
                .setMaxRowCount(MAX_ROW_COUNT);
        template.getModelBuilder().setOrder(Order.of(0, 0, 0).toString()).setRowOptions(options);
        describeItems(
                new SeriesBatches.Operation(context, template.build(), BYTES_PER_SERIES),
                Maps.transformValues(ordinalsByOwner, builder -> builder.build().asList()),
                ordinal -> createItem(table, ordinal, earlier, changedPartitions)
                        .setEstimatedRowCount(1 + earlier.estimateRowCount(ordinal, meanRowCount))
                        .build(),
                chooseConcurrency(ordinals.length),
                extents,
                new ExtentDecoder(table, charger));
        Entry entry = new Entry(table.version(), extents, new TrackedChanges(table.version(), times));
        int[] finalOwnerIds = assignOwners(table, ordinals, entry, meanRowCount);
        List<Extent> selected = new ArrayList<>();
        for (int index = 0; index < ordinals.length; index++) {
            selected.add(requireNonNull(extents.get(ordinals[index])).withOwner(finalOwnerIds[index]));
            extents.set(ordinals[index], selected.getLast());
        }
        if (table.version() >= earlier.version) {
            cache.replaceValue(key, entry.sumBytes(), entry);
            changesByKey.put(key, entry.changes);
        }
        return selected;
    }

    private int[] assignOwners(TableSnapshot table, int[] ordinals, Entry entry, long meanRowCount) {
        int[] earlierIds = new int[ordinals.length];
        long[] rowCounts = new long[ordinals.length];
        for (int index = 0; index < ordinals.length; index++) {
            Extent extent = entry.findExtent(ordinals[index]);
            earlierIds[index] = extent == null ? SeriesOwners.NO_OWNER : extent.ownerId;
            rowCounts[index] = entry.estimateRowCount(ordinals[index], meanRowCount);
        }
        List<Integer> workerIds = batches.getCluster().getWorkers().getLiveWorkers().stream()
                .filter(worker -> !worker.draining())
                .map(WorkerStatus::id)
                .collect(Collectors.toCollection(ArrayList::new));
        // Short tables then differ in their owners.
        Collections.rotate(workerIds, (int) table.id());
        return SeriesOwners.assignOwners(
                earlierIds,
                rowCounts,
                workerIds.isEmpty() ? List.of(SeriesOwners.NO_OWNER) : workerIds,
                batches.getMaxChunkRowCount() / 2 + 1,
                index -> batches.listHolders(table, ordinals[index]));
    }

    private static SeriesItem.Builder createItem(
            TableSnapshot table, int ordinal, Entry earlier, RangeMap<Integer, Long> changedPartitions) {
        SeriesItem.Builder item = SeriesItem.newBuilder().setOrdinal(ordinal).setMinCopyVersion(table.version());
        if (earlier.version <= table.version() && earlier.findExtent(ordinal) instanceof Extent extent) {
            item.setMinCopyVersion(extent.version)
                    .setFirstChangedPartition(requireNonNull(changedPartitions.get(ordinal)));
        }
        return item;
    }

    /** Sets the element of {@code extents} at each of the ordinals. */
    private void describeItems(
            SeriesBatches.Operation operation,
            Map<Integer, List<Integer>> ordinalsByOwner,
            Function<Integer, SeriesItem> itemFactory,
            int concurrency,
            List<@Nullable Extent> extents,
            ExtentDecoder decoder) {
        TableSnapshot table = operation.context().getSnapshot();
        KeyCodec codec = table.schema().getKeyCodec();
        long partitionCount = SeriesBlockIndex.of(table).getExtents().stream()
                .mapToLong(keys -> codec.getPartition(keys.lastKey()) - codec.getPartition(keys.firstKey()) + 1)
                .sum();
        int taskSize = batches.usesCorners()
                ? MAX_TASK_SERIES_COUNT
                : Math.clamp(MAX_TASK_RANGE_COUNT / (partitionCount + 1), MIN_TASK_SERIES_COUNT, MAX_TASK_SERIES_COUNT);
        List<Map.Entry<Integer, List<Integer>>> tasks = new ArrayList<>();
        ordinalsByOwner.forEach((ownerId, ordinals) ->
                Lists.partition(ordinals, taskSize).forEach(part -> tasks.add(Map.entry(ownerId, part))));
        // The running tasks would otherwise have few owners.
        Collections.shuffle(tasks, new Random(0));
        try (Stream<Map.Entry<Integer, List<SeriesResult>>> results = batches.mapBatches(
                tasks.iterator(),
                concurrency,
                task -> Map.entry(
                        task.getKey(),
                        batches.runBatch(
                                operation,
                                task.getValue().stream().map(itemFactory).toList(),
                                task.getKey())))) {
            results.forEach(task -> decoder.decodeResults(task.getValue(), task.getKey(), extents));
        }
    }

    /** Shares equal texts among the extents, and charges what they hold beyond their fixed size. Not thread-safe. */
    private static final class ExtentDecoder {
        private final TableSnapshot table;
        private final LongConsumer charger;
        private final Map<String, String> texts = new HashMap<>();
        private final Map<AnalysisResponse, AnalysisResponse> errors = new HashMap<>();
        private long unchargedBytes;

        ExtentDecoder(TableSnapshot table, LongConsumer charger) {
            this.table = table;
            this.charger = charger;
        }

        void decodeResults(List<SeriesResult> results, int ownerId, List<@Nullable Extent> extents) {
            for (SeriesResult result : results) {
                Extent extent = toExtent(result, ownerId);
                unchargedBytes += extent.span.countedRows().estimateBytes();
                extents.set(result.getOrdinal(), extent);
            }
            if (unchargedBytes > 0) {
                charger.accept(unchargedBytes);
                unchargedBytes = 0;
            }
        }

        private String internText(String text) {
            return text.isEmpty() ? "" : internValue(texts, text, text.length());
        }

        private <T> T internValue(Map<T, T> values, T value, long byteCount) {
            return values.computeIfAbsent(value, _ -> {
                unchargedBytes += BYTES_PER_TEXT + byteCount;
                return value;
            });
        }

        private Extent toExtent(SeriesResult result, int ownerId) {
            if (result.getIsTooLong()) {
                throw new ArimadbException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "series %s has %d rows, but series_mode takes series of at most %d rows that fit in a worker's memory budget; narrow time_from and time_to, or give the workers a larger heap"
                                .formatted(
                                        SeriesSelection.getId(table, result.getOrdinal()),
                                        result.getRowCount(),
                                        MAX_ROW_COUNT));
            }
            SeriesExtent extent = result.getExtent();
            return new Extent(
                    new SeriesSpan(
                            extent.getReadingCount(),
                            extent.getPositionCount(),
                            extent.getGapCount(),
                            internText(extent.getInterval()),
                            internText(extent.getWarning()),
                            extent.hasCalendar() ? CALENDARS.intern(GridMessages.toGrid(extent.getCalendar())) : null,
                            extent.getLastTime(),
                            CountedRows.of(
                                    extent.getOmittedCount(), ImmutableLongArray.copyOf(extent.getCutPositionsList()))),
                    result.getRowCount(),
                    result.hasAnalysis()
                            ? internValue(
                                    errors,
                                    result.getAnalysis(),
                                    2 * BYTES_PER_TEXT + result.getAnalysis().getSerializedSize())
                            : null,
                    table.version(),
                    ownerId,
                    null);
        }
    }
}
