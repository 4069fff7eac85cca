package io.arimadb.benchmarks.analysts;

import io.arimadb.benchmarks.search.RandomOrders;
import java.util.List;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Option;

/** Draws the searches and writes of a run. Arrival times are uniform in the window, as in a Poisson process. */
final class Traffic {
    enum Scenario {
        /** Searches on all series, which are laid out. */
        BURST,
        /** One search on the largest series, which is cold, then searches on short series. */
        COLD_SORT,
        /** All searches start at once on the largest series, which is cold. */
        COLD_SERIES,
        /** Searches on the two largest series, during the writes of {@link SettlementTraffic}. */
        SETTLEMENT
    }

    private static final double APPEND_SHARE = 0.75;

    @Option(
            names = "--scenario",
            description = "BURST: laid-out series. COLD_SORT: short series during a sort of the largest."
                    + " COLD_SERIES: all searches at once on the largest, cold."
                    + " SETTLEMENT: the two largest series, with scattered corrections and late days.")
    Scenario scenario = Scenario.BURST;

    @Option(names = "--searches", description = "Searches in each run.")
    private int searchCount = 40;

    @Option(names = "--largest-share", description = "The share of a burst's searches that are on the largest series.")
    private double largestShare = 0.375;

    @Option(names = "--window", description = "Seconds within which a run's requests arrive.")
    double windowSeconds = 10;

    @Option(names = "--write-rate", description = "Appends and corrections per second, over all series.")
    private double writesPerSecond = 4;

    /** @param series all series, largest first */
    void scheduleRequests(OpenLoopRun run, List<Analyst> analysts, List<TrackedSeries> series, RandomGenerator random) {
        List<TrackedSeries> searchedSeries = switch (scenario) {
            case BURST -> series.subList(1, series.size());
            case COLD_SORT ->
                series.stream()
                        .filter(candidate -> candidate.getDefinition().isShort())
                        .toList();
            case COLD_SERIES -> series.subList(0, 1);
            case SETTLEMENT -> series;
        };
        if (scenario == Scenario.COLD_SORT) {
            run.scheduleSearch(0, analysts.getFirst(), series.getFirst(), RandomOrders.drawList(random));
        }
        for (int i = 0; i < searchCount; i++) {
            double seconds = scenario == Scenario.COLD_SERIES ? 0 : random.nextDouble() * windowSeconds;
            TrackedSeries searched = switch (scenario) {
                case BURST -> i < largestShare * searchCount ? series.getFirst() : drawSeries(searchedSeries, random);
                case COLD_SORT, COLD_SERIES -> drawSeries(searchedSeries, random);
                case SETTLEMENT -> searchedSeries.get(i % searchedSeries.size());
            };
            run.scheduleSearch(seconds, analysts.get(i % analysts.size()), searched, RandomOrders.drawList(random));
        }
        for (int i = 0; scenario != Scenario.SETTLEMENT && i < writesPerSecond * windowSeconds; i++) {
            scheduleWrite(run, drawSeries(series, random), random);
        }
    }

    private void scheduleWrite(OpenLoopRun run, TrackedSeries series, RandomGenerator random) {
        double seconds = random.nextDouble() * windowSeconds;
        if (random.nextDouble() < APPEND_SHARE) {
            run.scheduleWrite(seconds, "read and append", series, series::appendRows);
        } else {
            double position = random.nextDouble();
            run.scheduleWrite(seconds, "read and correct", series, client -> series.correctRows(client, position));
        }
    }

    private static TrackedSeries drawSeries(List<TrackedSeries> candidates, RandomGenerator random) {
        TrackedSeries selected = candidates.getFirst();
        double totalPopularity = 0;
        for (TrackedSeries candidate : candidates) {
            double popularity = candidate.getDefinition().getPopularity();
            totalPopularity += popularity;
            if (random.nextDouble(totalPopularity) < popularity) {
                selected = candidate;
            }
        }
        return selected;
    }
}
