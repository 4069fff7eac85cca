package io.arimadb.model.selection;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.arimadb.model.Arguments;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.regression.LeastSquares;
import io.arimadb.model.regression.RegressionSeries;
import io.arimadb.model.selection.OrderScreen.Candidate;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.ReferenceSeries;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.SeriesSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the orders of a search with {@code orders => 'auto'} on summaries of the series (docs/automatic-orders.md). The result is a function
 * of the rows, the row options and the fit options alone. Two drivers must agree on it, so a change needs a new cluster version.
 */
public final class OrderSelector {
    /** The text that stands for an order list. */
    public static final String KEYWORD = "auto";

    public static final int MAX_ORDER_COUNT = 12;

    /** Stands for the orders before they are chosen, and is the choice for a series that allows no other. */
    public static final Order PLAIN_ORDER = Order.of(0, 0, 0);

    /** Have the differencings whose summaries every choice reads. */
    public static final List<Order> SUMMARIZED_ORDERS = List.of(PLAIN_ORDER, Order.of(0, 1, 0));

    private static final int MIN_ROW_COUNT = 4;
    private static final int MAX_PERIOD_COUNT = 2;
    private static final int MAX_PLAIN_COEFFICIENT_COUNT = 6;

    /** A period of the calendar competes with a plain factor that is too small to imitate it. */
    private static final int MAX_COMPETING_COEFFICIENT_COUNT = 2;

    /** What a period must lower the score by: about 1% of the residual variance. */
    private static final double MIN_PERIOD_GAIN = 0.01;

    /** A pattern repeats if it has at least half of a season's variance. */
    private static final double MIN_SEASON_CORRELATION = 0.5;

    /** So few rows cannot exclude a gain of that size, so they keep the periods of the calendar. Tests choose their differences. */
    private static final int MAX_SHORT_ROW_COUNT = 1000;

    /** A first period that has less than this share of its least gain on a few seasons is not tested on more. */
    private static final double MIN_PRELIMINARY_SHARE = 0.2;

    /** The seasons that the lags of a summary cover, as far as its second level does: for a preliminary test of a period, and otherwise. */
    private static final int TESTED_SEASON_COUNT = 2;

    private static final int COMPARED_SEASON_COUNT = 32;

    /** Stands for the period of a seasonal difference in an order without one. */
    private static final int NO_PERIOD = 0;

    private final ScreenedSeries series;
    private final FitOptions options;
    private final boolean allowsSeasonalDifferences;
    private final List<Integer> calendarPeriods;

    /** Null unless the orders are checked against the search's regressors. */
    private final @Nullable RegressionSeries checkedRegression;

    /** The regressors that no order can estimate. */
    private final Set<Integer> omittedColumns;

    private final Map<ModelSpec, Boolean> isEstimableByModel = new HashMap<>();

    /** The rows that the estimator sees under {@code plan}, and their regression if the search has one. */
    public record Input(
            ChunkedSeries rows, SeriesPlan plan, @Nullable RegressionSeries regression) {}

    /**
     * @param orders the most promising first; empty in a {@link Source} if they must be chosen on rows whose gaps follow {@code periods}
     * @param hasDrift whether the search fits a mean, although its orders have a difference and its options have no {@code includeMean}
     */
    public record Choice(List<Integer> periods, List<Order> orders, boolean hasDrift) {
        public FitOptions applyTo(FitOptions options) {
            return hasDrift ? options.withIncludeMean(true) : options;
        }
    }

    /** Opens the series of a search. */
    public interface Source {
        /** Calls {@code action} with the series that a fit of {@code order} reads. */
        Choice callWithSeries(Order order, Function<Input, Choice> action);
    }

