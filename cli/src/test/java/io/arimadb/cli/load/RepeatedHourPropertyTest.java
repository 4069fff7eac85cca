package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadWithSeriesColumns;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.arimadb.cli.client.InvalidInputException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files generated from known instants are stored at those instants, or refused with advice that works. */
class RepeatedHourPropertyTest {
    private static final ZoneId ZONE = ZoneId.of("America/New_York");
    private static final Instant TRANSITION = Instant.parse("2024-11-03T06:00:00Z");
    /** Detecting the delimiter would take most of the time. */
    private static final String[] FILE_OPTIONS = {"--time-zone=" + ZONE, "--delimiter=,"};

    private static final int SEED_COUNT = 1500;
    private static final int[] REGRESSION_SEEDS = {2750, 3441, 4824, 8516, 8886};

    private enum RowOrder {
        BY_INSTANT,
        BY_SERIES,
        BY_SCHEDULED_TIME,
        SHUFFLED
    }

    private enum Jitter {
        NONE,
        POSITIVE,
        SYMMETRIC
    }

    private enum Defect {
        NONE,
        RESENT_ROW,
        MISSING_FIRST_OCCURRENCE
    }

    private enum Outcome {
        CORRECT,
        REFUSED,
        INCORRECT
    }

    private record Reading(int scheduledMinute, ZonedDateTime time, int seriesIndex) {
        boolean isAmbiguous() {
            return ZONE.getRules().getTransition(time.toLocalDateTime()) != null;
        }
    }

    /** The scheduled times are from {@code startMinute} to before {@code endMinute}, relative to the transition. */
    private record Scenario(
            int stepMinutes,
            int seriesCount,
            int startMinute,
            int endMinute,
            Jitter jitter,
            Defect defect,
            RowOrder order,
            boolean isDescending,
            boolean hasSeriesColumns) {
        /** Two equal times alone do not show their direction. */
        boolean hasExactInterval() {
            return defect == Defect.NONE
                    && order != RowOrder.SHUFFLED
                    && jitter == Jitter.NONE
                    && (endMinute > 60 || stepMinutes < 60);
        }

        /** Returns the --repeated-hour that describes the file, if one does. */
        Optional<String> findRule() {
            if (defect == Defect.MISSING_FIRST_OCCURRENCE) {
                return Optional.of("second");
            }
            // Beside a bound of the hour, symmetric jitter can leave an hourly series one row in it.
            boolean hasStepBack = defect == Defect.NONE
                    && order != RowOrder.SHUFFLED
                    && (jitter != Jitter.SYMMETRIC || stepMinutes < 60);
            return Optional.of(isDescending ? "descending" : "ascending").filter(_ -> hasStepBack);
        }
    }

    @TempDir
    Path directory;

