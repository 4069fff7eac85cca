package io.arimadb.coordinator.catalog;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeySet;
import io.arimadb.storage.Tombstone;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the blocks of some series in a table that is keyed by series, without visiting the manifest for each task. Immutable.
 *
 * <p>A load in the order of the series gives <i>series blocks</i>: each has several series across partitions, and shares only its first and its last one with
 * other such blocks. See journal/million-series.md.
 */
public final class SeriesBlockIndex {
    /** By the identity of a manifest. */
    private static final Cache<Map<BlockId, BlockEntry>, SeriesBlockIndex> INDEXES = CacheBuilder.newBuilder()
            .weakKeys()
            .concurrencyLevel(1)
            .maximumSize(32)
            .build();

    private final List<BlockEntry> blocks;
    private final int[] firstOrdinals;
    private final int[] lastOrdinals;
    private final List<BlockEntry> seriesBlocks;

    /** By first ordinal: the series blocks, or if they have fewer rows, the blocks of the fullest partition. Clustering gives a series' other partitions the same replicas. */
    private final NavigableMap<Long, BlockEntry> mainBlocks = new TreeMap<>();

    private final KeyCodec codec;
    private final List<KeyRange> extents;

    private SeriesBlockIndex(TableSnapshot table) {
        codec = table.schema().getKeyCodec();
        blocks = List.copyOf(table.getBlocks());
        firstOrdinals = new int[blocks.size()];
        lastOrdinals = new int[blocks.size()];
        for (int index = 0; index < blocks.size(); index++) {
            KeyRange ordinals = getOrdinals(blocks.get(index));
            firstOrdinals[index] = (int) ordinals.firstKey();
            lastOrdinals[index] = (int) ordinals.lastKey();
        }
        seriesBlocks = selectDisjointBlocks(
                blocks.stream().filter(BlockEntry::hasOrdinals).toList());
        Collection<List<BlockEntry>> partitions = blocks.stream()
                .filter(block -> !codec.spansPartitions(block.keyRange()))
                .collect(Collectors.groupingBy(
                        block -> codec.getPartition(block.keyRange().firstKey())))
                .values();
        Stream.concat(Stream.of(seriesBlocks), partitions.stream().map(this::selectDisjointBlocks))
                .max(Comparator.comparingLong(disjoint ->
                        disjoint.stream().mapToLong(BlockEntry::rowCount).sum()))
                .orElseThrow()
                .forEach(block -> mainBlocks.put(getOrdinals(block).firstKey(), block));
        extents = codec.coverPartitions(Lists.transform(blocks, BlockEntry::keyRange));
    }

    public static SeriesBlockIndex of(TableSnapshot table) {
        return INDEXES.asMap().computeIfAbsent(table.blocksById(), _ -> new SeriesBlockIndex(table));
    }

    /** Returns the blocks of any {@code table} that pass {@link TableSnapshot#createBlockFilter}, in the order of their ids. */
    public static List<BlockEntry> listBlocks(TableSnapshot table, KeySet keys) {
        Predicate<BlockEntry> filter = table.createBlockFilter(keys);
        if (!table.schema().hasSeriesColumn() || keys.isEmpty()) {
            return table.getBlocks().stream().filter(filter).toList();
        }
        List<KeyRange> ordinals =
                keys.decodeOrdinals(table.schema().getKeyCodec()).ranges();
        return of(table)
                .selectBlocks(
                        (int) ordinals.getFirst().firstKey(),
                        (int) ordinals.getLast().lastKey(),
                        filter);
    }

    /** Returns whether series blocks that no tombstone touches have at least {@code fraction} of the stored rows of any {@code table}. */
    public static boolean isOrderedBySeries(TableSnapshot table, double fraction) {
        if (!table.schema().hasSeriesColumn()) {
            return false;
        }
        KeyRangeSet deletedOrdinals = table.schema()
                .getKeyCodec()
                .decodeOrdinals(Lists.transform(table.tombstones().asList(), Tombstone::range));
        long rowCount = of(table).seriesBlocks.stream()
                .filter(block -> !deletedOrdinals.overlaps(block.ordinals()))
                .mapToLong(BlockEntry::rowCount)
                .sum();
        return rowCount > 0 && rowCount >= fraction * table.sumStoredRows();
    }

    /** Returns ranges of whole partitions that hold all blocks. */
    public List<KeyRange> getExtents() {
        return extents;
    }

    /** Returns a block whose replicas probably store most of the series at {@code ordinal}. */
    public Optional<BlockEntry> findMainBlock(int ordinal) {
        return Optional.ofNullable(mainBlocks.floorEntry((long) ordinal))
                .map(Map.Entry::getValue)
                .filter(block -> getOrdinals(block).contains(ordinal));
    }

    /** Returns a range that encloses the ordinals of the series of {@code block}. */
    public KeyRange getOrdinals(BlockEntry block) {
        if (block.hasOrdinals()) {
            return block.ordinals();
        }
        List<KeyRange> ranges = codec.decodeOrdinals(List.of(block.keyRange())).ranges();
        return ranges.getFirst().span(ranges.getLast());
    }

    /** By interval scheduling, so a block of many series, as from a day's append, displaces none of those that it encloses. */
    private List<BlockEntry> selectDisjointBlocks(List<BlockEntry> candidates) {
        List<BlockEntry> selected = new ArrayList<>();
        long lastOrdinal = 0;
        for (BlockEntry block : ImmutableList.sortedCopyOf(
                Comparator.comparingLong(candidate -> getOrdinals(candidate).lastKey()), candidates)) {
            KeyRange ordinals = getOrdinals(block);
            if (ordinals.firstKey() >= lastOrdinal && ordinals.firstKey() < ordinals.lastKey()) {
                selected.add(block);
                lastOrdinal = ordinals.lastKey();
            }
        }
        return selected;
    }

    private List<BlockEntry> selectBlocks(int firstOrdinal, int lastOrdinal, Predicate<BlockEntry> filter) {
        List<BlockEntry> selected = new ArrayList<>();
        for (int index = 0; index < firstOrdinals.length; index++) {
            if (firstOrdinals[index] <= lastOrdinal
                    && lastOrdinals[index] >= firstOrdinal
                    && filter.test(blocks.get(index))) {
                selected.add(blocks.get(index));
            }
        }
        return selected;
    }
}
