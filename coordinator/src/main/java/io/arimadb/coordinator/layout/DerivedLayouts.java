package io.arimadb.coordinator.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.batch.SeriesBatches;
import io.arimadb.coordinator.catalog.SeriesBlockIndex;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.ChunkDerivation;
import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.DerivedChunk;
import io.arimadb.rpc.proto.KeyGrid;
import io.arimadb.rpc.proto.RowOptionsMessage;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.SeriesKeys;
import io.arimadb.storage.TimeRange;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Plans the chunks of searches on tables that are keyed by series, and caches the plan of each version and selection. Thread-safe. */
final class DerivedLayouts {
    /** A series' encoded piece of a chunk, and its ordinal. */
    private static final long BYTES_PER_SERIES = 24;

    /** A series' extent, its piece of the merged series, its piece of a chunk, and its elements in the arrays that order them. */
    private static final long PLANNING_BYTES_PER_SERIES = 256;

    /** An element in the list of extents, which has all series of the table. */
    private static final long PLANNING_BYTES_PER_ID = 8;

    /** A smaller plan must not queue behind a large one, so it is charged without waiting. */
    private static final long MIN_QUEUED_BYTES = 1 << 20;

    private static final String PURPOSE = "planning a merged series";

    private final ChunkCluster cluster;
    private final MemoryBudget budget;
    private final BudgetedCache cache;
    private final SeriesBatches batches;
    private final SeriesExtents extents;

    /** @param options null for one series, whose chunks are those of all its rows */
    private record Key(
            long tableId,
            long version,
            SeriesSelection selection,
            int columnIndex,
            @Nullable RowOptionsMessage options) {}

    DerivedLayouts(ChunkCluster cluster, MemoryBudget budget, BudgetedCache cache) {
        this.cluster = cluster;
        this.budget = budget;
        this.cache = cache;
        batches = new SeriesBatches(cluster, budget);
        extents = new SeriesExtents(batches, cache);
    }

    /** See {@link SeriesExtents#trackChanges}. */
    void trackChanges() {
        extents.trackChanges();
    }

    /** Returns the heap of the layout of {@code request}, before it is planned. */
    private long estimateBytes(SeriesRequest request) {
        TableSnapshot table = request.snapshot();
        long seriesCount = countSeries(request);
        long rowCount = table.sumStoredRows() / Math.max(1, table.series().size()) * seriesCount;
        return BYTES_PER_SERIES * seriesCount
                + DerivedLayout.BYTES_PER_CHUNK
                        * (1 + rowCount / cluster.catalog().getLocalState().getChunkRows());
    }

    /**
     * Queues for the memory of planning a merged series, unless its layout is cached.
     *
     * @param layoutReservation is charged with the layout of a merged series, which the cache may not keep, before the next plan can start
     */
    DerivedLayout getLayout(SeriesContext context, SeriesRequest request, MemoryBudget.Reservation layoutReservation) {
        TableSnapshot table = request.snapshot();
        SeriesSelection selection = request.key().selection();

        int chunkRows = cluster.catalog().getLocalState().getChunkRows();
        RowOptionsMessage options = selection.mode() == null
                ? null
                : SeriesMessages.toMessage(request.key().toReadingOptions());
        Key key = new Key(table.id(), table.version(), selection, request.valueColumnIndex(), options);
        if (options == null) {
            return (DerivedLayout) cache.getValue(
                    key,
                    estimateBytes(request),
                    () -> planOneSeries(context, selection.listOrdinals(table), chunkRows));
        }
        DerivedLayout layout = (DerivedLayout) cache.getValue(key, estimateBytes(request), () -> {
            try (MemoryBudget.Reservation plan = reservePlanningMemory(context, request)) {
                long initialBytes = plan.getByteCount();
                DerivedLayout planned = planMergedSeries(
                        context,
                        request,
                        options,
                        chunkRows,
                        addedBytes -> chargePlan(request, plan, initialBytes, addedBytes));
                layoutReservation.forceResize(planned.estimateBytes());
                cache.replaceValue(key, planned.estimateBytes(), planned);
                return planned;
            }
        });
        layoutReservation.forceResize(layout.estimateBytes());
        return layout;
    }

    private static long countSeries(SeriesRequest request) {
        List<String> ids = request.key().selection().ids();
        return ids == null ? request.snapshot().series().size() : ids.size();
    }

