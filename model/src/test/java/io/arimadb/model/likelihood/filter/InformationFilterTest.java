package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.kernel.Precision;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

@ParameterizedClass
@CsvSource(delimiter = '|', textBlock = """
        (0,1,0) | ''
        (2,1,1) | 0.5 -0.3 0.4
        (1,1,1) | 0.5 -0.9
        (4,1,2) | 0.5 -0.3 0.2 -0.1 -1.396 0.3984
        (5,1,3) | 0.5 -0.3 0.2 -0.1 0.15 -1.9699 1.9629 -0.9689
        (5,2,2) | 0.5 -0.3 0.2 -0.1 0.15 -1.97 0.9702
        """)
class InformationFilterTest {
    private static final int ROW_COUNT = 40_000;
    private static final int BLOCK_LENGTH = 512;

    /** Has more runs of 48 rows than lanes, at distances from 1 on, runs that do not repeat, single rows, and both ends. */
    private static final int[] MISSING_ROWS = drawMissingRows();

    @Parameter(0)
    String order = "";

    @Parameter(1)
    String coefficients = "";

    @Test
    void transfersMatchTheRowsOfTheirClusters() {
        double[] scores = new Random(1).doubles(MISSING_ROWS.length, -1, 1).toArray();

        List<double[]> expected = new FilterRun(EstimatorVersion.SECOND, scores).listResults();
        FilterRun run = new FilterRun(EstimatorVersion.THIRD, scores);
        List<double[]> actual = run.listResults();

        assertThat(run.plan.groups()).anyMatch(group -> group.nodes().length > 0 && group.laterCounts().length > WIDTH);
        for (int index = 0; index < expected.size(); index++) {
            double scale = Arrays.stream(expected.get(index)).map(Math::abs).reduce(1, Math::max);
            assertThat(actual.get(index))
                    .as("result %s", index)
                    .containsExactly(expected.get(index), within(1e-9 * scale));
        }
    }

    @Test
    void explainedProductsMatchTheCorrectionsOfEachColumn() {
        double[] scores =
                new Random(2).doubles(MISSING_ROWS.length * WIDTH, -1, 1).toArray();
        double[] products = new FilterRun(EstimatorVersion.THIRD, new double[MISSING_ROWS.length])
                .filter.computeExplainedProducts(scores.clone());

        for (int column = 0; column < WIDTH; column++) {
            FilterRun run = new FilterRun(EstimatorVersion.SECOND, copyColumn(scores, column));
            run.filter.solveCorrections(new double[WIDTH]);
            for (int row = 0; row < WIDTH; row++) {
                double[] rowScores = copyColumn(scores, row);
                double expected = -IntStream.range(0, rowScores.length)
                        .mapToDouble(index -> rowScores[index] * run.values[index])
                        .sum();
                assertThat(products[row * WIDTH + column]).isCloseTo(expected, within(1e-9 * products[0]));
            }
        }
    }

    private static double[] copyColumn(double[] scores, int column) {
        return IntStream.range(0, MISSING_ROWS.length)
                .mapToDouble(index -> scores[index * WIDTH + column])
                .toArray();
    }

    private static int[] drawMissingRows() {
        Random random = new Random(3);
        IntStream.Builder rows = IntStream.builder();
        for (int row = 0; row < ROW_COUNT - 100; row += 1 + random.nextInt(1 << random.nextInt(12))) {
            int length = new int[] {1, 1, 1, 2, 48, 3 + random.nextInt(60)}[random.nextInt(6)];
            IntStream.range(row, row + length).forEach(rows);
            row += length;
        }
        return rows.add(ROW_COUNT - 1).build().toArray();
    }

    /** A filter after its elimination. */
    private final class FilterRun {
        final FilterModel model;
        final ResponseTables tables;
        final EventPlan plan;
        final InformationFilter filter;
        final double[] values;
        final double[] matrix = new double[WIDTH * WIDTH];
        final double[] score = new double[WIDTH];

        FilterRun(EstimatorVersion version, double[] scores) {
            FilterCase testCase = FilterCase.simulate(order, coefficients, 0);
            model = new FilterModel(testCase.spec(), testCase.getPreciseCoefficients(), Precision.DOUBLE);
            ResidualBasis basis =
                    ResidualBasis.of(model, ROW_COUNT, EstimatorVersion.LATEST).orElseThrow();
            SolverBuffers buffers = new SolverBuffers();
            for (SolverBuffers.Buffer buffer : SolverBuffers.Buffer.values()) {
                Arrays.fill(buffers.getArray(buffer, 1 << 18), Double.NaN);
            }
            tables = new ResponseTables(basis, BLOCK_LENGTH, buffers);
            plan = EventPlan.create(
                    MISSING_ROWS, 0, ROW_COUNT, basis.size, ResponseTables.getMaxJumpLength(basis, BLOCK_LENGTH));
            values = scores.clone();
            filter = new InformationFilter(tables, plan, version, buffers, values, values.length);
            filter.eliminateCorrections(matrix, score);
        }

        List<double[]> listResults() {
            double[] state = {0.5, -1, 2, 1, 0, 0, 0, 0};
            double[] change = state.clone();
            double[] covariance = new double[WIDTH * WIDTH];
            WeightGradient gradient = new WeightGradient(model.shape.getSize());
            filter.solveCorrections(state);
            filter.propagateCovariance(covariance, -1);
            filter.propagateChange(change);
            tables.addGradient(gradient);
            return List.of(
                    matrix,
                    Arrays.copyOf(score, tables.basis.size),
                    values,
                    state,
                    change,
                    covariance,
                    DoubleDoubles.getHighParts(gradient.toCoefficientGradient(model)),
                    new double[] {filter.getLogDeterminant()},
                    new double[] {filter.getExplainedSse()});
        }
    }
}
