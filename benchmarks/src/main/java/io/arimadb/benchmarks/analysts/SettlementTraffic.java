package io.arimadb.benchmarks.analysts;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Option;

/** The writes of the scenario {@link Traffic.Scenario#SETTLEMENT}. Each kind has a fixed interval and a random phase. */
final class SettlementTraffic {
    static final int SERIES_COUNT = 2;

    @Option(names = "--missing-share", description = "SETTLEMENT: the share of days that are missing at first.")
    double missingShare = 0.005;

    @Option(names = "--settled-days", description = "SETTLEMENT: the random days that one transaction replaces.")
    private int settledDayCount = 8000;

    @Option(names = "--settlement-interval", description = "SETTLEMENT: seconds between those on each series.")
    private double settlementSeconds = 45;

    @Option(names = "--late-days", description = "SETTLEMENT: the missing days that one transaction inserts.")
    private int lateDayCount = 500;

    @Option(names = "--late-interval", description = "SETTLEMENT: seconds between those on each series.")
    private double lateSeconds = 30;

    @Option(names = "--append-interval", description = "SETTLEMENT: seconds between appends of a day to each series.")
    private double appendSeconds = 5;

    void scheduleWrites(OpenLoopRun run, SettledSeries settled, double windowSeconds, RandomGenerator random) {
        TrackedSeries series = settled.getSeries();
        for (double seconds : drawTimes(settlementSeconds, windowSeconds, random)) {
            List<Day> days = settled.drawSettlement(settledDayCount);
            run.scheduleWrite(seconds, "settlement", series, client -> settled.commitSettlement(client, days));
        }
        for (double seconds : drawTimes(lateSeconds, windowSeconds, random)) {
            run.scheduleWrite(seconds, "late days", series, client -> settled.insertLateDays(client, lateDayCount));
        }
        for (double seconds : drawTimes(appendSeconds, windowSeconds, random)) {
            run.scheduleWrite(seconds, "append", series, settled::appendDay);
        }
    }

    private static double[] drawTimes(double intervalSeconds, double windowSeconds, RandomGenerator random) {
        return DoubleStream.iterate(
                        random.nextDouble(intervalSeconds),
                        seconds -> seconds < windowSeconds,
                        seconds -> seconds + intervalSeconds)
                .toArray();
    }
}
