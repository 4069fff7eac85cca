package io.arimadb.model.generator;

import static io.arimadb.model.FitAssertions.fitSequential;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedersTest {
    private static final int ROW_COUNT = 1_000_000;

    private final Feeders feeders =
            new Feeders(new SeriesSpec(ROW_COUNT, List.of(), 0, List.of(), 0, 1, 1, false, SeriesSpec.Shape.FEEDERS));

    @Test
    void anyRowsCanBeGeneratedAlone() {
        double[] slice = new double[40_000];

        feeders.generateValues(123_457, slice, 0, slice.length);

        assertThat(slice).isEqualTo(Arrays.copyOfRange(generateAll(), 123_457, 163_457));
    }

    /** On the demand of Victoria and Great Britain, the roots of these orders are 0.002 to 0.03 from 1. */
    @Test
    void fittedMaRootIsAsNearOneAsOnRealLoad() {
        double[] values = generateAll();

        assertThat(List.of("(2,1,1)", "(4,1,1)", "(5,1,1)"))
                .allSatisfy(order -> assertThat(1 + fitSequential(values, order).getMaCoefficients(0)[0])
                        .isBetween(0.002, 0.03));
    }

    private double[] generateAll() {
        double[] values = new double[ROW_COUNT];
        feeders.generateValues(0, values, 0, ROW_COUNT);
        return values;
    }
}
