package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.FilterCase.assertSumsMatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.TestSeries;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSums;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SequentialFilterTest {
    /** The expected sums are those of a textbook Kalman filter on the undifferenced readings, in quadruple precision. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (0,1,0)            | ''                                  | false | 1956.01438644 | 92.6694490176 | 1955
            (1,0,0)            | 0.7 5                               | false | 1960.92067629 | 48.345619966  | 1958
            (1,0,0)            | 0.7 5                               | true  | 1960.92067629 | 49.0189645193 | 1959
            (0,0,2)            | 0.4 -0.3 2                          | true  | 1982.14521055 | 52.6176121818 | 1959
            (2,1,1)            | 0.5 -0.3 0.4                        | false | 1922.15424737 | 250.155754382 | 1954
            (2,1,1)            | 0.5 -0.3 -0.98 0.1                  | true  | 1943.7065442  | 44.2668323074 | 1955
            (1,2,2)            | 0.5 -1.2 0.4                        | false | 1949.6689711  | 153.06526391  | 1951
            (1,3,1)            | 0.3 -0.5                            | true  | 2437.55827419 | 482.499922268 | 2468
            (5,1,3)            | 0.5 -0.3 0.2 -0.1 0.15 0.6 0.4 0.5  | false | 1928.5046601  | 333.139114564 | 1951
            (1,0,1)(0,1,1)[12] | 0.7 0.3 -0.6                        | true  | 1905.79852263 | 149.516177558 | 1922
            (1,1,0)(2,1,1)[4]  | 0.4 0.3 -0.2 -0.5 0.01              | false | 1945.95758414 | 230.943043373 | 1938
            (1,1,0)(2,1,1)[4]  | 0.4 0.3 -0.2 -0.5 0.01              | true  | 1945.32015006 | 236.1008153   | 1943
            """)
    void sumsMatchReferenceAndGradientsMatchFiniteDifferences(
            String order, String coefficients, boolean isStationary, double sse, double logDeterminant, long count) {
        FilterCase testCase =
                FilterCase.simulate(order, coefficients, 3000).withMixedGaps().withStationaryStart(isStationary);

        LikelihoodSums sums = testCase.computeSums(Precision.COMPENSATED);

        assertThat(sums.sse().hi()).isCloseTo(sse, within(2e-7));
        assertThat(sums.logDeterminant().hi()).isCloseTo(logDeterminant, within(1e-8));
        assertThat(sums.residualCount()).isEqualTo(count);
        assertSumsMatch(testCase.computeSums(Precision.DOUBLE), sums, 1e-8);
        assertSumsMatch(computeFiniteDifferences(testCase, sums), sums, 1e-8);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (2,1,1) | 0 0 0
            (2,1,2) | 0.5 0 -0.5 0
            (1,0,3) | 0.5 0.2 0 0 1
            """)
    void gradientsAreExactWhereCoefficientsVanishOrCancel(String order, String coefficients) {
        FilterCase testCase = FilterCase.simulate(order, coefficients, 4000)
                .withGaps(0.003, 1)
                .withGap(2000, 300);

        LikelihoodSums sums = testCase.computeSums(Precision.DOUBLE);

        assertSumsMatch(sums, computeFiniteDifferences(testCase, sums), 1e-8);
    }

    @Test
    void levelOfDifferencedSeriesCostsNoDigits() {
        FilterCase simulated =
                FilterCase.simulate("(2,1,1)", "0.5 -0.3 0.4", 20_000).withGaps(0.1, 1);
        double[] rounded = Arrays.stream(simulated.readings())
                .map(value -> Math.rint(value * 256) / 256)
                .toArray();
        FilterCase low = new FilterCase(simulated.spec(), simulated.coefficients(), rounded);
        FilterCase high = new FilterCase(low.spec(), low.coefficients(), TestSeries.rescaleValues(rounded, 1, 1e13));

        assertSumsMatch(high.computeSums(Precision.DOUBLE), low.computeSums(Precision.DOUBLE), 1e-12);
    }

    @Test
    void repeatedRootNearUnitCircleSelectsCompensatedArithmetic() {
        FilterCase testCase =
                FilterCase.simulate("(0,2,2)", "-1.99998 0.9999800001", 100_000).withGaps(0.01, 1);

        LikelihoodSums sums = testCase.createSequentialFilter().evaluate(testCase.coefficients());

        assertSumsMatch(sums, testCase.computeSums(Precision.COMPENSATED), 0);
    }

    @Test
    void stationaryStartOfNonStationaryModelIsNotFinite() {
        FilterCase testCase = FilterCase.simulate("(1,0,0)", "0.5", 100).withStationaryStart(true);

        assertThat(testCase.createSequentialFilter()
                        .evaluate(new double[] {1.01})
                        .sse()
                        .hi())
                .isNaN();
    }

    /** Returns {@code sums} with central differences of compensated sums as its gradients. */
    private static LikelihoodSums computeFiniteDifferences(FilterCase testCase, LikelihoodSums sums) {
        double stepLength = 1e-7;
        SequentialFilter filter = testCase.createSequentialFilter();
        DD[] sseGradient = new DD[testCase.coefficients().length];
        DD[] logDeterminantGradient = new DD[sseGradient.length];
        for (int i = 0; i < sseGradient.length; i++) {
            DD[] above = testCase.getPreciseCoefficients();
            DD[] below = testCase.getPreciseCoefficients();
            above[i] = above[i].add(stepLength);
            below[i] = below[i].subtract(stepLength);
            LikelihoodSums change = filter.evaluate(above, Precision.COMPENSATED)
                    .subtract(filter.evaluate(below, Precision.COMPENSATED));
            sseGradient[i] = change.sse().divide(2 * stepLength);
            logDeterminantGradient[i] = change.logDeterminant().divide(2 * stepLength);
        }
        return new LikelihoodSums(
                sums.sse(), sums.logDeterminant(), sums.residualCount(), sseGradient, logDeterminantGradient, 0);
    }
}
