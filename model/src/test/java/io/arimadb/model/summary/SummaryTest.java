package io.arimadb.model.summary;

import static io.arimadb.model.TestSeries.rescaleValues;
import static io.arimadb.model.TestSeries.simulateArma22;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.primitives.Doubles;
import com.google.common.reflect.Reflection;
import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.FilterEnergies;
import io.arimadb.model.series.LocalSeries;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.apache.commons.numbers.core.DD;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SummaryTest {
    /** Otherwise the sums that workers compute during a sort would be cached under a key that no search asks for. */
    @ParameterizedTest
    @ValueSource(strings = {"(1,0,0)", "(0,1,1)", "(0,2,1)", "(1,0,0)(0,1,1)[48]"})
    void taskFromTheFirstRowsHasTheCenterOfTheSummary(String order) {
        double[] values = simulateArma22(20_000, 1);
        Arrays.setAll(values, index -> values[index] + 50.0 * index);
        Differencing differencing =
                FirstLevelSums.listDifferencings(List.of(Order.parse(order))).getFirst();

        SummaryTask task = FirstLevelSums.createTask(
                differencing, Arrays.copyOf(values, FirstLevelSums.countCenterRows(differencing)));

        double center = SeriesSummary.of(LocalSeries.of(values, 2), differencing, FirstLevel.LAG_COUNT)
                .getCenter();
        assertThat(center).isNotZero();
        assertThat(task).isEqualTo(new SummaryTask(differencing, FirstLevel.LAG_COUNT, center, null));
    }

    @Property(seed = "1", tries = 100)
    void fftMatchesTheDirectSum(
            @ForAll @IntRange(min = 1, max = 20_000) int rowCount,
            @ForAll @IntRange(max = 1100) int historyCount,
            @ForAll @IntRange(min = 1, max = 1100) int lagCount) {
        CenteredChunk chunk = new CenteredChunk(
                ChunkValues.copyOf(simulateArma22(rowCount, 1)),
                simulateArma22(historyCount, 2),
                new Differencing(List.of(1, 100)),
                0.25);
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

        double[] products =
                lagCount == FirstLevel.LAG_COUNT ? FirstLevel.compute(chunk) : LaggedProducts.compute(chunk, lagCount);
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

        assertEnergiesMatchDefinition(values, chunkCount, differencing, node);
    }

    /** The lanes have one block, whole blocks, a last block of one row, and several batches of blocks. */
    @ParameterizedTest
    @CsvSource({"8192, 0", "16387, 1", "24584, 2", "300003, 0", "300003, 1"})
    void energiesOfEveryRootMatchTheirDefinition(int rowCount, int d) {
        double[] values = rescaleValues(simulateArma22(rowCount, 1), 1, 3);
        assertEnergiesMatchDefinition(
                values,
                1,
                new Differencing(Collections.nCopies(d, 1)),
                IntStream.range(0, FilterEnergies.ROOT_COUNT)
                        .filter(node -> rowCount < 100_000 || node % 13 == 0)
                        .toArray());
    }

    @Property(seed = "1", tries = 40)
    void firstLevelMatchesTheDirectSum(
            @ForAll @IntRange(min = 1, max = 30_000) int rowCount, @ForAll @IntRange(max = 1125) int historyCount) {
        CenteredChunk chunk = new CenteredChunk(
                ChunkValues.copyOf(simulateArma22(rowCount, 1)),
                simulateArma22(historyCount, 2),
                new Differencing(List.of(1, 100)),
                0.25);

        assertThat(Arrays.copyOf(FirstLevel.compute(chunk), FirstLevel.SUM_INDEX + 1))
                .containsExactly(
                        LaggedProducts.computeDirectly(chunk, 0, FirstLevel.LAG_COUNT + 1), within(1e-13 * rowCount));
    }

    /** Integrating the values makes their differences too smooth for the derivation. */
    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1", "2, 2"})
    void secondDifferencesReadNoRowsUnlessThatLosesDigits(int integrationCount, int expectedPassCount) {
        double[] values = simulateArma22(20_000, 1);
        for (int count = 0; count < integrationCount; count++) {
            for (int row = 1; row < values.length; row++) {
                values[row] += values[row - 1];
            }
        }
        LocalSeries local = LocalSeries.of(values, 3);
        AtomicInteger passCount = new AtomicInteger();
        ChunkedSeries series = Reflection.newProxy(ChunkedSeries.class, (_, method, arguments) -> {
            passCount.addAndGet(method.getName().equals("runTask") ? 1 : 0);
            return method.invoke(local, arguments);
        });
        Differencing differencing = new Differencing(List.of(1, 1));

        FirstLevelSums.getEnergies(series, new Differencing(List.of(1)));
        SeriesSummary summary = SeriesSummary.of(series, differencing, FirstLevel.LAG_COUNT);

        assertThat(passCount).hasValue(expectedPassCount);
        double[] expected = LaggedProducts.compute(
                differencing.apply(values), new double[0], summary.getCenter(), FirstLevel.LAG_COUNT);
        assertThat(Doubles.concat(summary.getProducts(), new double[] {summary.getCenteredSum()}))
                .containsExactly(expected, within(3e-15 * expected[0]));
    }

    private static void assertEnergiesMatchDefinition(
            double[] values, int chunkCount, Differencing differencing, int... nodes) {
        LocalSeries series = LocalSeries.of(values, chunkCount);
        FilterEnergies energies = FirstLevelSums.getEnergies(series, differencing);

        double center = SeriesSummary.of(series, differencing, SeriesSummary.LEVELS.getFirst())
                .getCenter();
        double[] centered = rescaleValues(differencing.apply(values), 1, -center);
        for (int node : nodes) {
            DD root = DD.ONE.subtract(FilterEnergies.getDistance(node));
            DD power = DD.ONE;
            DD head = DD.ZERO;
            DD tail = DD.ZERO;
            DD halfEnergy = DD.ZERO;
            double maxHalfEnergy = 0;
            for (double value : centered) {
                halfEnergy = halfEnergy.add(tail.multiply(root).add(value / 2).multiply(value));
                tail = tail.multiply(root).add(value);
                head = head.add(power.multiply(value));
                power = power.multiply(root);
                maxHalfEnergy = Math.max(maxHalfEnergy, halfEnergy.doubleValue());
            }
            // The half energies of two chunks can almost cancel, and each has its own rounding error.
            double mergeError = chunkCount > 1 ? Math.ulp(maxHalfEnergy) : 0;
            assertThat(energies.halfEnergies()[node])
                    .as("node %s", node)
                    .isCloseTo(halfEnergy.doubleValue(), within(1e-12 * halfEnergy.doubleValue() + mergeError));
            assertThat(energies.heads()[node]).isCloseTo(head.doubleValue(), within(1e-13 * values.length));
            assertThat(energies.tails()[node]).isCloseTo(tail.doubleValue(), within(1e-13 * values.length));
        }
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
