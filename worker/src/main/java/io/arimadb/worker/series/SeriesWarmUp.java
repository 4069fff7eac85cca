package io.arimadb.worker.series;

import io.arimadb.common.MemoryBudget;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.generator.SeriesCollection;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.kernel.KernelWarmUp.IdleWait;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.model.search.ShortSearch;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.search.TaskResources;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;

/** Gets the estimator compiled before {@code arima_fit_each} waits for it, by searching synthetic series. See journal/jit-compilation.md. */
public final class SeriesWarmUp {
    /** The optimizing compiler takes a method that runs once for each order after about 400 searches. */
    private static final int SERIES_COUNT = 600;

    private static final long MEAN_ROW_COUNT = 30_000;
    private static final String USER = "the warm-up";
    private static final List<Order> ORDERS = OrderList.parse("(0..3,1,0..2)");
    private static final SearchSpec SPEC = new SearchSpec(
            ORDERS,
            Collections.nCopies(
                    ORDERS.size(), new RowOptions(Long.MIN_VALUE, Long.MAX_VALUE, OnDuplicate.ERROR, OnGap.LIKELIHOOD)),
            FitOptions.DEFAULT);
    private static final SeriesCollection COLLECTION = new SeriesCollection(
            new SeriesSpec(
                    MEAN_ROW_COUNT * SERIES_COUNT, List.of(0.5), 0, List.of(), 0, 1, 0, false, SeriesSpec.Shape.LOAD),
            SERIES_COUNT);

    private SeriesWarmUp() {}

    /** Takes 15 to 25 s of processor time, and calls {@code idleWait} before each search. */
    public static void runSearches(IdleWait idleWait, MemoryBudget budget) throws InterruptedException {
        for (int index = 0; index < SERIES_COUNT; index++) {
            idleWait.waitUntilIdle();
            searchSeries(index, budget);
        }
    }

    static List<FitOutcome> searchSeries(int index, MemoryBudget budget) {
        double[] values = COLLECTION.generateValues(index);
        long[] times = LongStream.range(0, values.length)
                .map(row -> row * SeriesCollection.TIME_STEP)
                .toArray();
        Readings readings = new Readings(times, values, values.length);
        // Compiled code is specific to the class of the resources.
        try (TaskResources resources = new TaskResources(
                budget,
                budget.chargeBytes(USER, "a synthetic series", ShortSearch.estimateBytes(values.length, SPEC, 1)))) {
            return RankedSearch.run(new ShortSearch(readings, SeriesColumns.INTEGER_KEYS, SPEC, resources), ORDERS);
        }
    }
}
