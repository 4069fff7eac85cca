package io.arimadb.model.likelihood.filter;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.FitOptions;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.filter.FilterKernel.Operation;
import io.arimadb.model.likelihood.filter.FilterShape.Tier;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.LocalSeries;
import java.util.Arrays;

/** Hashes results of the row filter's vector kernels, for comparison between processes. */
public final class FilterBits {
    private FilterBits() {}

    public static int hashResults() {
        FilterCase testCase = FilterCase.simulate("(1,1,1)", "0.5 -0.3", 6000).withMixedGaps();
        FilterShape shape = FilterShape.of(testCase.spec().order());
        for (Operation operation : Operation.values()) {
            TileLoop.Key key = new TileLoop.Key(shape, ChunkValues.LANE_COUNT, operation, Tier.FULL);
            assertThat(GeneratedFilterKernel.compileLoop(key)).isTrue();
        }
        ChunkedFilter filter = new ChunkedFilter(
                LocalSeries.of(testCase.getRows(), 3), testCase.spec(), FitOptions.DEFAULT, PassListener.NONE);
        FilterCase sparseCase =
                FilterCase.simulate("(3,1,2)", "0.5 -0.3 0.1 -0.3 0.2", 40_000).withGaps(0.02, 2);
        ChunkedFilter sparseFilter = new ChunkedFilter(
                LocalSeries.of(sparseCase.getRows(), 2), sparseCase.spec(), FitOptions.DEFAULT, PassListener.NONE);
        return Arrays.hashCode(ChunkSweep.packSums(sparseFilter.evaluate(sparseCase.coefficients())))
                ^ Arrays.deepHashCode(Arrays.stream(Precision.values())
                        .map(precision ->
                                ChunkSweep.packSums(filter.evaluate(testCase.getPreciseCoefficients(), precision)))
                        .toArray());
    }
}
