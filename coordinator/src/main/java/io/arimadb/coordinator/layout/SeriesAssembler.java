package io.arimadb.coordinator.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.arimadb.common.BudgetedCache;
import io.arimadb.coordinator.chunk.Chunk;
import io.arimadb.coordinator.chunk.ChunkDispatcher;
import io.arimadb.coordinator.chunk.ChunkReference;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.pass.ChunkSequence;
import io.arimadb.model.gaps.Defect;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GridSelection;
import io.arimadb.model.gaps.GridStatistics;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.grid.KeySample;
import io.arimadb.model.plan.MergedRows;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.DefectQuery;
import io.arimadb.rpc.proto.DrawInputs;
import io.arimadb.rpc.proto.RowSelection;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a fit's row options across chunks: the distributed counterpart of {@code Readings.toSeries}. A chunk that they
 * leave as it is gets no view, and one whose rows are at consecutive grid times is not scanned. Thread-safe.
 */
final class SeriesAssembler {
    /** A shorter series is assembled in well under a millisecond. */
    private static final int MIN_CACHED_CHUNK_COUNT = 256;

    /** A chunk's elements in the lists of an {@link Assembly} and of its key. */
    private static final long CACHED_BYTES_PER_CHUNK = 256;

    /** A chunk's view with its selection, and its elements in a sequence. */
    private static final long CACHED_BYTES_PER_VIEW = 768;

    private final ChunkDispatcher dispatcher;
    private final SeriesContext context;
    private final SeriesMemory memory;
    private final RowOptions options;
    private final KeyRange selectedKeys;
    private final SeriesColumns columns;

    /** The non-empty chunks, cut to the key range and with distinct times. */
    private final List<SelectedChunk> chunks;

    private final SeriesPlan plan;
    private final AssemblyKey key;
    private final Supplier<ChunkSequence> unalteredSequence;

    private record SelectedChunk(ChunkReference reference, ReadingStatistics statistics) {}

    /**
     * What the searches of the same chunks share.
     *
     * @param unalteredSequence the rows of {@code chunks}, with none omitted or filled
     */
    private record Assembly(List<SelectedChunk> chunks, SeriesPlan plan, Supplier<ChunkSequence> unalteredSequence) {}

    /** Determines an {@link Assembly}. A comparison of the lists reads only their references. */
    private record AssemblyKey(
            TableSchema schema,
            SeriesDescriptor series,
            @Nullable TimeGrid modelGrid,
            boolean checksRows,
            List<Chunk> chunks) {
        @Override
        public int hashCode() {
            return Objects.hash(series, chunks.size(), chunks.getLast());
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof AssemblyKey key
                    && series.equals(key.series)
                    && schema.equals(key.schema)
                    && Objects.equals(modelGrid, key.modelGrid)
                    && checksRows == key.checksRows
                    && chunks.equals(key.chunks);
        }
    }

    private record SequenceKey(AssemblyKey assembly, GapFill fill) {}

    /** Builds the chunks that do not exist yet. Throws {@code INVALID_SERIES} if the options reject the rows. */
    SeriesAssembler(
            ChunkDispatcher dispatcher,
            SeriesContext context,
            SeriesMemory memory,
            SeriesRequest request,
            List<Chunk> storedChunks,
            @Nullable MergedRows merged) {
        this.dispatcher = dispatcher;
        this.context = context;
        this.memory = memory;
        options = request.rowOptions();
        // RowSelection and DefectQuery carry one range of keys.
        selectedKeys = requireNonNull(
                Iterables.getOnlyElement(request.getSelectedKeys().ranges()));
        columns = merged != null
                ? MergedRows.COLUMNS
                : SeriesSchemas.describeColumns(context.getSnapshot().schema(), request.valueColumnIndex());
        key = new AssemblyKey(
                request.snapshot().schema(), request.key(), request.modelGrid(), request.checksRows(), storedChunks);
        boolean isCached = storedChunks.size() >= MIN_CACHED_CHUNK_COUNT;
        Assembly assembly =
                isCached ? (Assembly) memory.getSharedCache().findValue(key).orElse(null) : null;
        chunks = assembly == null ? selectRows(storedChunks) : assembly.chunks;
        if (assembly == null) {
            assembly = new Assembly(chunks, createPlan(request), memoizeSequence(chunks));
            if (isCached) {
                memory.getSharedCache().putValue(key, CACHED_BYTES_PER_CHUNK * storedChunks.size(), assembly);
            }
        }
        plan = merged == null ? assembly.plan : merged.describePlan(assembly.plan);
        unalteredSequence = assembly.unalteredSequence;
    }

