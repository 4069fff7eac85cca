package io.arimadb.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Compares random sets with a test of each key, in 8 partitions of 8 series and 4 times. */
class SeriesKeysTest {
    private static final KeyCodec CODEC = new KeyCodec(10, 2, 3);
    private static final KeyRange EXTENT = new KeyRange(-128, 127);
    private static final int SET_COUNT = 300;

    private final Random random = new Random(1);

    private record Sample(SeriesKeys keys, KeyRangeSet expected) {}

    private Sample drawSample() {
        List<Integer> ordinals =
                IntStream.range(0, 8).filter(_ -> random.nextBoolean()).boxed().toList();
        List<TimeRange> times = random.longs(random.nextInt(4), -160, 150)
                .mapToObj(time -> new TimeRange(time, random.nextLong(time, Math.min(160, time + 150))))
                .toList();
        return new Sample(
                SeriesKeys.of(CODEC, ordinals, times),
                KeyRangeSet.ofKeys(LongStream.rangeClosed(EXTENT.firstKey(), EXTENT.lastKey())
                        .filter(key -> ordinals.contains(CODEC.decodeOrdinal(key))
                                && times.stream().anyMatch(CODEC.decodeRange(new KeyRange(key, key))::overlaps))));
    }

    private KeyRange drawRange(int maxWidth) {
        long firstKey = random.nextLong(EXTENT.firstKey(), EXTENT.lastKey());
        return new KeyRange(firstKey, firstKey + random.nextInt(maxWidth));
    }

    private static List<KeyRange> listRanges(KeySet keys, KeyRange bounds) {
        List<KeyRange> ranges = new ArrayList<>();
        for (KeyRange range = keys.findFirstRange(bounds);
                range != null;
                range = keys.findRangeAfter(range.lastKey(), bounds)) {
            ranges.add(range);
        }
        return ranges;
    }

    @Test
    void findsExactlyItsKeysWithinAnyBounds() {
        for (int index = 0; index < SET_COUNT; index++) {
            Sample sample = drawSample();
            for (KeyRange bounds : List.of(KeyRange.ALL, drawRange(4), drawRange(40), drawRange(200))) {
                List<KeyRange> ranges = listRanges(sample.keys, bounds);

                assertThat(new KeyRangeSet(ranges)).isEqualTo(new KeyRangeSet(sample.expected.intersect(bounds)));
                assertThat(ranges).noneMatch(CODEC::spansPartitions);
            }
        }
    }

    @Test
    void cornersDescribeTheSameKeys() {
        for (int index = 0; index < SET_COUNT; index++) {
            Sample sample = drawSample();
            List<KeyRange> ranges = new ArrayList<>();
            sample.keys
                    .listCorners()
                    .forEach(corners -> ranges.addAll(listRanges(SeriesKeys.fromCorners(CODEC, corners), corners)));

            assertThat(new KeyRangeSet(ranges)).isEqualTo(sample.expected);
        }
    }

    @Test
    void findsTheSmallestAndTheLargestKey() {
        SeriesKeys keys = SeriesKeys.of(new KeyCodec(1, 2, 3), List.of(0, 7), List.of(TimeRange.ALL));

        assertThat(keys.findFirstRange(KeyRange.ALL)).isEqualTo(new KeyRange(Long.MIN_VALUE, Long.MIN_VALUE + 3));
        assertThat(listRanges(keys, new KeyRange(Long.MAX_VALUE - 8, Long.MAX_VALUE)))
                .containsExactly(new KeyRange(Long.MAX_VALUE - 3, Long.MAX_VALUE));
    }

    @Test
    void selectsExactlyTheTombstonesOfItsKeys() {
        CommitOrder order = new CommitOrder(1, 0);
        for (int index = 0; index < SET_COUNT; index++) {
            Sample sample = drawSample();
            Tombstones tombstones = Tombstones.of(random.ints(12, 1, 4)
                    .mapToObj(version -> new Tombstone(drawRange(60), new CommitOrder(version, 0)))
                    .toList());
            KeyRange extent = drawRange(80);
            KeyRangeSet expected = new KeyRangeSet(sample.expected.intersect(extent));

            assertThat(tombstones.select(sample.keys, KeyRangeSet.of(extent), order))
                    .isEqualTo(tombstones.filter(tombstone ->
                            tombstone.commitOrder().isAfter(order) && expected.overlaps(tombstone.range())));
            assertThat(tombstones.deletesAll(sample.keys, extent, order))
                    .isEqualTo(expected.ranges().stream().allMatch(range -> tombstones.deletesAll(range, order)));
        }
    }
}