    private OrderSelector(Input input, Order fillOrder, FitOptions options, boolean omitsFilledRows) {
        this.options = options;
        // Near ties would otherwise depend on the rounding errors of the cluster's chunks.
        ChunkedSeries rows = ReferenceSeries.of(input.rows);
        RegressionSeries regression = input.regression == null ? null : input.regression.withRows(rows);
        checkedRegression = isThirdVersion() ? regression : null;
        if (regression != null) {
            checkRegression(regression);
        }
        omittedColumns = regression == null
                ? Set.of()
                : LeastSquares.findOmittedColumns(regression, options.getSpec(PLAIN_ORDER), options);
        series = new ScreenedSeries(
                regression == null ? rows : computeErrors(regression, fillOrder), options.version(), omitsFilledRows);
        calendarPeriods = Periods.listCalendarPeriods(
                isThirdVersion() ? input.plan.getCalendar() : input.plan.grid(), rows.getRowCount());
        // A seasonal difference would remove the Fourier terms.
        allowsSeasonalDifferences =
                regression == null || regression.spec().fourier().seasons().isEmpty();
    }

    public static boolean isKeyword(String orders) {
        return Ascii.equalsIgnoreCase(orders.strip(), KEYWORD);
    }

    /** Returns from 1 to {@link #MAX_ORDER_COUNT} orders. */
    public static Choice chooseOrders(Source source, FitOptions options) {
        AtomicBoolean hasUntestedPeriods = new AtomicBoolean();
        Choice choice = source.callWithSeries(PLAIN_ORDER, input -> {
            if (input.rows.getRowCount() < MIN_ROW_COUNT) {
                return new Choice(List.of(), List.of(PLAIN_ORDER), false);
            }
            OrderSelector selector = new OrderSelector(input, PLAIN_ORDER, options, false);
            // A gap that ends a segment of a plain order can be short for a long season. If no segment has enough
            // seasons
            // of the shortest period, the periods are tested across such gaps. Their fill repeats that season, so only
            // differences of readings count.
            List<Integer> shortestPeriod =
                    selector.calendarPeriods.stream().limit(1).toList();
            hasUntestedPeriods.set(selector.series.hasLongGaps()
                    && shortestPeriod.stream()
                            .anyMatch(period -> period > selector.series.getSegmentLength() / Periods.MIN_SEASON_COUNT)
                    && GapRule.of(createTemplate(0, shortestPeriod, NO_PERIOD)).maxShortLength()
                            > GapRule.of(PLAIN_ORDER).maxShortLength());
            return hasUntestedPeriods.get()
                    ? new Choice(shortestPeriod, List.of(), false)
                    : selector.choosePeriodsAndOrders(input.plan);
        });
        if (hasUntestedPeriods.get()) {
            choice = callWithSelector(
                    source,
                    options,
                    choice.periods,
                    true,
                    selector -> new Choice(selector.choosePeriods(), List.of(), false));
        }
        List<Integer> periods = choice.periods;
        return choice.orders.isEmpty()
                ? callWithSelector(source, options, periods, false, selector -> selector.chooseOrders(periods))
                : choice;
    }

    private static Choice callWithSelector(
            Source source,
            FitOptions options,
            List<Integer> fillPeriods,
            boolean omitsFilledRows,
            Function<OrderSelector, Choice> action) {
        Order fillOrder = createTemplate(0, fillPeriods, NO_PERIOD);
        return source.callWithSeries(
                fillOrder, input -> action.apply(new OrderSelector(input, fillOrder, options, omitsFilledRows)));
    }

    /** Returns no orders if the gaps must be filled again for the chosen periods. */
    private Choice choosePeriodsAndOrders(SeriesPlan plan) {
        List<Integer> periods = choosePeriods();
        return periods.isEmpty() || plan.statistics().missingCount() == 0
                ? chooseOrders(periods)
                : new Choice(periods, List.of(), false);
    }

    private static void checkRegression(RegressionSeries regression) {
        Arguments.checkRowCount(
                "a regression",
                regression.rows().getRowCount() - regression.rows().getFilledRowCount(),
                regression.spec().listTermNames().size() + 2L);
        regression.checkReadings(Long.MAX_VALUE);
    }

