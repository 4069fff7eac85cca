package io.arimadb.model.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KalmanFilterTest {
    /** The MA polynomials have no root, a fast one, one at 1, and two near 1 with a state that is longer than the AR part. */
    private static final double[][] MA_POLYNOMIALS = {{1}, {1, 0.4}, {1, -1}, {1, -1.9989, 0.9989001, 0, 0, 0}};

    @ParameterizedTest
    @CsvSource({"0.01, 1, true", "0.01, 1, false", "0.1, 1, true", "0.05, 48, true", "0, 1, true"})
    void skippingRowsEqualsConsumingThem(double missingShare, int runLength, boolean hasUnknownResiduals) {
        SplittableRandom random = new SplittableRandom(1);
        double[] uniform = random.doubles(5000).toArray();
        double[] values = new double[uniform.length];
        Arrays.setAll(
                values, row -> uniform[row / runLength] < missingShare ? Double.NaN : 100 + random.nextGaussian());
        for (double[] ma : MA_POLYNOMIALS) {
            ModelEquation equation = new ModelEquation(
                    new SparsePolynomial(new double[] {1, -1.5, 0.5}), new SparsePolynomial(ma), 0.01);
            KalmanFilter expected = KalmanFilter.condition(equation, values, hasUnknownResiduals);
            Arrays.stream(values, 2, values.length).forEach(expected::consumeValue);
            KalmanFilter filter = KalmanFilter.condition(equation, values, hasUnknownResiduals);

            assertThat(filter.skipRows(values, 2, values.length)).isEqualTo(values.length);

            for (double value : new double[] {101, Double.NaN, 99, 100, 102, 98, 100}) {
                double residual = expected.consumeValue(value);
                assertThat(filter.consumeValue(value))
                        .isCloseTo(residual, within(1e-7 * (Double.isNaN(residual) ? 1 : 1 + Math.abs(residual))));
            }
        }
    }
}
