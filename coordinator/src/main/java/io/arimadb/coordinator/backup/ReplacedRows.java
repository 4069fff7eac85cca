package io.arimadb.coordinator.backup;

import com.google.common.collect.Lists;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BackupRecord;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import java.util.List;

/**
 * The rows of one table that a backup replaces in its base: those that have both one of {@code keys} and one of {@code times}. A write to many
 * series spans the keys of whole partitions, which hold weeks.
 */
record ReplacedRows(KeyRangeSet keys, KeyRangeSet times) {
    static final ReplacedRows ALL = new ReplacedRows(KeyRangeSet.ALL, KeyRangeSet.ALL);

    static ReplacedRows fromMessage(BackupRecord.KeyRanges message) {
        return new ReplacedRows(
                new KeyRangeSet(Lists.transform(message.getRangesList(), BlockMessages::fromMessage)),
                message.getTimesCount() == 0
                        ? KeyRangeSet.ALL
                        : new KeyRangeSet(Lists.transform(message.getTimesList(), BlockMessages::fromMessage)));
    }

    BackupRecord.KeyRanges toMessage() {
        return BackupRecord.KeyRanges.newBuilder()
                .addAllRanges(Lists.transform(keys.ranges(), BlockMessages::toMessage))
                .addAllTimes(hasAllTimes() ? List.of() : Lists.transform(times.ranges(), BlockMessages::toMessage))
                .build();
    }

    boolean containsKey(long key, KeyCodec codec) {
        return keys.contains(key) && times.contains(codec.decodeTime(key));
    }

    /** Returns the filters with which a scan of {@code keys} gives exactly these rows. */
    List<ColumnFilter> createFilters(TableSchema schema) {
        return hasAllTimes()
                ? List.of()
                : List.of(ColumnFilter.ofTimes(
                        schema.timeColumnIndex(),
                        Lists.transform(times.ranges(), range -> new TimeRange(range.firstKey(), range.lastKey()))));
    }

    private boolean hasAllTimes() {
        return times.equals(KeyRangeSet.ALL);
    }
}
