package io.arimadb.coordinator.fit;

import com.sun.management.OperatingSystemMXBean;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.OrderList;
import io.arimadb.model.generator.SeriesCollection;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.plan.LocalTimedSeries;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.search.OrderFitter;
import io.arimadb.model.series.ChunkedSeries;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;

/** Has the JIT compile the optimizer, and the code that completes a fit, before a search needs it. Followers do so too, which shortens a failover. */
public final class EstimatorWarmUp {
    /** A cluster with fewer blocks holds no long series, and its searches are quick without a warm-up. */
    private static final int MIN_BLOCK_COUNT = 64;

    /** {@code StatePrediction} needs chunks of 2^15 rows. */
    private static final int ROW_COUNT = 2 << 15;

    private static final int SEARCH_COUNT = 3;

    /** A shorter series is held whole by its summary, and takes other code than a long one. */
    private static final int SEASONAL_ROW_COUNT = 1_100_000;

    private static final int SEASONAL_SEARCH_COUNT = 2;

    private static final int GAPPED_ROW_COUNT = 10_000;
    private static final int ROWS_PER_GAP = 100;
    private static final int INFERENCE_COUNT = 50;

    /** The seasonal fit takes up to 150 MB outside the memory budget. */
    private static final long MIN_SEASONAL_HEAP_BYTES = 2L << 30;

    private static final Duration SEARCH_POLL_INTERVAL = Duration.ofMillis(250);

    /** Above this machine load, the compiler threads would delay users' work, so each fit waits {@link #SATURATED_DELAY}. */
    private static final double SATURATED_CPU_LOAD = 0.85;

    private static final Duration SATURATED_DELAY = Duration.ofMillis(500);

    /** One for the warm-up, and one for the compiler. */
    private static final int MIN_IDLE_CORE_COUNT = 2;

    private EstimatorWarmUp() {}

    /** Runs a few seconds of background work, once, when the cluster has grown enough. It pauses during searches, unless cores are idle. */
    public static Catalog.Registration schedule(Catalog catalog) {
        AtomicBoolean isStarted = new AtomicBoolean();
        return catalog.addChangeListener(state -> {
            if (state.getAllReplicas().size() >= MIN_BLOCK_COUNT && !isStarted.getAndSet(true)) {
                Thread.ofPlatform().name("warm-up").daemon().start(() -> runSearches(catalog));
            }
        });
    }

    /** Waits while a search runs on a busy machine, and briefly if the machine is saturated. */
    public static void waitForIdleCores(Catalog catalog) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        while (!catalog.getLocalState().getPinnedSnapshots().isEmpty()
                && countIdleCores(system) < MIN_IDLE_CORE_COUNT) {
            Blocking.sleep(SEARCH_POLL_INTERVAL);
        }
        if (system.getCpuLoad() > SATURATED_CPU_LOAD) {
            Blocking.sleep(SATURATED_DELAY);
        }
    }

    private static double countIdleCores(OperatingSystemMXBean system) {
        return system.getAvailableProcessors() * (1 - system.getCpuLoad());
    }

    private static void runSearches(Catalog catalog) {
        DriverClasses.linkClasses();
        runSearches(catalog, ROW_COUNT, SEARCH_COUNT, "(0..5,0..2,0..3)");
        inferGrids();
        if (Runtime.getRuntime().maxMemory() >= MIN_SEASONAL_HEAP_BYTES) {
            runSearches(catalog, SEASONAL_ROW_COUNT, SEASONAL_SEARCH_COUNT, "(2,0,1)(1,0,1)[48](0,1,1)[336]");
        }
    }

    /** Only a series with gaps has its grid inferred from a sample of its keys, and every worker waits for that. */
    private static void inferGrids() {
        long[] keys = LongStream.range(0, GAPPED_ROW_COUNT)
                .map(row -> SeriesCollection.TIME_STEP * (row + row / ROWS_PER_GAP))
                .toArray();
        for (int i = 0; i < INFERENCE_COUNT; i++) {
            var _ = LocalTimedSeries.of(
                    new Readings(keys, new double[keys.length], keys.length), SeriesColumns.INTEGER_KEYS, 1);
        }
    }

    private static void runSearches(Catalog catalog, int rowCount, int searchCount, String orders) {
        double[] values = new double[rowCount];
        new SeriesGenerator(new SeriesSpec(rowCount, List.of(), 0, List.of(), 0, 1, 0, false, SeriesSpec.Shape.FEEDERS))
                .generateValues(values, rowCount);
        long[] keys = LongStream.range(0, rowCount).toArray();
        LocalTimedSeries series =
                LocalTimedSeries.of(new Readings(keys, values, rowCount), SeriesColumns.INTEGER_KEYS, 2);
        ChunkedSeries rows = series.getValues();
        for (int i = 0; i < searchCount; i++) {
            OrderFitter fitter = new OrderFitter(OrderList.parse(orders), FitOptions.DEFAULT);
            for (var order : OrderList.parse(orders)) {
                waitForIdleCores(catalog);
                var _ = fitter.fitOrder(rows, series, order, FitListener.NONE);
            }
        }
    }
}
