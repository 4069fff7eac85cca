package io.arimadb.model.regression;

import java.util.Arrays;
import java.util.stream.Stream;
import org.jtransforms.fft.DoubleFFT_1D;
import org.visnow.jlargearrays.ConcurrencyUtils;

/** Adds up the lagged products of all pairs of some columns in the frequency domain, a block of {@code lagCount} rows at a time. */
final class CrossSpectra {
    private final int lagCount;
    private final DoubleFFT_1D transform;
    private final double[] buffer;

    /** For each column: the current block, padded with zeros. */
    private final Spectrum[] blocks;

    /** For each column: the current block, with the previous one in place of the padding. */
    private final Spectrum[] extendedBlocks;

    /** For each pair, in the order of a lower triangle. */
    private final Spectrum[] sums;

    static {
        // A task has one thread of the worker.
        ConcurrencyUtils.setNumberOfThreads(1);
    }

    private record Spectrum(double[] real, double[] imaginary) {}

    CrossSpectra(int columnCount, int lagCount) {
        this.lagCount = lagCount;
        transform = new DoubleFFT_1D(2L * lagCount);
        buffer = new double[2 * lagCount];
        blocks = createSpectra(columnCount);
        extendedBlocks = createSpectra(columnCount);
        sums = createSpectra(countPairs(columnCount));
    }

    static int countPairs(int columnCount) {
        return columnCount * (columnCount + 1) / 2;
    }

    /**
     * Moves to the next block, in which {@code columns} start at {@code offset}; its other rows are 0.
     *
     * @param isCounted false if the block serves only as lags
     */
    void addBlock(double[][] columns, int offset, boolean isCounted) {
        for (int column = 0; column < columns.length; column++) {
            Arrays.fill(buffer, 0);
            System.arraycopy(columns[column], 0, buffer, offset, columns[column].length);
            transform.realForward(buffer);
            storeSpectrum(blocks[column], extendedBlocks[column]);
        }
        for (int i = 0, pair = 0; i < blocks.length && isCounted; i++) {
            for (int j = 0; j <= i; j++, pair++) {
                addProduct(sums[pair], blocks[i], extendedBlocks[j]);
                addProduct(sums[pair], blocks[j], extendedBlocks[i]);
            }
        }
    }

    /** Returns, pair by pair and for each lag, the mean of the two sums in which one column lags the other. */
    double[] computeProducts() {
        double[] products = new double[sums.length * lagCount];
        for (int pair = 0; pair < sums.length; pair++) {
            for (int frequency = 0; frequency < lagCount; frequency++) {
                buffer[2 * frequency] = sums[pair].real[frequency] / 2;
                buffer[2 * frequency + 1] = sums[pair].imaginary[frequency] / 2;
            }
            buffer[1] = sums[pair].real[lagCount] / 2;
            transform.realInverse(buffer, true);
            System.arraycopy(buffer, 0, products, pair * lagCount, lagCount);
        }
        return products;
    }

    private Spectrum[] createSpectra(int count) {
        return Stream.generate(() -> new Spectrum(new double[lagCount + 1], new double[lagCount + 1]))
                .limit(count)
                .toArray(Spectrum[]::new);
    }

    /** A shift by half of the transform's length negates the odd frequencies. */
    private void storeSpectrum(Spectrum block, Spectrum extended) {
        for (int frequency = 0; frequency <= lagCount; frequency++) {
            double real = buffer[frequency < lagCount ? 2 * frequency : 1];
            double imaginary = frequency > 0 && frequency < lagCount ? buffer[2 * frequency + 1] : 0;
            int sign = 1 - 2 * (frequency & 1);
            extended.real[frequency] = real + sign * block.real[frequency];
            extended.imaginary[frequency] = imaginary + sign * block.imaginary[frequency];
            block.real[frequency] = real;
            block.imaginary[frequency] = imaginary;
        }
    }

    private static void addProduct(Spectrum sum, Spectrum left, Spectrum conjugated) {
        addTerms(sum.real, left.real, conjugated.real, 1, left.imaginary, conjugated.imaginary);
        addTerms(sum.imaginary, left.imaginary, conjugated.real, -1, left.real, conjugated.imaginary);
    }

    private static void addTerms(
            double[] sum, double[] first, double[] second, double sign, double[] third, double[] fourth) {
        for (int i = 0; i < sum.length; i++) {
            sum[i] += first[i] * second[i] + sign * third[i] * fourth[i];
        }
    }
}
