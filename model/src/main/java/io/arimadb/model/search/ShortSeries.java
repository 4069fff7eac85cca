package io.arimadb.model.search;

import io.arimadb.common.Memo;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GridSelection;
import io.arimadb.model.plan.PlannedReadings;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.regression.RegressionInputs;
import io.arimadb.model.regression.RegressionSeries;
import io.arimadb.model.regression.RegressionSource;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.SeriesRows;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A whole series in this process, with the views that a table of one chunk gives. Thread-safe. */
public final class ShortSeries implements RegressionSource {
    /** A filled row's time, its value before and after interleaving, and its mask. */
    private static final int FILLING_BYTES_PER_ROW = 32;

    private final PlannedReadings planned;
    private final SearchResources resources;
    private final @Nullable RegressionInputs regressors;
    private final Map<GapFill, Memo<SingleChunk>> views = new ConcurrentHashMap<>();

    public ShortSeries(PlannedReadings planned, SearchResources resources) {
        this(planned, resources, null);
    }

    public ShortSeries(PlannedReadings planned, SearchResources resources, @Nullable RegressionInputs regressors) {
        this.regressors = regressors;
        this.planned = planned;
        this.resources = resources;
    }

    @Override
    public SeriesPlan getPlan() {
        return planned.plan();
    }

    @Override
    public ChunkedSeries getValues() {
        return getView(GapFill.NONE);
    }

    @Override
    public long[] readKeys(long firstRowIndex, int count) {
        return Arrays.copyOfRange(planned.readings().keys(), (int) firstRowIndex, (int) firstRowIndex + count);
    }

    @Override
    public ChunkedSeries markGaps(int period) {
        return getView(GapFill.createMarking(period));
    }

    @Override
    public Optional<RegressionSeries> findRegression() {
        return Optional.ofNullable(regressors).map(inputs -> inputs.createSeries(getFilledRows(), getPlan()));
    }

    /** Returns the rows that the estimator sees. */
    SingleChunk getFilledRows() {
        return getView(getPlan().fill());
    }

    private SingleChunk getView(GapFill requestedFill) {
        GapFill fill = hasGaps() ? requestedFill : GapFill.NONE;
        return views.computeIfAbsent(fill, _ -> new Memo<>()).get(() -> createView(fill));
    }

    private SingleChunk createView(GapFill fill) {
        Readings readings = planned.readings();
        if (fill.equals(GapFill.NONE)) {
            return createChunk(SeriesRows.of(Arrays.copyOf(readings.values(), readings.count())), readings.keys());
        }
        TimeGrid grid = getPlan().grid();
        long filledCount = fill.equals(getPlan().fill())
                ? getPlan().statistics().filledCount()
                : new GridSelection(grid, null, null, getPlan().version())
                        .describeRows(KeyRuns.of(readings), row -> readings.values()[row], fill)
                        .filledCount();
        GapFill.checkFilledCount(
                filledCount,
                () -> getPlan()
                        .columns()
                        .formatKey(getPlan().statistics().last().key()));
        long rowCount = readings.count() + filledCount;
        long regressorBytes = regressors == null ? 0 : RegressionInputs.estimateBytes(rowCount, regressors.spec());
        resources.holdBytes(
                (Double.BYTES + Long.BYTES + 1) * rowCount + 2L * Integer.BYTES * filledCount + regressorBytes);
        return resources.callWithMemory("filling gaps", FILLING_BYTES_PER_ROW * rowCount, () -> {
            if (fill.kind() == GapFill.Kind.MARK) {
                Readings marked = fill.fillGaps(readings, grid);
                return createChunk(SeriesRows.of(marked.values()), marked.keys());
            }
            PreparedSeries filled = PreparedSeries.create(planned);
            return createChunk(filled.rows(), filled.keys());
        });
    }

    private SingleChunk createChunk(SeriesRows rows, long[] keys) {
        return SingleChunk.of(
                regressors == null ? rows : regressors.addColumns(rows, Arrays.copyOf(keys, rows.getRowCount())),
                keys,
                resources);
    }
}
