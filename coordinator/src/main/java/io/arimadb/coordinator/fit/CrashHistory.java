package io.arimadb.coordinator.fit;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.google.common.primitives.Ints;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.ResidentSize;
import io.arimadb.coordinator.catalog.Search;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers which searches this coordinator was running when its JVM crashed, so that a search which causes a crash is
 * not replayed for ever. A crash is an exit that left the JVM's fatal error report, as running out of memory does. A
 * kill, a power loss or a change of leader leaves none, and counts only if {@link MemoryKills} recognizes it.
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

    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(20);

    private final MemoryKills memoryKills;
    private final Map<Long, String> killKeysByRunningId = new ConcurrentHashMap<>();
    private final Path runningDirectory;
    private final Path scoreDirectory;
    private final Map<String, Integer> scoresByKey = new HashMap<>();

    /** Accounts for the previous process's crash, if any. The caller must have locked {@code dataDirectory}. */
    public CrashHistory(Path dataDirectory) {
        runningDirectory = dataDirectory.resolve("searches-v1/running");
        scoreDirectory = dataDirectory.resolve("searches-v1/scores");
        memoryKills = new MemoryKills(dataDirectory.resolve("searches-v1/memory-kills-v1"));
        updateFiles(() -> loadFiles(dataDirectory));
    }

    /** Samples this process's resident size until the loop is closed. */
    BackgroundLoop startSampling() {
        return BackgroundLoop.start("memory-sampler", SAMPLE_INTERVAL, () -> {
            Set<String> keys = Set.copyOf(killKeysByRunningId.values());
            addSample(
                    keys,
                    keys.isEmpty()
                            ? 0
                            : ResidentSize.readMib(ProcessHandle.current().pid())
                                    .orElse(0));
        });
    }

    /** Has its own lock, so that a stalled write delays no search. */
    private void addSample(Set<String> keys, long residentMib) {
        synchronized (memoryKills) {
            updateFiles(() -> memoryKills.addSample(keys, residentMib));
        }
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
        return scoresByKey.containsKey(getKey(search)) || memoryKills.countKills(getKillKey(search)) > 0;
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
        if (memoryKills.countKills(getKillKey(search)) >= MemoryKills.MAX_KILL_COUNT) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    ("a coordinator was killed repeatedly at a resident size of about %d MiB while it ran search %d, which is not"
                                    + " replayed again. Give the process more memory or a smaller heap, or use fewer orders")
                            .formatted(memoryKills.getKillMib(), search.id()));
        }
        killKeysByRunningId.put(search.id(), getKillKey(search));
        updateFiles(() -> Files.write(runningDirectory.resolve(getKey(search)), new byte[0]));
    }

    synchronized void recordStop(Search search) {
        killKeysByRunningId.remove(search.id());
        updateFiles(() -> Files.deleteIfExists(runningDirectory.resolve(getKey(search))));
    }

    /** Forgets the scores of all other searches. */
    synchronized void retainScores(Stream<Search> unfinishedSearches) {
        if (!scoresByKey.isEmpty() || memoryKills.hasKills()) {
            List<Search> searches = unfinishedSearches.toList();
            Set<String> killKeys =
                    searches.stream().map(CrashHistory::getKillKey).collect(Collectors.toSet());
            updateFiles(() -> memoryKills.retainKills(killKeys::contains));
            List<String> keys = searches.stream().map(CrashHistory::getKey).toList();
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
        // A process that has stopped its searches has exited by itself.
        memoryKills.loadFiles(!hasCrashed && !runningKeys.isEmpty());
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

    /** A search that finishes a fit gets a new key, so kills count only while it makes no progress. */
    private static String getKillKey(Search search) {
        return getKey(search) + "-" + search.outcomesByFitId().size();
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
