package io.arimadb.model.draw;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.gaps.DrawnLengths;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.gaps.Seasons;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Execution(ExecutionMode.CONCURRENT)
class GapSamplerTest {
    private static final int ROW_COUNT = 10_000;
    private static final int SEED_COUNT = 8;

    /**
     * How the fits with gaps differ on average from those of the complete series. docs/missing-readings.md states the limits.
     *
     * @param maxError the largest of any coefficient, in standard errors
     */
    private record Bias(double maxError, double varianceRatio) {
        void assertWithin(double errorLimit) {
            assertThat(maxError).as("mean error in standard errors").isLessThanOrEqualTo(errorLimit);
            assertThat(varianceRatio).as("mean variance ratio").isCloseTo(1, within(0.02));
        }
    }

    /** The parameters of a process, with the order that fits it. A seasonal one is the airline model. */
    private enum Process {
        WHITE_NOISE("(0,0,1)", 0, 0, 100),
        NEGATIVE_AR("(1,0,0)", -0.6, 0, 0),
        PERSISTENT_AR("(1,0,0)", 0.99, 0, 0.5),
        ARIMA("(1,1,1)", 0.5, 0.4, 0),
        DRIFT("(0,1,1)", 0, -0.5, 1),
        TWICE_INTEGRATED("(0,2,1)", 0, -0.5, 0),
        SEASONAL("(0,1,1)(0,1,1)[12]", 0, -0.4, 0);

        private final String orderText;
        private final double ar;
        private final double ma;
        private final double intercept;

        Process(String orderText, double ar, double ma, double intercept) {
            this.orderText = orderText;
            this.ar = ar;
            this.ma = ma;
            this.intercept = intercept;
        }

        Order getOrder() {
            return Order.parse(orderText);
        }

        double[] generateValues(int rowCount, int seed) {
            SplittableRandom random = new SplittableRandom(seed);
            double[] noise = IntStream.range(0, rowCount)
                    .mapToDouble(_ -> random.nextGaussian())
                    .toArray();
            double[] values = new double[rowCount];
            for (int period : Seasons.of(getOrder()).periods()) {
                for (int row = rowCount - 1; row >= period; row--) {
                    noise[row] -= 0.6 * noise[row - period];
                }
            }
            values[0] = intercept / (1 - ar) + noise[0];
            for (int row = 1; row < rowCount; row++) {
                values[row] = intercept + ar * values[row - 1] + noise[row] + ma * noise[row - 1];
            }
            for (int period : getOrder().listDifferencePeriods()) {
                for (int row = period; row < rowCount; row++) {
                    values[row] += values[row - period];
                }
            }
            return values;
        }

        FittedModel fitModel(double[] values, IntPredicate isMissing, long firstKey) {
            return fitOrder(getOrder(), intercept != 0, values, isMissing, firstKey);
        }
    }

    private enum Pattern {
        ONE_PERCENT,
        TEN_PERCENT,
        EVERY_TENTH,
        RUNS_OF_48,
        HOLE_OF_1000,
        HOLE_OF_1500;

        IntPredicate createMask(int rowCount, int seed) {
            double[] uniform = new SplittableRandom(-seed).doubles(rowCount).toArray();
            return row -> switch (this) {
                case ONE_PERCENT -> uniform[row] < 0.01;
                case TEN_PERCENT -> uniform[row] < 0.1;
                case EVERY_TENTH -> row % 10 == 3;
                case RUNS_OF_48 -> uniform[row / 48] < 0.1;
                case HOLE_OF_1000 -> row >= 5000 && row < 6000;
                case HOLE_OF_1500 -> row >= 5000 && row < 6500;
            };
        }
    }

