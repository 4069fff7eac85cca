package io.arimadb.model.estimator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.FitListener;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.estimator.Minimization.Outcome;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.Objective;
import io.arimadb.model.optimizer.RowIteration;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.start.Start;
import io.arimadb.model.start.Starts;
import io.arimadb.model.start.SummaryLevels;
import java.util.List;
import org.apache.commons.numbers.core.DD;
import org.junit.jupiter.api.Test;

/** Minimizes synthetic functions of one MA coefficient, whose nested order is the coefficient 0. */
class MinimizationTest {
    private static final int ROW_COUNT = 1000;

    private final SummaryLevels levels =
            new SummaryLevels(LocalSeries.of(TestSeries.simulateAr1(ROW_COUNT, 1), 1), ModelSpec.of(Order.of(0, 0, 1)));
    private final Start nested = new Start(new double[] {0}, 100, 0, false);

    /** Its coefficient is -0.76. The summary claims that it is below the nested minimum. */
    private final Start distant = new Start(new double[] {1}, 50, 0, false);

    private final Starts starts = new Starts(List.of(distant, nested), nested);

    private interface Curve {
        /** Returns the value and two derivatives. */
        double[] evaluate(double coefficient);
    }

    @Test
    void firstStartIsUsedIfItsMinimumIsBelowTheNestedOne() {
        Minimization minimization =
                minimize(x -> x < -0.4 ? evaluateParabola(x, -0.7, 99.5) : evaluateParabola(x, 0.1, 99));

        assertThat(minimization.outcome()).isEqualTo(Outcome.MINIMUM);
        assertThat(minimization.end().coefficients()).containsExactly(new double[] {-0.7}, within(1e-7));
    }

    @Test
    void minimumAboveTheNestedOneIsReplaced() {
        Minimization minimization =
                minimize(x -> x < -0.4 ? evaluateParabola(x, -0.7, 100.001) : evaluateParabola(x, 0.1, 99));

        assertThat(minimization.outcome()).isEqualTo(Outcome.MINIMUM);
        assertThat(minimization.end().coefficients()).containsExactly(new double[] {0.1}, within(1e-7));
    }

    @Test
    void runThatDoesNotConvergeIsFollowedByTheNextStart() {
        Minimization minimization = minimize(x -> x < -0.4 ? new double[] {90, 1, 1} : evaluateParabola(x, 0.1, 99));

        assertThat(minimization.outcome()).isEqualTo(Outcome.MINIMUM);
        assertThat(minimization.end().coefficients()).containsExactly(new double[] {0.1}, within(1e-7));
    }

    @Test
    void ridgeEndsAtTheNestedMinimum() {
        Minimization minimization = minimize(_ -> new double[] {100, 0, 0});

        assertThat(minimization.outcome()).isEqualTo(Outcome.RIDGE);
        assertThat(minimization.end().point()).containsExactly(0);
    }

    @Test
    void plateauBelowTheNestedMinimumIsAFailure() {
        assertThat(minimize(_ -> new double[] {90, 1, 1}).outcome()).isEqualTo(Outcome.FAILED);
    }

    private Minimization minimize(Curve curve) {
        Objective objective = (coefficients, _, _) -> {
            DD[] terms = DoubleDoubles.fromDoubles(curve.evaluate(coefficients[0].hi()));
            return new Evaluation(terms[0], new DD[] {terms[1]}, new DD[][] {{terms[2]}}, new double[1], 0);
        };
        return Minimization.run(new RowIteration(_ -> objective, ROW_COUNT, FitListener.NONE), levels, starts);
    }

    private static double[] evaluateParabola(double x, double vertex, double minimum) {
        return new double[] {minimum + 100 * (x - vertex) * (x - vertex), 200 * (x - vertex), 200};
    }
}
