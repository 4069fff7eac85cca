package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadIntoTable;
import static io.arimadb.expression.token.SqlQuoting.quoteString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Input that a guess could store wrongly is refused, and similar unambiguous input loads. */
class AmbiguousInputTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "A-, A+",
        "-A, +A",
        "A− (kWh), A+ (kWh)",
        "A-kWh, A+kWh",
        "A-, a",
        "Price ($), Price (€)",
        "Feeder 1.11, Feeder 11.1"
    })
    void refusesColumnWithOtherSymbols(String fileName, String tableName) throws Exception {
        Path file = writeFile("ts," + fileName + "\n2024-01-31,1\n");
        TableSchema schema = createSchema(tableName);

        assertThatThrownBy(() -> loadIntoTable(schema, file)).hasMessageContainingAll(tableName, "--columns");
    }

    @ParameterizedTest
    @CsvSource({
        "A+ (kWh), a+_kwh",
        "A−, a-",
        "Day-ahead price (€/MWh), day_ahead_price_mwh",
        "Load - actual, load_actual",
        "Wind+Solar, wind_solar",
        "Humidity (%), humidity",
        "1.8.0 kWh, 1_8_0_kwh"
    })
    void matchesColumnWithOtherPunctuation(String fileName, String tableName) throws Exception {
        Path file = writeFile("ts," + fileName + "\n2024-01-31,1\n");

        assertThat(loadIntoTable(createSchema(tableName), file).rows()).containsExactly("2024-01-31 00:00:00|1");
    }

    @Test
    void refusesNewColumnsThatDifferOnlyInCase() throws Exception {
        Path file = Files.writeString(directory.resolve("names.csv"), "ts,kW,KW\n1,2,3\n");

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("\"kW\" and \"KW\"", "--columns");
    }

    @Test
    void refusesToDropZoneOfParquetInstant() throws Exception {
        Path file = writeParquet("SELECT TIMESTAMPTZ '2024-01-02 12:00:00+11' AS ts, 1 AS mw");
        TableSchema schema = createSchema("mw");

        assertThatThrownBy(() -> loadIntoTable(schema, file)).hasMessageContainingAll("row 1", "--time-zone");
        assertThat(loadIntoTable(schema, file, "--time-zone=Australia/Sydney").rows())
                .containsExactly("2024-01-02 12:00:00|1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"5. marraskuuta 2024", "5 marras 2024", "Market 2024"})
    void refusesWordThatOnlyStartsLikeMonth(String date) throws Exception {
        Path file = writeFile("date,v\n" + date + ",1\n");

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("line 2", "month");
    }

    @ParameterizedTest
    @CsvSource({"5 Sept 2024, 09", "5. Januar 2024, 01", "5 mars 2024, 03", "5 JULIO 2024, 07"})
    void readsVariantOfMonthName(String date, String month) throws Exception {
        assertThat(loadIntoNewTable(writeFile("date,v\n" + date + ",1\n")).rows())
                .containsExactly("2024-" + month + "-05|1");
    }

    @ParameterizedTest
    @CsvSource({"'\t', 1.234, 87, comma", "|, 1.234, 7, comma", ";, '1,234', 87, point"})
    void refusesThreeDecimalsBesideSmallInteger(String delimiter, String number, String integer, String separator)
            throws Exception {
        Path file = writeFile("ts_v\n1_%s\n2_%s\n".formatted(number, integer).replace("_", delimiter));

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("line 2", "decimals or thousands");
        assertThat(loadIntoNewTable(file, "--decimal-separator=" + separator).rows())
                .containsExactly("1|1234", "2|" + integer);
    }

    @ParameterizedTest
    @CsvSource({"'\t', ., comma, point", "|, ., comma, point", ";, ',', point, comma"})
    void refusesNumbersThatAllFitBothConventions(String delimiter, String mark, String grouping, String decimal)
            throws Exception {
        Path file = writeFile("ts_v\n1_1#234\n2_2#100\n".replace("_", delimiter).replace("#", mark));

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("line 2", "--decimal-separator");
        assertThat(loadIntoNewTable(file, "--decimal-separator=" + grouping).rows())
                .containsExactly("1|1234", "2|2100");
        assertThat(loadIntoNewTable(file, "--decimal-separator=" + decimal).rows())
                .containsExactly("1|1.234", "2|2.1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ts,v\n1,1.234\n2,87\n",
                "ts,v\n1,1.234\n2,872\n",
                "ts\tv\n1\t1.234\n2\t0.872\n",
                "ts;v\n1;1,234\n2;8,72\n"
            })
    void readsThreeDecimalsBetweenCommasOrBesideUnambiguousNumber(String content) throws Exception {
        assertThat(loadIntoNewTable(writeFile(content)).rows()).startsWith("1|1.234");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ts,kwh,note\n1,1,204.5,\n2,1,205.5,\n", "ts,kwh,note,\n1,1,204.5,,\n"})
    void refusesNumberThatIsSplitInEveryRow(String content) throws Exception {
        Path file = writeFile(content);

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("line 2", "more cells");
    }

    @ParameterizedTest
    @ValueSource(strings = {",", ",,,"})
    void trailingDelimitersMustBeDeclaredOrInHeader(String suffix) throws Exception {
        String rows = "1,2.5%1$s\n2,3.5%1$s\n".formatted(suffix);

        assertThat(LoadedFile.loadWithAdvice(writeFile("ts,kwh\n" + rows)).rows())
                .containsExactly("1|2.5", "2|3.5");
        assertThat(loadIntoNewTable(writeFile("ts,kwh" + suffix + "\n" + rows)).rows())
                .containsExactly("1|2.5", "2|3.5");
    }

    @Test
    void declaredTrailingDelimiterHidesNoSplitNumber() throws Exception {
        Path file = writeFile("ts,kwh,note\n1,950.5,,\n2,1,204.5,,\n3,950.5,,\n");

        assertThatThrownBy(() -> loadIntoNewTable(file, "--trailing-delimiters=1"))
                .hasMessageContainingAll("line 3", "more cells");
    }

    @Test
    void readsParquetColumnNamedLikeRowNumberOfDuckDb() throws Exception {
        Path file = writeParquet("SELECT i AS ts, -i AS file_row_number, i / 2 AS kwh FROM range(200000) t(i)");

        assertThat(loadIntoNewTable(file).rows())
                .hasSize(200_000)
                .doesNotHaveDuplicates()
                .startsWith("0|0|0")
                .endsWith("199999|-199999|99999.5");
    }

    private Path writeParquet(String query) throws SQLException {
        Path file = directory.resolve("data.parquet");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (" + query + ") TO " + quoteString(file.toString()));
        }
        return file;
    }

    private static TableSchema createSchema(String valueColumn) {
        return TableSchema.of(
                List.of(new Column("ts", ColumnType.TIMESTAMP), new Column(valueColumn, ColumnType.DOUBLE_PRECISION)),
                null);
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), content);
    }
}
