package io.arimadb.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A time that names its zone is stored at its instant, or is refused. */
class ZoneSuffixTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "2012-06-01 12:00 MSK, Europe/Moscow, 2012-06-01T08:00",
        "2014-10-26 00:30 MSK, Europe/Moscow, 2014-10-25T20:30",
        "2024-06-01 12:00 MSK, , 2024-06-01T09:00",
        "2024-06-01 12:00 cst, Asia/Shanghai, 2024-06-01T04:00",
        "2024-06-01 12:00 EST, America/New_York, 2024-06-01T17:00",
        "1975-06-01 12:00 EDT, , 1975-06-01T16:00",
        "1970-06-01 12:00 BST, Europe/London, 1970-06-01T11:00",
        "2024-06-01 12:00 MDT, America/New_York, 2024-06-01T18:00",
        "2024-06-01 12:00 AST, Asia/Riyadh, 2024-06-01T09:00",
        "2024-01-01 12:00 AST, America/Halifax, 2024-01-01T16:00",
        "2024-06-01 12:00 AST, US/Eastern, 2024-06-01T16:00",
        "2024-06-01 12:00 EDT, Pacific/Honolulu, 2024-06-01T16:00",
        "2024-06-01 12:00 EDT, Etc/UTC, 2024-06-01T16:00",
        "2024-03-10 01:00 - 03:00 EDT, America/New_York, 2024-03-10T06:00",
        "2024-03-10 00:00 - 00:00 EDT, America/New_York, 2024-03-10T05:00",
        "2024-03-09 22:00 - 06:00 EDT, America/New_York, 2024-03-10T03:00",
        "2024-11-03 00:00 - 01:00 -05:00, -05:00, 2024-11-03T05:00",
        "2024-10-27 00:00 - 06:00 UTC, , 2024-10-27T00:00"
    })
    void readsInstant(String cell, String timeZone, String expectedTime) throws Exception {
        loadCells(timeZone, cell).assertIsSeries(expectedTime, 60, 1);
    }

    @ParameterizedTest
    @CsvSource({
        "2012-06-01 12:00 MSK,",
        "2014-10-26 01:30 MSK, Europe/Moscow",
        "2020-01-01 12:00 CST, America/Chihuahua",
        "2024-06-01 12:00 cst,",
        "2012-06-01 12:00 EST, Australia/Sydney",
        "2024-06-01 12:00 AST,",
        "2024-06-01 12:00 AST, Europe/Berlin",
        "2024-06-01 12:00 BST, Asia/Dhaka",
        "2024-03-10 01:00 - 03:00 EDT,",
        "2024-03-10 01:00 - 03:00 MDT, America/New_York",
        "2024-03-31 01:00 - 03:00 +02:00,",
        "2024-10-27 02:45 - 02:00 CET, UTC",
        "2024-11-03 00:00 - 01:00 -05:00, America/New_York"
    })
    void refusesAmbiguousZone(String cell, String timeZone) {
        assertThatThrownBy(() -> loadCells(timeZone, cell)).hasMessageContainingAll("line 2", "offset");
    }

    @ParameterizedTest
    @CsvSource({
        "America/New_York, zzz, America/New_York, 60",
        "America/New_York, zzz, America/New_York, 1440",
        "Europe/Berlin, (zzz), Europe/Berlin, 30",
        "Europe/Berlin, xxx, Europe/Berlin, 60",
        "Europe/London, zzz, Europe/London, 120",
        "-05:00, '''EST''', America/New_York, 60",
        "-05:00, '''EST''', , 60"
    })
    void readsYearOfIntervalsWithZoneAfterEnd(ZoneId zone, String suffixPattern, String timeZone, int stepMinutes)
            throws Exception {
        DateTimeFormatter startFormat = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm", Locale.US);
        DateTimeFormatter endFormat = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm " + suffixPattern, Locale.US);
        ZonedDateTime firstTime = Instant.parse("2024-01-01T00:00:00Z").atZone(zone);
        String[] cells = IntStream.range(0, 366 * 1440 / stepMinutes)
                .mapToObj(index -> firstTime.plusMinutes((long) index * stepMinutes))
                .map(start -> startFormat.format(start) + " - " + endFormat.format(start.plusMinutes(stepMinutes)))
                .toArray(String[]::new);

        loadCells(timeZone, cells).assertIsSeries("2024-01-01T00:00", stepMinutes, cells.length);
    }

    @Test
    void resolvesIntervalInTimeOfDayColumn() throws Exception {
        Path file = Files.writeString(directory.resolve("data.csv"), "day,hours,v\n2024-03-10,01:00 - 03:00 EDT,0\n");

        assertThat(LoadedFile.loadIntoNewTable(file, "--time-of-day-column=hours", "--time-zone=America/New_York")
                        .rows())
                .containsExactly("2024-03-10 06:00:00+00|01:00 - 03:00 EDT|0");
    }

    @Test
    void refusesIrregularIntervalThatStartsInRepeatedHour() {
        assertThatThrownBy(() -> loadCells(
                        "America/New_York",
                        "2024-11-02 10:00 - 11:00 EDT",
                        "2024-11-02 11:00 - 12:00 EDT",
                        "2024-11-03 01:30 - 04:10 EST"))
                .hasMessageContainingAll("line 4", "after both times");
    }

    @ParameterizedTest
    @CsvSource({
        "2024-01-31T00:00:00+01:00, 2, --period-column=part --period-minutes=60",
        "2024-01-31+01:00, 2, --period-column=part --period-minutes=60",
        "2024-01-31 00:00 CET, 01:00, --time-of-day-column=part"
    })
    void neverDropsOffsetOfDate(String date, String part, String options) throws Exception {
        Path file = Files.writeString(directory.resolve("data.csv"), "day,part,v\n%s,%s,0\n".formatted(date, part));
        String arguments = options + " --time-column=day --column-type=day=timestamptz";

        for (String zoneOption : List.of("", " --time-zone=Europe/London")) {
            assertThatThrownBy(() -> LoadedFile.loadIntoNewTable(file, (arguments + zoneOption).split(" ", -1)))
                    .hasMessageContainingAll("line 2", "+01:00", "--time-zone");
        }
        LoadedFile.loadIntoNewTable(file, (arguments + " --time-zone=Europe/Berlin").split(" ", -1))
                .assertIsSeries("2024-01-31T00:00", 60, 1);
    }

    @Test
    void readsDateWrittenAsUtcMidnightAsLocalDate() throws Exception {
        Path file = Files.writeString(directory.resolve("data.csv"), "day,part,v\n2024-07-01T00:00:00Z,1,0\n");

        LoadedFile.loadIntoNewTable(file, "--period-column=part", "--period-minutes=30", "--time-zone=Europe/London")
                .assertIsSeries("2024-06-30T23:00", 30, 1);
    }

    private LoadedFile loadCells(String timeZone, String... cells) throws Exception {
        StringBuilder content = new StringBuilder("ts,v\n");
        for (int index = 0; index < cells.length; index++) {
            content.append(cells[index]).append(',').append(index).append('\n');
        }
        Path file = Files.writeString(directory.resolve("data.csv"), content);
        return timeZone == null
                ? LoadedFile.loadIntoNewTable(file)
                : LoadedFile.loadIntoNewTable(file, "--time-zone=" + timeZone);
    }
}
