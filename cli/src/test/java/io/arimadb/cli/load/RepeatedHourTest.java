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
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The hour that repeats in autumn loads only with offsets, suffixes, an exact interval or --repeated-hour. */
class RepeatedHourTest {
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
    @CsvSource({"120, 0, 120, -60, false", "180, -60, 120, -60, true", "30, 7, 60, 51, true", "60, 0, 60, 0, true"})
    void severalSeriesNeedSeriesColumns(
            int firstStep, int firstPhase, int secondStep, int secondPhase, boolean isSortedByTime) throws Exception {
        addSeries("A", firstStep, firstPhase);
        addSeries("B", secondStep, secondPhase);
        if (isSortedByTime) {
            readings.sort(Comparator.comparingInt(Reading::minute));
        }
        assertNeedsOffsets();
        assertInstants(loadWithSeriesColumns(null, List.of(1), writeFile(Reading::getLocalTime), ZONE_OPTION));
    }

    @Test
    void refusesUndeclaredStationsWithFewRows() throws Exception {
        addSeries("A", 120, 0);
        addSeries("B", 120, -60);
        readings.removeIf(reading -> Math.abs(reading.minute) > 150);
        assertNeedsOffsets();
    }

    @Test
    void refusesUndeclaredStationsInTheNinthColumn() throws Exception {
        addSeries("A", 120, 0);
        addSeries("B", 120, -60);
        Path file = writeFile(reading -> reading.getLocalTime() + ("," + reading.minute + ".5").repeat(7));
        Files.writeString(file, Files.readString(file).replace("time,", "time,x0,x1,x2,x3,x4,x5,x6,"));
        assertThatThrownBy(() -> loadIntoNewTable(file, ZONE_OPTION)).hasMessageContaining("--series-columns");
        assertInstants(loadWithSeriesColumns(null, List.of(8), file, ZONE_OPTION));
    }

    @Test
    void refusalProposesColumnThatSeparatesTheRows() throws Exception {
        addSeries("A", 30, 0);
        addSeries("B", 30, 0);
        assertThatThrownBy(() -> loadIntoNewTable(writeFile(Reading::getLocalTime), ZONE_OPTION))
                .hasMessageContaining("--series-columns station");
    }

    @ParameterizedTest
    @CsvSource({"15, first, 0", "60, first, 0", "30, second, -60", "60, second, -60"})
    void singleOccurrenceNeedsOption(int stepMinutes, String occurrence, int firstMissingMinute) throws Exception {
        addSeries("A", stepMinutes, 0);
        readings.removeIf(reading -> reading.minute >= firstMissingMinute && reading.minute < firstMissingMinute + 60);
        assertNeedsOffsets();
        assertInstants(loadWithRules(occurrence));

        Collections.shuffle(readings, new Random(1));
        assertNeedsOffsets();
        assertInstants(loadWithRules(occurrence));
    }

    @ParameterizedTest
    @CsvSource({"15, 1, first", "60, 1, first", "180, 1, first", "1440, 1, first", "15, -1, second", "180, -1, second"})
    void seriesThatEndsOrStartsInTheHourNeedsOption(int stepMinutes, int removedSide, String occurrence)
            throws Exception {
        addSeries("A", stepMinutes, removedSide > 0 ? -60 : 0);
        readings.removeIf(reading -> (reading.minute >= 0) == (removedSide > 0));
        assertNeedsOffsets();
        assertInstants(loadWithRules(occurrence));
    }

    @ParameterizedTest
    @ValueSource(ints = {-75, -60, -15, 0, 30, 60})
    void missingRowNeedsDeclaredOrder(int missingMinute) throws Exception {
        addSeries("A", 15, 0);
        readings.remove(new Reading("A", missingMinute));
        assertNeedsOffsets();
        assertInstants(loadWithRules("ascending"));

        Collections.reverse(readings);
        assertNeedsOffsets();
        assertInstants(loadWithRules("descending"));
    }

    @Test
    void declaredOrderDoesNotOverrideRowsThatContradictIt() throws Exception {
        addSeries("A", 15, 0);
        readings.remove(new Reading("A", 30));
        assertThatThrownBy(() -> loadWithRules("descending")).hasMessageContaining("show this time twice");
    }

    @Test
    void appliesRulesInOrderToEachSeries() throws Exception {
        addSeries("A", 15, 0);
        addSeries("B", 15, 0);
        addSeries("C", 120, 0);
        readings.remove(new Reading("A", 30));
        readings.removeIf(reading -> reading.label.equals("B") && reading.minute >= 0 && reading.minute < 60);
        assertThatThrownBy(() -> loadWithRules("ascending")).hasMessageContaining("show this time twice");
        assertThatThrownBy(() -> loadWithRules("first")).hasMessageContaining("--repeated-hour ascending,first");
        assertInstants(loadWithRules("ascending,first"));
    }

    @ParameterizedTest
    @CsvSource({"120, 0", "180, 0", "1440, 0", "120, 37", "30, 0"})
    void refusesResentRow(int stepMinutes, int resentMinute) throws Exception {
        addSeries("A", stepMinutes, resentMinute);
        Reading resentReading = new Reading("A", resentMinute);
        readings.add(readings.indexOf(resentReading), resentReading);
        assertNeedsOffsets();
    }

