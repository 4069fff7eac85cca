package io.arimadb.model.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.hipparchus.distribution.continuous.NormalDistribution;
import org.junit.jupiter.api.Test;

class SeriesGeneratorTest {
    private static final List<Double> AR = List.of(0.5, -0.3, 0.1);
    private static final List<Double> MA = List.of(0.4, 0.2);
    private static final SeriesSpec PLAIN =
            new SeriesSpec(20_000, AR, 1, MA, 0.25, 2, 7, false, SeriesSpec.Shape.ARIMA);
    private static final SeriesSpec LOAD_SHAPED =
            new SeriesSpec(20_000, AR, 0, MA, 0, 30, 7, false, SeriesSpec.Shape.LOAD);

    @Test
    void valuesFollowTheRecurrence() {
        double[] values = generateSeries(PLAIN);
        double[] noise = new double[values.length];
        new SeriesGenerator(PLAIN).generateNoise(0, noise, 0, noise.length);
        double[] centered = new double[values.length];
        for (int t = 1; t < values.length; t++) {
            centered[t] = values[t] - values[t - 1] - 0.25;
        }
        for (int t = 4; t < values.length; t++) {
            double expected = 0.5 * centered[t - 1]
                    - 0.3 * centered[t - 2]
                    + 0.1 * centered[t - 3]
                    + noise[t]
                    + 0.4 * noise[t - 1]
                    + 0.2 * noise[t - 2];
            assertThat(centered[t]).isCloseTo(expected, within(1e-9));
        }
    }

    /** Users rely on regenerating a series with a later release or on another machine. */
    @Test
    void valuesKeepTheirRecordedHashCodes() {
        assertThat(List.of(Arrays.hashCode(generateSeries(PLAIN)), Arrays.hashCode(generateSeries(LOAD_SHAPED))))
                .containsExactly(150849166, -2038310223);
    }

    @Test
    void valuesDoNotDependOnBatchSizes() {
        Random random = new Random(1);
        for (SeriesSpec spec : List.of(PLAIN, LOAD_SHAPED)) {
            double[] expected = generateSeries(spec);
            SeriesGenerator generator = new SeriesGenerator(spec);
            for (int row = 0; row < expected.length; ) {
                double[] batch =
                        new double[Math.min(expected.length - row, random.nextInt(random.nextBoolean() ? 4 : 3000))];
                generator.generateValues(batch, batch.length);
                assertThat(batch).isEqualTo(Arrays.copyOfRange(expected, row, row + batch.length));
                row += batch.length;
            }
        }
    }

    @Test
    void noiseIsGaussianAndUncorrelated() {
        int rowCount = 2_000_000;
        double[] noise = generateSeries(
                new SeriesSpec(rowCount, List.of(), 0, List.of(), 0, 1, 1, false, SeriesSpec.Shape.ARIMA));
        for (double bound : new double[] {-4.1, -3, -2, -1, -0.1, 0, 0.1, 0.5, 1.5, 2.5, 3.5, 4.1}) {
            double probability = new NormalDistribution().cumulativeProbability(bound);
            double standardDeviation = Math.sqrt(rowCount * probability * (1 - probability));
            assertThat((double)
                            Arrays.stream(noise).filter(value -> value < bound).count())
                    .isCloseTo(rowCount * probability, within(4 * standardDeviation));
        }
        for (int lag = 1; lag <= 3; lag++) {
            assertThat(computeAutocorrelation(noise, lag)).isCloseTo(0, within(4 / Math.sqrt(rowCount)));
        }
    }

    @Test
    void loadShapedSeriesHasCyclesAndThreeDecimals() {
        double[] values = generateSeries(LOAD_SHAPED);

        assertThat(Arrays.stream(values))
                .allMatch(value -> value > 0 && BigDecimal.valueOf(value).scale() <= 3);
        assertThat(computeAutocorrelation(values, 24)).isNegative();
        assertThat(computeAutocorrelation(values, 48)).isBetween(0.8, computeAutocorrelation(values, 336));
    }

    @Test
    void shuffleSpreadsConsecutiveRowsOverAllBlocks() {
        SeriesSpec spec = new SeriesSpec(10_000_000_000L, AR, 1, MA, 0, 1, 1, true, SeriesSpec.Shape.ARIMA);
        int[] blockIndexes = new int[100 * spec.getBlockCount()];
        var blockAssignment = spec.createBlockAssignment();
        Arrays.setAll(blockIndexes, index -> blockAssignment.applyAsInt(9_000_000_000L + index));
        int[] rowCounts = new int[spec.getBlockCount()];
        Arrays.stream(blockIndexes).forEach(blockIndex -> rowCounts[blockIndex]++);

        assertThat(Arrays.stream(rowCounts)).allMatch(count -> count > 50 && count < 160);
    }

    @Test
    void rejectsInvalidArguments() {
        assertThatThrownBy(() -> new SeriesSpec(0, AR, 1, MA, 0, 1, 1, false, SeriesSpec.Shape.ARIMA))
                .hasMessageContainingAll("row_count", "got 0");
        assertThatThrownBy(() -> new SeriesSpec(9, AR, 4, MA, 0, 1, 1, false, SeriesSpec.Shape.ARIMA))
                .hasMessage("d must be from 0 to 3, got 4");
        assertThatThrownBy(() -> new SeriesSpec(9, AR, 1, List.of(Double.NaN), 0, 1, 1, false, SeriesSpec.Shape.ARIMA))
                .hasMessage("ma must be finite, got [NaN]");
        assertThatThrownBy(() -> generateSeries(
                        new SeriesSpec(9000, List.of(1.5), 0, MA, 0, 1, 1, false, SeriesSpec.Shape.ARIMA)))
                .hasMessageContaining("ar = [1.5] is stationary");
    }

    private static double[] generateSeries(SeriesSpec spec) {
        double[] values = new double[(int) spec.rowCount()];
        new SeriesGenerator(spec).generateValues(values, values.length);
        return values;
    }

    private static double computeAutocorrelation(double[] values, int lag) {
        double mean = Arrays.stream(values).average().orElseThrow();
        return IntStream.range(lag, values.length)
                        .mapToDouble(t -> (values[t] - mean) * (values[t - lag] - mean))
                        .sum()
                / Arrays.stream(values)
                        .map(value -> (value - mean) * (value - mean))
                        .sum();
    }
}
