package io.arimadb.model.start;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.optimizer.Quadratic;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdjointExpansionTest {
    private static final double TOLERANCE = 1e-11;

    /** The longest series is first, so that the others find its values in the arrays. */
    private static final int[] ROW_COUNTS = {5003, 1536, 1031, 801};

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (0,0,0)(0,0,0)[12]                      | 2
            (0,0,0)(0,0,1)[8]                       | -0.9
            (1,0,0)(2,0,0)[4]                       | 0.5 0.3 0.2 1
            (0,0,1)(0,0,1)[48]                      | 0 0
            (2,0,1)(1,0,1)[48]                      | 0.5 -0.3 -0.999 0.4 -0.95 2.5
            (3,0,2)(0,0,2)[12]                      | 0.5 -0.3 0.1 -1.5 0.6 -0.5 0.2
            (2,0,1)(1,0,1)[48](0,0,1)[336]          | 0.5 -0.3 0.4 0.9 -0.7 -0.999
            (1,0,2)(1,0,1)[9](2,0,2)[31](1,0,0)[50] | 0.5 0.4 0.2 0.3 -0.7 0.2 0.1 -0.5 0.2 0.3 3.5
            """)
    void expansionEqualsThatOfTheScalarRecurrence(String orderText, String coefficientText) {
        Order order = Order.parse(orderText);
        double[] coefficients = Arrays.stream(coefficientText.split(" "))
                .mapToDouble(Double::parseDouble)
                .toArray();
        for (int rowCount : ROW_COUNTS) {
            Random random = new Random(rowCount);
            double[] values = new double[rowCount];
            Arrays.setAll(values, _ -> 3 + random.nextGaussian());
            Evaluation expected = new SequentialObjective(MemorySegment.ofArray(values), order)
                    .evaluate(DoubleDoubles.fromDoubles(coefficients), DerivativeOrder.HESSIAN, Precision.COMPENSATED);

            assertThat(AdjointExpansion.supportsOrder(order, rowCount)).isTrue();
            Quadratic actual = AdjointExpansion.evaluate(values, order, coefficients);

            assertThat(actual.value()).isCloseTo(expected.sse(), within(TOLERANCE * expected.sse()));
            assertVectorsMatch(actual.gradient(), expected.gradient());
            for (int row = 0; row < coefficients.length; row++) {
                assertVectorsMatch(actual.hessian()[row], expected.hessian()[row]);
            }
        }
    }

    private static void assertVectorsMatch(double[] actual, double[] expected) {
        double scale = Arrays.stream(expected).map(Math::abs).max().orElseThrow();
        assertThat(actual).containsExactly(expected, within(TOLERANCE * scale));
    }
}
