package io.arimadb.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Verify;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Runs client programs, such as psql. */
public final class Programs {
    private static final Duration TIMEOUT = Duration.ofMinutes(12);
    private static final String REQUIRE_PROGRAMS = "ARIMADB_REQUIRE_PROGRAMS";

    /** The outcome of a program. */
    public record Result(int exitCode, String stdout, String stderr) {
        /** Returns the standard output, or throws with all output if the program failed. */
        public String checkSuccess() {
            Verify.verify(exitCode == 0, "exit code %s\n%s\n%s", exitCode, stdout, stderr);
            return stdout;
        }
    }

    private Programs() {}

    /** Returns whether a test's {@code command} can run; see {@link #checkInstalled}. */
    public static boolean isInstalled(String... command) {
        return checkInstalled(canRun(command), String.join(" ", command));
    }

    /** Returns {@code isInstalled}, for an assumption. Throws instead of returning false if no test may be skipped. */
    public static boolean checkInstalled(boolean isInstalled, String name) {
        Verify.verify(
                isInstalled || System.getenv(REQUIRE_PROGRAMS) == null,
                "%s is not installed, but %s is set",
                name,
                REQUIRE_PROGRAMS);
        return isInstalled;
    }

    /** Returns whether {@code command} exists and succeeds. */
    static boolean canRun(String... command) {
        try {
            return run(Map.of(), List.of(command)).exitCode() == 0;
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    /** Runs {@code command} with empty input, without inherited {@code PG*} variables and with {@code environment}. */
    public static Result run(Map<String, String> environment, List<String> command) {
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
        builder.environment().putAll(environment);
        try {
            Path stdout = Files.createTempFile("arimadb-", ".stdout");
            Path stderr = Files.createTempFile("arimadb-", ".stderr");
            try {
                int exitCode = waitForExit(builder.redirectOutput(stdout.toFile())
                        .redirectError(stderr.toFile())
                        .start());
                return new Result(
                        exitCode,
                        new String(Files.readAllBytes(stdout), UTF_8),
                        new String(Files.readAllBytes(stderr), UTF_8));
            } finally {
                Files.delete(stdout);
                Files.delete(stderr);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** After a timeout or an interruption, kills the process and its descendants and returns its exit code. */
    private static int waitForExit(Process process) throws IOException {
        process.getOutputStream().close();
        try {
            if (process.waitFor(TIMEOUT)) {
                return process.exitValue();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        return process.destroyForcibly().onExit().join().exitValue();
    }
}
