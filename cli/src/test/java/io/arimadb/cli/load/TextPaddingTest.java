package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadWithSeriesColumns;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextPaddingTest {
    @TempDir
    Path directory;

    /** A final blank line makes the file irregular, so that it is encoded row by row. */
    @ParameterizedTest
    @ValueSource(strings = {"", "\n"})
    void textKeepsItsCharacters(String suffix) throws Exception {
        Path file = writeFile("ts,meter\n1,F1\n2,F1  \n3,\"F1 \"\n4, lead\n5,\" \"\n6,tab\t\n7,\n" + suffix);

        assertThat(loadIntoNewTable(file, "--delimiter=,").rows())
                .containsExactly("1|F1", "2|F1  ", "3|F1 ", "4| lead", "5| ", "6|tab\t", "7|NULL");
        assertThat(loadIntoNewTable(file, "--delimiter=,", "--text-padding=trim")
                        .rows())
                .containsExactly("1|F1", "2|F1", "3|F1", "4|lead", "5|NULL", "6|tab", "7|NULL");
    }

    @Test
    void keepsLineFeedsButNotSpacesOutsideQuotes() throws Exception {
        assertThat(loadIntoNewTable(writeFile("ts,note\n1,\"line\n\"\n2, \"a \"\n3, b \n"))
                        .rows())
                .containsExactly("1|line\n", "2|a ", "3| b ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ts, meter, v\n1, F1,2\n", "ts,meter,v\n1, F1, 2\n", "ts,meter,v\n1, F1, 2\n\n"})
    void paddedLayoutNeedsOption(String content) throws Exception {
        Path file = writeFile(content);

        assertThatThrownBy(() -> loadIntoNewTable(file))
                .hasMessageContainingAll("line 2", "\" F1\"", "--text-padding trim");
        assertThat(loadIntoNewTable(file, "--text-padding=trim").rows()).containsExactly("1|F1|2");
        assertThat(loadIntoNewTable(file, "--text-padding=keep").rows()).containsExactly("1| F1|2");
    }

    @Test
    void filterDoesNotGuess() throws Exception {
        Path file = writeFile("ts,meter\n1,F1\n2,F1 \n");

        assertThatThrownBy(() -> loadIntoNewTable(file, "--where=meter=F1"))
                .hasMessageContainingAll("row 3", "--text-padding");
        assertThat(loadIntoNewTable(file, "--where=meter=F1", "--text-padding=keep")
                        .rows())
                .containsExactly("1|F1");
        assertThat(loadIntoNewTable(file, "--where=meter=F1 ").rows()).containsExactly("2|F1 ");
    }

    @Test
    void unpivotedRowsKeepPadding() throws Exception {
        Path file = writeFile("meter,day,h1,h2\nF1 ,2024-01-31,1,2\n");

        assertThat(loadIntoNewTable(file, "--unpivot=h1..h2", "--period-minutes=60")
                        .rows())
                .containsExactly("F1 |2024-01-31 00:00:00|1|1", "F1 |2024-01-31 01:00:00|2|2");
    }

    @Test
    void paddingSeparatesSeriesInRepeatedHour() throws Exception {
        Path file = writeFile(
                "meter,ts,v\nA,2024-11-03 00:00,1\nA,2024-11-03 01:00,2\nA ,2024-11-03 01:00,3\nA ,2024-11-03 02:00,4\n");

        assertThatThrownBy(() -> loadWithSeriesColumns(
                        null, List.of(0), file, "--time-zone=America/New_York", "--text-padding=keep"))
                .hasMessageContaining("show this time twice");
    }

    /** The table may hold the series with or without the spaces, so either default can split it. */
    @ParameterizedTest
    @ValueSource(strings = {"F1  ", "  7", "\"F1 \""})
    void paddedSeriesIdNeedsOption(String cell) throws Exception {
        Path file = writeFile("meter,ts,v\nF2,1,5\n" + cell + ",1,2\n");
        String id = cell.replace("\"", "");

        assertThatThrownBy(() -> loadWithSeriesColumns(null, List.of(0), file))
                .hasMessageContainingAll("line 3", "--text-padding trim", "--text-padding keep");
        assertThat(loadWithSeriesColumns(null, List.of(0), file, "--text-padding=keep")
                        .rows())
                .containsExactly("F2|1|5", id + "|1|2");
        assertThat(loadWithSeriesColumns(null, List.of(0), file, "--text-padding=trim")
                        .rows())
                .containsExactly("F2|1|5", id.trim() + "|1|2");
    }

    @Test
    void timeOfDayIsTrimmedAndShowsPaddedLayout() throws Exception {
        Path file = writeFile("day,clock,v\n2024-01-31, 9:00,1\n");
        assertThat(loadIntoNewTable(file, "--time-of-day-column=clock").rows())
                .containsExactly("2024-01-31 09:00:00|9:00|1");

        Path labeledFile = writeFile("day,clock,zone\n2024-01-31, 9:00, North\n");
        assertThatThrownBy(() -> loadIntoNewTable(labeledFile, "--time-of-day-column=clock"))
                .hasMessageContainingAll("\" North\"", "--text-padding trim");
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), content);
    }
}
