package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadWithAdvice;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void seriesColumnKeepsEqualNumbersApart() throws Exception {
        Path file = writeFile("ts,feeder,mw\n1,1.1,5\n1,1.10,6\n2,1,7\n2,1.0,9");

        LoadedFile loaded = LoadedFile.loadWithSeriesColumns(null, List.of(1), file);

        assertThat(loaded.rows()).containsExactly("1|1.1|5", "1|1.10|6", "2|1|7", "2|1.0|9");
        assertThat(loaded.schema().listPrimaryKeyNames()).containsExactly("feeder", "ts");
        assertThat(loaded.notices()).isEmpty();
    }

    @Test
    void acceptsReadingsWithDifferentPrecision() throws Exception {
        assertThat(loadIntoNewTable(writeFile("ts,mw,price\n1,1.1,5\n2,1.10,6")).rows())
                .containsExactly("1|1.1|5", "2|1.1|6");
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

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("data.csv"), content);
    }
}
