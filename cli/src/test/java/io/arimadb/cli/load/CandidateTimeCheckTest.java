package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadWithAdvice;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.cli.client.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CandidateTimeCheckTest {
    private static final LocalDateTime START = LocalDateTime.parse("2024-05-14T18:00");
    private static final int ROW_COUNT = 12;

    @TempDir
    Path directory;

    /** In a row format, 1$ is the start of the reading, 2$ its end and 3$ the time at which it was received. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            day,start,received_at | %1$tF,%1$tR,%3$tF %3$tT  | 60   | --time-column day --time-of-day-column start
            received_at,day,start | %3$tF %3$tT,%1$tF,%1$tR  | 1    | --time-column day --time-of-day-column start
            day,hours,received_at | %1$tF,%1$tH - %2$tH,%3$tF %3$tT | 60 | --time-column day --time-of-day-column hours
            received_at,start     | %3$tF %3$tT,%1$tF %1$tR  | 60   | --time-column start
            start,received_at     | %1$tF %1$tR,%3$tF %3$tT  | 60   | --time-column start
            end,start             | %2$tF %2$tR,%1$tF %1$tR  | 60   | --time-column start
            """)
    void refusesTimesThatDisagreeUnlessOptionChooses(String header, String rowFormat, int stepMinutes, String options)
            throws Exception {
        Path file = writeSeries(header, rowFormat, stepMinutes);

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("line 2", "different times", options);
        loadIntoNewTable(file, options.split(" ")).assertIsSeries(START.toString(), stepMinutes, ROW_COUNT);
    }

    @Test
    void refusesAuditTimestampBesideDailyReadings() throws Exception {
        Path file = writeSeries("day,received_at", "%1$tF,%2$tF 03:00:00", 1440);

        loadWithAdvice(file).assertIsSeries("2024-05-14T00:00", 1440, ROW_COUNT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            time,day          | %1$tF %1$tR,%1$tF
            day,clock,time    | %1$tF,%1$tR,%1$tF %1$tT
            time,day,hour     | %1$tF %1$tR,%1$tF,%1$tk
            time,day,interval | %1$tF %1$tR,%1$tF,60
            time,day,hour,minute | %1$tF %1$tR,%1$tF,%1$tk,%1$tM
            time,month        | %1$tF %1$tR,%1$tY-%1$tm
            time,exported_at  | %1$tF %1$tR,2024-06-01 09:00
            start,end         | %1$tF %1$tR,%2$tF %2$tR
            utc,local         | %1$tFT%1$tRZ,%2$tFT%2$tR+01:00
            """)
    void acceptsColumnsThatDescribeTheSameTime(String header, String rowFormat) throws Exception {
        loadIntoNewTable(writeSeries(header, rowFormat, 60)).assertIsSeries(START.toString(), 60, ROW_COUNT);
    }

    @Test
    void refusesDifferenceAfterTheSample() throws Exception {
        List<String> lines = new ArrayList<>(List.of("received_at,start,v"));
        for (int index = 0; index < 1500; index++) {
            lines.add("%s,%s,%d"
                    .formatted(
                            START.plusHours(index < 1400 ? index : 2000 + index),
                            index == 1200 ? "" : START.plusHours(index),
                            index));
        }
        Path file = Files.write(directory.resolve("data.csv"), lines);

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("line 1402", "--time-column start");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesDifferenceInALaterFile(boolean isInLaterBatch) throws Exception {
        List<Path> files = new ArrayList<>();
        while (files.size() < (isInLaterBatch ? LoadPlan.BATCH_FILE_COUNT : 1)) {
            files.add(Files.writeString(
                    directory.resolve(files.size() + ".csv"),
                    "received_at,start,v\n2024-05-14 18:00,2024-05-14 18:00,0\n"));
        }
        files.add(Files.writeString(
                directory.resolve("late.csv"), "start,received_at,v\n2024-05-14 19:00,2024-05-15 07:00,1\n"));

        assertThatThrownBy(() -> LoadedFile.loadFiles(null, List.of(), List.of(), List.of(), files))
                .hasMessageContainingAll("late.csv, line 2", "--time-column start");
    }

    @Test
    void refusesAuditTimestampOnTheDateOfNumberedPeriods() throws Exception {
        Path file = Files.writeString(
                directory.resolve("data.csv"),
                "day,hour,received_at,v\n2024-05-14,1,2024-05-14 01:07,0\n2024-05-14,2,2024-05-14 02:11,1\n2024-05-14,3,2024-05-14 09:30,2\n");

        loadWithAdvice(file).assertIsSeries("2024-05-14T00:00", 60, 3);
    }

    @Test
    void acceptsTimestampsThatSubdivideTheHours() throws Exception {
        loadIntoNewTable(writeSeries("time,day,hour", "%1$tF %1$tR,%1$tF,%1$tk", 15))
                .assertIsSeries(START.toString(), 15, ROW_COUNT);
    }

    @Test
    void refusesAuditTimestampsWithinTheHours() throws Exception {
        Path file = Files.writeString(
                directory.resolve("data.csv"),
                "day,hour,received_at,v\n2024-05-14,1,2024-05-14 01:00,0\n2024-05-14,2,2024-05-14 02:11,1\n2024-05-14,3,2024-05-14 03:04,2\n");

        loadWithAdvice(file).assertIsSeries("2024-05-14T00:00", 60, 3);
    }

    @ParameterizedTest
    @CsvSource({"2024-10-27, true", "2024-10-27, false", "2024-03-31, true", "2024-03-31, false"})
    void acceptsElapsedPeriodsAcrossClockChange(String date, boolean hasOffsets) throws Exception {
        ZonedDateTime midnight = LocalDateTime.parse(date + "T00:00").atZone(ZoneId.of("Europe/London"));
        List<String> lines = new ArrayList<>(List.of("start,day,period,v"));
        for (int index = 0; index < ROW_COUNT; index++) {
            ZonedDateTime start = midnight.plusMinutes(30L * index);
            lines.add("%s,%s,%d,%d"
                    .formatted(
                            hasOffsets ? start.toOffsetDateTime() : start.toLocalDateTime(), date, index + 1, index));
        }
        Path file = Files.write(directory.resolve("data.csv"), lines);

        (hasOffsets ? loadIntoNewTable(file) : loadIntoNewTable(file, "--time-zone=Europe/London"))
                .assertIsSeries(
                        LocalDateTime.ofInstant(midnight.toInstant(), ZoneId.of("UTC"))
                                .toString(),
                        30,
                        ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, ROW_COUNT - 2})
    void acceptsIntervalEndsAroundGap(int missingIndex) throws Exception {
        Path file = writeSeries("start,end", "%1$tF %1$tR,%2$tF %2$tR", 60);
        List<String> lines = new ArrayList<>(Files.readAllLines(file));
        lines.remove(missingIndex + 1);

        assertThat(loadIntoNewTable(Files.write(file, lines)).rows()).hasSize(ROW_COUNT - 1);
    }

    /** A meter's clock can be fast, so that its reading is received early. */
    @ParameterizedTest
    @ValueSource(strings = {"21:10", "17:59"})
    void refusesAuditTimestampBesideTheOnlyReadingTime(String firstReceivedTime) throws Exception {
        Path file = Files.writeString(
                directory.resolve("data.csv"),
                "received_at,meter,start,v\n2024-05-14 %s,A,2024-05-14 18:00,0\n2024-05-14 21:17,B,2024-05-14 18:00,1\n"
                        .formatted(firstReceivedTime));

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("--time-column start");
    }

    @Test
    @ExpectedToFail(
            value = "the file has the bytes of numbered periods beside an audit timestamp",
            withExceptions = InvalidInputException.class)
    void acceptsThePeriodsOfATariff() throws Exception {
        Path file = Files.writeString(
                directory.resolve("data.csv"),
                "time,day,period,v\n2024-05-14 18:00,2024-05-14,1,0\n2024-05-14 19:00,2024-05-14,1,1\n2024-05-14 20:00,2024-05-14,3,2\n2024-05-14 21:00,2024-05-14,2,3\n");

        loadIntoNewTable(file).assertIsSeries(START.toString(), 60, 4);
    }

    @Test
    void columnWithMissingValuesIsNoCandidate() throws Exception {
        Path file = Files.writeString(
                directory.resolve("data.csv"),
                "time,corrected_at,v\n2024-05-14 18:00,,0\n2024-05-14 19:00,2024-06-01 09:00,1\n");

        loadIntoNewTable(file).assertIsSeries(START.toString(), 60, 2);
    }

    private Path writeSeries(String header, String rowFormat, int stepMinutes) throws IOException {
        List<String> lines = new ArrayList<>(List.of(header + ",v"));
        for (long index = 0; index < ROW_COUNT; index++) {
            LocalDateTime start = START.plusMinutes(index * stepMinutes);
            lines.add(rowFormat.formatted(
                            start,
                            start.plusMinutes(stepMinutes),
                            start.plusHours(5).plusSeconds(37 * index))
                    + "," + index);
        }
        return Files.write(directory.resolve("data.csv"), lines);
    }
}
