package io.arimadb.model.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class SampleQuantilesTest {
    private static final int SCALE = 1_000_000;
    private static final int[] INDEXES = {0, 500_000, 800_123, 950_000, 990_077, SCALE};

    @Test
    void hasTheBitsOfGuavasQuantiles() {
        Random random = new Random(1);
        List<DoubleSupplier> distributions = List.of(
                () -> Math.abs(random.nextGaussian()),
                () -> Math.exp(40 * random.nextGaussian()),
                () -> random.nextInt(3),
                () -> 0,
                () -> Double.MIN_VALUE * random.nextInt(100),
                () -> random.nextInt(10) == 0 ? Double.POSITIVE_INFINITY : random.nextDouble(),
                () -> random.nextInt(500) == 0 ? Double.NaN : random.nextDouble());
        for (DoubleSupplier distribution : distributions) {
            for (int count : new int[] {1, 2, 17, 2048, 5000}) {
                double[] values =
                        DoubleStream.generate(distribution).limit(count).toArray();

                assertThat(SampleQuantiles.computeQuantiles(values, SCALE, INDEXES))
                        .isEqualTo(Arrays.stream(INDEXES)
                                .mapToDouble(index ->
                                        Quantiles.scale(SCALE).index(index).compute(values))
                                .toArray());
            }
        }
    }
}
