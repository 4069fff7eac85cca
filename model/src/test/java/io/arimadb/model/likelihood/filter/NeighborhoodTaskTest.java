package io.arimadb.model.likelihood.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Lists;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.Neighborhood;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NeighborhoodTaskTest {
    private static final int CHUNK_ROW_COUNT = 4099;
    private static final int ROW_COUNT = 4 * CHUNK_ROW_COUNT;
    private static final double STEP_LENGTH = 1e-6;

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

    @ParameterizedTest
    @ValueSource(ints = {100, 6000, 2 * CHUNK_ROW_COUNT - 100, 2 * CHUNK_ROW_COUNT - 10})
    void longGapBeginsASegment(int firstRow) {
        FilterCase testCase = FilterCase.simulate("(2,1,1)", "0.5 -0.3 -0.6 0.1", ROW_COUNT)
                .withGaps(0.005, 1)
                .withGap(firstRow, 300);

        assertChangesMatch(testCase, CHUNK_ROW_COUNT, 1e-6);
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
    void secondVersionHasNoSuchPass() {
        FilterCase testCase =
                FilterCase.simulate("(1,1,1)", "0.5 0.4", ROW_COUNT).withGaps(0.01, 1);
        ChunkedFilter filter = createFilter(testCase, CHUNK_ROW_COUNT, EstimatorVersion.SECOND);

        assertThat(filter.evaluateNeighborhood(testCase.getPreciseCoefficients(), listNeighbors(testCase)))
                .isEmpty();
    }

    private static Neighborhood assertChangesMatch(FilterCase testCase, int chunkRowCount, double tolerance) {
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

    private static ChunkedFilter createFilter(FilterCase testCase, int chunkRowCount, EstimatorVersion version) {
        SeriesRows rows = testCase.getRows();
        List<ChunkValues> chunks = IntStream.iterate(0, row -> row < rows.getRowCount(), row -> row + chunkRowCount)
                .mapToObj(row -> ChunkValues.copyOf(rows.slice(row, Math.min(rows.getRowCount(), row + chunkRowCount))))
                .toList();
        return new ChunkedFilter(
                new LocalSeries(chunks), testCase.spec(), FitOptions.DEFAULT.withVersion(version), PassListener.NONE);
    }
}
