package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.expression.token.SqlQuoting.quoteString;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.arimadb.storage.Column;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as analysts save them give the same rows as a clean file. */
class FileDialectTest {
    private static final String HEADER = "time,demand\n";
    private static final String BODY = "2024-01-31 13:00:00,1234.5\n2024-01-31 13:30:00,-7.25\n";
    private static final String CLEAN = HEADER + BODY;
    private static final List<String> EXPECTED_ROWS =
            List.of("2024-01-31 13:00:00|1234.5", "2024-01-31 13:30:00|-7.25");

    @TempDir
    Path directory;

    static Stream<String> getVariants() {
        String decimalCommas = CLEAN.replace(',', ';').replace('.', ',');
        return Stream.of(
                CLEAN,
                "\ufeff" + CLEAN.replace("\n", "\r\n"),
                CLEAN.replace('\n', '\r'),
                CLEAN.strip(),
                CLEAN.replace("\n", "\n  \n,\n"),
                CLEAN.replace("\n", ",\n"),
                CLEAN.replace(",", " , "),
                CLEAN.replace(',', '\t'),
                CLEAN.replace(',', '|'),
                CLEAN.replace(',', ';'),
                CLEAN.replaceAll("[^,\n]+", "\"$0\""),
                CLEAN.replaceAll("[^,\n]+", "\"$0\"").replace(",", ", "),
                CLEAN.replaceAll("[^,\n]+", "\"$0\"").replaceAll("(?m)^", " "),
                CLEAN.replace("1234.5", "\"1,234.5\""),
                CLEAN.replace("1234.5", "1.2345E+03"),
                CLEAN.replace("1234.5\n", "1234.5\n" + HEADER),
                decimalCommas,
                decimalCommas.replace("1234", "1.234"),
                decimalCommas.replace("1234", "1\u00a0234"),
                "sep=;\n" + decimalCommas,
                "Load report, north\n\n" + decimalCommas,
                "Load report; north | 2024\n\n" + CLEAN,
                "Load report,\n,\n" + CLEAN,
                "# Exported: 2024-02-01\nExported,2024-02-01\nSource:,Grid\n" + CLEAN,
                "Details,Values\n" + CLEAN,
                "\"Tuesday, January 30, 2024\"\n" + CLEAN,
                "Leistung;12,5\n" + decimalCommas,
                "Location,52.52,13.41\n" + CLEAN,
                CLEAN + "Figures are provisional.\nSource:,Grid\n",
                CLEAN + "\nTotal,1227.25\n",
                CLEAN.replace(',', ';').replaceAll("2024-01-31 13:(..):00", "Jan 31, 2024 01:$1 PM"),
                decimalCommas.replaceAll("2024-01-31 ", "Wednesday, January 31, 2024, "));
    }

    @ParameterizedTest
    @MethodSource("getVariants")
    void readsVariantLikeCleanFile(String content) throws Exception {
        LoadedFile loaded = loadIntoNewTable(writeFile(content));
        assertThat(loaded.rows()).isEqualTo(EXPECTED_ROWS);
        assertThat(loaded.schema().columns()).extracting(Column::name).containsExactly("time", "demand");
    }

    @Test
    void keepsFirstRowOfFileWithoutHeader() throws Exception {
        assertThat(loadIntoNewTable(writeFile(BODY)).rows()).isEqualTo(EXPECTED_ROWS);
    }

    @Test
    void skipsUnitsRowOnlyOnRequest() throws Exception {
        Path file = writeFile(HEADER + "UTC,MW\n" + BODY);
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("line 2", "\"UTC\"", "--data-line");
        assertThat(loadIntoNewTable(file, "--data-line=3").rows()).isEqualTo(EXPECTED_ROWS);
    }

    @Test
    void skipsNotesOnlyAtEndOfFile() throws Exception {
        assertThat(loadIntoNewTable(writeFile(CLEAN + "Provisional\n")).notices())
                .singleElement(STRING)
                .contains("line 4: skipping the footer \"Provisional\"");
        // The counts put the note on both sides of the boundary between two parts.
        for (int pairCount : new int[] {1, 9_708, 9_709, 9_710}) {
            Path file =
                    writeFile(HEADER + BODY.repeat(pairCount) + "Provisional figures follow in the next rows\n" + BODY);
            assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("line " + (2 * pairCount + 2));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"2024-01-3", "2024-01-31 14:00:00", "2024-01-31 14:00:00,oops", ",12.5"})
    void refusesInvalidLastRow(String line) throws Exception {
        Path file = writeFile(CLEAN + line);
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("line 4");
    }

