package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadIntoTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row gets the same verdict wherever it stands in its file. */
class CellPositionTest {
    private static final LocalDateTime START = LocalDateTime.parse("2024-01-01T00:00");
    private static final int ROW_COUNT = 1500;

    @TempDir
    Path directory;

    /** The expected text is part of the stored row, or of the refusal. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ts;mw        | %1$tF %1$tR;872          | 2024-03-01 00:00;1,024        | --decimal-separator
            ts;mw        | %1$tF %1$tR;872          | 2024-03-01 00:00;1.024        | --decimal-separator
            ts,mw        | %1$tF %1$tR,872          | 2024-03-01 00:00,1.024        | 1.024
            ts,mw        | %1$tF %1$tR,1.024        | 2024-03-01 00:00,872          | 1.024
            ts;mw        | %1$tF %1$tR;0            | 2024-03-01 00:00;12.345       | --decimal-separator
            ts;mw        | %1$tF %1$tR;1,024        | 2024-03-01 00:00;1,000.5      | 1000.5
            ts;mw        | %1$tF %1$tR;1,024        | 2024-03-01 00:00;1.5          | --decimal-separator
            ts,meter,mw  | %1$tF %1$tR,0815,7       | 2024-03-01 00:00,-1,8         | 0815
            ts;mw        | %1$tF %1$tR;7            | 2024-03-01 00:00;12.5         | 12.5
            ts,mw        | %1$tF %1$tR,7            | 23/01/24 00:00,8              | --date-order
            ts,mw        | %1$tF %1$tR,7            | 23/01/2025 00:00,8            | 2025-01-23
            ts,mw        | %1$tF %1$tR,7            | 2024-03-01T00:00Z,8           | --time-zone
            ts,mw        | %1$tF %1$tR,7            | 2024-03-01 04:00 - 05:00,8    | 2024-03-01 04:00
            ts,mw        | %1$tF %1$tR-05:00,7      | 2024-03-01 04:00 - 04:30,8    | --time-zone
            ts,mw,read   | %1$tF %1$tR,7,%1$tF      | 2024-03-01 00:00,8,2024-03-02 09:30 | 2024-03-02 09:30
            ts,meter,mw  | %1$tF %1$tR,815,7        | 2024-03-01 00:00,0815,8       | 0815
            ts,meter,mw  | %1$tF %1$tR,4711,7       | 2024-03-01 00:00,871999900000123416,8 | 871999900000123416
            ts,mw,degree | %1$tF %1$tR,950.25,      | 2024-03-01 00:00,1,204.5,     | more cells
            """)
    void movingRowKeepsResult(String header, String rowFormat, String movedRow, String expectedText) throws Exception {
        List<String> firstResult = loadWithRowAt(header, rowFormat, movedRow, 0);
        assertThat(firstResult).anyMatch(text -> text.contains(expectedText));

        int[] indexes = IntStream.concat(IntStream.of(998, 999, 1000, ROW_COUNT), new Random(1).ints(4, 1, ROW_COUNT))
                .toArray();
        for (int index : indexes) {
            assertThat(loadWithRowAt(header, rowFormat, movedRow, index))
                    .as("index %s", index)
                    .isEqualTo(firstResult);
        }
    }

    @Test
    void examinesEveryPartOfLargeFile() throws Exception {
        Path file = writeFile("ts;mw\n" + "1;872\n".repeat(200_000) + "2;1,024\n" + "3;872\n".repeat(200_000));

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("line 200002", "--decimal-separator");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0815", "871999900000123416"})
    void refusesIdentifierInExistingFloatingPointColumn(String meter) throws Exception {
        TableSchema schema =
                loadIntoNewTable(writeFile("ts,meter,kwh\n1,815,2.5\n")).schema();
        Path file = writeFile("ts,meter,kwh\n" + "1,4711,2.5\n".repeat(ROW_COUNT) + "2," + meter + ",3.5\n");

        assertThatThrownBy(() -> loadIntoTable(schema, file))
                .hasMessageContainingAll("line 1502", meter, "--column-type 'meter=double precision'");
        assertThat(loadIntoTable(schema, file, "--column-type=meter=double precision")
                        .rows())
                .hasSize(ROW_COUNT + 1);
    }

    @Test
    void skippedFooterAndNullMarkerDecideNoFormat() throws Exception {
        String rows = "ts;a;b\n2024-01-31;1,234;-999.0\n2024-02-01;2,345;3,456\n";
        Path file = writeFile(rows + "Average;1,790.1;3.46\n");

        assertThatThrownBy(() -> loadIntoNewTable(file, "--null=-999")).hasMessageContaining("decimals or thousands");
        assertThat(loadIntoNewTable(file, "--null=-999", "--decimal-separator=comma")
                        .rows())
                .containsExactly("2024-01-31|1.234|NULL", "2024-02-01|2.345|3.456");
        assertThat(loadIntoNewTable(writeFile("ts,a,b\n1,2,3,\n2,3,4,\nTotal,5,7,,\n"), "--trailing-delimiters=1")
                        .rows())
                .hasSize(2);
    }

    @Test
    void labelledLastRowWithTimeDecidesFormat() throws Exception {
        Path file = writeFile(
                "register;ts;kwh\n" + "Imported;2024-01-31;872\n".repeat(ROW_COUNT) + "Exported;2024-01-31;1,024\n");

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("--decimal-separator");
    }

    /** Returns the sorted rows, or the refusal without its location. */
    private List<String> loadWithRowAt(String header, String rowFormat, String movedRow, int index) throws Exception {
        List<String> lines = new ArrayList<>(IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> String.format(Locale.ROOT, rowFormat, START.plusMinutes(30L * row)))
                .toList());
        lines.add(index, movedRow);
        try {
            return loadIntoNewTable(writeFile(header + "\n" + String.join("\n", lines)), "--time-column=ts")
                    .rows()
                    .stream()
                    .sorted()
                    .toList();
        } catch (InvalidInputException e) {
            return List.of(e.getMessage().substring(e.getMessage().indexOf(": ")));
        }
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), content);
    }
}
