package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.extractOptions;
import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadIntoTable;
import static io.arimadb.cli.load.LoadedFile.loadWithAdvice;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A time column that cannot order the rows gets a message, and its advice gives the whole series. */
class TimeLayoutTest {
    private static final LocalDateTime START = LocalDateTime.parse("2024-01-30T00:00");

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Year,Month,Day,Hour        | 2024,1,1,5     | 2024-01-01T05:00
            Year,Month,Day,Hour,Minute | 2024,1,1,5,30  | 2024-01-01T05:30
            Year,Month,Day,Hour        | 2024,1,1,05:00 | 2024-01-01T05:00
            Date,Hour                  | 2024-01-01,5   | 2024-01-01T05:00
            Date,Time                  | 2024-01-01,18:00 | 2024-01-01T18:00
            Date,Hour                  | 2024-01-01 00:00:00,18 | 2024-01-01T17:00
            """)
    void refusesSingleHourThatIsNotPartOfTheTime(String header, String cells, String time) throws Exception {
        loadWithAdvice(writeFile(header + ",v\n" + cells + ",0")).assertIsSeries(time, 60, 1);
    }

    @Test
    void refusesFileWithoutHourZeroForTableOfHours() throws Exception {
        String header = "Year,Month,Day,Hour,v\n";
        TableSchema schema = loadIntoNewTable(writeFile(header + "2024,1,1,0,7\n2024,1,1,1,8"))
                .schema();
        Path file = writeFile(header + "2024,1,1,5,0\n2024,1,2,5,1");

        assertThatThrownBy(() -> loadIntoTable(schema, file))
                .hasMessageContainingAll("all at midnight", "--period-column", "--date-columns Year,Month,Day");
        loadIntoTable(schema, file, "--date-columns=Year,Month,Day,Hour").assertIsSeries("2024-01-01T05:00", 1440, 2);
        loadIntoTable(schema, file, "--period-column=Hour", "--period-minutes=60")
                .assertIsSeries("2024-01-01T04:00", 1440, 2);
        loadIntoTable(schema, file, "--date-columns=Year,Month,Day").assertIsSeries("2024-01-01T00:00", 1440, 2);
    }

    @Test
    void acceptsMidnightTimestampBesideItsPeriodNumber() throws Exception {
        loadIntoNewTable(writeFile("ts,hour,v\n2024-01-01 00:00,1,0")).assertIsSeries("2024-01-01T00:00", 60, 1);
    }

    @Test
    void acceptsDateBesideHourZero() throws Exception {
        loadIntoNewTable(writeFile("ts,hour,v\n2024-01-01,0,0")).assertIsSeries("2024-01-01T00:00", 60, 1);
    }

    @Test
    void keepsHourOfDailyPeakAsValue() throws Exception {
        LoadedFile loaded = loadIntoNewTable(writeFile("Date,Hour,v\n2024-01-01,17,0\n2024-01-02,18,1"));
        loaded.assertIsSeries("2024-01-01T00:00", 1440, 2);
        assertThat(loadIntoTable(loaded.schema(), writeFile("Date,Hour,v\n2024-01-03,19,2"))
                        .rows())
                .containsExactly("2024-01-03|19|2");
    }

    @Test
    void refusesClockColumnWithReadingAtSkippedTime() throws Exception {
        String header = IntStream.range(0, 24).mapToObj("%02d:00"::formatted).collect(joining(",", "Date,", "\n"));
        Path file = writeFile(
                IntStream.range(0, 23).mapToObj(Integer::toString).collect(joining(",", header + "2024-03-10,", ",")));
        String options = "--unpivot=00:00..23:00 --period-minutes=60 --time-zone=America/New_York";

        assertThatThrownBy(() -> loadIntoNewTable(file, options.split(" ")))
                .hasMessageContaining("--period-numbering elapsed");
        assertThatThrownBy(() -> loadIntoNewTable(file, (options + " --period-numbering=clock").split(" ")))
                .hasMessageContaining("clocks skip this time");
        loadIntoNewTable(file, (options + " --period-numbering=elapsed").split(" "))
                .assertIsSeries("2024-03-10T05:00", 60, 23);
        assertThat(loadIntoNewTable(file, (options + " --period-numbering=clock --null=2").split(" "))
                        .rows())
                .hasSize(22)
                .contains("2024-03-10 15:00:00+00|12|11");
    }

    /** In a row format, 1$ is the start, 2$ its end, 3$ the index of the period in its day and 4$ its number from 1. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Date,Hour                   | %1$tF,%4$d                   | 60
            Date,Hour                   | %1$tF,%3$d                   | 60
            Date,Hour                   | %1$tF,%4$d.0E+00             | 60
            Date,HE                     | %1$tF,HE%4$02d               | 60
            Datum,Nr                    | %1$td.%1$tm.%1$tY,%4$d       | 15
            Day,Settlement Period       | %1$tF 00:00:00,%4$d          | 30
            date,period                 | %1$tY%1$tm%1$td,%4$d         | 30
            Date,Time                   | %1$tF,%1$tR                  | 30
            Date,Interval               | %1$tF,%1$tR-%2$tR            | 30
            Date,Time                   | %1$tF,%1$tH%1$tM             | 30
            Date,Hour,Minute            | %1$tF,%1$tk,%1$tM            | 15
            Year,Month,Day,Hour         | %1$tY,%1$tm,%1$te,%4$d       | 60
            Published,Start             | 2024-03-01 09:00,%1$tF %1$tR | 60
            """)
    void adviceCompletesTheTime(String header, String rowFormat, int stepMinutes) throws Exception {
        Path file = writeSeries(header, rowFormat, stepMinutes);
        LoadedFile loaded = loadWithAdvice(file);
        loaded.assertIsSeries("2024-01-30T00:00", stepMinutes, 3 * 1440 / stepMinutes);
        assertThat(loaded.notices()).noneMatch(notice -> notice.contains("same time"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Year,Month,Day,Hour             | %1$tY,%1$tm,%1$te,%1$tk          | 60
            site,YEAR,MONTH,DAY,HOUR,MINUTE | 7,%1$tY,%1$tm,%1$te,%1$tk,%1$tM  | 15
            day,month,year                  | %1$te,%1$tb,%1$tY                | 1440
            """)
    void combinesPartsOfTimeByName(String header, String rowFormat, int stepMinutes) throws Exception {
        Path file = writeSeries(header, rowFormat, stepMinutes);
        LoadedFile loaded = loadIntoNewTable(file);
        loaded.assertIsSeries("2024-01-30T00:00", stepMinutes, 3 * 1440 / stepMinutes);
        assertThat(loaded.getNotice("combining")).contains("--date-columns");
        assertThat(loadIntoTable(loaded.schema(), file).rows()).isEqualTo(loaded.rows());
    }

    @Test
    void refusesYearAsTime() throws Exception {
        Path file = writeSeries("Jahr,Monat,Tag,Stunde", "%1$tY,%1$tm,%1$te,%1$tk", 60, index -> 9 - index % 7);
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("--date-columns");
        loadIntoNewTable(
                        writeSeries("Jahr,Monat,Tag,Stunde", "%1$tY,%1$tm,%1$te,%1$tk", 60),
                        "--date-columns=Jahr,Monat,Tag,Stunde")
                .assertIsSeries("2024-01-30T00:00", 60, 72);
        Path months = writeFile("Jahr,Monat,v\n2023,11,4\n2023,12,3\n2024,1,2\n2024,2,1\n");
        assertThatThrownBy(() -> loadIntoNewTable(months)).hasMessageContaining("--date-columns");
    }

    @Test
    void keepsTimeColumnThatUserChose() throws Exception {
        LoadedFile loaded = loadIntoNewTable(writeSeries("Date,Hour", "%1$tF,%4$d", 60), "--time-column=Date");
        assertThat(loaded.rows()).hasSize(72).startsWith("2024-01-30|1|0");
        assertThat(loaded.getNotice("24 rows have the same time")).contains("--period-column Hour");
    }

    @Test
    void refusesToAppendPeriodsAtMidnight() throws Exception {
        Path file = writeSeries("Date,Hour", "%1$tF,%4$d", 60);
        TableSchema schema = loadWithAdvice(file).schema();
        assertThatThrownBy(() -> loadIntoTable(schema, file)).hasMessageContaining("--period-column Hour");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            site,year,month,day | 7,%1$tY,%1$tm,%1$te | h%4$d      | 60
            Date                | %1$tF               | %4$d       | 30
            Date                | %1$tF               | Hour %3$d  | 60
            Meter,Date          | M1,%1$tF            | %2$tR      | 15
            """)
    void adviceUnpivotsOneRowPerDay(String header, String dayFormat, String nameFormat, int stepMinutes)
            throws Exception {
        int periodCount = 1440 / stepMinutes;
        StringBuilder content = new StringBuilder(header);
        IntStream.range(0, periodCount)
                .forEach(index -> content.append(',').append(formatPeriod(nameFormat, index, stepMinutes)));
        for (int index = 0; index < 3 * periodCount; index++) {
            content.append(index % periodCount == 0 ? "\n" + formatPeriod(dayFormat, index, stepMinutes) : "")
                    .append(',')
                    .append(index);
        }
        loadWithAdvice(writeFile(content)).assertIsSeries("2024-01-30T00:00", stepMinutes, 3 * periodCount);
    }

    @ParameterizedTest
    @CsvSource({"true, 24, North East, West", "false, 30000, North East, West", "false, 24, 1, 2"})
    void adviceLoadsOneSeries(boolean isInterleaved, int rowCount, String firstZone, String secondZone)
            throws Exception {
        StringBuilder content = new StringBuilder("time,zone,v\n");
        for (int line = 0; line < 2 * rowCount; line++) {
            int index = isInterleaved ? line / 2 : line % rowCount;
            boolean isSecondZone = isInterleaved ? line % 2 == 0 : line < rowCount;
            content.append("%s,%s,%d\n"
                    .formatted(
                            START.plusHours(index),
                            isSecondZone ? secondZone : firstZone,
                            isSecondZone ? -1 - index : index));
        }
        Path file = writeFile(content);
        LoadedFile allZones = loadIntoNewTable(file);
        assertThat(allZones.rows()).hasSize(2 * rowCount);
        LoadedFile oneZone = loadIntoNewTable(file, extractOptions(allZones.getNotice("\"zone\" separates"), " pass "));
        oneZone.assertIsSeries("2024-01-30T00:00", 60, rowCount);
        assertThat(oneZone.notices()).isEmpty();
    }

    @Test
    void reportsGuessedIntegerTime() throws Exception {
        LoadedFile loaded = loadIntoNewTable(writeFile("site,step,v\n7,1,5\n7,2,4\n"));
        assertThat(loaded.schema().getTimeColumn().name()).isEqualTo("step");
        assertThat(loaded.getNotice("using these integers")).contains("--time-column");
    }

    @Test
    void neverTakesReadingsForSerialDates() throws Exception {
        assertThat(loadIntoNewTable(writeFile("step,day_ahead_mw\n1,31000\n2,30500\n"))
                        .rows())
                .containsExactly("1|31000", "2|30500");
    }

    @Test
    void refusesClockLabelsThatDoNotStartAtMidnight() throws Exception {
        Path file = writeFile(IntStream.range(6, 30)
                        .mapToObj(hour -> ",%02d:00".formatted(hour % 24))
                        .collect(joining("", "Date", "\n2024-01-30"))
                + ",5".repeat(24));

        assertThatThrownBy(() -> loadIntoNewTable(file, "--unpivot=06:00..05:00", "--period-minutes=60"))
                .hasMessageContainingAll("\"06:00\"", "--columns");
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageNotContaining("--unpivot 06:00");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            h1,f1,h2,f2,h3                | f1
            h1,h1_flag,h2,h2_flag,h3      | h1_flag
            h1,h1.1,h2,h2.1,h3            | h1.1
            1,1,2,2,3                     | 1
            00:00,status,01:00,note,02:00 | status
            """)
    void refusesOtherColumnsBetweenPeriods(String header, String expectedName) throws Exception {
        Path file = Files.writeString(directory.resolve("flags.csv"), "day," + header + "\n2024-01-31,5,0,6,0,7\n");
        String range = header.replaceFirst(",.*,", "..");

        assertThatThrownBy(() -> loadIntoNewTable(file, "--unpivot=" + range, "--period-minutes=60", "--header-line=1"))
                .hasMessageContaining("would store the column \"" + expectedName + "\" as readings");
    }

    @Test
    void columnOfTheRepeatedHourCanBeLast() throws Exception {
        Path file = Files.writeString(directory.resolve("last.csv"), "day,h1,h2,h3,h4,h2X\n2024-01-31,0,1,2,3,\n");

        loadIntoNewTable(file, "--unpivot=h1..h2X", "--period-minutes=60").assertIsSeries("2024-01-31T00:00", 60, 4);
    }

    @ParameterizedTest
    @CsvSource({"a.m.,p.m.", "early,late"})
    void periodsOfWholeDayCanHaveDifferentWords(String firstSuffix, String secondSuffix) throws Exception {
        List<String> names = IntStream.rangeClosed(1, 24)
                .mapToObj(hour -> ((hour - 1) % 12 + 1) + " " + (hour % 24 < 12 ? firstSuffix : secondSuffix))
                .toList();
        Path file = writeFile("day," + String.join(",", names)
                + IntStream.range(0, 24).mapToObj(hour -> "," + hour).collect(joining("", "\n2024-01-31", "\n")));

        loadIntoNewTable(file, "--unpivot=" + names.getFirst() + ".." + names.getLast(), "--period-minutes=60")
                .assertIsSeries("2024-01-31T00:00", 60, 24);
    }

    @ParameterizedTest
    @CsvSource({"H3.1", "H3 bis", "H3 (DST)"})
    void columnOfTheRepeatedHourCanHaveAnyName(String name) throws Exception {
        Path file = writeFile(IntStream.rangeClosed(1, 24)
                        .mapToObj(hour -> hour == 3 ? ",H3," + name : ",H" + hour)
                        .collect(joining("", "day", ""))
                + IntStream.range(0, 25).mapToObj(hour -> "," + hour).collect(joining("", "\n2024-10-27", "\n")));

        loadIntoNewTable(file, "--unpivot=H1..H24", "--period-minutes=60", "--time-zone=Europe/Berlin")
                .assertIsSeries("2024-10-26T22:00", 60, 25);
    }

    @Test
    void secondsArePartOfTheTime() throws Exception {
        Path parts = Files.writeString(
                directory.resolve("parts.csv"),
                "Year,Month,Day,Hour,Minute,Second,v\n2024,1,31,0,5,0,1\n2024,1,31,0,5,7.5,2\n2024,1,31,0,5,30,3\n");
        Path dates = Files.writeString(
                directory.resolve("dates.csv"),
                "Date,Hour,Minute,Second,v\n2024-01-31,0,5,0,1\n2024-01-31,0,5,7.5,2\n2024-01-31,0,5,30,3\n");

        assertThat(loadIntoNewTable(parts).rows())
                .containsExactly("2024-01-31 00:05:00|1", "2024-01-31 00:05:07.5|2", "2024-01-31 00:05:30|3")
                .isEqualTo(LoadedFile.loadWithAdvice(dates).rows());
        LoadedFile withoutSeconds = loadIntoNewTable(parts, "--date-columns=Year,Month,Day,Hour,Minute");
        assertThat(LoadedFile.loadIntoTable(withoutSeconds.schema(), parts).rows())
                .isEqualTo(withoutSeconds.rows());
    }

    @ParameterizedTest
    @CsvSource({"''", "NA"})
    void secondsCanBeMissingInAllRowsButNotInSome(String second) throws Exception {
        String content =
                "Year,Month,Day,Hour,Minute,Second,v\n2024,1,31,0,5,%1$s,0\n2024,1,31,0,6,%1$s,1\n".formatted(second);

        loadIntoNewTable(writeFile(content)).assertIsSeries("2024-01-31T00:05", 1, 2);
        assertThatThrownBy(() -> loadIntoNewTable(writeFile(content + "2024,1,31,0,7,30,2\n")))
                .hasMessageContaining("line 2");
    }

    @Test
    void unpivotsFileWithoutHeader() throws Exception {
        Path file = writeFile(
                IntStream.range(0, 23).mapToObj(hour -> "," + hour).collect(joining("", "2024-01-30", ",\n")));

        loadIntoNewTable(file, "--unpivot=column_2..column_25", "--period-minutes=60", "--header-line=0")
                .assertIsSeries("2024-01-30T00:00", 60, 23);
    }

    @Test
    void advisesNoPeriodLengthForFewPeriods() throws Exception {
        Path file = writeFile("date,period,v\n2024-01-30,1,5\n2024-01-30,25,6\n");

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("--period-minutes MINUTES");
    }

    private Path writeSeries(String header, String rowFormat, int stepMinutes) throws IOException {
        return writeSeries(header, rowFormat, stepMinutes, index -> index);
    }

    /** Writes three days. */
    private Path writeSeries(String header, String rowFormat, int stepMinutes, IntFunction<Integer> valueFunction)
            throws IOException {
        return writeFile(IntStream.range(0, 3 * 1440 / stepMinutes)
                .mapToObj(
                        index -> formatPeriod(rowFormat, index, stepMinutes) + "," + valueFunction.apply(index) + "\n")
                .collect(joining("", header + ",v\n", "")));
    }

    private static String formatPeriod(String format, int index, int stepMinutes) {
        LocalDateTime start = START.plusMinutes((long) index * stepMinutes);
        int periodIndex = index % (1440 / stepMinutes);
        return String.format(Locale.US, format, start, start.plusMinutes(stepMinutes), periodIndex, periodIndex + 1);
    }

    private Path writeFile(CharSequence content) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), content);
    }
}
