package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.extractOptions;
import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadIntoTable;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An append that omits a time option of the table's first load is refused. */
class AppendedTimeTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"Time, 1", "Time, 2", "Time, 3", "Start Time, 1", "Uhrzeit, 28"})
    void refusesDatesWithoutTheirTimesOfDay(String columnName, int rowCount) throws Exception {
        Path file = writeFile(IntStream.range(0, rowCount)
                .mapToObj(index -> "2024-03-%02d,05:00,%d\n".formatted(index + 1, index))
                .collect(joining("", "Date," + columnName + ",v\n", "")));
        TableSchema schema =
                loadIntoNewTable(file, "--time-of-day-column=" + columnName).schema();

        String message = catchThrowable(() -> loadIntoTable(schema, file)).getMessage();

        assertThat(message).contains("midnight", "--time-column Date");
        loadIntoTable(schema, file, extractOptions(message, " pass "))
                .assertIsSeries("2024-03-01T05:00", 1440, rowCount);
        loadIntoTable(schema, file, "--time-column=Date").assertIsSeries("2024-03-01T00:00", 1440, rowCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"05:00", "530", "6", "6.0", "HE06", "05 - 06", "18000", "0 days 05:00:00", "5h00"})
    void refusesWrittenMidnightBesideAPossibleTimeOfDay(String cell) throws Exception {
        Path file = writeFile("start,slot,v\n2024-03-02 00:00:00," + cell + ",1.5\n");
        TableSchema schema = loadIntoNewTable(file).schema();

        assertThatThrownBy(() -> loadIntoTable(schema, file)).hasMessageContaining("all at midnight");
    }

    @Test
    void refusesWrittenMidnightThatRepeatsOrHasAnIgnoredColumn() throws Exception {
        String header = "start,offset,v\n";
        String row = "2024-03-02 00:00:00,0.25,1.5\n";
        TableSchema schema = loadIntoNewTable(writeFile(header + row)).schema();
        TableSchema narrowSchema = loadIntoNewTable(writeFile("start,v\n2024-03-02 00:00:00,1.5\n"))
                .schema();

        assertThatThrownBy(() -> loadIntoTable(narrowSchema, writeFile(header + row)))
                .hasMessageContaining("all at midnight");
        assertThatThrownBy(() -> loadIntoTable(schema, writeFile(header + row + "2024-03-02 00:00:00,0.75,2.5\n")))
                .hasMessageContaining("all at midnight");
    }

    @Test
    @ExpectedToFail(
            value = "a small integer has the bytes of a period number",
            withExceptions = InvalidInputException.class)
    void acceptsMidnightBesideAnIntegerReading() throws Exception {
        Path file = writeFile("ts,temperature,v\n2024-03-02 00:00:00,12,1.5\n");

        assertThat(loadIntoTable(loadIntoNewTable(file).schema(), file).rows())
                .containsExactly("2024-03-02 00:00:00|12|1.5");
    }

    @Test
    void seriesColumnIsNoTimeOfDay() throws Exception {
        TableSchema schema = LoadedFile.loadWithSeriesColumns(
                        null, List.of(0), writeFile("meter,ts,v\nA,2024-03-01 23:30,1\n"))
                .schema();

        assertThat(LoadedFile.loadWithSeriesColumns(
                                schema,
                                List.of(0),
                                writeFile("meter,ts,v\nA,2024-03-02 00:00,2\nB,2024-03-02 00:00,3\n"))
                        .rows())
                .containsExactly("A|2024-03-02 00:00:00|2", "B|2024-03-02 00:00:00|3");
    }

    @Test
    void midnightTimestampBesideItsPeriodNeedsConfirmation() throws Exception {
        String header = "SETTLEMENTDATE,PERIOD,v\n";
        TableSchema schema = loadIntoNewTable(writeFile(header + "2024-03-01 23:30:00,47,1.5\n"))
                .schema();
        Path file = writeFile(header + "2024-03-02 00:00:00,48,1.5\n");

        assertThatThrownBy(() -> loadIntoTable(schema, file)).hasMessageContaining("--time-column SETTLEMENTDATE");
        assertThat(loadIntoTable(schema, file, "--time-column=SETTLEMENTDATE").rows())
                .containsExactly("2024-03-02 00:00:00|48|1.5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ts,v\n2024-03-01 00:00,0\n2024-03-02 00:00,1",
                "ts,site,v\n2024-03-01 00:00,A,0\n2024-03-01 01:00,A,1",
                "ts,site,v,temperature,flag\n2024-03-01 00:00,North,1.5,-3,0\n2024-03-02 00:00,North,2.5,4.5,0",
                "day,peak_time,v\n2024-03-01,18:00,0\n2024-03-02,17:30,1"
            })
    void acceptsAppendThatCannotLackItsTimeOfDay(String content) throws Exception {
        Path file = writeFile(content);
        LoadedFile firstLoad = loadIntoNewTable(file);

        assertThat(loadIntoTable(firstLoad.schema(), file).rows()).hasSize(2).isEqualTo(firstLoad.rows());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ts,v        | 2024-03-01 05:00,0 | --time-column=ts
            Date,Time,v | 2024-03-01,05:00,0 | --time-of-day-column=Time
            Date,Hour,v | 2024-03-01,6,0     | --period-column=Hour --period-minutes=60
            """)
    void refusesLocalTimeForInstantsWithoutZone(String header, String row, String options) throws Exception {
        Path file = writeFile(header + "\n" + row);
        String[] zonedOptions = (options + " --time-zone=Europe/Berlin").split(" ");
        TableSchema schema = loadIntoNewTable(file, zonedOptions).schema();

        assertThatThrownBy(() -> loadIntoTable(schema, file, options.split(" ")))
                .hasMessageContainingAll("line 2", "no offset", "--time-zone");
        loadIntoTable(schema, file, zonedOptions).assertIsSeries("2024-03-01T04:00", 60, 1);
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), text);
    }
}
