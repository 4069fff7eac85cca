package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadWithAdvice;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(value = "journal/bug-null-marker-stored.md", withExceptions = AssertionError.class)
    void matchesMarkerOfThreeDecimalsInOtherConvention() throws Exception {
        assertThat(loadIntoNewTable(writeFile("ts;mw\n1;20,25\n2;-99,999"), "--null=-99.999")
                        .rows())
                .containsExactly("1|20.25", "2|NULL");
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), content);
    }
}
