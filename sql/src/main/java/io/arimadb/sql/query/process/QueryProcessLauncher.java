package io.arimadb.sql.query.process;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts query processes, and tracks their failures to start. DuckDB's native library is loaded from the temporary
 * directory or, if that does not allow execution, from the data directory. Thread-safe.
 */
final class QueryProcessLauncher {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryProcessLauncher.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private final Class<?> mainClass;
    private final Path temporaryDirectory;
    private final Path dataDirectory;
    private final List<Path> libraryDirectories;
    private int libraryIndex;
    private int consecutiveFailureCount;
    private long lastFailureNanos;
    private String lastFailureCause = "";

    QueryProcessLauncher(Class<?> mainClass, Path temporaryDirectory, Path dataDirectory) {
        this.mainClass = mainClass;
        this.temporaryDirectory = temporaryDirectory;
        this.dataDirectory = dataDirectory;
        libraryDirectories = List.of(temporaryDirectory, dataDirectory);
        SpillDirectory.deleteLeftovers(dataDirectory);
    }

    /** Returns empty after a failure, and until the next attempt is due. A process is not ready when it is returned. */
    Optional<QueryProcess> tryStartProcess() {
        try {
            Optional<Path> libraryDirectory = chooseLibraryDirectory();
            return libraryDirectory.isEmpty()
                    ? Optional.empty()
                    : Optional.of(
                            new QueryProcess(mainClass, temporaryDirectory, libraryDirectory.get(), dataDirectory));
        } catch (IOException e) {
            recordFailure(e.toString());
            return Optional.empty();
        }
    }

    synchronized void recordSuccess() {
        consecutiveFailureCount = 0;
    }

    synchronized void recordFailure(String cause) {
        if (consecutiveFailureCount++ < libraryDirectories.size()) {
            LOGGER.warn(
                    "A query process with its library in {} did not start: {}",
                    libraryDirectories.get(libraryIndex),
                    cause);
        }
        libraryIndex = (libraryIndex + 1) % libraryDirectories.size();
        lastFailureNanos = System.nanoTime();
        lastFailureCause = cause;
    }

    /** Describes the failure if the latest attempts have failed with each library directory. */
    synchronized Optional<String> findFault() {
        return consecutiveFailureCount < libraryDirectories.size()
                ? Optional.empty()
                : Optional.of(
                        ("query processes cannot start (%s); java.io.tmpdir %s must be writable, with a path of at"
                                        + " most 60 bytes, and it or the data directory must allow execution")
                                .formatted(lastFailureCause, temporaryDirectory));
    }

    private synchronized Optional<Path> chooseLibraryDirectory() {
        return findFault().isPresent() && System.nanoTime() - lastFailureNanos < RETRY_DELAY.toNanos()
                ? Optional.empty()
                : Optional.of(libraryDirectories.get(libraryIndex));
    }
}
