package io.arimadb.model.summary;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.summary.BatchedFft.SPECIES;
import static io.arimadb.model.summary.BatchedFft.STRIDE;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jdk.incubator.vector.DoubleVector;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a block of {@code n} real values, as a polynomial, at the roots of {@code z^n = i}. With their conjugates these are
 * the roots of {@code z^(2n) = -1}, so a complex transform of size {@code n} gives correlations of {@code n} lags that do not wrap.
 *
 * <p>Lane {@code l} takes the roots {@code c exp(-2 pi i f / m)}, with {@code m = n / 8} and {@code c = exp(2 pi i (l + 1/4) / n)}. They
 * share {@code z^m = c^m}, so the block is folded to {@code m} elements, twisted by the powers of {@code c}, and given to a {@link
 * BatchedFft}. A spectrum has that class's layout.
 */
final class BlockTransform {
    /** A longer table of twists would take as much of the cache as the block, so they are products of two factors. */
    private static final int MAX_FINE_COUNT = 128;

    /** For each eighth {@code p} of a block, {@code c^(p m)} in each lane. */
    private static final double[] FOLDS = computePowers(LANE_COUNT, LANE_COUNT, 1);

    /** The conjugate transpose of {@link #FOLDS}. */
    private static final double[] UNFOLDS = transposeFolds();

    private static final Map<Integer, BlockTransform> INSTANCES = new ConcurrentHashMap<>();

    private final int elementCount;
    private final int fineCount;
    private final BatchedFft fft;
    private final double[] fineTwists;
    private final double[] coarseTwists;

    private BlockTransform(int blockLength) {
        elementCount = blockLength / LANE_COUNT;
        fineCount = Math.min(elementCount, MAX_FINE_COUNT);
        fft = BatchedFft.forSize(elementCount);
        fineTwists = computePowers(blockLength, fineCount, 1);
        coarseTwists = computePowers(blockLength, elementCount / fineCount, fineCount);
    }

    /** {@code blockLength} is a power of two, and at least 16. */
    static BlockTransform forLength(int blockLength) {
        return INSTANCES.computeIfAbsent(blockLength, BlockTransform::new);
    }

    double[] createSpectrum() {
        return new double[elementCount * STRIDE];
    }

    double[] createScratch() {
        return fft.createScratch();
    }

