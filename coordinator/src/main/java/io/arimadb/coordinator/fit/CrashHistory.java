package io.arimadb.coordinator.fit;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.google.common.primitives.Ints;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Search;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers which searches this coordinator was running when its JVM crashed, so that a search which causes a crash is
 * not replayed for ever. A crash is an exit that left the JVM's fatal error report, as running out of memory does. A
 * kill, a power loss or a change of leader leaves none, and so never counts.
 *
 * <p>A running search has an empty file in {@code running}, and one that was running at a crash has a file with its
 * score in {@code scores}. They are not synced, since they need to survive only this process. Thread-safe.
 */
public final class CrashHistory {
    private static final Logger LOGGER = LoggerFactory.getLogger(CrashHistory.class);
    private static final String REPORT_FILE_NAME = "crash-report.log";
    private static final String LAST_REPORT_FILE_NAME = "last-crash-report.log";

    /** A crash adds 2 to the score of the only running search, or 1 to each of several. */
    private static final int MAX_SCORE = 3;

    private final Path runningDirectory;
    private final Path scoreDirectory;
    private final Map<String, Integer> scoresByKey = new HashMap<>();

    /** Accounts for the previous process's crash, if any. The caller must have locked {@code dataDirectory}. */
    public CrashHistory(Path dataDirectory) {
        runningDirectory = dataDirectory.resolve("searches-v1/running");
        scoreDirectory = dataDirectory.resolve("searches-v1/scores");
        updateFiles(() -> loadFiles(dataDirectory));
    }

    /** Returns the options with which the JVM leaves its report. bin/arimadb passes the same. */
    public static List<String> getJavaOptions(Path dataDirectory) {
        return List.of(
                "-XX:+CrashOnOutOfMemoryError",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:ErrorFile=" + dataDirectory.resolve(REPORT_FILE_NAME));
    }

    /** Returns whether the search was running at a crash. */
    synchronized boolean isSuspect(Search search) {
        return scoresByKey.containsKey(getKey(search));
    }

    /** Must precede the search's first step. Throws if the search must not run again. */
    synchronized void recordStart(Search search) {
        if (scoresByKey.getOrDefault(getKey(search), 0) >= MAX_SCORE) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    ("a coordinator crashed repeatedly while it ran search %d, which is not replayed again; its %s has"
                                    + " the cause. If it ran out of memory, use fewer orders or a larger heap")
                            .formatted(search.id(), LAST_REPORT_FILE_NAME));
        }
        updateFiles(() -> Files.write(runningDirectory.resolve(getKey(search)), new byte[0]));
    }

    synchronized void recordStop(Search search) {
        updateFiles(() -> Files.deleteIfExists(runningDirectory.resolve(getKey(search))));
    }

    /** Forgets the scores of all other searches. */
    synchronized void retainScores(Stream<Search> unfinishedSearches) {
        if (!scoresByKey.isEmpty()) {
            List<String> keys = unfinishedSearches.map(CrashHistory::getKey).toList();
            for (String key : List.copyOf(scoresByKey.keySet())) {
                if (!keys.contains(key)) {
                    scoresByKey.remove(key);
                    updateFiles(() -> Files.deleteIfExists(scoreDirectory.resolve(key)));
                }
            }
        }
    }

    private void loadFiles(Path dataDirectory) throws IOException {
        for (String key : listKeys(scoreDirectory)) {
            String text = Files.readString(scoreDirectory.resolve(key));
            scoresByKey.put(key, Objects.requireNonNullElse(Ints.tryParse(text), 1));
        }
        Path report = dataDirectory.resolve(REPORT_FILE_NAME);
        boolean hasCrashed = Files.exists(report);
        List<String> runningKeys = listKeys(runningDirectory);
        if (hasCrashed) {
            Files.move(report, dataDirectory.resolve(LAST_REPORT_FILE_NAME), REPLACE_EXISTING);
            LOGGER.warn("The previous process crashed with the searches {} running", runningKeys);
        }
        for (String key : runningKeys) {
            Files.delete(runningDirectory.resolve(key));
            if (hasCrashed) {
                int score = scoresByKey.merge(key, runningKeys.size() == 1 ? 2 : 1, Integer::sum);
                Files.writeString(scoreDirectory.resolve(key), Integer.toString(score));
            }
        }
    }

    private static List<String> listKeys(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
            return files.map(file -> file.getFileName().toString()).toList();
        }
    }

    /** A recovered catalog can repeat a search id, but not with its time of submission. */
    private static String getKey(Search search) {
        return search.id() + "-" + search.submittedMicros();
    }

    /** A full or failing disk must not stop searches, which need nothing else from it. */
    private static void updateFiles(FileUpdate update) {
        try {
            update.run();
        } catch (IOException e) {
            LOGGER.warn("Cannot update the crash history: {}", e.toString());
        }
    }

    private interface FileUpdate {
        void run() throws IOException;
    }
}
