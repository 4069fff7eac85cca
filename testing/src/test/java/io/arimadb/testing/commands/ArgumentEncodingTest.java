package io.arimadb.testing.commands;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.testing.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Arguments that are not ASCII reach a command unchanged in any locale, or are refused. */
class ArgumentEncodingTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"LANG=C", "LANG=xx_XX.UTF-8", "LC_ALL=xx_XX.UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
    void decodesUtf8WithoutInstalledLocale(String localeVariables) throws IOException {
        assertThat(runLauncher(localeVariables, "--z\\303\\274rich").stderr()).contains("Unknown option: '--zürich'");
    }

    @Test
    void refusesArgumentThatLocaleCannotDecode() throws IOException {
        Programs.Result result = runLauncher("LANG=C.UTF-8", "--table=z\\374rich");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stderr()).contains("--table=z", "not valid UTF-8", "LC_ALL");
    }

    /** Runs a copy of {@code bin/arimadb} on this JVM's class path. {@code printf} expands the octal escapes of {@code argument}. */
    private Programs.Result runLauncher(String localeVariables, String argument) throws IOException {
        Path scriptDirectory = Files.createDirectory(directory.resolve("bin"));
        for (String name : List.of("arimadb", "find-jdk")) {
            Files.copy(Path.of("..", "bin", name), scriptDirectory.resolve(name), COPY_ATTRIBUTES);
        }
        Files.writeString(
                Files.createDirectory(directory.resolve("lib")).resolve("jvm.options"),
                "-Xmx256m -cp " + System.getProperty("java.class.path"));
        return Programs.run(
                Map.of("JAVA_HOME", System.getProperty("java.home")),
                List.of(
                        "bash",
                        "-c",
                        "unset ${!LC_@}; env " + localeVariables + " \"$0\" \"$(printf -- \"$1\")\"",
                        scriptDirectory.resolve("arimadb").toString(),
                        argument));
    }
}
