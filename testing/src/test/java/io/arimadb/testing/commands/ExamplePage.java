package io.arimadb.testing.commands;

import static java.util.stream.Collectors.joining;

import io.arimadb.testing.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A Markdown page whose code blocks can be executed. The text after a block's opening fence selects its role:
 *
 * <ul>
 *   <li>{@code sql}: runs in the page's psql session.
 *   <li>{@code sh run}: runs in bash, with {@code arimadb} on the path.
 *   <li>{@code python run}: runs after the page's {@code python setup} block.
 *   <li>{@code text output}: shows the standard output of the last block that ran.
 * </ul>
 */
record ExamplePage(Path file, String text) {
    static final String PYTHON = "/usr/bin/python3";

    private static final Pattern BLOCK = Pattern.compile(
            "^ *```(sql|sh run|python setup|python run|text output)\n(.*?)^ *```", Pattern.MULTILINE | Pattern.DOTALL);

    static ExamplePage read(Path file) throws IOException {
        return new ExamplePage(file, Files.readString(file));
    }

    boolean hasExamples() {
        return BLOCK.matcher(text).find();
    }

    boolean usesPython() {
        return text.contains("```python run");
    }

    /** Runs the blocks in the new {@code directory}, and returns the page's text with their outputs. Throws if one fails. */
    String runExamples(Map<String, String> clientEnvironment, Path directory) throws IOException {
        Path scripts = Files.createDirectories(directory.resolve("scripts")).toAbsolutePath();
        List<MatchResult> blocks = BLOCK.matcher(text).results().toList();
        Map<String, String> environment = new HashMap<>(clientEnvironment);
        environment.put("PATH", writeLauncher(scripts).getParent() + ":" + System.getenv("PATH"));
        environment.put("PGTZ", "Europe/Berlin");
        environment.put("MPLBACKEND", "agg");
        environment.put("MPLCONFIGDIR", scripts.toString());
        Path session = Files.writeString(scripts.resolve("session.sql"), writeScripts(blocks, scripts));
        Programs.Result result = Programs.run(
                environment,
                List.of("psql", "--no-psqlrc", "--quiet", "--echo-errors", "--pset=footer=off", "--file=" + session));
        if (result.exitCode() != 0) {
            throw new AssertionError(file + ": " + result.stderr());
        }

        StringBuilder page = new StringBuilder();
        int copiedLength = 0;
        for (int index = 0; index < blocks.size(); index++) {
            MatchResult block = blocks.get(index);
            if (block.group(1).equals("text output")) {
                String output = Files.readString(scripts.resolve(index - 1 + ".out"));
                page.append(text, copiedLength, block.start(2))
                        .append(output.replaceAll("(?m) +$", "").stripTrailing())
                        .append('\n');
                copiedLength = block.end(2);
            }
        }
        return page + text.substring(copiedLength);
    }

    /** Writes a file for each shell and Python block, and returns the psql script that runs all blocks. */
    private static String writeScripts(List<MatchResult> blocks, Path scripts) throws IOException {
        StringBuilder session = new StringBuilder("\\set ON_ERROR_STOP 1\n\\cd '" + scripts.getParent() + "'\n");
        String pythonSetup = "";
        for (int index = 0; index < blocks.size(); index++) {
            String code = blocks.get(index).group(2);
            String name = "scripts/" + index;
            switch (blocks.get(index).group(1)) {
                case "sql" -> session.append("\\o " + name + ".out\n" + code);
                case "sh run" -> {
                    Files.writeString(scripts.resolve(index + ".sh"), code);
                    session.append(formatShellCall("bash -e " + name + ".sh", name));
                }
                case "python setup" -> pythonSetup = code;
                case "python run" -> {
                    Files.writeString(scripts.resolve(index + ".py"), pythonSetup + code);
                    session.append(formatShellCall(PYTHON + " " + name + ".py", name));
                }
                default -> {}
            }
        }
        return session.toString();
    }

    /** psql ignores a command's exit status, so it then includes a file that only a successful command creates. */
    private static String formatShellCall(String command, String name) {
        return "\\! %1$s >%2$s.out && touch %2$s.succeeded\n\\include %2$s.succeeded\n".formatted(command, name);
    }

    private static Path writeLauncher(Path directory) throws IOException {
        String command = Arimadb.buildLauncher().stream()
                .map(word -> "'" + word.replace("'", "'\\''") + "'")
                .collect(joining(" "));
        Path launcher = Files.writeString(directory.resolve("arimadb"), "#!/bin/sh\nexec " + command + " \"$@\"\n");
        return Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    }

    @Override
    public String toString() {
        return file.getFileName().toString();
    }
}
