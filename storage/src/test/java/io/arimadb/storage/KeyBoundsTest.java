package io.arimadb.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeyBoundsTest {
    @ParameterizedTest
    @EnumSource
    void comparesKeysInBothOrders(TimeResolution resolution) {
        KeyCodec codec = KeyCodec.createPacked(ColumnType.TIMESTAMP, resolution);
        long year = 365L * 86_400_000_000L;
        int lastOrdinal = codec.getMaxSeriesCount() - 1;
        KeyBounds bounds =
                findBounds(codec, codec.encodeKey(5, year), codec.encodeKey(lastOrdinal, -year), codec.encodeKey(2, 0));

        assertThat(bounds.getTimes(codec)).isEqualTo(new TimeRange(-year, year));
        assertThat(bounds.getOrdinals(codec)).isEqualTo(new RankRange(2, lastOrdinal));
        assertThat(bounds.mayShareKey(findBounds(codec, codec.encodeKey(5, year))))
                .isTrue();
        assertThat(bounds.mayShareKey(findBounds(codec, codec.encodeKey(6, year))))
                .isFalse();
        assertThat(bounds.mayShareKey(findBounds(codec, codec.encodeKey(2, -codec.timeStep()))))
                .isFalse();
    }

    @Test
    void isTheRangeOfTheKeysOfOneSeries() {
        KeyBounds bounds = findBounds(KeyCodec.IDENTITY, 7, Long.MIN_VALUE, -3);
        KeyRange range = new KeyRange(Long.MIN_VALUE, 7);
        assertThat(bounds).isEqualTo(new KeyBounds(range, range));
        assertThat(bounds.getOrdinals(KeyCodec.IDENTITY)).isEqualTo(new RankRange(0, 0));
    }

    @Test
    void findsTheOverlapsThatPairwiseTestsFind() {
        Random random = new Random(1);
        Supplier<KeyRange> rangeSource = () -> {
            int firstKey = random.nextInt(-40, 40);
            return new KeyRange(firstKey, firstKey + random.nextInt(1 + random.nextInt(40)));
        };
        for (int round = 0; round < 2000; round++) {
            List<KeyBounds> bounds = Stream.generate(() -> new KeyBounds(rangeSource.get(), rangeSource.get()))
                    .limit(round % 12)
                    .toList();
            assertThat(KeyBounds.findOverlappingIndexes(bounds).toArray())
                    .isEqualTo(IntStream.range(0, bounds.size())
                            .filter(index -> bounds.stream()
                                            .filter(bounds.get(index)::mayShareKey)
                                            .count()
                                    > 1)
                            .toArray());
        }
    }

    private static KeyBounds findBounds(KeyCodec codec, long... keys) {
        return KeyBounds.ofKeys(keys, keys.length, codec);
    }
}