    /** Evicts the assemblies of the series that can no longer be opened. */
    static void removeObsoleteAssemblies(BudgetedCache cache) {
        cache.removeValues(
                key -> (key instanceof SequenceKey sequence ? sequence.assembly : key) instanceof AssemblyKey assembly
                        && assembly.chunks.stream().anyMatch(Chunk::isRemoved));
    }

    private static Supplier<ChunkSequence> memoizeSequence(List<SelectedChunk> chunks) {
        return Suppliers.memoize(() -> toSequence(listUnalteredParts(chunks), 0));
    }

    private static List<SeriesPart> listUnalteredParts(List<SelectedChunk> chunks) {
        return Lists.transform(chunks, chunk -> SeriesPart.of(chunk.reference, chunk.statistics));
    }

    private static ChunkSequence toSequence(List<SeriesPart> parts, long filledRowCount) {
        return new ChunkSequence(
                Lists.transform(parts, SeriesPart::reference),
                Lists.transform(parts, SeriesPart::rowCount),
                filledRowCount);
    }

    private SeriesPlan createPlan(SeriesRequest request) {
        ReadingStatistics statistics = chunks.stream()
                .map(SelectedChunk::statistics)
                .reduce(ReadingStatistics.EMPTY, ReadingStatistics::append);
        if (request.checksRows()) {
            statistics.check(
                    options.onDuplicate(), columns.withZone(options.grid().getZoneOrUtc()));
        }
        KeyReader keys = new KeyReader(dispatcher, context, listUnalteredParts(chunks));
        return SeriesPlan.create(
                statistics,
                keys::readKeys,
                options,
                columns,
                request.modelGrid(),
                (grid, fill) -> scanChunks(grid, fill).stream()
                        .reduce(GridStatistics.EMPTY, (first, next) -> first.append(next, grid, fill)));
    }

    SeriesPlan getPlan() {
        return plan;
    }

    /** Returns the chunks with one row for each grid time that has a reading, and with their gaps filled. */
    ChunkSequence createSequence(GapFill fill) {
        long filledRowCount = fill.kind() == GapFill.Kind.MASK ? plan.getMaskedRowCount() : 0;
        if (filledRowCount == 0 && isUnaltered(fill)) {
            return unalteredSequence.get();
        }
        // Views with rows of other chunks take memory that each series reserves for itself.
        if (chunks.size() < MIN_CACHED_CHUNK_COUNT || fill.kind() == GapFill.Kind.DRAW || hasPrecedingLines(fill)) {
            return toSequence(createParts(fill), filledRowCount);
        }
        // A search must not wait for the computation of another, which may have a lower priority.
        SequenceKey sequenceKey = new SequenceKey(key, fill);
        return (ChunkSequence) memory.getSharedCache().findValue(sequenceKey).orElseGet(() -> {
            ChunkSequence sequence = toSequence(createParts(fill), filledRowCount);
            memory.getSharedCache().putValue(sequenceKey, CACHED_BYTES_PER_VIEW * chunks.size(), sequence);
            return sequence;
        });
    }

    /** Returns how many rows of the plan's sequence each chunk of {@code table} has, without the empty ones. */
    int[] countRows(ChunkBoundaries table) {
        List<SeriesPart> parts = createParts(plan.fill());
        KeyReader keys = new KeyReader(dispatcher, context, parts);
        return table.countRows(
                row -> keys.readKeys(List.of(new KeySample.Window(row, 1))).getFirst()[0],
                parts.stream().mapToLong(SeriesPart::rowCount).sum());
    }

    /** Returns the keys of the rows of {@code createSequence(GapFill.NONE)}. */
    long[] readKeys(long firstRowIndex, int count) {
        return createReader()
                .readKeys(List.of(new KeySample.Window(firstRowIndex, count)))
                .getFirst();
    }

    /** The statistics count each chunk's defects, so only the chunks that hold the first ones are read again. */
    SeriesDefects listDefects(int maxCount) {
        List<Defect> defects = new ArrayList<>();
        long gapCount = plan.statistics().gaps().count();
        List<Long> duplicateCounts =
                Lists.transform(chunks, chunk -> chunk.statistics.duplicates().count());
        defects.addAll(readDefects(
                duplicateCounts,
                maxCount,
                index -> ChunkReference.ofWholeChunk(chunks.get(index).reference.chunk()),
                _ -> DefectQuery.newBuilder().setDuplicates(BlockMessages.toMessage(selectedKeys))));
        if (gapCount > 0) {
            List<GridStatistics> scans = scanChunks(plan.grid(), GapFill.NONE);
            defects.addAll(readDefects(
                    Lists.transform(scans, scan -> scan.gaps().count()),
                    maxCount,
                    index -> chunks.get(index).reference,
                    index -> DefectQuery.newBuilder()
                            .setGaps(GridMessages.toMessage(createGridSelection(plan.grid(), index), GapFill.NONE))));
            List<GridStatistics> nonEmptyScans =
                    scans.stream().filter(scan -> scan.readingCount() > 0).toList();
            for (int i = 1; i < nonEmptyScans.size(); i++) {
                long lastKey = nonEmptyScans.get(i - 1).last().key();
                KeyRuns keys =
                        KeyRuns.createProgression(lastKey, nonEmptyScans.get(i).firstKey() - lastKey, 2);
                defects.addAll(Defect.listGaps(plan.grid(), keys, 1));
            }
        }
        return new SeriesDefects(
                defects.stream()
                        .sorted(Comparator.comparingLong(Defect::firstKey))
                        .limit(maxCount)
                        .toList(),
                gapCount,
                duplicateCounts.stream().mapToLong(Long::longValue).sum());
    }

