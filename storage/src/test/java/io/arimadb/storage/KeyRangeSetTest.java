package io.arimadb.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.From;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.Size;

class KeyRangeSetTest {
    @Property(seed = "1")
    void agreesWithEnumeratedKeys(
            @ForAll @Size(max = 8) List<@From("createRanges") KeyRange> ranges,
            @ForAll("createRanges") KeyRange query) {
        KeyRangeSet set = new KeyRangeSet(ranges);
        List<Long> memberKeys = listKeys(ranges).stream().distinct().sorted().toList();
        List<Long> queryKeys = listKeys(List.of(query));
        List<Long> remainingKeys =
                queryKeys.stream().filter(key -> !memberKeys.contains(key)).toList();

        assertThat(listKeys(set.ranges())).isEqualTo(memberKeys);
        assertThat(listKeys(set.subtractFrom(query))).isEqualTo(remainingKeys);
        assertThat(set.encloses(query)).isEqualTo(remainingKeys.isEmpty());
        assertThat(set.overlaps(query)).isEqualTo(remainingKeys.size() < queryKeys.size());
    }

    @Example
    void coverOfScatteredDaysLeavesOutMostKeys() {
        long[] keys = new Random(1)
                .longs(500, 0, 20_000_000)
                .flatMap(day -> LongStream.range(48 * day, 48 * day + 48))
                .toArray();
        KeyRange extent = new KeyRange(0, 48 * 20_000_000L);

        KeyRangeSet fine = KeyRangeSet.coverKeys(keys, keys.length, extent, 1024);
        KeyRangeSet coarse = KeyRangeSet.coverKeys(keys, keys.length, extent, 16);

        assertThat(LongStream.of(keys)).allMatch(fine::contains).allMatch(coarse::contains);
        assertThat(fine.ranges().stream().mapToDouble(KeyRange::countKeys).sum())
                .isLessThan(extent.countKeys() / 100);
        assertThat(coarse.ranges()).hasSize(16);
    }

    @Example
    void handlesExtremeKeys() {
        var extremes = KeyRangeSet.of(
                new KeyRange(Long.MAX_VALUE, Long.MAX_VALUE), new KeyRange(Long.MIN_VALUE, Long.MIN_VALUE));

        assertThat(extremes.subtractFrom(KeyRange.ALL))
                .containsExactly(new KeyRange(Long.MIN_VALUE + 1, Long.MAX_VALUE - 1));
        assertThat(KeyRangeSet.ALL.subtractFrom(KeyRange.ALL)).isEmpty();
    }

    @Provide
    Arbitrary<KeyRange> createRanges() {
        return Combinators.combine(
                        Arbitraries.longs().between(-20, 20),
                        Arbitraries.longs().between(0, 12))
                .as((firstKey, length) -> new KeyRange(firstKey, firstKey + length));
    }

    private static List<Long> listKeys(List<KeyRange> ranges) {
        return ranges.stream()
                .flatMap(range -> LongStream.rangeClosed(range.firstKey(), range.lastKey())
                        .boxed())
                .toList();
    }
}
