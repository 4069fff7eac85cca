package io.arimadb.benchmarks.survey;

import com.google.common.math.Stats;
import io.arimadb.benchmarks.Tasks;
import io.arimadb.benchmarks.survey.RankCriterion.Fit;
import io.arimadb.common.ArimadbException;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.rank.CommonRows;
import io.arimadb.model.series.LocalSeries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures how well {@code rank} and its alternatives choose a model. The searches run in this process. */
@Command(
        name = "rank",
        description = "Reports how often the true order ranks first, and the held-out error against R's auto.arima."
                + " Exits with 1 if a target is missed.")
public final class RankCommand implements Callable<Integer> {
    private static final int TARGET_ROW_COUNT = 5000;
    private static final double MIN_TRUE_ORDER_SHARE = 0.8;

    /** Every coefficient is at least 0.3, and no AR root is near an MA root. */
    private static final List<Arma> PROCESSES = List.of(
            new Arma(List.of(0.6), List.of(0.3)),
            new Arma(List.of(0.57), List.of()),
            new Arma(List.of(), List.of(-0.5)),
            new Arma(List.of(0.5, -0.3), List.of(0.4)),
            new Arma(List.of(0.9, -0.5), List.of(0.4, 0.4)),
            new Arma(List.of(0.7), List.of(-0.3)));

    private record Arma(List<Double> ar, List<Double> ma) {}

    /** The complete fits of a search, and the function that evaluates the model that a criterion chooses. */
    private record Search(List<Fit> fits, ToDoubleFunction<FittedModel> measure) {}

    @Option(names = "--cases", description = "Number of generated series of each length.")
    private int caseCount = 300;

    @Option(names = "--seed", description = "Seed of the first generated series. Each further one adds 1.")
    private long firstSeed = 1;

    @Option(names = "--rows", split = ",", description = "Lengths of the generated series.")
    private List<Integer> rowCounts = List.of(500, TARGET_ROW_COUNT);

    @Option(
            names = "--r-packages",
            split = ",",
            description = "R packages whose series are forecast, such as datasets. Needs R and its package forecast.")
    private List<String> packages = List.of();

    @Option(names = "--origins", split = ",", description = "Forecast origins, in horizons before a series' end.")
    private List<Integer> origins = List.of(1, 2, 3);

    @Option(names = "--auto", description = "Forecasts R's series with orders => 'auto' instead of a fixed list.")
    private boolean hasAutomaticOrders;

    @Option(names = "--threads", description = "Number of concurrent searches.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Override
    public Integer call() throws IOException {
        boolean meetsTargets = true;
        for (int rowCount : caseCount == 0 ? List.<Integer>of() : rowCounts) {
            meetsTargets &= reportTrueOrderShares(rowCount) >= MIN_TRUE_ORDER_SHARE || rowCount < TARGET_ROW_COUNT;
        }
        if (!packages.isEmpty()) {
            meetsTargets &= (hasAutomaticOrders ? reportAutomaticErrors() : reportHeldOutErrors()) <= 1;
        }
        return meetsTargets ? 0 : 1;
    }

    /** Returns the share for {@link RankCriterion#RANK}. */
    private double reportTrueOrderShares(int rowCount) {
        List<Long> seeds =
                LongStream.range(firstSeed, firstSeed + caseCount).boxed().toList();
        List<Search> searches = Tasks.mapConcurrently(seeds, threadCount, seed -> {
            Arma process = PROCESSES.get(Math.floorMod(seed, PROCESSES.size()));
            double[] values = new double[rowCount];
            new SeriesGenerator(new SeriesSpec(
                            rowCount, process.ar(), 1, process.ma(), 0, 1, seed, false, SeriesSpec.Shape.ARIMA))
                    .generateValues(values, rowCount);
            Order trueOrder = Order.of(process.ar().size(), 1, process.ma().size());
            return new Search(
                    fitOrders(values, "(0..5,1,0..5)"), model -> model.order().equals(trueOrder) ? 1 : 0);
        });
        System.out.printf("True order first, of %d searches on %d rows:%n", caseCount, rowCount);
        for (RankCriterion criterion : RankCriterion.values()) {
            System.out.printf(
                    "  %-22s %5.1f%%%n",
                    criterion, 100 * measureChoices(searches, criterion).mean());
        }
        return measureChoices(searches, RankCriterion.RANK).mean();
    }

    /** Returns the geometric mean of all cases' ratios for {@link RankCriterion#RANK}. */
    private double reportHeldOutErrors() throws IOException {
        List<Search> searches = Tasks.mapConcurrently(
                HeldOutCase.loadCases(packages, origins, threadCount),
                threadCount,
                heldOut -> new Search(
                        fitOrders(heldOut.trainingValues(), heldOut.getOrders()),
                        model -> Math.log(heldOut.computeErrorRatio(model))));
        printErrorRatios(
                "plain", searches.stream().filter(search -> !isSeasonal(search)).toList());
        printErrorRatios(
                "seasonal", searches.stream().filter(RankCommand::isSeasonal).toList());
        printErrorRatios("all", searches);
        return Math.exp(measureChoices(searches, RankCriterion.RANK).mean());
    }

    private double reportAutomaticErrors() throws IOException {
        Stats logRatios = Stats.of(Tasks.mapConcurrently(
                HeldOutCase.loadCases(packages, origins, threadCount),
                threadCount,
                heldOut -> Math.log(heldOut.computeErrorRatio(heldOut.fitAutomaticModel()))));
        double ratio = Math.exp(logRatios.mean());
        System.out.printf(
                "Mean absolute error over auto.arima's, geometric mean of %d cases: %.3f, with a standard error of %.3f%n",
                logRatios.count(), ratio, ratio * Math.sqrt(logRatios.populationVariance() / logRatios.count()));
        return ratio;
    }

    private static void printErrorRatios(String label, List<Search> searches) {
        if (searches.isEmpty()) {
            return;
        }
        System.out.printf(
                "Mean absolute error over auto.arima's, geometric mean and standard error (%s, %d cases):%n",
                label, searches.size());
        for (RankCriterion criterion : RankCriterion.values()) {
            Stats logRatios = measureChoices(searches, criterion);
            double ratio = Math.exp(logRatios.mean());
            System.out.printf(
                    "  %-22s %.3f  %.3f%n",
                    criterion, ratio, ratio * Math.sqrt(logRatios.populationVariance() / logRatios.count()));
        }
    }

    private static boolean isSeasonal(Search search) {
        return search.fits().getFirst().model().order().isSeasonal();
    }

    private static Stats measureChoices(List<Search> searches, RankCriterion criterion) {
        return Stats.of(searches.stream()
                .mapToDouble(search -> search.measure().applyAsDouble(criterion.chooseModel(search.fits()))));
    }

    private static List<Fit> fitOrders(double[] values, String orderList) {
        List<Order> orders = OrderList.parse(orderList);
        LocalSeries series = LocalSeries.of(values, 1);
        Estimator estimator = new Estimator(FitOptions.DEFAULT);
        CommonRows commonRows = new CommonRows(orders);
        List<Fit> fits = new ArrayList<>();
        for (Order order : orders) {
            try {
                FittedModel model = estimator.fitOrder(series, order, FitListener.NONE);
                fits.add(new Fit(model, commonRows.computeSumsOfSquares(model, series, 0)));
            } catch (ArimadbException e) {
                System.out.printf("Not ranked: %s on %d rows: %s%n", order, values.length, e.getMessage());
            }
        }
        return fits;
    }
}
