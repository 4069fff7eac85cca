package io.arimadb.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares the index with a plain list of overlapping tombstones, key by key. */
class TombstonesTest {
    private static final int KEY_COUNT = 2000;

    @Property(seed = "1", tries = 100)
    void queriesMatchThePlainList(@ForAll long seed) {
        Random random = new Random(seed);
        long firstKey =
                List.of(Long.MIN_VALUE, -1000L, Long.MAX_VALUE - KEY_COUNT + 1).get(random.nextInt(3));
        int maxLength = 1 << random.nextInt(8);
        List<Tombstone> plain = Stream.generate(
                        () -> new Tombstone(drawRange(random, firstKey, maxLength), drawOrder(random)))
                .limit(random.nextInt(600))
                .toList();
        int splitIndex = random.nextInt(plain.size() + 1);
        Tombstones index = Tombstones.of(plain.subList(0, splitIndex)).plus(plain.subList(splitIndex, plain.size()));

        for (int query = 0; query < 20; query++) {
            KeyRange range = drawRange(random, firstKey, 1 << random.nextInt(11));
            CommitOrder order = drawOrder(random);
            List<Long> keys = LongStream.rangeClosed(range.firstKey(), range.lastKey())
                    .boxed()
                    .toList();
            List<Long> expectedKeys = keys.stream()
                    .filter(key -> plain.stream()
                            .anyMatch(tombstone -> tombstone.range().contains(key)
                                    && tombstone.commitOrder().isAfter(order)))
                    .toList();
            KeyRangeSet deletedKeys = index.select(KeyRangeSet.of(range), order).getDeletedKeys(range, order);

            assertThat(keys.stream().filter(deletedKeys::contains)).isEqualTo(expectedKeys);
            assertThat(index.deletesAny(range, order)).isEqualTo(!expectedKeys.isEmpty());
            assertThat(index.deletesAll(range, order)).isEqualTo(expectedKeys.equals(keys));
        }
    }

    @Property(seed = "1", tries = 50)
    void coarseningKeepsEveryKey(@ForAll long seed) {
        Random random = new Random(seed);
        KeyRangeSet keys = new KeyRangeSet(
                Stream.generate(() -> drawRange(random, 0, 3)).limit(100).toList());

        KeyRangeSet coarse = keys.coarsen(10);

        assertThat(coarse.ranges()).hasSize(10);
        assertThat(keys.ranges()).allMatch(coarse::encloses);
    }

    @Example
    void blockWithALiveLastKeySkipsTheReplacedRanges() {
        CommitOrder order = new CommitOrder(2, 0);
        AtomicInteger readCount = new AtomicInteger();
        List<Tombstone> replaced =
                Lists.transform(LongStream.range(0, 10_000).boxed().toList(), key -> {
                    readCount.incrementAndGet();
                    return new Tombstone(new KeyRange(key, key), order);
                });

        assertThat(Tombstones.deletesAll(replaced, new KeyRange(0, 10_000), CommitOrder.FIRST))
                .isFalse();
        assertThat(readCount).hasValueLessThan(20);
        assertThat(Tombstones.deletesAll(replaced, new KeyRange(0, 9_999), CommitOrder.FIRST))
                .isTrue();
    }

    @Example
    void blocksOfOneLoadShareTheirDeletedKeys() {
        Tombstones index = Tombstones.of(LongStream.range(0, 100)
                .mapToObj(key -> new Tombstone(new KeyRange(2 * key, 2 * key), new CommitOrder(2, 0)))
                .toList());

        assertThat(index.getDeletedKeys(new KeyRange(3, 190), CommitOrder.FIRST))
                .isSameAs(index.getDeletedKeys(new KeyRange(7, 197), CommitOrder.FIRST));
        assertThat(index.getDeletedKeys(new KeyRange(7, 197), new CommitOrder(3, 0))
                        .ranges())
                .isEmpty();
    }

    private static KeyRange drawRange(Random random, long firstKey, int maxLength) {
        int offset = random.nextInt(KEY_COUNT);
        return new KeyRange(firstKey + offset, firstKey + Math.min(KEY_COUNT - 1, offset + random.nextInt(maxLength)));
    }

    /** Late orders are rare, so that whole groups of tombstones are skipped. */
    private static CommitOrder drawOrder(Random random) {
        return new CommitOrder((long) random.nextExponential(), random.nextInt(3));
    }
}