    /** Returns the errors of least squares on the undifferenced rows, so that all differencings are compared on one series. */
    private ChunkedSeries computeErrors(RegressionSeries regression, Order fillOrder) {
        // Regressors that add up to a constant need include_mean => false.
        ModelSpec model = canEstimate(PLAIN_ORDER, true) ? ModelSpec.ofMean(PLAIN_ORDER) : options.getSpec(PLAIN_ORDER);
        return regression.getErrors(
                LeastSquares.estimate(regression, model, omittedColumns).coefficients(), fillOrder);
    }

    /** Returns whether the regressors stay independent after the differences of {@code order}. Takes a pass for each differencing. */
    private boolean canEstimate(Order order, boolean hasMean) {
        Order differences = new Order(order.factors().stream()
                .filter(factor -> factor.period() == 1 || factor.d() > 0)
                .toList());
        ModelSpec model =
                LeastSquares.removeArmaTerms(hasMean ? ModelSpec.ofMean(differences) : ModelSpec.of(differences));
        RegressionSeries regression = checkedRegression;
        return regression == null
                || isEstimableByModel.computeIfAbsent(
                        model, _ -> LeastSquares.canEstimate(regression, model, omittedColumns));
    }

    /** Prefers the periods of the calendar. Only a series that shows none of them gets those of its autocorrelations. */
    private List<Integer> choosePeriods() {
        List<Integer> periods = new ArrayList<>();
        List<Integer> coveredPeriods = calendarPeriods.stream()
                .filter(period -> period <= series.getSegmentLength() / TESTED_SEASON_COUNT)
                .toList();
        for (int period : coveredPeriods) {
            if (hasGain(periods, period, MAX_COMPETING_COEFFICIENT_COUNT, MIN_PERIOD_GAIN)) {
                periods.add(period);
            }
        }
        List<Integer> shownPeriods =
                periods.isEmpty() ? detectPeriods(isShort() && !coveredPeriods.isEmpty()) : periods;
        return shownPeriods.isEmpty() && isShort() ? coveredPeriods : shownPeriods;
    }

    /** @param replacesCalendar whether the series otherwise keeps the calendar's periods, so that a score is too little evidence */
    private List<Integer> detectPeriods(boolean replacesCalendar) {
        List<Integer> periods = new ArrayList<>();
        for (int count = 0; count < MAX_PERIOD_COUNT && periods.size() == count; count++) {
            Periods.detectPeriod(series, count == 0 ? 1 : periods.getLast())
                    .filter(period -> hasGain(periods, period, MAX_PLAIN_COEFFICIENT_COUNT, computeMinGain(1)))
                    .filter(period -> !isThirdVersion()
                            || repeatsInMostSeasons(periods, period)
                            || (!replacesCalendar && exceedsGainOfSpikes(periods, period)))
                    .ifPresent(periods::add);
        }
        return periods;
    }

    /** Spikes at a chance distance correlate only a few seasons. The seasons of a multiple are compared without the pattern of {@code periods}. */
    private boolean repeatsInMostSeasons(List<Integer> periods, int period) {
        Order template = createTemplate(
                Periods.countDifferences(series), periods, periods.isEmpty() ? NO_PERIOD : periods.getLast());
        return series.computeSeasonCorrelation(Differencing.of(template), period) >= MIN_SEASON_CORRELATION;
    }

    /** Spikes correlate at their distances far more than normal errors do. A large plain factor is no part of this test, since it can imitate a true season. */
    private boolean exceedsGainOfSpikes(List<Integer> periods, int period) {
        double varianceInflation = series.computeVarianceInflation(Periods.countDifferences(series), period);
        return hasGain(periods, period, MAX_COMPETING_COEFFICIENT_COUNT, computeMinGain(varianceInflation));
    }

    private double computeMinGain(double varianceInflation) {
        double rowCount = (double) series.getRowCount();
        // The best of many periods gains the second term by chance.
        return MIN_PERIOD_GAIN + varianceInflation * 2 * StrictMath.log(rowCount) / rowCount;
    }

