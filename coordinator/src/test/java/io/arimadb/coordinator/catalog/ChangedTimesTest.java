package io.arimadb.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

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

/** Conflicts in a table of many series, whose key ranges alone would overlap. */
class ChangedTimesTest {
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("meter", ColumnType.INTEGER), new Column("ts", ColumnType.BIGINT)),
            1,
            new PrimaryKey(0, TimeResolution.SECOND));
    private static final KeyCodec CODEC = SCHEMA.getKeyCodec();

    private final TableSnapshot table = TableSnapshot.createEmpty(1, "t", "owner", SCHEMA)
            .withChange(2, List.of(CODEC.getPartitionKeys(0, 0, 9)), KeyRangeSet.ALL, new TimeRange(50, 60));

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

    @Test
    void manyWritesToAllSeriesKeepTheirTimes() {
        TableCodec encoder = new TableCodec();
        TableCodec decoder = new TableCodec();
        TableSnapshot latest = table;
        for (int time = 100; time < 120; time++) {
            TimeRange times = new TimeRange(time, time);
            latest = latest.withChange(
                    latest.version() + 1, CODEC.encodeSeries(0, 2000, times, KeyRange.ALL), KeyRangeSet.ALL, times);

            assertThat(decoder.decodeTable(encoder.encodeTable(latest).build()).changeLog())
                    .isEqualTo(latest.changeLog());
        }

        assertThat(latest.changeLog().entries()).hasSize(ChangeLog.MAX_ENTRY_COUNT);
        assertThat(latest.getRangesChangedSince(2, new TimeRange(0, 99)).isEmpty())
                .isTrue();
        assertThat(latest.getRangesChangedSince(2, new TimeRange(0, 100)).contains(CODEC.encodeKey(1234, 100)))
                .isTrue();
    }

    @Test
    void packedDeletionKeepsItsRangesAndTimes() {
        KeyRangeSet keys = new KeyRangeSet(CODEC.encodeSeries(3, 5, new TimeRange(-10, 20), KeyRange.ALL));
        TableStatement delete = TableStatements.deleteRanges(table, keys);

        assertThat(TableStatements.listChangedRanges(delete)).isEqualTo(keys.ranges());
        assertThat(TableStatements.findChangedTimes(delete, CODEC)).isEqualTo(new TimeRange(-10, 20));
    }
}
