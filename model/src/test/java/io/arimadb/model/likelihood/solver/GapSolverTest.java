package io.arimadb.model.likelihood.solver;

import static io.arimadb.model.likelihood.filter.FilterCase.assertSumsMatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.Neighborhood;
import io.arimadb.model.likelihood.filter.ChunkedFilter;
import io.arimadb.model.likelihood.filter.FilterCase;
import io.arimadb.model.likelihood.filter.UndeterminedLags;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the solver with the row filter, which shares neither its algebra nor its starts. */
class GapSolverTest {
    private static final double TOLERANCE = 1e-9;
    private static final String AIRLINE = "(0,1,1)(0,1,1)[12]";

    static Stream<Arguments> listModels() {
        return Stream.of(
                Arguments.of("(1,0,1)(0,1,1)[12]", "0.7 0.3 -0.6"),
                Arguments.of("(1,0,1)(1,0,1)[4]", "0.7 0.3 0.5 -0.6 30"),
                Arguments.of(AIRLINE, "-0.4 -0.6 0.01"),
                Arguments.of(AIRLINE, "0 0"),
                Arguments.of(AIRLINE, "-0.4 -0.9995"),
                Arguments.of(AIRLINE, "-0.4 0.9995"),
                Arguments.of("(2,0,0)(2,1,0)[7]", "0.5 0.2 -0.4 0.1"),
                Arguments.of("(0,2,2)(0,1,1)[6]", "-0.5 0.2 -0.6"),
                Arguments.of("(0,0,0)(0,1,0)[5]", ""),
                Arguments.of("(1,0,0)(1,0,1)[3](0,0,2)[16]", "0.6 0.3 0.2 -0.5 0.3 -2"));
    }

