package io.arimadb.model.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Precision;
import java.lang.foreign.MemorySegment;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LocalModelTest {
    private static final Order ORDER = Order.parse("(3,0,3)(1,0,1)[4]");
    private static final double[] VALUES = TestSeries.simulateArma22(60, 1);
    private static final ParameterTransform TRANSFORM =
            ParameterTransform.create(ModelSpec.ofMean(ORDER), 0.1, 1.5, VALUES.length);
    private static final int SECOND_MA_INDEX = 4;

    /** A wrong second derivative would leave an error that shrinks with the square of the step, not its cube. */
    @Property(seed = "1", tries = 80)
    void predictsTheDecreaseToSecondOrder(
            @ForAll long seed, @ForAll boolean isLinearized, @ForAll boolean holdsMean, @ForAll boolean isOnBound) {
        Random random = new Random(seed);
        double[] point = random.doubles(TRANSFORM.getDimension(), -1, 1).toArray();
        double[] step = random.doubles(point.length, -1e-6, 1e-6).toArray();
        if (isOnBound) {
            point[SECOND_MA_INDEX] = Double.POSITIVE_INFINITY;
            step[SECOND_MA_INDEX] = 0;
        }
        point = TRANSFORM.clampToBox(point);
        LocalModel model = new LocalModel(TRANSFORM, point, evaluatePoint(point), isLinearized, holdsMean);
        double[] target = isLinearized ? model.followTangent(model.addStep(step)) : model.addStep(step);
        double decrease = model.measureDecrease(evaluatePoint(target));
        double secondOrderTerm = new Quadratic(
                        0, new double[step.length], model.getObjective().hessian())
                .moveBy(step)
                .value();
        assertThat(Math.abs(decrease + model.getObjective().moveBy(step).value()))
                .isLessThan(1e-14 + 1e-2 * Math.abs(secondOrderTerm));
    }

    private static Quadratic evaluatePoint(double[] point) {
        Evaluation sums = new SequentialObjective(MemorySegment.ofArray(VALUES), ORDER)
                .evaluate(TRANSFORM.toPreciseCoefficients(point), DerivativeOrder.HESSIAN, Precision.COMPENSATED);
        return new Quadratic(sums.preciseSse(), sums.preciseGradient(), sums.preciseHessian());
    }
}
