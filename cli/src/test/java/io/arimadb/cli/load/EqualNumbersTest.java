package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadWithAdvice;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

/** Texts that differ, but have the same numeric value. */
class EqualNumbersTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "-99 | -99.000 | 20.25 | NULL",
                "-999 | -9.990000000000000000e+02 | 20.25 | NULL",
                "-99.9 | -99.90000000000001 | 20.25 | NULL",
                "-999.0 | -999 | 20.25 | NULL",
                "-99,9 | -99,900 | 20,25 | NULL",
                "-999.999 | -999,999 | 20,25 | NULL",
                "-9999 | -9.999 | 20,25 | NULL",
                "-99 | -99.000 | 20,25 | -99000",
                "-99.9 | -99.901 | 20.25 | -99.901"
            })
    void comparesNullMarkerAsNumber(String marker, String cell, String otherCell, String expected) throws Exception {
        Path file = writeFile("ts;mw\n1;" + otherCell + "\n2;" + cell);
        String separator = "--decimal-separator=" + (otherCell.contains(",") ? "comma" : "point");
        assertThat(loadIntoNewTable(file, "--null=" + marker, separator).rows())
                .containsExactly("1|20.25", "2|" + expected);
    }

    @Test
    void refusesSeriesWhoseIdentifiersAreEqualNumbers() throws Exception {
        Path file = writeFile("ts,feeder,mw\n1,1.1,5\n1,1.10,6\n2,1.1,7\n2,1.10,9");
        assertThat(loadWithAdvice(file).rows()).containsExactly("1|1.1|5", "1|1.10|6", "2|1.1|7", "2|1.10|9");
    }

    @Test
    void acceptsReadingsWithDifferentPrecision() throws Exception {
        assertThat(loadIntoNewTable(writeFile("ts,mw,price\n1,1.1,5\n2,1.10,6")).rows())
                .containsExactly("1|1.1|5", "2|1.1|6");
    }

    @ParameterizedTest
    @CsvSource({"N, 0, S, 0.0", "N, 0.5, S, 0.50", "1, 0, 2, 0.0"})
    void acceptsEqualReadingsOfTwoSeries(String zone, String reading, String otherZone, String otherReading)
            throws Exception {
        Path file = writeFile("ts,zone,mw\n1,%s,%s\n1,%s,%s".formatted(zone, reading, otherZone, otherReading));
        assertThat(loadIntoNewTable(file, "--time-column=ts", "--last-row=reading")
                        .rows())
                .hasSize(2);
    }

    @Test
    void keepsIntegerThatRoundsToNullMarker() throws Exception {
        Path file = writeFile("ts,v\n1,9223372036854775807\n2,9223372036854775806");
        assertThat(loadIntoNewTable(file, "--column-type=v=bigint", "--null=9223372036854775807")
                        .rows())
                .containsExactly("1|NULL", "2|9223372036854775806");
    }

    @Test
    void refusesCellThatEqualsMarkerInOtherConvention() throws Exception {
        Path file = writeFile("ts;mw\n1;20,25\n2;-99,999\n3;-99.999");
        assertThatThrownBy(() -> loadIntoNewTable(file, "--null=-99.999"))
                .hasMessageContainingAll("line 3", "as -99999");
        assertThat(loadWithAdvice(file, "--null=-99.999").rows()).containsExactly("1|20.25", "2|NULL", "3|NULL");
        assertThat(loadIntoNewTable(file, "--null=-99999").rows()).containsExactly("1|20.25", "2|-99.999", "3|NULL");
    }

    @Test
    void keepsReadingThatEqualsMarkerWithoutItsDecimalPoint() throws Exception {
        assertThat(loadIntoNewTable(writeFile("ts,mw\n1,9999\n2,9.999"), "--null=9.999")
                        .rows())
                .containsExactly("1|9999", "2|NULL");
    }

    @Test
    void doesNotTakeThousandsForDecimalsOfMarker() throws Exception {
        Path file = writeFile("ts\tmw\n1\t20\n2\t999,000");
        assertThatThrownBy(() -> loadIntoNewTable(file, "--null=999")).hasMessageContaining("line 3");
        assertThatThrownBy(() -> loadIntoNewTable(file, "--null=999", "--decimal-separator=point"))
                .hasMessageContainingAll("line 3", "as 999e0");
        assertThat(loadWithAdvice(file, "--null=999").rows()).containsExactly("1|20", "2|NULL");
        assertThat(loadIntoNewTable(file, "--null=999e0", "--decimal-separator=point")
                        .rows())
                .containsExactly("1|20", "2|999000");
        assertThat(loadIntoNewTable(file, "--null=999", "--decimal-separator=comma")
                        .rows())
                .containsExactly("1|20", "2|NULL");
    }

    @ParameterizedTest
    @CsvSource({"1.1, 1.10, 3000", "1.1, 1.10, 1", "1.10, 1.1, 1", "'\"1,1\"', '\"1,10\"', 3000"})
    void refusesEqualIdentifiersInFileSortedBySeries(String feeder, String otherFeeder, int otherRowCount)
            throws Exception {
        Path file = writeFile(
                "ts,feeder,mw\n" + formatRows(feeder, "%d", 3000) + formatRows(otherFeeder, "%d", otherRowCount));
        assertThatThrownBy(() -> loadIntoNewTable(file, "--time-column=ts"))
                .hasMessageContainingAll(feeder.endsWith("0") ? "line 2," : "line 3002,", "--column-type feeder=text");
        assertThat(loadWithAdvice(file, "--time-column=ts").rows()).hasSize(3000 + otherRowCount);
    }

    @Test
    void acceptsEqualReadingsOfNumberedSeries() throws Exception {
        Path file = writeFile("ts,feeder,mw\n" + formatRows("1.5", "%d.5", 3000) + formatRows("2.5", "%d.50", 3000));
        assertThat(loadIntoNewTable(file).rows()).hasSize(6000);
        assertThat(LoadedFile.loadWithSeriesColumns(null, List.of(1), file).rows())
                .hasSize(6000);
    }

    @Test
    void acceptsReadingsWhosePrecisionChangesOverTime() throws Exception {
        Path file = writeFile("ts,meter,kwh\n1,7,0.1\n1,8,0.1\n2,7,0.10\n2,8,0.10\n");
        assertThat(loadIntoNewTable(file, "--time-column=ts").rows()).hasSize(4);
    }

    @Test
    void refusesEqualIdentifiersBesideAnotherSeriesColumn() throws Exception {
        Path file = writeFile("ts,site,feeder,mw\n1,N,1.1,5\n1,N,1.10,6\n2,N,1.1,7\n2,N,1.10,9");
        assertThatThrownBy(() -> LoadedFile.loadWithSeriesColumns(null, List.of(1), file))
                .hasMessageContaining("identifiers could become equal");
    }

    @Test
    void refusesEqualIdentifiersAmongManyShortSeries() throws Exception {
        Path file = writeFile(IntStream.range(0, 40)
                .mapToObj(index -> index + "," + index + ".5,1\n")
                .collect(joining("", "ts,feeder,mw\n", "50,1.1,1\n50,1.10,1")));
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("identifiers could become equal");
    }

    @Test
    void refusesEqualIdentifiersBesideTextThatDiffersInEachRow() throws Exception {
        Path file = writeFile("ts,record,feeder,mw\n1,r1,1.1,5\n1,r2,1.10,6\n2,r3,1.1,7\n2,r4,1.10,9");
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("identifiers could become equal");
    }

    @Test
    void refusesEqualIdentifiersOfShortSeriesBesideTextThatDiffersInEachRow() throws Exception {
        Path file =
                writeFile("ts,feeder,record,mw\n" + formatRows("1.1", "a%d,5", 3000) + formatRows("1.10", "b%d,6", 1));
        assertThat(loadWithAdvice(file).rows()).hasSize(3001).contains("0|1.1|a0|5", "0|1.10|b0|6");
    }

    @Test
    void refusesIdentifierWithFinalZeroWithoutItsEqualNumber() throws Exception {
        Path file = writeFile("ts,feeder,mw\n" + formatRows("1.10", "%d", 100) + formatRows("1.11", "%d", 100));
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("line 2,");
        assertThat(loadWithAdvice(file).rows()).hasSize(200).contains("0|1.10|0");
        assertThat(loadIntoNewTable(file, "--column-type=feeder=double precision")
                        .rows())
                .contains("0|1.1|0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ts,zone,mw\n1,N,0.10\n2,N,0.10\n3,N,0.10\n4,N,0.10",
                "ts,price,mw\n1,0.10,5\n2,0.10,6\n3,0.10,7\n4,0.10,8",
                "ts,price,mw\n1,0.10,5\n2,0.10,6\n3,0.10,7\n4,0.10,8\n5,1.00,9",
                "ts,zone,latitude,mw\n1,N,53.40,5\n1,S,51.50,6\n2,N,53.40,7\n2,S,51.50,9",
                "ts,zone,price,mw\n1,N,0.10,5\n1,S,0.10,6\n2,N,0.10,7\n2,S,0.10,9"
            })
    void acceptsFinalZeroThatIdentifiesNoSeries(String content) throws Exception {
        assertThat(loadIntoNewTable(writeFile(content)).rows())
                .hasSize((int) content.lines().count() - 1);
    }

    @Test
    void acceptsSparseMetersWithDifferentPrecision() throws Exception {
        Path file = writeFile(IntStream.range(0, 400)
                .mapToObj(index -> "%d,M%d,%d.5%s\n".formatted(index / 2, index % 50, index / 2, "0".repeat(index % 2)))
                .collect(joining("", "ts,meter,kwh\n", "")));
        assertThat(loadIntoNewTable(file).rows()).hasSize(400);
    }

    @Test
    void refusesIntegerIdentifiersInTwoForms() throws Exception {
        Path file = writeFile("ts,feeder,mw\n" + formatRows("1", "%d", 100) + formatRows("1.0", "%d", 100));
        assertThatThrownBy(() -> LoadedFile.loadWithSeriesColumns(null, List.of(1), file))
                .hasMessageContaining("identifiers could become equal");
        assertThat(loadWithAdvice(file).rows()).hasSize(200).contains("0|1|0", "0|1.0|0");
    }

    private static String formatRows(String feeder, String readingFormat, int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(index -> index + "," + feeder + "," + readingFormat.formatted(index) + "\n")
                .collect(joining());
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), content);
    }
}
