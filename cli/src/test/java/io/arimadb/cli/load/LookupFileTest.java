package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadIntoTable;
import static io.arimadb.cli.load.LoadedFile.loadWithSeriesColumns;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LookupFileTest {
    @TempDir
    Path directory;

    @Test
    void keepsRowThatEqualsTheHeader() throws Exception {
        Path file = Files.writeString(directory.resolve("labels.csv"), "key,label\nkey,label\nkw,power\n");

        assertThat(LoadedFile.loadIntoNewTable(file, "--lookup").rows()).containsExactly("key|label", "kw|power");
    }

    @Test
    void rowsWithoutValuesAreNeitherHeadersNorFooters() throws Exception {
        Path file = writeFile("meter,feeder\nM-1,north\nM-2,\nTotal,south\n");
        LoadedFile loaded = loadWithSeriesColumns(null, List.of(0), file, "--lookup");
        assertThat(loaded.schema().hasTimeColumn()).isFalse();
        assertThat(loaded.schema().listPrimaryKeyNames()).containsExactly("meter");
        assertThat(loaded.rows()).containsExactly("M-1|north", "M-2|NULL", "Total|south");
        assertThat(loaded.notices()).isEmpty();
    }

    @Test
    void datesAndNumbersAreOrdinaryColumns() throws Exception {
        Path file = writeFile("installed;year;month;kw;code\n31.01.2024;2024;1;1,5;7\n31.01.2024;2024;1;2;007\n");
        LoadedFile loaded = loadIntoNewTable(file, "--lookup");
        assertThat(loaded.rows()).containsExactly("2024-01-31|2024|1|1.5|7", "2024-01-31|2024|1|2|007");
    }

    @Test
    void existingTableNeedsNoOption() throws Exception {
        TableSchema schema =
                loadIntoNewTable(writeFile("meter,kw\na,1\n"), "--lookup").schema();
        assertThat(loadIntoTable(schema, writeFile("kw,meter\n2,b\n")).rows()).containsExactly("b|2");
        assertThat(loadIntoTable(schema, writeFile("c,3\n"), "--header-line=0").rows())
                .containsExactly("c|3");
        assertThatThrownBy(() -> loadIntoTable(schema, writeFile("meter,kw\nb,2\nTotal,none\n")))
                .hasMessageContaining("line 3, column \"kw\"");
        assertThatThrownBy(() -> loadIntoTable(schema, writeFile("meter,kw\nb,2\n"), "--time-column=kw"))
                .hasMessageContaining("a lookup table has no time column");
    }

    @Test
    void tableWithTimeColumnRefusesOption() throws Exception {
        Path file = writeFile("ts,kw\n1,1\n");
        TableSchema schema = loadIntoNewTable(file).schema();
        assertThatThrownBy(() -> loadIntoTable(schema, file, "--lookup")).hasMessageContaining("time column \"ts\"");
    }

    @Test
    void errorForMissingTimeNamesOption() throws Exception {
        Path file = writeFile("meter,kw\na,1.5\nb,0.5\n");
        assertThatThrownBy(() -> loadIntoNewTable(file)).hasMessageContaining("pass --lookup");
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("meters.csv"), content);
    }
}
