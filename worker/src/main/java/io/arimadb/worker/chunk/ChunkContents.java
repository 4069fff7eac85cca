package io.arimadb.worker.chunk;

import com.google.common.primitives.Ints;
import io.arimadb.model.readings.BreakShift;
import io.arimadb.model.readings.Defect;
import io.arimadb.model.readings.GapFill;
import io.arimadb.model.readings.GapSampler;
import io.arimadb.model.readings.GridSelection;
import io.arimadb.model.readings.Occurrences;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.Reading;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.ChunkDescription;
import io.arimadb.rpc.proto.DefectQuery;
import io.arimadb.rpc.proto.GridPlacement;
import io.arimadb.rpc.proto.KeyRangeMessage;
import io.arimadb.rpc.proto.RowSelection;
import io.arimadb.storage.GridSorter.FullGrid;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.storage.codec.LongCodec;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;

/** A chunk in off-heap memory: its values as the kernel reads them, followed by its packed keys. */
final class ChunkContents implements AutoCloseable {
    private final MemoryPool.Allocation allocation;
    private final MemorySegment memory;
    private final ChunkValues values;
    private final ChunkDescription description;

    private ChunkContents(MemoryPool pool, long byteSize, int rowCount, ChunkDescription description) {
        this.allocation = pool.allocate(byteSize);
        this.memory = allocation.memory();
        this.values = ChunkValues.wrap(memory.asSlice(0, ChunkValues.getByteSize(rowCount)), rowCount);
        this.description = description;
    }

    static ChunkContents fromReadings(MemoryPool pool, Readings readings, ReadingStatistics statistics) {
        ByteWriter packedKeys = new ByteWriter();
        new LongCodec().encode(readings.keys(), 0, readings.count(), packedKeys);
        return create(pool, readings.values(), readings.count(), packedKeys, statistics);
    }

    /** Equivalent to {@link #fromReadings}, without a scan of the keys. */
    static ChunkContents fromGrid(MemoryPool pool, FullGrid grid) {
        ByteWriter packedKeys = new ByteWriter();
        LongCodec.encodeProgression(grid.firstKey(), grid.keyStep(), grid.count(), packedKeys);
        int lastIndex = grid.count() - 1;
        Reading last = new Reading(grid.firstKey() + lastIndex * grid.keyStep(), grid.values()[lastIndex]);
        ReadingStatistics statistics = new ReadingStatistics(
                grid.count(),
                grid.firstKey(),
                last,
                grid.keyStep(),
                grid.keyStep(),
                Occurrences.NONE,
                Occurrences.NONE);
        return create(pool, grid.values(), grid.count(), packedKeys, statistics);
    }

    private static ChunkContents create(
            MemoryPool pool, double[] values, int rowCount, ByteWriter packedKeys, ReadingStatistics statistics) {
        long keyOffset = ChunkValues.getByteSize(rowCount);
        ChunkContents contents =
                new ChunkContents(pool, keyOffset + packedKeys.size(), rowCount, ChunkMessages.toMessage(statistics));
        ChunkValues.write(values, rowCount, contents.values.getSegment());
        MemorySegment.copy(
                packedKeys.getBytes(), 0, contents.memory, ValueLayout.JAVA_BYTE, keyOffset, packedKeys.size());
        return contents;
    }

    /** Returns the rows that a fit sees of this whole chunk. They depend on nothing but it and {@code options}. */
    ChunkContents deriveView(MemoryPool pool, RowSelection options) {
        ReadingStatistics statistics = ChunkMessages.toStatistics(description);
        boolean keepsAllRows = statistics.duplicates().count() == 0
                && options.getRange().getFirstKey() <= statistics.firstKey()
                && options.getRange().getLastKey() >= statistics.last().key();
        Readings.Selection selection = keepsAllRows
                ? new Readings.Selection(toReadings(), statistics)
                : toReadings()
                        .select(
                                options.getRange().getFirstKey(),
                                options.getRange().getLastKey(),
                                OnDuplicate.valueOf(options.getOnDuplicate()));
        Readings rows = options.hasPlacement() ? placeOnGrid(selection.readings(), options) : selection.readings();
        return fromReadings(pool, rows, selection.statistics());
    }

    private static Readings placeOnGrid(Readings rows, RowSelection options) {
        GridSelection onGrid = GridMessages.toSelection(options.getPlacement());
        GapFill fill = GridMessages.toFill(options.getPlacement());
        Readings readings = onGrid.selectReadings(rows);
        Reading previous = options.hasPrevious() ? ChunkMessages.toReading(options.getPrevious()) : null;
        return options.hasDrawInputs()
                ? new GapSampler(onGrid.grid(), fill)
                        .fillChunk(
                                readings,
                                previous,
                                GridMessages.toShifts(options.getDrawInputs()),
                                ChunkMessages.decodeDoubles(
                                        options.getDrawInputs().getEdgeValues()),
                                options.getDrawInputs().getEndsSection())
                : fill.fillGaps(readings, onGrid.grid(), previous);
    }

    List<Integer> findBreakEnds(GridPlacement placement) {
        return Ints.asList(BreakShift.findBreakEnds(
                toReadings(), GridMessages.toGrid(placement.getGrid()), GridMessages.toFill(placement)));
    }

    List<Defect> listDefects(DefectQuery query) {
        if (query.hasDuplicates()) {
            KeyRangeMessage range = query.getDuplicates();
            return Defect.listDuplicates(decodeKeys(), range.getFirstKey(), range.getLastKey(), query.getMaxCount());
        }
        GridSelection onGrid = GridMessages.toSelection(query.getGaps());
        Readings kept = onGrid.selectReadings(toReadings());
        return Defect.listGaps(onGrid.grid(), kept.keys(), kept.count(), query.getMaxCount());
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

    Readings toReadings() {
        return new Readings(decodeKeys(), values.readValues(0, values.getRowCount()), values.getRowCount());
    }

    long[] decodeKeys() {
        int rowCount = values.getRowCount();
        ByteReader packedKeys =
                new ByteReader(memory.asSlice(ChunkValues.getByteSize(rowCount)).toArray(ValueLayout.JAVA_BYTE));
        long[] keys = new long[rowCount];
        new LongCodec().decode(packedKeys, keys, 0, rowCount);
        return keys;
    }

    @Override
    public void close() {
        allocation.release().run();
    }
}
