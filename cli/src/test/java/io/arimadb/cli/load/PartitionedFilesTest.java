package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadedFile.loadIntoNewTable;
import static io.arimadb.cli.load.LoadedFile.loadIntoTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionedFilesTest {
    private static final String CONTENT = "ts,v\n1,2.5\n";
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(
                    new Column("ts", ColumnType.BIGINT),
                    new Column("v", ColumnType.DOUBLE_PRECISION),
                    new Column("meter", ColumnType.INTEGER)),
            0);

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(textBlock = """
            meter=1.10,                       1|2.5|1.10
            meter=S%C3%BCd%2F1+2 5%,          1|2.5|Süd/1+2 5%
            meter=__HIVE_DEFAULT_PARTITION__, 1|2.5|NULL
            date=2024-01-31/meter=7,          1|2.5|2024-01-31|7
            job=3/readings/meter=7,           1|2.5|7
            v=9,                              1|2.5
            """)
    void appendsTheDirectoriesBelowTheRootAsText(String directories, String expectedRow) throws Exception {
        assertThat(loadIntoNewTable(writeFile(directories, CONTENT)).rows()).containsExactly(expectedRow);
    }

    @Test
    void partitionCanBeTheTime() throws Exception {
        LoadedFile file = loadIntoNewTable(writeFile("dt=2024-01-31", "meter,v\nA,2.5\n"));

        assertThat(file.schema().getTimeColumn()).isEqualTo(new Column("dt", ColumnType.DATE));
        assertThat(loadIntoNewTable(writeFile("year=2024/month=2", "day,v\n3,2.5\n"), "--date-columns=year,month,day")
                        .rows())
                .containsExactly("2024-02-03|2.5");
    }

    @Test
    void refusesIncreasingIntegersBesideTheDateOfAPartition() throws Exception {
        Path file = writeFile("date=2024-01-31", "epoch,v\n1706659200,2.5\n1706661000,2.5\n");

        assertThatThrownBy(() -> loadIntoNewTable(file))
                .hasMessageContaining("--time-column epoch or --time-column date");
    }

    @Test
    void filtersAndRenamesPartitionColumn() throws Exception {
        List<Path> files = List.of(writeFile("id=7", CONTENT), writeFile("id=8", CONTENT));

        assertThat(LoadedFile.loadFiles(
                                SCHEMA, List.of(), List.of(), List.of("ts", "v", "meter"), files, "--where=meter=8")
                        .rows())
                .containsExactly("1|2.5|8");
    }

    @Test
    void existingTableNeedNotHaveThePartitionColumn() throws Exception {
        assertThat(loadIntoTable(SCHEMA, writeFile("batch=3", CONTENT)).rows()).containsExactly("1|2.5|NULL");
        assertThat(loadIntoTable(SCHEMA, writeFile("meter=7", "1,2.5\n")).rows())
                .containsExactly("1|2.5|7");
    }

    @Test
    void namesTheFilesOfADirectory() {
        assertThatThrownBy(() -> loadIntoNewTable(directory)).hasMessageContaining("/*/*.parquet for a partitioned");
    }

    private Path writeFile(String directories, String content) throws IOException {
        return Files.writeString(
                Files.createDirectories(directory.resolve(directories)).resolve("part-0.csv"), content);
    }
}
