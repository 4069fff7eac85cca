package io.arimadb.model.diagnostics;

import io.arimadb.model.Arguments;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.optimizer.PartialAutocorrelations;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.Residuals;
import io.arimadb.model.summary.SeriesChecks;
import io.arimadb.model.summary.SeriesSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.hipparchus.special.Gamma;

/**
 * ACF, PACF and Ljung-Box tests for lags 1 to {@code maxLag}, as R's {@code acf}, {@code pacf} and {@code Box.test} define
 * them, with {@code na.pass} for missing readings.
 */
public final class Correlogram {
    private Correlogram() {}

    /** Returns the correlogram of {@code series} after the differencing of {@code order}. */
    public static List<CorrelogramLag> ofSeries(TimedSeries series, Order order, int maxLag) {
        if (!series.hasGaps()) {
            return ofSeries(series.getValues(), order, maxLag);
        }
        checkArguments(series.getValues(), order.getDifferencingLag(), maxLag);
        return buildLags(GapProducts.ofDifferences(series.markBreaks(1), order, maxLag), 0);
    }

    /** As {@link #ofSeries(TimedSeries, Order, int)} for a series without gaps. */
    public static List<CorrelogramLag> ofSeries(ChunkedSeries series, Order order, int maxLag) {
        checkArguments(series, order.getDifferencingLag(), maxLag);
        SeriesSummary summary = SeriesSummary.of(series, Differencing.of(order), maxLag + 1);
        SeriesChecks.checkVariation(summary, order);
        return buildLags(summary, maxLag, 0);
    }

    /** Returns the correlogram of the residuals of {@code model} on {@code series}, without the conditioning rows. */
    public static List<CorrelogramLag> ofResiduals(
            FittedModel model, TimedSeries series, FitOptions.Method method, int maxLag) {
        if (method == FitOptions.Method.CSS && !series.hasGaps()) {
            return ofResiduals(model, series.getValues(), maxLag);
        }
        checkArguments(series.getValues(), model.order().getConditioningRowCount(), maxLag);
        return buildLags(
                GapProducts.ofResiduals(series.markBreaks(Forecaster.getPeriod(model)), model, method, maxLag),
                model.order().getCoefficientCount());
    }

    /** As {@link #ofResiduals(FittedModel, TimedSeries, FitOptions.Method, int)} for a conditional sum of squares without gaps. */
    public static List<CorrelogramLag> ofResiduals(FittedModel model, ChunkedSeries series, int maxLag) {
        checkArguments(series, model.order().getConditioningRowCount(), maxLag);
        SeriesSummary summary = new Residuals(model, series).computeSummary(maxLag + 1);
        SeriesChecks.checkVariation(summary, model.order());
        return buildLags(summary, maxLag, model.order().getCoefficientCount());
    }

    private static void checkArguments(ChunkedSeries series, int skippedRowCount, int maxLag) {
        Arguments.checkRange("max_lag", maxLag, 1, Order.MAX_LAG);
        Arguments.checkRowCount("max_lag " + maxLag, series.getRowCount(), skippedRowCount + maxLag + 1L);
    }

    private static List<CorrelogramLag> buildLags(SeriesSummary summary, int maxLag, int fittedCoefficientCount) {
        double[] pairCounts = new double[maxLag + 1];
        Arrays.setAll(pairCounts, lag -> (double) (summary.getRowCount() - lag));
        return buildLags(new Autocovariances(summary.getAutocovariances(maxLag), pairCounts), fittedCoefficientCount);
    }

    /** A lag's variance is that of a series without gaps that has as many pairs. A lag without pairs is not tested. */
    private static List<CorrelogramLag> buildLags(Autocovariances sample, int fittedCoefficientCount) {
        double[] autocovariances = sample.values();
        double[] partials = PartialAutocorrelations.fromAutocovariances(autocovariances);
        // Each lag has its own pairs, so with missing readings no process may have these autocovariances.
        IntStream.range(0, partials.length)
                .filter(index -> !(Math.abs(partials[index]) <= 1))
                .findFirst()
                .ifPresent(index -> Arrays.fill(partials, index, partials.length, Double.NaN));
        List<CorrelogramLag> lags = new ArrayList<>();
        double ljungBox = 0;
        int testedCount = 0;
        for (int lag = 1; lag < autocovariances.length; lag++) {
            double pairCount = sample.pairCounts()[lag];
            double rowCount = pairCount + lag;
            double acf = Math.clamp(autocovariances[lag] / autocovariances[0], -1, 1);
            if (pairCount > 0) {
                ljungBox += rowCount * (rowCount + 2) * acf * acf / pairCount;
                testedCount++;
            }
            int degreesOfFreedom = Math.max(testedCount - fittedCoefficientCount, 0);
            double pValue =
                    degreesOfFreedom == 0 ? Double.NaN : Gamma.regularizedGammaQ(degreesOfFreedom / 2.0, ljungBox / 2);
            lags.add(new CorrelogramLag(
                    lag, acf, partials[lag - 1], 1 / Math.sqrt(rowCount), ljungBox, degreesOfFreedom, pValue));
        }
        return lags;
    }
}
