package io.arimadb.worker.chunk;

import io.arimadb.common.FairExecutor;
import io.arimadb.common.WorkingMemory;
import io.arimadb.model.draw.GapSampler;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GapLayout;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.Reading;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.DrawInputs;
import io.arimadb.rpc.proto.RowSelection;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Derives the rows that a fit sees of a whole chunk. They depend on nothing but it and the {@link RowSelection}. */
final class ChunkViews {
    /** Without a mask, a filled row is a run of keys, and its draw has an index, a key, a seed and a value. */
    private static final long BYTES_PER_FILLED_ROW = ChunkContents.HEAP_BYTES_PER_RUN + 28;

    private ChunkViews() {}

    /** A chunk that loses no row is never expanded into an array of keys. */
    static ChunkContents deriveView(MemoryPool pool, ChunkContents whole, RowSelection options) {
        ReadingStatistics statistics = ChunkMessages.toStatistics(whole.getDescription());
        boolean isSelected = statistics.duplicates().count() == 0
                && options.getRange().getFirstKey() <= statistics.firstKey()
                && options.getRange().getLastKey() >= statistics.last().key();
        if (isSelected
                && options.hasPlacement()
                && whole.callWithKeys(GridMessages.toSelection(options.getPlacement())::keepsAllRows)) {
            return callWithinDrawQuota(
                    options,
                    () -> whole.callWithKeys(keys -> fillGaps(
                            pool,
                            keys,
                            values -> whole.getValues().readValues(0, keys.getRowCount(), values),
                            statistics,
                            options)));
        }
        return callWithinDrawQuota(
                options,
                () -> whole.callWithReadings(readings -> selectRows(pool, readings, statistics, isSelected, options)));
    }

    /** Draws can hold their working memory for many seconds, so those of one user must not take all of it. */
    private static ChunkContents callWithinDrawQuota(RowSelection options, Supplier<ChunkContents> derivation) {
        return options.hasDrawInputs() ? WorkingMemory.PROCESS.callWithinQuota(derivation) : derivation.get();
    }

    private static ChunkContents selectRows(
            MemoryPool pool,
            Readings readings,
            ReadingStatistics statistics,
            boolean isSelected,
            RowSelection options) {
        Readings.Selection selection = isSelected
                ? new Readings.Selection(readings, statistics)
                : readings.select(
                        options.getRange().getFirstKey(),
                        options.getRange().getLastKey(),
                        OnDuplicate.valueOf(options.getOnDuplicate()));
        if (!options.hasPlacement()) {
            return ChunkContents.fromReadings(pool, selection.readings(), selection.statistics());
        }
        Readings kept = GridMessages.toSelection(options.getPlacement()).selectReadings(selection.readings());
        return fillGaps(
                pool,
                KeyRuns.of(kept),
                values -> System.arraycopy(kept.values(), 0, values, 0, kept.count()),
                selection.statistics(),
                options);
    }

    /** {@code valueReader} writes the values at {@code keys} to the start of an array. */
    private static ChunkContents fillGaps(
            MemoryPool pool,
            KeyRuns keys,
            Consumer<double[]> valueReader,
            ReadingStatistics statistics,
            RowSelection options) {
        TimeGrid grid = GridMessages.toGrid(options.getPlacement().getGrid());
        GapFill fill = GridMessages.toFill(options.getPlacement());
        Reading previous = options.hasPrevious() ? ChunkMessages.toReading(options.getPrevious()) : null;
        GapLayout layout = new GapLayout(keys, grid, fill, previous);
        long byteCount = (long) SeriesRows.BYTES_PER_ROW * layout.getRowCount()
                + (fill.kind() == GapFill.Kind.MASK ? 0 : BYTES_PER_FILLED_ROW * layout.getFilledCount())
                + ChunkContents.HEAP_BYTES_PER_RUN * keys.firstKeys().length;
        return WorkingMemory.PROCESS.callWithBytes(byteCount, () -> {
            double[] values = new double[layout.getRowCount()];
            valueReader.accept(values);
            if (fill.kind() == GapFill.Kind.MASK) {
                SeriesRows rows =
                        layout.insertMaskedRows(values, ChunkMessages.decodeDoubles(options.getPrecedingLines()));
                return ChunkContents.create(pool, keys, rows, statistics);
            }
            if (options.hasDrawInputs()) {
                DrawInputs inputs = options.getDrawInputs();
                FairExecutor.runCancelably(() -> new GapSampler(grid, fill)
                        .fillChunk(
                                layout,
                                values,
                                GridMessages.toShifts(inputs),
                                ChunkMessages.decodeDoubles(inputs.getEdgeValues()),
                                inputs.getEndsSection()));
            } else {
                layout.insertRows(values);
            }
            return ChunkContents.create(pool, layout.createRowKeys(), values, statistics);
        });
    }
}
