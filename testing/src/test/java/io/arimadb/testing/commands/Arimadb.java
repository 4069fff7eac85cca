package io.arimadb.testing.commands;

import com.google.common.base.Splitter;
import com.google.gson.Gson;
import com.google.gson.JsonObject;
import io.arimadb.cli.Main;
import io.arimadb.cli.cluster.JavaCommand;
import io.arimadb.testing.Programs;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Runs the command line in a new process on this JVM's class path. */
public final class Arimadb {
    private Arimadb() {}

    /** Splits {@code command} at spaces, and appends each further argument whole. */
    public static Programs.Result runCommand(Map<String, String> environment, String command, Object... arguments)
            throws IOException {
        return Programs.run(environment, buildCommand(command, arguments));
    }

    static List<String> buildCommand(String command, Object... arguments) throws IOException {
        List<String> words = buildLauncher();
        words.addAll(Splitter.on(' ').splitToList(command));
        Arrays.stream(arguments).map(Object::toString).forEach(words::add);
        return words;
    }

    /** Returns the words that precede the subcommand. */
    static List<String> buildLauncher() throws IOException {
        List<String> words = JavaCommand.create();
        words.addAll(List.of(
                "-Xmx1g",
                "-XX:ActiveProcessorCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        return words;
    }

    static List<JsonObject> parseRows(Programs.Result result) {
        return List.of(new Gson().fromJson(result.checkSuccess(), JsonObject[].class));
    }
}
