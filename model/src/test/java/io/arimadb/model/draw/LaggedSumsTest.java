package io.arimadb.model.draw;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaggedSumsTest {
    @Test
    void sumsEqualThoseOfEachEquation() {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 300; trial++) {
            double[] values = random.doubles(200, -1, 1).toArray();
            int maxLag = 1 + random.nextInt(60);
            int[] lags = IntStream.rangeClosed(0, maxLag)
                    .filter(lag -> lag == 0 || lag == maxLag || random.nextInt(3) == 0)
                    .toArray();
            int[] ranges = random.ints(maxLag, values.length + 1)
                    .distinct()
                    .limit(2 + 2L * random.nextInt(4))
                    .sorted()
                    .toArray();
            int[] rows = IntStream.range(0, ranges.length / 2)
                    .flatMap(range -> IntStream.range(ranges[2 * range], ranges[2 * range + 1]))
                    .toArray();

            LaggedSums sums = LaggedSums.compute(values, lags, ranges, new double[values.length]);

            assertThat(sums.equationCount()).isEqualTo(rows.length);
            for (int i = 0; i < lags.length; i++) {
                int lag = lags[i];
                double[] expected = Arrays.stream(lags, 0, i + 1)
                        .mapToDouble(other -> Arrays.stream(rows)
                                .mapToDouble(row -> values[row - lag] * values[row - other])
                                .sum())
                        .toArray();
                assertThat(sums.products()[i]).containsExactly(expected, within(1e-12));
                assertThat(sums.sums()[i])
                        .isCloseTo(
                                Arrays.stream(rows)
                                        .mapToDouble(row -> values[row - lag])
                                        .sum(),
                                within(1e-12));
            }
        }
    }
}