    @Test
    void storesTrueInstantsOrRefuses() throws Exception {
        List<String> failures = new ArrayList<>();
        for (int seed : IntStream.concat(IntStream.range(0, SEED_COUNT), IntStream.of(REGRESSION_SEEDS))
                .toArray()) {
            Random random = new Random(seed);
            Scenario scenario = generateScenario(random);
            List<Reading> readings = generateReadings(scenario, random);
            boolean areSeriesKnown = scenario.hasSeriesColumns || scenario.seriesCount == 1;
            Outcome outcome = loadReadings(readings, scenario.hasSeriesColumns, false);
            if (outcome == Outcome.INCORRECT
                    || (outcome == Outcome.REFUSED && areSeriesKnown && scenario.hasExactInterval())) {
                failures.add("seed=%d: %s, %s".formatted(seed, outcome, scenario));
            } else if (outcome == Outcome.REFUSED) {
                Outcome advisedOutcome = scenario.findRule().isPresent()
                        ? loadReadings(
                                readings,
                                true,
                                false,
                                "--repeated-hour=" + scenario.findRule().get())
                        : loadReadings(readings, false, true);
                if (advisedOutcome != Outcome.CORRECT) {
                    failures.add("seed=%d: %s with the advice, %s".formatted(seed, advisedOutcome, scenario));
                }
            }
        }
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "2, 3000, 0, 0, 0",
        "2, 3, 0, 0, 0",
        "2, 0, 9, 0, 0",
        "2, 3000, 0, 0.3, 0",
        "24, 3000, 0, 0.3, 0",
        "24, 600, 9, 0.3, 0",
        "24, 3180, 0, 0, 0.25",
        "2, 3180, 0, 0, 0.1"
    })
    void loadsHourlySeriesInDeclaredOrder(
            int hoursBefore, int phaseSeconds, int maxDelaySeconds, double missingShare, double extraShare)
            throws Exception {
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed);
            List<Instant> times = new ArrayList<>();
            for (int hour = -hoursBefore; hour < 23; hour++) {
                Instant time =
                        TRANSITION.plusSeconds(3600L * hour + phaseSeconds + random.nextInt(maxDelaySeconds + 1));
                if (random.nextDouble() < extraShare) {
                    times.add(time.minusSeconds(60L * random.nextInt(5, 50)));
                }
                if (hour == -1 || hour == 0 || random.nextDouble() >= missingShare) {
                    times.add(time);
                }
            }
            List<String> lines = new ArrayList<>(List.of("time,humidity,kw"));
            times.forEach(time ->
                    lines.add("%tF %<tT,%d,%d".formatted(time.atZone(ZONE), random.nextInt(100), computeValue(time))));
            LoadedFile loaded = LoadedFile.loadIntoNewTable(
                    Files.write(directory.resolve("seed" + seed + ".csv"), lines),
                    "--time-zone=" + ZONE,
                    "--repeated-hour=ascending");

            assertThat(loaded.rows())
                    .as("seed=%d", seed)
                    .hasSameSizeAs(times)
                    .allMatch(row ->
                            row.endsWith("|" + computeValue(loaded.getTime(row).toInstant(ZoneOffset.UTC))));
        }
    }

    private static Scenario generateScenario(Random random) {
        List<Integer> range = chooseValue(random, List.of(List.of(-60, 60), List.of(-120, 1380), List.of(-900, 900)));
        int stepMinutes = chooseValue(random, List.of(5, 15, 20, 30, 60, 60, 60));
        boolean hasOnlyRepeatedHour = range.getLast() == 60;
        // A permutation of so few rows can equal an ascending file of other instants.
        List<RowOrder> orders = List.of(RowOrder.values()).subList(0, hasOnlyRepeatedHour ? 3 : 4);
        return new Scenario(
                stepMinutes,
                1 + random.nextInt(3),
                range.getFirst(),
                range.getLast(),
                chooseValue(random, List.of(Jitter.values())),
                chooseValue(random, List.of(Defect.values())),
                chooseValue(random, orders),
                random.nextBoolean() && !(hasOnlyRepeatedHour && stepMinutes == 60),
                random.nextBoolean());
    }

    private static List<Reading> generateReadings(Scenario scenario, Random random) {
        int maxJitterSeconds = scenario.jitter == Jitter.NONE ? 0 : chooseValue(random, List.of(9, 25));
        int minJitterSeconds = scenario.jitter == Jitter.SYMMETRIC ? -maxJitterSeconds : 0;
        List<Reading> readings = new ArrayList<>();
        for (int seriesIndex = 0; seriesIndex < scenario.seriesCount; seriesIndex++) {
            for (int minute = scenario.startMinute; minute < scenario.endMinute; minute += scenario.stepMinutes) {
                Instant time =
                        TRANSITION.plusSeconds(60L * minute + random.nextInt(minJitterSeconds, maxJitterSeconds + 1));
                readings.add(new Reading(minute, time.atZone(ZONE), seriesIndex));
            }
        }
        if (scenario.defect == Defect.RESENT_ROW) {
            Reading resentReading = chooseValue(
                    random,
                    readings.stream()
                            .filter(reading -> Math.abs(reading.scheduledMinute) <= 60)
                            .toList());
            readings.add(readings.indexOf(resentReading), resentReading);
        } else if (scenario.defect == Defect.MISSING_FIRST_OCCURRENCE) {
            readings.removeIf(
                    reading -> reading.isAmbiguous() && reading.time.toInstant().isBefore(TRANSITION));
        }
        switch (scenario.order) {
            case BY_INSTANT -> readings.sort(Comparator.comparing(Reading::time));
            case BY_SERIES -> readings.sort(Comparator.comparingInt(Reading::seriesIndex));
            case BY_SCHEDULED_TIME -> readings.sort(Comparator.comparingInt(Reading::scheduledMinute));
            case SHUFFLED -> Collections.shuffle(readings, random);
        }
        if (readings.isEmpty()) {
            return generateReadings(scenario, random);
        }
        return scenario.isDescending ? readings.reversed() : readings;
    }

    private Outcome loadReadings(
            List<Reading> readings, boolean hasSeriesColumns, boolean hasOffsets, String... options) throws Exception {
        List<String> lines = new ArrayList<>(List.of("time,meter,kw"));
        for (Reading reading : readings) {
            ZonedDateTime time = reading.time;
            lines.add("%tF %<tT%s,M%d,%d"
                    .formatted(
                            time,
                            hasOffsets && (time.getHour() == 1 || time.getHour() == 2) ? time.getOffset() : "",
                            reading.seriesIndex,
                            computeValue(time.toInstant())));
        }
        Path file = Files.write(directory.resolve("data.csv"), lines);
        try {
            LoadedFile loaded = loadWithSeriesColumns(
                    null,
                    hasSeriesColumns ? List.of(1) : List.of(),
                    file,
                    ObjectArrays.concat(options, FILE_OPTIONS, String.class));
            assertThat(loaded.rows()).hasSameSizeAs(readings);
            return loaded.rows().stream()
                            .allMatch(row -> row.endsWith(
                                    "|" + computeValue(loaded.getTime(row).toInstant(ZoneOffset.UTC))))
                    ? Outcome.CORRECT
                    : Outcome.INCORRECT;
        } catch (InvalidInputException e) {
            assertThat(e).hasMessageContainingAll("show this time twice", "--series-columns", "UTC offsets");
            return Outcome.REFUSED;
        }
    }

    /** Returns a reading that identifies {@code time}. */
    private static long computeValue(Instant time) {
        return 500_000 + time.getEpochSecond() - TRANSITION.getEpochSecond();
    }

    private static <T> T chooseValue(Random random, List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
