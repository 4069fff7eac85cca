package io.arimadb.worker.fragment;

import com.google.common.base.Suppliers;
import com.google.common.base.Utf8;
import io.arimadb.expression.copy.ColumnarDecoder;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.SeriesOrdinals;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.TimeRange;
import io.arimadb.storage.codec.RowBatchCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Packs the keys of a task's rows, for a table with a series column. In those rows, each id is its index in a {@link SeriesOrdinals}. Not thread-safe. */
final class SeriesKeys {
    /** A string, its index and its ordinal. */
    private static final long HEAP_BYTES_PER_ID = 64;

    private final SeriesOrdinals message;
    private final KeyCodec codec;
    private final TimeRange timeLimits;
    private final int timeColumnIndex;
    private final Supplier<ValueVector> ids;
    private final IntSupplier maxIdBytes;
    private OptionalLong invalidTime = OptionalLong.empty();

    SeriesKeys(SeriesOrdinals message, int timeColumnIndex) {
        this.message = message;
        this.timeColumnIndex = timeColumnIndex;
        codec = BlockMessages.fromMessage(message.getKeyCodec());
        timeLimits = codec.getTimeLimits();
        ids = Suppliers.memoize(() -> ValueVector.fromColumn(
                RowBatchCodec.decode(message.getIds().toByteArray()).getColumn(0)));
        maxIdBytes = Suppliers.memoize(() -> Arrays.stream(ids.get().dictionary())
                .filter(Objects::nonNull)
                .mapToInt(Utf8::encodedLength)
                .max()
                .orElse(0))::get;
    }

    int getColumnIndex() {
        return message.getColumnIndex();
    }

    KeyCodec getCodec() {
        return codec;
    }

    int getIdCount() {
        return message.getOrdinalsCount();
    }

    VectorBatch getIds() {
        return new VectorBatch(List.of(ids.get()), message.getOrdinalsCount());
    }

    long estimateBytes() {
        return HEAP_BYTES_PER_ID * message.getOrdinalsCount()
                + 2L * message.getIds().size();
    }

    /** Returns a bound of the encoded size of an id, beyond that of its index. */
    int getMaxIdBytes() {
        return maxIdBytes.getAsInt();
    }

    /** Returns {@code rows} with keys for their times, or null for an {@linkplain #findInvalidTime invalid time}. */
    @Nullable
    VectorBatch encodeKeys(VectorBatch rows) {
        long[] indexes = rows.getColumn(getColumnIndex()).longs();
        ValueVector times = rows.getColumn(timeColumnIndex);
        long[] keys = new long[rows.getRowCount()];
        int idCount = message.getOrdinalsCount();
        for (int row = 0; row < keys.length; row++) {
            if (indexes[row] < 0 || indexes[row] >= idCount) {
                throw ColumnarDecoder.createFormatError(
                        "a row has the series index %d, but its frame has %d ids".formatted(indexes[row], idCount));
            }
            long time = times.longs()[row];
            keys[row] = codec.encodeKey(message.getOrdinals((int) indexes[row]), time);
            if (time < timeLimits.firstTime() || time > timeLimits.lastTime() || codec.decodeTime(keys[row]) != time) {
                invalidTime = OptionalLong.of(time);
                return null;
            }
        }
        return rows.replaceColumn(timeColumnIndex, ValueVector.ofLongs(times.type(), keys, ValueVector.NO_NULLS));
    }

    /** Returns {@code rows} with ids for their indexes. */
    VectorBatch restoreIds(VectorBatch rows) {
        long[] column = rows.getColumn(getColumnIndex()).longs();
        int[] indexes = new int[rows.getRowCount()];
        for (int row = 0; row < indexes.length; row++) {
            indexes[row] = (int) column[row];
        }
        return rows.replaceColumn(getColumnIndex(), ids.get().selectRows(indexes, indexes.length));
    }

    OptionalLong findInvalidTime() {
        return invalidTime;
    }
}
