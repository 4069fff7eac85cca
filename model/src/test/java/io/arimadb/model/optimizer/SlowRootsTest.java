package io.arimadb.model.optimizer;

import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.iteration.ChunkedObjective;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.Objective;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.start.SummaryLevels;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Over-differenced orders, whose slowest MA root is next to 1 or on its bound. */
class SlowRootsTest {
    private static final int ROW_COUNT = 2_000_000;

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"FEEDERS; 3; (4,2,3); 1", "FEEDERS; 7; (5,2,3); 1", "ARIMA; 4; (3,1,2); 1", "ARIMA; 20; (2,1,2); 2"
            })
    void oneEvaluationInDoublesConfirmsTheMinimum(SeriesSpec.Shape shape, long seed, String text, int passCount) {
        double[] values = new double[ROW_COUNT];
        new SeriesGenerator(new SeriesSpec(ROW_COUNT, List.of(), 0, List.of(), 0, 1, seed, false, shape))
                .generateValues(values, ROW_COUNT);
        LocalSeries series = LocalSeries.of(values, 4);
        Order order = Order.parse(text);
        FittedModel model = Estimator.fit(series, order, FitOptions.DEFAULT, FitListener.NONE);
        // The last case also has a root at -0.93, so its states take a pass.
        assertThat(model.passCount()).isEqualTo(passCount);
        assertRelativelyClose(text, model.coefficients(), minimizeWithCompensation(series, model), 1e-7);
    }

    private static double[] minimizeWithCompensation(LocalSeries series, FittedModel model) {
        Objective rows = new ChunkedObjective(series, model.order(), FitOptions.DEFAULT, PassListener.NONE);
        ParameterTransform transform = new SummaryLevels(series, model.order(), false).getTransform();
        NewtonOptimizer.Result minimum = NewtonOptimizer.minimize(
                coefficients -> {
                    Evaluation sums = rows.evaluate(
                            DoubleDoubles.fromDoubles(coefficients), DerivativeOrder.HESSIAN, Precision.COMPENSATED);
                    return new Quadratic(sums.preciseSse(), sums.preciseGradient(), sums.preciseHessian());
                },
                transform,
                transform.toPoint(DoubleDoubles.fromDoubles(model.coefficients())),
                3);
        assertThat(minimum.converged()).isTrue();
        return transform.toCoefficients(minimum.refinedPoint());
    }
}
