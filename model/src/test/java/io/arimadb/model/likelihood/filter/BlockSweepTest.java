package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.FilterCase.assertSumsMatch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockSweepTest {
    private static final int ROW_COUNT = 48_005;

    /** The gaps are at every distance from the cells of {@link GapSpans}, and most cells have none. The first sweep omits those for the smaller MA roots. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (5,2,0) | 0.5 -0.3 0.2 -0.1 0.15
            (2,0,0) | 0.5 -0.3 4
            (5,2,3) | 0.5 -0.3 0.2 -0.1 0.15 0.6 0.4 0.2
            (1,1,2) | 0.5 -0.3 0.1
            (0,2,1) | -0.5
            (1,0,1) | 0.5 -0.8 4
            """)
    void distantGapsMatchTheSequentialFilter(String order, String coefficients) {
        FilterCase testCase = FilterCase.simulate(order, coefficients, ROW_COUNT);
        for (int i = 0; i < 32; i++) {
            testCase = testCase.withGap(1500 * (i + 1) - 40 + 3 * i % 32, 1 + i % 3);
        }
        LikelihoodSums expected = testCase.computeSums(Precision.COMPENSATED);
        ChunkValues chunk = ChunkValues.copyOf(testCase.getRows());
        FilterTask task = new FilterTask(
                testCase.spec(),
                List.of(ImmutableDoubleArray.copyOf(
                        Precision.COMPENSATED.encodeNumbers(DoubleDoubles.fromDoubles(testCase.coefficients())))),
                Precision.DOUBLE,
                FilterTask.Mode.SEEDED_SUMS,
                512,
                ROW_COUNT,
                EstimatorVersion.LATEST);
        CandidatePass pass = new CandidatePass(task, 0, chunk, new TaskInput(task, 0, new double[0], new double[0]));

        assertThat(SparseBatch.evaluateAll(chunk, pass.getRequest().stream().toList())
                        .values())
                .singleElement()
                .satisfies(result -> assertSumsMatch(result.sweep().sums(), expected, 1e-9));
    }
}