    @Test
    void truncatesLongNameAtCharacterBoundary() throws Exception {
        String name = "é".repeat(40);
        LoadedFile loaded = loadIntoNewTable(writeFile(name + ",demand\n" + BODY), "--time-column=" + name);
        assertThat(loaded.schema().getTimeColumn().name()).isEqualTo("é".repeat(31));
        assertThat(loaded.getNotice("truncated")).contains("--columns");
        Path file = writeFile("time," + name + "a," + name + "b\n2024-01-31,1,2\n");
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("two columns", "--columns");
    }

    @Test
    void namesUnsupportedFormats() throws Exception {
        Path legacyWorkbook =
                Files.write(directory.resolve("a.xls"), HexFormat.of().parseHex("d0cf11e0a1b11ae10000"));
        assertThatThrownBy(() -> loadIntoNewTable(legacyWorkbook)).hasMessageContaining("Excel 97");
        Path meterData = writeFile("100,NEM12,202401310000,A,B\n200,N1,E1,E1,E1,,M1,kWh,30,\n900\n");
        assertThatThrownBy(() -> loadIntoNewTable(meterData)).hasMessageContaining("NEM12 meter data");
        writeFile("200,N1,E1,E1,E1,,M1,kWh,30,\n300,20240131,0.3,0.4\n");
        assertThatThrownBy(() -> loadIntoNewTable(meterData)).hasMessageContaining("NEM12 meter data");
    }

    @Test
    void refusesAmbiguousHeader() throws Exception {
        Path file = writeFile("interval,load\nstart,north\n" + BODY);
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("line 1 or line 2", "--header-line");
        assertThat(loadIntoNewTable(file, "--header-line=2").rows()).isEqualTo(EXPECTED_ROWS);
    }

    @Test
    void readsOtherEncodingOnlyOnRequest() throws Exception {
        Path file = Files.writeString(directory.resolve("data.csv"), CLEAN, StandardCharsets.UTF_16);
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("--encoding");
        assertThat(loadIntoNewTable(file, "--encoding=UTF-16").rows()).isEqualTo(EXPECTED_ROWS);
    }