    private MemoryBudget.Reservation reservePlanningMemory(SeriesContext context, SeriesRequest request) {
        SeriesDictionary series = request.snapshot().series();
        long seriesCount = countSeries(request);
        long byteCount = PLANNING_BYTES_PER_SERIES * seriesCount
                + PLANNING_BYTES_PER_ID * series.size()
                + extents.estimateTaskBytes(seriesCount);
        // A share of its own leaves room for the owner's sessions.
        String user = request.owner() + " (plans)";
        if (byteCount < MIN_QUEUED_BYTES) {
            return budget.chargeBytes(user, PURPOSE, byteCount);
        }
        checkPlanFits(request, byteCount, getHeapBytes() / 8 * 5, ErrorCode.LIMIT_EXCEEDED);
        context.setWaitingForMemory(true);
        try {
            return budget.reserveStep(user, PURPOSE, byteCount, request.waitTimeout());
        } finally {
            context.setWaitingForMemory(false);
        }
    }

    /** Charges what only the descriptions show. A step must not wait while it holds memory, so this throws if the heap has no room. */
    private void chargePlan(SeriesRequest request, MemoryBudget.Reservation plan, long initialBytes, long addedBytes) {
        long byteCount = plan.getByteCount() + addedBytes;
        if (byteCount - initialBytes >= MIN_QUEUED_BYTES) {
            long maxBytes = getHeapBytes() / 4 * 3;
            checkPlanFits(request, byteCount, maxBytes, ErrorCode.LIMIT_EXCEEDED);
            checkPlanFits(
                    request,
                    byteCount,
                    maxBytes - (budget.getReservedBytes() - plan.getByteCount()),
                    ErrorCode.OUT_OF_MEMORY);
        }
        plan.forceResize(byteCount);
    }

    /** Throws {@code code} unless a plan of {@code byteCount} and its table's series ids fit in {@code availableBytes}. */
    private void checkPlanFits(SeriesRequest request, long byteCount, long availableBytes, ErrorCode code) {
        long maxBytes = Math.max(0, availableBytes - request.snapshot().series().getHeapBytes());
        if (byteCount > maxBytes) {
            throw new ArimadbException(
                    code,
                    "merging %d series needs at least %d MiB, over the limit of %d MiB for a coordinator's heap of %d MiB%s; select fewer with series_ids, or give the coordinators a larger heap"
                            .formatted(
                                    countSeries(request),
                                    Math.ceilDiv(byteCount, 1 << 20),
                                    maxBytes >> 20,
                                    getHeapBytes() >> 20,
                                    code == ErrorCode.OUT_OF_MEMORY ? " beside other work" : ""));
        }
    }

    private long getHeapBytes() {
        return MemoryBudget.HEAP_DIVISOR * budget.getCapacityBytes();
    }

    private DerivedLayout planMergedSeries(
            SeriesContext context,
            SeriesRequest request,
            RowOptionsMessage options,
            int chunkRows,
            LongConsumer charger) {
        TableSnapshot table = context.getSnapshot();
        SeriesSelection selection = request.key().selection();
        int[] ordinals = selection.streamOrdinalsById(table).toArray();
        DerivedChunk template = createTemplate(table)
                .setTimes(BlockMessages.toMessage(new KeyRange(options.getFirstTime(), options.getLastTime())))
                .setColumns(SeriesSchemas.toMessage(table.schema(), request.valueColumnIndex()))
                .setRowOptions(options)
                .setCopies(DerivedChunk.Copies.newBuilder().setSnapshot(extents.createSnapshotId(table)))
                .build();
        return MergedPlanner.createLayout(
                table,
                template,
                requireNonNull(selection.mode()),
                ordinals,
                extents.describeSeries(context, request.valueColumnIndex(), options, ordinals, charger),
                chunkRows);
    }

    /** Gives the chunks of a table that has only the rows of {@code ordinals}, of which there is at most one. */
    private DerivedLayout planOneSeries(SeriesContext context, int[] ordinals, int chunkRows) {
        DerivedChunk template = createTemplate(context.getSnapshot()).build();
        List<CountedInterval> intervals = planTimes(context, ordinals, chunkRows).stream()
                .map(interval -> new CountedInterval(
                        interval.range(),
                        interval.rowCount(),
                        new ChunkDerivation.Builder()
                                .addPiece(DerivedChunk.Piece.newBuilder()
                                        .setOrdinal(ordinals[0])
                                        .setRowCount(interval.rowCount()))
                                .build(template.toBuilder()
                                        .setTimes(BlockMessages.toMessage(interval.range()))
                                        .build())))
                .toList();
        return new DerivedLayout(
                intervals,
                reader -> new ChunkBoundaries(planTimes(reader, ordinals, ChunkBoundaries.DEFAULT_CHUNK_ROWS).stream()
                        .mapToLong(interval -> interval.range().lastKey())
                        .toArray()),
                null);
    }

