package io.arimadb.cli.load;

import com.google.common.collect.Comparators;
import com.google.common.math.LongMath;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The keys of a set of rows, with duplicates. */
final class SortedKeys {
    /** Scattered corrections seldom have this many equal spacings in a row. */
    private static final int MIN_EQUAL_SPACING_COUNT = 8;

    /** Among the corrections of many series, some have three evenly spaced keys by chance. */
    private static final int MIN_EVEN_KEY_COUNT = 4;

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

    /** Returns whether {@code key} is absent, and its two neighbors are at most {@code maxSpacing} apart. */
    boolean isBetweenNeighbors(long key, long maxSpacing) {
        int nextIndex = -Arrays.binarySearch(keys, key) - 1;
        return nextIndex > 0 && nextIndex < keys.length && getSpacing(nextIndex) <= maxSpacing;
    }

    /**
     * Returns the largest spacing that counts as one step of a regular series, or 0 if the keys are irregular. The
     * tolerance of an eighth admits months and days with a clock change.
     */
    long findMaxStep() {
        return findMaxStep(sortSpacings());
    }

    /** Like {@link #findMaxStep()}, but a few spacings must all be similar, or mostly equal: two are often similar by chance. */
    long findEvidentMaxStep() {
        long[] spacings = sortSpacings();
        if (spacings.length == 0 || spacings.length >= MIN_EQUAL_SPACING_COUNT) {
            return findMaxStep(spacings);
        }
        long median = spacings[(spacings.length - 1) / 2];
        boolean isEvident = Arrays.stream(spacings).allMatch(spacing -> isSimilarSpacing(spacing, median))
                || 2
                                * Arrays.stream(spacings)
                                        .filter(spacing -> spacing == median)
                                        .count()
                        > spacings.length;
        return isEvident ? findMaxStep(spacings) : 0;
    }

    private static long findMaxStep(long[] spacings) {
        if (spacings.length < 2) {
            return 0;
        }
        long median = spacings[(spacings.length - 1) / 2];
        long stepCount = Arrays.stream(spacings)
                .filter(spacing -> isSimilarSpacing(spacing, median))
                .count();
        return 2 * stepCount > spacings.length ? median + median / 8 : 0;
    }

    /** Returns one range for each run of steps. */
    List<KeyRange> findRuns(long maxStep) {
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

    /** Returns the spacings above {@code maxStep} that satisfy {@code isStep}, or belong to a long run of similar ones or to evenly spaced keys. */
    KeyRangeSet findCoarseRanges(long maxStep, BiPredicate<KeyRange, Long> isStep) {
        List<KeyRange> ranges = new ArrayList<>();
        int minRunLength = isEvenlySpaced() ? 1 : MIN_EQUAL_SPACING_COUNT;
        long runFirstKey = 0;
        long runSpacing = 0;
        int runLength = 0;
        for (int index = 1; index < keys.length; index++) {
            long spacing = getSpacing(index);
            if (spacing == 0) {
                continue;
            }
            if (!isSimilarSpacing(spacing, runSpacing)) {
                runFirstKey = keys[index - 1];
                runSpacing = spacing;
                runLength = 0;
            }
            boolean isLongRun = ++runLength >= minRunLength;
            KeyRange range = new KeyRange(isLongRun ? runFirstKey : keys[index - 1], keys[index]);
            if (spacing > maxStep && (isLongRun || isStep.test(range, spacing))) {
                boolean extendsLast = !ranges.isEmpty() && ranges.getLast().overlaps(range);
                ranges.add(extendsLast ? ranges.removeLast().span(range) : range);
            }
        }
        return new KeyRangeSet(ranges);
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

    private boolean isEvenlySpaced() {
        return keys.length >= MIN_EVEN_KEY_COUNT
                && IntStream.range(2, keys.length).allMatch(index -> getSpacing(index) == getSpacing(1));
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
