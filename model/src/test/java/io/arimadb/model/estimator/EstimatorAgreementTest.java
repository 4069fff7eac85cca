package io.arimadb.model.estimator;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.UNSEEDED;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.FitAssertions.fitChunked;
import static io.arimadb.model.FitAssertions.fitSequential;
import static io.arimadb.model.TestSeries.applyFactor;
import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.readDemand;
import static io.arimadb.model.TestSeries.rescaleValues;
import static io.arimadb.model.TestSeries.simulateAr1;
import static io.arimadb.model.TestSeries.simulateArma;
import static io.arimadb.model.TestSeries.simulateArma22;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitOptions.Lagging;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Oracle;
import io.arimadb.model.Order;
import io.arimadb.model.iteration.InterceptedSeries;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.TaskResult;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A chunked fit matches the sequential fit and the independent oracle on every coefficient. */
class EstimatorAgreementTest {
    private static final int ROW_COUNT = 20_000;
    private static final int[] CHUNK_COUNTS = {1, 7, 400, 2000};

    record Case(String name, String order, Supplier<double[]> values) {
        @Override
        public String toString() {
            return name + " " + order;
        }
    }

    static Stream<Case> listSensitiveCases() {
        return Stream.of(
                new Case("true order", "(2,1,2)", () -> integrateValues(simulateArma22(ROW_COUNT, 1))),
                new Case(
                        "real MA root near 1", "(0,0,1)", () -> simulateArma(ROW_COUNT, 2, List.of(), List.of(-0.999))),
                new Case(
                        "complex MA roots near 1",
                        "(0,0,2)",
                        () -> simulateArma(ROW_COUNT, 3, List.of(), List.of(-1.2, 0.998))),
                new Case("over-differenced once", "(1,1,1)", () -> simulateAr1(ROW_COUNT, 4)),
                new Case("over-differenced twice", "(1,2,2)", () -> simulateAr1(ROW_COUNT, 5)),
                new Case(
                        "double seasonal",
                        "(1,0,1)(1,0,1)[4](0,1,1)[28]",
                        () -> applyFactor(applyFactor(simulateArma22(6000, 6), 4, 0.6, -0.2), 28, 1, -0.7)));
    }

    static Stream<Case> listOtherCases() {
        return Stream.of(
                new Case("over-parameterized", "(2,0,2)", () -> simulateArma(ROW_COUNT, 7, List.of(0.5), List.of(0.4))),
                new Case("over-parameterized and over-differenced", "(3,1,2)", () -> simulateAr1(ROW_COUNT, 8)),
                new Case("misspecified", "(0,1,1)", () -> integrateValues(simulateArma22(ROW_COUNT, 9))),
                new Case("AR root near 1", "(1,0,1)", () -> simulateArma(ROW_COUNT, 10, List.of(0.9995), List.of(0.3))),
                new Case("under-differenced", "(2,0,1)", () -> integrateValues(simulateArma22(ROW_COUNT, 11))),
                new Case(
                        "huge mean, tiny variance",
                        "(2,0,2)",
                        () -> rescaleValues(simulateArma22(ROW_COUNT, 12), 1e-3, 1e9)),
                new Case("scaled up", "(2,0,2)", () -> rescaleValues(simulateArma22(ROW_COUNT, 13), 1e40, 3e40)),
                new Case("scaled down", "(2,0,2)", () -> rescaleValues(simulateArma22(ROW_COUNT, 13), 1e-40, 3e-40)),
                new Case("40 rows", "(1,1,1)", () -> integrateValues(simulateArma22(40, 14))),
                new Case("24 rows", "(2,0,1)", () -> simulateArma22(24, 15)),
                new Case("chunks shorter than the lag", "(7,1,3)", () -> integrateValues(simulateArma22(3000, 16))),
                new Case("no coefficients", "(0,1,0)", () -> simulateAr1(ROW_COUNT, 17)),
                new Case("taylor", "(2,1,2)", () -> readDemand("taylor")),
                new Case("vic_elec", "(3,1,2)", () -> readDemand("vic_elec")),
                new Case("AEP_hourly", "(2,0,1)", () -> readDemand("AEP_hourly")));
    }

    @ParameterizedTest
    @MethodSource({"listSensitiveCases", "listOtherCases"})
    void agreesFromTheSummaryStart(Case testCase) {
        assertAgreement(testCase.values().get(), testCase.order(), FitOptions.DEFAULT, CHUNK_COUNTS);
    }