    static Stream<Arguments> listCases() {
        return Arrays.stream(Process.values())
                .flatMap(process -> Arrays.stream(Pattern.values()).map(pattern -> Arguments.of(process, pattern)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void estimatesMatchThoseOfTheCompleteSeries(Process process, Pattern pattern) {
        assertUnbiased(process, ROW_COUNT, SEED_COUNT, seed -> pattern.createMask(ROW_COUNT, seed));
    }

    @ParameterizedTest
    @CsvSource({"ARIMA", "DRIFT", "SEASONAL"})
    void seriesWithSectionsAreUnbiased(Process process) {
        assertUnbiased(process, 300_000, 4, seed -> Pattern.ONE_PERCENT.createMask(300_000, seed));
    }

    @ParameterizedTest
    @CsvSource({"WHITE_NOISE, 60", "ARIMA, 100", "DRIFT, 100", "SEASONAL, 240"})
    void shortSeriesAreUnbiased(Process process, int rowCount) {
        assertUnbiased(process, rowCount, 400, seed -> Pattern.TEN_PERCENT.createMask(rowCount, seed));
    }

    @ParameterizedTest
    @CsvSource({"WHITE_NOISE", "PERSISTENT_AR", "ARIMA", "DRIFT", "TWICE_INTEGRATED", "SEASONAL"})
    void noRowCarriesTheJumpOfALongHole(Process process) {
        double[] values = process.generateValues(1_000_000, 1);
        IntPredicate isMissing = row -> row % 330_000 >= 10_000;
        FittedModel model = process.fitModel(values, isMissing, 0);

        FittedModel complete = process.fitModel(values, _ -> false, 0);
        assertThat(model.rowCount()).isEqualTo(40_000);
        assertThat(model.getResidualVariance()).isCloseTo(1, within(0.02));
        for (int i = 0; i < model.coefficients().length; i++) {
            assertThat(model.coefficients()[i])
                    .isCloseTo(complete.coefficients()[i], within(3 * model.standardErrors()[i]));
        }
        assertThat(model.lastValues()).isEqualTo(complete.lastValues());
    }

    /** The jumps between feeders are a third of the sum of squares, and occur at midnight, where missing days start and end. */
    @ParameterizedTest
    @CsvSource({"0.01, 1", "0.1, 1", "0.01, 48", "0.1, 48"})
    void mergedFeedersAreUnbiased(double missingShare, int runLength) {
        int rowCount = 1_000_000;
        for (String order : List.of("(2,1,1)", "(3,1,0)")) {
            assertUnbiased(Order.parse(order), false, 4, 2, seed -> generateFeeders(rowCount, seed), seed -> {
                double[] uniform = new SplittableRandom(-seed).doubles(rowCount).toArray();
                return row -> uniform[row / runLength] < missingShare;
            });
        }
    }

    @ParameterizedTest
    @CsvSource({"25", "900"})
    void runsDoNotBiasASlowMaRoot(int runLength) {
        int rowCount = 1_000_000;
        assertUnbiased(
                Order.of(0, 1, 1),
                false,
                2,
                1.2,
                seed -> TestSeries.integrateValues(TestSeries.simulateArma(rowCount, seed, List.of(), List.of(-0.95))),
                seed -> createRunMask(rowCount, runLength, seed));
    }

    @ParameterizedTest
    @CsvSource({"1", "900"})
    void gapsDoNotBiasAnMaRootBeyondTheShortLags(int runLength) {
        int rowCount = 500_000;
        assertUnbiased(
                Order.of(0, 1, 1),
                false,
                2,
                1.2,
                seed -> TestSeries.integrateValues(TestSeries.simulateArma(rowCount, seed, List.of(), List.of(-0.98))),
                seed -> createRunMask(rowCount, runLength, seed));
    }

    /** The spectrum is near 0 at the highest frequency, at a period of 3, or at frequency 0. With 9% missing, the mean of 20 seeds would have a noise of 0.8. */
    @ParameterizedTest
    @CsvSource({"1, 0.9, 0, 0.02", "1, 0.95, 0, 0.01", "1, 0.95, 0.9, 0.01", "0, -0.95, 0, 0.01"})
    void gapsDoNotBiasAnMaRootNearASpectralZero(int differenceCount, double ma1, double ma2, double missingShare) {
        List<Double> ma = ma2 == 0 ? List.of(ma1) : List.of(ma1, ma2);
        assertUnbiased(
                Order.of(0, differenceCount, ma.size()),
                false,
                20,
                1,
                seed -> {
                    double[] values = TestSeries.simulateArma(ROW_COUNT, seed, List.of(), ma);
                    return differenceCount == 0 ? values : TestSeries.integrateValues(values);
                },
                seed -> {
                    double[] uniform =
                            new SplittableRandom(-seed).doubles(ROW_COUNT).toArray();
                    return row -> uniform[row] < missingShare;
                });
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/gaps/drawn-value-bias.md", withExceptions = AssertionError.class)
    void denseGapsDoNotBiasAVerySlowPositiveMaRoot() {
        Bias bias = measureBias(
                Order.of(0, 1, 1),
                false,
                SEED_COUNT,
                seed -> TestSeries.integrateValues(TestSeries.simulateArma(ROW_COUNT, seed, List.of(), List.of(0.98))),
                seed -> createRunMask(ROW_COUNT, 1, seed));

        bias.assertWithin(1);
    }

    @Test
    void denseGapsDoNotBiasADoubleMaRoot() {
        assertUnbiased(
                Order.of(0, 1, 2),
                false,
                40,
                1,
                seed -> TestSeries.integrateValues(
                        TestSeries.simulateArma(ROW_COUNT, seed, List.of(), List.of(1.6, 0.64))),
                seed -> createRunMask(ROW_COUNT, 1, seed));
    }

    @Test
    void gapsDoNotBiasASlowMaRootOfASeasonalOrder() {
        assertSeasonalOrderUnbiased(0.9);
        assertSeasonalOrderUnbiased(0.95);
    }

    /** Single fits scatter by up to 4.5 standard errors, so each {@code seedCount} keeps the noise of the mean below 0.4. */
    @ParameterizedTest
    @CsvSource({"48, 0.9, 0.1, 50", "48, -0.9, 0.1, 50", "1, 0.95, 0.1, 200", "1, 0.98, 0.01, 60"})
    void gapsDoNotBiasASlowRealMaRoot(int period, double ma, double missingShare, int seedCount) {
        assertUnbiased(
                Order.parse(period == 1 ? "(0,1,1)" : "(0,0,1)(0,1,0)[48]"),
                false,
                seedCount,
                1,
                seed -> period == 1
                        ? TestSeries.integrateValues(TestSeries.simulateArma(ROW_COUNT, seed, List.of(), List.of(ma)))
                        : generateSeasonalWalk(ma, seed),
                seed -> {
                    double[] uniform =
                            new SplittableRandom(-seed).doubles(ROW_COUNT).toArray();
                    return row -> uniform[row] < missingShare;
                });
    }

    @Test
    void gapsDoNotBiasASeriesOfThreeSeasons() {
        assertUnbiased(
                Order.parse("(0,0,1)(0,1,0)[48]"),
                false,
                100,
                1,
                seed -> Arrays.copyOfRange(generateSeasonalWalk(0.5, seed), ROW_COUNT - 144, ROW_COUNT),
                seed -> createRunMask(144, 1, seed));
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/gaps/draws-lack-seasons.md", withExceptions = AssertionError.class)
    void gapsDoNotBiasASeriesOfUnderTwoSeasons() {
        Bias bias = measureBias(
                Order.parse("(0,0,1)(0,1,0)[48]"),
                false,
                100,
                seed -> Arrays.copyOfRange(generateSeasonalWalk(0.5, seed), ROW_COUNT - 72, ROW_COUNT),
                seed -> createRunMask(72, 1, seed));

        bias.assertWithin(1);
    }

    @ParameterizedTest
    @CsvSource({"-0.8", "-0.9"})
    void gapsDoNotBiasASlowSeasonalMaFactor(double seasonalMa) {
        measureSeasonalMaBias(336, seasonalMa).assertWithin(1);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/gaps/draws-lack-seasons.md", withExceptions = AssertionError.class)
    void gapsDoNotBiasAWeakSeasonalMaFactorOfAVeryLongPeriod() {
        Bias bias = measureSeasonalMaBias(1440, -0.3);

        bias.assertWithin(1);
    }

    /** The series are too short for all lags up to the season. */
    @ParameterizedTest
    @CsvSource({"120", "192", "288"})
    void gapsDoNotBiasASeriesOfFewSeasons(int rowCount) {
        assertUnbiased(
                Order.parse("(0,0,1)(0,1,0)[48]"),
                false,
                200,
                1,
                seed -> Arrays.copyOfRange(generateSeasonalWalk(0.5, seed), 1440, 1440 + rowCount),
                seed -> createRunMask(rowCount, 1, seed));
    }

    @ParameterizedTest
    @CsvSource({"0.75", "-0.75"})
    void gapsDoNotBiasTheMaTermOfASeasonalOrder(double ma) {
        assertSeasonalOrderUnbiased(ma);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/gaps/drawn-value-bias.md", withExceptions = AssertionError.class)
    void gapsDoNotBiasASlowMaRootOfAStationarySeries() {
        int rowCount = 50_000;
        Bias bias = measureBias(
                Order.of(0, 0, 1),
                false,
                1,
                seed -> TestSeries.simulateArma(rowCount, seed, List.of(), List.of(-0.98)),
                seed -> createRunMask(rowCount, 1, seed));

        bias.assertWithin(3);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/gaps/drawn-value-bias.md", withExceptions = AssertionError.class)
    void longRunsThatHideJumpsBetweenFeedersStayWithinThreeStandardErrors() {
        double[] values = generateFeeders(2_000_000, 1);
        FittedModel complete = fitOrder(Order.of(3, 1, 0), false, values, _ -> false, 0);
        for (int seed = 1; seed <= 3; seed++) {
            FittedModel model = fitOrder(Order.of(3, 1, 0), false, values, createRunMask(values.length, 900, seed), 0);

            assertThat(model.coefficients()[0])
                    .isCloseTo(complete.coefficients()[0], within(3 * model.standardErrors()[0]));
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "48, 0", "48, 30", "48, 48"})
    void aGapKeepsALevelShiftInOneStep(int gapLength, int shiftOffset) {
        double[] values = Process.NEGATIVE_AR.generateValues(4096, 1);
        Arrays.setAll(values, row -> row < 2000 + shiftOffset ? values[row] : 1000 + 10 * values[row]);
        IntPredicate isMissing = row -> row >= 2000 && row < 2000 + gapLength || row % 100 == 77;

        double[] filled = createSeries(0, 4096, row -> values[row], isMissing, Seasons.NONE)
                .values();

        assertThat(Arrays.stream(filled, 0, 2000 + gapLength)).allMatch(value -> Math.abs(value) < 6);
        assertThat(Arrays.stream(filled, 2000 + gapLength, 4096)).allMatch(value -> Math.abs(value - 1000) < 60);
    }

    /** A line to a spike has a lag-one correlation, which a model fitted to the lines would reproduce. */
    @ParameterizedTest
    @CsvSource({"ONE_PERCENT", "TEN_PERCENT", "RUNS_OF_48"})
    void spikesGetNoAutocorrelation(Pattern pattern) {
        double errorSum = 0;
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            double[] values = new SplittableRandom(seed)
                    .doubles(200_000)
                    .map(uniform -> uniform < 2e-3 ? 1000 : uniform)
                    .toArray();
            FittedModel model =
                    fitOrder(Order.parse("(1,0,0)"), true, values, pattern.createMask(values.length, seed), 0);
            errorSum += model.coefficients()[0] / model.standardErrors()[0];
        }

        assertThat(errorSum / SEED_COUNT).as("mean error in standard errors").isCloseTo(0, within(2.0));
    }

    /** Gaps hide some spikes, whose variance the draws must take from the others. */
    @ParameterizedTest
    @CsvSource({"2000, 1, false", "2040, 16, false", "2000, 48, false", "2000, 2096, true"})
    void onlyALastingJumpIsALevelShift(int start, int length, boolean isShift) {
        double[] values = Process.WHITE_NOISE.generateValues(4096, 1);
        Arrays.fill(values, start, start + length, 1e4);

        assertThat(LevelShift.find(new GappedRows(values, 0, values.length, new int[] {77}, new long[1]), 1, 1))
                .hasSize(isShift ? 1 : 0);
    }

    @Test
    void aStrongSeasonLeavesNoErrorOfTheStraightLine() {
        double[] values = Process.SEASONAL.generateValues(ROW_COUNT, 1);
        Arrays.setAll(values, row -> values[row] + 500 * (row * 7 % 12));

        FittedModel model = Process.SEASONAL.fitModel(values, row -> row % 10 == 3 && row > 100, 0);

        assertThat(model.getResidualVariance()).isCloseTo(1, within(0.04));
    }

    @Test
    void theWarmUpPausesBetweenItsRounds() throws InterruptedException {
        AtomicInteger pauseCount = new AtomicInteger();

        DrawWarmUp.runRounds(pauseCount::incrementAndGet);

        assertThat(pauseCount).hasValueGreaterThan(1);
    }

    /** A negative root with a difference loses no information, so its standard error must not grow. */
    @ParameterizedTest
    @CsvSource({"1, 0.85", "1, 0.9", "0, -0.9", "1, -0.9"})
    void standardErrorOfASlowMaRootMatchesItsScatter(int differenceCount, double ma) {
        int rowCount = 4000;
        double meanSquare = IntStream.rangeClosed(1, 60)
                .mapToDouble(seed -> {
                    double[] values = TestSeries.simulateArma(rowCount, seed, List.of(), List.of(ma));
                    FittedModel model = fitOrder(
                            Order.of(0, differenceCount, 1),
                            false,
                            differenceCount == 0 ? values : TestSeries.integrateValues(values),
                            createRunMask(rowCount, 1, seed),
                            4096L * seed);
                    return Math.pow((model.coefficients()[0] - ma) / model.standardErrors()[0], 2);
                })
                .average()
                .orElseThrow();

        assertThat(Math.sqrt(meanSquare))
                .as("root mean square error in standard errors")
                .isBetween(0.7, 1.4);
    }

    @Test
    void statisticsCountOnlyTheReadings() {
        double[] values = Process.NEGATIVE_AR.generateValues(ROW_COUNT, 1);

        FittedModel model = Process.NEGATIVE_AR.fitModel(values, row -> row / 100 % 5 == 2, 0);

        double ar = model.coefficients()[0];
        assertThat(model.rowCount()).isEqualTo(8000);
        assertThat(model.standardErrors()[0])
                .isCloseTo(Math.sqrt((1 - ar * ar) * (1.0 / 8000 + 2000 / 1e8)), within(1e-5));
        assertThat(model.getLogLikelihood() / 8000).isCloseTo(-0.5 * (1 + Math.log(2 * Math.PI)), within(0.02));
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 500", "7.5, 0, 500", "3, 0.25, 500", "1e300, 1e295, 500", "10, 10, 9"})
    void straightLinesStayStraight(double level, double slope, int rowCount) {
        double[] values = createSeries(0, rowCount, row -> level + slope * row, row -> row % 7 == 3, Seasons.NONE)
                .values();

        assertThat(values)
                .containsExactly(
                        IntStream.range(0, rowCount)
                                .mapToDouble(row -> level + slope * row)
                                .toArray(),
                        within(1e-12 * level));
    }

    @Test
    void aCorrectionChangesOnlyTheDrawsNearIt() {
        double[] values = Process.ARIMA.generateValues(40_000, 1);
        IntPredicate isMissing = row -> row % 50 == 7;

        double[] before = createSeries(0, 40_000, row -> values[row], isMissing, Seasons.NONE)
                .values();
        double[] after = createSeries(0, 40_000, row -> values[row] + (row == 18_000 ? 5 : 0), isMissing, Seasons.NONE)
                .values();

        assertThat(IntStream.range(0, 40_000).filter(row -> before[row] != after[row]))
                .hasSizeGreaterThan(50)
                .allMatch(row -> row / 4096 == 18_000 / 4096);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "500, 1000"})
    void seasonalShapeIsNoLevelShift(double jump, int expectedCount) {
        assertThat(IntStream.rangeClosed(1, 1000)
                        .filter(seed -> {
                            double[] values = generateSeasonalWalk(-0.75, seed);
                            Arrays.setAll(values, row -> values[row] + (row < 5000 + seed ? 0 : jump));
                            return !LevelShift.find(
                                            new GappedRows(values, 0, ROW_COUNT, new int[] {77}, new long[1]), 1, 48)
                                    .isEmpty();
                        })
                        .count())
                .isEqualTo(expectedCount);
    }

    @Test
    void interruptionCancelsADraw() {
        double[] values = Process.ARIMA.generateValues(ROW_COUNT, 1);
        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(() -> createSeries(0, ROW_COUNT, row -> values[row], row -> row % 50 == 7, Seasons.NONE))
                    .hasMessage("the operation was canceled");
        } finally {
            Thread.interrupted();
        }
    }

    private static void assertSeasonalOrderUnbiased(double ma) {
        assertUnbiased(
                Order.parse("(0,0,1)(0,1,0)[48]"),
                false,
                20,
                1,
                seed -> generateSeasonalWalk(ma, seed),
                seed -> createRunMask(ROW_COUNT, 1, seed));
    }

    private static Bias measureSeasonalMaBias(int period, double seasonalMa) {
        int rowCount = 30_000;
        return measureBias(
                Order.parse("(1,0,0)(0,1,1)[" + period + "]"),
                false,
                4,
                seed -> {
                    double[] noise = TestSeries.simulateArma(rowCount + period, seed, List.of(0.5), List.of());
                    double[] values = new double[rowCount];
                    Arrays.setAll(
                            values,
                            row -> noise[row + period]
                                    + seasonalMa * noise[row]
                                    + (row < period ? 0 : values[row - period]));
                    return values;
                },
                seed -> createRunMask(rowCount, 1, seed));
    }

    private static double[] generateSeasonalWalk(double ma, int seed) {
        double[] values = TestSeries.simulateArma(ROW_COUNT, seed, List.of(), List.of(ma));
        Arrays.setAll(values, row -> values[row] + (row < 48 ? 0 : values[row - 48]));
        return values;
    }

    private static void assertUnbiased(Process process, int rowCount, int seedCount, IntFunction<IntPredicate> masks) {
        assertUnbiased(
                process.getOrder(),
                process.intercept != 0,
                seedCount,
                1,
                seed -> process.generateValues(rowCount, seed),
                masks);
    }

    private static void assertUnbiased(
            Order order,
            boolean includeMean,
            int seedCount,
            double maxError,
            IntFunction<double[]> series,
            IntFunction<IntPredicate> masks) {
        measureBias(order, includeMean, seedCount, series, masks).assertWithin(maxError);
    }

    private static Bias measureBias(
            Order order,
            boolean includeMean,
            int seedCount,
            IntFunction<double[]> series,
            IntFunction<IntPredicate> masks) {
        double[] errorSums = new double[order.getCoefficientCount() + 1];
        double varianceRatioSum = 0;
        for (int seed = 1; seed <= seedCount; seed++) {
            double[] values = series.apply(seed);
            FittedModel complete = fitOrder(order, includeMean, values, _ -> false, 0);
            FittedModel model = fitOrder(order, includeMean, values, masks.apply(seed), (long) seed * values.length);
            for (int i = 0; i < model.coefficients().length && !complete.atBoundary(); i++) {
                errorSums[i] += (model.coefficients()[i] - complete.coefficients()[i]) / complete.standardErrors()[i];
            }
            varianceRatioSum += model.getResidualVariance() / complete.getResidualVariance();
        }
        return new Bias(
                Arrays.stream(errorSums).map(Math::abs).max().orElseThrow() / seedCount, varianceRatioSum / seedCount);
    }

    /** The draws depend on the keys, so independent trials need a different {@code firstKey}. */
    private static FittedModel fitOrder(
            Order order, boolean includeMean, double[] values, IntPredicate isMissing, long firstKey) {
        PreparedSeries series = createSeries(firstKey, values.length, row -> values[row], isMissing, Seasons.of(order));
        return series.plan()
                .adjustRowCount(Estimator.fitSequential(
                        MemorySegment.ofArray(series.values()),
                        new int[] {series.values().length},
                        order,
                        FitOptions.DEFAULT.withIncludeMean(includeMean)));
    }

    /** A tenth of the runs is missing. */
    private static IntPredicate createRunMask(int rowCount, int runLength, int seed) {
        double[] uniform =
                new SplittableRandom(-seed).doubles(rowCount / runLength + 1).toArray();
        return row -> uniform[row / runLength] < 0.1;
    }

    private static double[] generateFeeders(int rowCount, int seed) {
        double[] values = new double[rowCount];
        new SeriesGenerator(
                        new SeriesSpec(rowCount, List.of(), 0, List.of(), 0, 1, seed, false, SeriesSpec.Shape.FEEDERS))
                .generateValues(values, rowCount);
        return values;
    }

    private static PreparedSeries createSeries(
            long firstKey, int rowCount, IntToDoubleFunction values, IntPredicate isMissing, Seasons seasons) {
        int[] rows = IntStream.range(0, rowCount).filter(isMissing.negate()).toArray();
        return PreparedSeries.create(
                new Readings(
                        Arrays.stream(rows).mapToLong(row -> firstKey + row).toArray(),
                        Arrays.stream(rows).mapToDouble(values).toArray(),
                        rows.length),
                new RowOptions(
                        0,
                        Long.MAX_VALUE,
                        OnDuplicate.ERROR,
                        OnGap.DRAW,
                        DrawnLengths.createFill(seasons, rows.length)),
                Long::toString);
    }
}
