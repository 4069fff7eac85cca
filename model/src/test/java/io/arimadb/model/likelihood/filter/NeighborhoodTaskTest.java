package io.arimadb.model.likelihood.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.NarrowVectors;
import io.arimadb.model.iteration.InterceptedSeries;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.Neighborhood;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.numbers.core.DD;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NeighborhoodTaskTest {
    private static final int CHUNK_ROW_COUNT = 4099;
    private static final int ROW_COUNT = 4 * CHUNK_ROW_COUNT;
    private static final double STEP_LENGTH = 1e-6;

    private final List<NeighborhoodTask> tasks = new ArrayList<>();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (1,0,0) | 0.7 5
            (0,0,2) | 0.4 -0.3 2
            (0,1,1) | -0.5
            (2,1,3) | 0 0 0 0 0
            (2,1,1) | 0.5 -0.3 -0.8 0.1
            (5,1,0) | 0.5 -0.3 0.2 -0.1 0.15
            (1,2,2) | 0.5 -1.2 0.4
            (4,0,3) | 0.5 -0.3 0.2 -0.1 0.6 0.4 0.2 -3
            (5,1,2) | 0.5 -0.3 0.2 -0.1 0.15 0.6 0.4
            (5,2,3) | 0.5 -0.3 0.2 -0.1 0.15 0.6 0.4 0.2
            """)
    void gradientChangesMatchFiniteDifferences(String order, String coefficients) {
        FilterCase testCase = FilterCase.simulate(order, coefficients, ROW_COUNT)
                .withGaps(0.005, 1)
                .withGaps(0.003, 3)
                .withGaps(0.01, 48)
                .withGap(CHUNK_ROW_COUNT - 2, 3)
                .withGap(2 * CHUNK_ROW_COUNT - 4, 2)
                .withGap(2 * CHUNK_ROW_COUNT + CHUNK_ROW_COUNT / 8 - 1, 2)
                .withGap(ROW_COUNT - 3, 2);

        assertChangesMatch(testCase, CHUNK_ROW_COUNT, 1e-6);
    }

    @Test
    void slowRootPassesBetweenLanesAndChunks() {
        FilterCase testCase =
                FilterCase.simulate("(1,1,1)", "0.9 -0.985", 3 * 17_003).withGaps(0.005, 5);

        assertChangesMatch(testCase, 17_003, 1e-5);
    }

    /** The reading follows a gap, in the middle of a chunk, at its start, or at its end. */
    @ParameterizedTest
    @ValueSource(ints = {6000, 2 * CHUNK_ROW_COUNT, 3 * CHUNK_ROW_COUNT - 1, ROW_COUNT - 1})
    void strayReadingCountsInFull(int row) {
        FilterCase testCase = FilterCase.simulate("(2,1,1)", "0.5 -0.3 -0.6", ROW_COUNT)
                .withGaps(0.005, 1)
                .withGap(row - 20, 20);
        testCase.readings()[row] += 1e4;

        assertChangesMatch(testCase, CHUNK_ROW_COUNT, 1e-6);
    }

    /** The long gaps lie in the first patch, inside a chunk, between two lanes, and before, across and after the end of a chunk. */
    @ParameterizedTest
    @ValueSource(ints = {3, 100, 60_000, 44_990, 79_000, 79_900, 79_990, 80_010, 119_650})
    void patchesCorrectTheStartsAndEndsOfSegments(int firstRow) {
        FilterCase testCase = FilterCase.simulate("(2,2,1)", "0.5 -0.3 -0.6 0.1", 120_000)
                .withGaps(0.005, 1)
                .withGap(20_000, 300)
                .withGap(20_500, 300)
                .withGap(firstRow, 300);
        double[] readings = testCase.readings();
        Arrays.setAll(readings, row -> readings[row] + (row < firstRow ? 1e6 : 1e7));
        MissingRows missing = MissingRows.findForSparseSolver(
                        ChunkValues.copyOf(testCase.getRows().slice(0, 40_000)),
                        SeriesRows.EMPTY,
                        EstimatorVersion.LATEST)
                .orElseThrow();

        assertChangesMatch(testCase, 40_000, 1e-6);
        assertChangesMatch(testCase.withStationaryStart(true), 40_000, 1e-6);

        assertThat(SegmentPatches.planPatches(tasks.getLast().filter(), missing, 0, 40_000))
                .hasValueSatisfying(patches -> assertThat(patches).hasSizeGreaterThan(1));
    }

    @Test
    void chunkWithManySegmentsEvaluatesEachNeighbor() {
        FilterCase testCase =
                FilterCase.simulate("(2,1,1)", "0.5 -0.3 -0.6", ROW_COUNT).withGaps(0.1, 300);

        assertChangesMatch(testCase, CHUNK_ROW_COUNT, 1e-6);
    }

    /** The sparse solver takes the 75,000 missing rows of a chunk, but their Hessian exceeds {@link ChunkHessian#MAX_DOUBLE_COUNT}. */
    @Test
    void chunkWhoseHessianExceedsTheMemoryLimitEvaluatesEachNeighbor() {
        FilterCase testCase = FilterCase.simulate("(1,1,0)", "0.5", 1_000_000).withGaps(0.15, 48);

        assertChangesMatch(testCase, 500_000, 1e-12);
    }

    /** A worker with a heap of 110 MB grants at most 36 MiB, which also covers the histories, the results and the cached statistics. */
    @Test
    void fullChunkWithTheLongestHistoryFitsASmallHeap() {
        FilterCase testCase = FilterCase.simulate("(5,2,3)", "0.5 -0.3 0.2 -0.1 0.15 0.6 0.4 0.2", 1);
        FilterTask filter = new FilterTask(
                testCase.spec(),
                List.of(ImmutableDoubleArray.copyOf(
                        Precision.COMPENSATED.encodeNumbers(testCase.getPreciseCoefficients()))),
                Precision.DOUBLE,
                FilterTask.Mode.SEEDED_SUMS,
                1 << 16,
                1 << 21,
                EstimatorVersion.THIRD);

        assertThat(new NeighborhoodTask(filter, 2, 1000)
                        .estimateSize(1, 1 << 20)
                        .workingBytes())
                .isLessThan((long) (27.5 * (1 << 20)));
    }

    @Test
    void sampleOfTheChunksStandsForTheLogDeterminant() {
        FilterCase testCase =
                FilterCase.simulate("(1,1,1)", "0.5 0.4", 64 * CHUNK_ROW_COUNT).withGaps(0.01, 1);

        Neighborhood neighborhood = assertChangesMatch(testCase, CHUNK_ROW_COUNT, 1e-3);

        assertThat(neighborhood.perturbedNeighbors().getFirst().logDeterminantGradient())
                .isNotEqualTo(neighborhood.neighbors().getFirst().logDeterminantGradient());
    }

    @Test
    void sampleHasEachChunkWithManyOfTheGaps() {
        FilterCase testCase = FilterCase.simulate("(1,1,1)", "0.5 0.4", 64 * CHUNK_ROW_COUNT);
        for (int row = 1000; row < 3000; row += 20) {
            testCase = testCase.withGap(37 * CHUNK_ROW_COUNT + row, 1);
        }

        assertChangesMatch(testCase, CHUNK_ROW_COUNT, 1e-6);
    }

    @Test
    void bitsDependNeitherOnTheOtherTasksNorOnTheVectorWidth() throws IOException {
        String expected = formatSums(false);

        assertThat(formatSums(true)).isEqualTo(expected);
        assertThat(NarrowVectors.runMain(NeighborhoodTaskTest.class, 16)).contains(expected);
    }

    public static void main(String[] arguments) {
        System.out.println(formatSums(true));
    }

    @Test
    void secondVersionHasNoSuchPass() {
        FilterCase testCase =
                FilterCase.simulate("(1,1,1)", "0.5 0.4", ROW_COUNT).withGaps(0.01, 1);
        ChunkedFilter filter = createFilter(testCase, CHUNK_ROW_COUNT, EstimatorVersion.SECOND);

        assertThat(filter.evaluateNeighborhood(testCase.getPreciseCoefficients(), listNeighbors(testCase)))
                .isEmpty();
    }

    /** Returns the sums of tasks with different differences and histories on one chunk. */
    private static String formatSums(boolean sharesPass) {
        List<FilterCase> cases = List.of(
                FilterCase.simulate("(2,1,1)", "0.5 -0.3 -0.6 0.1", 22_003),
                FilterCase.simulate("(1,2,2)", "0.5 -1.2 0.4", 1),
                FilterCase.simulate("(3,1,0)", "0.5 -0.3 0.2", 1),
                FilterCase.simulate("(1,1,3)", "0.5 0.6 0.4 0.2", 1));
        SeriesRows rows = cases.getFirst().withGaps(0.01, 1).withGaps(0.01, 48).getRows();
        ChunkValues chunk = ChunkValues.copyOf(rows.slice(5000, rows.getRowCount()));
        List<TaskInput> inputs = new ArrayList<>();
        for (FilterCase testCase : cases) {
            FilterTask filter = new FilterTask(
                    testCase.spec(),
                    Stream.concat(Stream.<DD[]>of(testCase.getPreciseCoefficients()), listNeighbors(testCase).stream())
                            .map(point -> ImmutableDoubleArray.copyOf(Precision.COMPENSATED.encodeNumbers(point)))
                            .toList(),
                    Precision.DOUBLE,
                    FilterTask.Mode.SEEDED_SUMS,
                    inputs.size() == 2 ? 4096 : 512,
                    rows.getRowCount(),
                    EstimatorVersion.THIRD);
            SeriesRows history = rows.slice(5000 - filter.historyLength(), 5000);
            inputs.add(new TaskInput(new NeighborhoodTask(filter, 2, 1000), 5000, history, new double[0]));
        }
        return Lists.partition(inputs, sharesPass ? inputs.size() : 1).stream()
                .flatMap(batch -> ChunkOperations.execute(chunk, batch).stream())
                .map(result -> Arrays.toString(result.sums()))
                .toList()
                .toString();
    }

    private Neighborhood assertChangesMatch(FilterCase testCase, int chunkRowCount, double tolerance) {
        ChunkedFilter filter = createFilter(testCase, chunkRowCount, EstimatorVersion.THIRD);
        List<DD[]> neighbors = listNeighbors(testCase);

        Neighborhood neighborhood = filter.evaluateNeighborhood(testCase.getPreciseCoefficients(), neighbors)
                .orElseThrow();

        LikelihoodSums center = filter.evaluate(testCase.coefficients());
        assertThat(neighborhood.center()).usingRecursiveComparison().isEqualTo(center);
        List<LikelihoodSums> expected = filter.evaluateAll(neighbors, Precision.DOUBLE);
        double[][] hessian = computeHessian(neighborhood.neighbors());
        double[][] expectedHessian = computeHessian(expected);
        for (int i = 0; i < hessian.length; i++) {
            for (int j = 0; j < hessian.length; j++) {
                double scale = Math.sqrt(Math.abs(expectedHessian[i][i] * expectedHessian[j][j]));
                assertThat(hessian[i][j])
                        .as("row %s, column %s", i, j)
                        .isCloseTo(expectedHessian[i][j], within(tolerance * scale));
            }
        }
        return neighborhood;
    }

    /** Returns the central differences of the gradient at the {@link #listNeighbors}. */
    private static double[][] computeHessian(List<LikelihoodSums> neighbors) {
        return Lists.partition(neighbors, 2).stream()
                .map(pair -> DoubleDoubles.getHighParts(DoubleDoubles.subtractVectors(
                        pair.getLast().computeGeneralizedGradient(),
                        pair.getFirst().computeGeneralizedGradient())))
                .toArray(double[][]::new);
    }

    /** Returns a step backward and one forward for each coefficient. */
    private static List<DD[]> listNeighbors(FilterCase testCase) {
        return IntStream.range(0, 2 * testCase.coefficients().length)
                .mapToObj(index -> {
                    double[] coefficients = testCase.coefficients().clone();
                    coefficients[index / 2] += index % 2 == 0 ? -STEP_LENGTH : STEP_LENGTH;
                    return DoubleDoubles.fromDoubles(coefficients);
                })
                .toList();
    }

    private ChunkedFilter createFilter(FilterCase testCase, int chunkRowCount, EstimatorVersion version) {
        SeriesRows rows = testCase.getRows();
        List<ChunkValues> chunks = IntStream.iterate(0, row -> row < rows.getRowCount(), row -> row + chunkRowCount)
                .mapToObj(row -> ChunkValues.copyOf(rows.slice(row, Math.min(rows.getRowCount(), row + chunkRowCount))))
                .toList();
        LocalSeries series = new LocalSeries(chunks);
        ChunkedSeries observed = new InterceptedSeries(series, (task, inputs) -> {
            if (task instanceof NeighborhoodTask neighborhoodTask) {
                tasks.add(neighborhoodTask);
            }
            return series.runTask(task, inputs);
        });
        return new ChunkedFilter(observed, testCase.spec(), FitOptions.DEFAULT.withVersion(version), PassListener.NONE);
    }
}
