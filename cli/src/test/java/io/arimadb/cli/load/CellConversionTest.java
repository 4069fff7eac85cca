package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.extractOptions;
import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadIntoTable;
import static io.arimadb.cli.load.LoadedFile.loadWithAdvice;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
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

class CellConversionTest {
    private static final TableSchema TABLE = TableSchema.of(
            List.of(new Column("ts", ColumnType.TIMESTAMP), new Column("demand_mw", ColumnType.INTEGER)), null);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2024-01-31T13:30",
                "2024/1/31 13:30:00",
                "2024.01.31 13:30",
                "20240131 13:30",
                "31/01/2024 13:30",
                "31.01.2024, 13:30:00",
                "1/31/2024 1:30 PM",
                "1/31/24 13:30",
                "2024-01-31 01:30:00 pm",
                "31 Jan 2024 13:30",
                "31-JAN-24 13:30",
                "31JAN2024:13:30:00",
                "Wednesday, January 31st, 2024 1:30pm",
                "2024-01-31 13:30:00,000",
                "202401311330",
                "20240131133000",
                "31.01.2024 13:30 - 31.01.2024 14:00",
                "2024-01-31 13:30-2024-01-31 14:00",
                "2024-01-31T13:30/2024-01-31T14:00",
                "2024-01-31 13:30 – 14:00",
                "1/31/2024 1:30 PM to 1/31/2024 2:00 PM"
            })
    void readsDateFormat(String text) throws Exception {
        assertThat(loadRows("time,v\n\"" + text + "\",1\n")).containsExactly("2024-01-31 13:30:00|1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"20240401", "2024-04", "2024/4", "04/2024", "2024M04", "2024-Q2", "Q2 2024"})
    void readsDateOrMonth(String text) throws Exception {
        assertThat(loadRows("start,v\n" + text + ",1\n")).containsExactly("2024-04-01|1");
    }

    @Test
    void distinguishesRangeFromOffset() throws Exception {
        assertThat(loadRows("t,v\n2024-01-31 04:00-05:00,1\n2024-01-31 05:00-06:00,2\n"))
                .containsExactly("2024-01-31 04:00:00|1", "2024-01-31 05:00:00|2");
        assertThat(loadRows("t,v\n2024-01-31 04:00-05:00,1\n2024-01-31 05:00-05:00,2\n"))
                .containsExactly("2024-01-31 09:00:00+00|1", "2024-01-31 10:00:00+00|2");
        assertThat(loadRows("t,v\n2024-11-03 01:00-04:00,1\n2024-11-03 01:00-05:00,2\n"))
                .containsExactly("2024-11-03 05:00:00+00|1", "2024-11-03 06:00:00+00|2");
        assertThat(loadRows("t,v\n2024-01-31 04:00 - 05:00 +01:00,1\n")).containsExactly("2024-01-31 03:00:00+00|1");
        assertThatThrownBy(() -> loadRows("t,v\n2024-01-31 04:00-05:00,1\n"))
                .hasMessageContaining("interval or a UTC offset");
        assertThat(loadRows("t,v\n2024-01-31T04:00-05:00,1\n")).containsExactly("2024-01-31 09:00:00+00|1");
    }

    @Test
    void readsSerialDatesOnlyOnRequest() throws Exception {
        Path days = writeFile("date,v\n45322,7\n45323,5\n");
        assertThat(loadWithAdvice(days).rows()).containsExactly("2024-01-31|7", "2024-02-01|5");
        assertThat(loadIntoNewTable(days, "--column-type=date=bigint").rows()).containsExactly("45322|7", "45323|5");
        assertThat(loadWithAdvice(writeFile("time;v\n45322,04167;7\n45322,5;5\n"))
                        .rows())
                .containsExactly("2024-01-31 01:00:00|7", "2024-01-31 12:00:00|5");
        LoadedFile counter = loadIntoNewTable(writeFile("ts,v\n45322,7\n45323,5\n"));
        assertThat(counter.rows()).containsExactly("45322|7", "45323|5");
        assertThat(counter.getNotice("integer times")).contains("--serial-dates");
    }

    @ParameterizedTest
    @CsvSource({"-, 20", "n/a, 20", "-, 1500", "#N/A, 1500", "bad, 20"})
    void keepsReadingsAmongMarkersNumeric(String marker, int markerCount) throws Exception {
        String content = IntStream.range(0, markerCount + 3)
                .mapToObj(index -> index + "," + (index < markerCount ? marker : index - markerCount + ".5") + "\n")
                .collect(joining("", "ts,v\n", ""));
        LoadedFile loaded = loadWithAdvice(writeFile(content));
        assertThat(loaded.schema().columns().getLast().type()).isEqualTo(ColumnType.DOUBLE_PRECISION);
        assertThat(loaded.rows()).startsWith("0|NULL").endsWith(markerCount + 2 + "|2.5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s kWh", "%sMW", "%s %%", "$%s", "%s €/MWh"})
    void removesUnitOnRequest(String format) throws Exception {
        Path file = writeFile("ts,Net load\n1,%s\n2,%s\n3,%s\n"
                .formatted(format, format, format)
                .formatted("1.5", "20", "-3"));
        assertThat(loadWithAdvice(file).rows()).containsExactly("1|1.5", "2|20", "3|-3");
    }

    @Test
    void refusesMixedUnits() throws Exception {
        Path file = writeFile("ts,v\n1,900 kWh\n2,950 kWh\n3,1.1 MWh\n");
        assertThatThrownBy(() -> loadWithAdvice(file)).hasMessageContainingAll("line 4", "differs from kWh");
        assertThat(loadIntoNewTable(file, "--column-type=v=text").rows()).endsWith("3|1.1 MWh");
    }

    @Test
    void reportsNumbersStoredAsText() throws Exception {
        Path file = writeFile("ts,v\n1,0950\n2,1020\n");
        String notice = loadIntoNewTable(file).getNotice("storing text");
        assertThat(loadIntoNewTable(file, extractOptions(notice, " pass ")).rows())
                .containsExactly("1|950", "2|1020");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ts;v\n1;1,024\n2;872\n", "ts;v\n1;1.024\n2;872\n", "ts\tv\n1\t1.024\n2\t872\n"})
    void refusesThreeDecimalsBesideHundreds(String content) throws Exception {
        assertThatThrownBy(() -> loadRows(content)).hasMessageContainingAll("line 2", "decimals or thousands");
        assertThat(loadRows(content, "--decimal-separator=" + (content.contains(",") ? "point" : "comma")))
                .containsExactly("1|1024", "2|872");
    }

    @Test
    void readsOffsetsAndEndOfDay() throws Exception {
        assertThat(loadRows("time,v\n2024-01-31T13:30:00+11:00,1\n31 Mar 2024 12:30 AM -0500,2\n2024-01-31 24:00Z,3\n"))
                .containsExactly("2024-01-31 02:30:00+00|1", "2024-03-31 05:30:00+00|2", "2024-02-01 00:00:00+00|3");
    }

    @Test
    void refusesAmbiguousDateWithoutOption() throws Exception {
        String content = "day,v\n01/02/2024,1\n01/03/2024,2\n";
        assertThatThrownBy(() -> loadRows(content))
                .hasMessageContainingAll("line 2", "\"01/02/2024\"", "--date-order dmy or --date-order mdy");
        assertThat(loadRows(content, "--date-order=dmy")).containsExactly("2024-02-01|1", "2024-03-01|2");
        assertThat(loadRows(content, "--date-order=mdy")).containsExactly("2024-01-02|1", "2024-01-03|2");
        assertThatThrownBy(() -> loadRows("day,v\n24/01/31,1\n")).hasMessageContaining("dmy or --date-order ymd");
    }

    @Test
    void findsDateOrderBeyondSample() throws Exception {
        assertThat(loadRows("day,v\n" + "01/02/2024,1\n".repeat(50_000) + "01/13/2024,2\n"))
                .startsWith("2024-01-02|1")
                .endsWith("2024-01-13|2");
    }

    @Test
    void refusesAmbiguousNumberWithoutOption() throws Exception {
        assertThatThrownBy(() -> loadRows("ts;v\n1;1.234\n"))
                .hasMessageContainingAll("\"1.234\"", "--decimal-separator");
        assertThatThrownBy(() -> loadRows("ts,v\n1,\"1,234\"\n")).hasMessageContaining("--decimal-separator");
        assertThat(loadRows("ts;v\n1;1.234\n", "--decimal-separator=comma")).containsExactly("1|1234");
        assertThat(loadRows("ts;v\n1;1,234\n", "--decimal-separator=comma")).containsExactly("1|1.234");
    }

    @ParameterizedTest
    @CsvSource({
        "2024-01-31, 48, 2024-01-31 00:00, 2024-01-31 23:30",
        "2024-03-31, 46, 2024-03-31 00:00, 2024-03-31 22:30",
        "2024-10-27, 50, 2024-10-26 23:00, 2024-10-27 23:30"
    })
    void numbersPeriodsFromLocalMidnight(String date, int periodCount, String firstTime, String lastTime)
            throws Exception {
        String[] options = {
            "--time-column=Date",
            "--period-column=settlement_period",
            "--period-minutes=30",
            "--time-zone=Europe/London"
        };
        String content = "Date,Settlement Period\n"
                + IntStream.rangeClosed(1, periodCount)
                        .mapToObj(period -> date + "," + period + "\n")
                        .collect(joining());
        assertThat(loadRows(content, options))
                .hasSize(periodCount)
                .isSorted()
                .startsWith(firstTime + ":00+00|1")
                .endsWith(lastTime + ":00+00|" + periodCount);
        assertThatThrownBy(() -> loadRows(content + date + "," + (periodCount + 1), options))
                .hasMessageContainingAll("column \"Settlement Period\"", "periods 1 to " + periodCount);
    }

    @Test
    void combinesDateAndTimeOfDay() throws Exception {
        assertThat(loadRows("Date,Time,v\n31/01/2024,1:30 PM,5\n", "--time-of-day-column=Time"))
                .containsExactly("2024-01-31 13:30:00|1:30 PM|5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            9,oops     | column "v", value "oops"
            oops,oops  | column "ts", value "oops"
            ,2.5       | column "ts", value ""
            9.5,2.5    | column "ts", value "9.5"
            9,1e999    | column "v", value "1e999"
            9,"2,5"    | column "v", value "2,5"
            9,1,234.5  | column 3, value "234.5"
            9          | column "ts", value "9"
            9,"2.5     | column 2
            """)
    void reportsInvalidRowAtAnyLine(String invalidRow, String expectedMessage) {
        for (int precedingCount : new int[] {0, 1, 200_000}) {
            String content =
                    "ts,v\r\n" + "1,2.5\r\n".repeat(precedingCount) + invalidRow + "\r\n" + "3,4.5\r\n".repeat(5);
            assertThatThrownBy(() -> loadRows(content))
                    .hasMessageContaining("data.csv, line " + (precedingCount + 2) + ", " + expectedMessage);
        }
    }

    @Test
    void distinguishesMissingValuesFromText() throws Exception {
        assertThat(loadRows("ts,v,region\n1,,NA\n2,NA,\n3,n/a,EU\n4,NaN,EU\n", "--null=n/a"))
                .containsExactly("1|NULL|NA", "2|NULL|NULL", "3|NULL|EU", "4|NULL|EU");
    }

    @Test
    void neverTakesIntegerReadingsForTime() {
        assertThatThrownBy(() -> loadRows("when,v\n45000.25,700\n45000.5,650\n"))
                .hasMessageContaining("--time-column");
        assertThatThrownBy(() -> loadRows("time,v\n45000.25,600\n45000.5,650\n"))
                .hasMessageContaining("serial numbers");
    }

    @Test
    void matchesColumnsOfExistingTableByName() throws Exception {
        LoadedFile loaded = loadIntoTable(TABLE, writeFile("Demand MW,Note,TS\n12.0,a,2024-01-31 13:00\n"));
        assertThat(loaded.rows()).containsExactly("2024-01-31 13:00:00|12");
        assertThat(loaded.notices()).singleElement().asString().contains("[Note]");
        assertThatThrownBy(() -> loadIntoTable(TABLE, writeFile("ts,temperature\n2024-01-31,12\n")))
                .hasMessageContainingAll("[demand_mw]", "--columns");
    }

    @Test
    void refusesToDropOffset() throws Exception {
        Path file = writeFile("ts,demand_mw\n2024-01-31T13:00+11:00,1\n");
        assertThatThrownBy(() -> loadIntoTable(TABLE, file)).hasMessageContaining("--time-zone");
        assertThat(loadIntoTable(TABLE, file, "--time-zone=UTC").rows()).containsExactly("2024-01-31 02:00:00|1");
    }

    @ParameterizedTest
    @CsvSource({
        "03:00-03:30, 03:00, 06:30",
        "03:00-03:30 23:30-00:00, 03:00, 06:30",
        "03:00-04:00 03:30-04:00, 03:00, 07:00",
        "08:00-12:00, 08:00, 20:00"
    })
    void refusesIntervalsThatMayBeOffsets(String intervals, String start, String instant) throws Exception {
        for (String separator : List.of(" ", ",")) {
            String content = (separator.equals(" ") ? "day,v\n" : "day,interval,v\n")
                    + intervals.replaceAll("(\\S+) ?", "2024-01-31" + separator + "$1,1\n");
            String option = separator.equals(" ") ? "--time-column=day" : "--time-of-day-column=interval";

            assertThatThrownBy(() -> loadRows(content, option, "--time-zone=UTC"))
                    .hasMessageContainingAll("line 2", "--time-suffix end");
            assertThat(loadRows(content, option, "--time-zone=UTC", "--time-suffix=end", "--subtotals=keep")
                            .getFirst())
                    .startsWith("2024-01-31 " + start);
            assertThat(loadRows(content, option, "--time-zone=UTC", "--time-suffix=offset")
                            .getFirst())
                    .startsWith("2024-01-31 " + instant);
        }
    }

    @Test
    void decidesBetweenIntervalAndOffsetByForm() throws Exception {
        assertThat(loadRows("t,v\n2024-01-31 13:00-17:00,1\n")).containsExactly("2024-01-31 13:00:00|1");
        assertThat(loadRows("t,v\n2024-03-09 06:00:00-06:00,1\n2024-03-10 06:00:00-05:00,2\n"))
                .containsExactly("2024-03-09 12:00:00+00|1", "2024-03-10 11:00:00+00|2");
    }

    @Test
    void readsPrefixedOffsetWithIsoSign() throws Exception {
        assertThat(loadRows("t,v\n2024-01-15 12:00 UTC+01:00,1\n2024-01-15 12:00 (GMT-5),2\n"))
                .containsExactly("2024-01-15 11:00:00+00|1", "2024-01-15 17:00:00+00|2");
        assertThatThrownBy(() -> loadRows("t,v\n2024-01-15 12:00 CET+1,1\n")).hasMessageContaining("line 2");
    }

    @Test
    void invalidDateNeverSelectsOrder() {
        assertThatThrownBy(() -> loadRows("day,v\n28/02/24,1\n30/02/24,2\n"))
                .hasMessageContaining("--date-order dmy or");
    }

    @Test
    void appliesDateOrderToMonthNames() throws Exception {
        assertThat(loadRows("day,v\n24-Jan-05,1\n", "--date-order=ymd")).containsExactly("2024-01-05|1");
    }

    @Test
    void timeSuffixOverridesDetection() throws Exception {
        assertThat(loadRows("t,v\n2024-01-30 22:00-06:00,1\n2024-01-31 23:00-06:00,2\n", "--time-suffix=end"))
                .containsExactly("2024-01-30 22:00:00|1", "2024-01-31 23:00:00|2");
        assertThat(loadRows("t,v\n2024-01-31 04:00-05:00,1\n2024-01-31 05:00-06:00,2\n", "--time-suffix=offset"))
                .containsExactly("2024-01-31 09:00:00+00|1", "2024-01-31 11:00:00+00|2");
    }

    private List<String> loadRows(String content, String... options) throws Exception {
        return loadIntoNewTable(writeFile(content), options).rows();
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), content);
    }
}