    /** A series without a season needs only the first level of its summary. */
    private boolean hasGain(List<Integer> periods, int period, int maxPlainCount, double minGain) {
        int lagCount = chooseLevel(COMPARED_SEASON_COUNT * period);
        int preliminaryLagCount = chooseLevel(TESTED_SEASON_COUNT * period);
        boolean isPromising = !periods.isEmpty()
                || preliminaryLagCount == lagCount
                || measureGain(periods, period, maxPlainCount, preliminaryLagCount) > MIN_PRELIMINARY_SHARE * minGain;
        return isPromising && measureGain(periods, period, maxPlainCount, lagCount) > minGain;
    }

    /** Returns how much a factor of {@code period} lowers the one-step score of the differences with {@code periods}. */
    private double measureGain(List<Integer> periods, int period, int maxPlainCount, int lagCount) {
        ToDoubleFunction<List<Integer>> scorer = testedPeriods -> getBestScore(new OrderScreen(
                        series,
                        options,
                        createTemplate(Periods.countDifferences(series), testedPeriods, NO_PERIOD),
                        maxPlainCount,
                        1,
                        lagCount)
                .listCandidates());
        return scorer.applyAsDouble(periods)
                - scorer.applyAsDouble(ImmutableList.<Integer>builder()
                        .addAll(periods)
                        .add(period)
                        .build());
    }

    private Choice chooseOrders(List<Integer> periods) {
        List<Integer> differencedPeriods = allowsSeasonalDifferences ? periods : List.of();
        if (isShort()) {
            Choice tested = selectOrders(periods, screenTestedDifferences(periods, differencedPeriods));
            if (!tested.orders.isEmpty() || !isThirdVersion()) {
                return addPlainOrderIfEmpty(tested);
            }
            // The tests have chosen differences that are constant, or that remove a regressor.
            for (int period : Iterables.concat(List.of(NO_PERIOD), periods)) {
                if (series.hasConstantDifferences(
                        Differencing.of(createTemplate(period == NO_PERIOD ? 2 : 1, periods, period)))) {
                    return addPlainOrderIfEmpty(chooseRecurrences(period == NO_PERIOD ? List.of() : List.of(period)));
                }
            }
        }
        List<Candidate> candidates = new ArrayList<>();
        for (int period : Iterables.concat(List.of(NO_PERIOD), differencedPeriods)) {
            candidates.addAll(screenDifferences(periods, period, 0, 2));
        }
        return addPlainOrderIfEmpty(selectOrders(periods, candidates));
    }

    /**
     * Returns orders for a series without noise, in which AR factors stand for the differences that make it constant. No row would determine an MA
     * term or a second seasonal lag, whose fits take hundreds of iterations.
     */
    private Choice chooseRecurrences(List<Integer> periods) {
        return selectOrders(
                periods,
                screenDifferences(periods, NO_PERIOD, 0, 2).stream()
                        .filter(candidate -> candidate.order().factors().stream()
                                .allMatch(factor -> factor.q() == 0 && (factor.period() == 1 || factor.p() == 1)))
                        .toList());
    }

    private static Choice addPlainOrderIfEmpty(Choice choice) {
        return choice.orders.isEmpty() ? new Choice(choice.periods, List.of(PLAIN_ORDER), false) : choice;
    }

    private List<Candidate> screenTestedDifferences(List<Integer> periods, List<Integer> differencedPeriods) {
        double[] firstDifferences =
                series.readDifferences(Differencing.of(Order.of(0, 1, 0)), periods.isEmpty() ? 0 : periods.getLast());
        int period = DifferencingTests.findDifferencedPeriod(
                        firstDifferences,
                        differencedPeriods.stream()
                                .filter(candidate -> canEstimate(createTemplate(0, periods, candidate), false))
                                .toList())
                .orElse(NO_PERIOD);
        boolean isStationary = DifferencingTests.isStationary(
                series.readDifferences(Differencing.of(createTemplate(0, periods, period)), 0));
        return screenDifferences(periods, period, isStationary ? 0 : 1, isStationary ? 0 : 2);
    }

