package io.arimadb.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
}
