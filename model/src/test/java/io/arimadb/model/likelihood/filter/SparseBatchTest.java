package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.FilterCase.assertSumsMatch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.iteration.InterceptedSeries;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.FilterTask.Mode;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SparseBatchTest {
    private static final int CHUNK_ROW_COUNT = 6003;
    private static final int ROW_COUNT = 3 * CHUNK_ROW_COUNT;

    /** For each chunk of each pass, whether the sparse solver took it. */
    private final List<Boolean> sparseChunks = new ArrayList<>();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (0,0,0) | 3
            (0,1,0) | ''
            (1,0,0) | 0.7 5
            (0,0,2) | 0.4 -0.3 2
            (2,1,1) | 0 0 0
            (2,1,3) | 0 0 0 0 0
            (2,1,1) | 0.5 -0.3 -0.8 0.1
            (3,1,0) | 0.5 -0.3 0.2
            (1,2,2) | 0.5 -1.2 0.4
            (5,1,3) | 0.5 -0.3 0.2 -0.1 0.15 0.6 0.4 0.2
            (5,2,1) | 0.5 -0.3 0.2 -0.1 0.15 -0.5
            (1,1,1) | 0.5 -0.9999 0.1
            (2,2,2) | 0.5 -0.3 -1.4995 0.49975
            """)
    void seedsAndScanMatchTheSequentialFilter(String order, String coefficients) {
        FilterCase testCase = FilterCase.simulate(order, coefficients, ROW_COUNT)
                .withGaps(0.005, 1)
                .withGaps(0.003, 3)
                .withGap(1, 1)
                .withGap(5, 2)
                .withGap(CHUNK_ROW_COUNT - 2, 3)
                .withGap(ROW_COUNT - 3, 2);

        assertSparseSumsMatch(testCase);
        assertSparseSumsMatch(testCase.withStationaryStart(true));
    }

    /** Long gaps of 300 readings have 17 rows. They lie before, across and after the ends of a chunk, of an overlap and of a lane. */
    @ParameterizedTest
    @ValueSource(ints = {3, 740, 3000, 5480, 5495, 5600, 5982, 5984, 5985, 5986, 5995, 6002, 6003, 6010, 17_700})
    void longGapAnywhereBeginsASegment(int firstRow) {
        for (String ma : List.of("-0.8", "-0.999")) {
            assertSparseSumsMatch(FilterCase.simulate("(2,2,1)", "0.5 -0.3 " + ma + " 0.1", ROW_COUNT)
                    .withGaps(0.005, 2)
                    .withGap(firstRow, 300));
        }
    }

    /** Distant runs of one length share their matrices, and near ones must not. */
    @Test
    void runsOfEqualLengthMatchAtAnyDistance() {
        FilterCase testCase = FilterCase.simulate("(2,1,2)", "0.5 -0.3 -0.4 -0.2", ROW_COUNT);
        for (int row : new int[] {500, 2000, 2060, 3500, 5000, 5049, 5900, 8000, 8300, 9000, 15_000}) {
            testCase = testCase.withGap(row, 48);
        }

        assertSparseSumsMatch(testCase);
    }

    /** Each chunk has more missing rows than {@link EstimatorVersion#SECOND} takes. */
    @Test
    void takesShortChunksWithAThirdOfTheirDaysMissing() {
        FilterCase testCase = FilterCase.simulate("(2,1,2)", "0.5 -0.3 -1.396 0.3984", ROW_COUNT);
        for (int row = 100; row < ROW_COUNT - 100; row += 3 * 48) {
            testCase = testCase.withGap(row, 48);
        }

        assertSparseSumsMatch(testCase);
    }

    @Test
    void levelCostsNoDigits() {
        FilterCase testCase =
                FilterCase.simulate("(2,1,1)", "0.5 -0.3 -0.8", ROW_COUNT).withGaps(0.01, 1);
        Arrays.setAll(testCase.readings(), row -> testCase.readings()[row] + 1e12);

        assertSparseSumsMatch(testCase);
    }

    /** The MA roots are 0.98 and 0.99999, at which the row filter needs compensated arithmetic. */
    @Test
    void slowRootsOfAnOverDifferencedOrderStayInDoubles() {
        FilterCase testCase = FilterCase.simulate("(2,2,2)", "1.5 -0.6 -1.97999 0.9799902", 200_000)
                .withGaps(0.005, 48);
        LikelihoodSums expected = testCase.createSequentialFilter().evaluate(testCase.coefficients());

        LikelihoodSums sums = evaluate(testCase, 50_000, true);

        assertThat(expected.precision()).isEqualTo(Precision.COMPENSATED);
        assertThat(sums.precision()).isEqualTo(Precision.DOUBLE);
        assertThat(sparseChunks).hasSize(8).containsOnly(true);
        assertSumsMatch(sums, expected, 1e-6);
    }

    /** The chunk before the dense one ends in a long gap, where the two methods have different states. */
    @Test
    void rowFilterTakesOnlyTheChunksThatAreDenseOrIllConditioned() {
        FilterCase complete = FilterCase.simulate("(1,2,1)", "0.9 -0.5", ROW_COUNT);
        FilterCase dense = complete.withGap(CHUNK_ROW_COUNT - 5, 300);
        for (int row = CHUNK_ROW_COUNT + 400; row < 2 * CHUNK_ROW_COUNT - 400; row += 3) {
            dense.readings()[row] = Double.NaN;
        }

        for (FilterCase testCase : List.of(dense, complete.withGap(CHUNK_ROW_COUNT + 3000, 250))) {
            for (boolean seedsStates : new boolean[] {true, false}) {
                sparseChunks.clear();
                assertSumsMatch(
                        evaluate(testCase, CHUNK_ROW_COUNT, seedsStates),
                        testCase.computeSums(Precision.COMPENSATED),
                        1e-7);
                assertThat(sparseChunks).endsWith(true, false, true);
            }
        }
    }

    @Test
    void bitsDoNotDependOnTheOtherTasksOfABatch() {
        SeriesRows rows = FilterCase.simulate("(1,1,1)", "0.5 -0.3", ROW_COUNT)
                .withGaps(0.01, 2)
                .withGap(4000, 300)
                .getRows();
        SeriesRows otherHistory = rows.slice(0, CHUNK_ROW_COUNT);
        otherHistory.values()[CHUNK_ROW_COUNT - 1]++;
        List<TaskInput> inputs = List.of(
                createInput(rows, "(1,1,1)", Mode.SEEDED_SUMS, 512, 0.5, -0.3),
                createInput(rows, "(2,1,1)", Mode.SEEDED_SUMS, 4096, 0.5, 0.1, -0.97),
                createInput(otherHistory, "(1,1,1)", Mode.SEEDED_SUMS, 512, 0.5, -0.3),
                createInput(rows, "(4,1,0)", Mode.SEEDED_SUMS, 512, 0.5, 0.1, 0.1, 0.1, 3),
                createInput(rows, "(1,1,1)", Mode.TRANSFER, 3, 0.5, -0.9999),
                createInput(rows, "(0,2,1)", Mode.SEEDED_SUMS, 512, -0.5));
        ChunkValues chunk = ChunkValues.copyOf(rows.slice(CHUNK_ROW_COUNT, 2 * CHUNK_ROW_COUNT));

        assertThat(ChunkOperations.execute(chunk, inputs))
                .usingRecursiveComparison()
                .isEqualTo(inputs.stream()
                        .map(input -> input.task().execute(chunk, input))
                        .toList());
    }

    /** The first chunk of a cache leaves its bases, and the rows of other patterns, to the second. */
    @Test
    void bitsDoNotDependOnCachedBases() {
        SeriesRows rows = FilterCase.simulate("(1,1,1)", "0.5 -0.3", ROW_COUNT)
                .withGaps(0.02, 48)
                .withGaps(0.01, 1)
                .getRows();
        List<TaskInput> inputs = List.of(
                createInput(rows, "(1,1,1)", Mode.SEEDED_SUMS, 512, 0.5, -0.3),
                createInput(rows, "(1,1,1)", Mode.SEEDED_SUMS, 512, 0.5, -0.4),
                createInput(rows, "(2,1,0)", Mode.SEEDED_SUMS, 512, 0.5, -0.3),
                createInput(rows, "(4,1,1)", Mode.SEEDED_SUMS, 4096, 0.5, 0.1, 0.1, 0.1, -0.97));
        BudgetedCache cache = new BudgetedCache(new MemoryBudget(1 << 28), "the test", 1 << 25);
        ChunkValues other = ChunkValues.copyOf(rows.slice(0, 5000)).withCache(cache, 0);
        ChunkValues chunk = ChunkValues.copyOf(rows.slice(CHUNK_ROW_COUNT, 2 * CHUNK_ROW_COUNT));
        ChunkValues cached = chunk.withCache(cache, 1);

        ChunkOperations.execute(other, inputs);

        assertThat(BasisCache.of(cached)).isSameAs(BasisCache.of(other));
        assertThat(List.of(ChunkOperations.execute(cached, inputs), ChunkOperations.execute(cached, inputs)))
                .usingRecursiveComparison()
                .isEqualTo(Collections.nCopies(2, ChunkOperations.execute(chunk, inputs)));
    }

    private static TaskInput createInput(
            SeriesRows rows, String order, Mode mode, int historyLength, double... coefficients) {
        FilterTask task = new FilterTask(
                new LikelihoodSpec(Order.parse(order), false),
                List.of(ImmutableDoubleArray.copyOf(
                        Precision.COMPENSATED.encodeNumbers(DoubleDoubles.fromDoubles(coefficients)))),
                Precision.DOUBLE,
                mode,
                historyLength,
                ROW_COUNT,
                EstimatorVersion.LATEST);
        return new TaskInput(
                task, CHUNK_ROW_COUNT, rows.slice(CHUNK_ROW_COUNT - historyLength, CHUNK_ROW_COUNT), new double[0]);
    }

    private void assertSparseSumsMatch(FilterCase testCase) {
        LikelihoodSums expected = testCase.computeSums(Precision.COMPENSATED);
        for (boolean seedsStates : new boolean[] {true, false}) {
            sparseChunks.clear();
            assertSumsMatch(evaluate(testCase, CHUNK_ROW_COUNT, seedsStates), expected, 1e-9);
            assertThat(sparseChunks).hasSizeBetween(3, 6).containsOnly(true);
        }
    }

    private LikelihoodSums evaluate(FilterCase testCase, int chunkRowCount, boolean seedsStates) {
        SeriesRows rows = testCase.getRows();
        List<ChunkValues> chunks = IntStream.iterate(0, row -> row < rows.getRowCount(), row -> row + chunkRowCount)
                .mapToObj(row -> ChunkValues.copyOf(rows.slice(row, Math.min(rows.getRowCount(), row + chunkRowCount))))
                .toList();
        LocalSeries series = new LocalSeries(chunks);
        ChunkedSeries observed = new InterceptedSeries(series, (task, inputs) -> {
            for (int index = 0, row = 0; index < chunks.size(); index++, row += chunkRowCount) {
                SeriesRows history = rows.slice(Math.max(0, row - task.historyLength()), row);
                TaskInput input =
                        new TaskInput(task, row, history, inputs.isEmpty() ? new double[0] : inputs.get(index));
                CandidatePass pass = new CandidatePass((FilterTask) task, 0, chunks.get(index), input);
                sparseChunks.add(!SparseBatch.evaluateAll(
                                chunks.get(index), pass.getRequest().stream().toList())
                        .isEmpty());
            }
            return series.runTask(task, inputs);
        });
        return new ChunkedFilter(
                        observed, testCase.spec(), FitOptions.DEFAULT.withSeedStates(seedsStates), PassListener.NONE)
                .evaluate(testCase.coefficients());
    }
}