    /** Returns the best of {@code candidates} that can be fitted, which may be none. Only those that it needs are checked. */
    private Choice selectOrders(List<Integer> periods, List<Candidate> candidates) {
        List<Candidate> sorted = candidates.stream()
                .sorted(Comparator.comparing(Candidate::hasUnitRoot).thenComparingDouble(Candidate::score))
                .toList();
        Predicate<Candidate> isEstimable = candidate -> canEstimate(candidate.order(), candidate.hasMean());
        // The orders of a search share include_mean.
        Predicate<Candidate> isDrifting = candidate -> options.includeMean() == null
                && candidate.hasMean()
                && candidate.order().getDifferencingLag() > 0;
        boolean hasDrift = sorted.stream()
                .filter(isEstimable)
                .findFirst()
                .filter(isDrifting)
                .isPresent();
        List<Order> orders = sorted.stream()
                .filter(candidate -> isDrifting.test(candidate) == hasDrift)
                .filter(isEstimable)
                .map(Candidate::order)
                .limit(MAX_ORDER_COUNT)
                .toList();
        return new Choice(periods, orders, hasDrift);
    }

    /** An order has at most two differences, and may have a drift with one. Stops at the first difference that does not lower the score. */
    private List<Candidate> screenDifferences(List<Integer> periods, int differencedPeriod, int minD, int maxD) {
        List<Candidate> candidates = new ArrayList<>();
        for (int d = minD; d <= Math.min(maxD, differencedPeriod == NO_PERIOD ? 2 : 1); d++) {
            Order template = createTemplate(d, periods, differencedPeriod);
            List<Candidate> screened = new ArrayList<>(screenOrders(template, options));
            // Many rows make the drift of a few seasons significant, though it is only part of a longer cycle.
            if (options.includeMean() == null
                    && template.listDifferencePeriods().size() == 1
                    && (d == 1 || isShort())) {
                screened.addAll(screenOrders(template, options.withIncludeMean(true)));
            }
            boolean isBetter = getBestScore(screened) < getBestScore(candidates);
            candidates.addAll(screened);
            if (d > minD && !isBetter) {
                break;
            }
        }
        return candidates;
    }

    private List<Candidate> screenOrders(Order template, FitOptions fitOptions) {
        // On few rows, the errors of later steps are too noisy.
        int stepCount =
                template.isSeasonal() && !isShort() ? template.factors().get(1).period() : 1;
        int lagCount =
                chooseLevel(COMPARED_SEASON_COUNT * template.factors().getLast().period());
        return new OrderScreen(series, fitOptions, template, MAX_PLAIN_COEFFICIENT_COUNT, stepCount, lagCount)
                .listCandidates();
    }

    private boolean isThirdVersion() {
        return options.version().isAtLeast(EstimatorVersion.THIRD);
    }

    private boolean isShort() {
        return series.getRowCount() <= MAX_SHORT_ROW_COUNT;
    }

    private static int chooseLevel(int lagCount) {
        return SeriesSummary.LEVELS.get(lagCount <= SeriesSummary.LEVELS.getFirst() ? 0 : 1);
    }

    private static double getBestScore(List<Candidate> candidates) {
        return candidates.stream().mapToDouble(Candidate::score).min().orElse(Double.POSITIVE_INFINITY);
    }

    /** @param differencedPeriod the one of {@code periods} that has a difference, or {@link #NO_PERIOD} */
    private static Order createTemplate(int d, List<Integer> periods, int differencedPeriod) {
        return new Order(Stream.concat(
                        Stream.of(new Order.Factor(0, d, 0, 1)),
                        periods.stream()
                                .map(period -> new Order.Factor(0, period == differencedPeriod ? 1 : 0, 0, period)))
                .toList());
    }
}
