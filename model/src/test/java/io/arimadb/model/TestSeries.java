package io.arimadb.model;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Simulated and real series for the estimator's tests. */
public final class TestSeries {
    private static final Path DATA_DIRECTORY = Path.of("../../shared/data");
    private static final int BURN_IN_COUNT = 1000;

    private TestSeries() {}

    /** Simulates an ARMA process with standard normal innovations. */
    public static double[] simulateArma(int rowCount, long seed, List<Double> ar, List<Double> ma) {
        double[] noise = new double[rowCount + BURN_IN_COUNT];
        double[] values = new double[noise.length];
        Random random = new Random(seed);
        for (int t = 0; t < values.length; t++) {
            noise[t] = random.nextGaussian();
            values[t] = noise[t];
            for (int i = 0; i < Math.min(ar.size(), t); i++) {
                values[t] += ar.get(i) * values[t - 1 - i];
            }
            for (int i = 0; i < Math.min(ma.size(), t); i++) {
                values[t] += ma.get(i) * noise[t - 1 - i];
            }
        }
        return Arrays.copyOfRange(values, BURN_IN_COUNT, values.length);
    }

    public static double[] simulateArma22(int rowCount, long seed) {
        return simulateArma(rowCount, seed, List.of(0.5, -0.3), List.of(0.4, 0.2));
    }

    public static double[] simulateAr1(int rowCount, long seed) {
        return simulateArma(rowCount, seed, List.of(0.6), List.of());
    }

    /** Applies {@code (1 + ma B^period) / (1 - ar B^period)}. */
    public static double[] applyFactor(double[] values, int period, double ar, double ma) {
        double[] result = values.clone();
        for (int t = period; t < result.length; t++) {
            result[t] += ar * result[t - period] + ma * values[t - period];
        }
        return result;
    }

    public static double[] integrateValues(double[] values) {
        return applyFactor(values, 1, 1, 0);
    }

    public static double[] rescaleValues(double[] values, double scale, double offset) {
        return Arrays.stream(values).map(value -> value * scale + offset).toArray();
    }

    /** Returns a copy with NaN in {@code runCount} random runs, which may overlap. The first and the last value remain. */
    public static double[] removeRuns(double[] values, int runCount, int runLength, long seed) {
        double[] readings = values.clone();
        new Random(seed)
                .ints(runCount, 1, values.length - runLength)
                .forEach(start -> Arrays.fill(readings, start, start + runLength, Double.NaN));
        return readings;
    }

    /** Reads the demand column of a real series in time order; skips the calling test if the file is absent. */
    public static double[] readDemand(String name) {
        Path file = DATA_DIRECTORY.resolve(name + ".csv");
        assumeTrue(Files.exists(file), file + " is absent");
        try (Stream<String> lines = Files.lines(file)) {
            Stream<String> rows = lines.skip(1);
            // The other files are in time order already, and their local times do not sort across clock changes.
            return (name.equals("AEP_hourly") ? rows.sorted() : rows)
                    .mapToDouble(row ->
                            Double.parseDouble(Splitter.on(',').splitToList(row).get(1)))
                    .toArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