    /** Returns the first {@code maxCount} defects of one kind, of which the chunks have {@code counts}. */
    private List<Defect> readDefects(
            List<Long> counts,
            int maxCount,
            IntFunction<ChunkReference> toReference,
            IntFunction<DefectQuery.Builder> toQuery) {
        Map<Integer, Integer> limitsByChunk = new TreeMap<>();
        for (int index = 0, remainingCount = maxCount; index < counts.size(); index++) {
            int limit = (int) Math.min(remainingCount, counts.get(index));
            if (limit > 0) {
                limitsByChunk.put(index, limit);
                remainingCount -= limit;
            }
        }
        return readItems(
                        List.copyOf(limitsByChunk.entrySet()),
                        entry -> toReference.apply(entry.getKey()),
                        (entry, item) -> item.setListDefects(
                                toQuery.apply(entry.getKey()).setMaxCount(entry.getValue())))
                .stream()
                .flatMap(result -> result.getDefectsList().stream())
                .map(GridMessages::toDefect)
                .toList();
    }

    private KeyReader createReader() {
        return new KeyReader(dispatcher, context, createParts(GapFill.NONE));
    }

    private List<SelectedChunk> selectRows(List<Chunk> storedChunks) {
        describeChunks(storedChunks.stream()
                        .filter(chunk -> chunk.getStatistics() == null)
                        .map(ChunkReference::ofWholeChunk)
                        .toList())
                .forEach(chunk -> chunk.reference.chunk().setStatistics(chunk.statistics));
        List<SelectedChunk> whole = storedChunks.stream()
                .map(chunk ->
                        new SelectedChunk(ChunkReference.ofWholeChunk(chunk), requireNonNull(chunk.getStatistics())))
                .toList();
        var altered = describeChunks(whole.stream()
                        .filter(this::needsSelection)
                        .map(chunk -> chunk.reference.withSelection(
                                createSelection(chunk).build()))
                        .toList())
                .iterator();
        List<SelectedChunk> selected = new ArrayList<>();
        whole.forEach(chunk -> selected.add(needsSelection(chunk) ? altered.next() : chunk));
        selected.removeIf(chunk -> chunk.statistics.keyCount() == 0);
        return selected;
    }

    private boolean needsSelection(SelectedChunk chunk) {
        ReadingStatistics statistics = chunk.statistics;
        return statistics.keyCount() > 0
                && (!selectedKeys.encloses(new KeyRange(
                                statistics.firstKey(), statistics.last().key()))
                        || (statistics.duplicates().count() > 0 && options.onDuplicate() != OnDuplicate.ERROR));
    }

    private RowSelection.Builder createSelection(SelectedChunk chunk) {
        return createSelection(chunk.reference, selectedKeys, options);
    }

    /** Clips the range to the chunk, so that fits with different ranges share the views of inner chunks. */
    static RowSelection.Builder createSelection(ChunkReference chunk, KeyRange selectedKeys, RowOptions options) {
        KeyRange interval = BlockMessages.fromMessage(chunk.view().getId().getInterval());
        return RowSelection.newBuilder()
                .setRange(
                        BlockMessages.toMessage(selectedKeys.intersect(interval).orElseThrow()))
                .setOnDuplicate(options.onDuplicate().name());
    }

    private boolean isUnaltered(GapFill fill) {
        return plan.statistics().getOmittedCount() == 0
                && fill.getLength(plan.statistics().missingCount()) == 0;
    }

    private static boolean hasPrecedingLines(GapFill fill) {
        return fill.kind() == GapFill.Kind.MASK && fill.getPeriod() > 1;
    }

