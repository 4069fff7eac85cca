package io.arimadb.model.gaps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.estimator.SequentialSeries;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.series.ChunkBoundaries;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The default policy recovers a true model from series on which drawn values are biased. */
class GapRecoveryTest {
    @ParameterizedTest
    @CsvSource({"257, -1e8", "300, -1e8", "600, 1e8", "1000, -1e8", "600, 1e6"})
    void jumpInALongGapGetsNoAutocorrelation(int gapLength, double jump) {
        double[] values = TestSeries.integrateValues(TestSeries.simulateAr1(20_000, 1));
        FittedModel expected = fitOrder("(1,1,0)", values, _ -> false);
        Arrays.setAll(values, row -> values[row] + (row < 10_100 ? 0 : jump));

        FittedModel actual = fitOrder("(1,1,0)", values, row -> row >= 10_000 && row < 10_000 + gapLength);

        assertThat(actual.coefficients())
                .containsExactly(expected.coefficients(), within(expected.standardErrors()[0]));
        assertThat(actual.getResidualVariance() / expected.getResidualVariance())
                .isCloseTo(1, within(0.02));
    }

    @ParameterizedTest
    @CsvSource({"0, -0.98", "1, 0.98"})
    void denseGapsDoNotBiasASlowMaRoot(int differenceCount, double ma) {
        double[] differences = TestSeries.simulateArma(50_000, 1, List.of(), List.of(ma));
        double[] values = differenceCount == 0 ? differences : TestSeries.integrateValues(differences);
        SplittableRandom random = new SplittableRandom(-1);

        FittedModel model = fitOrder("(0," + differenceCount + ",1)", values, _ -> random.nextInt(10) == 0);

        assertThat(model.coefficients()[0]).isCloseTo(ma, within(3 * model.standardErrors()[0]));
        assertThat(model.getResidualVariance()).isCloseTo(1, within(0.03));
    }

    @Test
    void seriesOfWhichMostReadingsAreMissingIsFitted() {
        double[] values = TestSeries.simulateArma(50_000, 1, List.of(0.8), List.of());
        SplittableRandom random = new SplittableRandom(-1);

        FittedModel model = fitOrder("(1,0,0)", values, _ -> random.nextInt(10) < 7);

        assertThat(model.coefficients()[0]).isCloseTo(0.8, within(3 * model.standardErrors()[0]));
    }

    @Test
    void gapOfBillionsOfReadingsGetsFewRows() {
        long[] keys = IntStream.range(0, 2000)
                .mapToLong(row -> row + (row < 1000 ? 0 : 1L << 40))
                .toArray();

        PreparedSeries series =
                prepareSeries(new Readings(keys, TestSeries.simulateAr1(2000, 1), 2000), Order.of(1, 0, 0));

        assertThat(series.rows().countFilledRows()).isEqualTo(256);
    }

    private static FittedModel fitOrder(String orderText, double[] values, IntPredicate isMissing) {
        Order order = Order.parse(orderText);
        long[] keys = IntStream.range(0, values.length)
                .filter(isMissing.negate())
                .asLongStream()
                .toArray();
        Readings readings = new Readings(
                keys, Arrays.stream(keys).mapToDouble(key -> values[(int) key]).toArray(), keys.length);
        return new SequentialSeries(
                        prepareSeries(readings, order),
                        ChunkBoundaries.ofDefaultSize(keys, keys.length),
                        FitOptions.DEFAULT)
                .fitOrder(order);
    }

    private static PreparedSeries prepareSeries(Readings readings, Order order) {
        RowOptions options =
                new RowOptions(0, Long.MAX_VALUE, OnDuplicate.ERROR, OnGap.DEFAULT, GapFill.of(OnGap.DEFAULT, order));
        return PreparedSeries.create(readings, options, Long::toString);
    }
}
