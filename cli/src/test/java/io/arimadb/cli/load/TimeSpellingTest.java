package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadIntoTable;
import static io.arimadb.cli.load.LoadedFile.loadWithAdvice;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Dotted times, spaced dates, ranges of hours and ISO weeks. */
class TimeSpellingTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%1$tF %1$tH.%1$tM",
                "%1$tFT%1$tH.%1$tM.%1$tS",
                "%1$tF %1$tH.%1$tM+00:00",
                "%1$te.5.%1$tY %1$tk.%1$tM",
                "%1$te. 5. %1$tY %1$tT",
                "%1$te. 5. %1$tY %1$tk.%1$tM",
                "%1$tY. %1$tm. %1$td. %1$tR",
                "%1$td.%1$tm.%1$tY. %1$tR",
                "%1$td / %1$tm / %1$tY %1$tR",
                "%1$td/%1$tm/%1$tY %1$tHh%1$tM",
                "%1$tF %1$tHh%1$tM"
            })
    void readsSpellingOfTime(String format) throws Exception {
        LocalDateTime start = LocalDateTime.parse("2024-05-14T23:00");
        Path file = writeFile(IntStream.range(0, 8)
                .mapToObj(index -> format.formatted(start.plusMinutes(15L * index)) + ";" + index + "\n")
                .collect(joining("", "start;kwh\n", "")));

        loadIntoNewTable(file).assertIsSeries(start.toString(), 15, 8);
    }

    @Test
    void dottedMidnightCanEndItsDate() throws Exception {
        Path file = writeFile("t;v\n14.5.2024 21.00;0\n14.5.2024 22.00;1\n14.5.2024 23.00;2\n14.5.2024 00.00;3\n");

        loadWithAdvice(file).assertIsSeries("2024-05-14T21:00", 60, 4);
    }

    @ParameterizedTest
    @CsvSource({"%02d - %02d, 24", "%d-%d, 25", "%02d\u00a0–\u00a0%02d, 25"})
    void readsRangesOfHoursWithAdvisedOption(String format, int endModulus) throws Exception {
        Path file = writeFile(IntStream.range(0, 48)
                .mapToObj(index -> "%d-05-2024;%s;%d\n"
                        .formatted(14 + index / 24, format.formatted(index % 24, (index % 24 + 1) % endModulus), index))
                .collect(joining("", "date;hours;mwh\n", "")));

        loadWithAdvice(file).assertIsSeries("2024-05-14T00:00", 60, 48);
    }

    @ParameterizedTest
    @CsvSource({"%d-W%02d, 2020-12-07", "%dW%02d, 2020-12-07", "%d-W%02d-3, 2020-12-09"})
    void readsIsoWeekDates(String format, LocalDate firstDate) throws Exception {
        loadIntoNewTable(writeWeeks(format)).assertIsSeries(firstDate + "T00:00", 7 * 1440, 8);
    }

    @Test
    void refusesWeekThatItsYearLacks() throws Exception {
        Path file = writeFile("week,v\n2021-W52,0\n2021-W53,1\n");

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("line 3", "not a valid ISO week");
    }

    @Test
    void compactWeeksNeedOption() throws Exception {
        Path file = writeWeeks("%d%02d");

        LoadedFile weeks = loadWithAdvice(file);
        weeks.assertIsSeries("2020-12-07T00:00", 7 * 1440, 8);
        assertThat(loadIntoNewTable(file, "--column-type=week=bigint").rows()).startsWith("202050|0");
        assertThatThrownBy(() -> loadIntoTable(weeks.schema(), file)).hasMessageContaining("--iso-weeks");
    }

    @Test
    void compactMonthsAreWeeksWithOption() throws Exception {
        Path file = writeFile("week,v\n202401,0\n202402,1\n");
        LoadedFile weeks = loadIntoNewTable(file, "--iso-weeks");

        weeks.assertIsSeries("2024-01-01T00:00", 7 * 1440, 2);
        assertThatThrownBy(() -> loadIntoTable(weeks.schema(), file))
                .hasMessageContainingAll("line 2", "--iso-weeks", "--compact-months");
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("--compact-months");
        assertThat(loadIntoTable(weeks.schema(), file, "--compact-months").rows())
                .containsExactly("2024-01-01|0", "2024-02-01|1");
    }

    @Test
    void januaryAfterTheTwelfthPeriodShowsMonths() throws Exception {
        Path file = writeFile("start,v\n202312,0\n202401,1\n");
        LoadedFile months = loadIntoNewTable(file);

        assertThat(months.rows()).containsExactly("2023-12-01|0", "2024-01-01|1");
        assertThatThrownBy(() -> loadIntoTable(months.schema(), file)).hasMessageContaining("--compact-months");
    }

    @Test
    void filesOfANewTableShowMonthsTogether() throws Exception {
        List<Path> files = new ArrayList<>();
        for (int index = 0; index < LoadPlan.BATCH_FILE_COUNT; index++) {
            files.add(Files.writeString(directory.resolve(index + ".csv"), "start,v\n202311,0\n202312,1\n"));
        }
        assertThatThrownBy(() -> LoadedFile.loadFiles(null, List.of(), List.of(), List.of(), files))
                .hasMessageContaining("--compact-months");

        files.add(writeFile("start,v\n202401,2\n"));

        assertThat(LoadedFile.loadFiles(null, List.of(), List.of(), List.of(), files)
                        .rows())
                .containsOnly("2023-11-01|0", "2023-12-01|1", "2024-01-01|2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2.4.517", "1.2.3", "20.40.51", "1234-56-78"})
    void storesCodeThatIsNoDateAsText(String code) throws Exception {
        Path file = writeFile("time,kwh,status\n2024-05-14T00:00,1.85,\n2024-05-14T00:15,2.11," + code);

        assertThat(loadIntoNewTable(file).rows())
                .containsExactly("2024-05-14 00:00:00|1.85|NULL", "2024-05-14 00:15:00|2.11|" + code);
    }

    @Test
    void reportsAmbiguousDayAndYear() throws Exception {
        Path file = writeFile("date;m3\n20.11.23;0\n21.11.23;1\n");

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("the order of day and year is ambiguous");
        loadWithAdvice(file).assertIsSeries("2023-11-20T00:00", 1440, 2);
    }

    /** Writes eight weeks, including week 53 of 2020. */
    private Path writeWeeks(String format) throws IOException {
        List<String> lines = new ArrayList<>(List.of("week,mwh"));
        for (int index = 0; index < 8; index++) {
            LocalDate monday = LocalDate.parse("2020-12-07").plusWeeks(index);
            lines.add(format.formatted(
                            monday.get(IsoFields.WEEK_BASED_YEAR), monday.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR))
                    + "," + index);
        }
        return writeFile(String.join("\n", lines));
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), content);
    }
}
