package io.arimadb.testing.commands;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the {@code sql} code blocks of each page in order, through psql, on a new cluster. */
@Tag("process")
class DocumentationTest {
    private static final Pattern SQL_BLOCK =
            Pattern.compile("^ *```sql\n(.*?)^ *```", Pattern.MULTILINE | Pattern.DOTALL);

    static List<Arguments> findExamples() throws IOException {
        List<Arguments> examples = new ArrayList<>();
        for (Path directory : List.of(Path.of(".."), Path.of("../docs"))) {
            try (DirectoryStream<Path> pages = Files.newDirectoryStream(directory, "*.md")) {
                for (Path page : pages) {
                    String script = SQL_BLOCK
                            .matcher(Files.readString(page))
                            .results()
                            .map(block -> block.group(1))
                            .collect(joining());
                    if (!script.isEmpty()) {
                        examples.add(Arguments.argumentSet(page.getFileName().toString(), page, script));
                    }
                }
            }
        }
        return examples;
    }

    @ParameterizedTest
    @MethodSource("findExamples")
    void examplesRunWithoutError(Path page, String script, @TempDir Path directory) throws IOException {
        assumeTrue(Programs.isInstalled("psql", "--version"), "psql is not installed");
        Path file = Files.writeString(directory.resolve("examples.sql"), script);
        try (ProcessCluster cluster = ProcessCluster.start(1, 3)) {
            Programs.Result result = Programs.run(
                    cluster.getClientEnvironment(),
                    List.of("psql", "--no-psqlrc", "--echo-errors", "--set=ON_ERROR_STOP=1", "--file=" + file));
            assertThat(result.exitCode()).as("%s: %s", page, result.stderr()).isZero();
        }
    }
}
