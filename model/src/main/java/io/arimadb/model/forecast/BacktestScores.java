package io.arimadb.model.forecast;

import java.util.ArrayList;
import java.util.List;

/** Adds up the errors of a {@link Backtest}, in all and by group. Not thread-safe. */
final class BacktestScores {
    private final Backtest backtest;
    private final int naivePeriod;
    private final Sums total = new Sums(0, 0, 0);
    private final List<Sums> groups = new ArrayList<>();

    private final class Sums {
        final int origin;
        final int step;
        final long firstKey;
        final Accuracy.Builder model = new Accuracy.Builder();
        final Accuracy.Builder naive = new Accuracy.Builder();
        int coveredCount;

        Sums(int origin, int step, long firstKey) {
            this.origin = origin;
            this.step = step;
            this.firstKey = firstKey;
        }

        void addForecast(double reading, double forecast, double naiveForecast, boolean isCovered) {
            model.addForecast(forecast, reading);
            naive.addForecast(naiveForecast, reading);
            coveredCount += isCovered ? 1 : 0;
        }

        BacktestResult toResult(int recentOriginCount, List<BacktestResult.Group> subgroups) {
            return new BacktestResult(
                    backtest.originCount(),
                    backtest.stepCount(),
                    model.getCount(),
                    model.build(),
                    (double) coveredCount / model.getCount(),
                    recentOriginCount,
                    naivePeriod,
                    naive.build(),
                    subgroups);
        }
    }

    BacktestScores(Backtest backtest, int naivePeriod) {
        this.backtest = backtest;
        this.naivePeriod = naivePeriod;
    }

    /**
     * @param index counts the forecasts of all origins, each of which is added once and in order
     * @param key the forecast's time; needed only for a grouping by origin or time
     * @param reading NaN if it is missing
     */
    void addForecast(int index, long key, double reading, double forecast, double naiveForecast, boolean isCovered) {
        total.addForecast(reading, forecast, naiveForecast, isCovered);
        Backtest.Grouping grouping = backtest.grouping();
        if (grouping == Backtest.Grouping.NONE) {
            return;
        }
        int origin = index / backtest.stepCount();
        int step = index % backtest.stepCount();
        int groupIndex = switch (grouping) {
            case STEP -> step;
            case ORIGIN -> origin;
            default -> index;
        };
        if (groupIndex == groups.size()) {
            groups.add(new Sums(
                    grouping == Backtest.Grouping.STEP ? 0 : origin + 1,
                    grouping == Backtest.Grouping.ORIGIN ? 0 : step + 1,
                    key));
        }
        groups.get(groupIndex).addForecast(reading, forecast, naiveForecast, isCovered);
    }

    BacktestResult toResult(int recentOriginCount) {
        return total.toResult(
                recentOriginCount,
                groups.stream()
                        .filter(group -> group.model.getCount() > 0)
                        .map(group -> new BacktestResult.Group(
                                group.origin, group.step, group.firstKey, group.toResult(0, List.of())))
                        .toList());
    }
}
