package io.arimadb.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyCodecTest {
    private final KeyCodec codec = new TableSchema(List.of(new Column("ts", ColumnType.TIMESTAMP)), 0).getKeyCodec();

    /** Stored blocks, tombstones and change logs depend on this encoding. */
    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -1, 0, 1_700_000_000_000_000L, Long.MAX_VALUE})
    void keyEqualsItsTime(long time) {
        assertThat(codec.encodeRange(new TimeRange(time, time)).ranges()).containsExactly(new KeyRange(time, time));
        assertThat(codec.decodeTime(time)).isEqualTo(time);
    }

    @Test
    void convertsUnboundedRangeInBothDirections() {
        assertThat(codec.encodeRange(TimeRange.ALL)).isEqualTo(KeyRangeSet.ALL);
        assertThat(codec.decodeRange(KeyRange.ALL)).isEqualTo(TimeRange.ALL);
    }

    @Test
    void sortsAndMergesEncodedRanges() {
        List<TimeRange> times =
                List.of(new TimeRange(20, 30), new TimeRange(-5, 3), new TimeRange(4, 9), new TimeRange(25, 40));

        assertThat(codec.encodeRanges(times).ranges()).containsExactly(new KeyRange(-5, 9), new KeyRange(20, 40));
        assertThat(codec.encodeRanges(List.of())).isEqualTo(KeyRangeSet.EMPTY);
    }

    @Test
    void rejectsReversedTimeRange() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new TimeRange(5, 9).withLastTime(4))
                .withMessage("firstTime 5 exceeds lastTime 4");
    }

    @ParameterizedTest
    @EnumSource(TimeResolution.class)
    void packedKeyKeepsSeriesAndTime(TimeResolution resolution) {
        KeyCodec packed = KeyCodec.createPacked(ColumnType.TIMESTAMPTZ, resolution);
        TimeRange limits = packed.getTimeLimits();
        for (long time :
                new long[] {limits.firstTime(), -packed.timeStep(), 0, 1_700_000_000_000_000L, limits.lastTime()}) {
            for (int ordinal : new int[] {0, 77, packed.getMaxSeriesCount() - 1}) {
                long key = packed.encodeKey(ordinal, time);

                assertThat(packed.decodeTime(key)).isEqualTo(time);
                assertThat(packed.decodeOrdinal(key)).isEqualTo(ordinal);
            }
        }
    }

    @Test
    void packedRangesSelectTheSameRowsAsTheirTimesAndOrdinals() {
        KeyCodec packed = new KeyCodec(10, 3, 2);
        Random random = new Random(1);
        for (int trial = 0; trial < 500; trial++) {
            long firstTime = random.nextInt(-300, 300);
            TimeRange times = new TimeRange(firstTime, firstTime + random.nextInt(300));
            int firstOrdinal = random.nextInt(4);
            int lastOrdinal = random.nextInt(firstOrdinal, 4);
            var exactKeys = new KeyRangeSet(packed.encodeSeries(firstOrdinal, lastOrdinal, times, KeyRange.ALL));
            for (long time = -400; time < 700; time += 10) {
                for (int ordinal = 0; ordinal < 4; ordinal++) {
                    long key = packed.encodeKey(ordinal, time);
                    boolean hasTime = times.firstTime() <= time && time <= times.lastTime();

                    assertThat(exactKeys.contains(key))
                            .isEqualTo(hasTime && firstOrdinal <= ordinal && ordinal <= lastOrdinal);
                    assertThat(!hasTime || packed.coverTimes(List.of(times)).contains(key))
                            .isTrue();
                }
            }
        }
    }
}
