package io.arimadb.storage;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.DoublePredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * An immutable index from each deleted key to its latest deletion. A query costs a binary search, plus the tombstones
 * that it returns or the groups that it skips.
 */
public final class Tombstones {
    public static final Tombstones EMPTY = new Tombstones(List.of());

    /** The heap memory of an indexed tombstone, with its entry in the result of {@link #getDeletedKeys}. */
    public static final long BYTES_PER_TOMBSTONE = 96;

    private static final int GROUP_SIZE = 128;
    private static final int SAMPLE_COUNT = 64;

    /** Disjoint, in key order. */
    private final List<Tombstone> tombstones;

    private final CommitOrder[] latestOrdersByGroup;

    /** The last result of {@link #getDeletedKeys} for a wide range. The blocks of an unsorted load all share it. */
    private volatile Map.Entry<CommitOrder, KeyRangeSet> allDeletedKeys =
            Map.entry(CommitOrder.LAST, KeyRangeSet.EMPTY);

    private Tombstones(List<Tombstone> disjoint) {
        tombstones = List.copyOf(disjoint);
        latestOrdersByGroup = new CommitOrder[Math.ceilDiv(tombstones.size(), GROUP_SIZE)];
        Arrays.fill(latestOrdersByGroup, CommitOrder.FIRST);
        for (int index = 0; index < tombstones.size(); index++) {
            latestOrdersByGroup[index / GROUP_SIZE] = Comparators.max(
                    latestOrdersByGroup[index / GROUP_SIZE],
                    tombstones.get(index).commitOrder());
        }
    }

    /** Indexes tombstones that may overlap, in any order. */
    public static Tombstones of(List<Tombstone> tombstones) {
        return new Tombstones(resolveOverlaps(tombstones));
    }

    public Tombstones plus(List<Tombstone> added) {
        return added.isEmpty() ? this : new Tombstones(mergeLists(tombstones, resolveOverlaps(added)));
    }

    public Tombstones filter(Predicate<Tombstone> isRetained) {
        List<Tombstone> retained = tombstones.stream().filter(isRetained).toList();
        return retained.size() == size() ? this : new Tombstones(retained);
    }

    /** Returns the tombstones that equal none of {@code other}, in key order. */
    public List<Tombstone> listMissingFrom(Tombstones other) {
        List<Tombstone> missing = new ArrayList<>();
        int otherIndex = 0;
        for (Tombstone tombstone : tombstones) {
            while (otherIndex < other.size()
                    && other.tombstones.get(otherIndex).range().firstKey()
                            < tombstone.range().firstKey()) {
                otherIndex++;
            }
            if (otherIndex == other.size() || !other.tombstones.get(otherIndex).equals(tombstone)) {
                missing.add(tombstone);
            }
        }
        return missing;
    }

    /** Returns disjoint tombstones in key order. */
    public List<Tombstone> asList() {
        return tombstones;
    }

    public int size() {
        return tombstones.size();
    }

    public boolean isEmpty() {
        return tombstones.isEmpty();
    }

    /** Estimates from a sample how many tombstones delete keys of {@code range} from a block of {@code order}. */
    public double estimateCount(KeyRange range, CommitOrder order) {
        int startIndex = findStartIndex(range);
        double count = findEndIndex(range) - startIndex;
        return count == 0
                ? 0
                : count
                        * sampleFraction(position -> tombstones
                                .get(startIndex + (int) (position * count))
                                .commitOrder()
                                .isAfter(order));
    }

    /** Estimates from a sample the fraction of the keys of {@code range} that are deleted from a block of {@code order}. */
    public double estimateDeletedFraction(KeyRange range, CommitOrder order) {
        return sampleFraction(position -> {
            // The offset is halved, as it can exceed a long.
            double halfOffset = position * range.countKeys() / 2;
            long key = range.firstKey() + (long) halfOffset + (long) (halfOffset + 0.5);
            return deletesAll(new KeyRange(key, key), order);
        });
    }

