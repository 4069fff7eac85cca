package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadWithSeriesColumns;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A file that fits several assignments of the repeated hour is refused, and loads with the advised change. */
class AmbiguousHourTest {
    private static final ZoneId ZONE = ZoneId.of("America/New_York");
    private static final String ZONE_OPTION = "--time-zone=" + ZONE;
    private static final Instant TRANSITION = Instant.parse("2024-11-03T06:00:00Z");

    /** {@code minute} is relative to the transition, and is also the value of the reading. */
    private record Reading(String label, int minute) {
        ZonedDateTime getTime() {
            return TRANSITION.plusSeconds(60L * minute).atZone(ZONE);
        }

        LocalDateTime getLocalTime() {
            return getTime().toLocalDateTime();
        }

        String formatIntervalEnd() {
            return getLocalTime().plusHours(minute == 0 ? 1 : 0) + (minute > 0 && minute <= 60 ? "*" : "");
        }
    }

    @TempDir
    Path directory;

    private final List<Reading> readings = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"120, 0, 120, -60, false", "180, -60, 120, -60, true"})
    void refusesUndetectedStationsThatWouldExchangeOccurrences(
            int firstStep, int firstPhase, int secondStep, int secondPhase, boolean isSortedByTime) throws Exception {
        addSeries("A", firstStep, firstPhase);
        addSeries("B", secondStep, secondPhase);
        if (isSortedByTime) {
            readings.sort(Comparator.comparingInt(Reading::minute));
        }
        assertNeedsOffsets("whether the column \"station\" identifies a series");
        assertInstants(loadWithSeriesColumns(null, List.of(1), writeFile(Reading::getLocalTime), ZONE_OPTION));
    }

    @Test
    void resolvesSortedStationsOfDifferentIntervals() throws Exception {
        addSeries("A", 30, 7);
        addSeries("B", 120, -40);
        addSeries("C", 60, 51);
        readings.sort(Comparator.comparingInt(Reading::minute));
        assertInstants(loadIntoNewTable(writeFile(Reading::getLocalTime), ZONE_OPTION));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.3, 1})
    void resolvesSeriesWithChangingStatusAndLateRow(double changeProbability) throws Exception {
        for (int seed = 0; seed < 30; seed++) {
            Random random = new Random(seed);
            readings.clear();
            int status = 0;
            for (int minute = -1800; minute < 1800; minute += 60) {
                status = random.nextDouble() < changeProbability ? random.nextInt(3) : status;
                readings.add(new Reading("S" + status, minute));
            }
            readings.add(readings.remove(3));
            assertInstants(loadIntoNewTable(writeFile(Reading::getLocalTime), ZONE_OPTION));
        }
    }

    @ParameterizedTest
    @CsvSource({"120, 0", "180, 0", "1440, 0", "120, 37"})
    void refusesResentRowOfLongInterval(int stepMinutes, int resentMinute) throws Exception {
        addSeries("A", stepMinutes, resentMinute);
        resendReading(new Reading("A", resentMinute));
        assertNeedsOffsets("one reading or two");
    }

    @Test
    void keepsResentRowInOneOccurrenceBesideHourlyStation() throws Exception {
        addSeries("A", 60, 17);
        addSeries("B", 180, -12);
        readings.sort(Comparator.comparingInt(Reading::minute));
        resendReading(new Reading("B", -12));
        assertInstants(loadIntoNewTable(writeFile(Reading::getLocalTime), ZONE_OPTION));
    }

    @ParameterizedTest
    @ValueSource(ints = {-60, -30, 0, 30})
    void refusesFileSortedByLocalTimeThatLacksRow(int missingMinute) throws Exception {
        addSeries("A", 30, 0);
        readings.remove(new Reading("A", missingMinute));
        readings.sort(Comparator.comparing(Reading::getLocalTime));
        assertNeedsOffsets("lacks a row");
    }

    @ParameterizedTest
    @ValueSource(ints = {-60, -30, 0, 30})
    void resolvesMissingRowIfAnotherSeriesShowsOrderOfInstants(int missingMinute) throws Exception {
        addSeries("A", 30, 0);
        addSeries("B", 30, 0);
        readings.remove(new Reading("A", missingMinute));
        assertInstants(loadIntoNewTable(writeFile(Reading::getLocalTime), ZONE_OPTION));
    }

    @ParameterizedTest
    @CsvSource({"120, 1", "180, 1", "360, 1", "1440, 1", "180, -1", "1440, -1"})
    void refusesLongIntervalThatEndsOrStartsInFirstOccurrence(int stepMinutes, int removedSide) throws Exception {
        addSeries("A", stepMinutes, -60);
        readings.removeIf(reading -> Integer.signum(reading.minute + 60) == removedSide);
        assertNeedsOffsets("continues the interval");
    }

    @Test
    void resolvesMissingRowBySuffixes() throws Exception {
        addSeries("A", 30, 0);
        readings.remove(new Reading("A", 0));
        assertInstants(loadIntoNewTable(
                writeFile(reading -> reading.getLocalTime() + (reading.minute == 30 ? "*" : "")), ZONE_OPTION));
    }

    @Test
    void resolvesHourlySeriesOfIntervalStartsBesideOneOfEnds() throws Exception {
        addSeries("A", 60, 0);
        addSeries("B", 60, 0);
        Path file = writeFile(reading -> reading.getLocalTime().plusHours(reading.equals(new Reading("B", 0)) ? 1 : 0));
        assertInstants(loadIntoNewTable(file, ZONE_OPTION));
    }

    @Test
    void resolvesMissingPeriodIfAnotherSeriesShowsOrderOfInstants() throws Exception {
        addSeries("A", 30, 0);
        addSeries("B", 30, 0);
        readings.remove(new Reading("B", 0));
        Path file = writeFile(reading -> reading.getTime().toLocalDate() + ","
                + (reading.getTime().toLocalTime().toSecondOfDay() / 1800 + 1));
        Files.writeString(file, Files.readString(file).replace("time,", "date,period,"));
        assertInstants(loadIntoNewTable(file, ZONE_OPTION, "--period-column=period", "--period-minutes=30"));
    }

    @Test
    void resolvesSuffixedSeriesAgainstDirectionOfFile() throws Exception {
        for (String label : List.of("A", "B", "C")) {
            for (int index = 0; index <= 60; index++) {
                readings.add(new Reading(label, 30 - 10 * (label.equals("B") ? 60 - index : index)));
            }
        }
        assertInstants(loadIntoNewTable(writeFile(Reading::formatIntervalEnd), ZONE_OPTION));
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/loader/clock-change-order.md", withExceptions = AssertionError.class)
    void refusesUndetectedStationsWithFewRows() throws Exception {
        addSeries("A", 120, 0);
        addSeries("B", 120, -60);
        readings.removeIf(reading -> Math.abs(reading.minute) > 150);
        assertNeedsOffsets("identifies a series");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/loader/clock-change-order.md", withExceptions = AssertionError.class)
    void refusesUndetectedStationsInTheNinthColumn() throws Exception {
        addSeries("A", 120, 0);
        addSeries("B", 120, -60);
        Path file = writeFile(reading -> reading.getLocalTime() + ("," + reading.minute + ".5").repeat(7));
        Files.writeString(file, Files.readString(file).replace("time,", "time,x0,x1,x2,x3,x4,x5,x6,"));
        assertThatThrownBy(() -> loadIntoNewTable(file, ZONE_OPTION)).hasMessageContaining("identifies a series");
    }

    private void addSeries(String label, int stepMinutes, int phaseMinutes) {
        for (int index = -4320 / stepMinutes; index <= 4320 / stepMinutes; index++) {
            readings.add(new Reading(label, index * stepMinutes + phaseMinutes));
        }
    }

    private void resendReading(Reading reading) {
        readings.add(readings.indexOf(reading), reading);
    }

    private void assertNeedsOffsets(String reason) throws Exception {
        assertThatThrownBy(() -> loadIntoNewTable(writeFile(Reading::getLocalTime), ZONE_OPTION))
                .hasMessageContainingAll("line ", "2024-11-03T01:", reason, "UTC offsets");
        assertInstants(loadIntoNewTable(
                writeFile(reading ->
                        Math.abs(reading.minute) <= 60 ? reading.getTime().toOffsetDateTime() : reading.getLocalTime()),
                ZONE_OPTION));
    }

    private void assertInstants(LoadedFile loaded) {
        assertThat(loaded.rows())
                .hasSameSizeAs(readings)
                .allMatch(row -> row.endsWith("|"
                        + ChronoUnit.MINUTES.between(
                                TRANSITION, loaded.getTime(row).toInstant(ZoneOffset.UTC))));
    }

    private Path writeFile(Function<Reading, Object> timeFunction) throws IOException {
        List<String> lines = new ArrayList<>(List.of("time,station,v"));
        readings.forEach(
                reading -> lines.add(timeFunction.apply(reading) + "," + reading.label + "," + reading.minute));
        return Files.write(directory.resolve("data.csv"), lines);
    }
}
