package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FinalZeroCheckTest {
    @Test
    void acceptsPriceBesideTwoLabels(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(
                directory.resolve("data.csv"),
                "ts,zone,tariff,price,mw\n1,N,a,0.30,1\n1,N,b,0.25,2\n1,S,a,0.32,3\n2,N,a,0.30,4\n2,N,b,0.25,5\n2,S,a,0.32,6");
        assertThat(loadIntoNewTable(file).rows()).hasSize(6).contains("1|N|a|0.3|1");
    }
}
