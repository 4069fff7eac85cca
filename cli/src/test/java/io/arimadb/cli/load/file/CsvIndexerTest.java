package io.arimadb.cli.load.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvIndexerTest {
    private static final List<String> PLAIN_CELLS =
            List.of("", " ", "a", "b", " a ", "ab", "\tbb", "2024-01-31 13:30:00", "2024-01-31 14:30:00");
    private static final List<String> OTHER_CELLS =
            List.of("5\" pipe", "\"a,b\"", " \"a\"", "\"a\nb\"", "\"\r\"", "\u00e9\u20ac", "a\rb");

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(chars = {',', '\t', ' '})
    void partsHaveTheRowsAndLineNumbersOfTheSplitter(char delimiter) throws IOException {
        Random random = new Random(delimiter);
        int indexedCount = 0;
        for (int trial = 0; trial < 600; trial++) {
            StringBuilder text = new StringBuilder();
            for (int cell = random.nextInt(60); cell >= 0; cell--) {
                List<String> cells = trial % 2 == 0 && random.nextInt(12) == 0 ? OTHER_CELLS : PLAIN_CELLS;
                text.append(cells.get(random.nextInt(cells.size())));
                text.append(
                        cell == 0 && trial % 3 == 0
                                ? ""
                                : List.of(delimiter, delimiter, "\n", "\r\n").get(random.nextInt(4)));
            }
            Path path = Files.writeString(directory.resolve("data.csv"), (trial % 5 == 0 ? "\uFEFF" : "") + text);
            Optional<List<FilePart>> parts =
                    new CsvIndexer(path, delimiter, 8 + random.nextInt(100), Header.NONE).findParts();
            if (parts.isPresent()) {
                CsvSplitter.Block whole = new CsvSplitter.Block(text.toString().toCharArray(), text.length(), 0);
                assertThat(formatRows(parts.get()))
                        .as("%s", text)
                        .isEqualTo(formatRows(List.of(new CsvPart(path, delimiter, whole, Header.NONE, 0))));
                indexedCount++;
            }
        }
        assertThat(indexedCount).isGreaterThan(400);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1,2\n3,\"a\nb\"\n4,5\n", "1,2\n3,\0\n", "1,2\n3,\377\n"})
    void leavesQuotedBoundariesAndInvalidTextToTheSplitter(String text) throws IOException {
        Path path = Files.writeString(directory.resolve("data.csv"), text, ISO_8859_1);
        assertThat(new CsvIndexer(path, ',', 6, Header.NONE).findParts()).isEmpty();
    }

    private static List<String> formatRows(List<FilePart> parts) {
        List<String> rows = new ArrayList<>();
        parts.forEach(part -> part.readRows(row -> rows.add(row.number() + ":" + String.join("|", row.cells()))));
        return rows;
    }
}
