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
        List<String> command =
                new ArrayList<>(Resources.readLines(Resources.getResource(JavaCommand.class, "jvm.options"), UTF_8));
        command.removeIf(line -> !line.startsWith("-"));
        command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        return command;
    }
}
