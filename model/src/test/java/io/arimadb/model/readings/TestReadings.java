package io.arimadb.model.readings;

import io.arimadb.model.plan.LocalTimedSeries;
import io.arimadb.model.plan.TimedSeries;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Builds timed series for tests. */
public final class TestReadings {
    private TestReadings() {}

    /** Gives each value its index as its time, and leaves out those that are NaN. */
    public static TimedSeries toTimedSeries(double[] values, int chunkCount) {
        long[] keys = IntStream.range(0, values.length)
                .filter(index -> !Double.isNaN(values[index]))
                .asLongStream()
                .toArray();
        double[] readings =
                Arrays.stream(values).filter(value -> !Double.isNaN(value)).toArray();
        return LocalTimedSeries.of(new Readings(keys, readings, keys.length), SeriesColumns.INTEGER_KEYS, chunkCount);
    }
}
