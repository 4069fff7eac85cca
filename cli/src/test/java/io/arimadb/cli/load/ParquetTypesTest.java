package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadIntoTable;
import static io.arimadb.expression.token.SqlQuoting.quoteString;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.cli.load.file.EmbeddedDuckDb;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetTypesTest {
    private static final String ZONE_OPTION = "--time-zone=Europe/Berlin";

    /** pyarrow's serialization of a schema with the column clock, a duration in seconds. */
    private static final String DURATION_SCHEMA = """
            /////3gAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAUAAAAEAAUAAgABgAHAAwAAAAQABAAAAAA\
            AAESEAAAABwAAAAEAAAAAAAAAAUAAABjbG9jawAGAAgABgAGAAAAAAAAAAAAAAA=""";

    /** The same for the column p, a pandas period. Its frequency is "M" and four spaces. */
    private static final String PERIOD_SCHEMA = """
            /////xgBAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAYAAAAAAASABgACAAGAAcADAAAABAAFAAS\
            AAAAAAABAhQAAAC0AAAACAAAABAAAAAAAAAAAQAAAHAAAAACAAAAVAAAAAQAAAC8////IAAAAAQAAAARAAAAeyJmcmVxIjogIk0iICAgIH0A\
            AAAYAAAAQVJST1c6ZXh0ZW5zaW9uOm1ldGFkYXRhAAAAAAgADAAEAAgACAAAABwAAAAEAAAADQAAAHBhbmRhcy5wZXJpb2QAAAAUAAAAQVJS\
            T1c6ZXh0ZW5zaW9uOm5hbWUAAAAACAAMAAgABwAIAAAAAAAAAUAAAAAAAAAA""";

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            9007199254740993::BIGINT                          | BIGINT           | 9007199254740993
            4000000000::UINTEGER                              | BIGINT           | 4000000000
            -7                                                | INTEGER          | -7
            -7::TINYINT                                       | SMALLINT         | -7
            0.1::FLOAT                                        | REAL             | 0.1
            'NaN'::DOUBLE                                     | DOUBLE_PRECISION | NULL
            '-inf'::DOUBLE                                    | DOUBLE_PRECISION | -Infinity
            1234.567::DECIMAL(9, 3)                           | DOUBLE_PRECISION | 1234.567
            0.1::DECIMAL(38, 20)                              | DOUBLE_PRECISION | 0.1
            0::DECIMAL(18, 18)                                | DOUBLE_PRECISION | 0
            -0.25::DECIMAL(18, 18)                            | DOUBLE_PRECISION | -0.25
            true                                              | BOOLEAN          | t
            '1.10'                                            | TEXT             | 1.10
            '2024-01-31'                                      | TEXT             | 2024-01-31
            NULL::INTEGER                                     | INTEGER          | NULL
            TIMESTAMP_NS '1969-12-31 23:59:59.9999986'        | TIMESTAMP        | 1969-12-31 23:59:59.999999
            TIMESTAMPTZ '2024-01-31 13:30:00+11'              | TIMESTAMPTZ      | 2024-01-31 02:30:00+00
            [1.5::DOUBLE, NULL]                               | DOUBLE_ARRAY     | {1.5,NULL}
            []::INTEGER[]                                     | INTEGER_ARRAY    | {}
            ['a,"b', 'NULL']                                  | TEXT_ARRAY       | {"a,\\"b","NULL"}
            """)
    void newTableHasTheTypeOfTheFile(String expression, ColumnType type, String text) throws Exception {
        LoadedFile file = loadIntoNewTable(
                writeParquet("SELECT DATE '2024-01-31' AS day, %s AS v".formatted(expression)), "--time-column=day");
        assertThat(file.schema().getColumnTypes()).containsExactly(ColumnType.DATE, type);
        assertThat(file.rows()).containsExactly("2024-01-31|" + text);
    }

    @Test
    void keepsIntegerSeriesAndReadsTimesFromText() throws Exception {
        LoadedFile file = LoadedFile.loadWithSeriesColumns(
                null, List.of(0), writeParquet("SELECT 7 AS meter, '31.01.2024 13:30' AS ts, 2::SMALLINT AS kwh"));
        assertThat(file.schema().getColumnTypes())
                .containsExactly(ColumnType.INTEGER, ColumnType.TIMESTAMP, ColumnType.SMALLINT);
        assertThat(file.schema().hasSeriesColumn()).isTrue();
        assertThat(file.rows()).containsExactly("7|2024-01-31 13:30:00|2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SMALLINT  | i * 20                                                               | row 1640, column "v", value "32780"
            INTEGER   | CASE i WHEN 1500 THEN 0.5::DOUBLE ELSE i END                         | row 1501, column "v", value "0.5"
            TIMESTAMP | CASE i WHEN 1500 THEN 'infinity' ELSE make_timestamp(i) END          | row 1501, column "v"
            """)
    void namesTheRowOfAValueThatTheTableCannotHold(ColumnType type, String expression, String location)
            throws Exception {
        Path file = writeParquet("SELECT i AS ts, %s AS v FROM range(2000) t(i)".formatted(expression));
        TableSchema schema = new TableSchema(List.of(new Column("ts", ColumnType.BIGINT), new Column("v", type)), 0);
        assertThatThrownBy(() -> LoadedFile.loadIntoTable(schema, file)).hasMessageContaining(location);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--lookup", "--time-column=id"})
    void textThatIsNotTheTimeStaysText(String option) throws Exception {
        Path file = writeParquet(
                "SELECT 1 AS id, '2021.3.15' AS firmware, '2024-05' AS batch, '2024-01-01 - 2024-03-31' AS contract");

        assertThat(loadIntoNewTable(file, option).rows())
                .containsExactly("1|2021.3.15|2024-05|2024-01-01 - 2024-03-31");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1000                | DECIMAL(10, 0)
            1000                | DECIMAL(38, 9)
            871687120000000011  | DECIMAL(38, 10)
            1001                | DOUBLE
            8716871200000011    | DOUBLE
            1234567             | FLOAT
            """)
    void numberHasOneTextInEveryType(String id, String type) throws Exception {
        Path file = writeParquet("SELECT %s::%s AS meter, DATE '2024-01-31' AS day, 2.5 AS v".formatted(id, type));

        assertThat(LoadedFile.loadWithSeriesColumns(null, List.of(0), file).rows())
                .containsExactly(id + "|2024-01-31|2.5");
        assertThat(loadIntoNewTable(file, "--where=meter=" + id).rows()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"871687120000000011::DOUBLE", "16777217::FLOAT"})
    void refusesRoundedIdentifier(String expression) throws Exception {
        Path file = writeParquet("SELECT %s AS meter, DATE '2024-01-31' AS day".formatted(expression));

        assertThatThrownBy(() -> LoadedFile.loadWithSeriesColumns(null, List.of(0), file))
                .hasMessageContainingAll("row 1", "lost its last digits");
    }

    @Test
    void refusesDecimalThatIsOnlyApproximated() throws Exception {
        Path file =
                writeParquet("SELECT DATE '2024-01-31' AS day, {'a': 1, 'b': [2]} AS nested, 12::DECIMAL(38, 0) AS v");
        // DuckDB writes no higher precision. In the footer, these bytes are an integer field of 38 and of 40.
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("\u0015L", "\u0015P"), ISO_8859_1);

        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContainingAll("column \"v\"", "precision above 38");
        assertThat(LoadedFile.loadWithAdvice(file).rows().getFirst()).endsWith("|12");
    }

    @Test
    void ignoresAmbiguousTypeOfExtraColumn() throws Exception {
        TableSchema schema = new TableSchema(List.of(new Column("day", ColumnType.DATE)), 0);
        Path file = writeParquet(
                "SELECT DATE '2024-01-31' AS day, TIMESTAMP '2024-07-01 10:00' AS written_at",
                "(WRITE_TIMESTAMP_AS_INT96 true)");

        assertThat(LoadedFile.loadIntoTable(schema, file, ZONE_OPTION).rows()).containsExactly("2024-01-31");
    }

    @Test
    void readsPartitionColumnFromDirectoryName() throws Exception {
        Files.createDirectory(directory.resolve("meter=4101"));
        Path file = writeParquet("meter=4101/part-0.parquet", "SELECT DATE '2024-01-31' AS day, 2.5 AS v", "");

        assertThat(loadIntoNewTable(file).rows()).containsExactly("2024-01-31|2.5|4101");
    }

    @Test
    void decodesBinaryStrings() throws Exception {
        Path file = writeParquet(
                "SELECT encode('Süd''s\\1') AS meter, DATE '2024-01-31' AS day, [encode('é')] AS tags, NULL::BLOB AS note");

        assertThat(LoadedFile.loadFile(null, List.of(0), List.of("meter"), file).rows())
                .containsExactly("Süd's\\1|2024-01-31|{é}|NULL");
    }

    @Test
    void refusesInvalidUtf8UnlessTheTableLacksItsColumn() throws Exception {
        Path file = writeParquet(
                "SELECT i AS ts, if(i = 1500, 'S\\xFCd'::BLOB, 'Nord'::BLOB) AS zone FROM range(2000) t(i)");

        assertThatThrownBy(() -> loadIntoNewTable(file))
                .hasMessageContainingAll("row 1501, column \"zone\"", "not UTF-8");
        TableSchema schema = new TableSchema(List.of(new Column("ts", ColumnType.BIGINT)), 0);
        assertThat(LoadedFile.loadIntoTable(schema, file).rows()).hasSize(2000);
    }

    @Test
    void keepsNamesThatDifferOnlyInCase() throws Exception {
        Path file = writeParquet("SELECT 1 AS ts, 50 AS POWER, 1013 AS other");
        // DuckDB also renames such columns when it writes them.
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("other", "power"), ISO_8859_1);
        TableSchema schema = new TableSchema(
                List.of(new Column("ts", ColumnType.BIGINT), new Column("power", ColumnType.INTEGER)), 0);

        assertThat(LoadedFile.loadIntoTable(schema, file).rows()).containsExactly("1|1013");
    }

    @ParameterizedTest
    @CsvSource({"1800, 2024-01-31 00:30:00", "86400, 2024-02-01 00:00:00"})
    void readsDurationAsTimeOfDay(long seconds, String expectedTime) throws Exception {
        Path file = writeParquet(
                "SELECT DATE '2024-01-31' AS day, %d::BIGINT AS clock".formatted(seconds),
                "(KV_METADATA {'ARROW:schema': '%s'})".formatted(DURATION_SCHEMA));

        assertThat(loadIntoNewTable(file, "--time-of-day-column=clock").rows())
                .containsExactly(expectedTime + "|" + seconds);
    }

    /** The ordinals and the starts are those of pandas 3.0. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            M,     649,      2024-02-01
            M,     -8,       1969-05-01
            Q-DEC, 216,      2024-01-01
            Q-MAR, 219,      2024-01-01
            Y-JUN, 54,       2023-07-01
            W-SUN, 2825,     2024-02-12
            W-WED, -34,      1969-05-01
            B,     14119,    2024-02-14
            B,     -172,     1969-05-06
            D,     19767,    2024-02-14
            h,     474421,   2024-02-14 13:00:00
            30min, 28465290, 2024-02-14 13:30:00
            """)
    void readsPandasPeriodAsItsStart(String frequency, long ordinal, String expectedTime) throws Exception {
        String schema = new String(Base64.getDecoder().decode(PERIOD_SCHEMA), ISO_8859_1)
                .replace("\"M\"    ", "%-7s".formatted('"' + frequency + '"'));
        Path file = writeParquet(
                "SELECT %d::BIGINT AS p".formatted(ordinal),
                "(KV_METADATA {'ARROW:schema': '%s'})"
                        .formatted(Base64.getEncoder().encodeToString(schema.getBytes(ISO_8859_1))));

        assertThat(loadIntoNewTable(file).rows()).containsExactly(expectedTime);
    }

    @Test
    void pandasPeriodDoesNotOutrankAnIntegerTime() throws Exception {
        String options = "(KV_METADATA {'ARROW:schema': '%s'})".formatted(PERIOD_SCHEMA);
        Path hours = writeParquet(
                "hours.parquet", "SELECT 649::BIGINT AS p, 1706745600 + 3600 * range AS ts FROM range(3)", options);
        Path months = writeParquet("months.parquet", "SELECT 649 + range AS p, range AS uptime FROM range(3)", options);

        assertThat(loadIntoNewTable(hours).schema().getTimeColumn().name()).isEqualTo("ts");
        assertThatThrownBy(() -> loadIntoNewTable(months))
                .hasMessageContaining("--time-column uptime or --time-column p");
        assertThat(loadIntoNewTable(months, "--time-column=p").rows()).startsWith("2024-02-01|0");
    }

    @Test
    void skipsFileWithoutRows() throws Exception {
        String query = "SELECT TIMESTAMP '2024-01-31 10:00' AS ts, 'A' AS meter, 1.5::DOUBLE AS v";
        Path emptyFile = writeParquet("empty.parquet", query + " WHERE false", "");
        LoadedFile result =
                LoadedFile.loadFiles(null, List.of(), List.of(), List.of(), List.of(emptyFile, writeParquet(query)));

        assertThat(result.rows()).containsExactly("2024-01-31 10:00:00|A|1.5");
        assertThat(result.getNotice("has no data rows")).contains("empty.parquet");
        assertThatThrownBy(() -> loadIntoNewTable(emptyFile)).hasMessage("found no data rows to load");
    }

    @ParameterizedTest
    @CsvSource({"TIMESTAMP, TIMESTAMP", "TIMESTAMPTZ, TIMESTAMPTZ", "DATE, DATE", "BIGINT, BIGINT"})
    void exportOfAnEmptyTableCreatesIt(String typeName, ColumnType expectedType) throws Exception {
        Path file = writeParquet(
                "SELECT 'A' AS meter, NULL::%s AS ts, 1.5::FLOAT AS v WHERE false".formatted(typeName),
                "(KV_METADATA {'%s': ''})".formatted(EmbeddedDuckDb.EXPORT_METADATA_KEY));
        LoadedFile result = LoadedFile.loadWithSeriesColumns(null, List.of(0), file);

        assertThat(result.schema().getNamedColumns())
                .extracting(Column::type)
                .containsExactly(ColumnType.TEXT, expectedType, ColumnType.REAL);
        assertThat(result.schema().getTimeColumn().name()).isEqualTo("ts");
        assertThat(loadIntoTable(result.schema(), file).rows()).isEmpty();
    }

    @Test
    void int96IsAnInstantOfSparkAndOtherwiseNeedsOption() throws Exception {
        String query = "SELECT TIMESTAMP '2024-07-01 10:00' AS ts";
        Path sparkFile = writeParquet(
                query,
                "(WRITE_TIMESTAMP_AS_INT96 true, KV_METADATA {'org.apache.spark.sql.parquet.row.metadata': '{}'})");
        assertThat(loadIntoNewTable(sparkFile, ZONE_OPTION).rows()).containsExactly("2024-07-01 10:00:00+00");
        assertThat(loadIntoNewTable(sparkFile).rows()).containsExactly("2024-07-01 10:00:00+00");

        Path file = writeParquet("other.parquet", query, "(WRITE_TIMESTAMP_AS_INT96 true)");
        assertThat(loadIntoNewTable(file).rows()).containsExactly("2024-07-01 10:00:00");
        assertNeedsParquetTimes(file, "");
    }

    @Test
    void timeOfDayIsLocalInArrowAndOtherwiseNeedsOption() throws Exception {
        String query = "SELECT DATE '2024-07-01' AS day, TIMETZ '10:00:00+00' AS clock";
        Path arrowFile = writeParquet(query, "(KV_METADATA {'ARROW:schema': ''})");
        assertThat(loadIntoNewTable(arrowFile, ZONE_OPTION, "--time-of-day-column=clock")
                        .rows())
                .containsExactly("2024-07-01 08:00:00+00|10:00:00");

        assertNeedsParquetTimes(writeParquet("other.parquet", query, ""), " --time-of-day-column=clock");
    }

    @ParameterizedTest
    @ValueSource(strings = {"871687120000000011", "12345678901234.56789", "'99999999999999.999'"})
    void numericColumnRefusesWhatItsDoubleWouldChange(String expression) throws Exception {
        TableSchema schema = new TableSchema(
                List.of(new Column("ts", ColumnType.BIGINT), new Column("v", ColumnType.DOUBLE_PRECISION, false, true)),
                0);
        Path file = writeParquet("SELECT 1 AS ts, %s AS v".formatted(expression));

        assertThatThrownBy(() -> LoadedFile.loadIntoTable(schema, file, "--decimal-separator=point"))
                .hasMessageContainingAll("row 1", "would be rounded");
    }

    /** The small row groups share parts, and the large one has several. */
    @ParameterizedTest
    @CsvSource({"2048", "400000"})
    void partsHaveEachRowOnce(int groupRowCount) throws Exception {
        int rowCount = 300_000;
        Path path = writeParquet(
                ("SELECT 'm' || i // 3 %% 1000 AS meter, i AS ts, CASE WHEN i %% 7 > 0 THEN i END AS v,"
                                + " CASE WHEN i %% 5 > 0 THEN repeat('é', i %% 9 + 1) END AS note FROM range(%d) t(i)")
                        .formatted(rowCount),
                "(ROW_GROUP_SIZE %d)".formatted(groupRowCount));
        LoadedFile file = LoadedFile.loadFile(null, List.of(0), List.of("meter"), path);
        assertThat(file.schema().listPrimaryKeyNames()).containsExactly("meter", "ts");
        assertThat(file.rows())
                .isEqualTo(IntStream.range(0, rowCount)
                        .mapToObj(row -> "m" + row / 3 % 1000 + "|" + row + "|" + (row % 7 > 0 ? row : "NULL") + "|"
                                + (row % 5 > 0 ? "é".repeat(row % 9 + 1) : "NULL"))
                        .toList());
    }

    private Path writeParquet(String query) throws SQLException {
        return writeParquet(query, "");
    }

    /** The only row of {@code file} is at 10:00 in summer. */
    private static void assertNeedsParquetTimes(Path file, String otherOptions) throws Exception {
        String options = ZONE_OPTION + otherOptions;
        assertThatThrownBy(() -> loadIntoNewTable(file, options.split(" ")))
                .hasMessageContainingAll("--parquet-times utc", "--parquet-times local");
        assertThat(loadIntoNewTable(file, (options + " --parquet-times=utc").split(" "))
                        .rows()
                        .getFirst())
                .startsWith("2024-07-01 10:00:00+00");
        assertThat(loadIntoNewTable(file, (options + " --parquet-times=local").split(" "))
                        .rows()
                        .getFirst())
                .startsWith("2024-07-01 08:00:00+00");
    }

    private Path writeParquet(String query, String options) throws SQLException {
        return writeParquet("data.parquet", query, options);
    }

    private Path writeParquet(String name, String query, String options) throws SQLException {
        Path file = directory.resolve(name);
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                var statement = duckDb.createStatement()) {
            statement.execute("COPY (%s) TO %s %s".formatted(query, quoteString(file.toString()), options));
        }
        return file;
    }
}