    /** Returns the tombstones that can delete any of {@code keys} from a block of {@code order} or a later one. */
    public Tombstones select(KeySet keys, CommitOrder order) {
        return select(keys, KeyRangeSet.ALL, order);
    }

    /** As {@link #select(KeySet, CommitOrder)}, for those of {@code keys} that are in {@code extents}. */
    public Tombstones select(KeySet keys, KeyRangeSet extents, CommitOrder order) {
        List<Tombstone> selected = new ArrayList<>();
        for (KeyRange extent : extents.ranges()) {
            for (KeyRange part = keys.findFirstRange(extent); part != null; ) {
                streamLaterIndexes(part, order)
                        .mapToObj(tombstones::get)
                        .filter(tombstone ->
                                selected.isEmpty() || !selected.getLast().equals(tombstone))
                        .forEachOrdered(selected::add);
                int nextIndex = findEndIndex(part);
                part = nextIndex == size()
                        ? null
                        : keys.findRangeAfter(tombstones.get(nextIndex).range().firstKey() - 1, extent);
            }
        }
        return selected.size() == size() ? this : new Tombstones(selected);
    }

    /** Returns ranges that, within {@code range}, are exactly the keys deleted from a block of {@code order}. */
    public KeyRangeSet getDeletedKeys(KeyRange range, CommitOrder order) {
        if (isEmpty()) {
            return KeyRangeSet.EMPTY;
        }
        if (2 * (findEndIndex(range) - findStartIndex(range)) <= size()) {
            return collectDeletedKeys(range, order);
        }
        Map.Entry<CommitOrder, KeyRangeSet> entry = allDeletedKeys;
        if (!entry.getKey().equals(order)) {
            entry = Map.entry(order, collectDeletedKeys(KeyRange.ALL, order));
            allDeletedKeys = entry;
        }
        return entry.getValue();
    }

    private KeyRangeSet collectDeletedKeys(KeyRange range, CommitOrder order) {
        return new KeyRangeSet(streamLaterIndexes(range, order)
                .mapToObj(index -> tombstones.get(index).range())
                .toList());
    }

    /** Returns whether any key of {@code range} is deleted from a block of {@code order}. */
    public boolean deletesAny(KeyRange range, CommitOrder order) {
        return !isEmpty() && streamLaterIndexes(range, order).findFirst().isPresent();
    }

    /** Returns whether every key of {@code range} is deleted from a block of {@code order}. */
    public boolean deletesAll(KeyRange range, CommitOrder order) {
        return deletesAll(tombstones, range, order);
    }

    /** As {@link #deletesAll(KeyRange, CommitOrder)}, for those of {@code keys} that are in {@code extent}. */
    public boolean deletesAll(KeySet keys, KeyRange extent, CommitOrder order) {
        for (KeyRange part = keys.findFirstRange(extent); part != null; ) {
            if (!deletesAll(part, order)) {
                return false;
            }
            part = keys.findRangeAfter(
                    tombstones.get(findEndIndex(part) - 1).range().lastKey(), extent);
        }
        return true;
    }

    /** As {@link #deletesAll(KeyRange, CommitOrder)}, for disjoint {@code tombstones} in key order. */
    @VisibleForTesting
    static boolean deletesAll(List<Tombstone> tombstones, KeyRange range, CommitOrder order) {
        // Clustering deletes an unsorted block's keys in ascending order, so the scan below would fail only at its end.
        if (range.firstKey() < range.lastKey()
                && !deletesAll(tombstones, new KeyRange(range.lastKey(), range.lastKey()), order)) {
            return false;
        }
        long nextKey = range.firstKey();
        for (int index = KeyRange.findStartIndex(Lists.transform(tombstones, Tombstone::range), range);
                index < tombstones.size();
                index++) {
            Tombstone tombstone = tombstones.get(index);
            if (tombstone.range().firstKey() > nextKey
                    || !tombstone.commitOrder().isAfter(order)) {
                return false;
            }
            if (tombstone.range().lastKey() >= range.lastKey()) {
                return true;
            }
            nextKey = tombstone.range().lastKey() + 1;
        }
        return false;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Tombstones that && tombstones.equals(that.tombstones);
    }