    /** Transforms the values of {@code source} that are {@code stride} apart from {@code firstIndex}. */
    void transformBlock(double[] source, int firstIndex, int stride, double[] spectrum, double[] scratch) {
        for (int first = 0; first < elementCount; first += fineCount) {
            for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
                foldElements(source, firstIndex + first * stride, stride, spectrum, first * STRIDE, lane);
            }
            applyCoarseTwist(spectrum, first);
        }
        fft.transform(spectrum, scratch);
    }

    /**
     * For each block, adds {@code conj(current) (current - i previous)} to {@code correlation}: the spectrum of its products with itself and
     * its predecessor. Several blocks at once share the loads and stores of the sums.
     *
     * @param power if present, receives {@code |current|^2}, the spectrum of each block's products with itself
     */
    static void addCorrelations(
            double[][] current, double[][] previous, double[] correlation, double @Nullable [] power) {
        for (int position = 0; position < correlation.length / 2; position += SPECIES.length()) {
            int index = BatchedFft.getRealIndex(position);
            DoubleVector squares = DoubleVector.zero(SPECIES);
            DoubleVector realSum = squares;
            DoubleVector imagSum = squares;
            for (int block = 0; block < current.length; block++) {
                DoubleVector real = DoubleVector.fromArray(SPECIES, current[block], index);
                DoubleVector imag = DoubleVector.fromArray(SPECIES, current[block], index + LANE_COUNT);
                DoubleVector previousReal = DoubleVector.fromArray(SPECIES, previous[block], index);
                DoubleVector previousImag = DoubleVector.fromArray(SPECIES, previous[block], index + LANE_COUNT);
                squares = squares.add(real.fma(real, imag.mul(imag)));
                realSum = realSum.add(real.mul(previousImag).sub(imag.mul(previousReal)));
                imagSum = imagSum.add(real.fma(previousReal, imag.mul(previousImag)));
            }
            DoubleVector.fromArray(SPECIES, correlation, index)
                    .add(squares.add(realSum))
                    .intoArray(correlation, index);
            DoubleVector.fromArray(SPECIES, correlation, index + LANE_COUNT)
                    .sub(imagSum)
                    .intoArray(correlation, index + LANE_COUNT);
            if (power != null) {
                DoubleVector.fromArray(SPECIES, power, index).add(squares).intoArray(power, index);
            }
        }
    }

    /** Returns {@code i (correlation - power)}, the spectrum of the products with the predecessors from lag {@code n} on. */
    static double[] extractLaterLags(double[] correlation, double[] power) {
        double[] spectrum = new double[correlation.length];
        for (int position = 0; position < spectrum.length / 2; position++) {
            int index = BatchedFft.getRealIndex(position);
            spectrum[index] = -correlation[index + LANE_COUNT];
            spectrum[index + LANE_COUNT] = correlation[index] - power[index];
        }
        return spectrum;
    }

    /** Writes the first {@code lagCount} products of the spectrum {@code sums}, which it overwrites, to {@code products}. */
    void invertCorrelation(double[] sums, double[] products, int lagCount) {
        fft.transformReversed(sums);
        double[] eighths = new double[LANE_COUNT];
        for (int element = 0; element < elementCount; element++) {
            if (element % fineCount == 0) {
                multiplyElements(sums, element, fineTwists, 0, 1);
                applyCoarseTwist(sums, element);
            }
            for (int eighth = 0; eighth < LANE_COUNT; eighth += SPECIES.length()) {
                unfoldVector(sums, element * STRIDE, eighths, eighth);
            }
            for (int lag = element, eighth = 0; lag < lagCount; lag += elementCount, eighth++) {
                products[lag] = eighths[eighth];
            }
        }
    }

    // Vectors stay inside one method: one that is passed to a method that the JIT does not inline is heap-allocated.
    private void foldElements(
            double[] source, int sourceIndex, int stride, double[] spectrum, int firstIndex, int lane) {
        DoubleVector c1 = DoubleVector.fromArray(SPECIES, FOLDS, 1 * STRIDE + lane);
        DoubleVector s1 = DoubleVector.fromArray(SPECIES, FOLDS, 1 * STRIDE + LANE_COUNT + lane);
        DoubleVector c2 = DoubleVector.fromArray(SPECIES, FOLDS, 2 * STRIDE + lane);
        DoubleVector s2 = DoubleVector.fromArray(SPECIES, FOLDS, 2 * STRIDE + LANE_COUNT + lane);
        DoubleVector c3 = DoubleVector.fromArray(SPECIES, FOLDS, 3 * STRIDE + lane);
        DoubleVector s3 = DoubleVector.fromArray(SPECIES, FOLDS, 3 * STRIDE + LANE_COUNT + lane);
        DoubleVector c4 = DoubleVector.fromArray(SPECIES, FOLDS, 4 * STRIDE + lane);
        DoubleVector s4 = DoubleVector.fromArray(SPECIES, FOLDS, 4 * STRIDE + LANE_COUNT + lane);
        int distance = elementCount * stride;
        for (int element = 0; element < fineCount; element++) {
            int i = sourceIndex + element * stride;
            DoubleVector value = DoubleVector.broadcast(SPECIES, source[i + distance]);
            DoubleVector mirrored = DoubleVector.broadcast(SPECIES, source[i + 7 * distance]);
            DoubleVector real = value.fma(c1, mirrored.fma(s1, DoubleVector.broadcast(SPECIES, source[i])));
            DoubleVector imag = value.fma(s1, mirrored.mul(c1));
            value = DoubleVector.broadcast(SPECIES, source[i + 2 * distance]);
            mirrored = DoubleVector.broadcast(SPECIES, source[i + 6 * distance]);
            real = value.fma(c2, mirrored.fma(s2, real));
            imag = value.fma(s2, mirrored.fma(c2, imag));
            value = DoubleVector.broadcast(SPECIES, source[i + 3 * distance]);
            mirrored = DoubleVector.broadcast(SPECIES, source[i + 5 * distance]);
            real = value.fma(c3, mirrored.fma(s3, real));
            imag = value.fma(s3, mirrored.fma(c3, imag));
            value = DoubleVector.broadcast(SPECIES, source[i + 4 * distance]);
            real = value.fma(c4, real);
            imag = value.fma(s4, imag);
            DoubleVector cosine = DoubleVector.fromArray(SPECIES, fineTwists, lane + element * STRIDE);
            DoubleVector sine = DoubleVector.fromArray(SPECIES, fineTwists, lane + element * STRIDE + LANE_COUNT);
            real.mul(cosine).sub(imag.mul(sine)).intoArray(spectrum, firstIndex + lane + element * STRIDE);
            real.fma(sine, imag.mul(cosine)).intoArray(spectrum, firstIndex + lane + element * STRIDE + LANE_COUNT);
        }
    }

    private void applyCoarseTwist(double[] spectrum, int first) {
        if (first > 0) {
            multiplyElements(spectrum, first, coarseTwists, first / fineCount, 0);
        }
    }

    /** Multiplies the elements from {@code first}, which share a coarse twist, by elements of {@code factors} that are {@code factorStep} apart. */
    private void multiplyElements(double[] spectrum, int first, double[] factors, int firstFactor, int factorStep) {
        for (int position = 0; position < fineCount * LANE_COUNT; position += SPECIES.length()) {
            int index = first * STRIDE + BatchedFft.getRealIndex(position);
            int factorIndex =
                    (firstFactor + position / LANE_COUNT * factorStep) * STRIDE + (position & (LANE_COUNT - 1));
            DoubleVector real = DoubleVector.fromArray(SPECIES, spectrum, index);
            DoubleVector imag = DoubleVector.fromArray(SPECIES, spectrum, index + LANE_COUNT);
            DoubleVector cosine = DoubleVector.fromArray(SPECIES, factors, factorIndex);
            DoubleVector sine = DoubleVector.fromArray(SPECIES, factors, factorIndex + LANE_COUNT);
            real.mul(cosine).sub(imag.mul(sine)).intoArray(spectrum, index);
            real.fma(sine, imag.mul(cosine)).intoArray(spectrum, index + LANE_COUNT);
        }
    }

    private void unfoldVector(double[] sums, int index, double[] eighths, int eighth) {
        DoubleVector sum = DoubleVector.zero(SPECIES);
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            sum = sum.add(DoubleVector.fromArray(SPECIES, UNFOLDS, lane * STRIDE + eighth)
                    .mul(sums[index + lane])
                    .add(DoubleVector.fromArray(SPECIES, UNFOLDS, lane * STRIDE + LANE_COUNT + eighth)
                            .mul(sums[index + LANE_COUNT + lane])));
        }
        sum.mul(1.0 / (elementCount * LANE_COUNT)).intoArray(eighths, eighth);
    }

    private static double[] transposeFolds() {
        double[] transposed = new double[FOLDS.length];
        for (int eighth = 0; eighth < LANE_COUNT; eighth++) {
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                transposed[lane * STRIDE + eighth] = FOLDS[eighth * STRIDE + lane];
                transposed[lane * STRIDE + LANE_COUNT + eighth] = -FOLDS[eighth * STRIDE + LANE_COUNT + lane];
            }
        }
        return transposed;
    }

    /** Returns the elements {@code c^(j step)} for {@code j} below {@code count}. */
    private static double[] computePowers(int blockLength, int count, int step) {
        double[] powers = new double[count * STRIDE];
        for (int j = 0; j < count; j++) {
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                double turns = (lane + 0.25) * j * step / blockLength;
                powers[j * STRIDE + lane] = BatchedFft.computeCosine(turns);
                powers[j * STRIDE + LANE_COUNT + lane] = BatchedFft.computeCosine(turns - 0.25);
            }
        }
        return powers;
    }
}
