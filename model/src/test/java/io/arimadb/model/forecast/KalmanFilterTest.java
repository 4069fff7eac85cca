package io.arimadb.model.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.primitives.Doubles;
import io.arimadb.model.Order;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KalmanFilterTest {
    /** The MA polynomials have no root, a fast one, one at 1, and two near 1 with a state that is longer than the AR part. */
    private static final double[][] MA_COEFFICIENTS = {{}, {0.4}, {-1}, {-1.9989, 0.9989001, 0, 0, 0}};

    @ParameterizedTest
    @CsvSource({"0.01, 1, true", "0.01, 1, false", "0.1, 1, true", "0.05, 48, true", "0, 1, true", "0.2, 300, false"})
    void skippingRowsEqualsConsumingThem(double missingShare, int runLength, boolean hasStationaryStart) {
        SplittableRandom random = new SplittableRandom(1);
        double[] uniform = random.doubles(5000).toArray();
        double[] values = new double[uniform.length];
        Arrays.setAll(
                values, row -> uniform[row / runLength] < missingShare ? Double.NaN : 100 + random.nextGaussian());
        for (double[] ma : MA_COEFFICIENTS) {
            ModelEquation equation = ModelEquation.of(
                    Order.of(1, 1, ma.length), Doubles.concat(new double[] {0.5}, ma, new double[] {0.02}));
            SegmentFilter expected = new SegmentFilter(equation, hasStationaryStart, 0);
            Arrays.stream(values).forEach(expected::consumeValue);
            SegmentFilter filter = new SegmentFilter(equation, hasStationaryStart, 0);

            assertThat(filter.skipRows(values, 0, values.length)).isEqualTo(values.length);

            for (double value : new double[] {101, Double.NaN, 99, 100, 102, 98, 100}) {
                double residual = expected.consumeValue(value);
                assertThat(filter.consumeValue(value))
                        .isCloseTo(residual, within(1e-7 * (Double.isNaN(residual) ? 1 : 1 + Math.abs(residual))));
            }
        }
    }
}
