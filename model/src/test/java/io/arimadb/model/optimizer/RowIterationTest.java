package io.arimadb.model.optimizer;

import static io.arimadb.model.kernel.Precision.COMPENSATED;
import static io.arimadb.model.kernel.Precision.DOUBLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.Objective;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.start.Start;
import io.arimadb.model.start.StartingRule;
import io.arimadb.model.start.SummaryLevels;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Iterates on an objective whose boundary mismatch in doubles always fails the rounding check. */
class RowIterationTest {
    private static final Order ORDER = Order.of(2, 0, 0);

    private final double[] values = TestSeries.simulateArma(20_000, 1, List.of(1.49, -0.495), List.of());
    private final ChunkedSeries series = LocalSeries.of(values, 1);
    private final SummaryLevels levels = new SummaryLevels(series, ModelSpec.of(ORDER));
    private final Start start = new StartingRule(FitOptions.DEFAULT.withIncludeMean(false))
            .chooseStarts(series, ORDER, Map.of())
            .candidates()
            .getFirst();
    private final List<Precision> precisions = new ArrayList<>();
    private final List<DerivativeOrder> derivativeOrders = new ArrayList<>();

    /** Too large for the sums to have it as independent errors, but not as correlated ones. */
    private double boundaryMismatch = 2e-6;

    @Test
    void confirmedStartTakesOneEvaluationInDoubles() {
        assertThat(minimizeFrom(start.point(), createConfirmation(1))).isEqualTo(start.point());
        assertThat(precisions).containsExactly(DOUBLE);
    }

    @Test
    void inexactStartIsCompensatedWithTheHessianOfTheSummary() {
        minimizeFrom(start.point(), null);
        assertThat(precisions).containsExactly(DOUBLE, COMPENSATED);
        assertThat(derivativeOrders).containsOnly(DerivativeOrder.GRADIENT);
    }

    @Test
    void differentSumOfSquaresDoesNotConfirmTheStart() {
        minimizeFrom(start.point(), createConfirmation(1 + 1e-8));
        assertThat(precisions).containsExactly(DOUBLE, COMPENSATED);
    }

    @Test
    void displacedStartIsNotConfirmed() {
        double[] point = start.point().clone();
        point[1] += 1e-6;
        assertThat(minimizeFrom(point, createConfirmation(1))).isNotEqualTo(point);
        assertThat(precisions).startsWith(DOUBLE, COMPENSATED);
    }

    @Test
    void agreementDoesNotConfirmTheStartIfRoundingCouldHaveCausedIt() {
        boundaryMismatch = 1e-4;
        minimizeFrom(start.point(), createConfirmation(1));
        assertThat(precisions).containsExactly(DOUBLE, COMPENSATED);
    }

    private StartConfirmation createConfirmation(double sumFactor) {
        return new StartConfirmation(levels.getTransform(), start.sumOfSquares() * sumFactor);
    }

    private double[] minimizeFrom(double[] point, @Nullable StartConfirmation confirmation) {
        Objective sequential = new SequentialObjective(MemorySegment.ofArray(values), ORDER);
        Objective objective = (coefficients, derivativeOrder, precision) -> {
            precisions.add(precision);
            derivativeOrders.add(derivativeOrder);
            Evaluation exact = sequential.evaluate(coefficients, derivativeOrder, precision);
            return new Evaluation(
                    exact.preciseSse(),
                    exact.preciseGradient(),
                    exact.preciseHessian(),
                    exact.lastResiduals(),
                    precision == DOUBLE ? boundaryMismatch : 0);
        };
        RowIteration.Result result = new RowIteration(_ -> objective, values.length, FitListener.NONE)
                .minimize(
                        levels.getTransform(),
                        point,
                        levels.getHessianSource(start),
                        RowIteration.MAX_STEP_COUNT,
                        confirmation);
        assertThat(result.converged()).isTrue();
        return result.point();
    }
}
