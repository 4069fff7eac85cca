package io.arimadb.model.likelihood.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.series.SeriesRows;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowFilterTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (2,0,1)            | 0.5 -0.3 0.4 7
            (2,1,1)            | 0.5 -0.3 0.4 0.2
            (1,0,1)(0,1,1)[12] | 0.7 0.3 -0.6 0.1
            """)
    void statesPredictReadingsAndInnovationsGiveSse(String order, String coefficients) {
        FilterCase testCase = FilterCase.simulate(order, coefficients, 3000).withMixedGaps();
        SeriesRows rows = testCase.getRows();
        ExpandedModel model = new ExpandedModel(testCase.spec().order(), testCase.getPreciseCoefficients());
        double[] arWeights = DoubleDoubles.getHighParts(model.getIntegratedArWeights());
        double[] maWeights = DoubleDoubles.getHighParts(model.getMaWeights());
        RowFilter filter = new RowFilter(testCase.spec(), testCase.coefficients(), rows);
        double sse = 0;

        for (int row = 0; row < rows.getRowCount(); row++) {
            double[] state = filter.getState();
            double[] covariances = filter.getCovariance()[0];
            filter.advanceTo(row + 1);
            double innovation = filter.getInnovation(row);
            if (!Double.isNaN(innovation)) {
                double value = rows.values()[row];
                double variance = filter.getVariance(row);
                assertThat(state[0] + model.getIntercept().hi() + innovation).isCloseTo(value, within(1e-9));
                assertThat(variance).isEqualTo(1 + covariances[0]);
                double gain = (covariances[1] + maWeights[0]) / variance;
                assertThat(filter.getState()[0])
                        .isCloseTo(state[1] + arWeights[0] * value + gain * innovation, within(1e-9));
                sse += innovation * innovation / variance;
            }
        }

        assertThat(sse).isCloseTo(testCase.computeSums(Precision.DOUBLE).sse().hi(), within(1e-9));
    }
}
