package io.arimadb.worker.chunk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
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
import io.arimadb.storage.SeriesKeys;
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

    /** The headers of the slice and of the segment that a series has in each partition with a row. */
    private static final long BYTES_PER_PARTITION = 160;

    /** The entries of a series in the request, the response and the maps. */
    private static final long BYTES_PER_SERIES = 512;

    /** The slices of a group then fit in one response. */
    private static final long MAX_GROUP_BYTES = BYTES_PER_ENCODED_ROW << 22;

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
            @Nullable SeriesSnapshotId snapshot) {
        /** Returns the memory of the slices and the copy of {@code item}. */
        public long estimateBytes(Item item) {
            return BYTES_PER_SERIES + estimateRowBytes(item);
        }

        private long estimateRowBytes(Item item) {
            long partitionCount = extents.isEmpty()
                    ? 0
                    : 1
                            + codec.getPartition(extents.getLast().lastKey())
                            - codec.getPartition(extents.getFirst().firstKey());
            return BYTES_PER_ENCODED_ROW * item.rowCount
                    + BYTES_PER_PARTITION * Math.min(item.rowCount, partitionCount);
        }
    }

    /**
     * A series to read.
     *
     * @param rowCount an estimate of the stored rows, which sizes the reservation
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
    public <E, R> List<R> mapGroups(List<E> elements, ToLongFunction<E> byteEstimator, Function<List<E>, R> task) {
        long maxByteCount = Math.min(
                Math.max(
                        elements.stream().mapToLong(byteEstimator).sum() / (getConcurrency() - 1),
                        BYTES_PER_ENCODED_ROW * MAX_SORTED_ROW_COUNT),
                getMaxGroupBytes());
        return TaskGroup.mapConcurrently(
                partitionBySize(elements, byteEstimator, maxByteCount), getConcurrency(), task);
    }

    /** One more than the threads, so that fetching overlaps decoding. */
    private int getConcurrency() {
        return exchange.executor().getThreadCount() + 1;
    }

    private long getMaxGroupBytes() {
        return Math.min(MAX_GROUP_BYTES, exchange.budget().getMaxShareBytes() / 4 * 3 / getConcurrency());
    }

    /**
     * Reserves the memory of {@code items}, which have distinct ordinals, and applies {@code consumer} to their copies on the executor.
     *
     * @param storesCopies whether to cache the copies that were not complete
     */
    public <R> R readSeries(Selection selection, List<Item> items, boolean storesCopies, Function<Result, R> consumer) {
        return readInParts(selection, items, storesCopies, 0, consumer).getFirst();
    }

    /**
     * As {@link #readSeries}, for {@code items} that may exceed a group of {@link #mapGroups}. It applies {@code consumer} to consecutive parts of them in turn.
     *
     * @param consumerBytes the memory that {@code consumer} keeps between the parts
     */
    <R> List<R> readInParts(
            Selection selection,
            List<Item> items,
            boolean storesCopies,
            long consumerBytes,
            Function<Result, R> consumer) {
        List<List<Item>> parts = partitionBySize(items, selection::estimateBytes, getMaxGroupBytes());
        long partBytes = parts.stream()
                .mapToLong(part -> estimateBytes(selection, part, findMaxRowCount(part)))
                .max()
                .orElse(0);
        try (MemoryBudget.Reservation _ = reserveMemory(selection, partBytes + consumerBytes)) {
            List<R> results = new ArrayList<>();
            for (List<Item> part : parts) {
                Result result = fetchCopies(selection, part, storesCopies, _ -> {});
                results.add(exchange.executor().call(selection.source.getQueueKey(), () -> consumer.apply(result)));
            }
            return results;
        }
    }

    /**
     * As {@link #readSeries}, for row counts that are only estimates. Returns empty if the series need more memory than those allow
     * for, or one has more than {@code maxRowCount} rows.
     */
    public <R> Optional<R> tryReadSeries(
            Selection selection, List<Item> items, long maxRowCount, Function<Result, R> consumer) {
        long reservedRowCount = Math.min(maxRowCount, ESTIMATE_FACTOR * findMaxRowCount(items));
        AtomicLong remainingBytes = new AtomicLong(
                items.stream().mapToLong(selection::estimateRowBytes).sum() / 2);
        try (MemoryBudget.Reservation _ = reserveMemory(selection, estimateBytes(selection, items, reservedRowCount))) {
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

    private MemoryBudget.Reservation reserveMemory(Selection selection, long byteCount) {
        return exchange.reserveMemory(
                ReadingsReader.createTemplate(selection.source).build(), byteCount);
    }

    /** {@code maxRowCount} bounds the rows of one series. */
    private static long estimateBytes(Selection selection, List<Item> items, long maxRowCount) {
        return items.stream().mapToLong(selection::estimateBytes).sum()
                + (BYTES_PER_LONE_ROW - BYTES_PER_ENCODED_ROW) * Math.max(chooseSortedRowCount(items), maxRowCount);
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
        List<KeyRange> ranges = listMissingKeys(selection, items, prefixes);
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

    /** Returns the ranges of the request. Corners enclose no more series than are sorted at once, so that a series gets one segment in each partition. */
    private static List<KeyRange> listMissingKeys(
            Selection selection, List<Item> items, Map<Integer, Prefix> prefixes) {
        ListMultimap<TimeRange, Item> itemsByTimes = ArrayListMultimap.create();
        for (Item item : ImmutableList.sortedCopyOf(Comparator.comparingInt(Item::ordinal), items)) {
            requireNonNull(prefixes.get(item.ordinal))
                    .findMissingTimes(selection)
                    .ifPresent(times -> itemsByTimes.put(times, item));
        }
        boolean usesCorners = selection.source.hasCornerCodec();
        long maxRowCount = usesCorners ? chooseSortedRowCount(items) : Long.MAX_VALUE;
        List<KeyRange> ranges = new ArrayList<>();
        for (TimeRange times : itemsByTimes.keySet()) {
            for (List<Item> part : partitionBySize(itemsByTimes.get(times), Item::rowCount, maxRowCount)) {
                SeriesKeys keys = SeriesKeys.of(selection.codec, Lists.transform(part, Item::ordinal), List.of(times));
                ranges.addAll(SeriesRanges.listRanges(keys, selection.extents, usesCorners));
            }
        }
        ranges.sort(Comparator.comparingLong(KeyRange::firstKey));
        return ranges;
    }

    /** Returns consecutive parts that have one element, or a size of at most {@code maxSize}. */
    private static <E> List<List<E>> partitionBySize(List<E> elements, ToLongFunction<E> sizeGetter, long maxSize) {
        List<List<E>> parts = new ArrayList<>();
        long partSize = 0;
        for (E element : elements) {
            long size = sizeGetter.applyAsLong(element);
            if (parts.isEmpty() || partSize + size > maxSize) {
                parts.add(new ArrayList<>());
                partSize = 0;
            }
            parts.getLast().add(element);
            partSize += size;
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
        prefixes.forEach((ordinal, prefix) -> {
            if (prefix.endPartition != Long.MAX_VALUE) {
                requireNonNull(copies.get(ordinal))
                        .segments()
                        .sort(Comparator.comparingLong(SeriesCopy.Segment::partition));
            }
        });
        return new Result(copies, fetchedByteCount);
    }

    /** Adds a segment for each series and partition of the sorted {@code pairs}. Overwrites their keys by times. */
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
