package io.arimadb.model.summary;

import static io.arimadb.model.TestSeries.rescaleValues;
import static io.arimadb.model.TestSeries.simulateArma22;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.primitives.Doubles;
import io.arimadb.model.Order;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.LocalSeries;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SummaryTest {
    @Property(seed = "1", tries = 100)
    void fftMatchesTheDirectSum(
            @ForAll @IntRange(min = 1, max = 20_000) int rowCount,
            @ForAll @IntRange(max = 1100) int historyCount,
            @ForAll @IntRange(min = 1, max = 1100) int lagCount) {
        CenteredChunk chunk = new CenteredChunk(
                ChunkValues.copyOf(simulateArma22(rowCount, 1)),
                simulateArma22(historyCount, 2),
                new Differencing(List.of(1, 100)));
        assertThat(LaggedProducts.compute(chunk, lagCount))
                .containsExactly(LaggedProducts.computeDirectly(chunk, 0, lagCount), within(1e-13 * rowCount));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (0,0,0)                        | 1 | 5000   | 3
            (3,1,2)                        | 0 | 5000   | 2500
            (3,2,2)                        | 1 | 50001  | 7
            (2,0,1)                        | 1 | 1500   | 7
            (9,0,0)                        | 0 | 5000   | 1
            (2,1,1)(2,0,1)[4](1,1,2)[28]   | 1 | 70000  | 30
            (1,0,1)(1,3,1)[7]              | 1 | 300007 | 2
            """)
    void objectiveAndDerivativesMatchTheRows(String text, int meanCount, int rowCount, int chunkCount) {
        Order order = Order.parse(text);
        double[] values = rescaleValues(simulateArma22(rowCount, 1), 1, 3);
        double[] coefficients = new Random(2)
                .doubles(order.getCoefficientCount() + (long) meanCount, -0.25, 0.25)
                .toArray();
        SeriesSummary summary = SeriesSummary.of(
                LocalSeries.of(values, chunkCount),
                Differencing.of(order),
                SummaryObjective.getLagCount(order, rowCount));

        Quadratic actual = new SummaryObjective(summary, order).evaluate(coefficients);

        Evaluation expected = new SequentialObjective(MemorySegment.ofArray(values), order)
                .evaluate(coefficients, DerivativeOrder.HESSIAN);
        Offset<Double> tolerance = within(1e-10 * expected.sse());
        assertThat(actual.value()).isCloseTo(expected.sse(), within(1e-12 * expected.sse()));
        assertThat(actual.gradient()).containsExactly(expected.gradient(), tolerance);
        assertThat(Doubles.concat(actual.hessian())).containsExactly(Doubles.concat(expected.hessian()), tolerance);
    }

    @Test
    void cachedChunkSummaryFollowsAChangeInThePrecedingChunk() {
        double[] suffix = simulateArma22(3000, 3);
        ChunkValues sharedChunk = ChunkValues.copyOf(suffix);
        for (int seed = 4; seed <= 5; seed++) {
            double[] prefix = rescaleValues(simulateArma22(3000, seed), 1, seed);
            SeriesSummary actual = SeriesSummary.of(
                    new LocalSeries(List.of(ChunkValues.copyOf(prefix), sharedChunk)), Differencing.NONE, 64);
            SeriesSummary expected =
                    SeriesSummary.of(MemorySegment.ofArray(Doubles.concat(prefix, suffix)), Differencing.NONE, 64);
            assertThat(actual.getAutocovariances(63)).containsExactly(expected.getAutocovariances(63), within(1e-12));
        }
    }
}
