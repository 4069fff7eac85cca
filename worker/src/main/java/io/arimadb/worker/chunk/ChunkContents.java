package io.arimadb.worker.chunk;

import io.arimadb.common.WorkingMemory;
import io.arimadb.model.draw.BreakShift;
import io.arimadb.model.gaps.Defect;
import io.arimadb.model.gaps.GridSelection;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.regression.RegressionColumns;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkWriter;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.ChunkDescription;
import io.arimadb.rpc.proto.DefectQuery;
import io.arimadb.rpc.proto.GridPlacement;
import io.arimadb.rpc.proto.KeyRangeMessage;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.storage.codec.LongCodec;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** A chunk in off-heap memory: its rows as the kernels read them, followed by its packed {@link KeyRuns}. */
final class ChunkContents implements AutoCloseable {
    /** Covers decoding a run of keys, or building and packing it. */
    static final long HEAP_BYTES_PER_RUN = 48;

    private final MemoryPool.Allocation allocation;
    private final MemorySegment memory;
    private final ChunkValues values;
    private final MemorySegment packedKeys;
    private final ChunkDescription description;
    private final long keyStep;
    private final int runCount;

    private ChunkContents(MemoryPool pool, KeyRuns keys, ChunkWriter rows, ReadingStatistics statistics) {
        long rowBytes = rows.getByteSize();
        ByteWriter keyBytes = packKeys(keys);
        keyStep = keys.step();
        runCount = keys.firstKeys().length;
        description = ChunkMessages.toMessage(statistics);
        allocation = pool.allocate(rowBytes + keyBytes.size());
        memory = allocation.memory();
        values = rows.write(memory.asSlice(0, rowBytes));
        packedKeys = memory.asSlice(rowBytes);
        MemorySegment.copy(keyBytes.getBytes(), 0, packedKeys, ValueLayout.JAVA_BYTE, 0, keyBytes.size());
    }

    static ChunkContents fromReadings(MemoryPool pool, Readings readings, ReadingStatistics statistics) {
        return create(pool, KeyRuns.of(readings), readings.values(), statistics);
    }

    static ChunkContents create(MemoryPool pool, KeyRuns keys, double[] values, ReadingStatistics statistics) {
        return new ChunkContents(pool, keys, ChunkWriter.of(values, keys.getRowCount()), statistics);
    }

    /** {@code keys} are those of the readings alone, since a chunk can have four times as many filled rows. */
    static ChunkContents create(MemoryPool pool, KeyRuns keys, SeriesRows rows, ReadingStatistics statistics) {
        return new ChunkContents(pool, keys, ChunkWriter.of(rows), statistics);
    }

    /** Returns a copy with the columns of a regression, as {@link RegressionColumns#addColumns} joins them. */
    ChunkContents addRegressors(MemoryPool pool, List<Readings> storedColumns) {
        int rowCount = values.getRowCount();
        SeriesRows rows =
                RegressionColumns.addColumns(values.readRows(0, rowCount), readKeys(0, rowCount), storedColumns);
        return create(pool, decodeKeys(), rows, ChunkMessages.toStatistics(description));
    }

    private static ByteWriter packKeys(KeyRuns keys) {
        long[] runFields = Arrays.copyOf(keys.firstKeys(), keys.firstKeys().length);
        ByteWriter packedKeys = new ByteWriter();
        LongCodec codec = new LongCodec();
        codec.encode(runFields, 0, runFields.length, packedKeys);
        Arrays.setAll(runFields, run -> keys.firstRows()[run + 1]);
        codec.encode(runFields, 0, runFields.length, packedKeys);
        return packedKeys;
    }

    List<Integer> findBreakEnds(GridPlacement placement) {
        return callWithKeys(keys -> BreakShift.findBreakEnds(
                keys, GridMessages.toGrid(placement.getGrid()), GridMessages.toFill(placement)));
    }

    List<Defect> listDefects(DefectQuery query) {
        if (query.hasDuplicates()) {
            KeyRangeMessage range = query.getDuplicates();
            return WorkingMemory.PROCESS.callWithBytes(
                    (long) Long.BYTES * values.getRowCount() + HEAP_BYTES_PER_RUN * runCount,
                    () -> Defect.listDuplicates(
                            decodeAllKeys(), range.getFirstKey(), range.getLastKey(), query.getMaxCount()));
        }
        GridSelection onGrid = GridMessages.toSelection(query.getGaps());
        return callWithReadings(readings ->
                Defect.listGaps(onGrid.grid(), KeyRuns.of(onGrid.selectReadings(readings)), query.getMaxCount()));
    }

    ChunkValues getValues() {
        return values;
    }

    ChunkDescription getDescription() {
        return description;
    }

    long getByteSize() {
        return memory.byteSize();
    }

    /** Returns the keys of {@code count} rows. A filled row has that of the reading that ends its gap. */
    long[] readKeys(int firstRow, int count) {
        if (!values.hasMask()) {
            return callWithKeys(keys -> keys.readKeys(firstRow, count));
        }
        return callWithKeys(keys -> {
            byte[] mask = values.readMask(0, firstRow + count);
            long[] rowKeys = new long[count];
            for (int row = 0, readingIndex = 0; row < mask.length; row++) {
                if (row >= firstRow) {
                    rowKeys[row - firstRow] = keys.getKey(readingIndex);
                }
                readingIndex += mask[row] == RowMask.READING ? 1 : 0;
            }
            return rowKeys;
        });
    }

    /** Decodes the keys on the heap, once there is room for them. */
    <T> T callWithKeys(Function<KeyRuns, T> action) {
        return WorkingMemory.PROCESS.callWithBytes(HEAP_BYTES_PER_RUN * runCount, () -> action.apply(decodeKeys()));
    }

    /** Expands the chunk on the heap, once there is room for {@code action} to copy its readings twice. */
    <T> T callWithReadings(Function<Readings, T> action) {
        return WorkingMemory.PROCESS.callWithBytes(
                3L * (Long.BYTES + Double.BYTES) * values.getRowCount() + HEAP_BYTES_PER_RUN * runCount,
                () -> action.apply(toReadings()));
    }

    Readings toReadings() {
        return decodeKeys().toReadings(values.readValues(0, values.getRowCount()));
    }

    long[] decodeAllKeys() {
        return decodeKeys().readKeys(0, values.getRowCount());
    }

    private KeyRuns decodeKeys() {
        ByteReader keyBytes = new ByteReader(packedKeys.toArray(ValueLayout.JAVA_BYTE));
        LongCodec codec = new LongCodec();
        long[] firstKeys = new long[runCount];
        codec.decode(keyBytes, firstKeys, 0, runCount);
        long[] firstRows = new long[runCount + 1];
        codec.decode(keyBytes, firstRows, 1, runCount);
        int[] rows = new int[firstRows.length];
        Arrays.setAll(rows, run -> (int) firstRows[run]);
        return new KeyRuns(keyStep, firstKeys, rows);
    }

    @Override
    public void close() {
        allocation.release().run();
    }
}
