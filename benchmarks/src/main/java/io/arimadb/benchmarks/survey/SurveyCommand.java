package io.arimadb.benchmarks.survey;

import io.arimadb.benchmarks.Tasks;
import io.arimadb.benchmarks.survey.DirtySeries.Defect;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitOptions.InitialValues;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares chunked and sequential fits of random cases in this process. A case depends only on its seed and the options. */
@Command(
        name = "survey",
        description = "Checks that chunked and sequential fits agree, complete, are no worse than nested orders"
                + " and have the standard errors of the rows."
                + " Prints a command that reproduces each finding, and exits with 1 if a target is missed.")
public final class SurveyCommand implements Callable<Integer> {
    private static final List<Integer> PERIODS = List.of(4, 7, 12, 24, 48);
    private static final int MIN_ROWS_PER_PERIOD = 10;
    private static final double SEASONAL_SHARE = 0.2;

    /** The row counts at which the estimator changes a method: of its starts, of a regression, and of its chunks. */
    private static final List<Integer> METHOD_ROW_COUNTS = List.of(1 << 12, 1 << 17, 1 << 18, 1 << 20);

    private static final List<Order> DIRTY_ORDERS = OrderList.parse(
            "(0..1,0,0); (1,0..1,1); (0,1,1); (2,1,0..1); (1,2,0); (1,0,0)(1,0..1,0)[4]; (1,0,0)(0,1,1)[4];"
                    + " (0,1,1)(0,1,1)[4]; (2,0,0)(0,1,0)[7]; (1,0,0)(0,1,1)[12]; (1,1,0)(1,0,0)[12]");

    @Option(names = "--cases", description = "Number of series. By default each gives 12 pairs.")
    private int caseCount = 100;

    @Option(names = "--seed", description = "Seed of the first case. Each further case adds 1.")
    private long firstSeed = 1;

    @Option(names = "--min-rows", description = "Row counts are log-uniform from this to --max-rows.")
    private double minRowCount = 30;

    @Option(names = "--max-rows", description = "Largest row count, such as 1e7.")
    private double maxRowCount = 1e5;

    @Option(
            names = "--kinds",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES}. Default: all, or none with --files.")
    private List<SeriesKind> kinds = new ArrayList<>();

    @Option(
            names = "--files",
            arity = "1..*",
            description = "CSV files in time order, with one header row and the values in the second column.")
    private List<Path> files = new ArrayList<>();

    @Option(
            names = "--orders",
            description = "Default: q of 0..5 with a random p and d from (0..5,0..2), or 6 random seasonal orders.")
    private @Nullable String orders;

    @Option(names = "--chunk-rows", split = ",", description = "Default: random, for 1 to 12 and 12 to 400 chunks.")
    private List<Integer> chunkRowCounts = new ArrayList<>();

    @Option(names = "--initial-values", description = "One of ${COMPLETION-CANDIDATES}.")
    private InitialValues initialValues = FitOptions.DEFAULT.initialValues();

    @Option(names = "--method", description = "One of ${COMPLETION-CANDIDATES}.")
    private FitOptions.Method method = FitOptions.DEFAULT.method();

    @Option(
            names = "--gaps",
            split = ",",
            description =
                    "Any of ${COMPLETION-CANDIDATES}, which remove 0.01%% to 10%% of the readings. Default: NONE.")
    private List<GapPattern> gaps = List.of(GapPattern.NONE);

    @Option(
            names = "--dirty",
            description =
                    "Simulates one order for each case, on at least 3,000 rows, adds the defects of real meters, and also compares"
                            + " with an independent likelihood. Half of the row counts are next to one at which a method changes.")
    private boolean isDirty;

    @Option(
            names = "--defects",
            split = ",",
            description = "With --dirty, any of ${COMPLETION-CANDIDATES}. Default: a random subset.")
    private Set<Defect> defects = EnumSet.noneOf(Defect.class);

