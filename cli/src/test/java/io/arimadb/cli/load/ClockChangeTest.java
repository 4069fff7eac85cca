package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadWithAdvice;
import static io.arimadb.cli.load.LoadedFile.loadWithSeriesColumns;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Local times and periods give one instant for each reading across clock changes. */
class ClockChangeTest {
    private static final String NEW_YORK = "--time-zone=America/New_York";
    private static final Instant START = Instant.parse("2024-01-01T00:00:00Z");

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "America/New_York, 60, false, false",
        "America/New_York, 60, true, false",
        "Europe/London, 15, false, true",
        "Europe/Berlin, 15, true, true",
        "Australia/Lord_Howe, 30, false, false",
        "America/Santiago, 30, true, false"
    })
    void readsYearOfLocalTimes(ZoneId zone, int stepMinutes, boolean isIntervalEnd, boolean isReversed)
            throws Exception {
        int rowCount = 366 * 1440 / stepMinutes;
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < rowCount; index++) {
            Instant time = START.plusSeconds(60L * index * stepMinutes);
            // The end of an interval is written with the offset that held during it.
            lines.add(LocalDateTime.ofInstant(time, zone.getRules().getOffset(time.minusSeconds(isIntervalEnd ? 1 : 0)))
                    + "," + index);
        }
        loadIntoNewTable(writeFile("time,v", isReversed ? lines.reversed() : lines), "--time-zone=" + zone)
                .assertIsSeries("2024-01-01T00:00", stepMinutes, rowCount);
    }

    @Test
    void resolvesEachSeriesSeparately() throws Exception {
        List<String> lines = new ArrayList<>();
        for (String time : List.of("00:00", "01:00", "01:00", "02:00", "03:00")) {
            lines.addAll(List.of("2024-11-03 " + time + ",A," + lines.size() / 2, "2024-11-03 " + time + ",B,-1"));
        }
        assertThat(loadWithSeriesColumns(null, List.of(1), writeFile("time,zone,v", lines), NEW_YORK)
                        .rows())
                .contains(
                        "2024-11-03 05:00:00+00|A|1",
                        "2024-11-03 05:00:00+00|B|-1",
                        "2024-11-03 06:00:00+00|A|2",
                        "2024-11-03 06:00:00+00|B|-1");
    }

    @Test
    void refusesRepeatedTimeInUnorderedFile() throws Exception {
        List<String> lines = new ArrayList<>(IntStream.range(0, 200)
                .mapToObj(index -> LocalDateTime.parse("2024-11-01T00:00").plusHours(index) + ",1")
                .toList());
        lines.add("2024-11-03T01:00,2");
        Collections.shuffle(lines, new Random(1));
        Path file = writeFile("time,v", lines);
        assertThatThrownBy(() -> loadIntoNewTable(file, NEW_YORK)).hasMessageContaining("show this time twice");
    }

    @Test
    void refusesSkippedTimeUnlessItHasNoReading() throws Exception {
        Path file = writeTimes("2024-03-10 ", "01:00 02:00 03:00");
        assertThatThrownBy(() -> loadIntoNewTable(file, NEW_YORK))
                .hasMessageContainingAll("line 3", "such as --time-zone=-05:00");
        loadIntoNewTable(file, "--time-zone=-05:00").assertIsSeries("2024-03-10T06:00", 60, 3);
        loadIntoNewTable(
                        writeFile("time,v", List.of("2024-03-10 01:00,0", "2024-03-10 02:00,", "2024-03-10 03:00,1")),
                        NEW_YORK)
                .assertIsSeries("2024-03-10T06:00", 60, 2);
    }

    @Test
    void readsRepeatMarker() throws Exception {
        Path file = writeTimes("11/03/2024 ", "01:00 02:00 02:00_DST 03:00");
        assertThatThrownBy(() -> loadIntoNewTable(file, "--date-order=mdy"))
                .hasMessageContainingAll("line 4", "--time-zone");
        loadIntoNewTable(file, "--date-order=mdy", "--time-zone=America/Chicago")
                .assertIsSeries("2024-11-03T06:00", 60, 4);
        assertThatThrownBy(() -> loadIntoNewTable(file, "--date-order=dmy", NEW_YORK))
                .hasMessageContaining("clocks do not go back");
    }

    @ParameterizedTest
    @CsvSource({
        "2024-11-03, 00:00_EDT 01:00_EDT 01:00_EST 02:00_EST, 2024-11-03T04:00",
        "2024-10-27, 01:00_(CEST) 02:00_(CEST) 02:00_(CET) 03:00_(CET), 2024-10-26T23:00",
        "2024-04-07, 01:00_AEDT 02:00_AEDT 02:00_AEST 03:00_AEST, 2024-04-06T14:00"
    })
    void readsZoneAbbreviations(String date, String times, String firstTime) throws Exception {
        loadIntoNewTable(writeTimes(date + " ", times)).assertIsSeries(firstTime, 60, 4);
    }

    @ParameterizedTest
    @CsvSource({"01:00 02:00_(CEST) 02:00_(CET) 03:00", "01:00+02:00 02:00+02:00 02:00+01:00 03:00"})
    void requiresZoneIfOnlySomeTimesNameOne(String times) throws Exception {
        Path file = writeTimes("2024-10-27 ", times);
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("no offset", "--time-zone");
        loadIntoNewTable(file, "--time-zone=Europe/Berlin").assertIsSeries("2024-10-26T23:00", 60, 4);
    }

    @Test
    void requiresZoneForEveryColumnOfInstants() throws Exception {
        Path file = writeFile("ts,read_at", List.of("1,2024-01-31 10:00", "2,2024-01-31 11:00 CET"));
        assertThatThrownBy(() -> loadIntoNewTable(file, "--time-column=ts"))
                .hasMessageContainingAll("read_at", "no offset");
        assertThat(loadIntoNewTable(file, "--time-column=ts", "--time-zone=Europe/Berlin")
                        .rows())
                .containsExactly("1|2024-01-31 09:00:00+00", "2|2024-01-31 10:00:00+00");
    }

    @ParameterizedTest
    @CsvSource({
        "00:00 01:00 02:00 02:00 03:00, line 5",
        "01:30 02:00 02:30 02:00 02:30 03:00, line 5",
        "03:30 03:00 02:30 02:00 02:30 02:00, line 6"
    })
    void advisesZoneForRepeatedHour(String times, String location) throws Exception {
        assertThat(loadIntoNewTable(writeTimes("2024-10-27 ", times)).getNotice("the time repeats"))
                .contains(location, "--time-zone");
    }

    @Test
    void refusesAmbiguousAbbreviationWithoutZone() throws Exception {
        Path file = writeTimes("2024-01-31 ", "12:00_CST");
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("+08:00", "-06:00", "--time-zone");
        loadIntoNewTable(file, "--time-zone=Asia/Shanghai").assertIsSeries("2024-01-31T04:00", 60, 1);
        loadIntoNewTable(file, "--time-zone=America/Chicago").assertIsSeries("2024-01-31T18:00", 60, 1);
        loadIntoNewTable(writeTimes("2024-10-27 ", "01:00_BST 01:00_GMT"), "--time-zone=Europe/London")
                .assertIsSeries("2024-10-27T00:00", 60, 2);
    }

    @ParameterizedTest
    @CsvSource({
        "2024-11-03, 01 02 02X, 3, 24, 2024-11-03T04:00",
        "2024-11-03, 1 2A 2B, 3, 24, 2024-11-03T04:00",
        "2024-11-03, 1 2 2, 3, 24, 2024-11-03T04:00",
        "2024-11-03, 1 2, 3, 25, 2024-11-03T04:00",
        "2024-03-10, 1 2, 4, 24, 2024-03-10T05:00",
        "2024-03-10, 1 3, 4, 24, 2024-03-10T05:00",
        "2024-03-10, 1 2, 3, 23, 2024-03-10T05:00"
    })
    void readsBothNumberingsOfHours(String date, String firstHours, int nextHour, int lastHour, String firstTime)
            throws Exception {
        String hours = IntStream.rangeClosed(nextHour, lastHour)
                .mapToObj(hour -> " " + hour)
                .collect(joining("", firstHours, ""));
        Path file = writeTimes("Date,Hour,v", date + ",", hours);
        LoadedFile loaded = loadWithAdvice(file, NEW_YORK);
        loaded.assertIsSeries(firstTime, 60, date.equals("2024-11-03") ? 25 : 23);
    }

    @Test
    void advisesStandardOffsetForDaysOfEqualLength() throws Exception {
        String hours = IntStream.rangeClosed(1, 24).mapToObj(Integer::toString).collect(joining(" "));
        loadWithAdvice(
                        writeTimes("Date,Hour,v", "2024-10-06,", hours),
                        "--time-zone=Australia/Sydney",
                        "--period-column=Hour",
                        "--period-minutes=60")
                .assertIsSeries("2024-10-05T14:00", 60, 24);
    }

    @Test
    void refusesDayThatDoesNotShowItsNumbering() throws Exception {
        String hours = IntStream.rangeClosed(4, 23).mapToObj(hour -> " " + hour).collect(joining("", "1 2", ""));
        Path file = writeTimes("Date,Hour,v", "2024-03-10,", hours);
        String[] options = {NEW_YORK, "--period-column=Hour", "--period-minutes=60"};

        assertThatThrownBy(() -> loadIntoNewTable(file, options)).hasMessageContaining("--period-numbering elapsed");
        loadIntoNewTable(file, ObjectArrays.concat(options, "--period-numbering=clock"))
                .assertIsSeries("2024-03-10T05:00", 60, 22);
        assertThat(loadIntoNewTable(file, ObjectArrays.concat(options, "--period-numbering=elapsed"))
                        .rows())
                .endsWith("2024-03-11 03:00:00+00|23|21");

        Files.writeString(file, "\n2025-03-09,24,22", StandardOpenOption.APPEND);
        assertThat(loadIntoNewTable(file, options).rows()).contains("2024-03-11 02:00:00+00|23|21");
    }

    @Test
    void resolvesRepeatedHourOfRegionInCells() throws Exception {
        Path file = writeTimes("2024-10-27 ", "01:00 02:00 02:00 03:00".replace(":00", ":00_Europe/Berlin"));

        loadWithAdvice(file).assertIsSeries("2024-10-26T23:00", 60, 4);
    }

    @Test
    void numericNullMarkerIsNoReadingAtSkippedTime() throws Exception {
        Path file = writeFile("time,v", List.of("2024-03-10 01:00,0", "2024-03-10 02:00,-999.0", "2024-03-10 03:00,1"));

        loadIntoNewTable(file, NEW_YORK, "--null=-999").assertIsSeries("2024-03-10T06:00", 60, 2);
    }

    @ParameterizedTest
    @CsvSource({"Europe/Berlin, 2024-03-31", "Europe/Berlin, 2024-10-27", "America/Santiago, 2024-09-08"})
    void refusesMidnightThatEndsDayOfClockChange(ZoneId zone, LocalDate date) throws Exception {
        ZonedDateTime firstTime = date.atStartOfDay(zone).plusHours(1);
        List<String> lines = new ArrayList<>();
        for (ZonedDateTime time = firstTime; time.toLocalDate().equals(date); time = time.plusHours(1)) {
            lines.add(time.toLocalDateTime() + "," + lines.size());
        }
        lines.add(date + "T00:00," + lines.size());
        Path file = writeFile("time,v", lines);

        assertThatThrownBy(() -> loadIntoNewTable(file, "--time-zone=" + zone)).hasMessageContaining("--midnight end");
        loadIntoNewTable(file, "--time-zone=" + zone, "--midnight=end")
                .assertIsSeries(
                        LocalDateTime.ofInstant(firstTime.toInstant(), ZoneOffset.UTC)
                                .toString(),
                        60,
                        lines.size());
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 60})
    void resolvesEachSeriesInItsOwnDirection(int stepMinutes) throws Exception {
        LoadedFile loaded = loadWithSeriesColumns(
                null, List.of(1), writeSeriesOfBothDirections("2024-11-02T00:00:00Z", stepMinutes), NEW_YORK);

        assertThat(loaded.rows())
                .hasSize(800)
                .allMatch(row -> row.endsWith("|at " + loaded.getTime(row).toInstant(ZoneOffset.UTC)));
    }

    @Test
    void resolvesDirectionOfSeriesByItsNeighbors() throws Exception {
        LoadedFile loaded = loadWithSeriesColumns(
                null, List.of(1), writeSeriesOfBothDirections("2024-11-02T00:30:00Z", 60), NEW_YORK);

        assertThat(loaded.rows())
                .hasSize(800)
                .allMatch(row -> row.endsWith("|at " + loaded.getTime(row).toInstant(ZoneOffset.UTC)));
    }

    @Test
    void refusesRepeatedTimeOfUnknownDirection() throws Exception {
        Path file = writeSeriesOfBothDirections("2024-11-02T00:00:00Z", 60);
        Files.writeString(file, "\n2024-11-03T01:00,E,x\n2024-11-03T01:00,E,y", StandardOpenOption.APPEND);

        assertThatThrownBy(() -> loadWithSeriesColumns(null, List.of(1), file, NEW_YORK))
                .hasMessageContainingAll("line 802", "show this time twice");
    }

    /** Each series is its identifiers and its interval in minutes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            N,1,60 N,2,60 S,1,60 S,2,60 | false
            1,1,15 1,2,15 2,1,15 2,2,15 | true
            N,1,15 N,2,60               | false
            N,1,5 S,1,60 S,2,60         | true
            """)
    void resolvesRepeatedHourOfSeveralSeries(String seriesList, boolean isIntervalEnd) throws Exception {
        ZoneId zone = ZoneId.of("America/New_York");
        List<String> lines = new ArrayList<>();
        for (String series : Splitter.on(' ').split(seriesList)) {
            int stepMinutes = Integer.parseInt(series.substring("N,1,".length()));
            for (int minute = 0; minute < 3 * 1440; minute += stepMinutes) {
                Instant time = Instant.parse("2024-11-02T00:00:00Z").plusSeconds(60L * minute);
                ZoneOffset offset = zone.getRules().getOffset(time.minusSeconds(isIntervalEnd ? 1 : 0));
                lines.add(LocalDateTime.ofInstant(time, offset) + "," + series.substring(0, 3) + ",at " + time);
            }
        }
        Path file = writeFile("time,station,feeder,label", lines);
        assertThatThrownBy(() -> loadIntoNewTable(file, NEW_YORK)).hasMessageContaining("--series-columns");
        LoadedFile loaded = loadWithSeriesColumns(null, List.of(1, 2), file, NEW_YORK);

        assertThat(loaded.rows())
                .hasSameSizeAs(lines)
                .allMatch(row -> row.endsWith("|at " + loaded.getTime(row).toInstant(ZoneOffset.UTC)));
    }

    @Test
    void namedSeriesAreNotSplitByAnotherColumn() throws Exception {
        List<String> lines = new ArrayList<>();
        for (int hour = 0; hour < 24; hour++) {
            Instant time = Instant.parse("2024-11-03T00:00:00Z").plusSeconds(3600L * hour);
            for (int pump = 0; pump < 2; pump++) {
                lines.add("%s,%d,P%d,at %s"
                        .formatted(
                                LocalDateTime.ofInstant(time, ZoneId.of("America/New_York")),
                                (hour + pump) % 2,
                                pump,
                                time));
            }
        }
        LoadedFile loaded =
                loadWithSeriesColumns(null, List.of(2), writeFile("time,running,pump,label", lines), NEW_YORK);

        assertThat(loaded.rows())
                .hasSameSizeAs(lines)
                .allMatch(row -> row.endsWith("|at " + loaded.getTime(row).toInstant(ZoneOffset.UTC)));
    }

    @Test
    void namedSeriesApplyToSingleDayOfPeriods() throws Exception {
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < 25; index++) {
            String period = index == 2 ? "2X" : Integer.toString(index < 2 ? index + 1 : index);
            for (String series : List.of("N,a", "N,b", "S,a")) {
                lines.add("2024-11-03,%s,%s,at %s"
                        .formatted(
                                period,
                                series,
                                Instant.parse("2024-11-03T04:00:00Z").plusSeconds(3600L * index)));
            }
        }
        LoadedFile loaded = loadWithSeriesColumns(
                null,
                List.of(2, 3),
                writeFile("date,hour,site,meter,label", lines),
                NEW_YORK,
                "--period-column=hour",
                "--period-minutes=60");

        assertThat(loaded.rows())
                .hasSameSizeAs(lines)
                .allMatch(row -> row.endsWith("|at " + loaded.getTime(row).toInstant(ZoneOffset.UTC)));
    }

    @Test
    void resolvesHourlyStationsAtAdjacentMinutes() throws Exception {
        List<String> lines = new ArrayList<>();
        for (int minute : List.of(51, 56, 53)) {
            for (int hour = 0; hour < 25; hour++) {
                Instant time = Instant.parse("2024-11-03T04:00:00Z").plusSeconds(3600L * hour + 60L * minute);
                lines.add("%s,S%d,%d"
                        .formatted(
                                LocalDateTime.ofInstant(time, ZoneId.of("America/New_York")), minute, (hour + 4) % 24));
            }
        }
        LoadedFile loaded = loadWithSeriesColumns(null, List.of(1), writeFile("time,station,v", lines), NEW_YORK);

        assertThat(loaded.rows())
                .hasSameSizeAs(lines)
                .allMatch(row -> row.endsWith("|" + loaded.getTime(row).getHour()));
    }

    @ParameterizedTest
    @CsvSource({"2, true", "2, false", "14, true", "14, false"})
    void resolvesEachStationInItsOwnDirection(int spacingMinutes, boolean isSortedByHour) throws Exception {
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < 4 * 24; index++) {
            int station = isSortedByHour ? index % 4 : index / 24;
            int hourIndex = isSortedByHour ? index / 4 : index % 24;
            int hour = isSortedByHour || station == 1 ? 23 - hourIndex : hourIndex;
            Instant time =
                    Instant.parse("2024-11-03T00:05:00Z").plusSeconds(3600L * hour + 60L * spacingMinutes * station);
            lines.add(
                    "%s,S%d,%d".formatted(LocalDateTime.ofInstant(time, ZoneId.of("America/New_York")), station, hour));
        }
        LoadedFile loaded = loadWithSeriesColumns(null, List.of(1), writeFile("time,station,v", lines), NEW_YORK);

        assertThat(loaded.rows())
                .hasSameSizeAs(lines)
                .allMatch(row -> row.endsWith("|" + loaded.getTime(row).getHour()));
    }

    @ParameterizedTest
    @CsvSource({
        "02_22:00 03_00:00 03_02:00 03_03:00 03_05:00, 2024-11-03T02:00, 120",
        "02_21:00 02_23:00 03_01:00 03_02:00 03_04:00, 2024-11-03T01:00, 120",
        "02_19:00 02_22:00 03_01:00 03_03:00 03_06:00, 2024-11-02T23:00, 180",
        "02_22:00 03_00:00 03_01:00 03_03:00 03_05:00, 2024-11-03T02:00, 120",
        "03_00:30 03_01:00 03_01:30 03_02:00 03_01:30*, 2024-11-03T04:30, 30"
    })
    void resolvesSingleBoundByIntervalOrOrder(String times, String firstTime, int stepMinutes) throws Exception {
        loadIntoNewTable(writeTimes("2024-11-", times), NEW_YORK).assertIsSeries(firstTime, stepMinutes, 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6, 8, 12, 24, 168})
    void resolvesLongIntervalAtEveryPhase(int stepHours) throws Exception {
        for (int phaseMinutes = 0; phaseMinutes <= 120; phaseMinutes += 30) {
            for (int precedingCount : List.of(1, 6, 10)) {
                LocalDateTime start = LocalDateTime.parse("2024-11-03T05:00")
                        .plusMinutes(phaseMinutes)
                        .minusHours((long) precedingCount * stepHours);
                List<String> lines = new ArrayList<>();
                for (long index = 0; index < 12; index++) {
                    Instant time = start.plusHours(index * stepHours)
                            .atZone(ZoneId.of("UTC"))
                            .toInstant();
                    lines.add(LocalDateTime.ofInstant(time, ZoneId.of("America/New_York")) + "," + index);
                }
                for (List<String> orderedLines : List.of(lines, lines.reversed())) {
                    loadIntoNewTable(writeFile("time,v", orderedLines), NEW_YORK)
                            .assertIsSeries(start.toString(), 60 * stepHours, lines.size());
                }
            }
        }
    }

    /** In the second series, all distances from the first occurrence are even numbers of hours by coincidence. */
    @ParameterizedTest
    @ValueSource(
            strings = {"01_02:00 02_02:00 03_02:00 04_02:00 05_02:00", "01_08:00 02_04:00 03_02:00 04_09:00 06_15:00"})
    void keepsEndOfHourInSparseSeriesWithoutExactInterval(String times) throws Exception {
        assertThat(loadIntoNewTable(writeTimes("2024-11-", times), NEW_YORK).rows())
                .contains("2024-11-03 07:00:00+00|2");
    }

    @ParameterizedTest
    @CsvSource({"00:00 01:00, 60", "00:00 00:30 01:00 01:30, 30", "00:00 00:15 00:30 00:45 01:00 01:15, 15"})
    void refusesSeriesThatEndsInHourUnlessItHasOffsets(String times, int stepMinutes) throws Exception {
        assertThatThrownBy(() -> loadIntoNewTable(writeTimes("2024-11-03 ", times), NEW_YORK))
                .hasMessageContainingAll("show this time twice", "UTC offsets");
        loadIntoNewTable(writeTimes("2024-11-03 ", times.replaceAll("01:..", "$0:00-04:00")), NEW_YORK)
                .assertIsSeries("2024-11-03T04:00", stepMinutes, times.split(" ", -1).length);
    }

    @Test
    void keepsEndOfHourBeforeAppendedSuffixedRow() throws Exception {
        assertThat(loadIntoNewTable(writeTimes("2024-11-03 ", "00:00 01:00 02:00 03:00 04:00 01:00*"), NEW_YORK)
                        .rows())
                .contains("2024-11-03 05:00:00+00|1", "2024-11-03 06:00:00+00|5", "2024-11-03 07:00:00+00|2");
    }

    @Test
    void resolvesIntervalEndBeforeOnlySuffixedRow() throws Exception {
        loadIntoNewTable(writeTimes("2024-11-03 ", "00:30 01:15 02:00 01:45* 02:30"), NEW_YORK)
                .assertIsSeries("2024-11-03T04:30", 45, 5);
    }

    @Test
    void refusesJitteredHourWithLateRow() throws Exception {
        Path file = writeTimes("2024-11-03 ", "00:21 00:42 01:01 01:22 01:43 01:24 01:05 01:46 02:07 02:28");

        assertThatThrownBy(() -> loadIntoNewTable(file, NEW_YORK)).hasMessageContaining("show this time twice");
    }

    @Test
    void resolvesSeriesThatReportAtDifferentMinutes() throws Exception {
        List<String> lines = new ArrayList<>();
        for (int minute : List.of(0, 5)) {
            for (int index = 0; index < 24; index++) {
                Instant time = Instant.parse("2024-11-03T00:00:00Z").plusSeconds(60L * (30 * index + minute));
                lines.add(LocalDateTime.ofInstant(time, ZoneId.of("America/New_York")) + ",M" + minute + ",at " + time);
            }
        }
        LoadedFile loaded = loadWithSeriesColumns(null, List.of(1), writeFile("time,meter,label", lines), NEW_YORK);

        assertThat(loaded.rows())
                .hasSameSizeAs(lines)
                .allMatch(row -> row.endsWith("|at " + loaded.getTime(row).toInstant(ZoneOffset.UTC)));
    }

    @Test
    void refusesRepeatedHourOfDuplicatedRows() throws Exception {
        List<String> lines = new ArrayList<>();
        for (String time : List.of("00:00", "01:00", "01:00", "02:00", "03:00")) {
            lines.addAll(Collections.nCopies(2, "2024-11-03 " + time + "," + lines.size()));
        }
        Path file = writeFile("time,v", lines);

        assertThatThrownBy(() -> loadIntoNewTable(file, NEW_YORK)).hasMessageContaining("show this time twice");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void numericIdentifierIsNoReadingAtSkippedTime(int meterCount) throws Exception {
        List<String> lines = new ArrayList<>();
        for (int hour = 0; hour < 6; hour++) {
            for (int meter = 17; meter < 17 + meterCount; meter++) {
                String readings = hour == 2 ? "," : lines.size() + "," + hour;
                lines.add("2024-03-10 0%d:00,%d,%s".formatted(hour, meter, readings));
            }
        }
        Path file = writeFile("time,meter,mw,temperature", lines);
        assertThatThrownBy(() -> loadIntoNewTable(file, NEW_YORK))
                .hasMessageContainingAll("--series-columns", "--column-type");
        assertThat(loadWithSeriesColumns(null, List.of(1), file, NEW_YORK).rows())
                .hasSize(5 * meterCount)
                .noneMatch(row -> row.contains("NULL"));
        assertThat(loadIntoNewTable(file, NEW_YORK, "--column-type=meter=text").rows())
                .hasSize(5 * meterCount);

        Files.writeString(file, Files.readString(file).replace(",17,,", ",17,,4"));
        assertThatThrownBy(() -> loadWithSeriesColumns(null, List.of(1), file, NEW_YORK))
                .hasMessageContaining("clocks skip this time");
    }

    @Test
    void refusesReadingsOfLowResolutionAtSkippedTime() throws Exception {
        List<String> lines = new ArrayList<>();
        for (int hour = 0; hour < 12; hour++) {
            for (int meter = 0; meter < 30; meter++) {
                lines.add("2024-03-10 %02d:00,M%d,%d,%s"
                        .formatted(hour, meter, (hour + meter) % 3, hour < 7 ? "" : lines.size()));
            }
        }
        Path file = writeFile("time,meter,kwh,solar", lines);

        assertThatThrownBy(() -> loadIntoNewTable(file, NEW_YORK)).hasMessageContaining("clocks skip this time");
    }

    @Test
    void refusesRepeatedHourOfOverlappingExports() throws Exception {
        Path file = writeFile(
                "time,v",
                List.of(
                        "2024-11-03 00:00,1",
                        "2024-11-03 01:00,2",
                        "2024-11-03 01:00,3",
                        "2024-11-03 01:00,2",
                        "2024-11-03 01:00,3",
                        "2024-11-03 03:00,5",
                        "2024-11-03 04:00,6"));

        assertThatThrownBy(() -> loadIntoNewTable(file, NEW_YORK)).hasMessageContaining("show this time twice");
    }

    @ParameterizedTest
    @CsvSource({"8, false", "8, true", "12, false", "12, true"})
    void refusesMidnightThatEndsDayOfFewRows(int stepHours, boolean isReversed) throws Exception {
        List<String> lines = IntStream.range(0, 60)
                .mapToObj(index -> {
                    LocalDateTime time = LocalDateTime.parse("2024-01-01T00:00").plusHours((index + 1L) * stepHours);
                    return time.minusDays(time.getHour() == 0 ? 1 : 0) + "," + index;
                })
                .toList();
        Path file = writeFile("time,v", isReversed ? lines.reversed() : lines);

        loadWithAdvice(file).assertIsSeries("2024-01-01T%02d:00".formatted(stepHours), 60 * stepHours, 60);
    }

    @Test
    void constantReadingAtSkippedTimeIsRefused() throws Exception {
        List<String> lines = IntStream.range(0, 6)
                .mapToObj("2024-03-10 0%d:00,5,"::formatted)
                .toList();
        Path file = writeFile("time,mw,temperature", lines);

        assertThatThrownBy(() -> loadIntoNewTable(file, NEW_YORK)).hasMessageContaining("clocks skip this time");
    }

    /** Writes three ascending series and a descending one. The last column names each row's instant. */
    private Path writeSeriesOfBothDirections(String firstTime, int stepMinutes) throws IOException {
        List<String> lines = new ArrayList<>();
        for (String feeder : List.of("A", "B", "C", "D")) {
            List<String> series = IntStream.range(0, 200)
                    .mapToObj(index -> Instant.parse(firstTime).plusSeconds(60L * index * stepMinutes))
                    .map(time ->
                            LocalDateTime.ofInstant(time, ZoneId.of("America/New_York")) + "," + feeder + ",at " + time)
                    .toList();
            lines.addAll(feeder.equals("D") ? series.reversed() : series);
        }
        return writeFile("time,feeder,label", lines);
    }

    private Path writeTimes(String prefix, String times) throws IOException {
        return writeTimes("time,v", prefix, times);
    }

    /** Writes a row for each word of {@code times}, in which an underscore stands for a space. */
    private Path writeTimes(String header, String prefix, String times) throws IOException {
        List<String> lines = new ArrayList<>();
        Splitter.on(' ').split(times).forEach(time -> lines.add(prefix + time.replace('_', ' ') + "," + lines.size()));
        return writeFile(header, lines);
    }

    private Path writeFile(String header, List<String> lines) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), header + "\n" + String.join("\n", lines));
    }
}