    /** Returns the non-empty intervals of times. */
    private List<CountedInterval> planTimes(SeriesContext context, int[] ordinals, int chunkRows) {
        List<KeyRange> extents = SeriesBlockIndex.of(context.getSnapshot()).getExtents();
        long rowCount = countRows(context, extents, ordinals, List.of(KeyRange.ALL))[0];
        if (rowCount == 0) {
            return List.of();
        }
        TimeRange times = context.getSnapshot()
                .schema()
                .getKeyCodec()
                .decodeRange(extents.getFirst().span(extents.getLast()));
        ChunkPlanner planner = new ChunkPlanner(
                chunkRows,
                new KeyRange(times.firstTime(), times.lastTime()),
                rowCount,
                grids -> countRows(context, extents, ordinals, ChunkMessages.listIntervals(grids)));
        return rowCount <= chunkRows
                ? List.of(new CountedInterval(KeyRange.ALL, rowCount))
                : planner.updatePlan(ChunkPlanner.EMPTY_PLAN, KeyRangeSet.ALL).stream()
                        .filter(interval -> interval.rowCount() > 0)
                        .toList();
    }

    /** Counts the rows of a series in each of the ascending {@code timeIntervals}. */
    private long[] countRows(
            SeriesContext context, List<KeyRange> extents, int[] ordinals, List<KeyRange> timeIntervals) {
        TableSnapshot table = context.getSnapshot();
        KeyCodec codec = table.schema().getKeyCodec();
        boolean usesCorners = batches.usesCorners();
        List<TimeRange> times =
                Lists.transform(timeIntervals, range -> new TimeRange(range.firstKey(), range.lastKey()));
        List<KeyRange> corners = new ArrayList<>();
        List<KeyGrid> grids = new ArrayList<>();
        List<Integer> intervalIndexes = new ArrayList<>();
        for (int index = 0; index < times.size(); index++) {
            SeriesKeys keys = SeriesKeys.of(codec, Ints.asList(ordinals), List.of(times.get(index)));
            for (KeyRange range : SeriesRanges.listRanges(keys, extents, usesCorners)) {
                if (usesCorners) {
                    corners.add(range);
                } else {
                    addGrids(range, grids);
                }
            }
            intervalIndexes.addAll(Collections.nCopies(corners.size() + grids.size() - intervalIndexes.size(), index));
        }
        KeyCounter counter = new KeyCounter(cluster, table, context.getQueueKey());
        long[] counts = cluster.getScheduler()
                .callWithRetries(
                        context.getRetryPolicy(),
                        () -> usesCorners
                                ? counter.countRectangles(SeriesKeys.of(codec, Ints.asList(ordinals), times), corners)
                                : counter.countKeys(grids));
        long[] rowCounts = new long[timeIntervals.size()];
        for (int index = 0; index < counts.length; index++) {
            rowCounts[intervalIndexes.get(index)] += counts[index];
        }
        return rowCounts;
    }

    /** Divides {@code keys} into aligned intervals, since a grid can have no others. */
    private static void addGrids(KeyRange keys, List<KeyGrid> grids) {
        for (long remainingCount = keys.lastKey() - keys.firstKey() + 1; remainingCount > 0; ) {
            long firstKey = keys.lastKey() - remainingCount + 1;
            int widthLog2 =
                    Math.min(Long.numberOfTrailingZeros(firstKey), LongMath.log2(remainingCount, RoundingMode.FLOOR));
            grids.add(KeyGrid.newBuilder()
                    .setFirstKey(firstKey)
                    .setWidthLog2(widthLog2)
                    .setIntervalCount(1)
                    .build());
            remainingCount -= 1L << widthLog2;
        }
    }

    private DerivedChunk.Builder createTemplate(TableSnapshot table) {
        return DerivedChunk.newBuilder()
                .setUsesCorners(batches.usesCorners())
                .setKeyCodec(BlockMessages.toMessage(table.schema().getKeyCodec()))
                .addAllExtents(Lists.transform(SeriesBlockIndex.of(table).getExtents(), BlockMessages::toMessage));
    }
}
