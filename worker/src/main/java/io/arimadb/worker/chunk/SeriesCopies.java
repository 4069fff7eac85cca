package io.arimadb.worker.chunk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.proto.SeriesSnapshotId;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.KeyValueSorter;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.codec.PageCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the series that a merged series joins, and caches a {@link SeriesCopy} of each. So a series crosses the network once for its
 * description and its chunks, and after a write only from its first changed partition. See journal/series-copies.md. Thread-safe.
 */
public final class SeriesCopies {
    /** A series that is read alone: its slices, its copy, and its readings in a sort or a plan. */
    public static final long BYTES_PER_LONE_ROW = 144;

    /** The slices and the copy of an incompressible key and value. */
    private static final long BYTES_PER_ENCODED_ROW = 32;

    /** The slices of a group then fit in one response. */
    private static final int MAX_GROUP_ROW_COUNT = 1 << 22;

    /** The most rows that are decoded and sorted at once. */
    private static final int MAX_SORTED_ROW_COUNT = 1 << 18;

    /** A series may have this many times the largest estimate of its group. */
    private static final int ESTIMATE_FACTOR = 8;

    private final RangeExchange exchange;
    private final BudgetedCache cache;

    /**
     * What a request reads.
     *
     * @param extents whole partitions, which hold all rows of its series
     * @param snapshot null if no copy is to be used or cached
     */
    public record Selection(
            RowSource source,
            KeyCodec codec,
            List<KeyRange> extents,
            TimeRange times,
            int columnIndex,
            @Nullable SeriesSnapshotId snapshot) {}

    /**
     * A series to read.
     *
     * @param rowCount an estimate, which sizes the reservation
     * @param minVersion a cached copy of this version or a later one has the snapshot's rows before {@code firstChangedPartition}
     * @param firstChangedPartition {@link Long#MAX_VALUE} if it has all of them
     */
    public record Item(int ordinal, long rowCount, long minVersion, long firstChangedPartition) {}

    /** The copies by ordinal, and the bytes that came from other workers. */
    public record Result(Map<Integer, SeriesCopy> copiesByOrdinal, long fetchedByteCount) {
        public SeriesCopy getCopy(int ordinal) {
            return requireNonNull(copiesByOrdinal.get(ordinal));
        }
    }

    /** The part of a series that is cached, and the partition from which the rest must be fetched. */
    public record Prefix(SeriesCopy copy, long endPartition) {
        private static final Prefix NONE = new Prefix(new SeriesCopy(0, List.of()), Long.MIN_VALUE);

        /** Returns the times of {@code selection} that the prefix lacks. */
        public Optional<TimeRange> findMissingTimes(Selection selection) {
            if (selection.extents.isEmpty()
                    || endPartition
                            > selection.codec.getPartition(
                                    selection.extents.getLast().lastKey())) {
                return Optional.empty();
            }
            long partition = Math.max(
                    endPartition,
                    selection.codec.getPartition(selection.extents.getFirst().firstKey()));
            long firstTime = Math.max(
                    selection.times.firstTime(),
                    selection.codec.decodeTime(
                            selection.codec.getPartitionKeys(partition, 0, 0).firstKey()));
            return firstTime > selection.times.lastTime()
                    ? Optional.empty()
                    : Optional.of(new TimeRange(firstTime, selection.times.lastTime()));
        }
    }

    private record Key(long driverNonce, long tableId, int columnIndex, TimeRange times, int ordinal) {}

    SeriesCopies(RangeExchange exchange) {
        this.exchange = exchange;
        cache = new BudgetedCache(
                exchange.budget(), "the copies of series", exchange.budget().getMaxShareBytes() / 2);
    }

    void removeTables(Set<Long> tableIds) {
        if (!tableIds.isEmpty()) {
            cache.removeValues(key -> tableIds.contains(((Key) key).tableId));
        }
    }

    /** The prefix may be evicted at any time, so the caller must not hold it without a reservation. */
    public Prefix findPrefix(Selection selection, Item item) {
        if (selection.snapshot instanceof SeriesSnapshotId snapshot
                && cache.findValue(createKey(selection, snapshot, item.ordinal)).orElse(null) instanceof SeriesCopy copy
                && copy.version() >= item.minVersion
                && copy.version() <= snapshot.getVersion()) {
            long endPartition = copy.version() == snapshot.getVersion() ? Long.MAX_VALUE : item.firstChangedPartition;
            return new Prefix(
                    endPartition == Long.MAX_VALUE ? copy : copy.removeSegmentsFrom(endPartition), endPartition);
        }
        return Prefix.NONE;
    }

