package io.arimadb.model.gaps;

import io.arimadb.model.Order;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The seasons that drawn values reproduce.
 *
 * @param periods distinct, above 1 and ascending
 * @param isDifferenced whether a seasonal difference makes the fit independent of a fixed seasonal shape
 */
public record Seasons(List<Integer> periods, boolean isDifferenced) {
    public static final Seasons NONE = new Seasons(List.of(), false);

    private static final int MAX_SEASON_COUNT = 8;
    private static final int MAX_SEASON_COUNT_OF_SEVERAL_PERIODS = 2;
    private static final int MAX_SEASONS_LENGTH = 1024;

    public static Seasons of(Order order) {
        List<Integer> periods = order.factors().stream()
                .map(Order.Factor::period)
                .filter(period -> period > 1)
                .distinct()
                .sorted()
                .toList();
        return new Seasons(
                periods, !periods.isEmpty() && order.listDifferencePeriods().contains(periods.getLast()));
    }

    /** Returns the first lags, and those that follow each sum of whole seasons, where a seasonal model has its weights. */
    public int[] listLags(int shortLagCount, int lagsPerSeason) {
        List<Integer> seasonLags = List.of(0);
        for (int period : periods) {
            int maxCount = periods.size() == 1 ? MAX_SEASON_COUNT : MAX_SEASON_COUNT_OF_SEVERAL_PERIODS;
            int seasonCount = Math.clamp(MAX_SEASONS_LENGTH / period, 1, maxCount);
            seasonLags = seasonLags.stream()
                    .flatMap(lag -> IntStream.rangeClosed(0, seasonCount).mapToObj(count -> lag + count * period))
                    .toList();
        }
        return seasonLags.stream()
                .flatMapToInt(lag -> IntStream.range(lag, lag + (lag == 0 ? shortLagCount + 1 : lagsPerSeason)))
                .distinct()
                .sorted()
                .toArray();
    }
}
