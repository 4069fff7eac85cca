package io.arimadb.model.forecast;

import static io.arimadb.model.FitAssertions.fitSequential;
import static io.arimadb.model.readings.TestReadings.toTimedSeries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.math.Stats;
import io.arimadb.model.FittedModel;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.plan.TimedSeries;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.hipparchus.distribution.continuous.FDistribution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Coverage of 95% intervals from origins that all have the same time of the week. */
class WeekdayCoverageTest {
    private static final int WEEK_ROW_COUNT = 336;
    private static final int FEEDER_WEEK_COUNT = 26;
    private static final int FEEDER_COUNT = 10;

    /** The weeks of a feeder before its first tested origin. */
    private static final int SETTLING_WEEK_COUNT = 9;

    private static final double[] VALUES = mergeFeeders();

    /** The origins are Monday at 00:00, Thursday at 11:00 and Saturday at 00:00. */
    @ParameterizedTest
    @CsvSource({
        "'(1,0,1)(1,0,0)[48]', 336, 0",
        "'(1,0,1)(1,0,0)[48]', 336, 0.02",
        "'(2,0,1)(0,1,1)[48]', 48, 0",
        "'(2,1,2)', 48, 0"
    })
    void intervalsCoverFromEachWeekday(String order, int stepCount, double missingFraction) {
        FittedModel model = fitSequential(VALUES, order);
        Random random = new Random(1);
        for (int weekOffset : new int[] {0, 3 * 48 + 22, 5 * 48}) {
            assertThat(listOrigins(weekOffset)
                            .mapToDouble(origin -> {
                                double[] values = Arrays.copyOfRange(VALUES, origin - 3000, origin + stepCount);
                                // The first rows condition the filter, and a backtest starts after a reading.
                                for (int row = 500; row < 2999; row++) {
                                    values[row] = random.nextDouble() < missingFraction ? Double.NaN : values[row];
                                }
                                return computeCoverage(model, values, stepCount);
                            })
                            .average())
                    .as("from row %d of the week", weekOffset)
                    .hasValueCloseTo(0.95, within(0.025));
        }
    }

    /** Each feeder starts on a Monday at 00:00, where a weekly MA term repeats the jump from the previous one. */
    @Test
    void intervalsCoverTheEchoOfAJump() {
        FittedModel model = fitSequential(VALUES, "(2,0,1)(1,0,1)[48](0,1,1)[336]");

        assertThat(listOrigins(0)
                        .mapToDouble(origin -> {
                            Forecaster.PooledForecast forecast = Forecaster.forecastFromEnd(
                                    model, toTimedSeries(Arrays.copyOf(VALUES, origin), 1), 1, 0.95);
                            ForecastStep step = forecast.recentVariance()
                                    .scaleIntervals(forecast.steps(), 0.95)
                                    .getFirst();
                            return VALUES[origin] >= step.lowerBound() && VALUES[origin] <= step.upperBound() ? 1 : 0;
                        })
                        .average())
                .hasValueCloseTo(0.95, within(0.05));
    }

    /**
     * The errors of one forecast are correlated, so 17 origins measure a feeder's coverage only to about 2.4 points. The feeders must not
     * differ by more than their own origins explain.
     */
    @Test
    void intervalsShrinkWithTheEchoOfAJump() {
        FittedModel model = fitSequential(VALUES, "(2,0,1)(1,0,1)[48](0,1,1)[336]");
        TimedSeries series = toTimedSeries(VALUES, 1);
        Backtest backtest = new Backtest(WEEK_ROW_COUNT, 1, 0.95, 0);
        int originCount = FEEDER_WEEK_COUNT - SETTLING_WEEK_COUNT;
        List<Stats> coverages = IntStream.range(0, FEEDER_COUNT)
                .mapToObj(feeder -> Stats.of(IntStream.range(SETTLING_WEEK_COUNT, FEEDER_WEEK_COUNT)
                        .map(week -> (feeder * FEEDER_WEEK_COUNT + week) * WEEK_ROW_COUNT)
                        .mapToDouble(origin -> backtest.run(model, series, origin, VarianceMode.RECENT)
                                .coverage())))
                .toList();

        Stats means = Stats.of(coverages.stream().mapToDouble(Stats::mean));
        double withinVariance =
                Stats.of(coverages.stream().mapToDouble(Stats::sampleVariance)).mean();
        assertThat(means.mean()).isBetween(0.93, 0.97);
        assertThat(originCount * means.sampleVariance() / withinVariance)
                .isLessThan(new FDistribution(FEEDER_COUNT - 1, FEEDER_COUNT * (originCount - 1))
                        .inverseCumulativeProbability(0.95));
    }

    private static IntStream listOrigins(int weekOffset) {
        return IntStream.range(0, FEEDER_COUNT * FEEDER_WEEK_COUNT)
                .filter(week -> (week + 1) % FEEDER_WEEK_COUNT > SETTLING_WEEK_COUNT)
                .map(week -> week * WEEK_ROW_COUNT + weekOffset);
    }

    /** Forecasts the last {@code stepCount} of {@code values}. */
    private static double computeCoverage(FittedModel model, double[] values, int stepCount) {
        TimedSeries series = toTimedSeries(values, 1);
        return new Backtest(stepCount, 1, 0.95, 0)
                .run(model, series, series.getValues().getRowCount() - stepCount, VarianceMode.RECENT)
                .coverage();
    }

    private static double[] mergeFeeders() {
        double[] feeder = new double[FEEDER_WEEK_COUNT * WEEK_ROW_COUNT];
        double[] values = new double[FEEDER_COUNT * feeder.length];
        for (int index = 0; index < FEEDER_COUNT; index++) {
            SeriesSpec spec = new SeriesSpec(
                    feeder.length, List.of(), 0, List.of(), 0, 1, index + 1, false, SeriesSpec.Shape.FEEDERS);
            new SeriesGenerator(spec).generateValues(feeder, feeder.length);
            System.arraycopy(feeder, 0, values, index * feeder.length, feeder.length);
        }
        return values;
    }
}
