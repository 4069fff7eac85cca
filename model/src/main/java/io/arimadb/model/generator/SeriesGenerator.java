package io.arimadb.model.generator;

import com.google.common.primitives.Doubles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.generator.SeriesSpec.Shape;
import java.util.Arrays;

/**
 * Streams the values of a synthetic ARIMA series in row order, starting from a zero state. The bits of each value depend
 * only on the {@link SeriesSpec}: not on the machine, nor on how many values each call requests.
 */
public final class SeriesGenerator {
    private static final int TILE_SIZE = 1024;
    /** The number of AR lags that the recurrence keeps in registers. */
    private static final int REGISTER_LAG_COUNT = 2;

    private final SeriesSpec spec;
    private final RandomSequence noiseBits;
    private final LoadShape loadShape;
    private final double[] ar;
    private final double[] ma;
    /** The last {@code ma.length} innovations, followed by those of the current tile. */
    private final double[] innovations;
    /** The last {@code ar.length} values of the centered ARMA process, followed by those of the current tile. */
    private final double[] armaValues;

    private final double[] runningSums;
    private long nextRow;

    public SeriesGenerator(SeriesSpec spec) {
        this.spec = spec;
        noiseBits = new RandomSequence(spec.seed(), RandomSequence.NOISE_STREAM);
        loadShape = new LoadShape(spec);
        ar = Arrays.copyOf(Doubles.toArray(spec.ar()), Math.max(spec.ar().size(), REGISTER_LAG_COUNT));
        ma = Doubles.toArray(spec.ma());
        innovations = new double[ma.length + TILE_SIZE];
        armaValues = new double[ar.length + TILE_SIZE];
        runningSums = new double[spec.d()];
    }

    /** Writes the values of the next {@code count} rows to the start of {@code values}. */
    public void generateValues(double[] values, int count) {
        generateNoise(nextRow, values, 0, count);
        filterNoise(values, count);
    }

    /**
     * The first half of {@link #generateValues}, which writes to {@code noise} from {@code offset}. It is stateless, so
     * threads can run it for any rows in parallel. For feeders it gives the final values.
     */
    public void generateNoise(long firstRow, double[] noise, int offset, int count) {
        if (spec.shape() == Shape.FEEDERS) {
            new Feeders(spec).generateValues(firstRow, noise, offset, count);
            return;
        }
        double noiseScale = spec.noiseScale();
        for (int index = 0; index < count; index++) {
            noise[offset + index] = noiseScale * Ziggurat.toGaussian(noiseBits.getLong(firstRow + index));
        }
    }

    /** The second half of {@link #generateValues}: replaces the noise of the next {@code count} rows by their values. */
    public void filterNoise(double[] values, int count) {
        for (int offset = 0; offset < count && spec.shape() != Shape.FEEDERS; offset += TILE_SIZE) {
            int tileCount = Math.min(TILE_SIZE, count - offset);
            applyMovingAverage(values, offset, tileCount);
            applyAutoregression(values, offset, tileCount);
            integrate(values, offset, tileCount);
        }
        if (spec.shape() == Shape.LOAD) {
            loadShape.apply(nextRow, values, count);
        }
        nextRow += count;
        // The recurrence propagates a non-finite value to all later rows.
        if (count > 0 && !Double.isFinite(values[count - 1])) {
            throw new ArimadbException(
                    ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                    "the generated series overflows within %d rows; check that ar = %s is stationary"
                            .formatted(nextRow, spec.ar()));
        }
    }

    private void applyMovingAverage(double[] values, int offset, int count) {
        System.arraycopy(values, offset, innovations, ma.length, count);
        for (int lag = 1; lag <= ma.length; lag++) {
            double coefficient = ma[lag - 1];
            int lagOffset = ma.length - lag;
            for (int index = 0; index < count; index++) {
                values[offset + index] += coefficient * innovations[lagOffset + index];
            }
        }
        System.arraycopy(innovations, count, innovations, 0, ma.length);
    }

    private void applyAutoregression(double[] values, int offset, int count) {
        int order = ar.length;
        double mean = spec.mean();
        double lag1 = armaValues[order - 1];
        double lag2 = armaValues[order - 2];
        for (int index = 0; index < count; index++) {
            double value = values[offset + index];
            for (int lag = order; lag > REGISTER_LAG_COUNT; lag--) {
                value += ar[lag - 1] * armaValues[order + index - lag];
            }
            value = value + ar[1] * lag2 + ar[0] * lag1;
            lag2 = lag1;
            lag1 = value;
            armaValues[order + index] = value;
            values[offset + index] = value + mean;
        }
        System.arraycopy(armaValues, count, armaValues, 0, order);
    }

    private void integrate(double[] values, int offset, int count) {
        for (int level = 0; level < runningSums.length; level++) {
            double sum = runningSums[level];
            for (int index = offset; index < offset + count; index++) {
                sum += values[index];
                values[index] = sum;
            }
            runningSums[level] = sum;
        }
    }
}
