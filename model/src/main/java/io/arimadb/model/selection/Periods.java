package io.arimadb.model.selection;

import io.arimadb.model.Order;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.summary.SeriesSummary;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Proposes the periods of seasonal factors. */
final class Periods {
    /** A period needs this many seasons of rows. */
    static final int MIN_SEASON_COUNT = 3;

    /** First differences with a larger autocorrelation at lag 1 are differenced again. */
    private static final double MAX_CORRELATION = 0.95;

    private static final int DAYS_PER_WEEK = 7;
    private static final int WEEKDAYS_PER_WEEK = 5;
    private static final int WEEKS_PER_YEAR = 52;
    private static final int MONTHS_PER_YEAR = 12;

    private Periods() {}

    /** Returns the day and the week, or for intervals of a week or more the year, in intervals of {@code grid}. */
    static List<Integer> listCalendarPeriods(TimeGrid grid, long rowCount) {
        long day = grid.keysPerDay();
        LongStream lengths = switch (grid.kind()) {
            case NONE -> LongStream.empty();
            case FIXED ->
                grid.step() < DAYS_PER_WEEK * day
                        ? LongStream.of(day, DAYS_PER_WEEK * day)
                        : LongStream.of(WEEKS_PER_YEAR * DAYS_PER_WEEK * day);
            case WEEKDAYS -> LongStream.of(day, WEEKDAYS_PER_WEEK * day);
            case MONTHS, BUSINESS_MONTHS -> LongStream.of(MONTHS_PER_YEAR);
            case HALF_MONTHS -> LongStream.of(2 * MONTHS_PER_YEAR);
        };
        return lengths.filter(length -> length % grid.step() == 0)
                .map(length -> length / grid.step())
                .filter(period -> period > 1 && period <= Math.min(Order.MAX_LAG / 2, rowCount / MIN_SEASON_COUNT))
                .mapToObj(Math::toIntExact)
                .toList();
    }

    /**
     * Returns the multiple of {@code basePeriod} whose own multiples have the most significant sum of autocovariances, in the differences. */
    static Optional<Integer> detectPeriod(ScreenedSeries series, int basePeriod) {
        if (series.getSegmentLength() <= 2L * MIN_SEASON_COUNT * basePeriod) {
            return Optional.empty();
        }
        int d = countDifferences(series);
        long length = series.getSegmentLength() - d;
        int maxLag = (int) Math.min(SeriesSummary.LEVELS.getFirst() - 1, length / 2);
        double[] autocovariances = series.computeAutocovariances(d, maxLag);
        // The multiples of a longer period also have the shorter one's autocovariance.
        double baseline = basePeriod == 1
                ? 0
                : selectMultiples(autocovariances, basePeriod).average().orElse(0);
        return IntStream.rangeClosed(2, (int) Math.min(maxLag, length / MIN_SEASON_COUNT) / basePeriod)
                .mapToObj(multiple -> multiple * basePeriod)
                .max(Comparator.comparingDouble(period -> selectMultiples(autocovariances, period)
                                .map(value -> value - baseline)
                                .sum()
                        / Math.sqrt(Math.floorDiv(maxLag, period))));
    }

    /** Returns the number of differences on which periods are tested. A remaining unit root would look like a season of any period. */
    static int countDifferences(ScreenedSeries series) {
        double[] autocovariances = series.computeAutocovariances(1, 1);
        return autocovariances[1] > MAX_CORRELATION * autocovariances[0] ? 2 : 1;
    }

    static DoubleStream selectMultiples(double[] autocovariances, int period) {
        return IntStream.iterate(period, lag -> lag < autocovariances.length, lag -> lag + period)
                .mapToDouble(lag -> autocovariances[lag]);
    }
}
