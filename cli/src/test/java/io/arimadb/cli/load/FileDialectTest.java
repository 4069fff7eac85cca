package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.sql.token.SqlQuoting.quoteString;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
                "Details,Values\n" + CLEAN);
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
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("cannot read " + file);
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

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), content);
    }
}
