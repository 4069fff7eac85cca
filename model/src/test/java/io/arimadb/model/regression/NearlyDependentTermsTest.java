package io.arimadb.model.regression;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;

import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.TestSeries;
import io.arimadb.model.Transform;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.QRDecomposition;
import org.hipparchus.linear.RealMatrix;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares annual terms on 100 days with an orthonormal basis of the same terms and the constant. */
class NearlyDependentTermsTest {
    private static final int ROW_COUNT = 100;
    private static final int TERM_COUNT = 8;

    @ParameterizedTest
    @CsvSource({"'(1,0,0)', CSS, 0", "'(1,0,1)', ML, 3", "'(2,0,0)', CSS, 3"})
    void fitEqualsThatOfAnOrthonormalBasis(String order, FitOptions.Method method, int gapCount) {
        double[] readings = TestSeries.removeRuns(
                TestSeries.rescaleValues(TestSeries.simulateArma(ROW_COUNT, 1, List.of(0.7), List.of(0.3)), 10, 300),
                gapCount,
                1,
                1);
        RealMatrix terms = MatrixUtils.createRealMatrix(ROW_COUNT, 1 + TERM_COUNT);
        for (int row = 0; row < ROW_COUNT; row++) {
            for (int column = 0; column <= TERM_COUNT; column++) {
                double angle = 2 * Math.PI * Math.ceilDiv(column, 2) * row / 365.25;
                terms.setEntry(row, column, column % 2 == 0 ? Math.cos(angle) : Math.sin(angle));
            }
        }
        QRDecomposition factors = new QRDecomposition(terms);
        FitOptions options = FitOptions.DEFAULT.withMethod(method);
        FittedModel expected = createCase(readings, factors.getQ()).fitChunked(order, options, 1);
        double[] fittedValues = factors.getQ()
                .getSubMatrix(0, ROW_COUNT - 1, 1, TERM_COUNT)
                .operate(expected.regression().coefficients());
        Arrays.setAll(fittedValues, row -> fittedValues[row] + expected.getMean());
        double[] linear = factors.getSolver()
                .solve(MatrixUtils.createRealVector(fittedValues))
                .toArray();
        double[] coefficients = expected.coefficients().clone();
        coefficients[coefficients.length - 1] = linear[0];

        FittedModel model = createCase(readings, terms).fitChunked(order, options, 3);

        assertRelativelyClose("coefficients", model.coefficients(), coefficients, TOLERANCE);
        assertRelativelyClose(
                "terms", model.regression().coefficients(), Arrays.copyOfRange(linear, 1, linear.length), TOLERANCE);
        assertRelativelyClose(
                "standard errors",
                Arrays.copyOf(model.standardErrors(), coefficients.length - 1),
                Arrays.copyOf(expected.standardErrors(), coefficients.length - 1),
                0.01);
    }

    @Test
    void smallCoefficientOfDifferencedTermsMatchesTheSequentialFit() {
        assertMatchesSequentialFit(
                TestSeries.integrateValues(TestSeries.simulateArma(5760, 5, List.of(0.8), List.of())), "(2,1,0)");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/regression/nearly-dependent-terms.md", withExceptions = AssertionError.class)
    void twiceDifferencedTermsMatchTheSequentialFit() {
        assertMatchesSequentialFit(
                TestSeries.integrateValues(TestSeries.integrateValues(TestSeries.simulateArma22(5760, 5))), "(1,2,1)");
    }

    private static void assertMatchesSequentialFit(double[] readings, String order) {
        RegressionCase data = new RegressionCase(
                readings,
                List.of(),
                new RegressionSpec(
                        Transform.NONE, List.of(), null, FourierTerms.parse("17532:4"), RegressionSpec.Method.JOINT));
        FitOptions options = FitOptions.DEFAULT.withIncludeMean(true);

        assertRelativelyClose(
                "coefficients",
                RegressionCase.listCoefficients(data.fitChunked(order, options, 3)),
                RegressionCase.listCoefficients(data.fitSequentially(order, options)),
                TOLERANCE);
    }

    /** Omits the first column of {@code terms}, which is constant. */
    private static RegressionCase createCase(double[] readings, RealMatrix terms) {
        List<double[]> columns = new ArrayList<>();
        IntStream.rangeClosed(1, TERM_COUNT).forEach(column -> columns.add(terms.getColumn(column)));
        List<String> names =
                IntStream.range(0, TERM_COUNT).mapToObj(column -> "x" + column).toList();
        return new RegressionCase(
                readings,
                columns,
                new RegressionSpec(Transform.NONE, names, null, FourierTerms.NONE, RegressionSpec.Method.JOINT));
    }
}
