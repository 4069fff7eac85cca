package io.arimadb.testing.commands;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.client.Client;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    void replaceOverwritesOnlyEachFilesTimeRange() throws Exception {
        String header = "Start's Time;\"Load \"\"MW\"\"\"\n";
        loadFiles(
                        "--table load_replace",
                        header + "2024-01-13 00:00+01;1\n2024-01-14 00:00+01;2\n2024-01-15 00:00+01;3\n",
                        header + "2024-01-16 00:00+01;4\n2024-01-17 00:00+01;5\n")
                .checkSuccess();
        String output = loadFiles(
                        "--table load_replace --replace --time-zone Europe/Berlin",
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

    private Programs.Result loadFiles(String options, String... contents) throws IOException {
        List<Path> files = new ArrayList<>();
        for (String content : contents) {
            files.add(Files.writeString(directory.resolve(files.size() + ".csv"), content));
        }
        return Arimadb.runCommand(cluster.getClientEnvironment(), "load " + options, files.toArray());
    }
}