    /**
     * Applies {@code task}, which calls {@link #readSeries}, to consecutive groups of {@code elements}, several at once. Each group
     * calls every source, so the groups are as large as the memory and the number of threads allow.
     */
    public <E, R> List<R> mapGroups(List<E> elements, ToLongFunction<E> rowCounter, Function<List<E>, R> task) {
        // One more than the threads, so that fetching overlaps decoding.
        int concurrency = exchange.executor().getThreadCount() + 1;
        long maxRowCount = Math.min(
                Math.clamp(
                        elements.stream().mapToLong(rowCounter).sum() / (concurrency - 1),
                        MAX_SORTED_ROW_COUNT,
                        MAX_GROUP_ROW_COUNT),
                exchange.budget().getMaxShareBytes() / 4 * 3 / concurrency / BYTES_PER_ENCODED_ROW);
        return TaskGroup.mapConcurrently(partitionByRows(elements, rowCounter, maxRowCount), concurrency, task);
    }

    /**
     * Reserves the memory of {@code items}, which have distinct ordinals, and applies {@code consumer} to their copies on the executor.
     *
     * @param storesCopies whether to cache the copies that were not complete
     */
    public <R> R readSeries(Selection selection, List<Item> items, boolean storesCopies, Function<Result, R> consumer) {
        try (MemoryBudget.Reservation _ = reserveMemory(selection, items, findMaxRowCount(items))) {
            Result result = fetchCopies(selection, items, storesCopies, _ -> {});
            return exchange.executor().call(selection.source.getQueueKey(), () -> consumer.apply(result));
        }
    }

