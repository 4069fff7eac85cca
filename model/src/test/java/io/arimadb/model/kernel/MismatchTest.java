package io.arimadb.model.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MismatchTest {
    /** A complex pair of MA roots at a distance of about 3e-5 from 1, and a single root at 1e-5. */
    @ParameterizedTest
    @CsvSource({
        "-1.99998, 0.999980001, 800000000, 1e-20, false",
        "-1.99998, 0.999980001, 800000000, 1e-18, true",
        "-1.99998, 0.999980001, 1000000, 1e-20, true",
        "-0.99999, 0, 800000000, 1e-20, true"
    })
    void compensatedToleranceGrowsOnlyAtARepeatedRootOnALongSeries(
            double ma1, double ma2, long rowCount, double difference, boolean exceedsTolerance) {
        Recurrence recurrence = new Recurrence(
                Order.of(0, 2, 2),
                DoubleDoubles.fromDoubles(new double[] {ma1, ma2}),
                DerivativeOrder.GRADIENT,
                Precision.COMPENSATED);
        double[] differences =
                new double[recurrence.getGraphs().exact().stateBlocks().size()];
        double[] magnitudes = differences.clone();
        Arrays.fill(differences, difference);
        Arrays.fill(magnitudes, 1);

        Mismatch mismatch =
                Mismatch.of(RecurrenceTask.of(recurrence, rowCount, Seeding.LANES), differences, magnitudes);

        assertThat(mismatch.exceedsTolerance()).isEqualTo(exceedsTolerance);
    }
}
