package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.FilterCase.assertSumsMatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.BudgetedCache;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.iteration.InterceptedSeries;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.FilterKernel.Operation;
import io.arimadb.model.likelihood.filter.FilterShape.Tier;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.numbers.core.DD;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkedFilterTest {
    private final List<Double> passMismatches = new ArrayList<>();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (0,1,0)  | ''
            (1,0,0)  | 0.7 5
            (0,0,2)  | 0.4 -0.3 2
            (2,1,1)  | 0 0 0
            (2,1,1)  | 0.5 -0.3 -0.9999 0.1
            (1,2,2)  | 0.5 -1.2 0.4
            (1,3,1)  | 0.3 -0.5
            (5,1,3)  | 0.5 -0.3 0.2 -0.1 0.15 0.6 0.4 0.5
            (9,1,1)  | 0.5 -0.3 0.2 -0.1 0.15 0 0 0.1 -0.1 0.6
            """)
    void anyChunkingMatchesSequentialFilter(String order, String coefficients) {
        for (boolean isStationary : new boolean[] {false, true}) {
            FilterCase testCase = FilterCase.simulate(order, coefficients, 3000)
                    .withMixedGaps()
                    .withStationaryStart(isStationary);
            LikelihoodSums expected = testCase.computeSums(Precision.COMPENSATED);
            for (int chunkCount : new int[] {1, 2, 13, 700, testCase.getRows().getRowCount()}) {
                assertSumsMatch(evaluate(testCase, chunkCount, true), expected, 1e-8);
                assertSumsMatch(evaluate(testCase, chunkCount, false), expected, 1e-8);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0.4, 0.0001, 1", "0.4, 0.1, 1", "0.4, 0.01, 48", "-0.97, 0.1, 1", "0.97, 0.01, 900"})
    void fastDecayTakesOneSeededPass(double ma, double share, int runLength) {
        FilterCase testCase =
                FilterCase.simulate("(2,1,1)", "0.5 -0.3 " + ma, 200_000).withGaps(share, runLength);

        assertSumsMatch(evaluate(testCase, 5, true), testCase.computeSums(Precision.DOUBLE), 1e-11);
        assertThat(passMismatches).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "-0.993, 0.01, 1, 100000",
        "-0.997, 0.005, 48, 100000",
        "-0.9987, 0.01, 1, 100000",
        "-0.9994, 0.005, 48, 1100000"
    })
    void slowRootTakesOneSeededPassFromThirdVersion(double ma, double share, int runLength, int rowCount) {
        FilterCase testCase =
                FilterCase.simulate("(2,1,1)", "0.5 -0.3 " + ma, rowCount).withGaps(share, runLength);
        LikelihoodSums expected = testCase.computeSums(Precision.DOUBLE);

        assertSumsMatch(evaluate(testCase, 2, true), expected, 1e-9);
        assertThat(passMismatches).hasSize(1);

        passMismatches.clear();
        FitOptions secondVersion = FitOptions.DEFAULT.withVersion(EstimatorVersion.SECOND);
        assertSumsMatch(createFilter(testCase, 2, secondVersion).evaluate(testCase.coefficients()), expected, 1e-9);
        assertThat(passMismatches).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"2, 17003", "2, 19700", "11, 9001"})
    void historyLanesMayStartAtAnyRowAndContainLongGaps(int chunkCount, int longGapRow) {
        FilterCase testCase =
                FilterCase.simulate("(2,1,1)", "0.5 -0.3 -0.98", 40_013).withGaps(0.01, 2);
        testCase =
                testCase.withGap(longGapRow, GapRule.of(testCase.spec().order()).maxShortLength() + 1);

        assertSumsMatch(evaluate(testCase, chunkCount, true), testCase.computeSums(Precision.DOUBLE), 1e-10);
        assertThat(passMismatches).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (2,1,1) | 0.5 -0.3 -0.999        | 0.00001
            (2,1,1) | 0.5 -0.3 -0.9999999996 | 0.00001
            (2,1,1) | 0.5 -0.3 -0.9999999996 | 0.1
            (2,1,1) | 0.5 -0.3 0.9999999996  | 0.001
            """)
    void slowDecayTakesOneScan(String order, String coefficients, double share) {
        FilterCase testCase = FilterCase.simulate(order, coefficients, 200_000).withGaps(share, 1);

        assertSumsMatch(evaluate(testCase, 7, true), testCase.computeSums(Precision.COMPENSATED), 1e-7);
        assertThat(passMismatches).hasSize(2);
    }

    /** The MA roots are 0.3 and 1 - 1e-7. */
    @ParameterizedTest
    @ValueSource(ints = {1, 48})
    void rootThatOutlastsTheSeriesTakesOneAccurateScanInDoubles(int runLength) {
        FilterCase testCase = FilterCase.simulate("(1,1,2)", "0.8 -1.2999999 0.29999997", 200_000)
                .withGaps(0.005, runLength);

        LikelihoodSums sums = evaluate(testCase, 2, true);

        assertThat(passMismatches).hasSize(2);
        assertThat(sums.precision()).isEqualTo(Precision.DOUBLE);
        assertThat(sums.boundaryMismatch()).isLessThan(1e-9);
        assertSumsMatch(sums, testCase.computeSums(Precision.COMPENSATED), 1e-7);
    }

    @Test
    void repeatedRootNearUnitCircleMatchesInCompensatedArithmetic() {
        FilterCase testCase = FilterCase.simulate("(1,2,2)", "0.5 -1.99998 0.9999800001", 100_000)
                .withGaps(0.1, 1);

        assertSumsMatch(evaluate(testCase, 16, true), testCase.computeSums(Precision.COMPENSATED), 1e-13);
    }

    @Test
    void largeCovarianceInGapsSwitchesBothFiltersToCompensatedArithmetic() {
        // In doubles, a Newton step from these coefficients is off by 2e-5.
        FilterCase testCase = FilterCase.simulate(
                        "(4,2,4)",
                        "2.9070350221708785 -2.961641947462744 1.1282395782242958 -0.07955834760506972"
                                + " -3.500095577514178 4.650557411992641 -2.764853892092794 0.6143961537821061",
                        10_000)
                .withGap(3000, 250);
        LikelihoodSums expected = testCase.computeSums(Precision.COMPENSATED);

        assertSumsMatch(testCase.createSequentialFilter().evaluate(testCase.coefficients()), expected, 0);
        for (int chunkCount : new int[] {1, 4, 20}) {
            LikelihoodSums sums = evaluate(testCase, chunkCount, true);
            assertThat(sums.precision()).isEqualTo(Precision.COMPENSATED);
            assertSumsMatch(sums, expected, 1e-15);
        }
    }

    @Test
    void compensatedLanesMatchOneLaneWithSegments() {
        FilterCase testCase = FilterCase.simulate("(2,1,3)", "0.5 -0.3 0.6 0.4 0.5 0.1", 30_000)
                .withMixedGaps();

        LikelihoodSums sums =
                createFilter(testCase, 2, true).evaluate(testCase.getPreciseCoefficients(), Precision.COMPENSATED);

        assertSumsMatch(sums, testCase.computeSums(Precision.COMPENSATED), 1e-18);
    }

    @Test
    void overlapWithoutEnoughReadingsFallsBack() {
        FilterCase testCase = FilterCase.simulate("(2,1,1)", "0.5 -0.3 -0.8", 4000)
                .withGap(1490, 255)
                .withGap(1746, 254);

        LikelihoodSums sums = evaluate(testCase, 2, true);

        assertThat(passMismatches).hasSize(2).first().isEqualTo(1.0);
        assertSumsMatch(sums, testCase.computeSums(Precision.DOUBLE), 1e-11);
    }

    @Test
    void candidatesShareTheirPassesAndKeepTheirBits() {
        FilterCase testCase = FilterCase.simulate("(1,1,1)", "0.5 0.4", 20_000).withMixedGaps();
        List<DD[]> candidates = Stream.of(0.4, -0.9999, 0.3, 0.999)
                .map(ma -> DoubleDoubles.fromDoubles(new double[] {0.5, ma}))
                .toList();

        List<LikelihoodSums> sums = createFilter(testCase, 3, true).evaluateAll(candidates, Precision.DOUBLE);

        assertThat(passMismatches).hasSize(3);
        for (int i = 0; i < candidates.size(); i++) {
            assertSumsMatch(
                    sums.get(i), createFilter(testCase, 3, true).evaluate(candidates.get(i), Precision.DOUBLE), 0);
        }
    }

    @Test
    void candidatesKeepTheirBitsInAConcurrentScan() {
        FilterCase testCase =
                FilterCase.simulate("(1,1,1)", "0.5 -0.9999", 40_000).withGaps(0.01, 1);
        List<DD[]> candidates = IntStream.range(0, 5)
                .mapToObj(index -> DoubleDoubles.fromDoubles(new double[] {0.1 * index, -0.9999}))
                .toList();
        ChunkedFilter filter = createFilter(testCase, ChunkScan.MIN_CONCURRENT_CHUNK_COUNT, true);

        List<LikelihoodSums> sums = filter.evaluateAll(candidates, Precision.DOUBLE);

        for (int i = 0; i < candidates.size(); i++) {
            assertSumsMatch(sums.get(i), filter.evaluate(candidates.get(i), Precision.DOUBLE), 0);
        }
    }

    @ParameterizedTest
    @EnumSource(Precision.class)
    void scanWithCachedTransfersHasTheBitsOfAMiss(Precision precision) {
        FilterCase testCase =
                FilterCase.simulate("(1,1,1)", "0.5 -0.9999", 40_000).withGaps(0.15, 3);
        SeriesRows rows = testCase.getRows();
        BudgetedCache cache = new BudgetedCache(new MemoryBudget(1 << 24), "the test", 1 << 20);
        ChunkValues firstChunk = ChunkValues.copyOf(rows.slice(0, 20_000)).withCache(cache, 0);
        LocalSeries series = new LocalSeries(List.of(
                firstChunk, ChunkValues.copyOf(rows.slice(20_000, 40_000)).withCache(cache, 1)));
        FilterModel model = new FilterModel(testCase.spec(), testCase.getPreciseCoefficients(), precision);
        List<Boolean> cacheHits = new ArrayList<>();
        ChunkedSeries observed = new InterceptedSeries(series, (task, inputs) -> {
            TaskResult result = series.runTask(task, inputs);
            LaneTransferCache entry =
                    new LaneTransferCache(firstChunk, model, new TaskInput(task, 0, SeriesRows.EMPTY, new double[0]));
            Optional<List<Transfer>> transfers = entry.removeTransfers();
            transfers.ifPresent(entry::offerTransfers);
            cacheHits.add(transfers.isPresent());
            return result;
        });

        LikelihoodSums sums = new ChunkedFilter(observed, testCase.spec(), FitOptions.DEFAULT, PassListener.NONE)
                .evaluate(testCase.getPreciseCoefficients(), precision);

        assertThat(cacheHits).containsExactly(true, false);
        assertSumsMatch(
                sums, createFilter(testCase, 2, true).evaluate(testCase.getPreciseCoefficients(), precision), 0);
    }

    @Test
    void repeatedEvaluationHasTheSameBitsAfterItsLoopsAreCompiled() {
        FilterCase testCase = FilterCase.simulate("(0,2,1)", "-0.9", 30_000).withMixedGaps();
        LikelihoodSums expected = evaluate(testCase, 3, true);

        for (Operation operation : Operation.values()) {
            for (Tier tier : Tier.values()) {
                for (int laneCount : new int[] {1, ChunkValues.LANE_COUNT}) {
                    FilterShape shape = FilterShape.of(testCase.spec().order());
                    assertThat(GeneratedFilterKernel.compileLoop(new TileLoop.Key(shape, laneCount, operation, tier)))
                            .isTrue();
                }
            }
        }

        assertSumsMatch(evaluate(testCase, 3, true), expected, 0);
    }

    private LikelihoodSums evaluate(FilterCase testCase, int chunkCount, boolean seedsStates) {
        LikelihoodSums sums = createFilter(testCase, chunkCount, seedsStates).evaluate(testCase.coefficients());
        assertThat(sums.boundaryMismatch()).isLessThanOrEqualTo(BoundaryIteration.TOLERANCE);
        return sums;
    }

    private ChunkedFilter createFilter(FilterCase testCase, int chunkCount, boolean seedsStates) {
        return createFilter(testCase, chunkCount, FitOptions.DEFAULT.withSeedStates(seedsStates));
    }

    private ChunkedFilter createFilter(FilterCase testCase, int chunkCount, FitOptions options) {
        return new ChunkedFilter(
                LocalSeries.of(testCase.getRows(), chunkCount),
                testCase.spec(),
                options,
                (_, mismatch) -> passMismatches.add(mismatch));
    }
}
