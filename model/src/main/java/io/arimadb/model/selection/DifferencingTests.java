package io.arimadb.model.selection;

import io.arimadb.model.summary.LagSequences;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** Chooses the differences of a short series by tests, as Hyndman and Khandakar (2008) do. On few rows, scores choose them worse. */
final class DifferencingTests {
    /** The autocorrelation of the first differences, a season apart, above which that season is differenced. */
    private static final double MIN_SEASONAL_CORRELATION = 0.3;

    /** The 5% point of the KPSS statistic for stationarity about a level. */
    private static final double KPSS_CRITICAL_VALUE = 0.463;

    private DifferencingTests() {}

    /** Returns the one of {@code periods} that needs a difference, if any, from a series' {@code firstDifferences}. */
    static Optional<Integer> findDifferencedPeriod(double[] firstDifferences, List<Integer> periods) {
        double[] differences = subtractMean(firstDifferences);
        ToDoubleFunction<Integer> product = lag -> LagSequences.dotShifted(differences, lag, differences);
        return periods.stream()
                .max(Comparator.comparingDouble(product))
                .filter(period -> product.applyAsDouble(period) > MIN_SEASONAL_CORRELATION * product.applyAsDouble(0));
    }

    /** Returns whether the KPSS test accepts {@code values} as stationary. It accepts a constant. */
    static boolean isStationary(double[] values) {
        return !(computeKpss(subtractMean(values)) > KPSS_CRITICAL_VALUE);
    }

    /** Has the Bartlett window of R's {@code ndiffs}. */
    private static double computeKpss(double[] deviations) {
        int lagCount = (int) (3 * Math.sqrt(deviations.length) / 13);
        double longRunEnergy = LagSequences.dotShifted(deviations, 0, deviations);
        for (int lag = 1; lag <= lagCount; lag++) {
            longRunEnergy += 2 * (1 - lag / (lagCount + 1.0)) * LagSequences.dotShifted(deviations, lag, deviations);
        }
        double[] partialSums = LagSequences.filterRecursively(deviations, new double[] {-1}, 1);
        return LagSequences.dotShifted(partialSums, 0, partialSums) / deviations.length / longRunEnergy;
    }

    private static double[] subtractMean(double[] values) {
        double mean = LagSequences.sum(values, 0, values.length) / values.length;
        return Arrays.stream(values).map(value -> value - mean).toArray();
    }
}
