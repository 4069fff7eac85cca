package io.arimadb.coordinator.layout;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.common.Blocking;
import io.arimadb.common.KeyedSemaphore;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.ChunkDispatcher;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.model.draw.BreakShift;
import io.arimadb.model.draw.GapSampler;
import io.arimadb.model.gaps.DrawnLengths;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GridSelection;
import io.arimadb.model.gaps.GridStatistics;
import io.arimadb.model.grid.KeySample;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.DrawInputs;
import io.arimadb.rpc.proto.GridPlacement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Computes what each chunk's draws take from other chunks: the shifts of the later breaks, and the values of its edge
 * windows. Each result is cached under the views that it was read from, so a write recomputes only those near it.
 */
final class DrawPlanner {
    private static final int CONCURRENT_READ_COUNT = 16;

    /** A read's responses, arrays and model, for each of its readings. */
    private static final int WORKING_BYTES_PER_READING = 128;

    private static final int VIEW_BYTES = 256;

    /** A seasonal window can take many seconds, which on virtual threads would delay all I/O. */
    private static final ExecutorService DRAW_THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("edge-draw").factory());

    /** A holder only computes: it waits for no memory and no worker. */
    private static final KeyedSemaphore<UserIdentity> DRAW_PERMITS_BY_USER =
            new KeyedSemaphore<>(Math.max(2, Runtime.getRuntime().availableProcessors() / 2));

    private final ChunkDispatcher dispatcher;
    private final SeriesContext context;
    private final SeriesMemory memory;
    private final TimeGrid grid;
    private final GapFill fill;
    private final List<SeriesPart> parts;
    private final List<GridStatistics> scans;

    /** The index of each part's first reading, and then the number of readings. */
    private final long[] boundaries;

    /** {@code count} readings, from the one at {@code offset} in the first of the parts up to {@code endPart}. */
    private record Range(int firstPart, int endPart, int offset, int count) {}

    /** @param parts the chunks without filled rows, each with its element of {@code scans}, none of them empty */
    DrawPlanner(
            ChunkDispatcher dispatcher,
            SeriesContext context,
            SeriesMemory memory,
            TimeGrid grid,
            GapFill fill,
            List<SeriesPart> parts,
            List<GridStatistics> scans) {
        this.dispatcher = dispatcher;
        this.context = context;
        this.memory = memory;
        this.grid = grid;
        this.fill = fill;
        this.parts = parts;
        this.scans = scans;
        boundaries = new long[parts.size() + 1];
        for (int i = 0; i < parts.size(); i++) {
            boundaries[i + 1] = boundaries[i] + parts.get(i).rowCount();
        }
    }

    /** Returns one element for each part. */
    List<DrawInputs> planInputs() {
        GapSampler sampler = new GapSampler(grid, fill);
        int radius = sampler.getEdgeReadingCount();
        List<BreakShift> shifts = BreakShift.accumulateShifts(
                mapConcurrently(findBreakEnds(), BreakShift.Break.getSideLength(fill), this::measureBreak), grid, fill);
        List<Readings> edges = mapConcurrently(
                groupBoundaries(sampler, radius), 2 * radius, group -> drawEdges(sampler, group, shifts));
        List<ImmutableDoubleArray.Builder> edgeValues =
                parts.stream().map(_ -> ImmutableDoubleArray.builder()).toList();
        long lastKey = Long.MIN_VALUE;
        int part = 0;
        for (Readings rows : edges) {
            // Adjacent groups can share a window.
            long previousKey = lastKey;
            for (int row = 0; row < rows.count(); row++) {
                if (rows.keys()[row] > previousKey) {
                    lastKey = rows.keys()[row];
                    while (lastKey > scans.get(part).last().key()) {
                        part++;
                    }
                    edgeValues.get(part).add(rows.values()[row]);
                }
            }
        }
        return IntStream.range(0, parts.size())
                .mapToObj(i -> GridMessages.toMessage(
                        selectShifts(shifts, i, i + 1),
                        edgeValues.get(i).build().toArray(),
                        endsSection(sampler, i)))
                .toList();
    }

    private List<Long> findBreakEnds() {
        GridPlacement placement = GridMessages.toMessage(new GridSelection(grid, null, null), fill);
        // Without seasons, only a gap that gets fewer rows than it has missing readings can shift.
        List<Integer> brokenParts = IntStream.range(0, parts.size())
                .filter(i -> scans.get(i).filledCount() < scans.get(i).missingCount()
                        || (fill.getPeriod() > 1
                                && DrawnLengths.canShift(fill, scans.get(i).missingCount())))
                .boxed()
                .toList();
        List<ChunkItemResult> results = dispatcher.readItems(
                context,
                Lists.transform(brokenParts, i -> parts.get(i).reference().chunk()),
                Lists.transform(
                        brokenParts,
                        i -> parts.get(i)
                                .reference()
                                .createItem()
                                .setFindBreaks(placement)
                                .build()));
        List<Long> ends = new ArrayList<>();
        for (int i = 0; i < results.size(); i++) {
            long firstIndex = boundaries[brokenParts.get(i)];
            results.get(i).getBreakEndsList().forEach(end -> ends.add(firstIndex + end));
        }
        IntStream.range(1, parts.size())
                .filter(i -> DrawnLengths.canShift(fill, countMissingBefore(i)))
                .forEach(i -> ends.add(boundaries[i]));
        return ends.stream().sorted().toList();
    }

    @SuppressWarnings("unchecked")
    private List<BreakShift.Break> measureBreak(long endIndex) {
        int sideLength = BreakShift.Break.getSideLength(fill);
        Range range = createRange(endIndex - sideLength, endIndex + sideLength);
        int relativeIndex = toRelativeIndex(endIndex, range);
        return (List<BreakShift.Break>) memory.getSharedCache()
                .getValue(
                        createCacheKey(range, relativeIndex),
                        estimateKeyBytes(range) + BreakShift.Break.estimateBytes(fill),
                        () -> BreakShift.Break.describeGaps(readRange(range), relativeIndex, grid, fill));
    }

    private boolean endsSection(GapSampler sampler, int part) {
        return part == parts.size() - 1
                || !sampler.areInOneSection(
                        scans.get(part).last().key(), scans.get(part + 1).firstKey());
    }

    /** Returns the boundaries that lie within a section. Those of small chunks share one read. */
    private List<List<Long>> groupBoundaries(GapSampler sampler, int maxSpan) {
        List<List<Long>> groups = new ArrayList<>();
        for (int part = 0; part < parts.size(); part++) {
            if (endsSection(sampler, part)) {
                continue;
            }
            long boundary = boundaries[part + 1];
            if (groups.isEmpty() || boundary - groups.getLast().getFirst() > 2L * maxSpan) {
                groups.add(new ArrayList<>());
            }
            groups.getLast().add(boundary);
        }
        return groups;
    }

    private Readings drawEdges(GapSampler sampler, List<Long> group, List<BreakShift> allShifts) {
        int radius = sampler.getEdgeReadingCount();
        Range range = createRange(group.getFirst() - radius, group.getLast() + radius);
        if (IntStream.range(range.firstPart, range.endPart)
                .allMatch(i -> scans.get(i).missingCount() == 0 && countMissingBefore(i) == 0)) {
            return new Readings(new long[0], new double[0], 0);
        }
        List<Integer> indexes =
                group.stream().map(index -> toRelativeIndex(index, range)).toList();
        List<BreakShift> shifts = selectShifts(allShifts, range.firstPart, range.endPart);
        Supplier<Readings> drawn = Suppliers.memoize(() -> {
            Readings readings = readRange(range);
            return callOnDrawThread(() -> sampler.drawEdgeWindows(readings, indexes, shifts));
        });
        // An entry's size must be known before its value, so the row count has an entry of its own.
        Object key = createCacheKey(range, List.of(indexes, shifts));
        long keyBytes = estimateKeyBytes(range) + estimateShiftBytes() * shifts.size();
        int rowCount = (int) memory.getSharedCache()
                .getValue(key, keyBytes, () -> drawn.get().count());
        return (Readings) memory.getSharedCache()
                .getValue(List.of(key), keyBytes + (long) rowCount * (Long.BYTES + Double.BYTES), drawn);
    }

    private Readings callOnDrawThread(Supplier<Readings> draw) {
        return Blocking.callWithPermit(
                DRAW_PERMITS_BY_USER.getSemaphore(context.getOwner()),
                () -> Blocking.awaitOrCancel(DRAW_THREADS.submit(draw::get)));
    }

    private List<BreakShift> selectShifts(List<BreakShift> shifts, int firstPart, int endPart) {
        return BreakShift.selectShifts(
                shifts,
                firstPart == 0
                        ? scans.getFirst().firstKey()
                        : scans.get(firstPart - 1).last().key(),
                scans.get(endPart - 1).last().key());
    }

    private long countMissingBefore(int part) {
        return part == 0
                ? 0
                : grid.countMissing(
                        scans.get(part - 1).last().key(), scans.get(part).firstKey());
    }

    private <I, T> List<T> mapConcurrently(List<I> inputs, int radius, Function<I, T> function) {
        long bytesPerRead = Math.max(1, 2L * radius * WORKING_BYTES_PER_READING);
        int readCount = Math.clamp(memory.getMaxStepBytes() / bytesPerRead, 1, CONCURRENT_READ_COUNT);
        return memory.callWithMemory(
                "the draws of missing readings",
                bytesPerRead * Math.min(inputs.size(), readCount),
                () -> TaskGroup.mapConcurrently(inputs, readCount, function));
    }

    /** Clips the indexes to the series. */
    private Range createRange(long firstIndex, long endIndex) {
        long first = Math.max(0, firstIndex);
        long end = Math.min(boundaries[parts.size()], endIndex);
        int firstPart = findPart(first);
        return new Range(firstPart, findPart(end - 1) + 1, (int) (first - boundaries[firstPart]), (int) (end - first));
    }

    private int findPart(long readingIndex) {
        int index = Arrays.binarySearch(boundaries, readingIndex);
        return index >= 0 ? index : -index - 2;
    }

    private int toRelativeIndex(long readingIndex, Range range) {
        return (int) (readingIndex - boundaries[range.firstPart] - range.offset);
    }

    private Object createCacheKey(Range range, Object arguments) {
        return List.of(
                grid,
                fill,
                parts.subList(range.firstPart, range.endPart).stream()
                        .map(part -> part.reference().view())
                        .toList(),
                range.offset,
                range.count,
                arguments);
    }

    private long estimateShiftBytes() {
        return VIEW_BYTES + (long) Double.BYTES * fill.getPeriod();
    }

    private static long estimateKeyBytes(Range range) {
        return (long) VIEW_BYTES * (range.endPart - range.firstPart + 1);
    }

    private Readings readRange(Range range) {
        return new KeyReader(dispatcher, context, parts.subList(range.firstPart, range.endPart))
                .readReadings(List.of(new KeySample.Window(range.offset, range.count)))
                .getFirst();
    }
}
