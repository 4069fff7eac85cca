package io.arimadb.model.regression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.arimadb.model.FitAssertions;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.TestSeries;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegressorToleranceTest {
    private static final int ROW_COUNT = 3000;

    /** The tolerance of the mean is relative to its value, and the coefficient of an uncentered regressor follows the mean. */
    @Test
    void levelsChangeNoCoefficientOfAWeakRegressor() {
        for (int seed = 0; seed < 20; seed++) {
            double[] regressor = TestSeries.simulateArma(ROW_COUNT, 100 + seed, List.of(0.99), List.of());
            double[] readings = TestSeries.removeRuns(
                    TestSeries.simulateArma(ROW_COUNT, seed, List.of(0.95), List.of()), 30, 1, seed);
            Arrays.setAll(readings, row -> readings[row] + 0.01 * regressor[row]);
            FittedModel expected = RegressionCase.of(readings, regressor).fitChunked("(1,0,0)", FitOptions.DEFAULT, 1);

            FittedModel model = RegressionCase.of(
                            TestSeries.rescaleValues(readings, 1, 230), TestSeries.rescaleValues(regressor, 1, 10))
                    .fitChunked("(1,0,0)", FitOptions.DEFAULT, 1);

            assertThat(model.regression().coefficients()[0])
                    .as("seed %d", seed)
                    .isCloseTo(
                            expected.regression().coefficients()[0], withinPercentage(100 * FitAssertions.TOLERANCE));
        }
    }
}
