package io.arimadb.model.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.hipparchus.util.MathArrays;
import org.junit.jupiter.api.Test;

class TrustRegionTest {
    private static final double RADIUS = 0.5;

    @Property(seed = "1", tries = 200)
    void noPointOnTheCircleIsLower(@ForAll long seed) {
        Random random = new Random(seed);
        double coupling = drawElement(random);
        Quadratic model = new Quadratic(0, new double[] {drawElement(random), drawElement(random)}, new double[][] {
            {drawElement(random), coupling}, {coupling, drawElement(random)}
        });
        double[] step = TrustRegion.solveSubproblem(model, RADIUS).step();
        double lowest = 0;
        for (double angle = 0; angle < 2 * Math.PI; angle += 0.01) {
            lowest = Math.min(
                    lowest,
                    model.moveBy(new double[] {RADIUS * Math.cos(angle), RADIUS * Math.sin(angle)})
                            .value());
        }
        assertThat(MathArrays.safeNorm(step)).isLessThan(1.02 * RADIUS);
        assertThat(model.moveBy(step).value()).isLessThanOrEqualTo(0.97 * lowest);
    }

    @Test
    void leavesASaddleAlongACurvatureThatIsFarBelowTheLargest() {
        Quadratic model = new Quadratic(0, new double[2], new double[][] {{1e15, 1e-3}, {1e-3, -1e-15}});
        assertThat(Math.abs(TrustRegion.solveSubproblem(model, RADIUS).step()[1]))
                .isCloseTo(RADIUS, within(1e-6));
    }

    private static double drawElement(Random random) {
        return random.nextGaussian() * Math.pow(10, random.nextInt(-6, 6));
    }
}
