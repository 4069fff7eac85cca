package io.arimadb.benchmarks.survey;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;

/** A real series: the second column of a CSV file that has one header row and is in time order. */
record SeriesFile(Path file, double[] values) implements SeriesSource {
    static SeriesFile read(Path file) throws IOException {
        return new SeriesFile(
                file,
                Files.readAllLines(file).stream()
                        .skip(1)
                        .mapToDouble(line -> Double.parseDouble(
                                Splitter.on(',').splitToList(line).get(1)))
                        .toArray());
    }

    /** Returns a random range of the file, or all of it if it has at most {@code rowCount} rows. */
    @Override
    public double[] createValues(int rowCount, long seed) {
        int length = Math.min(rowCount, values.length);
        int firstIndex = new SplittableRandom(seed).nextInt(values.length - length + 1);
        return Arrays.copyOfRange(values, firstIndex, firstIndex + length);
    }

    @Override
    public boolean allowsFailures() {
        return false;
    }

    @Override
    public String formatOption() {
        return "--files " + file;
    }
}
