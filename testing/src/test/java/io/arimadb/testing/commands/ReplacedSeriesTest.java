package io.arimadb.testing.commands;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.client.Client;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replacing load merges no two series, and without a primary key it mixes no two intervals. */
@Tag("process")
class ReplacedSeriesTest {
    private final ProcessCluster cluster = ProcessCluster.getShared();

    @TempDir
    Path directory;

    @Test
    void replaceAppendsLaterTimesAndRefusesARepeatedKey() throws Exception {
        replaceRows("later", writeFile(formatRows("a", 0, 1, 10))).checkSuccess();

        assertThat(appendRows("later --replace", writeFile("20,a,1\n21,b,2\n20,a,3\n"))
                        .stderr())
                .contains("(feeder, ts)=(a, 20) is repeated");
        appendRows("later --replace", writeFile("20,a,1\n21,b,2\n")).checkSuccess();
        assertThat(countRows("later")).isEqualTo(12);
    }

    @Test
    void seriesColumnBecomesTheKeyThatReplaceUpdates() throws Exception {
        Path first = writeFile(formatRows("1.1", 0, 1, 10) + formatRows("1.10", 0, 1, 10));
        assertThat(replaceRows("keyed", first).checkSuccess())
                .contains("\"feeder\" text", "PRIMARY KEY (\"feeder\", \"ts\")");
        Path corrections = writeFile("2,1.10,7\n8,1.10,7\n10,1.10,7\n");

        assertThat(appendRows("keyed", corrections).stderr()).contains("(feeder, ts)=(1.10, 2)", "--replace");
        appendRows("keyed --replace", corrections).checkSuccess();
        assertThat(countRows("keyed")).isEqualTo(21);
        assertThat(countRows("keyed WHERE mw = 7 AND feeder = '1.10'")).isEqualTo(3);

        assertThat(appendRows("keyed --replace-range", corrections).checkSuccess())
                .contains("Deleted 9 rows");
        assertThat(countRows("keyed WHERE feeder = '1.1'")).isEqualTo(10);
        assertThat(appendRows("keyed --series-columns mw", corrections).stderr())
                .contains("primary key");
    }

    @Test
    void refusesFinalZeroInFloatingPointSeriesColumn() throws Exception {
        appendRows("dotted_float", writeFile(formatRows("1.1", 0, 1, 10))).checkSuccess();

        assertThat(replaceRows("dotted_float", writeFile(formatRows("1.10", 0, 1, 10)))
                        .stderr())
                .contains("identifiers could become equal");
        replaceRows("dotted_float", writeFile(formatRows("2.0", 0, 1, 10))).checkSuccess();
        assertThat(countRows("dotted_float")).isEqualTo(20);
    }

    @Test
    void refusesToReplaceEqualRowsOfSeriesThatMayHaveLostItsFinalZero() throws Exception {
        Path file = writeFile(formatRows("1.10", 0, 1, 3));
        Arimadb.runCommand(cluster.getClientEnvironment(), "load --table dotted_append", file)
                .checkSuccess();
        Path other = writeFile(formatRows("1.1", 0, 1, 3));

        assertThat(replaceRows("dotted_append", other).stderr()).contains("--column-type 'feeder=double precision'");
        assertThat(replaceRows("dotted_append --column-type feeder=float8", other)
                        .checkSuccess())
                .contains("Deleted 3 rows");
    }

    @ParameterizedTest
    @CsvSource({"dotted_rows, ''", "dotted_times, ' --replace-times'", "dotted_range, ' --replace-range'"})
    void refusesToDeleteReadingsByFractionThatMayHaveLostItsFinalZero(String table, String option) throws Exception {
        Path stored = writeFile(formatRows("1.10", 0, 1, 10));
        Arimadb.runCommand(cluster.getClientEnvironment(), "load --column-type feeder=float8 --table " + table, stored)
                .checkSuccess();
        Path other = writeFile(formatRows("1.1", 0, 1, 10).replace("0.5", "7.5"));
        assertThat(replaceRows(table + option, other).stderr()).contains("--column-type 'feeder=double precision'");
        assertThat(countRows(table + " WHERE mw = 0.5")).isEqualTo(10);

        replaceRows(table + option + " --column-type feeder=float8", other).checkSuccess();
        assertThat(countRows(table + " WHERE mw = 7.5")).isEqualTo(10);
    }

