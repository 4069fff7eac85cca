package io.arimadb.model.optimizer;

import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.FitListener;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.optimizer.RowIteration.HessianSource;
import io.arimadb.model.optimizer.RowIteration.Result;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The second AR coefficient is small, so its step tolerance is far below that of the others. */
class UnevaluatedStepTest {
    private static final Order ORDER = Order.of(2, 0, 1);
    private static final int ROW_COUNT = 50_000;

    private final double[] values = TestSeries.simulateArma(ROW_COUNT, 1, List.of(0.6), List.of(0.4));
    private final ParameterTransform transform = ParameterTransform.create(ORDER, false, 0, 1, ROW_COUNT);

    @Test
    void skippingTheLastEvaluationKeepsTheMinimum() {
        double[] minimum = minimizeFrom(new double[] {0.6, 0, 0.4}, false).point();
        int skippedCount = 0;
        for (double offset = 1e-7; offset < 0.1; offset *= 1.5) {
            double[] start = minimum.clone();
            start[2] += offset;

            Result actual = minimizeFrom(start, true);

            Result expected = minimizeFrom(start, false);
            assertThat(expected.passCount() - actual.passCount()).isBetween(0, 1);
            skippedCount += expected.passCount() - actual.passCount();
            assertRelativelyClose("offset " + offset, actual.coefficients(), expected.coefficients(), 1e-12);
            assertRelativelyClose(
                    "SSE",
                    new double[] {actual.sumOfSquares().value()},
                    new double[] {expected.sumOfSquares().value()},
                    1e-13);
            assertRelativelyClose("residuals", actual.lastResiduals(), expected.lastResiduals(), 1e-6);
        }
        assertThat(skippedCount).isPositive();
    }

    private Result minimizeFrom(double[] point, boolean skipsLastEvaluation) {
        Result result = new RowIteration(
                        _ -> new SequentialObjective(MemorySegment.ofArray(values), ORDER),
                        ROW_COUNT,
                        FitListener.NONE,
                        skipsLastEvaluation)
                .minimize(transform, point, HessianSource.NONE, RowIteration.MAX_STEP_COUNT, null);
        assertThat(result.converged()).isTrue();
        return result;
    }
}