    @ParameterizedTest
    @ValueSource(strings = {"A", "B"})
    void refusesOnlyTheHourFromTwoSeriesOrSentTwice(String secondLabel) throws Exception {
        for (String label : List.of("A", secondLabel)) {
            readings.addAll(List.of(new Reading(label, 0), new Reading(label, 30)));
        }

        assertNeedsOffsets();
    }

    @Test
    void refusesFileSortedByLocalTime() throws Exception {
        addSeries("A", 30, 0);
        readings.sort(Comparator.comparing(Reading::getLocalTime));
        assertNeedsOffsets();
        assertThatThrownBy(() -> loadWithRules("ascending")).hasMessageContaining("show this time twice");
    }

    @Test
    void resolvesMissingRowsOfUndeclaredSeriesBySuffixes() throws Exception {
        addSeries("A", 30, 0);
        addSeries("B", 30, 0);
        readings.remove(new Reading("A", 0));
        assertInstants(loadIntoNewTable(
                writeFile(reading -> reading.getLocalTime() + (reading.minute == 0 || reading.minute == 30 ? "*" : "")),
                ZONE_OPTION));
    }

    @Test
    void refusesRepeatedTimeWithoutSuffixBesideSuffixedOne() throws Exception {
        addSeries("A", 15, 0);
        readings.remove(new Reading("A", -15));
        Path file = writeFile(reading -> reading.getLocalTime() + (reading.minute == 0 ? "*" : ""));
        assertThatThrownBy(() -> loadIntoNewTable(file, ZONE_OPTION)).hasMessageContaining("show this time twice");
        assertInstants(loadIntoNewTable(file, ZONE_OPTION, "--repeated-hour=ascending"));
    }

    @Test
    void refusesIntervalEndWhoseSuffixedRowIsMissing() throws Exception {
        addSeries("A", 15, 0);
        readings.remove(new Reading("A", 60));
        Path file = writeFile(Reading::formatIntervalEnd);
        assertThatThrownBy(() -> loadIntoNewTable(file, ZONE_OPTION)).hasMessageContaining("show this time twice");
        assertInstants(loadIntoNewTable(file, ZONE_OPTION, "--repeated-hour=ascending"));
    }

    @Test
    void resolvesHourlySeriesOfIntervalStartsBesideOneOfEnds() throws Exception {
        addSeries("A", 60, 0);
        addSeries("B", 60, 0);
        Path file = writeFile(reading -> reading.getLocalTime().plusHours(reading.equals(new Reading("B", 0)) ? 1 : 0));
        assertInstants(loadWithSeriesColumns(null, List.of(1), file, ZONE_OPTION));
    }

    @Test
    void missingClockPeriodNeedsDeclaredOrder() throws Exception {
        addSeries("A", 30, 0);
        addSeries("B", 30, 0);
        readings.remove(new Reading("B", 0));
        Path file = writeFile(reading -> reading.getTime().toLocalDate() + ","
                + (reading.getTime().toLocalTime().toSecondOfDay() / 1800 + 1));
        Files.writeString(file, Files.readString(file).replace("time,", "date,period,"));
        String options = ZONE_OPTION + " --period-column=period --period-minutes=30";
        assertThatThrownBy(() -> loadWithSeriesColumns(null, List.of(2), file, options.split(" ")))
                .hasMessageContaining("--repeated-hour");
        assertInstants(
                loadWithSeriesColumns(null, List.of(2), file, (options + " --repeated-hour=ascending").split(" ")));
    }

    @Test
    void resolvesSuffixedSeriesAgainstDirectionOfFile() throws Exception {
        for (String label : List.of("A", "B", "C")) {
            for (int index = 0; index <= 60; index++) {
                readings.add(new Reading(label, 30 - 10 * (label.equals("B") ? 60 - index : index)));
            }
        }
        assertInstants(loadWithSeriesColumns(null, List.of(1), writeFile(Reading::formatIntervalEnd), ZONE_OPTION));
    }

    /** The file has several parts, and a series' neighbors of the hour are in other parts than its rows in the hour. */
    @Test
    void findsNeighborsInOtherPartsOfTheFile() throws Exception {
        for (int minute = -360; minute <= 360; minute += 120) {
            for (int series = 0; series < 20_000; series++) {
                readings.add(new Reading("S" + series, minute - series % 2 * 60));
            }
        }
        assertInstants(loadWithSeriesColumns(null, List.of(1), writeFile(Reading::getLocalTime), ZONE_OPTION));
    }

    private void addSeries(String label, int stepMinutes, int phaseMinutes) {
        for (int index = -4320 / stepMinutes; index <= 4320 / stepMinutes; index++) {
            readings.add(new Reading(label, index * stepMinutes + phaseMinutes));
        }
    }

    private LoadedFile loadWithRules(String rules) throws Exception {
        return loadWithSeriesColumns(
                null, List.of(1), writeFile(Reading::getLocalTime), ZONE_OPTION, "--repeated-hour=" + rules);
    }

    private void assertNeedsOffsets() throws Exception {
        assertThatThrownBy(() -> loadIntoNewTable(writeFile(Reading::getLocalTime), ZONE_OPTION))
                .hasMessageContainingAll("line ", "2024-11-03T0", "--series-columns", "--repeated-hour", "UTC offsets");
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
