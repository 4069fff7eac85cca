package io.arimadb.testing.commands;

import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.client.Client;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("process")
class LoadCommandTest {
    private final ProcessCluster cluster = ProcessCluster.getShared();

    @TempDir
    Path directory;

    @Test
    void invalidRowCommitsNothing() throws Exception {
        String rows =
                IntStream.range(0, 200_000).mapToObj(index -> index + ",1.5\n").collect(joining());
        Programs.Result result = loadFiles("--table load_atomic", "ts,v\n" + rows, "ts,v\n" + rows + "7,oops\n");
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr())
                .contains("1.csv, line 200002, column \"v\", value \"oops\"")
                .doesNotContain("\tat ");
        try (Client client = new Client(cluster.connect())) {
            assertThat(client.findSchema("load_atomic")).isEmpty();
        }
    }

    @Test
    void replaceRangeOverwritesOnlyEachFilesTimeRange() throws Exception {
        String header = "Start's Time;\"Load \"\"MW\"\"\"\n";
        loadFiles(
                        "--table load_replace",
                        header + "2024-01-13 00:00+01;1\n2024-01-14 00:00+01;2\n2024-01-15 00:00+01;3\n",
                        header + "2024-01-16 00:00+01;4\n2024-01-17 00:00+01;5\n")
                .checkSuccess();
        String output = loadFiles(
                        "--table load_replace --replace-range --time-zone Europe/Berlin",
                        header + "13.01.2024;1,5\n15.01.2024;3,5\n",
                        header + "17.01.2024;5,5\n")
                .checkSuccess();
        assertThat(output).contains("Deleted 4 rows", "Loaded 3 rows");
        try (Client client = new Client(cluster.connect())) {
            assertThat(client.executeQuery("SELECT * FROM load_replace ORDER BY 1")
                            .getColumn("Load \"MW\"", Double.class))
                    .containsExactly(1.5, 3.5, 4.0, 5.5);
        }
    }

    @Test
    void numericColumnRefusesWhatCopyRefuses() throws Exception {
        try (Client client = new Client(cluster.connect())) {
            client.executeUpdate("CREATE TABLE load_numeric (ts bigint, register numeric, kwh float8)");
            String header = "ts,register,kwh\n";
            Programs.Result result = loadFiles("--table load_numeric", header + "1,12345678901234.56789,1.5\n");
            assertThat(result.exitCode()).isEqualTo(1);
            assertThat(result.stderr()).contains("line 2, column \"register\"", "would be rounded");

            loadFiles("--table load_numeric", header + "1,0.30000000000000004,12345678901234.56789\n")
                    .checkSuccess();
            assertThat(client.executeQuery("SELECT * FROM load_numeric").getColumn("register", Double.class))
                    .containsExactly(0.30000000000000004);
        }
    }

    @ParameterizedTest
    @CsvSource({"load_numeric_upsert, PRIMARY KEY, --replace", "load_numeric_range, '', --replace-range"})
    void replacementKeepsDigitsOfNumericColumn(String table, String constraint, String option) throws Exception {
        try (Client client = new Client(cluster.connect())) {
            client.executeUpdate("CREATE TABLE %s (ts bigint %s, mw numeric)".formatted(table, constraint));
            client.executeUpdate("INSERT INTO %s VALUES (1, 0)".formatted(table));
        }
        loadFiles("--table " + table + " " + option, "ts,mw\n1,1234567890123456\n2,0.30000000000000004\n")
                .checkSuccess();

        assertThat(readValues(table)).containsExactly(1234567890123456.0, 0.30000000000000004);
    }

    @Test
    void lookupTableIsCreatedAndUpserted() throws Exception {
        loadFiles("--table load_lookup --lookup --series-columns meter", "meter,feeder\nM-1,north\nM-2,north\n")
                .checkSuccess();
        loadFiles("--table load_lookup --replace", "feeder,meter\nsouth,M-2\neast,M-3\n")
                .checkSuccess();
        try (Client client = new Client(cluster.connect())) {
            assertThat(client.executeQuery("SELECT * FROM load_lookup ORDER BY meter")
                            .getColumn("feeder", String.class))
                    .containsExactly("north", "south", "east");
        }
    }

    @Test
    void partialTimeCommitsNothing() throws Exception {
        String content = "Date,Hour,v\n2024-01-31,1,5\n2024-01-31,2,6\n";
        Programs.Result result = loadFiles("--table load_periods", content);
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains("pass --period-column Hour --period-minutes 60");
        assertThat(loadFiles("--table load_periods --period-column Hour --period-minutes 60", content)
                        .checkSuccess())
                .contains("CREATE TABLE", "Loaded 2 rows");
    }

    @Test
    void replacingOneSeriesKeepsTheOthers() throws Exception {
        String header = "time,zone,v\n";
        String north = header + "2024-01-31,north,1\n2024-02-01,north,2\n";
        String south = header + "2024-01-31,south,3\n2024-02-01,south,4\n";
        assertThat(loadFiles("--table load_zones", north, south).stderr()).contains("--where zone=north");
        Programs.Result result = loadFiles("--table load_zones --replace --where zone=north", north, south);
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains("--replace would also delete");
        loadFiles("--table load_north --where zone=north", north, south).checkSuccess();
        assertThat(loadFiles("--table load_north --replace --where zone=north", north, south)
                        .checkSuccess())
                .contains("Deleted 2 rows", "Loaded 2 rows");
    }

    @ParameterizedTest
    @CsvSource({"A, B", "101, 102.0", "1.5, 2.5", "'', 2.5"})
    void replaceKeepsSeriesThatFileLacks(String first, String second) throws Exception {
        String table = "load_feeders_" + first.replaceAll("\\W", "_");
        String options = "--table " + table + " --replace";
        String template = "ts,feeder,mw\n1,%1$s,%2$s\n2,%1$s,%3$s\n";
        loadFiles(options, template.formatted(first, 1, 2)).checkSuccess();
        assertRefusal(loadFiles(options, template.formatted(second, 3, 4)), "--series-columns feeder");
        loadFiles(options + " --series-columns feeder", template.formatted(second, 3, 4))
                .checkSuccess();
        assertRefusal(loadFiles(options, template.formatted(first, 5, 6)), "--series-columns feeder");
        // Only a load that replaces rows of a fraction needs the type.
        String typeOption = " --column-type feeder=float8";
        String seriesOptions = " --series-columns feeder" + (first.equals("1.5") ? typeOption : "");
        assertThat(loadFiles(options + seriesOptions, template.formatted(first, 5, 6))
                        .checkSuccess())
                .contains("Deleted 2 rows", "Loaded 2 rows");
        assertThat(readValues(table)).containsExactly(3.0, 5.0, 4.0, 6.0);
        String[] bothSeries = {template.formatted(first, 1, 2), template.formatted(second, 7, 8)};
        assertRefusal(loadFiles(options, bothSeries), "--series-columns feeder");
        loadFiles(options + " --series-columns feeder" + (second.equals("2.5") ? typeOption : ""), bothSeries)
                .checkSuccess();
        assertThat(readValues(table)).containsExactly(1.0, 7.0, 2.0, 8.0);
        loadFiles(options + "-range" + seriesOptions, "ts,feeder,mw\n0,%1$s,0\n3,%1$s,9\n".formatted(first))
                .checkSuccess();
        assertThat(readValues(table)).containsExactly(0.0, 7.0, 8.0, 9.0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            simultaneous | 1,1.5,1;1,2.5,2;2,1.5,3;2,2.5,4 | 1,1.5,5;1,3.5,6
            consecutive  | 1,1.5,1;2,1.5,2;3,2.5,3;4,2.5,4 | 1,2.5,5;2,2.5,6
            alternating  | 1,1.5,1;2,2.5,2;3,1.5,3;4,2.5,4 | 2,1.5,5
            integers     | 1,7,1;2,7,2;3,8,3;4,8,4         | 2,8,5;3,7,6
            single       | 1,11,1;2,12,2;3,13,3;4,14,4     | 1,21,5;2,22,6
            equal        | 1,1.5,0;2,1.5,0;3,1.5,0;4,1.5,0 | 1,2.5,0
            missing      | 1,1.5,1;2,1.5,2;3,1.5,3;4,1.5,4 | 1,,5
            booleans     | 1,true,1;2,true,2;3,true,3;4,true,4 | 1,false,5
            dates        | 1,2024-01-30,1;2,2024-01-30,2;3,2024-01-30,3;4,2024-01-30,4 | 1,2024-01-31,5
            """)
    void replaceRefusesRowsWithAnotherIdentifier(String name, String storedRows, String fileRows) throws Exception {
        String table = "load_identifiers_" + name;
        String header = "ts,feeder,mw\n";
        loadFiles("--time-column ts --table " + table, header + storedRows.replace(';', '\n'))
                .checkSuccess();
        List<Double> expectedValues = readValues(table);
        assertRefusal(
                loadFiles("--replace --table " + table, header + fileRows.replace(';', '\n')),
                "--series-columns feeder");
        assertThat(readValues(table)).hasSize(4).isEqualTo(expectedValues);
    }

    @Test
    void replaceNeverGuessesWhichColumnsHoldReadings() throws Exception {
        String options = "--table load_readings --replace";
        String header = "ts,mw,temperature,limit\n";
        String content = header + "1,1,20.5,9.5\n2,2,,9.5\n3,3,21.5,9.5\n";
        loadFiles(options, content).checkSuccess();
        assertThat(loadFiles(options, content).checkSuccess()).contains("Deleted 3 rows");
        String correction = header + "2,20,22.5,9.5\n";
        assertRefusal(loadFiles(options, correction), "--replace-times");
        assertRefusal(loadFiles(options + " --series-columns limit", correction), "--column-type");
        loadFiles(options + " --series-columns limit --column-type limit=float8", correction)
                .checkSuccess();
        assertThat(readValues("load_readings")).containsExactly(1.0, 20.0, 3.0);

        String otherLimit = header + "3,30,21.5,8.5\n";
        assertRefusal(loadFiles(options, otherLimit), "--replace-times");
        loadFiles(options + "-times", otherLimit).checkSuccess();
        assertThat(readValues("load_readings")).containsExactly(1.0, 20.0, 30.0);
    }

    @Test
    void onlyReplaceTimesKeepsRowsBetweenCorrections() throws Exception {
        String options = "--table load_corrections --replace";
        loadFiles(options, "ts,mw\n1,1\n2,2\n3,3\n4,4\n5,5\n").checkSuccess();
        assertRefusal(loadFiles(options, "ts,mw\n1,10\n5,50\n"), "--replace-times");
        assertThat(loadFiles(options + "-times", "ts,mw\n1,10\n5,50\n").checkSuccess())
                .contains("Deleted 2 rows");
        assertThat(readValues("load_corrections")).containsExactly(10.0, 2.0, 3.0, 4.0, 50.0);

        String coarser = "ts,mw\n1,7\n3,8\n5,9\n";
        assertRefusal(loadFiles(options, coarser), "--replace-range");
        assertThat(loadFiles(options + "-times", coarser).checkSuccess()).contains("Deleted 3 rows");
        assertThat(readValues("load_corrections")).containsExactly(7.0, 2.0, 8.0, 4.0, 9.0);
    }

    @Test
    void replaceRefusesToDeleteValuesOfAbsentColumn() throws Exception {
        String options = "--table load_absent --replace";
        loadFiles(options, "ts,mw,temperature\n1,1,\n2,2,20.5\n").checkSuccess();
        assertThat(loadFiles(options, "ts,mw\n1,1\n").checkSuccess()).contains("Deleted 1 rows");
        assertRefusal(loadFiles(options, "ts,mw\n2,2\n"), "column \"temperature\" of the row of load_absent at 2");
        assertThat(readValues("load_absent")).containsExactly(1.0, 2.0);
    }

    @Test
    void upsertKeepsValuesOfAbsentColumn() throws Exception {
        String options = "--table load_absent_corrected --replace --series-columns feeder";
        loadFiles(options, "ts,feeder,mw,temperature\n1,a,1,\n2,a,2,20.5\n").checkSuccess();
        loadFiles(options, "ts,feeder,mw\n1,a,3\n").checkSuccess();
        assertRefusal(
                loadFiles(options, "ts,feeder,mw\n2,a,4\n", "ts,feeder,mw,temperature\n3,a,1,1\n"),
                "only some of the files");
        loadFiles(options, "ts,feeder,mw\n2,a,4\n").checkSuccess();

        assertThat(readValues("load_absent_corrected")).containsExactly(3.0, 4.0);
        try (Client client = new Client(cluster.connect())) {
            assertThat(client.executeQuery("SELECT temperature FROM load_absent_corrected WHERE ts = 2")
                            .getColumn("temperature", Double.class))
                    .containsExactly(20.5);
        }
    }

    /** Both cases have more runs than get a tombstone each. */
    @ParameterizedTest
    @CsvSource({"8000, 4", "25000, 3"})
    void replacesScatteredRunsInOneTransaction(int runCount, int runLength) throws Exception {
        String table = "load_runs_" + runCount;
        IntPredicate isCorrected = key -> key % (2 * runLength) < runLength;
        int rowCount = 2 * runCount * runLength;
        loadFiles("--table " + table, formatRows(IntStream.range(0, rowCount), 1))
                .checkSuccess();
        assertThat(loadFiles(
                                "--replace-times --table " + table,
                                formatRows(IntStream.range(0, rowCount).filter(isCorrected), 2))
                        .checkSuccess())
                .contains("Deleted " + rowCount / 2 + " rows");
        assertThat(readValues(table))
                .isEqualTo(IntStream.range(0, rowCount)
                        .mapToObj(key -> isCorrected.test(key) ? 2.0 : 1.0)
                        .toList());
    }

    @Test
    void replaceRefusesDetectedSecondsThatStoredTimesMayLack() throws Exception {
        try (Client client = new Client(cluster.connect())) {
            client.executeUpdate("CREATE TABLE load_seconds (ts timestamp PRIMARY KEY, mw float8)");
            client.executeUpdate("INSERT INTO load_seconds VALUES ('2024-01-01 00:05', 1)");
        }
        String header = "Year,Month,Day,Hour,Minute,Second,mw\n";
        String arguments = "--table load_seconds --replace";
        String option = "--date-columns Year,Month,Day,Hour,Minute";
        loadFiles(arguments, header + "2024,1,1,0,5,0,2\n").checkSuccess();

        assertRefusal(loadFiles(arguments, header + "2024,1,1,0,5,7,3\n"), "otherwise, pass " + option);
        loadFiles(arguments + " " + option, header + "2024,1,1,0,5,7,4\n").checkSuccess();
        assertThat(readValues("load_seconds")).containsExactly(4.0);
    }

    @Test
    void replaceKeepsAbsentNotNullColumn() throws Exception {
        try (Client client = new Client(cluster.connect())) {
            client.executeUpdate(
                    "CREATE TABLE load_not_null (ts bigint PRIMARY KEY, mw float8, quality text NOT NULL)");
            client.executeUpdate("INSERT INTO load_not_null VALUES (1, 1, 'actual')");
        }
        loadFiles("--table load_not_null --replace", "ts,mw\n1,5\n").checkSuccess();

        assertRefusal(loadFiles("--table load_not_null --replace", "ts,mw\n1,6\n2,7\n"), "not-null constraint");
        assertRefusal(loadFiles("--table load_not_null --replace", "ts,mw\n1,6\n1,7\n"), "this key twice");
        assertThat(readValues("load_not_null")).containsExactly(5.0);
    }

    @ParameterizedTest
    @CsvSource({"load_not_null_series, true", "load_not_null_lookup, false"})
    void replaceKeepsAbsentNotNullColumnOfEachSeries(String table, boolean hasTime) throws Exception {
        try (Client client = new Client(cluster.connect())) {
            client.executeUpdate("CREATE TABLE %s (meter text, %s mw float8, quality text NOT NULL, PRIMARY KEY (%s))"
                    .formatted(table, hasTime ? "ts bigint," : "", hasTime ? "meter, ts" : "meter"));
            String time = hasTime ? "1," : "";
            client.executeUpdate("INSERT INTO %s VALUES ('A', %2$s 1, 'a'), ('B', %2$s 2, 'b')".formatted(table, time));

            loadFiles("--table " + table + " --replace", (hasTime ? "ts," : "") + "meter,mw\n" + time + "B,5\n")
                    .checkSuccess();

            assertThat(client.executeQuery("SELECT quality || mw::text AS row FROM " + table + " ORDER BY meter")
                            .getColumn("row", String.class))
                    .containsExactly("a1", "b5");
        }
    }

    @Test
    void createsTableOfSeriesWithUnixMilliseconds() throws Exception {
        loadFiles(
                        "--table load_milliseconds --series-columns meter --time-column ts",
                        "meter,ts,mw\nA,1709251200000,1\nB,1709253000000,2\n")
                .checkSuccess();

        assertThat(readValues("load_milliseconds")).containsExactly(1.0, 2.0);
    }

    @Test
    void heapDoesNotGrowWithFileCount() throws Exception {
        String rows = formatRows(IntStream.range(0, 1000), 1);
        List<Path> files = new ArrayList<>();
        for (int index = 0; index < 1000; index++) {
            files.add(Files.writeString(directory.resolve(index + ".csv"), rows));
        }

        loadWithSmallHeap("--table load_many_files", files).checkSuccess();
    }

    @Test
    void heapDoesNotGrowWithRowsOfClockChange() throws Exception {
        List<String> lines = new ArrayList<>(List.of("meter,day,period,mw"));
        for (int index = 0; index < 500_000; index++) {
            lines.add("M" + index / 50 + ",2024-10-27," + (index % 50 + 1) + ",1");
        }

        loadWithSmallHeap(
                        "--table load_clock_change --series-columns meter --period-column period --period-minutes 30 --time-zone Europe/London",
                        List.of(Files.write(directory.resolve("day.csv"), lines)))
                .checkSuccess();
    }

    private Programs.Result loadWithSmallHeap(String options, List<Path> files) throws IOException {
        List<String> command = Arimadb.buildCommand("load " + options, files.toArray());
        command.add(command.indexOf("-cp"), "-Xmx128m");
        return Programs.run(cluster.getClientEnvironment(), command);
    }

    private static String formatRows(IntStream keys, int value) {
        return keys.mapToObj(key -> key + "," + value + "\n").collect(joining("", "ts,mw\n", ""));
    }

    private static void assertRefusal(Programs.Result result, String expectedText) {
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains(expectedText).doesNotContain("\tat ");
    }

    private List<Double> readValues(String table) throws SQLException {
        try (Client client = new Client(cluster.connect())) {
            return client.executeQuery("SELECT mw FROM " + quoteIdentifier(table) + " ORDER BY ts, mw")
                    .getColumn("mw", Double.class);
        }
    }

    private Programs.Result loadFiles(String options, String... contents) throws IOException {
        List<Path> files = new ArrayList<>();
        for (String content : contents) {
            files.add(Files.writeString(directory.resolve(files.size() + ".csv"), content));
        }
        return Arimadb.runCommand(cluster.getClientEnvironment(), "load " + options, files.toArray());
    }
}
