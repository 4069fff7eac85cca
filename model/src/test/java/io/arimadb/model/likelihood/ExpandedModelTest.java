package io.arimadb.model.likelihood;

import static io.arimadb.model.DoubleDoubles.computeDot;
import static io.arimadb.model.DoubleDoubles.fromDoubles;
import static io.arimadb.model.DoubleDoubles.getHighParts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.Order;
import java.util.Random;
import java.util.function.Function;
import org.apache.commons.numbers.core.DD;
import org.junit.jupiter.api.Test;

class ExpandedModelTest {
    @Test
    void multipliesFactorsAndDifferences() {
        ExpandedModel model =
                new ExpandedModel(Order.parse("(1,1,1)(0,0,1)[2]"), fromDoubles(new double[] {0.5, 0.25, -0.5, 8}));

        assertThat(getHighParts(model.getArWeights())).containsExactly(new double[] {0.5, 0, 0}, within(0.0));
        assertThat(getHighParts(model.getDifferencingWeights())).containsExactly(new double[] {1, 0, 0}, within(0.0));
        assertThat(getHighParts(model.getIntegratedArWeights()))
                .containsExactly(new double[] {1.5, -0.5, 0}, within(0.0));
        assertThat(getHighParts(model.getMaWeights())).containsExactly(0.25, -0.5, -0.125);
        assertThat(model.getIntercept().hi()).isEqualTo(4);
    }

    @Test
    void coefficientGradientMatchesFiniteDifferences() {
        Order order = Order.parse("(2,1,1)(1,1,2)[3]");
        Random random = new Random(1);
        DD[] coefficients = fromDoubles(random.doubles(7, -0.5, 0.5).toArray());
        DD[] byIntegratedAr = fromDoubles(random.doubles(9).toArray());
        DD[] byMa = fromDoubles(random.doubles(9).toArray());
        Function<ExpandedModel, DD> function = model -> computeDot(model.getIntegratedArWeights(), byIntegratedAr)
                .add(computeDot(model.getMaWeights(), byMa))
                .add(model.getIntercept().multiply(3));
        ExpandedModel model = new ExpandedModel(order, coefficients);

        DD[] gradient = model.toCoefficientGradient(byIntegratedAr, byMa, DD.of(3));

        for (int i = 0; i < coefficients.length; i++) {
            DD[] moved = coefficients.clone();
            moved[i] = moved[i].add(1e-14);
            DD change = function.apply(new ExpandedModel(order, moved)).subtract(function.apply(model));
            assertThat(gradient[i].hi()).isCloseTo(change.hi() / 1e-14, within(1e-12));
        }
    }
}
