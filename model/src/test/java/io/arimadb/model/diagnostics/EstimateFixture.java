package io.arimadb.model.diagnostics;

import io.arimadb.model.FitOptions;
import io.arimadb.model.FitSums;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.forecast.EstimateTask;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PlannedReadings;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.search.SearchResources;
import io.arimadb.model.search.ShortSeries;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A series in chunks with their keys, and a model of fixed coefficients with a residual variance of 1. The keys are the row indexes. */
public record EstimateFixture(FittedModel model, FitOptions.Method method, ShortSeries series, int chunkCount)
        implements TimedSeries {
    /** @param values NaN where a reading is missing */
    public static EstimateFixture create(
            double[] values, String order, double[] coefficients, FitOptions.Method method, int chunkCount) {
        long[] keys = IntStream.range(0, values.length)
                .filter(row -> !Double.isNaN(values[row]))
                .asLongStream()
                .toArray();
        PlannedReadings planned = PlannedReadings.create(
                new Readings(
                        keys, Arrays.stream(values).filter(Double::isFinite).toArray(), keys.length),
                new RowOptions(Long.MIN_VALUE, Long.MAX_VALUE, OnDuplicate.ERROR, OnGap.IGNORE),
                SeriesColumns.INTEGER_KEYS);
        double[] unused = {};
        FittedModel model = new FittedModel(
                Order.parse(order),
                coefficients,
                unused,
                100,
                new FitSums(100, 0, 100, 100),
                false,
                0,
                0,
                unused,
                unused);
        return new EstimateFixture(model, method, new ShortSeries(planned, SearchResources.UNLIMITED), chunkCount);
    }

    public EstimatePage computePage(EstimateQuery query) {
        return new ReadingEstimates(model, method, this, this).computePage(query);
    }

    public EstimatePage computeAll(EstimateTask.Kind kind, double level) {
        EstimateQuery query =
                new EstimateQuery(kind, level, Long.MIN_VALUE, Long.MAX_VALUE, ReadingEstimates.PAGE_LENGTH, null);
        EstimatePage first = computePage(query);
        List<EstimatePage> pages = Stream.concat(
                        Stream.of(first), first.laterPages().stream().map(rows -> computePage(query.withPage(rows))))
                .toList();
        return new EstimatePage(
                pages.stream().flatMapToLong(page -> Arrays.stream(page.keys())).toArray(),
                pages.stream()
                        .flatMapToDouble(page -> Arrays.stream(page.readings()))
                        .toArray(),
                pages.stream()
                        .flatMapToDouble(page -> Arrays.stream(page.estimates()))
                        .toArray(),
                pages.stream()
                        .flatMapToDouble(page -> Arrays.stream(page.standardErrors()))
                        .toArray(),
                first.laterPages(),
                first.skippedGapCount());
    }

    @Override
    public SeriesPlan getPlan() {
        return series.getPlan();
    }

    @Override
    public ChunkedSeries getValues() {
        return cutChunks(series.getValues());
    }

    @Override
    public long[] readKeys(long firstRowIndex, int count) {
        return series.readKeys(firstRowIndex, count);
    }

    @Override
    public ChunkedSeries markGaps(int period) {
        return cutChunks(series.markGaps(period));
    }

    /** A chunk ends with a reading, and a missing reading has the key of the next. */
    private ChunkedSeries cutChunks(ChunkedSeries rows) {
        double[] values = rows.readValues(0, (int) rows.getRowCount());
        long[] readingKeys = readKeys(0, (int) series.getValues().getRowCount());
        long[] keys = new long[values.length];
        List<ChunkValues> chunks = new ArrayList<>();
        for (int row = 0, start = 0, readingCount = 0; row < values.length; row++) {
            keys[row] = readingKeys[readingCount];
            if (!Double.isNaN(values[row])
                    && (++readingCount % Math.ceilDiv(readingKeys.length, chunkCount) == 0
                            || row + 1 == values.length)) {
                long[] chunkKeys = Arrays.copyOfRange(keys, start, row + 1);
                chunks.add(ChunkValues.copyOf(Arrays.copyOfRange(values, start, row + 1))
                        .withKeys(() -> chunkKeys));
                start = row + 1;
            }
        }
        return new LocalSeries(chunks);
    }
}
