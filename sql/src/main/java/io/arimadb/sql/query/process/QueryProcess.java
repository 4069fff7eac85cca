package io.arimadb.sql.query.process;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Futures;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.ResidentSize;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A child JVM that runs a {@link QueryServer}. Thread-safe. */
final class QueryProcess {
    static final int MAX_STATEMENT_COUNT = 256;

    /** DuckDB's own limit, plus the JVM and whatever DuckDB allocates without counting it. */
    static final int MAX_RESIDENT_MIB = 1536;

    private static final Logger LOGGER = LoggerFactory.getLogger(QueryProcess.class);
    private static final int MAX_HEAP_MIB = 384;
    private static final int OUT_OF_MEMORY_EXIT_CODE = 3;
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);

    private final Path socketDirectory;
    private final Path libraryDirectory;
    private final SpillDirectory spillDirectory;
    private final Process process;
    private volatile long residentMib;
    private volatile @Nullable ArimadbException killReason;

    /**
     * Starts {@code mainClass} with this JVM's class path.
     *
     * @param socketParent gets a private directory for the process's socket
     * @param libraryParent gets a private directory, from which the process loads DuckDB's native library
     * @param spillParent gets a private directory for the rows that exceed the process's memory
     */
    QueryProcess(Class<?> mainClass, Path socketParent, Path libraryParent, Path spillParent) throws IOException {
        spillDirectory = SpillDirectory.chooseIn(spillParent);
        socketDirectory = Files.createTempDirectory(Files.createDirectories(socketParent), "arimadb-query-");
        try {
            libraryDirectory = Files.createTempDirectory(Files.createDirectories(libraryParent), "arimadb-library-");
        } catch (IOException e) {
            QueryServer.deleteDirectory(socketDirectory);
            throw e;
        }
        List<String> command = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Xms128m",
                "-Xmx" + MAX_HEAP_MIB + "m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:-UsePerfData",
                "-XX:ErrorFile=" + socketDirectory.resolve("crash.log"),
                "-Djava.io.tmpdir=" + libraryDirectory,
                "-D" + QueryServer.SOCKET_DIRECTORY_PROPERTY + "=" + socketDirectory,
                "-D" + QueryServer.SPILL_DIRECTORY_PROPERTY + "=" + spillDirectory.path(),
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName());
        try {
            process = new ProcessBuilder(command)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
        } catch (IOException e) {
            deleteDirectories();
            throw e;
        }
    }

    Path getSocketPath() {
        return socketDirectory.resolve(QueryServer.SOCKET_NAME);
    }

    /** Returns false before the process listens, and after a cleanup of the temporary directory. */
    boolean hasSocket() {
        return Files.exists(getSocketPath());
    }

    boolean isAlive() {
        return killReason == null && process.isAlive();
    }

    /** Returns the size at the last {@link #enforceMemoryLimit}. */
    long getResidentMib() {
        return residentMib;
    }

    /** Kills the process if it is over {@link #MAX_RESIDENT_MIB}. Only Linux has the file that gives its size. */
    void enforceMemoryLimit() {
        residentMib = ResidentSize.readMib(process.pid()).orElse(residentMib);
        if (residentMib > MAX_RESIDENT_MIB) {
            killProcess("memory", createMemoryError("memory limit of " + MAX_RESIDENT_MIB));
        }
    }

    /** Kills the process if its spilled rows exceed {@link SpillDirectory#findExcess}. */
    void enforceDiskLimit() {
        spillDirectory.findExcess().ifPresent(error -> killProcess("disk", error));
    }

    void sendCancellation(long statementId) {
        try {
            process.getOutputStream().write(Longs.toByteArray(statementId));
            process.getOutputStream().flush();
        } catch (IOException _) {
            // The process has exited, and the statement with it.
        }
    }

    void killAfterCancellation() {
        killProcess(
                "cancellation",
                new ArimadbException(
                        ErrorCode.INSUFFICIENT_RESOURCES,
                        "the query process was killed because another statement in it ignored its cancellation; retry the query"));
    }

    /** Ends the process, if it still runs, and deletes its files. */
    void closeProcess() {
        process.destroyForcibly();
        var _ = Futures.getUnchecked(process.onExit());
        deleteDirectories();
    }

    private void deleteDirectories() {
        QueryServer.deleteDirectory(socketDirectory);
        QueryServer.deleteDirectory(libraryDirectory);
        QueryServer.deleteDirectory(spillDirectory.path());
    }

    /** Returns the error of a statement whose connection failed with {@code cause}. */
    ArimadbException describeFailure(Exception cause) {
        boolean hasExited = killReason == null && Blocking.waitUntilDone(process.onExit(), EXIT_TIMEOUT);
        ArimadbException reason = killReason;
        if (reason != null) {
            return new ArimadbException(reason.getCode(), reason.getMessage());
        }
        if (hasExited && process.exitValue() == OUT_OF_MEMORY_EXIT_CODE) {
            return createMemoryError("heap limit of " + MAX_HEAP_MIB);
        }
        String message = hasExited
                ? "the query process exited with code " + process.exitValue()
                : "cannot reach the query process: " + cause.getMessage();
        LOGGER.warn("A query failed: {}", message);
        return new ArimadbException(ErrorCode.INSUFFICIENT_RESOURCES, message, cause);
    }

    private static ArimadbException createMemoryError(String limit) {
        return new ArimadbException(
                ErrorCode.OUT_OF_MEMORY,
                "the query process exceeded its %s MiB; restrict the query's time range, simplify it, or close open cursors"
                        .formatted(limit));
    }

    private synchronized void killProcess(String cause, ArimadbException reason) {
        if (isAlive()) {
            killReason = reason;
            process.destroyForcibly();
            Metrics.counter("arimadb.sql.query.process.kills", "cause", cause).increment();
            LOGGER.info("Killed query process {}; the cause is {}", process.pid(), cause);
        }
    }
}
