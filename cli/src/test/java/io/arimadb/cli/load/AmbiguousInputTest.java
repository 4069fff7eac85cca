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
    void refusesToDropZoneOfParquetInstant() throws Exception {
        Path file = directory.resolve("data.parquet");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (SELECT TIMESTAMPTZ '2024-01-02 12:00:00+11' AS ts, 1 AS mw) TO "
                    + quoteString(file.toString()));
        }
        TableSchema schema = createSchema("mw");

        assertThatThrownBy(() -> loadIntoTable(schema, file)).hasMessageContainingAll("row 1", "--time-zone");
        assertThat(loadIntoTable(schema, file, "--time-zone=Australia/Sydney").rows())
                .containsExactly("2024-01-02 12:00:00|1");
    }

    @ParameterizedTest
    @CsvSource({
        "2024-01-31, 2024-01, 2024-02-01",
        "31 Jan 2024, Jan 2024, 1 Feb 2024",
        "20240131, 202401, 20240201",
        "2024-01-31 23:00, 01/2024, 2024-02-01 00:00",
        "2024-03, 2024-Q1, 2024-04",
        "2024-01-01 00:00 - 2024-01-01 01:00, 2024-01-01 00:00 - 2024-01-02 00:00, 2024-01-02 00:00 - 2024-01-02 01:00",
        "2024-01-31, 2024-01-01 - 2024-01-31, 2024-02-01",
        "31.01.2024 23:00, 31.01.2024 - 01.02.2024, 01.02.2024 00:00",
        "2024-01-31 23:00 - 2024-02-01 00:00, 2024-01-01 - 2024-01-31, 2024-02-01 00:00 - 2024-02-01 01:00",
        "2024-01-31 23:00, 2024-01-01 00:00 - 2024-02-01 00:00, 2024-02-01 00:00"
    })
    void refusesSubtotalRow(String before, String subtotal, String after) throws Exception {
        Path file = writeFile("date,v\n%s,1\n%s,30\n%s,2\n".formatted(before, subtotal, after));

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("line 3", subtotal, "subtotal");
    }

    @ParameterizedTest
    @CsvSource({
        "2024-01-05, 2024-01-06 - 2024-01-07, 2024-01-08",
        "2024-01-05 - 2024-01-07, 2024-01-08 - 2024-03-31, 2024-04-01 - 2024-04-30",
        "2024-01-05 10:00 - 2024-01-05 11:00, 2024-01-06 10:00 - 2024-01-26 11:00, 2024-01-07 10:00 - 2024-01-07 12:00",
        "2024-07-01 00:00, 2024-08-01 00:00, 2024-09-01 00:00;2024-10-01 00:00",
        "2024-01-01 00:00, 2025-01-01 00:00, 2026-01-01 00:00;2027-01-01 00:00",
        "2024-01-01 00:00, 2024-01-03 00:00, 2024-01-04 00:00;2024-01-05 00:00"
    })
    void acceptsPeriodsOfUnequalLength(String first, String second, String others) throws Exception {
        String rows = String.join(";", first, second, others).replace(";", ",1\n") + ",1\n";

        assertThat(loadIntoNewTable(writeFile("date,v\n" + rows)).rows())
                .isEqualTo(rows.lines()
                        .map(row -> row.replaceAll(" - .*,", ",")
                                .replace(":00", ":00:00")
                                .replace(',', '|'))
                        .toList());
    }

    @Test
    void skipsFinalMonthlyTotalOnRequest() throws Exception {
        Path file = writeFile("date,v\n2024-01-01,1\n2024-01-02,2\n2024-01-03,4\n2024-01,7\n");

        assertThat(LoadedFile.loadWithAdvice(file).rows()).hasSize(3);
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

    @Test
    void readsThreeDecimalsBesideSmallIntegerBetweenCommas() throws Exception {
        assertThat(loadIntoNewTable(writeFile("ts,v\n1,1.234\n2,87\n")).rows()).containsExactly("1|1.234", "2|87");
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
