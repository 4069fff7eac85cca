package io.arimadb.cli.load.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CsvTokenizerTest {
    private static final List<String> REGULAR_CELLS = List.of(
            "",
            "a",
            "b",
            " a ",
            "\"a\"",
            "\" b\"",
            "\"\"",
            "\u00e9\u20ac",
            "2024-01-31 13:30:00",
            "2024-01-31 14:30:00");
    private static final List<String> OTHER_CELLS =
            List.of("5\" pipe", "\"a,b\"", " \"a\"", "\"a\nb\"", "\"\r\"", "a\rb", "\"a\"\"b\"", "a,b", "a\n", "name");

    @Test
    void findsTheRowsOfTheParserOrNone() {
        Random random = new Random(1);
        int foundCount = 0;
        for (int trial = 0; trial < 5000; trial++) {
            int columnCount = 1 + random.nextInt(3);
            StringBuilder text = new StringBuilder();
            for (int cell = columnCount * (1 + random.nextInt(6)) - 1; cell >= 0; cell--) {
                List<String> cells = random.nextInt(10) == 0 ? OTHER_CELLS : REGULAR_CELLS;
                text.append(cells.get(random.nextInt(cells.size())));
                text.append(
                        cell % columnCount > 0
                                ? ","
                                : List.of("\n", "\r\n", "").get(random.nextInt(cell == 0 ? 3 : 2)));
            }
            Header header = new Header(List.of("name"), 1, 0, 10 + random.nextInt(4), true);
            FilePart part = new CsvPart(
                    Path.of("data.csv"),
                    ',',
                    new CsvSplitter.Block(text.toString().toCharArray(), text.length(), 10),
                    header,
                    0);
            Optional<CellTable> cells = part.readCells(columnCount);
            if (cells.isPresent()) {
                List<String> expectedRows = new ArrayList<>();
                part.readRows(row -> expectedRows.add(formatRow(row)));
                assertThat(IntStream.range(0, cells.get().getRowCount())
                                .mapToObj(cells.get()::getRow)
                                .map(CsvTokenizerTest::formatRow))
                        .as("%s", text)
                        .containsExactlyElementsOf(expectedRows);
                foundCount++;
            }
        }
        assertThat(foundCount).isGreaterThan(1000);
    }

    @Test
    void roundsDecimalsCorrectly() {
        Random random = new Random(1);
        List<String> numbers = new ArrayList<>(List.of("-0", "1.", ".5", "007"));
        while (numbers.size() < 20_000) {
            numbers.add(BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(20))
                    .toPlainString());
        }
        CellTable cells = findCells(String.join("\n", numbers).replace('.', ','));
        ColumnVector doubles = cells.findValues(0, ColumnType.DOUBLE_PRECISION, DecimalSeparator.COMMA)
                .orElseThrow();
        ColumnVector floats =
                cells.findValues(0, ColumnType.REAL, DecimalSeparator.COMMA).orElseThrow();
        for (int row = 0; row < numbers.size(); row++) {
            assertThat(doubles.getLongs()[row])
                    .as(numbers.get(row))
                    .isEqualTo(Double.doubleToLongBits(Double.parseDouble(numbers.get(row))));
            assertThat(floats.getDouble(row)).isEqualTo(Float.parseFloat(numbers.get(row)));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DOUBLE_PRECISION | 1,5
            DOUBLE_PRECISION | -
            DOUBLE_PRECISION | 1.2.3
            INTEGER          | 1.0
            SMALLINT         | 40000
            DATE             | 2024-02-30
            DATE             | 2024-01-31 13:30
            TIMESTAMP        | 2024-01-31 13:30:00+01:00
            TIMESTAMPTZ      | 2024-01-31 13:30:00
            TIMESTAMPTZ      | 2024-01-31 13:30-14:00
            """)
    void leavesOtherCellsToTheLoadersRules(ColumnType type, String cell) {
        assertThat(findCells(cell).findValues(0, type, DecimalSeparator.POINT)).isEmpty();
    }

    @Test
    void shapesDifferInAllButDigits() {
        CellTable cells = findCells("12.5\n98.0\n02.5\n1.25\n12,5\n12.50\n12:5\nmeter no. 10\nmeter no. 01\n12/5");
        long[] shapes = IntStream.range(0, cells.getRowCount())
                .mapToLong(row -> cells.hashShape(0, row))
                .toArray();
        assertThat(shapes[0]).isEqualTo(shapes[1]);
        assertThat(Arrays.copyOfRange(shapes, 1, shapes.length)).doesNotHaveDuplicates();
    }

    private static CellTable findCells(String text) {
        return CsvTokenizer.findCells(text.getBytes(UTF_8), ';', 0, Header.NONE, 1)
                .orElseThrow();
    }

    private static String formatRow(Row row) {
        return row.number() + ":" + String.join("|", row.cells())
                + IntStream.range(0, row.cells().size())
                        .mapToObj(row::getPaddedCell)
                        .toList();
    }
}