    @Test
    void scatteredCorrectionsNeedReplaceTimes() throws Exception {
        appendRows("scattered", writeFile(formatRows("a", 0, 1, 500) + formatRows("b", 0, 1, 500)))
                .checkSuccess();
        Path corrections = writeFile("10,a,7\n110,a,7\n215,a,7\n480,a,7\n");
        assertThat(replaceRows("scattered", corrections).stderr()).contains("--replace-times");
        assertThat(replaceRows("scattered --replace-times", corrections, writeFile(formatRows("a", 500, 1, 100)))
                        .checkSuccess())
                .contains("Deleted 4 rows");
        assertThat(countRows("scattered")).isEqualTo(1100);
    }

    @Test
    void refusesFewHourlyRowsInsideQuarterHourlyFile() throws Exception {
        appendRows("mixed_inside", writeFile(formatRows("a", 0, 15, 96))).checkSuccess();
        Path file = writeFile(formatRows("a", 0, 15, 40) + formatRows("a", 600, 60, 4) + formatRows("a", 840, 15, 40));
        assertThat(replaceRows("mixed_inside", file).stderr()).contains("at 615", "--replace-range");
        assertThat(countRows("mixed_inside")).isEqualTo(96);

        replaceRows("mixed_inside --replace-range", file).checkSuccess();
        assertThat(countRows("mixed_inside")).isEqualTo(84);
    }

    @Test
    void seriesColumnsResolveRepeatedHourWithoutReplacing() throws Exception {
        Path file = writeFile(Stream.of("01", "02", "02", "03")
                .map(hour -> "2024-10-27 %1$s:00,a,1\n2024-10-27 %1$s:00,b,2\n".formatted(hour))
                .collect(joining()));
        String command = "load --table repeated_hour --time-zone Europe/Berlin";
        assertThat(Arimadb.runCommand(cluster.getClientEnvironment(), command, file)
                        .stderr())
                .contains("--series-columns");

        Arimadb.runCommand(cluster.getClientEnvironment(), command + " --series-columns feeder", file)
                .checkSuccess();
        assertThat(countRows("repeated_hour WHERE ts = '2024-10-27 00:00+00'")).isEqualTo(2);
        assertThat(countRows("repeated_hour WHERE ts = '2024-10-27 01:00+00'")).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "mixed_short_series, b, 4, false",
        "mixed_files, a, 4, true",
        "mixed_times, a, 12, false",
        "mixed_series, b, 12, false"
    })
    void refusesLongerIntervalBesideMoreRowsOfShorterOne(
            String table, String otherFeeder, int coarseCount, boolean hasTwoFiles) throws Exception {
        appendRows(table, writeFile(formatRows("a", 0, 15, 48))).checkSuccess();
        String coarseRows = formatRows("a", 0, 60, coarseCount);
        String fineRows = formatRows(otherFeeder, otherFeeder.equals("a") ? 9000 : 0, 15, 100);
        Path[] files = hasTwoFiles
                ? new Path[] {writeFile(coarseRows), writeFile(fineRows)}
                : new Path[] {writeFile(coarseRows + fineRows)};
        assertThat(replaceRows(table, files).stderr()).contains("could mix two intervals");
        assertThat(countRows(table)).isEqualTo(48);

        replaceRows(table + " --replace-range", files).checkSuccess();
        long expectedCount = countRows(table);
        assertThat(replaceRows(table, files).checkSuccess()).contains("Deleted " + (coarseCount + 100) + " rows");
        assertThat(countRows(table)).isEqualTo(expectedCount);
    }

    private static String formatRows(String feeder, int firstKey, int step, int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(index -> (firstKey + index * step) + "," + feeder + ",0.5\n")
                .collect(joining());
    }

    private Path writeFile(String rows) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "rows", ".csv"), "ts,feeder,mw\n" + rows);
    }

    private Programs.Result replaceRows(String tableAndOptions, Path... files) throws IOException {
        return Arimadb.runCommand(
                cluster.getClientEnvironment(),
                "load --replace --series-columns feeder --table " + tableAndOptions,
                (Object[]) files);
    }

    private Programs.Result appendRows(String tableAndOptions, Path file) throws IOException {
        return Arimadb.runCommand(cluster.getClientEnvironment(), "load --table " + tableAndOptions, file);
    }

    private long countRows(String table) throws SQLException {
        try (Client client = new Client(cluster.connect())) {
            return client.executeQuery("SELECT count(*) AS row_count FROM " + table)
                    .getColumn("row_count", Long.class)
                    .getFirst();
        }
    }
}
