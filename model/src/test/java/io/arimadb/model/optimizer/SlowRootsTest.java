package io.arimadb.model.optimizer;

import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.iteration.ChunkedObjective;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.InterceptedSeries;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.start.SummaryLevels;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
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
        LocalSeries series = generateSeries(shape, seed);
        Order order = Order.parse(text);
        for (ChunkedSeries chunks : listChunkings(series)) {
            FittedModel model = Estimator.fit(chunks, order, FitOptions.DEFAULT, FitListener.NONE);
            // The last case also has a root at -0.93, so its states take a pass.
            assertThat(model.passCount()).isEqualTo(passCount);
            assertRelativelyClose(text, model.coefficients(), minimizeWithCompensation(series, model), 1e-7);
        }
    }

    /** The summary's descent on these series of white noise alternates between short and long Newton steps. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"13; (2,1,3)", "28; (4,1,3)", "46; (5,1,3)"})
    void startInACurvedValleyNeedsNoStepOnTheRows(long seed, String text) {
        LocalSeries series = generateSeries(SeriesSpec.Shape.ARIMA, seed);

        for (ChunkedSeries chunks : listChunkings(series)) {
            FittedModel model = Estimator.fit(chunks, Order.parse(text), FitOptions.DEFAULT, FitListener.NONE);

            assertThat(model.iterationCount()).isZero();
            assertRelativelyClose(text, model.coefficients(), minimizeWithCompensation(series, model), 1e-7);
        }
    }

    /** The first two minima are too ill-conditioned for a Hessian in doubles. The last takes one short step. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"39; (4,1,3); GRADIENT", "43; (3,1,3); GRADIENT", "43; (5,1,3); HESSIAN HESSIAN"})
    void onlyAConfirmationOmitsTheCompensatedHessian(long seed, String text, String expectedDerivativeOrders) {
        LocalSeries series = generateSeries(SeriesSpec.Shape.ARIMA, seed);
        StringJoiner derivativeOrders = new StringJoiner(" ");
        InterceptedSeries interceptedSeries = new InterceptedSeries(series, (task, chunkInputs) -> {
            if (task instanceof RecurrenceTask pass
                    && pass.output() == RecurrenceTask.Output.SUMS
                    && pass.recurrence().getPrecision() == Precision.COMPENSATED) {
                derivativeOrders.add(
                        pass.recurrence().getParameters().derivativeOrder().name());
            }
            return series.runTask(task, chunkInputs);
        });

        FittedModel model = Estimator.fit(interceptedSeries, Order.parse(text), FitOptions.DEFAULT, FitListener.NONE);

        assertThat(derivativeOrders).hasToString(expectedDerivativeOrders);
        assertRelativelyClose(text, model.coefficients(), minimizeWithCompensation(series, model), 1e-7);
        Quadratic exact = evaluateWithCompensation(series, model.order(), model.coefficients());
        // On the boundary, both can be NaN.
        assertThat(Arrays.stream(model.standardErrors()).map(Math::log).toArray())
                .containsExactly(
                        Arrays.stream(StandardErrors.compute(exact, ROW_COUNT - 1))
                                .map(Math::log)
                                .toArray(),
                        within(1e-3));
    }

    /** Returns {@code series}, whose path runs on other chunks than its own, and a view that has its own as the reference chunks. */
    private static List<ChunkedSeries> listChunkings(LocalSeries series) {
        return List.of(series, new InterceptedSeries(series, series::runTask));
    }

    private static Quadratic evaluateWithCompensation(LocalSeries series, Order order, double[] coefficients) {
        Evaluation sums = new ChunkedObjective(series, order, FitOptions.DEFAULT, PassListener.NONE)
                .evaluate(DoubleDoubles.fromDoubles(coefficients), DerivativeOrder.HESSIAN, Precision.COMPENSATED);
        return new Quadratic(sums.preciseSse(), sums.preciseGradient(), sums.preciseHessian());
    }

    private static LocalSeries generateSeries(SeriesSpec.Shape shape, long seed) {
        double[] values = new double[ROW_COUNT];
        new SeriesGenerator(new SeriesSpec(ROW_COUNT, List.of(), 0, List.of(), 0, 1, seed, false, shape))
                .generateValues(values, ROW_COUNT);
        return LocalSeries.of(values, 4);
    }

    private static double[] minimizeWithCompensation(LocalSeries series, FittedModel model) {
        ParameterTransform transform = new SummaryLevels(series, ModelSpec.of(model.order())).getTransform();
        NewtonOptimizer.Result minimum = NewtonOptimizer.minimize(
                coefficients -> evaluateWithCompensation(series, model.order(), coefficients),
                transform,
                transform.toPoint(DoubleDoubles.fromDoubles(model.coefficients())),
                3);
        assertThat(minimum.converged()).isTrue();
        return transform.toCoefficients(minimum.refinedPoint());
    }
}
