package io.arimadb.model.regression;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A conditional likelihood sees a regressor that varies only in the lag rows through the AR coefficients alone. */
class LagRowRegressorTest {
    private static final int ROW_COUNT = 3000;
    private static final double EFFECT = 10;
    private static final int HOLIDAY_COLUMN = 2;

    /** The true AR coefficients are 0. An indicator of all later rows depends on the mean in the rows that the likelihood counts. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (1,1,0)           | 0 | 1    | false
            (1,1,0)           | 0 | 1    | true
            (1,0,0)           | 0 | 1    | false
            (1,0,0)           | 1 | 3000 | false
            (0,0,1)(1,0,0)[7] | 3 | 4    | true
            """)
    void coefficientIsWithinAFewResidualsOfTheEffect(String order, int startRow, int endRow, boolean hasGap) {
        double[] errors = TestSeries.simulateArma(ROW_COUNT, 3, List.of(), List.of());
        errors = Order.parse(order).getDifferencingLag() > 0 ? TestSeries.integrateValues(errors) : errors;
        RegressionCase data = createCase(hasGap ? TestSeries.removeRuns(errors, 2, 3, 1) : errors, startRow, endRow);

        FittedModel model = data.fitChunked(order, FitOptions.DEFAULT, 3);

        assertThat(model.regression().coefficients()[HOLIDAY_COLUMN]).isCloseTo(EFFECT, within(3.0));
        assertThat(model.regression().standardErrors()[HOLIDAY_COLUMN]).isNaN();
        assertThat(model.regression().standardErrors()[0]).isPositive();
        assertThat(Double.isNaN(model.getMeanStandardError())).isEqualTo(!model.hasMean() || endRow == ROW_COUNT);
        assertThat(model.regression().streamOmittedTerms()).isEmpty();
        assertRelativelyClose(
                "coefficients",
                RegressionCase.listCoefficients(model),
                RegressionCase.listCoefficients(data.fitSequentially(order, FitOptions.DEFAULT)),
                TOLERANCE);
        assertThat(data.fitChunked(order, FitOptions.DEFAULT.withVersion(EstimatorVersion.SECOND), 3)
                        .regression()
                        .coefficients()[HOLIDAY_COLUMN])
                .isNotCloseTo(EFFECT, within(3.0));
    }

    /** After the first row, {@code day_off} equals {@code holiday} plus {@code temperatureWeight} times {@code temperature}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (1,0,0) | 0
            (1,1,0) | 0
            (1,0,0) | 0.01
            """)
    void termsThatDependOnAFixedColumnHaveNoStandardError(String order, double temperatureWeight) {
        double[] errors = TestSeries.simulateArma(ROW_COUNT, 3, List.of(), List.of());
        RegressionCase data = RegressionCase.simulate(
                Order.parse(order).getDifferencingLag() > 0 ? TestSeries.integrateValues(errors) : errors, "24:1");
        double[] temperatures = data.regressors().get(0);
        double[] holidays = data.regressors().get(1);
        double[] daysOff = new double[ROW_COUNT];
        Arrays.setAll(daysOff, row -> (row == 0 ? 1 : holidays[row]) + temperatureWeight * temperatures[row]);

        FittedModel model = data.withColumn("day_off", daysOff).fitChunked(order, FitOptions.DEFAULT, 3);

        assertThat(Arrays.stream(model.regression().standardErrors()).mapToObj(Double::isNaN))
                .containsExactly(temperatureWeight != 0, true, true, false, false);
        assertThat(model.getArStandardErrors(0)[0]).isPositive();
        assertThat(model.getMeanStandardError() > 0).isEqualTo(model.hasMean());
        assertThat(model.regression().streamOmittedTerms()).isEmpty();
    }

    @Test
    void largeArCoefficientKeepsTheJointEstimate() {
        RegressionCase data = createCase(TestSeries.simulateArma(ROW_COUNT, 2, List.of(0.9), List.of()), 0, 1);

        FittedModel model = data.fitChunked("(1,0,0)", FitOptions.DEFAULT, 3);

        assertThat(model.regression().standardErrors()[HOLIDAY_COLUMN]).isCloseTo(1 / 0.9, within(0.1));
    }

    private static RegressionCase createCase(double[] errors, int startRow, int endRow) {
        double[] indicator = new double[errors.length];
        Arrays.fill(indicator, startRow, endRow, 1);
        RegressionCase data = RegressionCase.simulate(errors, "24:1").withColumn("new_year", indicator);
        Arrays.setAll(data.readings(), row -> data.readings()[row] + EFFECT * indicator[row]);
        return data;
    }
}
