package io.arimadb.worker.fragment;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.copy.ColumnarFrame;
import io.arimadb.expression.vector.BatchBuilder;
import io.arimadb.expression.vector.GroupTable;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.codec.RowBatchCodec;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ids of a query's rows among those of a {@link SeriesKeys}, which are distinct. Only the coordinator assigns ordinals, so a task that
 * meets another id lists all its ids, and runs again. Not thread-safe.
 */
final class SeriesLookup {
    /** An entry of a hash map, and the words of a group. */
    private static final long HEAP_BYTES_PER_ID = 112;

    /** After an unexpected id no rows are buffered, so further ids take the memory of those. */
    private static final long MIN_HEAP_BYTES = 16 << 20;

    private final SeriesKeys series;

    /** The first groups are the expected ids. */
    private final GroupTable groups = new GroupTable(1, /* distinguishesBits= */ false, 0);

    private final BatchBuilder idsByGroup = new BatchBuilder();
    private final BitSet usedGroups = new BitSet();

    SeriesLookup(SeriesKeys series) {
        this.series = series;
    }

    /** Returns {@code rows} with indexes for their ids, or null from the first unexpected id on. */
    @Nullable
    VectorBatch replaceIds(VectorBatch rows) {
        if (groups.getGroupCount() == 0) {
            var _ = addGroups(series.getIds());
        }
        int[] rowGroups = addGroups(rows.selectColumns(List.of(series.getColumnIndex())));
        long[] indexes = new long[rowGroups.length];
        for (int row = 0; row < rowGroups.length; row++) {
            indexes[row] = rowGroups[row];
            usedGroups.set(rowGroups[row]);
        }
        return hasUnexpectedId()
                ? null
                : rows.replaceColumn(
                        series.getColumnIndex(), ValueVector.ofLongs(ColumnType.BIGINT, indexes, ValueVector.NO_NULLS));
    }

    long estimateBytes() {
        return Math.max(MIN_HEAP_BYTES, HEAP_BYTES_PER_ID * series.getIdCount());
    }

    boolean hasUnexpectedId() {
        return groups.getGroupCount() > series.getIdCount();
    }

    /** Returns the ids of all rows so far, in the format of {@link SeriesOrdinals#getIds}. */
    ByteString encodeUsedIds() {
        int[] rows = usedGroups.stream().toArray();
        byte[] ids = RowBatchCodec.encode(
                idsByGroup.toBatch().selectRows(rows, rows.length).copyRows(0, rows.length));
        SqlLimits.checkLimit(
                "the number of series that are written for one block that is read",
                rows.length,
                ColumnarFrame.MAX_ROW_COUNT);
        SqlLimits.checkLimit(
                "the size of the series ids that are written for one block that is read",
                ids.length,
                ColumnarFrame.MAX_BYTES);
        return UnsafeByteOperations.unsafeWrap(ids);
    }

    private int[] addGroups(VectorBatch ids) {
        int firstGroup = groups.getGroupCount();
        int[] rowGroups = groups.addGroups(ids);
        int[] firstRows = groups.findFirstRows(rowGroups, firstGroup);
        idsByGroup.appendBatch(ids.selectRows(firstRows, firstRows.length));
        return rowGroups;
    }
}
