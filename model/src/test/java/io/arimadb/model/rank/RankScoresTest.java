package io.arimadb.model.rank;

import static io.arimadb.model.FitAssertions.fitSequential;
import static io.arimadb.model.TestSeries.applyFactor;
import static io.arimadb.model.TestSeries.rescaleValues;
import static io.arimadb.model.TestSeries.simulateAr1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.arimadb.model.FitAssertions;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitOptions.Method;
import io.arimadb.model.FittedModel;
import io.arimadb.model.LikelihoodOracle;
import io.arimadb.model.LikelihoodOracle.Sums;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.TestSeries;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.LocalSeries;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RankScoresTest {
    private record Fit(FittedModel model, RankScores scores) {}

    @Test
    void sumsOfSquaresMatchTheRecurrenceFromEachStartRow() {
        double[] values = rescaleValues(simulateAr1(400, 1), 1, 50);
        FittedModel model = fitSequential(values, "(1,0,1)");
        double[] residuals = new double[values.length];
        for (int row = 1; row < values.length; row++) {
            residuals[row] = values[row]
                    - model.getMean()
                    - model.coefficients()[0] * (values[row - 1] - model.getMean())
                    - model.coefficients()[1] * residuals[row - 1];
        }
        CommonRows rows =
                new CommonRows(OrderList.parse("(0,0,1); (1,0,1); (2,1,0); (1,0,0)(1,1,0)[48]; (0,1,0)[400]"));

        Map<Integer, Double> sums = rows.computeSumsOfSquares(model, LocalSeries.of(values, 9), 0);

        assertThat(sums)
                .containsOnlyKeys(1, 3, 97)
                .allSatisfy((startRow, sum) -> assertThat(sum)
                        .isCloseTo(
                                Arrays.stream(residuals)
                                        .skip(startRow)
                                        .map(e -> e * e)
                                        .sum(),
                                withinPercentage(1e-9)));
    }

    @Test
    void conditioningOnAnOutlierEarnsNoRank() {
        double[] values = simulateAr1(2000, 2);
        values[20] += 12;
        List<Fit> fits = fitOrders(values, "(1,0,0)(1,0,0)[48]; (1,0,0)");

        assertThat(fits.getFirst().model().getBic())
                .isLessThan(fits.getLast().model().getBic());
        assertThat(rankOrders(fits)).startsWith(Order.of(1, 0, 0));
    }

    @Test
    void ranksAcrossDifferencingOrdersDoNotDependOnUnits() {
        double[] values = applyFactor(simulateAr1(1000, 3), 12, 0.7, 0);
        String orders = "(1,0..1,0..1)(0..1,0..1,0)[12]";
        List<Order> expected = rankOrders(fitOrders(values, orders));

        assertThat(expected).startsWith(Order.parse("(1,0,0)(1,0,0)[12]"));
        assertThat(rankOrders(fitOrders(rescaleValues(values, 1e6, 0), orders))).isEqualTo(expected);
        assertThat(rankOrders(fitOrders(rescaleValues(values, 1e-6, 0), orders)))
                .isEqualTo(expected);
    }

    @Test
    void scoreDifferencesAcrossDifferencingOrdersDoNotDependOnUnits() {
        double[] values = simulateAr1(5000, 2);

        assertThat(computeDifferencingCost(rescaleValues(values, 1e6, 0)))
                .isPositive()
                .isCloseTo(computeDifferencingCost(values), within(1e-6));
    }

    @Test
    void maRootWhoseTransientOutlastsTheRowsCostsTwiceTheLogOfTheirCount() {
        assertThat(scoreMa1(-0.997, 1000)).isEqualTo(scoreMa1(0.5, 1000));
        assertThat(scoreMa1(-0.999, 1000) - scoreMa1(0.5, 1000)).isCloseTo(2 * Math.log(1000), withinPercentage(1e-9));
        assertThat(scoreMa1(-0.999, 3_000_000_000L)).isEqualTo(scoreMa1(0.5, 3_000_000_000L));
    }

    @Test
    void orderWithoutACompleteFitDoesNotShortenTheCommonRows() {
        double[] values = simulateAr1(100, 4);
        List<Fit> fits = fitOrders(values, "(0,0,0); (1,0,0); (0,1,0)[97]").subList(0, 2);

        assertThat(rankOrders(fits)).containsExactly(Order.of(1, 0, 0), Order.of(0, 0, 0));
    }

    @Test
    void searchWithAFitOfTheFirstReleaseKeepsItsRanks() {
        double[] values = simulateAr1(2000, 2);
        values[20] += 12;
        List<Fit> fits = fitOrders(values, "(1,0,0); (1,0,0)(1,0,0)[48]");
        Fit storedFit = new Fit(fits.getFirst().model(), new RankScores(Map.of()));

        assertThat(rankOrders(List.of(storedFit, fits.getLast()))).endsWith(Order.of(1, 0, 0));
    }

    /** Returns the score of (1,1,0) minus that of (1,0,0), on their common rows. */
    private static double computeDifferencingCost(double[] values) {
        List<Double> scores = fitOrders(values, "(1,0,0); (1,1,0)").stream()
                .map(fit -> requireNonNull(fit.scores().scoresByStartRow().get(2)))
                .toList();
        return scores.getLast() - scores.getFirst();
    }

    /** The orders' missing lag rows differ, and the later start lies among the rows that determine them. Eight stray readings can precede them. */
    @ParameterizedTest
    @CsvSource({"CSS, 0", "ML, 0", "CSS, 300", "ML, 300"})
    void likelihoodIsComparedOnTheSameReadings(Method method, int strayDistance) {
        double[] segment = TestSeries.removeRuns(TestSeries.simulateArma22(200, 1), 10, 2, 1);
        Arrays.fill(segment, 2, 5, Double.NaN);
        double[] readings = new double[strayDistance + segment.length];
        Arrays.setAll(
                readings, row -> row >= strayDistance ? segment[row - strayDistance] : row < 8 ? row % 3 : Double.NaN);
        FitOptions options = FitOptions.DEFAULT.withMethod(method);
        CommonRows rows = new CommonRows(OrderList.parse("(2,0,1); (1,1,1)(0,1,0)[6]; (30,0,0)"), options);
        int headLength = IntStream.range(0, readings.length)
                        .filter(row -> !Double.isNaN(readings[row]))
                        .toArray()[29]
                + 1;
        for (String order : List.of("(2,0,1)", "(1,1,1)(0,1,0)[6]")) {
            FittedModel model = FitAssertions.fitReadings(readings, order, options, 1);
            Sums total = new LikelihoodOracle(readings, order, method == Method.ML).computeSums(model.coefficients());
            Sums head = new LikelihoodOracle(Arrays.copyOf(readings, headLength), order, method == Method.ML)
                    .computeSums(model.coefficients());
            double expected = (total.sumOfSquares() - head.sumOfSquares())
                    * Math.exp((total.logDeterminant() - head.logDeterminant()) / (double) (model.rowCount() - 30));
            LocalSeries series = LocalSeries.of(GapRule.of(model.order()).fillGaps(readings), 4);

            assertThat(rows.computeSumsOfSquares(model, series, 0).get(30))
                    .isCloseTo(expected, within(1e-8 * expected));
        }
    }

    @Test
    void trueOrderRanksFirstDespiteGapsInAnyUnit() {
        double[] values =
                TestSeries.applyFactor(TestSeries.simulateArma(3000, 2, List.of(0.6), List.of()), 12, 1, -0.5);
        double[] readings = TestSeries.removeRuns(values, 150, 1, 2);
        Arrays.fill(readings, 3, 9, Double.NaN);
        Arrays.fill(readings, 1000, 1400, Double.NaN);
        List<Order> orders = OrderList.parse("(0..2,0,0)(0,1,1)[12]; (1,1,1)");
        CommonRows rows = new CommonRows(orders);
        for (double unit : new double[] {1e-4, 1e4}) {
            double[] scaled = TestSeries.rescaleValues(readings, unit, 0);
            List<Fit> fits = orders.stream()
                    .map(order -> {
                        FittedModel model = FitAssertions.fitReadings(scaled, order.toString(), FitOptions.DEFAULT, 1);
                        LocalSeries series = LocalSeries.of(GapRule.of(order).fillGaps(scaled), 1);
                        return new Fit(model, RankScores.compute(model, rows.computeSumsOfSquares(model, series, 0)));
                    })
                    .toList();

            assertThat(rankOrders(fits)).containsExactly(orders.get(1), orders.get(2), orders.get(0), orders.get(3));
        }
    }

    private static double scoreMa1(double ma, long rowCount) {
        double[] unused = {};
        FittedModel model = new FittedModel(
                Order.of(0, 0, 1), new double[] {ma}, unused, rowCount, 100, false, 0, 0, unused, unused);
        return requireNonNull(
                RankScores.compute(model, Map.of(0, 100.0)).scoresByStartRow().get(0));
    }

    private static List<Fit> fitOrders(double[] values, String orderList) {
        List<Order> orders = OrderList.parse(orderList);
        CommonRows rows = new CommonRows(orders);
        return orders.stream()
                .map(order -> fitSequential(values, order.toString()))
                .map(model -> new Fit(
                        model,
                        RankScores.compute(model, rows.computeSumsOfSquares(model, LocalSeries.of(values, 1), 0))))
                .toList();
    }

    private static List<Order> rankOrders(List<Fit> fits) {
        return fits.stream()
                .sorted(RankScores.createComparator(fits, Fit::model, Fit::scores))
                .map(fit -> fit.model().order())
                .toList();
    }
}
