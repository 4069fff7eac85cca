package io.arimadb.model.estimator;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.UNSEEDED;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.FitAssertions.fitChunked;
import static io.arimadb.model.FitAssertions.fitSequential;
import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.rescaleValues;
import static io.arimadb.model.TestSeries.simulateAr1;
import static io.arimadb.model.TestSeries.simulateArma22;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Oracle;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.TestSeries;
import io.arimadb.model.iteration.InterceptedSeries;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.LocalSeries;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EstimatorTest {
    @Property(seed = "1", tries = 150)
    void everyOrderConvergesToTheSameMinimumAtAnyChunkCount(
            @ForAll @IntRange(min = 20, max = 6000) int rowCount,
            @ForAll @IntRange(max = 3) int p,
            @ForAll @IntRange(max = 2) int d,
            @ForAll @IntRange(max = 3) int q,
            @ForAll boolean includeMean,
            @ForAll @IntRange(min = 2, max = 30) int chunkCount) {
        double[] values = simulateAr1(rowCount, rowCount);
        String order = Order.of(p, d, q).toString();
        FitOptions options = FitOptions.DEFAULT.withIncludeMean(includeMean);
        assertRelativelyClose(
                order,
                fitChunked(values, order, options, chunkCount).coefficients(),
                fitSequential(values, order, options).coefficients(),
                TOLERANCE);
    }

    @Test
    void ordinaryOrdersNeedNoStepOnTheRowsAndTheTrueOrderHasTheLowestBic() {
        double[] values = integrateValues(simulateArma22(200_000, 1));
        List<FittedModel> models = OrderList.parse("(0..3,1,0..2)").stream()
                .map(order -> fitChunked(values, order.toString(), FitOptions.DEFAULT, 7))
                .toList();
        assertThat(models).allSatisfy(model -> {
            assertThat(model.iterationCount()).isZero();
            assertThat(model.passCount()).isBetween(1, 3);
        });
        assertThat(models.stream()
                        .min(Comparator.comparingDouble(FittedModel::getBic))
                        .map(FittedModel::order))
                .contains(Order.of(2, 1, 2));
    }

    @Test
    void explosiveSeriesCompletesOnTheStationarityBound() {
        double[] values = TestSeries.applyFactor(simulateAr1(500, 3), 1, 1.01, 0);
        FittedModel model = fitChunked(values, "(1,0,0)", FitOptions.DEFAULT.withIncludeMean(false), 7);
        assertThat(model.atBoundary()).isTrue();
        assertThat(model.coefficients()).containsExactly(new double[] {1 - 1e-6}, within(1e-15));
    }

    /** With a first value of zero, the MA coefficient -1 recovers the white noise exactly. */
    @Test
    void overDifferencedNoiseCompletesOnTheInvertibilityBound() {
        double[] values = TestSeries.simulateArma(5000, 1, List.of(), List.of());
        values[0] = 0;
        FittedModel model = fitChunked(values, "(0,1,1)", FitOptions.DEFAULT, 400);
        assertThat(model.atBoundary()).isTrue();
        assertThat(model.coefficients()).containsExactly(new double[] {1.0 / 4999 - 1}, within(1e-15));
        assertThat(new Oracle(values, "(0,1,1)").computeSumOfSquares(new double[] {1.01 / 4999 - 1}))
                .isGreaterThan(model.sumOfSquares());
    }

    @Test
    void highestDegreesMatchTheOracle() {
        double[] values = simulateArma22(10_000, 5);
        for (String order : List.of("(64,0,0)", "(0,0,64)")) {
            double[] coefficients =
                    fitChunked(values, order, FitOptions.DEFAULT, 3).coefficients();
            assertRelativelyClose(
                    order, coefficients, new Oracle(values, order).refineMinimum(coefficients), TOLERANCE);
        }
    }

    /** On a twice-integrated series, the summary gives no minimum of these orders exactly. */
    @ParameterizedTest
    @ValueSource(ints = {30_000, 1_100_000})
    void largerOrderReusesTheIterationOfANestedFit(int rowCount) {
        // On the reference chunks, one and two here, every pass of the path is a task of the series.
        LocalSeries rows = LocalSeries.ofChunks(
                MemorySegment.ofArray(integrateValues(integrateValues(simulateAr1(rowCount, 6)))),
                ChunkBoundaries.countConsecutiveRows(rowCount, ChunkBoundaries.DEFAULT_CHUNK_ROWS));
        AtomicInteger taskCount = new AtomicInteger();
        InterceptedSeries series = new InterceptedSeries(rows, (task, inputs) -> {
            taskCount.addAndGet(task instanceof RecurrenceTask ? 1 : 0);
            return rows.runTask(task, inputs);
        });
        Estimator estimator = new Estimator(FitOptions.DEFAULT);

        FittedModel nested = estimator.fitOrder(series, Order.of(2, 0, 0), FitListener.NONE);
        FittedModel larger = estimator.fitOrder(series, Order.of(2, 0, 1), FitListener.NONE);

        assertThat(nested.iterationCount()).isPositive();
        assertThat(taskCount).hasValue(larger.passCount());
    }

    @Test
    void repeatedFitsAreBitIdentical() {
        double[] values = simulateAr1(30_000, 6);
        assertThat(fitChunked(values, "(2,1,2)", FitOptions.DEFAULT, 13))
                .usingRecursiveComparison()
                .isEqualTo(fitChunked(values, "(2,1,2)", FitOptions.DEFAULT, 13));
    }

    /** The expected values are those of R's {@code arima(method = "CSS")} at tightened tolerances. */
    @Test
    void seasonalOrderIsFittedOnceTwoResidualsAreTheLongestMaLagApart() {
        double[] months = {
            242.9, 235.6, 217.8, 201.9, 189.3, 166.1, 158.1, 157.0, 174.5, 192.5, 213.1, 231.8, 233.5, 232.3, 223.4,
            196.5, 165.3, 160.5, 154.8, 160.1, 172.2, 200.6, 218.6, 230.6, 234.4, 227.4, 225.8
        };
        String order = "(0,1,1)(0,1,1)[12]";
        double[] expected = {-0.74317627, 0.05751577};

        assertRelativelyClose("sequential", fitSequential(months, order).coefficients(), expected, TOLERANCE);
        assertRelativelyClose(
                "chunked", fitChunked(months, order, FitOptions.DEFAULT, 4).coefficients(), expected, TOLERANCE);
        assertRejected(Arrays.copyOf(months, 26), order, "needs at least 27, but the series has 26");
    }

    @Test
    void rejectsSeriesWithoutAnEstimate() {
        assertRejected(new double[0], "(0,0,0)", "too few rows");
        assertRejected(new double[] {1, 3, 2, 5}, "(1,1,1)", "order (1,1,1) needs at least 5, but the series has 4");
        assertRejected(tabulateValues(_ -> 0), "(1,0,1)", "the series is constant");
        assertRejected(tabulateValues(_ -> 0.1), "(1,0,1)", "the series is constant: every value is 0.1");
        assertRejected(tabulateValues(t -> 0.1 * t), "(1,1,1)", "constant after the differencing of order (1,1,1)");
        assertRejected(tabulateValues(t -> t == 0 ? 1 : 0), "(1,1,0)", "reproduces the series exactly");
        assertRejected(tabulateValues(t -> Math.pow(0.9, t)), "(1,1,0)", "reproduces the series exactly");
        assertRejected(rescaleValues(simulateAr1(100, 7), 1e200, 0), "(1,0,0)", "rescale");
        assertRejected(rescaleValues(simulateAr1(100, 7), 1e-200, 0), "(1,0,0)", "rescale");
    }

    @Test
    void interruptionCancelsTheFit() {
        double[] values = simulateAr1(100, 8);
        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(() -> fitSequential(values, "(1,0,1)"))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.QUERY_CANCELED);
        } finally {
            Thread.interrupted();
        }
    }

    private static double[] tabulateValues(IntToDoubleFunction function) {
        return IntStream.range(0, 5000).mapToDouble(function).toArray();
    }

    private static void assertRejected(double[] values, String order, String message) {
        for (FitOptions options : List.of(FitOptions.DEFAULT, UNSEEDED)) {
            assertThatThrownBy(() -> fitSequential(values, order, options))
                    .isInstanceOf(ArimadbException.class)
                    .hasMessageContaining(message);
            assertThatThrownBy(() -> fitChunked(values, order, options, 7))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_SERIES)
                    .hasMessageContaining(message);
        }
    }
}
