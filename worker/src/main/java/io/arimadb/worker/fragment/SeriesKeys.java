package io.arimadb.worker.fragment;

import com.google.common.base.Suppliers;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.copy.ColumnarFrame;
import io.arimadb.expression.vector.BatchBuilder;
import io.arimadb.expression.vector.GroupTable;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.SeriesOrdinals;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.codec.RowBatchCodec;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs the keys of a task's rows, for a table with a series column. Only the coordinator assigns ordinals, so a task that meets an id without one
 * lists its ids, and runs again. Not thread-safe.
 */
final class SeriesKeys {
    /** A string, its entry in a hash map, and the words of its group. */
    private static final long HEAP_BYTES_PER_ID = 160;

    /** Rows may have ids that were not expected. Most tables have no more series. */
    private static final int MIN_RESERVED_ID_COUNT = 1 << 17;

    private final SeriesOrdinals message;
    private final KeyCodec codec;
    private final TimeRange timeLimits;
    private final int timeColumnIndex;
    private final Supplier<VectorBatch> expectedIds;
    private final GroupTable groups = new GroupTable(1, /* distinguishesBits= */ false, 0);
    private final BatchBuilder idsByGroup = new BatchBuilder();
    private final BitSet usedGroups = new BitSet();
    private int @Nullable [] ordinalsByGroup;
    private int maxIdBytes;
    private OptionalLong invalidTime = OptionalLong.empty();

    SeriesKeys(SeriesOrdinals message, int timeColumnIndex) {
        this.message = message;
        this.timeColumnIndex = timeColumnIndex;
        codec = BlockMessages.fromMessage(message.getKeyCodec());
        timeLimits = codec.getTimeLimits();
        expectedIds = Suppliers.memoize(() -> {
            ColumnVector ids =
                    RowBatchCodec.decode(message.getIds().toByteArray()).getColumn(0);
            return new VectorBatch(List.of(ValueVector.fromColumn(ids)), ids.size());
        });
    }

    int getColumnIndex() {
        return message.getColumnIndex();
    }

    KeyCodec getCodec() {
        return codec;
    }

    VectorBatch getExpectedIds() {
        return expectedIds.get();
    }

    long estimateBytes() {
        return HEAP_BYTES_PER_ID * Math.max(MIN_RESERVED_ID_COUNT, message.getOrdinalsCount())
                + 2L * message.getIds().size();
    }

    /**
     * Returns {@code rows} with keys for their times, and with numbers for their ids, which {@link #restoreIds} reverses. Returns null from the first
     * id without an ordinal on, and for an {@linkplain #findInvalidTime invalid time}.
     */
    @Nullable
    VectorBatch encodeRows(VectorBatch rows) {
        int[] ordinals = getOrdinalsByGroup();
        int[] rowGroups = addGroups(rows.selectColumns(List.of(getColumnIndex())));
        long[] numbers = new long[rowGroups.length];
        for (int row = 0; row < rowGroups.length; row++) {
            numbers[row] = rowGroups[row];
            usedGroups.set(rowGroups[row]);
        }
        if (lacksOrdinals()) {
            return null;
        }
        ValueVector times = rows.getColumn(timeColumnIndex);
        long[] keys = new long[rowGroups.length];
        for (int row = 0; row < keys.length; row++) {
            long time = times.longs()[row];
            keys[row] = codec.encodeKey(ordinals[rowGroups[row]], time);
            if (time < timeLimits.firstTime() || time > timeLimits.lastTime() || codec.decodeTime(keys[row]) != time) {
                invalidTime = OptionalLong.of(time);
                return null;
            }
        }
        return rows.replaceColumn(timeColumnIndex, ValueVector.ofLongs(times.type(), keys, ValueVector.NO_NULLS))
                .replaceColumn(getColumnIndex(), ValueVector.ofLongs(ColumnType.BIGINT, numbers, ValueVector.NO_NULLS));
    }

    /** Returns a bound of the encoded size of an id that has an ordinal, beyond that of its number. */
    int getMaxIdBytes() {
        return maxIdBytes;
    }

    VectorBatch restoreIds(VectorBatch encodedRows) {
        long[] numbers = encodedRows.getColumn(getColumnIndex()).longs();
        int[] rowGroups = new int[encodedRows.getRowCount()];
        for (int row = 0; row < rowGroups.length; row++) {
            rowGroups[row] = (int) numbers[row];
        }
        return encodedRows.replaceColumn(
                getColumnIndex(), idsByGroup.toBatch().getColumn(0).selectRows(rowGroups, rowGroups.length));
    }

    OptionalLong findInvalidTime() {
        return invalidTime;
    }

    boolean lacksOrdinals() {
        return ordinalsByGroup != null && groups.getGroupCount() > ordinalsByGroup.length;
    }

    /** Returns the ids of all rows so far, in the format of {@link SeriesOrdinals#getIds}. */
    ByteString encodeUsedIds() {
        int[] rows = usedGroups.stream().toArray();
        byte[] ids = RowBatchCodec.encode(
                idsByGroup.toBatch().selectRows(rows, rows.length).copyRows(0, rows.length));
        SqlLimits.checkLimit(
                "the size of the series ids that are written for one block that is read",
                ids.length,
                ColumnarFrame.MAX_BYTES);
        return UnsafeByteOperations.unsafeWrap(ids);
    }

    private int[] getOrdinalsByGroup() {
        if (ordinalsByGroup == null) {
            ValueVector ids = getExpectedIds().getColumn(0);
            int[] idGroups = addGroups(getExpectedIds());
            ordinalsByGroup = new int[groups.getGroupCount()];
            for (int index = 0; index < idGroups.length; index++) {
                ordinalsByGroup[idGroups[index]] = message.getOrdinals(index);
                maxIdBytes = Math.max(maxIdBytes, ids.isText() ? Utf8.encodedLength(ids.getText(index)) : 0);
            }
        }
        return ordinalsByGroup;
    }

    private int[] addGroups(VectorBatch ids) {
        int firstGroup = groups.getGroupCount();
        int[] rowGroups = groups.addGroups(ids);
        int[] firstRows = groups.findFirstRows(rowGroups, firstGroup);
        idsByGroup.appendBatch(ids.selectRows(firstRows, firstRows.length));
        return rowGroups;
    }
}
