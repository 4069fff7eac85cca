package io.arimadb.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class FitSumsTest {
    @Test
    void logLikelihoodIsTheSumOfNormalLogDensities() {
        // The errors 2 and -3 have the relative variances 4 and 1, so the best residual variance is 5.
        FitSums sums = new FitSums(4.0 / 4 + 9, Math.log(4), 2, 2);

        assertThat(sums.getResidualVariance()).isEqualTo(5);
        assertThat(sums.getLogLikelihood())
                .isCloseTo(computeLogDensity(2, 20) + computeLogDensity(-3, 5), within(1e-14));
    }

    @Test
    void unitOfTheValuesChangesTheLogLikelihoodsOfAllArDegreesEqually() {
        assertThat(computeUnitEffect(Order.of(5, 1, 0))).isCloseTo(computeUnitEffect(Order.of(0, 1, 0)), within(1e-10));
    }

    private static double computeUnitEffect(Order order) {
        return FitSums.ofCompleteRows(order, 100, 7e6).getLogLikelihood()
                - FitSums.ofCompleteRows(order, 100, 7).getLogLikelihood();
    }

    private static double computeLogDensity(double error, double variance) {
        return -0.5 * (Math.log(2 * Math.PI * variance) + error * error / variance);
    }
}
