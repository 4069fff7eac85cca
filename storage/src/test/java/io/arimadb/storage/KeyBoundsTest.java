package io.arimadb.storage;

import static org.assertj.core.api.Assertions.assertThat;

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

    private static KeyBounds findBounds(KeyCodec codec, long... keys) {
        return KeyBounds.ofKeys(keys, keys.length, codec);
    }
}
