package io.arimadb.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeyValueSorterTest {
    enum KeyDistribution {
        GRID,
        TIMESTAMP_GRID,
        GRID_WITH_GAPS,
        GRID_WITH_DUPLICATES,
        GRID_WITH_ONE_DUPLICATE,
        GRID_WITH_ONE_OFFSET_KEY,
        GRID_WITH_OUTLIER,
        FEW_KEYS,
        EXTREME_KEYS,
        JITTERED,
        RANDOM;

        long createKey(int index, Random random) {
            return switch (this) {
                case GRID -> index - 1000L;
                case TIMESTAMP_GRID -> 1_700_000_000_000_001L + index * 1_800_000_000L;
                case GRID_WITH_GAPS -> 3L * (index + index / 7);
                case GRID_WITH_DUPLICATES -> 60L * random.nextInt(index + 1);
                case GRID_WITH_ONE_DUPLICATE -> index == 5 ? 6 : index;
                case GRID_WITH_ONE_OFFSET_KEY -> 60L * index + (index == 9 ? 1 : 0);
                case GRID_WITH_OUTLIER -> index == 1 ? Long.MIN_VALUE : index;
                case FEW_KEYS -> random.nextInt(3);
                case EXTREME_KEYS -> random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
                case JITTERED -> index * 1_000_000L + random.nextInt(50_000);
                case RANDOM -> random.nextLong();
            };
        }
    }

    @ParameterizedTest
    @EnumSource
    void gridSorterKeepsEveryNonNullPair(KeyDistribution distribution) {
        Random random = new Random(2);
        GridSorter sorter = new GridSorter();
        double[] specialValues = {KeyValueBuffer.NULL_VALUE, Double.NaN, Double.NEGATIVE_INFINITY};
        for (int count : new int[] {1, 3, 70_000, 3000, 64, 65, 300}) {
            long[] keys = IntStream.range(0, count)
                    .mapToLong(index -> distribution.createKey(index, random))
                    .toArray();
            Collections.shuffle(Longs.asList(keys), random);
            sorter.reset(new KeyRange(Longs.min(keys), Longs.max(keys)), count);
            Multiset<Map.Entry<Long, Double>> expected = HashMultiset.create();
            for (long key : keys) {
                double value = random.nextInt(20) == 0 ? specialValues[random.nextInt(3)] : random.nextDouble();
                addPair(sorter, key, value);
                expected.add(Map.entry(key, value), KeyValueBuffer.isNull(value) ? 0 : 1);
            }

            sorter.fillSlots();

            assertSortedPairs(sorter.mergePairs(), expected);
        }
    }

    @Test
    void gridIsFullWithoutGapsAndDuplicates() {
        GridSorter sorter = new GridSorter();
        assertThat(fillGrid(sorter, KeyValueBuffer.NULL_VALUE)).isFalse();
        assertThat(fillGrid(sorter, Double.NaN)).isFalse();
        assertThat(fillGrid(sorter, 0, 1)).isFalse();
        assertThat(fillGrid(sorter, KeyValueBuffer.NULL_VALUE, 0)).isTrue();

        GridSorter.Slots grid = sorter.getSlots();
        assertThat(grid.firstKey()).isEqualTo(-993);
        assertThat(grid.keyStep()).isEqualTo(10);
        assertThat(Arrays.copyOf(grid.values(), grid.count()))
                .isEqualTo(IntStream.range(0, 100).asDoubleStream().toArray());
    }

    /** Adds {@code firstKeyValues} at the first of 100 evenly spaced keys, and its index at each other key. */
    private static boolean fillGrid(GridSorter sorter, double... firstKeyValues) {
        sorter.reset(new KeyRange(-1000, -1), 99 + firstKeyValues.length);
        IntStream.range(1, 100).forEach(index -> addPair(sorter, -993 + 10L * index, index));
        Arrays.stream(firstKeyValues).forEach(value -> addPair(sorter, -993, value));
        return sorter.fillSlots();
    }

    private static void addPair(GridSorter sorter, long key, double value) {
        KeyValueBuffer pair = new KeyValueBuffer();
        pair.append(key, value);
        sorter.addPairs(pair);
    }

    @ParameterizedTest
    @EnumSource
    void agreesWithStableComparisonSort(KeyDistribution distribution) {
        Random random = new Random(1);
        KeyValueSorter sorter = new KeyValueSorter();
        KeyValueBuffer pairs = new KeyValueBuffer();
        for (int count : new int[] {0, 1, 2, 3, 70_000, 17, 64, 65, 5000, 300}) {
            long[] keys = IntStream.range(0, count)
                    .mapToLong(index -> distribution.createKey(index, random))
                    .toArray();
            Collections.shuffle(Longs.asList(keys), random);
            pairs.clear();
            IntStream.range(0, count).forEach(index -> pairs.append(keys[index], index));
            double[] expectedValues = IntStream.range(0, count)
                    .boxed()
                    .sorted(Comparator.comparingLong(index -> keys[index]))
                    .mapToDouble(index -> index)
                    .toArray();

            sorter.sort(pairs);

            assertThat(Arrays.copyOf(pairs.getKeys(), pairs.size()))
                    .isEqualTo(Arrays.stream(keys).sorted().toArray());
            assertThat(Arrays.copyOf(pairs.getValues(), pairs.size())).isEqualTo(expectedValues);
        }
    }

    /** Runs of consecutive keys bypass the buckets. Later runs overlap them, leave the grid or have special values. */
    @Property(seed = "1", tries = 200)
    void sortsRunsOfConsecutiveKeys(@ForAll long seed) {
        Random random = new Random(seed);
        double[] specialValues = {KeyValueBuffer.NULL_VALUE, Double.NaN, Double.NEGATIVE_INFINITY, -Double.MAX_VALUE};
        GridSorter sorter = new GridSorter();
        for (int round = 0; round < 2; round++) {
            sorter.reset(new KeyRange(-1000, random.nextBoolean() ? 9000 : 1L << 40), 2000);
            Multiset<Map.Entry<Long, Double>> expected = HashMultiset.create();
            for (int run = 0; run < 10; run++) {
                KeyValueBuffer pairs = new KeyValueBuffer();
                int count = run == 0 ? 100 : random.nextInt(150);
                long key = -993 + 10L * random.nextInt(800) + (random.nextInt(10) == 0 ? 1 : 0);
                for (int index = 0; index < count; index++) {
                    double value = random.nextInt(300) == 0 ? specialValues[random.nextInt(4)] : random.nextDouble();
                    pairs.append(key, value);
                    expected.add(Map.entry(key, value), KeyValueBuffer.isNull(value) ? 0 : 1);
                    key += random.nextInt(200) == 0 ? 20 * random.nextInt(2) : 10;
                }
                sorter.addPairs(pairs);
            }

            sorter.fillSlots();

            assertSortedPairs(sorter.mergePairs(), expected);
        }
    }

    @Test
    void consecutiveKeysInAWideRangeGetSlots() {
        GridSorter sorter = new GridSorter();
        sorter.reset(new KeyRange(0, 1L << 40), 100);
        IntStream.range(0, 100).forEach(index -> addPair(sorter, (1L << 39) + 10L * index, index));

        sorter.fillSlots();

        assertThat(sorter.hasAllPairsInSlots()).isTrue();
        assertThat(sorter.getSlots().firstKey()).isEqualTo(1L << 39);
    }

    @Test
    void capacityForIrregularKeysDoesNotExceedThePairCount() {
        Random random = new Random(1);
        GridSorter sorter = new GridSorter();
        for (int pairCount = 10_000; pairCount < 10_003; pairCount++) {
            sorter.reset(new KeyRange(0, 1L << 40), pairCount);
            random.longs(pairCount, 0, 1L << 40).sorted().forEach(key -> addPair(sorter, key, 1));

            sorter.fillSlots();

            assertThat(sorter.mergePairs().getKeys().length).isEqualTo(pairCount);
        }
    }

    @Test
    void irregularKeysReleaseTheSlotsOfAnEarlierSort() {
        GridSorter sorter = new GridSorter();
        sorter.reset(new KeyRange(0, 99), 100);
        IntStream.range(0, 100).forEach(key -> addPair(sorter, key, 1));

        sorter.reset(new KeyRange(0, 1L << 40), 100);
        new Random(1).longs(100, 0, 1L << 40).forEach(key -> addPair(sorter, key, 1));
        sorter.fillSlots();

        assertThat(sorter.getSlots().values()).isEmpty();
    }

    private static void assertSortedPairs(KeyValueBuffer pairs, Multiset<Map.Entry<Long, Double>> expected) {
        Multiset<Map.Entry<Long, Double>> actual = HashMultiset.create();
        IntStream.range(0, pairs.size())
                .forEach(index -> actual.add(Map.entry(pairs.getKeys()[index], pairs.getValues()[index])));
        assertThat(actual).isEqualTo(expected);
        assertThat(Arrays.copyOf(pairs.getKeys(), pairs.size())).isSorted();
    }
}
