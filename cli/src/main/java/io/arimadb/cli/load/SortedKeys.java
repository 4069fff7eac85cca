package io.arimadb.cli.load;

import com.google.common.collect.Comparators;
import com.google.common.math.LongMath;
import io.arimadb.storage.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The keys of a set of rows, with duplicates. */
final class SortedKeys {
    private final long[] keys;
    private final BitSet matchedIndexes = new BitSet(0);

    SortedKeys(LongStream unsortedKeys) {
        keys = unsortedKeys.toArray();
        Arrays.parallelSort(keys);
    }

    LongStream streamKeys() {
        return Arrays.stream(keys);
    }

    boolean contains(long key) {
        return Arrays.binarySearch(keys, key) >= 0;
    }

    /** Marks an occurrence of {@code key} as matched. Returns false if it has no unmatched occurrence. */
    boolean matchOccurrence(long key) {
        int index = Arrays.binarySearch(keys, key);
        if (index < 0) {
            return false;
        }
        while (index > 0 && keys[index - 1] == key) {
            index--;
        }
        index = matchedIndexes.nextClearBit(index);
        if (index == keys.length || keys[index] != key) {
            return false;
        }
        matchedIndexes.set(index);
        return true;
    }

    /**
     * Returns the largest spacing that counts as one step of a regular series, or 0 if the keys are irregular. The
     * tolerance of an eighth admits months and days with a clock change.
     */
    private long findMaxStep() {
        long[] spacings = sortSpacings();
        if (spacings.length < 2) {
            return 0;
        }
        long median = spacings[(spacings.length - 1) / 2];
        long stepCount = Arrays.stream(spacings)
                .filter(spacing -> isSimilarSpacing(spacing, median))
                .count();
        return 2 * stepCount > spacings.length ? median + median / 8 : 0;
    }

    /** Covers the keys with one range for each run of regular steps. The runs affect only the cost of a DELETE. */
    List<KeyRange> findRuns() {
        long maxStep = findMaxStep();
        List<KeyRange> ranges = new ArrayList<>();
        int firstIndex = 0;
        for (int index = 1; index <= keys.length; index++) {
            if (index == keys.length || getSpacing(index) > maxStep) {
                ranges.add(new KeyRange(keys[firstIndex], keys[index - 1]));
                firstIndex = index;
            }
        }
        return ranges;
    }

    /** Covers sorted, disjoint {@code ranges} with at most {@code maxCount}, by closing all but the largest gaps. */
    static List<KeyRange> joinClosestRanges(List<KeyRange> ranges, long maxCount) {
        if (ranges.size() <= maxCount) {
            return ranges;
        }
        Set<Integer> startIndexes = new HashSet<>(IntStream.range(1, ranges.size())
                .boxed()
                .collect(Comparators.greatest(
                        (int) maxCount - 1,
                        Comparator.comparingLong(index -> LongMath.saturatedSubtract(
                                ranges.get(index).firstKey(),
                                ranges.get(index - 1).lastKey())))));
        List<KeyRange> joined = new ArrayList<>();
        for (int index = 0; index < ranges.size(); index++) {
            KeyRange range = ranges.get(index);
            joined.add(
                    index == 0 || startIndexes.contains(index)
                            ? range
                            : joined.removeLast().span(range));
        }
        return joined;
    }

    private static boolean isSimilarSpacing(long spacing, long step) {
        return Math.abs(spacing - step) <= step / 8;
    }

    private long[] sortSpacings() {
        long[] spacings = IntStream.range(1, keys.length)
                .mapToLong(this::getSpacing)
                .filter(spacing -> spacing > 0)
                .toArray();
        Arrays.parallelSort(spacings);
        return spacings;
    }

    private long getSpacing(int index) {
        return LongMath.saturatedSubtract(keys[index], keys[index - 1]);
    }
}