    @Test
    void readsGzipAndRefusesTruncatedGzip() throws Exception {
        Path file = directory.resolve("data.csv.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write(CLEAN.getBytes(UTF_8));
        }
        assertThat(loadIntoNewTable(file).rows()).isEqualTo(EXPECTED_ROWS);
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 10));
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("cannot read " + file, "truncated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"snappy", "gzip", "zstd"})
    void readsParquetExactly(String compression) throws Exception {
        Path file = directory.resolve("o'clock [1].parquet");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("""
                    COPY (SELECT make_timestamptz(i * 1000000) AS ts, nullif(i, 2) / 3 AS v, i = 0 AS flag, 'x' AS site, '007' AS meter
                    FROM range(120000) t(i)) TO %s (FORMAT parquet, COMPRESSION %s, ROW_GROUP_SIZE 10000)
                    """.formatted(quoteString(file.toString()), compression));
        }
        assertThat(loadIntoNewTable(file).rows())
                .hasSize(120_000)
                .isSorted()
                .startsWith(
                        "1970-01-01 00:00:00+00|0|t|x|007",
                        "1970-01-01 00:00:01+00|0.3333333333333333|f|x|007",
                        "1970-01-01 00:00:02+00|NULL|f|x|007");
    }

    @ParameterizedTest
    @ValueSource(strings = {"time,demand,kvarh\n2024-02-01 00:00,2.5,1\n", "time;demand\n2024-02-01 00:00;2,5\n"})
    void refusesReadingsBeforeDetectedHeader(String secondExport) throws Exception {
        Path file =
                writeFile(CLEAN + secondExport + (secondExport.lines().toList().getLast() + "\n").repeat(20));

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("line 2", "--header-line 4");
        assertThat(loadIntoNewTable(file, "--header-line=4").rows()).hasSize(21);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Exported,2024-01-31 14:00,2.5", "Exported,2024-01-32 14:00,2.5,actual"})
    void neverSkipsTimeAndReadingAsFooter(String lastLine) throws Exception {
        String rows = "register,time,kwh,quality\n" + "Imported,2024-01-31 13:00,1.5,actual\n".repeat(3);
        Path file = writeFile(rows + lastLine);

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("line 5");
        assertThat(loadIntoNewTable(writeFile(rows + "Exported,2024-02-01\nTotal,3,4.5"))
                        .rows())
                .hasSize(3);
    }

    @Test
    void refusesBytesAfterGzipMember() throws Exception {
        Path file = directory.resolve("data.csv.gz");
        for (String member : List.of(HEADER, BODY)) {
            try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file, CREATE, APPEND))) {
                output.write(member.getBytes(UTF_8));
            }
        }
        assertThat(loadIntoNewTable(file).rows()).isEqualTo(EXPECTED_ROWS);

        Files.write(file, new byte[100_000], APPEND);
        assertThat(loadIntoNewTable(file).rows()).isEqualTo(EXPECTED_ROWS);

        Files.writeString(file, BODY, APPEND);
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("cannot read " + file);
    }

    @Test
    void refusesZeroBytes() throws Exception {
        Path padded = writeFile(CLEAN + "2024-01-31 14:00:00,12\0\0\0\0");
        assertThatThrownBy(() -> loadIntoNewTable(padded)).hasMessageContainingAll("line 4", "zero byte");

        Path file = Files.writeString(directory.resolve("data.csv"), CLEAN, StandardCharsets.UTF_16LE);
        assertThat(LoadedFile.loadWithAdvice(file).rows()).isEqualTo(EXPECTED_ROWS);
    }

    @Test
    void readsParquetNumbersWhateverTheSeparator() throws Exception {
        Path file = directory.resolve("data.parquet");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (FROM (VALUES (1, 1.125, -999::DOUBLE), (2, 872, 1.024)) t(ts, a, b)) TO "
                    + quoteString(file.toString()));
        }

        assertThat(loadIntoNewTable(file, "--decimal-separator=comma", "--null=-999")
                        .rows())
                .containsExactly("1|1.125|NULL", "2|872|1.024");
    }

    @Test
    void dropsSpacesAroundQuotesAnywhereInFile() throws Exception {
        Path file = writeFile("ts,site\n" + "1,north\n".repeat(100_000) + "2, \"south\"\n");

        assertThat(loadIntoNewTable(file, "--time-column=ts").rows()).endsWith("2|south");
    }

    @Test
    void findsHeaderAfterDetailsWithNumber() throws Exception {
        Path file = writeFile("Holder,Bakery\nSite,Park\nContract,1234567890\n\nkind,time,demand\n"
                + BODY.replaceAll("(?m)^2", "Power,2"));

        assertThat(loadIntoNewTable(file).rows())
                .containsExactly("Power|" + EXPECTED_ROWS.getFirst(), "Power|" + EXPECTED_ROWS.getLast());
    }

    @Test
    void skipsTotalWithoutLabelOnlyOnRequest() throws Exception {
        assertThat(LoadedFile.loadWithAdvice(writeFile(CLEAN + ",1227.25\n")).rows())
                .isEqualTo(EXPECTED_ROWS);
        Path file = writeFile(CLEAN + ",1227.25\n" + BODY);
        assertThatThrownBy(() -> loadIntoNewTable(file, "--last-row=total"))
                .hasMessageEndingWith("the time is missing");
    }

    @Test
    void advisesHeaderLineForNumericNames() throws Exception {
        assertThat(LoadedFile.loadWithAdvice(writeFile("time,0.5\n" + BODY)).rows())
                .isEqualTo(EXPECTED_ROWS);
    }

    @Test
    void skipsRepeatedHeaderThatEndsWithADelimiter() throws Exception {
        Path file = writeFile("ts,kwh,\n2024-01-01 00:00,0,\nts,kwh,\n2024-01-01 01:00,1,\n");

        loadIntoNewTable(file).assertIsSeries("2024-01-01T00:00", 60, 2);
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), content);
    }
}
