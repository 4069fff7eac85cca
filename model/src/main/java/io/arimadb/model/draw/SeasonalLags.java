package io.arimadb.model.draw;

import io.arimadb.model.gaps.Seasons;
import java.util.List;
import java.util.stream.IntStream;

/** Selects the lags of the autoregression from which seasonal values are drawn. */
final class SeasonalLags {
    private static final int MAX_SEASON_COUNT = 8;
    private static final int MAX_SEASON_COUNT_OF_SEVERAL_PERIODS = 2;
    private static final int MAX_SEASONS_LENGTH = 1024;

    private SeasonalLags() {}

    /** Returns the first lags, and those that follow each sum of whole seasons, where a seasonal model has its weights. */
    static int[] listLags(Seasons seasons, int shortLagCount, int lagsPerSeason) {
        List<Integer> seasonLags = List.of(0);
        for (int period : seasons.periods()) {
            int maxCount = seasons.periods().size() == 1 ? MAX_SEASON_COUNT : MAX_SEASON_COUNT_OF_SEVERAL_PERIODS;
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