    /**
     * As {@link #readSeries}, for row counts that are only estimates. Returns empty if the series need more memory than those allow
     * for, or one has more than {@code maxRowCount} rows.
     */
    public <R> Optional<R> tryReadSeries(
            Selection selection, List<Item> items, long maxRowCount, Function<Result, R> consumer) {
        long reservedRowCount = Math.min(maxRowCount, ESTIMATE_FACTOR * findMaxRowCount(items));
        AtomicLong remainingBytes = new AtomicLong(BYTES_PER_ENCODED_ROW / 2 * sumRowCounts(items));
        try (MemoryBudget.Reservation _ = reserveMemory(selection, items, reservedRowCount)) {
            Result result = fetchCopies(selection, items, true, byteCount -> {
                if (remainingBytes.addAndGet(-byteCount) < 0) {
                    throw new ArimadbException(ErrorCode.LIMIT_EXCEEDED, "the series exceed their estimated size");
                }
            });
            return result.copiesByOrdinal.values().stream().allMatch(copy -> copy.countRows() <= reservedRowCount)
                    ? Optional.of(
                            exchange.executor().call(selection.source.getQueueKey(), () -> consumer.apply(result)))
                    : Optional.empty();
        } catch (ArimadbException e) {
            // A transport may report the refusal as another failure.
            if (e.getCode() != ErrorCode.LIMIT_EXCEEDED && remainingBytes.get() >= 0) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** {@code maxRowCount} bounds the rows of one series. */
    private MemoryBudget.Reservation reserveMemory(Selection selection, List<Item> items, long maxRowCount) {
        return exchange.reserveMemory(
                ReadingsReader.createTemplate(selection.source).build(),
                BYTES_PER_ENCODED_ROW * sumRowCounts(items)
                        + (BYTES_PER_LONE_ROW - BYTES_PER_ENCODED_ROW)
                                * Math.max(chooseSortedRowCount(items), maxRowCount));
    }

    private static long sumRowCounts(List<Item> items) {
        return items.stream().mapToLong(Item::rowCount).sum();
    }

    private static long findMaxRowCount(List<Item> items) {
        return items.stream().mapToLong(Item::rowCount).max().orElse(0);
    }

    private static int chooseSortedRowCount(List<Item> items) {
        return Math.clamp(sumRowCounts(items) / 8, PageCodec.PAGE_ROW_COUNT, MAX_SORTED_ROW_COUNT);
    }

    private Result fetchCopies(Selection selection, List<Item> items, boolean storesCopies, LongConsumer sizeListener) {
        Map<Integer, Prefix> prefixes = new HashMap<>();
        items.forEach(item -> prefixes.put(item.ordinal, findPrefix(selection, item)));
        List<KeyRange> ranges = listMissingKeys(selection, prefixes);
        List<BlockSource> sources =
                BlockMessages.selectSources(selection.source.getSourcesList(), new KeyRangeSet(ranges));
        FetchRowsRequest template = ReadingsReader.createTemplate(selection.source)
                .addColumnIndexes(selection.columnIndex)
                .addAllRanges(Lists.transform(ranges, BlockMessages::toMessage))
                .setIsBulk(RangeExchange.isBulk(sources, sumRowCounts(items)))
                .build();
        Result result = exchange.callWithSlices(
                template,
                sources,
                selection.source.getWorkerId(),
                sizeListener,
                slices -> exchange.executor()
                        .call(
                                template.getQueueKey(),
                                () -> completeCopies(selection, prefixes, slices, chooseSortedRowCount(items))));
        if (storesCopies && selection.snapshot instanceof SeriesSnapshotId snapshot) {
            prefixes.forEach((ordinal, prefix) -> {
                if (prefix.endPartition != Long.MAX_VALUE) {
                    storeCopy(createKey(selection, snapshot, ordinal), result.getCopy(ordinal));
                }
            });
        }
        return result;
    }

    /** A search of an old snapshot leaves the copy of a later one. */
    private synchronized void storeCopy(Key key, SeriesCopy copy) {
        if (!(cache.findValue(key).orElse(null) instanceof SeriesCopy cached && cached.version() > copy.version())) {
            cache.replaceValue(key, copy.sumBytes(), copy);
        }
    }

    private static Key createKey(Selection selection, SeriesSnapshotId snapshot, int ordinal) {
        return new Key(
                snapshot.getDriverNonce(), snapshot.getTableId(), selection.columnIndex, selection.times, ordinal);
    }

    /** Returns ascending ranges, each in one partition. */
    private static List<KeyRange> listMissingKeys(Selection selection, Map<Integer, Prefix> prefixes) {
        ListMultimap<TimeRange, Integer> ordinalsByTimes = ArrayListMultimap.create();
        prefixes.forEach((ordinal, prefix) ->
                prefix.findMissingTimes(selection).ifPresent(times -> ordinalsByTimes.put(times, ordinal)));
        List<KeyRange> ranges = new ArrayList<>();
        ordinalsByTimes
                .asMap()
                .forEach((times, ordinals) ->
                        ranges.addAll(SeriesRanges.listRanges(selection.codec, selection.extents, ordinals, times)));
        ranges.sort(Comparator.comparingLong(KeyRange::firstKey));
        return ranges;
    }

    /** Returns consecutive parts that have one element, or at most {@code maxRowCount} rows. */
    private static <E> List<List<E>> partitionByRows(List<E> elements, ToLongFunction<E> rowCounter, long maxRowCount) {
        List<List<E>> parts = new ArrayList<>();
        long partRowCount = 0;
        for (E element : elements) {
            long rowCount = rowCounter.applyAsLong(element);
            if (parts.isEmpty() || partRowCount + rowCount > maxRowCount) {
                parts.add(new ArrayList<>());
                partRowCount = 0;
            }
            parts.getLast().add(element);
            partRowCount += rowCount;
        }
        return parts;
    }

    private static Result completeCopies(
            Selection selection, Map<Integer, Prefix> prefixes, List<RangeExchange.Slices> ranges, int sortedRowCount) {
        long version = selection.snapshot instanceof SeriesSnapshotId snapshot ? snapshot.getVersion() : 0;
        Map<Integer, SeriesCopy> copies = new HashMap<>();
        prefixes.forEach((ordinal, prefix) -> copies.put(
                ordinal,
                prefix.endPartition == Long.MAX_VALUE
                        ? prefix.copy
                        : new SeriesCopy(version, new ArrayList<>(prefix.copy.segments()))));
        SeriesCopy.Codec encoder = new SeriesCopy.Codec();
        KeyValueBuffer pairs = new KeyValueBuffer();
        KeyValueSorter sorter = new KeyValueSorter();
        Runnable flush = () -> {
            sorter.sort(pairs);
            pairs.removeNulls();
            addSegments(pairs, selection.codec, encoder, copies);
            pairs.clear();
        };
        long fetchedByteCount = 0;
        try (Scratch scratch = Scratch.acquireForReading()) {
            for (RangeExchange.Slices slices : ranges) {
                slices.readParts(scratch.output(), input -> {
                    pairs.appendAll(scratch.decoder().decodeSlice(input));
                    if (pairs.size() >= sortedRowCount) {
                        flush.run();
                    }
                });
                flush.run();
                fetchedByteCount += slices.remoteByteCount();
            }
        }
        return new Result(copies, fetchedByteCount);
    }

    /** Adds a segment for each series of the sorted {@code pairs}, which lie in one partition. Overwrites their keys by times. */
    private static void addSegments(
            KeyValueBuffer pairs, KeyCodec codec, SeriesCopy.Codec encoder, Map<Integer, SeriesCopy> copies) {
        long[] keys = pairs.getKeys();
        for (int start = 0, end; start < pairs.size(); start = end) {
            long firstKey = keys[start];
            int ordinal = codec.decodeOrdinal(firstKey);
            long partition = codec.getPartition(firstKey);
            end = convertToTimes(
                    keys,
                    start,
                    pairs.size(),
                    codec.getPartitionKeys(partition, ordinal, ordinal).lastKey(),
                    codec);
            requireNonNull(copies.get(ordinal))
                    .segments()
                    .add(encoder.encodeSegment(partition, keys, pairs.getValues(), start, end - start));
        }
    }

    /** Returns the index of the first key after {@code lastKey}, which it leaves as it is. */
    private static int convertToTimes(long[] keys, int start, int count, long lastKey, KeyCodec codec) {
        long firstKey = keys[start];
        long firstTime = codec.decodeTime(firstKey);
        long timeStep = codec.timeStep();
        int index = start;
        for (; index < count && keys[index] <= lastKey; index++) {
            keys[index] = firstTime + (keys[index] - firstKey) * timeStep;
        }
        return index;
    }
}