    @ParameterizedTest
    @MethodSource({"listSensitiveCases", "listOtherCases"})
    void agreesFromTheZeroStartWithoutSeededStates(Case testCase) {
        assertAgreement(testCase.values().get(), testCase.order(), UNSEEDED, CHUNK_COUNTS);
    }

    @ParameterizedTest
    @MethodSource("listSensitiveCases")
    void agreesWithPlainLagging(Case testCase) {
        assertAgreement(testCase.values().get(), testCase.order(), UNSEEDED.withLagging(Lagging.PLAIN), 7, 40);
    }

    @ParameterizedTest
    @ValueSource(strings = {"taylor", "vic_elec"})
    void agreesOnDoubleSeasonalLoadWithChunksLongerAndShorterThanTheLag(String name) {
        double[] values = readDemand(name);
        assertAgreement(values, "(2,0,1)(1,0,1)[48](0,1,1)[336]", FitOptions.DEFAULT, 3, values.length / 300);
    }

    /** Every chunk starts from zero and reports a zero end state, so the boundary check cannot see the fault. */
    @ParameterizedTest
    @MethodSource("listSensitiveCases")
    void comparisonsFailWhenBoundaryStatesAreZeroed(Case testCase) {
        double[] values = testCase.values().get();
        ChunkedSeries series = LocalSeries.of(values, 7);
        ChunkedSeries faultySeries = new InterceptedSeries(series, (task, inputs) -> {
            if (task.isSummary()) {
                return series.runTask(task, inputs);
            }
            TaskResult result = series.runTask(disableSteadyForm(task), List.of());
            return new TaskResult(
                    result.sums(),
                    result.chunkOutputs().stream()
                            .map(state -> new double[state.length])
                            .toList());
        });
        FittedModel faulty = Estimator.fit(faultySeries, Order.parse(testCase.order()), UNSEEDED, FitListener.NONE);
        FittedModel sequential = fitSequential(values, testCase.order(), UNSEEDED);
        Oracle oracle = new Oracle(values, testCase.order());
        double[] minimum = oracle.refineMinimum(sequential.coefficients());

        assertThatThrownBy(() ->
                        assertMatches("sequential", faulty, sequential.coefficients(), sequential.getLogLikelihood()))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("coefficients");
        assertThatThrownBy(() -> assertMatches("oracle", faulty, minimum, oracle.computeLogLikelihood(minimum)))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("coefficients");
    }

    /** The steady form's derivatives assume true start states. From wrong ones, the fit may not converge at all. */
    private static ChunkTask disableSteadyForm(ChunkTask chunkTask) {
        RecurrenceTask task = (RecurrenceTask) chunkTask;
        return new RecurrenceTask(
                task.recurrence(), task.seriesRowCount(), task.seriesRowCount(), task.seeding(), task.output());
    }

    private static void assertAgreement(double[] values, String order, FitOptions options, int... chunkCounts) {
        FittedModel sequential = fitSequential(values, order, options);
        Oracle oracle = new Oracle(values, order);
        // The oracle has no constraints: on the boundary it checks only the log-likelihood.
        double[] minimum =
                sequential.atBoundary() ? sequential.coefficients() : oracle.refineMinimum(sequential.coefficients());
        for (int chunkCount : chunkCounts) {
            FittedModel chunked = fitChunked(values, order, options, chunkCount);
            assertMatches(
                    chunkCount + " chunks against sequential",
                    chunked,
                    sequential.coefficients(),
                    sequential.getLogLikelihood());
            assertMatches(
                    chunkCount + " chunks against oracle", chunked, minimum, oracle.computeLogLikelihood(minimum));
            assertThat(chunked.atBoundary()).isEqualTo(sequential.atBoundary());
            assertThat(chunked.iterationCount())
                    .as("steps at %d chunks", chunkCount)
                    .isCloseTo(sequential.iterationCount(), within(1));
        }
    }

    private static void assertMatches(
            String description, FittedModel model, double[] coefficients, double logLikelihood) {
        assertRelativelyClose(description + ": coefficients", model.coefficients(), coefficients, TOLERANCE);
        assertThat(model.getLogLikelihood())
                .as(description)
                .isCloseTo(logLikelihood, within(1e-9 * Math.abs(logLikelihood)));
    }
}