    @Override
    public int hashCode() {
        return tombstones.hashCode();
    }

    /** Returns the fraction of evenly spaced positions between 0 and 1 that pass {@code test}. */
    private static double sampleFraction(DoublePredicate test) {
        return (double) IntStream.range(0, SAMPLE_COUNT)
                        .filter(sample -> test.test((sample + 0.5) / SAMPLE_COUNT))
                        .count()
                / SAMPLE_COUNT;
    }

    private IntStream streamLaterIndexes(KeyRange range, CommitOrder order) {
        int endIndex = findEndIndex(range);
        return IntStream.iterate(
                findLaterIndex(findStartIndex(range), endIndex, order),
                index -> index < endIndex,
                index -> findLaterIndex(index + 1, endIndex, order));
    }

    private int findLaterIndex(int startIndex, int endIndex, CommitOrder order) {
        int index = startIndex;
        while (index < endIndex && !tombstones.get(index).commitOrder().isAfter(order)) {
            int group = index / GROUP_SIZE;
            index = latestOrdersByGroup[group].isAfter(order) ? index + 1 : (group + 1) * GROUP_SIZE;
        }
        return index;
    }

    private int findStartIndex(KeyRange range) {
        return KeyRange.findStartIndex(Lists.transform(tombstones, Tombstone::range), range);
    }

    private int findEndIndex(KeyRange range) {
        return KeyRange.findEndIndex(Lists.transform(tombstones, Tombstone::range), range);
    }

    private static List<Tombstone> resolveOverlaps(List<Tombstone> tombstones) {
        boolean isResolved = IntStream.range(1, tombstones.size())
                .allMatch(index -> tombstones.get(index - 1).range().lastKey()
                        < tombstones.get(index).range().firstKey());
        int middleIndex = tombstones.size() / 2;
        return isResolved
                ? tombstones
                : mergeLists(
                        resolveOverlaps(tombstones.subList(0, middleIndex)),
                        resolveOverlaps(tombstones.subList(middleIndex, tombstones.size())));
    }

    /** Where two lists of disjoint tombstones overlap, the later tombstone takes the keys. */
    private static List<Tombstone> mergeLists(List<Tombstone> first, List<Tombstone> second) {
        List<Tombstone> merged = new ArrayList<>(first.size() + second.size());
        Deque<Tombstone> left = new ArrayDeque<>(first);
        Deque<Tombstone> right = new ArrayDeque<>(second);
        while (!left.isEmpty() && !right.isEmpty()) {
            KeyRange leftRange = left.element().range();
            KeyRange rightRange = right.element().range();
            if (!leftRange.overlaps(rightRange)) {
                merged.add((leftRange.firstKey() < rightRange.firstKey() ? left : right).remove());
            } else if (left.element().commitOrder().isAfter(right.element().commitOrder())) {
                cutTombstone(right, leftRange, merged);
            } else {
                cutTombstone(left, rightRange, merged);
            }
        }
        merged.addAll(left);
        merged.addAll(right);
        return merged;
    }

    /** Removes {@code range} from the head of {@code queue}, and moves the part before it to {@code merged}. */
    private static void cutTombstone(Deque<Tombstone> queue, KeyRange range, List<Tombstone> merged) {
        Tombstone head = queue.remove();
        if (head.range().firstKey() < range.firstKey()) {
            merged.add(head.withKeys(head.range().firstKey(), range.firstKey() - 1));
        }
        if (head.range().lastKey() > range.lastKey()) {
            queue.push(head.withKeys(range.lastKey() + 1, head.range().lastKey()));
        }
    }
}
