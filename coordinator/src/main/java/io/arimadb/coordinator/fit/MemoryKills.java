package io.arimadb.coordinator.fit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Recognizes kills for memory, which leave no report. Such a kill comes while the resident size is rising, and at the same
 * size each time (journal/bugs/searches/killed-search-replayed.md).
 *
 * <p>The file {@code sample} exists only while searches have raised the resident size and it is still rising. It has a line with
 * that size in MiB, and one with the key of each search. The file {@code kills} has the same form, with a search's key once
 * for each consecutive kill at that size. They are not synced, and one that is damaged counts as absent.
 */
final class MemoryKills {
    static final int MAX_KILL_COUNT = 4;

    private static final long MIN_GROWTH_MIB = 128;
    /** The size counts as rising for this many samples after a new peak. */
    static final int RISING_SAMPLE_COUNT = 250;

    /** The last sample precedes its kill, so it can be far below the limit. So can all those of the earlier kills. */
    private static final double MIN_SIZE_RATIO = 2.0 / 3;

    private static final double MAX_SIZE_RATIO = 1.4;

    private final Path directory;
    private volatile Sample kills = Sample.NONE;

    /** The fields below belong to the thread that calls {@link #addSample}. */
    private final Map<String, Long> startMibByKey = new HashMap<>();

    private Sample written = Sample.NONE;
    private long peakMib;
    private int samplesSincePeak;

    private record Sample(long residentMib, List<String> keys) {
        static final Sample NONE = new Sample(0, List.of());
    }

    MemoryKills(Path directory) {
        this.directory = directory;
    }

    /** Accounts for the end of the previous process, if it {@code wasKilled}. */
    void loadFiles(boolean wasKilled) throws IOException {
        Files.createDirectories(directory);
        Sample earlier = readSample("kills");
        Sample last = readSample("sample");
        Files.deleteIfExists(directory.resolve("sample"));
        kills = earlier;
        if (wasKilled && !last.keys.isEmpty()) {
            boolean isSameSize = last.residentMib >= MIN_SIZE_RATIO * earlier.residentMib
                    && last.residentMib <= MAX_SIZE_RATIO * earlier.residentMib
                    && !earlier.keys.isEmpty();
            List<String> keys = new ArrayList<>(isSameSize ? earlier.keys : List.of());
            keys.addAll(last.keys);
            kills = new Sample(Math.max(last.residentMib, isSameSize ? earlier.residentMib : 0), keys);
            writeSample("kills", kills);
        }
    }

    int countKills(String key) {
        return (int) kills.keys.stream().filter(key::equals).count();
    }

    long getKillMib() {
        return kills.residentMib;
    }

    /** Forgets the kills of the keys that do not match {@code filter}. */
    void retainKills(Predicate<String> filter) throws IOException {
        if (!kills.keys.stream().allMatch(filter)) {
            kills = new Sample(
                    kills.residentMib, kills.keys.stream().filter(filter).toList());
            writeSample("kills", kills);
        }
    }

    boolean hasKills() {
        return !kills.keys.isEmpty();
    }

    /** Is called every 20 ms with the searches that are running. */
    void addSample(Set<String> runningKeys, long residentMib) throws IOException {
        if (startMibByKey.isEmpty()) {
            peakMib = 0;
        }
        startMibByKey.keySet().retainAll(runningKeys);
        runningKeys.forEach(key -> startMibByKey.putIfAbsent(key, residentMib));
        samplesSincePeak = residentMib > peakMib ? 0 : Math.min(samplesSincePeak + 1, RISING_SAMPLE_COUNT);
        peakMib = Math.max(peakMib, residentMib);
        List<String> keys = runningKeys.stream()
                .filter(key -> samplesSincePeak < RISING_SAMPLE_COUNT
                        && peakMib - startMibByKey.getOrDefault(key, peakMib) >= MIN_GROWTH_MIB)
                .sorted()
                .toList();
        Sample sample = keys.isEmpty() ? Sample.NONE : new Sample(peakMib, keys);
        if (!sample.equals(written)) {
            written = sample;
            writeSample("sample", sample);
        }
    }

    private Sample readSample(String name) throws IOException {
        Path file = directory.resolve(name);
        List<String> lines = Files.exists(file) ? Files.readAllLines(file, ISO_8859_1) : List.of();
        Long residentMib = lines.isEmpty() ? null : Longs.tryParse(lines.getFirst());
        return residentMib == null ? Sample.NONE : new Sample(residentMib, lines.subList(1, lines.size()));
    }

    private void writeSample(String name, Sample sample) throws IOException {
        if (sample.keys.isEmpty()) {
            Files.deleteIfExists(directory.resolve(name));
        } else {
            Path temporary = directory.resolve(name + ".tmp");
            Files.writeString(temporary, sample.residentMib + "\n" + String.join("\n", sample.keys), ISO_8859_1);
            Files.move(temporary, directory.resolve(name), ATOMIC_MOVE);
        }
    }
}