    @ParameterizedTest
    @MethodSource("listModels")
    void sequentialSumsMatchTheRowFilter(String order, String coefficients) {
        FilterCase complete = FilterCase.simulate(order, coefficients, 2000);
        for (boolean isStationary : List.of(false, true)) {
            for (FilterCase gapped : List.of(
                    complete,
                    complete.withGap(1500, 1),
                    complete.withGaps(0.1, 1),
                    complete.withGaps(0.1, 30),
                    complete.withGap(2, 60),
                    complete.withMixedGaps())) {
                FilterCase testCase = gapped.withStationaryStart(isStationary);
                assertSumsMatch(solveSequentially(testCase, new StageSolver()), runFilter(testCase), TOLERANCE);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listModels")
    void chunkedSumsMatchTheRowFilter(String order, String coefficients) {
        for (boolean isStationary : List.of(false, true)) {
            FilterCase testCase = FilterCase.simulate(order, coefficients, 3000)
                    .withMixedGaps()
                    .withStationaryStart(isStationary);
            LikelihoodSums expected = runFilter(testCase);
            for (int chunkCount : List.of(1, 2, 7, 401)) {
                for (boolean seedsStates : List.of(false, true)) {
                    assertSumsMatch(
                            solveChunks(testCase, chunkCount, seedsStates, PassListener.NONE), expected, TOLERANCE);
                }
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listModels")
    void rowFilterOnChunksMatchesTheSequentialOne(String order, String coefficients) {
        FilterCase testCase = FilterCase.simulate(order, coefficients, 1500).withMixedGaps();
        ChunkedFilter filter = new ChunkedFilter(
                LocalSeries.of(testCase.getRows(), 7), testCase.spec(), FitOptions.DEFAULT, PassListener.NONE);

        assertSumsMatch(
                filter.evaluate(testCase.getPreciseCoefficients(), Precision.COMPENSATED),
                runFilter(testCase),
                TOLERANCE);
    }

    /** The sequential filter reports no pass. */
    @Test
    void repeatedMaRootOfALongSeriesRunsOnTheChunks() {
        FilterCase testCase = FilterCase.simulate(
                        "(0,1,1)(0,1,1)[4]", "-0.9999 -0.9999", ChunkBoundaries.DEFAULT_CHUNK_ROWS + 1000)
                .withGaps(1e-4, 1);
        List<Double> passSums = new ArrayList<>();

        LikelihoodSums sums = GapSolver.createChunked(
                        LocalSeries.of(testCase.getRows(), 5),
                        testCase.spec(),
                        UndeterminedLags.NONE,
                        FitOptions.DEFAULT,
                        (sumOfSquares, _) -> passSums.add(sumOfSquares))
                .evaluate(testCase.coefficients());

        assertThat(passSums).contains(sums.sse().hi());
        assertSumsMatch(sums, runFilter(testCase), TOLERANCE);
    }

    @Test
    void weeklyOrderMatchesTheRowFilter() {
        FilterCase testCase = FilterCase.simulate("(2,0,1)(1,0,1)[48](0,1,1)[336]", "1.3 -0.35 0.2 0.6 -0.3 -0.9", 2400)
                .withGap(700, 700)
                .withStationaryStart(true);
        for (int row = 340; row < 2390; row += 11) {
            testCase = testCase.withGap(row, 1);
        }
        LikelihoodSums expected = testCase.createSequentialFilter().evaluate(testCase.coefficients());
        assertSumsMatch(solveSequentially(testCase, new StageSolver()), expected, TOLERANCE);
        // Eight chunks are shorter than a season, and take two windows.
        assertSumsMatch(solveChunks(testCase, 8, true, PassListener.NONE), expected, TOLERANCE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.5 -0.6", "0.5 -0.99999"})
    void blocksAtTheRowLimitMatchTheRowFilter(String coefficients) {
        FilterCase testCase = FilterCase.simulate("(1,0,0)(0,1,1)[4]", coefficients, StagePlan.MAX_BLOCK_ROWS + 5)
                .withGaps(1e-4, 1)
                .withStationaryStart(true);
        assertSumsMatch(solveSequentially(testCase, new StageSolver()), runFilter(testCase), TOLERANCE);
    }

    @ParameterizedTest
    @CsvSource({"0.3 -0.2, 1", "0.3 -0.2, 40", "0 0, 1"})
    void bandedBlocksMatchTheRowFilter(String coefficients, int runLength) {
        FilterCase testCase = FilterCase.simulate("(0,1,1)(0,1,1)[24]", coefficients, 10_000)
                .withGaps(0.03, runLength)
                .withStationaryStart(true);
        LikelihoodSums expected = runFilter(testCase);
        assertSumsMatch(solveSequentially(testCase, new StageSolver()), expected, TOLERANCE);
        assertSumsMatch(solveChunks(testCase, 2, false, PassListener.NONE), expected, TOLERANCE);
    }

    @Test
    void segmentsOfEveryShortLengthMatchTheRowFilter() {
        FilterCase complete = FilterCase.simulate("(1,1,1)(1,1,1)[4]", "0.5 0.3 0.4 -0.6 0.2", 700);
        int longLength = GapRule.of(complete.spec().order()).maxShortLength() + 1;
        for (int length = 1; length < 16; length++) {
            FilterCase testCase = complete.withGap(length, longLength)
                    .withGap(2 * length + longLength, longLength)
                    .withGap(length + longLength + 1, length / 3);
            LikelihoodSums expected = runFilter(testCase);
            // A missing lag that the segment's readings do not determine keeps its prior variance, which costs six
            // digits.
            assertSumsMatch(solveSequentially(testCase, new StageSolver()), expected, 1e-8);
            assertSumsMatch(solveChunks(testCase, 90, false, PassListener.NONE), expected, 1e-8);
        }
    }

    /** The chunk counts put boundaries into long gaps, lag rows and short gaps. A scan would take two passes. */
    @ParameterizedTest
    @MethodSource("listModels")
    void wholeSegmentsMatchTheRowFilterInOnePass(String order, String coefficients) {
        FilterCase pooled = simulateSegments(order, coefficients);
        for (FilterCase testCase : List.of(pooled, pooled.withGaps(0.03, 2).withStationaryStart(true))) {
            LikelihoodSums expected = runFilter(testCase);
            for (int chunkCount = 1; chunkCount <= 5; chunkCount++) {
                List<Double> mismatches = new ArrayList<>();
                LikelihoodSums actual =
                        solveChunks(testCase, chunkCount, false, (_, mismatch) -> mismatches.add(mismatch));
                assertSumsMatch(actual, expected, 1e-8);
                assertThat(mismatches).containsExactly(0.0);
            }
        }
    }

    @Test
    void aSegmentAtAChunkBoundaryCountsOnce() {
        FilterCase testCase = simulateSegments(AIRLINE, "-0.4 -0.6");
        SeriesRows rows = testCase.getRows();
        LikelihoodSums expected = runFilter(testCase);
        int gapStart = IntStream.range(rows.getRowCount() / 2, rows.getRowCount())
                .filter(row -> rows.isReading(row - 1) && !rows.isReading(row))
                .findFirst()
                .orElseThrow();
        for (int boundary = gapStart - 1; boundary <= gapStart + 40; boundary++) {
            LocalSeries series = LocalSeries.ofChunks(rows, new int[] {boundary - 1, 1, rows.getRowCount() - boundary});
            assertSumsMatch(
                    new ChunkedSolver(
                                    series,
                                    testCase.spec(),
                                    UndeterminedLags.NONE,
                                    FitOptions.DEFAULT.withSeedStates(false),
                                    PassListener.NONE)
                            .evaluate(testCase.coefficients())
                            .sums(),
                    expected,
                    TOLERANCE);
        }
    }

    @Test
    void aSharedPassGivesEachTaskItsOwnBits() {
        FilterCase testCase = simulateSegments(AIRLINE, "-0.4 -0.6");
        SeriesRows rows = testCase.getRows();
        int firstRow = rows.getRowCount() / 2;
        ChunkValues chunk = ChunkValues.copyOf(rows.slice(firstRow, rows.getRowCount()));
        ChunkedSolver solver = new ChunkedSolver(
                LocalSeries.of(rows, 2), testCase.spec(), UndeterminedLags.NONE, FitOptions.DEFAULT, PassListener.NONE);
        List<TaskInput> inputs = IntStream.of(256, 256, 512)
                .mapToObj(length -> new TaskInput(
                        solver.createTask(new double[] {-0.4, -length / 1000.0}, GapSolverTask.Phase.SEGMENTS, length),
                        firstRow,
                        rows.slice(firstRow - length, firstRow),
                        new double[0]))
                .toList();

        assertThat(ChunkOperations.execute(chunk, inputs))
                .zipSatisfy(
                        inputs,
                        (result, input) -> assertThat(result.sums())
                                .isEqualTo(input.task().execute(chunk, input).sums()));
    }

    /** The responses end within 1,000 rows, so most missing readings are interior. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"(1,0,1)(0,1,1)[12] | 0.7 0.3 -0.5 | 1", "(2,1,1)(1,0,1)[4] | 0.5 -0.2 0.4 0.5 0.6 0.1 | 9"})
    void interiorColumnsMatchTheRowFilter(String order, String coefficients, int gapLength) {
        FilterCase testCase = FilterCase.simulate(order, coefficients, 16_000).withGaps(0.004, gapLength);
        LocalSeries series = LocalSeries.of(testCase.getRows(), 2);

        List<SolverResult> results = Stream.of(EstimatorVersion.SECOND, EstimatorVersion.THIRD)
                .map(version -> new ChunkedSolver(
                                series,
                                testCase.spec(),
                                UndeterminedLags.NONE,
                                FitOptions.DEFAULT.withVersion(version),
                                PassListener.NONE)
                        .evaluate(testCase.coefficients()))
                .toList();

        assertThat(results.getLast().encode()).isNotEqualTo(results.getFirst().encode());
        assertSumsMatch(results.getLast().sums(), runFilter(testCase), TOLERANCE);
    }

    /** The series has a stationary start, a long gap, and more chunks than the sample of log determinants. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"(1,0,1)(0,1,1)[12] | 0.7 0.3 -0.4", "(1,0,1)(1,0,1)[4] | 0.7 0.3 0.5 -0.6 30"})
    void neighborhoodHasTheGradientsOfItsPoints(String order, String coefficients) {
        FilterCase testCase = FilterCase.simulate(order, coefficients, 48_000)
                .withGaps(0.01, 3)
                .withGap(20_000, 400)
                .withStationaryStart(true);
        GapSolver solver = GapSolver.createChunked(
                LocalSeries.of(testCase.getRows(), 64),
                testCase.spec(),
                UndeterminedLags.NONE,
                FitOptions.DEFAULT,
                PassListener.NONE);
        double[] moved = Arrays.stream(testCase.coefficients())
                .map(value -> value + 1e-4)
                .toArray();
        LikelihoodSums center = solver.evaluate(testCase.coefficients());
        LikelihoodSums expected = solver.evaluate(moved).subtract(center);

        Neighborhood neighborhood = solver.evaluateNeighborhood(
                        DoubleDoubles.fromDoubles(testCase.coefficients()),
                        List.<DD[]>of(DoubleDoubles.fromDoubles(moved)))
                .orElseThrow();

        LikelihoodSums actual = neighborhood.neighbors().getFirst().subtract(center);
        assertThat(neighborhood.center()).usingRecursiveComparison().isEqualTo(center);
        assertThat(computeRelativeDistance(actual.sseGradient(), expected.sseGradient()))
                .isLessThan(1e-8);
        assertThat(computeRelativeDistance(actual.logDeterminantGradient(), expected.logDeterminantGradient()))
                .isBetween(1e-7, 0.05);
    }

    @Test
    void levelOfADifferencedSeriesDoesNotChangeTheSums() {
        FilterCase gapped = FilterCase.simulate(AIRLINE, "-0.4 -0.6", 2000).withMixedGaps();
        double[] integers = Arrays.stream(gapped.readings()).map(Math::rint).toArray();
        double[] raised = Arrays.stream(integers).map(value -> value + 1e12).toArray();
        assertSumsMatch(
                solveChunks(new FilterCase(gapped.spec(), gapped.coefficients(), raised), 3, true, PassListener.NONE),
                runFilter(new FilterCase(gapped.spec(), gapped.coefficients(), integers)),
                TOLERANCE);
    }

    @Test
    void memoryForALongSeasonFollowsTheChunksStages() {
        FilterCase testCase =
                FilterCase.simulate("(1,0,0)(0,1,0)[2016]", "0.5", 7000).withGap(5000, 50);
        LocalSeries series = LocalSeries.of(testCase.getRows(), 1);
        GapSolverTask task = new ChunkedSolver(
                        series, testCase.spec(), UndeterminedLags.NONE, FitOptions.DEFAULT, PassListener.NONE)
                .createTask(testCase.coefficients(), GapSolverTask.Phase.WHOLE, 0);
        // One covariance of the state would take 31 MiB.
        assertThat(task.estimateSize(1, 7000).workingBytes()).isLessThan(8 << 20);
        assertThat(SolverResult.decode(series.runTask(task, List.of()).sums())
                        .sums()
                        .residualCount())
                .isEqualTo(7000 - 2017 - 50);
    }

    @Test
    void checkpointsGiveIdenticalBits() {
        FilterCase testCase = FilterCase.simulate(AIRLINE, "-0.4 -0.6", 5000).withMixedGaps();
        assertThat(solveSequentially(testCase, new StageSolver(1)))
                .usingRecursiveComparison()
                .isEqualTo(solveSequentially(testCase, new StageSolver()));
    }

    @ParameterizedTest
    @CsvSource({"-0.4 -0.6, 1", "-0.4 -0.9999, 2"})
    void decayingStatesTakeOnePassAndOthersTwo(String coefficients, int expectedPassCount) {
        List<Double> mismatches = new ArrayList<>();
        FilterCase testCase = FilterCase.simulate(AIRLINE, coefficients, 20_000).withGaps(0.01, 1);
        solveChunks(testCase, 5, true, (_, mismatch) -> mismatches.add(mismatch));
        assertThat(mismatches).hasSize(expectedPassCount).allMatch(mismatch -> mismatch < 1e-8);
    }

    /** Inaccurate sums would make the driver read all rows, and run the row filter on one thread. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (1,0,0)(0,1,1)[12]            | 0.9 -0.3          | 120000 | 1
            (2,1,1)(1,1,1)[12]            | 0.5 -0.2 0.3 0.4 -0.3 0.01 | 12000 | 2
            (1,0,0)(0,1,1)[12]            | 0.5 -0.6          | 24000 | 30
            (1,0,0)(0,1,1)[12](0,1,1)[24] | 0.5 -0.6 -0.6     | 12000 | 1
            """)
    void unobservedPhasesLeaveTheSumsAccurate(String order, String coefficients, int rowCount, int segmentCount) {
        FilterCase testCase =
                FilterCase.simulate(order, coefficients, rowCount + 1).withStationaryStart(true);
        double[] readings = testCase.readings();
        Arrays.setAll(readings, row -> row % 12 > 6 || row % 1001 == 500 ? Double.NaN : readings[row]);
        for (int segment = 1; segment < segmentCount; segment++) {
            testCase = testCase.withGap(segment * rowCount / segmentCount, 301);
        }
        LikelihoodSums expected = runFilter(testCase);
        for (int chunkCount : List.of(1, 7)) {
            LocalSeries series = LocalSeries.of(testCase.getRows(), chunkCount);
            UndeterminedLags lags = UndeterminedLags.find(series, testCase.spec(), FitOptions.DEFAULT.version());
            for (boolean seedsStates : List.of(false, true)) {
                List<Double> mismatches = new ArrayList<>();

                SolverResult result = new ChunkedSolver(
                                series,
                                testCase.spec(),
                                lags,
                                FitOptions.DEFAULT.withSeedStates(seedsStates),
                                (_, mismatch) -> mismatches.add(mismatch))
                        .evaluate(testCase.coefficients());

                assertThat(result.isAccurate()).isTrue();
                assertSumsMatch(result.sums(), expected, TOLERANCE);
                assertThat(mismatches).hasSizeLessThanOrEqualTo(seedsStates ? 1 : 2);
            }
        }
    }

    @Test
    void seedsAreRejectedWhereGapsPreventTheDecay() {
        FilterCase testCase = FilterCase.simulate("(1,0,0)(0,1,1)[12]", "0.5 -0.3", 8000);
        // Without readings at this phase, its level is known only from the first rows.
        for (int row = 100; row < 7900; row += 12) {
            testCase = testCase.withGap(row, 1);
        }
        List<Double> mismatches = new ArrayList<>();
        LikelihoodSums sums = solveChunks(testCase, 8, true, (_, mismatch) -> mismatches.add(mismatch));
        assertThat(mismatches.getFirst()).isGreaterThan(1e-3);
        assertSumsMatch(sums, runFilter(testCase), TOLERANCE);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"(0,1,1)(0,1,1)[4] | -0.9999 -0.9999 | 1", "(0,3,1)(0,2,0)[8] | 0.9 | 64"})
    void illConditionedSumsComeFromTheRowFilter(String order, String coefficients, int gapLength) {
        FilterCase testCase = FilterCase.simulate(order, coefficients, 1500).withGap(700, gapLength);
        LocalSeries series = LocalSeries.of(testCase.getRows(), 3);
        for (GapSolver solver : List.of(
                GapSolver.createSequential(series, testCase.spec(), UndeterminedLags.NONE, EstimatorVersion.LATEST),
                GapSolver.createChunked(
                        series, testCase.spec(), UndeterminedLags.NONE, FitOptions.DEFAULT, PassListener.NONE))) {
            assertThat(solver.evaluate(testCase.coefficients()))
                    .usingRecursiveComparison()
                    .isEqualTo(testCase.createSequentialFilter().evaluate(testCase.coefficients()));
        }
    }

    @Test
    void fillFarFromTheReadingsKeepsTheGradientAccurate() {
        FilterCase gapped =
                FilterCase.simulate("(1,0,1)(0,1,1)[12]", "0.7 0.3 -0.6", 2000).withGaps(0.1, 5);
        double[] readings = gapped.readings().clone();
        // Where the previous season is missing too, the fill does not have this shape.
        Arrays.setAll(readings, row -> readings[row] + 1e7 * (row % 12 % 5));
        FilterCase testCase = new FilterCase(gapped.spec(), gapped.coefficients(), readings);
        GapSolver solver = GapSolver.createSequential(
                LocalSeries.of(testCase.getRows(), 1), testCase.spec(), UndeterminedLags.NONE, EstimatorVersion.LATEST);
        assertSumsMatch(solver.evaluate(testCase.coefficients()), runFilter(testCase), 1e-6);
    }

    @Test
    void stationaryStartOfANonStationaryModelHasNoFiniteSse() {
        FilterCase stationary =
                FilterCase.simulate("(0,0,1)(1,0,0)[4]", "0.3 0.5", 200).withStationaryStart(true);
        GapSolver solver = GapSolver.createSequential(
                LocalSeries.of(stationary.getRows(), 1),
                stationary.spec(),
                UndeterminedLags.NONE,
                EstimatorVersion.LATEST);
        assertThat(Double.isFinite(
                        solver.evaluate(new double[] {0.3, 1.01}).sse().hi()))
                .isFalse();
    }

    /** Returns 40 segments of 3 to 120 readings. */
    private static FilterCase simulateSegments(String order, String coefficients) {
        int gapLength = GapRule.of(Order.parse(order)).maxShortLength() + 1;
        int[] lengths = IntStream.range(0, 40)
                .map(index -> 3 + (index + 5) * 17 % 40 * 3)
                .toArray();
        FilterCase testCase =
                FilterCase.simulate(order, coefficients, IntStream.of(lengths).sum() + 39 * gapLength);
        for (int index = 0, row = 0; index < 39; row += lengths[index++] + gapLength) {
            testCase = testCase.withGap(row + lengths[index], gapLength);
        }
        return testCase;
    }

    /** In doubles, the prior variance of a missing lag costs the filter more digits than the tolerance allows. */
    private static LikelihoodSums runFilter(FilterCase testCase) {
        return testCase.createSequentialFilter().evaluate(testCase.getPreciseCoefficients(), Precision.COMPENSATED);
    }

    /** Bypasses the fallback, which would compare the row filter with itself. */
    private static LikelihoodSums solveSequentially(FilterCase testCase, StageSolver solver) {
        LocalSeries series = LocalSeries.of(testCase.getRows(), 1);
        return RangeEvaluation.evaluateSeries(
                        series,
                        testCase.spec(),
                        UndeterminedLags.NONE,
                        testCase.coefficients(),
                        solver,
                        EstimatorVersion.LATEST)
                .sums();
    }

    private static double computeRelativeDistance(DD[] actual, DD[] expected) {
        double[] expectedParts = DoubleDoubles.getHighParts(expected);
        return MathArrays.distance(DoubleDoubles.getHighParts(actual), expectedParts)
                / MathArrays.safeNorm(expectedParts);
    }

    private static LikelihoodSums solveChunks(
            FilterCase testCase, int chunkCount, boolean seedsStates, PassListener listener) {
        return new ChunkedSolver(
                        LocalSeries.of(testCase.getRows(), chunkCount),
                        testCase.spec(),
                        UndeterminedLags.NONE,
                        FitOptions.DEFAULT.withSeedStates(seedsStates),
                        listener)
                .evaluate(testCase.coefficients())
                .sums();
    }
}
