package io.arimadb.model.selection;

import com.google.common.collect.Lists;
import io.arimadb.common.Blocking;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.rank.RankScores;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.LagSequences;
import io.arimadb.model.summary.SeriesChecks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Scores the orders that have one differencing and one list of periods, on the summary of the differenced series. Factors of different
 * periods hardly interact, so each is fitted to the residuals of the best others, and an order's score is the sum over its factors.
 *
 * @param template has those differences and periods, and no coefficient
 * @param maxPlainCount the limit on {@code p + q}
 * @param stepCount the forecast steps that the score covers; at most the shortest period
 * @param lagCount the level of the summary
 */
record OrderScreen(
        ScreenedSeries series, FitOptions options, Order template, int maxPlainCount, int stepCount, int lagCount) {
    private static final int MAX_SEASONAL_P = 2;
    private static final int MAX_SEASONAL_Q = 1;
    static final int MAX_FACTOR_LAG_COUNT = 1024;

    /** The limit on the rows that serve only as lags. The rank of a search omits them for all its orders. */
    private static final double MAX_CONDITIONING_SHARE = 0.4;

    /** On a longer series the penalty demands an effect of a fixed size, since every coefficient becomes significant. */
    private static final long MAX_PENALIZED_ROW_COUNT = 10_000;

    /** With a season, larger plain factors forecast no better, and each further MA term adds a nested order to a fit by likelihood. */
    private static final int MAX_MULTI_STEP_Q = 2;

    private static final double MIN_MULTI_STEP_GAIN = 0.002;

    /** A larger inverse AR root is a unit root, which the order with one more difference has. */
    private static final double MAX_STATIONARY_RADIUS = 0.999;

    /** @param score the result of {@link #measureErrors}, plus the penalty of the coefficients */
    record Candidate(Order order, boolean hasMean, double score, boolean hasUnitRoot) {}

    /** One factor of an order, with what it adds to the error of the best factor of its period. */
    private record Alternative(Order.Factor factor, double excessError, boolean hasUnitRoot) {}

    /** Returns the orders for which the series has enough rows, best first. */
    List<Candidate> listCandidates() {
        if (!hasEnoughRows(template)) {
            return List.of();
        }
        return series.applyToSpectrum(
                        Differencing.of(template),
                        lagCount,
                        options.getSpec(template).hasMean(),
                        this::scoreOrders)
                .orElse(List.of());
    }

    private List<Candidate> scoreOrders(Spectrum spectrum) {
        int factorCount = template.factors().size();
        List<ArmaFit> bestFits = new ArrayList<>(Collections.nCopies(factorCount, ArmaFit.WHITE_NOISE));
        List<List<ArmaFit>> fitsByFactor = new ArrayList<>(Collections.nCopies(factorCount, List.of()));
        // The seasonal factors come first, so that the plain one does not imitate a short season.
        for (int step = (template.isSeasonal() ? 2 : 1) * factorCount - 1; step >= 0; step--) {
            int index = step % factorCount;
            fitsByFactor.set(
                    index,
                    fitFactor(
                            filterByOthers(spectrum, bestFits, index),
                            template.factors().get(index)));
            bestFits.set(
                    index,
                    Collections.min(
                            fitsByFactor.get(index),
                            Comparator.comparingDouble(fit ->
                                    StrictMath.log(fit.variance()) + computePenalty(fit.getCoefficientCount()))));
        }
        ArmaFit plainFit = bestFits.getFirst();
        double bestError = measureErrors(filterByOthers(spectrum, bestFits, 0).applyFilter(plainFit, 1), plainFit);
        List<List<Alternative>> alternatives = new ArrayList<>();
        for (int index = 0; index < factorCount; index++) {
            Spectrum residuals = filterByOthers(spectrum, bestFits, index);
            Order.Factor factor = template.factors().get(index);
            alternatives.add(fitsByFactor.get(index).stream()
                    .map(fit -> new Alternative(
                            new Order.Factor(fit.ar().length, factor.d(), fit.ma().length, factor.period()),
                            measureErrors(
                                            residuals.applyFilter(fit, factor.period()),
                                            factor.period() == 1 ? fit : plainFit)
                                    - bestError,
                            fit.computeArRadius() > MAX_STATIONARY_RADIUS))
                    .toList());
        }
        return Lists.cartesianProduct(alternatives).stream()
                .flatMap(factors -> createCandidate(factors, bestError).stream())
                .filter(candidate -> Double.isFinite(candidate.score) && hasEnoughRows(candidate.order))
                .sorted(Comparator.comparingDouble(Candidate::score))
                .toList();
    }

    private Spectrum filterByOthers(Spectrum spectrum, List<ArmaFit> fits, int factorIndex) {
        Spectrum residuals = spectrum;
        for (int index = 0; index < fits.size(); index++) {
            if (index != factorIndex) {
                residuals = residuals.applyFilter(
                        fits.get(index), template.factors().get(index).period());
            }
        }
        return residuals;
    }

    private List<ArmaFit> fitFactor(Spectrum residuals, Order.Factor factor) {
        Blocking.checkInterrupted();
        Spectrum decimated = residuals.decimate(factor.period(), MAX_FACTOR_LAG_COUNT);
        if (factor.period() == 1) {
            return ArmaFit.fitOrders(
                    decimated,
                    Math.min(ArmaFit.MAX_DEGREE, maxPlainCount),
                    stepCount > 1 ? MAX_MULTI_STEP_Q : ArmaFit.MAX_DEGREE,
                    maxPlainCount);
        }
        double maxLag = Math.min(Order.MAX_LAG, MAX_CONDITIONING_SHARE * (double) series.getSegmentLength());
        int maxP = Math.clamp((int) (maxLag / factor.period()) - factor.d(), 0, MAX_SEASONAL_P);
        return ArmaFit.fitOrders(decimated, maxP, MAX_SEASONAL_Q, maxP + MAX_SEASONAL_Q);
    }

    /** Returns the mean over the steps of the logarithm of a forecast's mean squared error. No seasonal term acts within the steps. */
    private double measureErrors(Spectrum residuals, ArmaFit plainFit) {
        double[] autocovariances = residuals.computeAutocovariances(stepCount);
        double[] response =
                plainFit.computeImpulseResponse(template.factors().getFirst().d(), stepCount);
        double[] reversed = LagSequences.reverse(response);
        double meanSquare = 0;
        double logSum = 0;
        for (int step = 0; step < stepCount; step++) {
            double covariance = LagSequences.dot(autocovariances, 1, reversed, stepCount - step, step);
            meanSquare += response[step] * (response[step] * autocovariances[0] + 2 * covariance);
            logSum += StrictMath.log(meanSquare);
        }
        return logSum / stepCount;
    }

    private Optional<Candidate> createCandidate(List<Alternative> alternatives, double bestError) {
        List<Order.Factor> factors = alternatives.stream()
                .map(Alternative::factor)
                .filter(factor -> factor.period() == 1 || factor.p() + factor.d() + factor.q() > 0)
                .toList();
        if (factors.stream()
                        .mapToInt(factor -> Math.max(factor.p(), factor.q()) * factor.period())
                        .sum()
                > Order.MAX_LAG) {
            return Optional.empty();
        }
        Order order = new Order(factors);
        double score = bestError
                + alternatives.stream().mapToDouble(Alternative::excessError).sum()
                + computePenalty(options.getSpec(order).getCoefficientCount() + 1);
        return Optional.of(new Candidate(
                order,
                options.getSpec(order).hasMean(),
                score,
                alternatives.stream().anyMatch(Alternative::hasUnitRoot)));
    }

    private boolean hasEnoughRows(Order order) {
        long readingCount = series.getReadingCount();
        return order.getConditioningRowCount()
                        <= MAX_CONDITIONING_SHARE * (double) Math.min(readingCount, series.getSegmentLength())
                && readingCount >= SeriesChecks.getRequiredRowCount(options.getSpec(order));
    }

    private double computePenalty(int parameterCount) {
        double rowCount = (double) Math.min(series.getReadingCount(), MAX_PENALIZED_ROW_COUNT);
        return Math.max(
                RankScores.computePenalty(parameterCount, rowCount) / rowCount,
                stepCount > 1 ? MIN_MULTI_STEP_GAIN * parameterCount : 0);
    }
}
