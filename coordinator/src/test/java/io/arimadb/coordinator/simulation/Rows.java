package io.arimadb.coordinator.simulation;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.math.LongMath;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.Tombstones;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** An immutable multiset of rows, in key order. Each stands for {@link SimulatedCluster#rowWeight} rows with its key. */
record Rows(List<Row> list) {
    static final Rows EMPTY = new Rows(List.of());

    /** The value is random, so it identifies the row. */
    record Row(long key, long value) {}

    Rows {
        list = ImmutableList.sortedCopyOf(Comparator.comparingLong(Row::key).thenComparingLong(Row::value), list);
    }

    static Rows concatenate(Collection<Rows> parts) {
        List<Row> rows = new ArrayList<>();
        parts.forEach(part -> rows.addAll(part.list));
        return new Rows(rows);
    }

    int size() {
        return list.size();
    }

    KeyRange getKeyRange() {
        return new KeyRange(list.getFirst().key, list.getLast().key);
    }

    Rows selectKeys(KeyRange keys) {
        List<KeyRange> rowKeys = Lists.transform(list, row -> new KeyRange(row.key, row.key));
        return new Rows(list.subList(KeyRange.findStartIndex(rowKeys, keys), KeyRange.findEndIndex(rowKeys, keys)));
    }

    Rows deleteKeys(KeyRangeSet keys) {
        return keys.isEmpty()
                ? this
                : new Rows(list.stream().filter(row -> !keys.contains(row.key)).toList());
    }

    /** Returns the rows that are visible if this is a block of {@code order}. */
    Rows applyTombstones(Tombstones tombstones, CommitOrder order) {
        return list.isEmpty() ? this : deleteKeys(tombstones.getDeletedKeys(getKeyRange(), order));
    }

    /** Returns the non-empty intervals that planning must find, by halving the key space. */
    List<KeyRange> listChunkIntervals() {
        return streamChunkIntervals(KeyRange.ALL).toList();
    }

    double sumValues() {
        return (double) list.stream().mapToLong(Row::value).sum();
    }

    /** Names the rows that this has more often and less often than {@code expected}. */
    String describeDifference(Rows expected) {
        Multiset<Row> actualRows = LinkedHashMultiset.create(list);
        Multiset<Row> expectedRows = LinkedHashMultiset.create(expected.list);
        return "extra rows %.300s, missing rows %.300s"
                .formatted(
                        Multisets.difference(actualRows, expectedRows), Multisets.difference(expectedRows, actualRows));
    }

    private Stream<KeyRange> streamChunkIntervals(KeyRange keys) {
        if (size() <= SimulatedCluster.CHUNK_CAPACITY || keys.firstKey() == keys.lastKey()) {
            return list.isEmpty() ? Stream.empty() : Stream.of(keys);
        }
        long middleKey = LongMath.mean(keys.firstKey(), keys.lastKey());
        return Stream.of(new KeyRange(keys.firstKey(), middleKey), new KeyRange(middleKey + 1, keys.lastKey()))
                .flatMap(half -> selectKeys(half).streamChunkIntervals(half));
    }
}
