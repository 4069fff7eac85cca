package io.arimadb.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts the command line of a child JVM. */
public final class JavaCommand {
    private JavaCommand() {}

    /** Returns a mutable list of this JVM's executable and the options in {@code jvm.options}. */
    public static List<String> create() throws IOException {
        List<String> command = readOptions("jvm.options");
        command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        return command;
    }

    /** Returns a mutable list of the options in the resource {@code fileName}, without its comments. */
    static List<String> readOptions(String fileName) throws IOException {
        List<String> lines =
                new ArrayList<>(Resources.readLines(Resources.getResource(JavaCommand.class, fileName), UTF_8));
        lines.removeIf(line -> !line.startsWith("-"));
        return lines;
    }
}
