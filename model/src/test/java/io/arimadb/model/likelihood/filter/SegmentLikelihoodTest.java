package io.arimadb.model.likelihood.filter;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentLikelihoodTest {
    private static final int ROW_COUNT = 60_000;
    private static final int GAP_LENGTH = 300;
    private static final int MAX_SEGMENT_LENGTH = 3000;
    private static final Likelihood UNUSED = (_, _) -> {
        throw new AssertionError("the general likelihood was evaluated");
    };

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (0,0,0) | 3
            (0,1,0) | ''
            (1,0,0) | 0.7 5
            (1,0,1) | 0.9999 0.3 5
            (0,0,2) | 0.4 -0.3 2
            (2,1,1) | 0 0 0
            (2,1,1) | 0.5 -0.3 -0.8 0.1
            (1,1,1) | 0.5 -0.9999 0.1
            (3,1,0) | 0.5 -0.3 0.2
            (3,1,2) | 0.9 -0.05 -0.01 -1.5598 0.5616
            (1,2,2) | 0.5 -1.2 0.4
            (5,1,3) | 0.5 -0.3 0.2 -0.1 0.15 0.6 0.4 0.2
            (7,3,4) | 0.5 -0.3 0.2 -0.1 0.15 0.1 -0.1 0.6 0.4 0.2 0.1 2
            """)
    void sumsEqualThoseOfTheSequentialFilter(String order, String coefficients) {
        FilterCase testCase = addLongGaps(FilterCase.simulate(order, coefficients, ROW_COUNT), 1500);

        assertSumsMatch(testCase, 3);
        assertSumsMatch(testCase.withStationaryStart(true), 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void firstSegmentMayEndWithinItsLagRows(int firstLength) {
        assertSumsMatch(addLongGaps(FilterCase.simulate("(3,1,1)", "0.5 -0.3 0.2 -0.7 1", ROW_COUNT), firstLength), 2);
    }

    /** The second gap is on the rows from 2,517 up to 2,534. */
    @ParameterizedTest
    @ValueSource(ints = {2516, 2517, 2518, 2520, 2524, 2533, 2534, 2535, 2536, 2539})
    void chunkMayEndAnywhereAroundAGap(int firstChunkRowCount) {
        FilterCase testCase = addLongGaps(FilterCase.simulate("(2,1,2)", "0.5 -0.3 -1.5 0.502", ROW_COUNT), 1500);
        SeriesRows rows = testCase.getRows();
        assertThat(List.of(rows.isReading(2516), rows.isReading(2517))).containsExactly(true, false);

        assertSumsMatch(testCase, LocalSeries.ofChunks(rows, new int[] {
            firstChunkRowCount, rows.getRowCount() - firstChunkRowCount
        }));
    }

    @Test
    void seriesWithAShortGapOrALongSegmentKeepsTheGeneralLikelihood() {
        FilterCase complete = FilterCase.simulate("(1,1,1)", "0.5 0.3", ROW_COUNT);

        for (FilterCase testCase :
                List.of(addLongGaps(complete, 1500).withGap(100, 1), complete.withGap(20_000, GAP_LENGTH))) {
            assertThat(SegmentLikelihood.wrapIfSupported(
                            LocalSeries.of(testCase.getRows(), 2), testCase.spec(), UNUSED, PassListener.NONE))
                    .isSameAs(UNUSED);
        }
    }

    @Test
    void taskHasTheSameBitsInABatch() {
        FilterCase testCase = addLongGaps(FilterCase.simulate("(1,1,1)", "0.5 -0.999", ROW_COUNT), 1500);
        SeriesRows rows = testCase.getRows();
        ChunkValues chunk = ChunkValues.copyOf(rows.slice(10_000, 40_003));
        List<TaskInput> inputs = List.of(-0.999, 0.2).stream()
                .map(ma -> new SegmentTask(
                        testCase.spec(), List.of(ImmutableDoubleArray.of(0.5, ma)), 4096, 100, rows.getRowCount()))
                .map(task -> new TaskInput(task, 10_000, rows.slice(10_000 - 4096, 10_000), new double[0]))
                .toList();

        assertThat(inputs.getFirst().task().executeBatch(chunk, inputs))
                .zipSatisfy(
                        inputs,
                        (result, input) -> assertThat(result.sums())
                                .containsExactly(
                                        input.task().execute(chunk, input).sums()));
    }

    /** The segments have {@code firstLength} rows, then 1,000, then 1 to 6, and then random lengths. */
    private static FilterCase addLongGaps(FilterCase complete, int firstLength) {
        Random random = new Random(firstLength);
        FilterCase gapped = complete.withGap(firstLength, GAP_LENGTH);
        int row = firstLength + GAP_LENGTH + 1000;
        for (int index = 1; row < ROW_COUNT - GAP_LENGTH; index++) {
            gapped = gapped.withGap(row, GAP_LENGTH);
            row += GAP_LENGTH + (index <= 6 ? index : 1 + random.nextInt(MAX_SEGMENT_LENGTH));
        }
        return gapped;
    }

    private static void assertSumsMatch(FilterCase testCase, int chunkCount) {
        assertSumsMatch(testCase, LocalSeries.of(testCase.getRows(), chunkCount));
    }

    private static void assertSumsMatch(FilterCase testCase, LocalSeries series) {
        FilterCase.assertSumsMatch(
                SegmentLikelihood.wrapIfSupported(series, testCase.spec(), UNUSED, PassListener.NONE)
                        .evaluate(testCase.coefficients()),
                testCase.computeSums(Precision.COMPENSATED),
                1e-9);
    }
}
