package io.arimadb.model.likelihood.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import java.util.Arrays;
import java.util.Random;
import org.apache.commons.numbers.core.DD;

/** A model with a series that was simulated from it. {@code readings} has NaN for each missing reading. */
public record FilterCase(LikelihoodSpec spec, double[] coefficients, double[] readings) {
    /** {@code coefficients} is separated by spaces, and may end with a mean. */
    public static FilterCase simulate(String orderText, String coefficients, int rowCount) {
        Order order = Order.parse(orderText);
        double[] numbers = coefficients.isBlank()
                ? new double[0]
                : Arrays.stream(coefficients.split(" "))
                        .mapToDouble(Double::parseDouble)
                        .toArray();
        double[] ar = LagPolynomials.expandAr(order, numbers);
        double[] ma = LagPolynomials.expandMa(order, numbers);
        Random random = new Random(rowCount);
        double[] noise = new double[rowCount];
        double[] values = new double[rowCount];
        for (int row = 0; row < rowCount; row++) {
            noise[row] = row < order.getConditioningRowCount() ? 0 : random.nextGaussian();
            for (int lag = 0; lag <= row && lag < Math.max(ar.length, ma.length); lag++) {
                values[row] += lag < ma.length ? ma[lag] * noise[row - lag] : 0;
                values[row] -= lag > 0 && lag < ar.length ? ar[lag] * values[row - lag] : 0;
            }
        }
        double mean = numbers.length > order.getCoefficientCount() ? numbers[numbers.length - 1] : 0;
        Arrays.setAll(values, row -> values[row] + mean);
        for (int period : order.listDifferencePeriods()) {
            for (int row = period; row < rowCount; row++) {
                values[row] += values[row - period];
            }
        }
        return new FilterCase(new LikelihoodSpec(order, false), numbers, values);
    }

    /** Removes about {@code share} of the readings, in runs of {@code runLength}, but neither the first nor the last. */
    public FilterCase withGaps(double share, int runLength) {
        double[] values = readings.clone();
        Random random = new Random(runLength);
        for (int row = 1; row < values.length - 1; row++) {
            if (random.nextDouble() < share / runLength) {
                Arrays.fill(values, row, Math.min(values.length - 1, row + runLength), Double.NaN);
            }
        }
        return new FilterCase(spec, coefficients, values);
    }

    public FilterCase withGap(int firstRow, int length) {
        double[] values = readings.clone();
        Arrays.fill(values, firstRow, firstRow + length, Double.NaN);
        return new FilterCase(spec, coefficients, values);
    }

    public FilterCase withStationaryStart(boolean value) {
        return new FilterCase(new LikelihoodSpec(spec.order(), value), coefficients, readings);
    }

    /** Adds gaps in the lag rows, short gaps, and long gaps with a segment of one row and one that starts with missing rows. */
    public FilterCase withMixedGaps() {
        int longLength = GapRule.of(spec.order()).maxShortLength() + 1;
        int firstRow = readings.length / 3;
        int segmentRow = firstRow + 2 * longLength + 1;
        FilterCase gapped = withGaps(0.05, 1).withGaps(0.05, 20).withGap(1, 1).withGap(5, 3);
        gapped = gapped.withGap(firstRow, 2 * longLength + 3).withGap(2 * firstRow, longLength + 40);
        gapped.readings[firstRow + longLength] = readings[firstRow + longLength];
        gapped.readings[segmentRow] = readings[segmentRow];
        return gapped;
    }

    public SeriesRows getRows() {
        return GapRule.of(spec.order()).fillGaps(readings);
    }

    public DD[] getPreciseCoefficients() {
        return DoubleDoubles.fromDoubles(coefficients);
    }

    public SequentialFilter createSequentialFilter() {
        return new SequentialFilter(LocalSeries.of(getRows(), 1), spec);
    }

    LikelihoodSums computeSums(Precision precision) {
        return createSequentialFilter().computeSums(getPreciseCoefficients(), precision);
    }

    /** Compares the values relative to themselves, and each derivative relative to itself or its standard deviation. */
    public static void assertSumsMatch(LikelihoodSums actual, LikelihoodSums expected, double tolerance) {
        double count = (double) expected.residualCount();
        assertThat(actual.residualCount()).isEqualTo(expected.residualCount());
        assertNumbersMatch(actual.sse(), expected.sse(), 0, tolerance);
        assertNumbersMatch(actual.logDeterminant(), expected.logDeterminant(), count, tolerance);
        for (int i = 0; i < expected.sseGradient().length; i++) {
            assertNumbersMatch(
                    actual.sseGradient()[i],
                    expected.sseGradient()[i],
                    expected.sse().hi() / Math.sqrt(count),
                    tolerance);
            assertNumbersMatch(
                    actual.logDeterminantGradient()[i],
                    expected.logDeterminantGradient()[i],
                    Math.sqrt(count),
                    tolerance);
        }
    }

    private static void assertNumbersMatch(DD actual, DD expected, double scale, double tolerance) {
        assertThat(actual.subtract(expected).hi())
                .as("%s minus %s", actual, expected)
                .isCloseTo(0, within(tolerance * Math.max(scale, Math.abs(expected.hi()))));
    }
}