    @Option(names = "--threads", description = "Number of concurrent cases.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Override
    public Integer call() throws IOException {
        List<SeriesSource> sources =
                new ArrayList<>(kinds.isEmpty() && files.isEmpty() ? List.of(SeriesKind.values()) : kinds);
        for (Path file : files) {
            sources.add(SeriesFile.read(file));
        }
        SurveyReport report = new SurveyReport();
        List<Long> seeds =
                LongStream.range(firstSeed, firstSeed + caseCount).boxed().toList();
        Tasks.mapConcurrently(seeds, threadCount, seed -> {
            if (isDirty) {
                createDirtyCase(seed).run(report);
            } else {
                createCase(sources, seed).run(report);
            }
            return seed;
        });
        report.printTotals();
        return report.meetsTargets() ? 0 : 1;
    }

    private SurveyCase createCase(List<SeriesSource> sources, long seed) {
        RandomGenerator random = new SplittableRandom(seed).split();
        SeriesSource source = sources.get(random.nextInt(sources.size()));
        double[] values = source.createValues(drawLogUniform(random, minRowCount, maxRowCount), seed);
        return new SurveyCase(
                source,
                values,
                gaps.get(Math.floorMod(seed, gaps.size())),
                seed,
                orders == null ? drawOrders(random, values.length) : orders,
                chunkRowCounts.isEmpty()
                        ? List.of(
                                drawLogUniform(random, values.length / 12.0, values.length),
                                drawLogUniform(random, values.length / 400.0, values.length / 12.0))
                        : chunkRowCounts,
                createOptions());
    }

    private DirtyCase createDirtyCase(long seed) {
        RandomGenerator random = new SplittableRandom(seed).split();
        List<Order> candidates = orders == null ? DIRTY_ORDERS : OrderList.parse(orders);
        int rowCount = Math.max(DirtySeries.MIN_ROW_COUNT, drawDirtyRowCount(random));
        Set<Defect> subset = EnumSet.allOf(Defect.class);
        subset.removeIf(_ -> subset.size() > 1 && random.nextBoolean());
        return new DirtyCase(
                candidates.get(random.nextInt(candidates.size())),
                rowCount,
                defects.isEmpty() ? subset : defects,
                seed,
                chunkRowCounts.isEmpty() ? List.of(drawLogUniform(random, rowCount / 12.0, rowCount)) : chunkRowCounts,
                createOptions());
    }

    private int drawDirtyRowCount(RandomGenerator random) {
        // The long gaps take fewer rows than this.
        List<Integer> rowCounts = METHOD_ROW_COUNTS.stream()
                .flatMap(count -> Stream.of(count - 1, count + DirtySeries.MIN_ROW_COUNT))
                .filter(count -> count >= minRowCount && count <= maxRowCount)
                .toList();
        return rowCounts.isEmpty() || random.nextBoolean()
                ? drawLogUniform(random, minRowCount, maxRowCount)
                : rowCounts.get(random.nextInt(rowCounts.size()));
    }

    private FitOptions createOptions() {
        return FitOptions.DEFAULT.withInitialValues(initialValues).withMethod(method);
    }

    private static String drawOrders(RandomGenerator random, int rowCount) {
        int period = PERIODS.get(random.nextInt(PERIODS.size()));
        return random.nextDouble() < SEASONAL_SHARE && rowCount >= MIN_ROWS_PER_PERIOD * period
                ? "(%d,%d,0..2)(%d,%d,0..1)[%d]"
                        .formatted(random.nextInt(3), random.nextInt(2), random.nextInt(3), random.nextInt(2), period)
                : "(%d,%d,0..5)".formatted(random.nextInt(6), random.nextInt(3));
    }

    static int drawLogUniform(RandomGenerator random, double min, double max) {
        return (int) Math.max(1, Math.round(min * StrictMath.pow(max / min, random.nextDouble())));
    }
}
