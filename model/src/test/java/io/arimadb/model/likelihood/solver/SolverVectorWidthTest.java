package io.arimadb.model.likelihood.solver;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.FitOptions;
import io.arimadb.model.NarrowVectors;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.likelihood.filter.FilterBits;
import io.arimadb.model.likelihood.filter.FilterCase;
import io.arimadb.model.likelihood.filter.UndeterminedLags;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.LocalSeries;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
class SolverVectorWidthTest {
    @ParameterizedTest
    @ValueSource(ints = {16, 32})
    void narrowerVectorsGiveIdenticalBits(int vectorBytes) throws IOException {
        int expectedBytes = Math.min(vectorBytes, ChunkValues.SPECIES.vectorByteSize());
        assertThat(NarrowVectors.runMain(SolverVectorWidthTest.class, vectorBytes))
                .contains(List.of(expectedBytes, hashResults(), FilterBits.hashResults())
                        .toString());
    }

    /** The child process of {@link #narrowerVectorsGiveIdenticalBits}. */
    public static void main(String[] arguments) {
        System.out.println(List.of(ChunkValues.SPECIES.vectorByteSize(), hashResults(), FilterBits.hashResults()));
    }

    private static List<Integer> hashResults() {
        FilterCase testCase = FilterCase.simulate("(1,0,1)(1,1,1)[21]", "0.7 0.3 0.2 -0.5 0.1", 6000)
                .withMixedGaps();
        LocalSeries series = LocalSeries.of(testCase.getRows(), 3);
        return Stream.of(false, true)
                .map(seedsStates -> new ChunkedSolver(
                                series,
                                testCase.spec(),
                                UndeterminedLags.NONE,
                                FitOptions.DEFAULT.withSeedStates(seedsStates),
                                PassListener.NONE)
                        .evaluate(testCase.coefficients()))
                .map(result -> Arrays.hashCode(result.encode()))
                .toList();
    }
}
