package io.arimadb.model.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.series.RowRange;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class GapSmootherTest {
    /** The gap leaves more unknown readings than the rank to which the residuals of a long series are limited. */
    @Test
    void estimatesOfALongSeriesAreCloseToTheExactOnes() {
        double[] values = TestSeries.applyFactor(TestSeries.simulateAr1(8000, 1), 96, 1, -0.8);
        Arrays.fill(values, 3000, 3080, Double.NaN);
        ModelEquation equation = ModelEquation.of(Order.parse("(1,0,0)(0,1,1)[96]"), new double[] {0.6, -0.8});
        LongFunction<double[]> smoother = seriesRowCount -> {
            double[] filled = values.clone();
            new GapSmoother(
                            equation,
                            values,
                            new RowRange(0, values.length),
                            seriesRowCount,
                            (row, mean, _) -> filled[row] = mean)
                    .smoothValues(true);
            return filled;
        };

        assertThat(smoother.apply(3_000_000_000L)).containsExactly(smoother.apply(values.length), within(0.05));
    }
}
