package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadIntoTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PartitionedFilesTest {
    private static final String CONTENT = "ts,v\n1,2.5\n";
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(
                    new Column("ts", ColumnType.BIGINT),
                    new Column("v", ColumnType.DOUBLE_PRECISION),
                    new Column("meter", ColumnType.INTEGER)),
            0);

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(textBlock = """
            meter=1.10,                       1|2.5|1.10
            meter=S%C3%BCd%2F1+2 5%,          1|2.5|Süd/1+2 5%
            meter=__HIVE_DEFAULT_PARTITION__, 1|2.5|NULL
            date=2024-01-31/meter=7,          1|2.5|2024-01-31|7
            job=3/readings/meter=7,           1|2.5|7
            v=9,                              1|2.5
            """)
    void appendsTheDirectoriesBelowTheRootAsText(String directories, String expectedRow) throws Exception {
        assertThat(loadIntoNewTable(writeFile(directories, CONTENT)).rows()).containsExactly(expectedRow);
    }

    @Test
    void partitionCanBeTheTime() throws Exception {
        LoadedFile file = loadIntoNewTable(writeFile("dt=2024-01-31", "meter,v\nA,2.5\n"), "--time-column=dt");

        assertThat(file.schema().getTimeColumn()).isEqualTo(new Column("dt", ColumnType.DATE));
        assertThat(loadIntoNewTable(writeFile("year=2024/month=2", "day,v\n3,2.5\n"), "--date-columns=year,month,day")
                        .rows())
                .containsExactly("2024-02-03|2.5");
    }

    @ParameterizedTest
    @CsvSource({"day,20240101,20240101", "epoch,1706659200,1706661000"})
    void partitionIsNeverTheDefaultTime(String name, String firstTime, String secondTime) throws Exception {
        Path file =
                writeFile("date=2024-01-31", "%s,meter,v\n%s,A,2.5\n%s,B,3.5\n".formatted(name, firstTime, secondTime));

        assertThat(loadIntoNewTable(file).schema().getTimeColumn().name()).isEqualTo(name);
        assertThatThrownBy(() -> loadIntoNewTable(writeFile("date=2024-01-31", "meter,v\nA,2.5\n")))
                .hasMessageContaining("name it with --time-column");
    }

    @Test
    void partitionHidesNoMisnamedColumn() throws Exception {
        Path misnamedTime = writeFile("ts=2", "reading_time,v,meter\n1,2.5,7\n");
        Path misnamedMeter = writeFile("meter=7", "ts,v,id\n1,2.5,8\n");

        assertThatThrownBy(() -> loadIntoTable(SCHEMA, misnamedTime)).hasMessageContaining("pass --time-column ts");
        assertThat(loadIntoTable(SCHEMA, misnamedTime, "--time-column=ts").rows())
                .containsExactly("2|2.5|7");
        assertThatThrownBy(() -> loadIntoTable(SCHEMA, misnamedMeter)).hasMessageContainingAll("[id]", "--columns");
        assertThat(LoadedFile.loadFiles(
                                SCHEMA, List.of(), List.of(), List.of("ts", "v", "id", "meter"), List.of(misnamedMeter))
                        .rows())
                .containsExactly("1|2.5|7");
    }

    @Test
    void refusesNotesThatHaveTheTimeOfTheirPartition() throws Exception {
        Path file = writeFile("dt=2024-01-31", "meter,v\nA,1.5\nB,2.5\nTotal,4\nSource: EMS,\n");

        assertThatThrownBy(() -> loadIntoNewTable(file, "--time-column=dt"))
                .hasMessageContainingAll("Total", "--last-row total");
        assertThat(loadIntoNewTable(file, "--time-column=dt", "--last-row=total")
                        .rows())
                .containsExactly("A|1.5|2024-01-31", "B|2.5|2024-01-31");
        assertThat(loadIntoNewTable(file, "--time-column=dt", "--last-row=reading")
                        .rows())
                .hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({"year=2024", "meter=7"})
    void partitionChangesNeitherTheLayoutNorTheFooter(String directories) throws Exception {
        TableSchema schema = new TableSchema(
                List.of(
                        new Column("ts", ColumnType.TIMESTAMP),
                        new Column("v", ColumnType.DOUBLE_PRECISION),
                        new Column("meter", ColumnType.TEXT),
                        new Column("site", ColumnType.TEXT)),
                0);

        assertThat(loadIntoTable(schema, writeFile(directories, "ts,v\n2024-01-01,1.5\n2024-01-02,2.5\n"))
                        .rows())
                .hasSize(2);
        assertThat(loadIntoTable(
                                schema,
                                writeFile(
                                        directories,
                                        "site,ts,v\nA,2024-01-01 01:00,1.5\nA,2024-01-01 02:00,2.5\nExported:,2024-02-01 10:00\n"))
                        .rows())
                .hasSize(2);
    }

    @Test
    void filtersAndRenamesPartitionColumn() throws Exception {
        List<Path> files = List.of(writeFile("id=7", CONTENT), writeFile("id=8", CONTENT));

        assertThat(LoadedFile.loadFiles(
                                SCHEMA, List.of(), List.of(), List.of("ts", "v", "meter"), files, "--where=meter=8")
                        .rows())
                .containsExactly("1|2.5|8");
    }

    @Test
    void existingTableNeedNotHaveThePartitionColumn() throws Exception {
        assertThat(loadIntoTable(SCHEMA, writeFile("batch=3", CONTENT)).rows()).containsExactly("1|2.5|NULL");
        assertThat(loadIntoTable(SCHEMA, writeFile("meter=7", "1,2.5\n")).rows())
                .containsExactly("1|2.5|7");
    }

    @Test
    void numberOfADirectoryIsIndependentOfTheDecimalSeparatorOfTheFile() throws Exception {
        TableSchema schema = new TableSchema(
                List.of(
                        new Column("ts", ColumnType.BIGINT),
                        new Column("v", ColumnType.DOUBLE_PRECISION),
                        new Column("lat", ColumnType.DOUBLE_PRECISION)),
                0);

        assertThat(loadIntoTable(schema, writeFile("lat=52.520", "ts;v\n1;5,5\n"))
                        .rows())
                .containsExactly("1|5.5|52.52");
        assertThatThrownBy(() -> loadIntoTable(schema, writeFile("lat=52.5", "ts\tv\n1\t1,234\n2\t2,500\n")))
                .hasMessageContaining("1,234");
    }

    @ParameterizedTest
    @CsvSource({"hour, 05, 05:00", "hr, 5, 05:00", "time, 05%3A30, 05:30", "hour, 00/minute=30, 00:30"})
    void refusesDatesWithoutTheTimeOfDayOfTheirDirectory(String name, String value, String expectedTime)
            throws Exception {
        Path file = writeFile(name + "=" + value, "date,v\n2024-01-01,0\n2024-01-02,1\n");

        for (TableSchema schema : Arrays.asList(null, createDateSchema(ColumnType.TIMESTAMP))) {
            String message = catchThrowable(() -> loadIntoTable(schema, file)).getMessage();
            LoadedFile result = loadIntoTable(schema, file, LoadedFile.extractOptions(message, " pass "));

            assertThat(result.getTime(result.rows().getFirst())).hasToString("2024-01-01T" + expectedTime);
            assertThat(loadIntoTable(schema, file, "--time-column=date").rows()).hasSize(2);
        }
    }

    @Test
    void hourZeroCreatesNoTableOfDates() {
        assertThatThrownBy(() -> loadIntoNewTable(writeFile("hour=00", "date,v\n2024-01-01,0\n")))
                .hasMessageContaining("--date-columns date,hour");
    }

    @Test
    void dateOfADirectoryNeedsItsHour() throws Exception {
        Path file = writeFile("date=2024-01-01/hour=05", "v\n0\n");
        TableSchema schema = createDateSchema(ColumnType.TIMESTAMP);

        assertThatThrownBy(() -> loadIntoTable(schema, file, "--time-column=date"))
                .hasMessageContainingAll("--date-columns date,hour", "--columns");
        loadIntoTable(schema, file, "--date-columns=date,hour").assertIsSeries("2024-01-01T05:00", 60, 1);
        LoadedFile.loadFiles(
                        schema, List.of(), List.of(), List.of("v", "date", "hour"), List.of(file), "--time-column=date")
                .assertIsSeries("2024-01-01T00:00", 60, 1);
    }

    @ParameterizedTest
    @CsvSource({
        "hour=00, 2024-01-01, TIMESTAMP",
        "hour=05, 2024-01-01 05:00, TIMESTAMP",
        "hour=05, 2024-01-01, DATE",
        "period=2024Q1, 2024-01-01, TIMESTAMP"
    })
    void acceptsDirectoryThatAddsNoTimeOfDay(String directories, String time, ColumnType type) throws Exception {
        assertThat(loadIntoTable(createDateSchema(type), writeFile(directories, "date,v\n" + time + ",0\n"))
                        .rows())
                .singleElement(STRING)
                .startsWith(time);
    }

    @ParameterizedTest
    @CsvSource({"meter, meter_id", "meter, METERID", "meterNo, meter_id", "id, meter_id", "meter_id, meter"})
    void refusesToIgnoreDirectoryThatResemblesAnAbsentColumn(String name, String columnName) throws Exception {
        TableSchema schema = createSchemaWith(columnName);
        List<Path> files = List.of(writeFile("year=2024/" + name + "=7", CONTENT));

        assertThatThrownBy(() -> loadIntoTable(schema, files.getFirst()))
                .hasMessageContainingAll(columnName, "[" + name + "]", "--columns ts,v,year," + name);
        assertThat(LoadedFile.loadFiles(schema, List.of(), List.of(), List.of("ts", "v", "year", columnName), files)
                        .rows())
                .containsExactly("1|2.5|7");
        assertThat(LoadedFile.loadFiles(schema, List.of(), List.of(), List.of("ts", "v", "year", name), files)
                        .rows())
                .containsExactly("1|2.5|NULL");
    }

    @Test
    void periodDirectoryOfANewTableIsATimeOfDayIfDatesRepeat() throws Exception {
        String content = "date,v\n2024-01-01,0\n2024-01-02,1\n";
        List<Path> files = List.of(writeFile("period=1", content), writeFile("period=2", content));

        assertThat(loadIntoNewTable(writeFile("period=Q1", content)).rows()).hasSize(2);
        assertThat(loadIntoNewTable(files.getFirst()).rows()).hasSize(2);
        assertThatThrownBy(() -> LoadedFile.loadFiles(
                        createDateSchema(ColumnType.TIMESTAMP), List.of(), List.of(), List.of(), files))
                .hasMessageContaining("--period-column period");
        assertThatThrownBy(() -> LoadedFile.loadFiles(null, List.of(), List.of(), List.of(), files))
                .hasMessageContaining("--period-column period");
    }

    @ParameterizedTest
    @CsvSource({"period=11, 05:00", "period=P11, 05:00", "h=05, 05:00", "period=05%3A30, 05:30"})
    void refusesToAppendMidnightsUnderAPeriodDirectory(String directories, String expectedTime) throws Exception {
        Path file = writeFile(directories, "date,v\n2024-01-01,0\n2024-01-02,1\n");
        TableSchema schema = createDateSchema(ColumnType.TIMESTAMP);

        String message = catchThrowable(() -> loadIntoTable(schema, file)).getMessage();
        LoadedFile result =
                loadIntoTable(schema, file, LoadedFile.extractOptions(message.replace("MINUTES", "30"), " pass "));

        assertThat(result.getTime(result.rows().getFirst())).hasToString("2024-01-01T" + expectedTime);
        assertThat(loadIntoTable(schema, file, "--time-column=date").rows()).hasSize(2);
        assertThat(loadIntoTable(createDateSchema(ColumnType.DATE), file).rows())
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"period=3", "h=1"})
    void newTableOfSeveralSeriesStoresAPeriodDirectory(String directories) throws Exception {
        Path file = writeFile(directories, "meter,date,v\na,2024-01-01,1.5\nb,2024-01-01,2.5\na,2024-01-02,3.5\n");

        assertThat(LoadedFile.loadFile(null, List.of(), List.of("meter"), file).rows())
                .hasSize(3);
    }

    @Test
    void appendsDatesUnderADirectoryOfTheSeriesColumn() throws Exception {
        TableSchema schema = new TableSchema(
                List.of(
                        new Column("date", ColumnType.TIMESTAMP),
                        new Column("v", ColumnType.DOUBLE_PRECISION),
                        new Column("h", ColumnType.INTEGER)),
                0);
        Path file = writeFile("h=2", "date,v\n2024-01-01,0\n2024-01-02,1\n");

        assertThat(LoadedFile.loadWithSeriesColumns(schema, List.of(2), file).rows())
                .hasSize(2);
    }

    @Test
    void dateDirectoryIsNoMisnamedNumericColumn() throws Exception {
        Path file = writeFile("meter_dt=2024-01-05", CONTENT);

        assertThat(loadIntoTable(SCHEMA, file).rows()).containsExactly("1|2.5|NULL");
        assertThatThrownBy(() -> loadIntoTable(createSchemaWith("meter"), file)).hasMessageContaining("--columns");
    }

    @Test
    @ExpectedToFail(
            value = "a fiscal period has the bytes of a period of the day",
            withExceptions = InvalidInputException.class)
    void appendsTimestampsUnderAFiscalPeriod() throws Exception {
        Path file = writeFile("period=3", "date,v\n2024-03-01,0\n");

        assertThat(loadIntoTable(createDateSchema(ColumnType.TIMESTAMP), file).rows())
                .hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "the names week and weekday are related", withExceptions = InvalidInputException.class)
    void weekDirectoryIsNoMisnamedWeekday() throws Exception {
        assertThat(loadIntoTable(createSchemaWith("weekday"), writeFile("week=01", CONTENT))
                        .rows())
                .containsExactly("1|2.5|NULL");
    }

    @Test
    @ExpectedToFail(value = "the names site and meter_id are unrelated", withExceptions = AssertionError.class)
    void refusesToIgnoreDirectoryWithAnUnrelatedName() throws Exception {
        Path file = writeFile("site=7", CONTENT);

        assertThatThrownBy(() -> loadIntoTable(createSchemaWith("meter_id"), file))
                .hasMessageContaining("--columns");
    }

    @Test
    void acceptsLocalMidnightUnderItsHourOfUtc() throws Exception {
        String content = "date,v\n2024-01-05 00:00:00+01:00,0\n";
        TableSchema schema = createDateSchema(ColumnType.TIMESTAMPTZ);

        loadIntoTable(schema, writeFile("hour=23", content), "--time-zone=Europe/Berlin")
                .assertIsSeries("2024-01-04T23:00", 60, 1);
        assertThatThrownBy(() -> loadIntoTable(schema, writeFile("hour=05", content), "--time-zone=Europe/Berlin"))
                .hasMessageContaining("lacks the column \"hour\"");
    }

    @ParameterizedTest
    @CsvSource({"day=05, day_type", "year=2024, year_built", "date=2024-01-05, corrected_date"})
    void calendarDirectoryIsNoMisnamedColumn(String directories, String columnName) throws Exception {
        assertThat(loadIntoTable(createSchemaWith(columnName), writeFile(directories, CONTENT))
                        .rows())
                .containsExactly("1|2.5|NULL");
    }

    @ParameterizedTest
    @CsvSource({"meter_id, 1|2.5|7", "meter, 1|2.5|NULL"})
    void namesTheDirectoriesOfAFileWithoutHeader(String givenName, String expectedRow) throws Exception {
        assertThat(LoadedFile.loadFiles(
                                createSchemaWith("meter_id"),
                                List.of(),
                                List.of(),
                                List.of("ts", "v", "year", givenName),
                                List.of(writeFile("year=2024/meter=7", "1,2.5\n")))
                        .rows())
                .containsExactly(expectedRow);
    }

    @Test
    void refusesToIgnoreAnyDirectoryIfTheSeriesColumnIsAbsent() {
        assertThatThrownBy(() -> LoadedFile.loadWithSeriesColumns(SCHEMA, List.of(2), writeFile("site=7", CONTENT)))
                .hasMessageContaining("--columns ts,v,site");
    }

    @Test
    void namesTheFilesOfADirectory() {
        assertThatThrownBy(() -> loadIntoNewTable(directory)).hasMessageContaining("/*/*.parquet for a partitioned");
    }

    private static TableSchema createSchemaWith(String columnName) {
        return new TableSchema(
                List.of(SCHEMA.columns().get(0), SCHEMA.columns().get(1), new Column(columnName, ColumnType.TEXT)), 0);
    }

    private static TableSchema createDateSchema(ColumnType type) {
        return new TableSchema(List.of(new Column("date", type), new Column("v", ColumnType.DOUBLE_PRECISION)), 0);
    }

    private Path writeFile(String directories, String content) throws IOException {
        return Files.writeString(
                Files.createDirectories(directory.resolve(directories)).resolve("part-0.csv"), content);
    }
}
