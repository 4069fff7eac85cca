package io.arimadb.benchmarks.analysts;

import com.google.common.collect.ImmutableList;
import io.arimadb.benchmarks.Measurements;
import io.arimadb.benchmarks.analysts.Traffic.Scenario;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Prints the waits, throughput and redistribution of each run, and the waits of all runs together. */
final class SearchReport {
    private static final int INTERVALS_PER_WINDOW = 10;
    private static final int SLOWEST_SEARCH_COUNT = 3;

    private final Measurements totalWaits = new Measurements();
    private final Traffic traffic;
    private final boolean printsTimeline;

    SearchReport(Traffic traffic, boolean printsTimeline) {
        this.traffic = traffic;
        this.printsTimeline = printsTimeline;
    }

    void printRun(List<CompletedSearch> searches) {
        Measurements waits = new Measurements();
        addWaits(waits, searches);
        addWaits(totalWaits, searches);
        waits.printSummary();
        printThroughput(searches);
        printRedistribution(selectLargestSeries(searches));
        if (printsTimeline) {
            printTimeline(searches);
        }
        searches.stream()
                .sorted(Comparator.comparingDouble(CompletedSearch::getWaitSeconds)
                        .reversed())
                .limit(SLOWEST_SEARCH_COUNT)
                .forEach(search -> System.out.printf(
                        "slow: %.3f s on %s, scheduled at %.1f s, passes %s%n",
                        search.getWaitSeconds(),
                        search.series().getDefinition().getTableName(),
                        search.scheduledSeconds(),
                        search.result().passCounts()));
    }

    void printTotals() {
        totalWaits.printSummary();
    }

    private void addWaits(Measurements waits, List<CompletedSearch> searches) {
        double sortEndSeconds = findEndSeconds(selectLargestSeries(searches));
        Comparator<CompletedSearch> largestFirst = Comparator.comparingInt(
                search -> search.series().getDefinition().index());
        for (CompletedSearch search : ImmutableList.sortedCopyOf(largestFirst, searches)) {
            SeriesDefinition definition = search.series().getDefinition();
            waits.addTiming("all searches", search.getWaitSeconds());
            waits.addTiming(definition.getSizeClass(), search.getWaitSeconds());
            if (traffic.scenario == Scenario.COLD_SORT
                    && definition.isShort()
                    && search.scheduledSeconds() < sortEndSeconds) {
                waits.addTiming("  during the cold search", search.getWaitSeconds());
            }
            double relativeTime = search.scheduledSeconds() / traffic.windowSeconds;
            if (traffic.scenario == Scenario.SETTLEMENT && (relativeTime < 0.1 || relativeTime >= 0.9)) {
                waits.addTiming(
                        relativeTime < 0.1 ? "  in the first tenth" : "  in the last tenth", search.getWaitSeconds());
            }
        }
    }

    private void printThroughput(List<CompletedSearch> searches) {
        double intervalSeconds = Math.max(1, traffic.windowSeconds / INTERVALS_PER_WINDOW);
        int[] scheduledCounts = new int[(int) (findEndSeconds(searches) / intervalSeconds) + 1];
        int[] finishedCounts = new int[scheduledCounts.length];
        for (CompletedSearch search : searches) {
            scheduledCounts[(int) (search.scheduledSeconds() / intervalSeconds)]++;
            finishedCounts[(int) (search.finishedSeconds() / intervalSeconds)]++;
        }
        System.out.printf("scheduled per %.1f s: %s%n", intervalSeconds, Arrays.toString(scheduledCounts));
        System.out.printf("finished per %.1f s:  %s%n", intervalSeconds, Arrays.toString(finishedCounts));
    }

    private static void printTimeline(List<CompletedSearch> searches) {
        searches.stream()
                .sorted(Comparator.comparingDouble(CompletedSearch::scheduledSeconds))
                .forEach(search -> System.out.printf(
                        "at %6.1f s on %s: %8.3f s, %,15d bytes moved, passes %s%n",
                        search.scheduledSeconds(),
                        search.series().getDefinition().getTableName(),
                        search.getWaitSeconds(),
                        search.result().bytesRedistributed(),
                        search.result().passCounts()));
    }

    private static void printRedistribution(List<CompletedSearch> searches) {
        double bytesPerRow = searches.stream()
                .mapToDouble(search -> (double) search.result().bytesRedistributed()
                        / search.series().getRowCount(0))
                .sum();
        System.out.printf(
                "%d searches on the largest series redistributed %.3f bytes per row in all%n",
                searches.size(), bytesPerRow);
    }

    private static List<CompletedSearch> selectLargestSeries(List<CompletedSearch> searches) {
        return searches.stream()
                .filter(search -> search.series().getDefinition().index() == 0)
                .toList();
    }

    private static double findEndSeconds(List<CompletedSearch> searches) {
        return searches.stream()
                .mapToDouble(CompletedSearch::finishedSeconds)
                .max()
                .orElse(0);
    }
}
