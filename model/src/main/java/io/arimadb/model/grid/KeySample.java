package io.arimadb.model.grid;

import com.google.common.primitives.Longs;
import io.arimadb.model.readings.Readings;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Windows of consecutive distinct keys, evenly spread over a series. They are chosen by row index, so they do not depend
 * on how the series is cut into chunks. The inner windows are shifted by fixed pseudorandom offsets, so that they cannot all
 * fall on one phase of the week. A short series is one window.
 */
public record KeySample(List<long[]> windows) {
    private static final int WINDOW_COUNT = 32;
    private static final int WINDOW_LENGTH = 128;

    /** The rows from {@code firstIndex} on. */
    public record Window(long firstIndex, int length) {}

    /** Reads the distinct keys of a series. */
    public interface Reader {
        /** Returns the keys of each of the ascending, disjoint {@code windows}. */
        List<long[]> readKeys(List<Window> windows);

        static Reader ofKeys(long[] keys) {
            return windows -> windows.stream()
                    .map(window -> Arrays.copyOfRange(
                            keys, (int) window.firstIndex(), (int) window.firstIndex() + window.length()))
                    .toList();
        }
    }

    static List<Window> chooseWindows(long rowCount) {
        if (rowCount <= WINDOW_COUNT * WINDOW_LENGTH) {
            return List.of(new Window(0, (int) rowCount));
        }
        long slack = (rowCount - WINDOW_LENGTH) / (WINDOW_COUNT - 1) - WINDOW_LENGTH;
        Random random = new Random(WINDOW_COUNT);
        return IntStream.range(0, WINDOW_COUNT)
                .mapToObj(i -> {
                    long offset = i == 0 || i == WINDOW_COUNT - 1 ? 0 : (long) (random.nextDouble() * slack);
                    return new Window((rowCount - WINDOW_LENGTH) * i / (WINDOW_COUNT - 1) + offset, WINDOW_LENGTH);
                })
                .toList();
    }

    long[] getKeys() {
        return Longs.concat(windows.toArray(long[][]::new));
    }

    /** Returns the distances between consecutive keys, sorted. */
    long[] getSpacings() {
        return windows.stream()
                .flatMapToLong(keys ->
                        IntStream.range(1, keys.length).mapToLong(i -> Readings.getDistance(keys[i - 1], keys[i])))
                .sorted()
                .toArray();
    }

    /** Returns the most frequent of at least one value; of several, the least. */
    static long findMode(LongStream values) {
        long[] sorted = values.sorted().toArray();
        long mode = sorted[0];
        int modeCount = 0;
        for (int start = 0, end = 1; end <= sorted.length; end++) {
            if (end == sorted.length || sorted[end] != sorted[start]) {
                mode = end - start > modeCount ? sorted[start] : mode;
                modeCount = Math.max(modeCount, end - start);
                start = end;
            }
        }
        return mode;
    }
}
