package io.arimadb.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.TimeResolution;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Conflicts in a table of many series, whose key ranges alone would overlap. */
class ChangedTimesTest {
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("meter", ColumnType.INTEGER), new Column("ts", ColumnType.BIGINT)),
            1,
            new PrimaryKey(0, TimeResolution.SECOND));
    private static final KeyCodec CODEC = SCHEMA.getKeyCodec();

    private final TableSnapshot table = TableSnapshot.createEmpty(1, "t", "owner", SCHEMA)
            .withChange(
                    2,
                    List.of(CODEC.getPartitionKeys(0, 0, 9)),
                    KeyRangeSet.ALL,
                    new TimeRange(50, 60),
                    ClusterVersion.FIRST);

    @Test
    void changeLogOmitsOtherTimesAlsoAfterASnapshot() {
        TableSnapshot decoded =
                new TableCodec().decodeTable(new TableCodec().encodeTable(table).build());

        assertThat(decoded.getRangesChangedSince(1, new TimeRange(0, 49)).isEmpty())
                .isTrue();
        assertThat(decoded.getRangesChangedSince(1, new TimeRange(0, 50)).isEmpty())
                .isFalse();
        assertThat(decoded.hasChangedRowsSince(1, new TimeRange(61, 70))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, 4096", "2, 2067"})
    void manyWritesToAllSeriesKeepTheirTimes(int clusterVersion, int expectedEntryCount) {
        TableCodec encoder = new TableCodec();
        TableCodec decoder = new TableCodec();
        TableSnapshot latest = table;
        for (int time = 100; time < 120; time++) {
            TimeRange times = new TimeRange(time, time);
            latest = latest.withChange(
                    latest.version() + 1,
                    CODEC.encodeSeries(0, 2000, times, KeyRange.ALL),
                    KeyRangeSet.ALL,
                    times,
                    new ClusterVersion(clusterVersion));

            assertThat(decoder.decodeTable(encoder.encodeTable(latest).build()).changeLog())
                    .isEqualTo(latest.changeLog());
        }

        assertThat(latest.changeLog().entries()).hasSize(expectedEntryCount);
        assertThat(latest.getRangesChangedSince(2, new TimeRange(0, 99)).isEmpty())
                .isTrue();
        assertThat(latest.getRangesChangedSince(2, new TimeRange(0, 100)).contains(CODEC.encodeKey(1234, 100)))
                .isTrue();
    }

    @Test
    void fullLogKeepsTheNewestRangesExact() {
        TableSnapshot latest = table;
        for (int time = 100; time < 100 + 2 * ChangeLog.MAX_ENTRY_COUNT; time++) {
            List<KeyRange> ranges = List.of(getRange(1, time), getRange(3, time));
            latest = latest.withChange(
                    latest.version() + 1, ranges, KeyRangeSet.ALL, new TimeRange(time, time), ClusterVersion.SECOND);

            assertThat(latest.getRangesChangedSince(latest.version() - 1, TimeRange.ALL)
                            .ranges())
                    .isEqualTo(ranges);
            assertThat(latest.changeLog().entries().size()).isLessThanOrEqualTo(ChangeLog.MAX_ENTRY_COUNT);
        }

        assertThat(latest.hasChangedRowsSince(latest.version() - 2000, new TimeRange(0, 99)))
                .isFalse();
        assertThat(latest.hasChangedRowsSince(2, new TimeRange(100, 100))).isTrue();
    }

    private static KeyRange getRange(int ordinal, long time) {
        return new KeyRange(CODEC.encodeKey(ordinal, time), CODEC.encodeKey(ordinal, time));
    }

    @Test
    void packedDeletionKeepsItsRangesAndTimes() {
        KeyRangeSet keys = new KeyRangeSet(CODEC.encodeSeries(3, 5, new TimeRange(-10, 20), KeyRange.ALL));
        TableStatement delete = TableStatements.deleteRanges(table, keys);

        assertThat(TableStatements.listChangedRanges(delete)).isEqualTo(keys.ranges());
        assertThat(TableStatements.findChangedTimes(delete, CODEC)).isEqualTo(new TimeRange(-10, 20));
    }
}
