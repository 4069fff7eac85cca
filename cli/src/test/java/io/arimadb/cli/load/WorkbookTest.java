package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadWithAdvice;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkbookTest {
    private static final LocalDateTime START = LocalDateTime.parse("2024-01-31T00:00");

    @TempDir
    Path directory;

    @Test
    void readsRowsBetweenTitleAndFooter() throws Exception {
        Path file = writeWorkbook(workbook -> {
            workbook.newWorksheet("Empty");
            Worksheet sheet = workbook.newWorksheet("Load");
            sheet.value(0, 0, "Load report");
            writeRow(sheet, 2, "time", "v");
            double serialDate = 45_322;
            for (int index = 0; index < 2500; index++) {
                sheet.value(3 + index, 0, serialDate);
                sheet.style(3 + index, 0).format("dd/mm/yyyy hh:mm").set();
                sheet.value(3 + index, 1, index);
                sheet.style(3 + index, 1).format("[Red]0.0 \"kWh/day\"").set();
                serialDate += 0.0208333333;
            }
            sheet.value(2504, 0, "Provisional");
        });
        LoadedFile loaded = loadIntoNewTable(file);
        loaded.assertIsSeries("2024-01-31T00:00", 30, 2500);
        assertThat(loaded.getNotice("footer")).contains("sheet \"Load\", row 2505");
    }

    @Test
    void readsStoredValuesOfEachType() throws Exception {
        Path file = writeWorkbook(workbook -> {
            Worksheet sheet = workbook.newWorksheet("Load");
            writeRow(sheet, 0, "Date", "Time", "v", "flag");
            for (int row = 1; row <= 2; row++) {
                sheet.value(row, 0, START.toLocalDate());
                sheet.style(row, 0).format("mm-dd-yy").set();
                sheet.value(row, 1, row / 2.0);
                sheet.style(row, 1).format("[h]:mm").set();
            }
            sheet.value(1, 2, 1.024);
            sheet.value(1, 3, true);
            sheet.value(2, 2, 872);
        });
        assertThat(loadWithAdvice(file).rows())
                .containsExactly("2024-01-31 12:00:00|12:00|1.024|t", "2024-02-01 00:00:00|24:00|872|NULL");
    }

    @ParameterizedTest
    @CsvSource({
        "1.1000000000000001, 1.1",
        "7.0000000000000007E-2, 0.07",
        "1.0000000000000001E-5, 0.00001",
        "1.10000000000000000002, 1.1",
        "100.000000000000000001, 100",
        "0.30000000000000004, 0.30000000000000004",
        "1234567890123456789, 1234567890123456789",
        "1001.0, 1001",
        "1.234567E7, 12345670",
        "1.50, 1.5",
        "0.0, 0",
        "1E+20, 1E+20"
    })
    void readsFractionsAsTheShortestDecimalOfTheirDouble(String storedText, String expectedText) throws Exception {
        Path file = writeCells("<c r='A2'><v>1</v></c><c r='B2'><v>" + storedText + "</v></c>");

        assertThat(loadIntoNewTable(file, "--column-type", "v=text").rows()).containsExactly("1|" + expectedText);
    }

    @Test
    void requiresChoiceAmongSheets() throws Exception {
        Path file = writeWorkbook(workbook -> List.of("North", "South").forEach(name -> {
            Worksheet sheet = workbook.newWorksheet(name);
            writeRow(sheet, 0, "time", "zone");
            writeRow(sheet, 1, "2024-01-31", name);
        }));
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("[North, South]", "--sheet");
        assertThat(loadIntoNewTable(file, "--sheet=South").rows()).containsExactly("2024-01-31|South");
    }

    @Test
    void findsTableBesideNotesAndEmptyColumns() throws Exception {
        Path file = writeWorkbook(workbook -> {
            writeRow(workbook.newWorksheet("Read me"), 0, "Exported", "2024-02-01");
            Worksheet sheet = workbook.newWorksheet("Load");
            writeRow(sheet, 1, "", "time", "v");
            writeRow(sheet, 2, "", "2024-01-31", "12.5");
        });
        LoadedFile loaded = loadIntoNewTable(file);
        assertThat(loaded.rows()).containsExactly("2024-01-31|12.5");
        assertThat(loaded.getNotice("ignoring the sheets")).contains("Read me");
    }

    @Test
    void refusesAmbiguousNumberInTextCell() throws Exception {
        Path file = writeWorkbook(workbook -> writeRow(workbook.newWorksheet("Load"), 0, "2024-01-31", "3.899"));
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("decimals or thousands");
        assertThat(loadIntoNewTable(file, "--decimal-separator=comma").rows()).containsExactly("2024-01-31|3899");
    }

    @Test
    void refusesFormulaWithoutResult() throws Exception {
        Path file = writeWorkbook(workbook -> {
            Worksheet sheet = workbook.newWorksheet("Load");
            writeRow(sheet, 0, "ts", "v");
            writeRow(sheet, 1, "1", "2");
            writeRow(sheet, 2, "2");
            sheet.formula(2, 1, "B2*2");
        });
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("row 3", "=B2*2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [h]:mm           | 1.0416666667 | 25:00
            [hh]:mm:ss       | 2.5003472222 | 60:00:30
            0.0 kWh          | 4382.5       | 4382.5
            '#,##0 days'     | 45322        | 45322
            General kWh      | 0.5          | 0.5
            hh:mm:ss.000     | 0.5          | 12:00
            """)
    void readsNumberByItsFormat(String format, double value, String expectedText) throws Exception {
        Path file = writeWorkbook(workbook -> {
            Worksheet sheet = workbook.newWorksheet("Load");
            writeRow(sheet, 0, "date", "v");
            writeRow(sheet, 1, "2024-01-31");
            sheet.value(1, 1, value);
            sheet.style(1, 1).format(format).set();
        });
        assertThat(loadIntoNewTable(file).rows()).containsExactly("2024-01-31|" + expectedText);
    }

    @Test
    void readsIsoDateCell() throws Exception {
        Path file = writeCells("<c r='A2' t='d'><v>2024-01-31T13:30:00</v></c><c r='B2'><v>5</v></c>");
        assertThat(loadIntoNewTable(file).rows()).containsExactly("2024-01-31 13:30:00|5");
    }

    @Test
    void distinguishesEmptyResultFromMissingResult() throws Exception {
        String cells = "<c r='A2'><v>1</v></c><c r='B2' t='str'><f>IF(A2,\"\",1)</f>%s</c>";
        Path withoutResult = writeCells(cells.formatted(""));
        assertThatThrownBy(() -> loadIntoNewTable(withoutResult))
                .hasMessageContainingAll("row 2", "column \"v\"", "formula without its result");
        Path file = writeCells(cells.formatted("<v></v>"));
        assertThat(loadIntoNewTable(file).rows()).containsExactly("1|NULL");
        replaceText(file, "xl/workbook.xml", "</workbook>", "<calcPr fullCalcOnLoad='1'/></workbook>");
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("formula without its result");
    }

    @Test
    void refusesResultsThatTheWorkbookMarksAsOutdated() throws Exception {
        Path file = writeCells("<c r='A2'><v>1</v></c><c r='B2'><f>A2*2</f><v>0</v></c>");
        replaceText(file, "xl/workbook.xml", "</workbook>", "<calcPr fullCalcOnLoad='1'/></workbook>");

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("row 2", "=A2*2", "--cached-results");
        assertThat(loadIntoNewTable(file, "--cached-results").rows()).containsExactly("1|0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "<v></v>"})
    void neitherStoresNorFiltersByTheSourceOfAFormula(String result) throws Exception {
        Path file = writeCells("<c r='A2'><v>1</v></c><c r='B2'><f>TRIM(Z2)</f>" + result + "</c>");

        for (String option : List.of("--column-type=v=text", "--where=v=North")) {
            assertThatThrownBy(() -> loadIntoNewTable(file, option))
                    .hasMessageContainingAll("row 2", "formula without its result");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            <f>TRIM(Z2)</f><v></v>           | NULL
            <v>=B2</v>                       | =B2
            <v>F1 </v>                       | `F1 `
            <v>a_x0041__x005F_x0041_</v>     | aA_x0041_
            """)
    void storesTheCharactersOfAString(String content, String expectedText) throws Exception {
        Path file = writeCells("<c r='A2'><v>1</v></c><c r='B2' t='str'>" + content + "</c>");

        assertThat(loadIntoNewTable(file, "--column-type=v=text").rows()).containsExactly("1|" + expectedText);
    }

    @Test
    void wholeDayInATimeOfDayNeedsOption() throws Exception {
        Path file = writeWorkbook(workbook -> {
            Worksheet sheet = workbook.newWorksheet("Load");
            writeRow(sheet, 0, "date", "time", "v");
            for (int index = 0; index < 3; index++) {
                writeRow(sheet, 1 + index, index == 0 ? "2024-01-30" : "2024-01-31");
                sheet.value(1 + index, 1, (47 + index) / 48.0);
                sheet.style(1 + index, 1).format("h:mm").set();
                sheet.value(1 + index, 2, index);
            }
        });
        String option = "--time-of-day-column=time";

        assertThatThrownBy(() -> loadIntoNewTable(file, option))
                .hasMessageContainingAll("row 3", "--midnight start", "--midnight end");
        loadIntoNewTable(file, option, "--midnight=start").assertIsSeries("2024-01-30T23:30", 30, 3);
        assertThat(loadIntoNewTable(file, option, "--midnight=end").rows().get(1))
                .startsWith("2024-02-01 00:00:00");
    }

    @Test
    void refusesMergedCellInALookupSheetOfTexts() throws Exception {
        Path file = writeWorkbook(workbook -> {
            Worksheet sheet = workbook.newWorksheet("Meters");
            writeRow(sheet, 0, "feeder", "meter");
            writeRow(sheet, 1, "North", "M-1");
            writeRow(sheet, 2, "", "M-2");
            sheet.range(1, 0, 2, 0).merge();
        });

        assertThatThrownBy(() -> loadIntoNewTable(file, "--lookup")).hasMessageContainingAll("row 3", "A2:A3");
    }

    @Test
    void refusesOtherArchiveAndTruncatedWorkbook() throws Exception {
        Path archive = directory.resolve("data.zip");
        try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(archive))) {
            output.putNextEntry(new ZipEntry("data.csv"));
        }
        assertThatThrownBy(() -> loadIntoNewTable(archive)).hasMessageContaining("is a ZIP archive");
        Path file = writeWorkbook(workbook -> writeRow(workbook.newWorksheet("Load"), 0, "1", "2"));
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 1000));
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("cannot read " + file);
    }

    @Test
    void examinesAllRowsOfOtherSheets() throws Exception {
        Path file = writeWorkbook(workbook -> List.of(0, 1100).forEach(emptyRowCount -> {
            Worksheet sheet = workbook.newWorksheet("From " + emptyRowCount);
            writeRow(sheet, 0, "ts", "v");
            for (int row = 1; row <= 1200; row++) {
                writeRow(sheet, row, Integer.toString(row), row <= emptyRowCount ? "" : "2.5");
            }
        }));

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("--sheet");
    }

    @ParameterizedTest
    @CsvSource({"1, 0, ''", "1, 4, ''", "0, 0, Provisional", "0, 4, Provisional"})
    void ignoresMergedCellBesideTheTable(int firstRow, int column, String note) throws Exception {
        Path file = writeWorkbook(workbook -> {
            Worksheet sheet = workbook.newWorksheet("Load");
            writeRow(sheet, 0, "", "ts", "v");
            writeRow(sheet, 1, "", "1", "2.5");
            writeRow(sheet, 2, "", "2", "3.5");
            sheet.value(firstRow, column, note);
            sheet.range(firstRow, column, 2, column).merge();
        });

        assertThat(loadIntoNewTable(file).rows()).hasSize(2);
    }

    @Test
    void refusesCellThatIsMergedAcrossDataRows() throws Exception {
        for (boolean isInData : List.of(false, true)) {
            Path file = writeWorkbook(workbook -> {
                workbook.newWorksheet("Empty").range(1, 0, 2, 0).merge();
                Worksheet sheet = workbook.newWorksheet("Load");
                writeRow(sheet, 0, "feeder", "ts", "v");
                writeRow(sheet, 1, "North", "1", "2.5");
                writeRow(sheet, 2, isInData ? "" : "North", "2", "3.5");
                writeRow(sheet, 4, "Provisional");
                sheet.range(isInData ? 1 : 4, 0, isInData ? 2 : 6, 0).merge();
            });
            if (isInData) {
                assertThatThrownBy(() -> loadIntoNewTable(file, "--where=feeder=North"))
                        .hasMessageContainingAll("row 3", "A2:A3");
            } else {
                assertThat(loadIntoNewTable(file, "--where=feeder=North").rows())
                        .hasSize(2);
            }
        }
    }

    @Test
    void readsNumericCellWhateverTheSeparatorAndType() throws Exception {
        Path file = writeCells("<c r='A2'><v>1</v></c><c r='B2'><v>10.125</v></c>");

        assertThat(loadIntoNewTable(file, "--column-type=v=text").rows()).containsExactly("1|10.125");
        assertThat(loadIntoNewTable(file, "--decimal-separator=comma").rows()).containsExactly("1|10.125");
    }

    @Test
    void readsSerialDatesInWorkbooksDateSystem() throws Exception {
        Path file = writeCells("<c r='A2'><v>43860</v></c><c r='B2'><v>5</v></c>");
        replaceText(file, "xl/workbook.xml", "date1904=\"false\"", "date1904=\"true\"");

        assertThat(loadIntoNewTable(file, "--serial-dates").rows()).containsExactly("2024-01-31|5");
    }

    @Test
    void refusesFormulaWithoutResultInHeader() throws Exception {
        Path file = writeWorkbook(workbook -> {
            Worksheet sheet = workbook.newWorksheet("Load");
            writeRow(sheet, 0, "ts");
            sheet.formula(0, 1, "TRIM(Z1)");
            writeRow(sheet, 1, "1", "2.5");
        });

        assertThatThrownBy(() -> loadIntoNewTable(file, "--header-line=1"))
                .hasMessageContaining("formula without its result");
        assertThat(LoadedFile.loadFiles(
                                null, List.of(), List.of(), List.of("ts", "v"), List.of(file), "--header-line=1")
                        .rows())
                .containsExactly("1|2.5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "<f>VLOOKUP(A2,Z:Z,1,0)</f>"})
    void errorIsNoText(String formulaXml) throws Exception {
        Path file = writeCells("<c r='A2'><v>1</v></c><c r='B2' t='e'>" + formulaXml + "<v>#N/A</v></c>");

        assertThatThrownBy(() -> loadIntoNewTable(file, "--column-type=v=text")).hasMessageContaining("--null '#N/A'");
        assertThatThrownBy(() -> loadIntoNewTable(file, "--where=v=north")).hasMessageContaining("--null '#N/A'");
        assertThat(loadIntoNewTable(file, "--column-type=v=text", "--null=#N/A").rows())
                .containsExactly("1|NULL");
    }

    @Test
    void lookupNeedsTheNameOfOneOfSeveralSheets() throws Exception {
        Path file = writeWorkbook(workbook -> {
            Worksheet meters = workbook.newWorksheet("Meters");
            writeRow(meters, 0, "meter", "feeder");
            writeRow(meters, 1, "A", "north");
            Worksheet prices = workbook.newWorksheet("Prices");
            writeRow(prices, 0, "band", "price");
            writeRow(prices, 1, "1", "2.5");
        });

        assertThatThrownBy(() -> loadIntoNewTable(file, "--lookup")).hasMessageContaining("choose one with --sheet");
        assertThat(loadIntoNewTable(file, "--lookup", "--sheet=Meters").rows()).containsExactly("A|north");
    }

    @ParameterizedTest
    @ValueSource(strings = {"31", "57", "mmmm"})
    void readsLocalizedAndMonthFormatsAsDates(String format) throws Exception {
        Path file = writeCells("<c r='A2' s='1'><v>45322</v></c><c r='B2'><v>2.5</v></c>");
        boolean isBuiltIn = Character.isDigit(format.charAt(0));
        try (FileSystem archive = FileSystems.newFileSystem(file)) {
            Files.writeString(
                    archive.getPath("xl/styles.xml"),
                    "<styleSheet><numFmts><numFmt numFmtId='164' formatCode='%s'/></numFmts><cellXfs><xf numFmtId='0'/><xf numFmtId='%s'/></cellXfs></styleSheet>"
                            .formatted(format, isBuiltIn ? format : "164"));
        }

        assertThat(loadIntoNewTable(file).rows()).containsExactly("2024-01-31|2.5");
    }

    @Test
    void readsWorkbookWithoutStyles() throws Exception {
        Path file = writeCells("<c r='A2'><v>1</v></c><c r='B2'><v>2.5</v></c>");
        try (FileSystem archive = FileSystems.newFileSystem(file)) {
            Files.delete(archive.getPath("xl/styles.xml"));
        }

        assertThat(loadIntoNewTable(file).rows()).containsExactly("1|2.5");
    }

    private static void writeRow(Worksheet sheet, int row, String... cells) {
        for (int column = 0; column < cells.length; column++) {
            sheet.value(row, column, cells[column]);
        }
    }

    /** Writes a workbook with the columns ts and v, and one row of {@code cellsXml}. */
    private Path writeCells(String cellsXml) throws IOException {
        Path file = writeWorkbook(workbook -> writeRow(workbook.newWorksheet("Load"), 0, "ts", "v"));
        replaceText(file, "xl/worksheets/sheet1.xml", "</sheetData>", "<row r='2'>" + cellsXml + "</row></sheetData>");
        return file;
    }

    private static void replaceText(Path file, String entryName, String oldText, String newText) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(file)) {
            Path entry = archive.getPath(entryName);
            Files.writeString(entry, Files.readString(entry).replace(oldText, newText));
        }
    }

    private Path writeWorkbook(Consumer<Workbook> writer) throws IOException {
        Path file = directory.resolve("data.xlsx");
        try (OutputStream output = Files.newOutputStream(file);
                Workbook workbook = new Workbook(output, "test", "1.0")) {
            writer.accept(workbook);
        }
        return file;
    }
}