    private List<SeriesPart> createParts(GapFill fill) {
        if (isUnaltered(fill)) {
            return listUnalteredParts(chunks);
        }
        List<GridStatistics> scans = scanChunks(plan.grid(), fill);
        Iterator<DrawInputs> drawInputs = planDraws(fill, scans).iterator();
        Map<Long, ByteString> precedingLines = hasPrecedingLines(fill)
                ? new PrecedingSeasons(plan.grid(), fill).readLines(createReader(), scans, memory)
                : Map.of();
        List<SeriesPart> parts = new ArrayList<>();
        GridStatistics preceding = GridStatistics.EMPTY;
        for (int i = 0; i < chunks.size(); i++) {
            SelectedChunk chunk = chunks.get(i);
            GridStatistics scan = scans.get(i);
            GridStatistics total = preceding.append(scan, plan.grid(), fill);
            long filledCount = total.filledCount() - preceding.filledCount();
            checkFilledCount(filledCount, scan);
            DrawInputs inputs = scan.readingCount() > 0 && drawInputs.hasNext() ? drawInputs.next() : null;
            if (filledCount == 0 && scan.getOmittedCount() == 0 && (inputs == null || inputs.getShiftsCount() == 0)) {
                parts.add(SeriesPart.of(chunk.reference, chunk.statistics));
            } else if (scan.readingCount() > 0) {
                RowSelection.Builder selection = createSelection(chunk)
                        .setPlacement(GridMessages.toMessage(createGridSelection(plan.grid(), i), fill))
                        .setPrecedingLines(precedingLines.getOrDefault(preceding.readingCount(), ByteString.EMPTY));
                if (preceding.readingCount() > 0) {
                    selection.setPrevious(ChunkMessages.toMessage(preceding.last()));
                }
                if (inputs != null) {
                    selection.setDrawInputs(inputs);
                }
                int rowCount = (int) (scan.readingCount() + filledCount);
                parts.add(new SeriesPart(chunk.reference.withSelection(selection.build()), rowCount, 0, 0));
            }
            preceding = total;
        }
        return parts;
    }

    /** Returns an element for each chunk that has a reading on the grid, or none unless {@code fill} draws. */
    private List<DrawInputs> planDraws(GapFill fill, List<GridStatistics> scans) {
        if (fill.kind() != GapFill.Kind.DRAW) {
            return List.of();
        }
        scans.forEach(scan -> checkFilledCount(scan.filledCount(), scan));
        List<GridStatistics> nonEmptyScans =
                scans.stream().filter(scan -> scan.readingCount() > 0).toList();
        return new DrawPlanner(dispatcher, context, memory, plan.grid(), fill, createParts(GapFill.NONE), nonEmptyScans)
                .planInputs();
    }

    private void checkFilledCount(long filledCount, GridStatistics scan) {
        GapFill.checkFilledCount(
                filledCount, () -> columns.formatKey(scan.last().key()));
    }

    private GridSelection createGridSelection(TimeGrid grid, int index) {
        return new GridSelection(
                grid,
                index == 0 ? null : chunks.get(index - 1).statistics.last().key(),
                index == chunks.size() - 1
                        ? null
                        : chunks.get(index + 1).statistics.firstKey(),
                options.grid().version());
    }

    /** The results are cached with the chunks, so a repeated scan sends no message. */
    private List<GridStatistics> scanChunks(TimeGrid grid, GapFill fill) {
        List<GridStatistics> scans =
                new ArrayList<>(Lists.transform(chunks, chunk -> GridStatistics.createComplete(chunk.statistics)));
        List<Integer> irregular = IntStream.range(0, chunks.size())
                .filter(index -> !createGridSelection(grid, index).isComplete(chunks.get(index).statistics))
                .boxed()
                .toList();
        List<ChunkItemResult> results = readItems(
                irregular,
                index -> chunks.get(index).reference,
                (index, item) -> item.setScanGrid(GridMessages.toMessage(createGridSelection(grid, index), fill)));
        for (int i = 0; i < results.size(); i++) {
            scans.set(irregular.get(i), GridMessages.toStatistics(results.get(i).getGridStatistics()));
        }
        return scans;
    }

    private List<SelectedChunk> describeChunks(List<ChunkReference> references) {
        List<ChunkItemResult> results =
                readItems(references, reference -> reference, (_, item) -> item.setDescribe(true));
        return IntStream.range(0, results.size())
                .mapToObj(i -> new SelectedChunk(
                        references.get(i),
                        ChunkMessages.toStatistics(results.get(i).getDescription())))
                .toList();
    }

    private <T> List<ChunkItemResult> readItems(
            List<T> elements,
            Function<T, ChunkReference> toReference,
            BiFunction<T, ChunkItem.Builder, ChunkItem.Builder> operation) {
        return elements.isEmpty()
                ? List.of()
                : dispatcher.readItems(
                        context,
                        elements.stream()
                                .map(toReference)
                                .map(ChunkReference::chunk)
                                .toList(),
                        elements.stream()
                                .map(element -> operation
                                        .apply(
                                                element,
                                                toReference.apply(element).createItem())
                                        .build())
                                .toList());
    }
}
