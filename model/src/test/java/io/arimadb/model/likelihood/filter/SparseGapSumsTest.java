package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.FilterCase.assertSumsMatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparseGapSumsTest {
    private static final int CHUNK_ROW_COUNT = 40_003;
    private static final int ROW_COUNT = 3 * CHUNK_ROW_COUNT;
    private static final int OVERLAP_LENGTH = 500;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (0,0,0) | 3
            (0,1,0) | ''
            (1,0,0) | 0.7 5
            (0,0,2) | 0.4 -0.3 2
            (2,1,1) | 0 0 0
            (2,1,1) | 0.5 -0.3 -0.8 0.1
            (3,1,0) | 0.5 -0.3 0.2
            (1,2,2) | 0.5 -1.2 0.4
            (5,1,3) | 0.5 -0.3 0.2 -0.1 0.15 0.6 0.4 0.2
            (5,2,1) | 0.5 -0.3 0.2 -0.1 0.15 -0.5
            """)
    void chunksAddUpToTheSequentialFilter(String order, String coefficients) {
        FilterCase testCase = FilterCase.simulate(order, coefficients, ROW_COUNT)
                .withGaps(0.01, 1)
                .withGaps(0.005, 3)
                .withGap(1, 1)
                .withGap(5, 2)
                .withGap(CHUNK_ROW_COUNT - 2, 3)
                .withGap(ROW_COUNT - 3, 2);

        assertChunksMatch(testCase);
        assertChunksMatch(testCase.withStationaryStart(true));
    }

    /** Long gaps of 300 readings have 17 rows. The first rows are before, across and after the ends of a chunk and of an overlap. */
    @ParameterizedTest
    @CsvSource({"3", "20000", "39480", "39495", "39600", "39986", "39995", "40003", "40010", "119600"})
    void longGapAnywhereBeginsASegment(int firstRow) {
        assertChunksMatch(FilterCase.simulate("(2,1,1)", "0.5 -0.3 -0.8 0.1", ROW_COUNT)
                .withGaps(0.005, 48)
                .withGap(firstRow, 300));
    }

    @Test
    void levelCostsNoDigits() {
        FilterCase testCase =
                FilterCase.simulate("(2,1,1)", "0.5 -0.3 -0.8", ROW_COUNT).withGaps(0.01, 1);
        Arrays.setAll(testCase.readings(), row -> testCase.readings()[row] + 1e12);

        assertChunksMatch(testCase);
    }

    @Test
    void leavesDenseGapsAndIllConditionedOnesToTheRowFilter() {
        for (FilterCase testCase : List.of(
                FilterCase.simulate("(2,1,1)", "0.5 -0.3 -0.8", ROW_COUNT).withGaps(0.1, 1),
                FilterCase.simulate("(1,0,0)", "-0.9999", ROW_COUNT).withGaps(0.01, 1),
                FilterCase.simulate("(1,2,0)", "0.99", ROW_COUNT).withGap(CHUNK_ROW_COUNT + 5000, 250))) {
            assertThat(evaluateChunk(testCase, CHUNK_ROW_COUNT, 2 * CHUNK_ROW_COUNT))
                    .isEmpty();
        }
    }

    private static void assertChunksMatch(FilterCase testCase) {
        int rowCount = testCase.getRows().getRowCount();
        LikelihoodSums sums = LikelihoodSums.createZero(testCase.coefficients().length);
        for (int row = 0; row < rowCount; row += CHUNK_ROW_COUNT) {
            sums = sums.add(evaluateChunk(testCase, row, Math.min(rowCount, row + CHUNK_ROW_COUNT))
                    .orElseThrow());
        }
        assertSumsMatch(sums, testCase.computeSums(Precision.DOUBLE), 1e-9);
    }

    private static Optional<LikelihoodSums> evaluateChunk(FilterCase testCase, int firstRow, int endRow) {
        SeriesRows rows = testCase.getRows();
        FilterModel model = new FilterModel(testCase.spec(), testCase.getPreciseCoefficients(), Precision.DOUBLE);
        int historyLength = OVERLAP_LENGTH + model.shape.getHistoryLength();
        FilterTask task = new FilterTask(
                testCase.spec(),
                List.of(),
                Precision.DOUBLE,
                FilterTask.Mode.SEEDED_SUMS,
                historyLength,
                rows.getRowCount(),
                EstimatorVersion.FIRST);
        TaskInput input = new TaskInput(
                task, firstRow, rows.slice(Math.max(0, firstRow - historyLength), firstRow), new double[0]);
        ChunkValues chunk = ChunkValues.copyOf(rows.slice(firstRow, endRow));
        return SparseGapSums.computeSums(model, FilterRows.of(chunk, input), chunk, input, OVERLAP_LENGTH);
    }
}
