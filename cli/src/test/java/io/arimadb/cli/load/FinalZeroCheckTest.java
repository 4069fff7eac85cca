package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.cli.client.InvalidInputException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class FinalZeroCheckTest {
    @Test
    void acceptsPriceBesideTwoLabels(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(
                directory.resolve("data.csv"),
                "ts,zone,tariff,price,mw\n1,N,a,0.30,1\n1,N,b,0.25,2\n1,S,a,0.32,3\n2,N,a,0.30,4\n2,N,b,0.25,5\n2,S,a,0.32,6");
        assertThat(loadIntoNewTable(file).rows()).hasSize(6).contains("1|N|a|0.3|1");
    }

    @Test
    @ExpectedToFail(value = "journal/bug-dotted-identifiers.md", withExceptions = InvalidInputException.class)
    void acceptsLatitudeThatAloneSeparatesSeries(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(
                directory.resolve("data.csv"),
                "ts,lat,lon,temp\n1,52.50,13.25,1\n1,52.75,13.25,2\n2,52.50,13.25,4\n2,52.75,13.25,5");
        assertThat(loadIntoNewTable(file).rows()).hasSize(4);
    }

    @Test
    @ExpectedToFail(value = "journal/bug-dotted-identifiers.md", withExceptions = AssertionError.class)
    void refusesEqualIdentifiersAmongChangingFeedersBesideRecordNames(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(
                directory.resolve("data.csv"), "ts,record,feeder,mw\n1,r1,1.1,5\n1,r2,1.10,6\n2,r3,1.2,7\n2,r4,1.3,9");
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("identifiers could become equal");
    }
}
