package io.arimadb.model.summary;

import static io.arimadb.model.TestSeries.rescaleValues;
import static io.arimadb.model.TestSeries.simulateArma22;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.Doubles;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.FilterEnergies;
import io.arimadb.model.series.LocalSeries;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.apache.commons.numbers.core.DD;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** The chunk has enough rows for several batches of lanes at the first level, and several blocks at the last. */
    @ParameterizedTest
    @ValueSource(ints = {1 << 10, 1 << 14, 1 << 18})
    void productsOfEachLevelAreWithinRoundingOfTheEnergy(int lagCount) {
        int rowCount = 300_003;
        CenteredChunk chunk = new CenteredChunk(
                ChunkValues.copyOf(simulateArma22(rowCount, 1)),
                simulateArma22(lagCount - 1, 2),
                Differencing.NONE,
                -3);

        double[] products = LaggedProducts.compute(chunk, lagCount);

        double[] rows = chunk.readRows(-lagCount, rowCount);
        for (int lag = 0; lag < lagCount; lag += lagCount / 11) {
            DD expected = DD.ZERO;
            for (int row = lagCount; row < rows.length; row++) {
                expected = expected.add(DD.ofProduct(rows[row], rows[row - lag]));
            }
            assertThat(products[lag]).isCloseTo(expected.doubleValue(), within(1e-15 * products[0]));
        }
    }

    @Property(seed = "1", tries = 30)
    void energiesMatchTheirDefinitionInAnyChunks(
            @ForAll @IntRange(min = 10, max = 60_000) int rowCount,
            @ForAll @IntRange(min = 1, max = 9) int chunkCount,
            @ForAll @IntRange(max = 3) int d,
            @ForAll @IntRange(max = FilterEnergies.ROOT_COUNT - 1) int node) {
        double[] values = rescaleValues(simulateArma22(rowCount, 1), 1, 3);
        Differencing differencing = new Differencing(Collections.nCopies(d, 1));

        LocalSeries series = LocalSeries.of(values, chunkCount);

        FilterEnergies energies = EnergyTask.getEnergies(series, differencing);

        double center = SeriesSummary.of(series, differencing, SeriesSummary.LEVELS.getFirst())
                .getCenter();
        DD root = DD.ONE.subtract(FilterEnergies.getDistance(node));
        DD power = DD.ONE;
        DD head = DD.ZERO;
        DD tail = DD.ZERO;
        DD halfEnergy = DD.ZERO;
        for (double value : rescaleValues(differencing.apply(values), 1, -center)) {
            halfEnergy = halfEnergy.add(tail.multiply(root).add(value / 2).multiply(value));
            tail = tail.multiply(root).add(value);
            head = head.add(power.multiply(value));
            power = power.multiply(root);
        }
        assertThat(energies.halfEnergies()[node]).isCloseTo(halfEnergy.doubleValue(), withinPercentage(1e-10));
        assertThat(energies.heads()[node]).isCloseTo(head.doubleValue(), within(1e-13 * rowCount));
        assertThat(energies.tails()[node]).isCloseTo(tail.doubleValue(), within(1e-13 * rowCount));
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
                    SeriesSummary.of(LocalSeries.of(Doubles.concat(prefix, suffix), 1), Differencing.NONE, 64);
            assertThat(actual.getAutocovariances(63)).containsExactly(expected.getAutocovariances(63), within(1e-12));
        }
    }
}
