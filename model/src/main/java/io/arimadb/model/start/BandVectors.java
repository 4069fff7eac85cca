package io.arimadb.model.start;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import jdk.incubator.vector.DoubleVector;

/**
 * Vector loops over arrays with an element for each band of a {@link BinnedSpectrum}, whose length is a multiple of its alignment. No
 * result depends on the hardware's vector width.
 */
final class BandVectors {
    private BandVectors() {}

    /** Sets {@code target} to {@code addend + factor * source}. */
    static void addScaled(double[] addend, double factor, double[] source, double[] target) {
        DoubleVector factors = DoubleVector.broadcast(SPECIES, factor);
        for (int i = 0; i < target.length; i += SPECIES.length()) {
            DoubleVector.fromArray(SPECIES, source, i)
                    .fma(factors, DoubleVector.fromArray(SPECIES, addend, i))
                    .intoArray(target, i);
        }
    }

    static void multiply(double[] left, double[] right, double[] target) {
        for (int i = 0; i < target.length; i += SPECIES.length()) {
            DoubleVector.fromArray(SPECIES, left, i)
                    .mul(DoubleVector.fromArray(SPECIES, right, i))
                    .intoArray(target, i);
        }
    }

    /** Stores the squared modulus of each complex number and its reciprocal, and multiplies the number by {@code factor} over the former. */
    static void normalize(double[] reals, double[] imaginaries, double factor, double[] powers, double[] reciprocals) {
        DoubleVector ones = DoubleVector.broadcast(SPECIES, 1);
        for (int i = 0; i < powers.length; i += SPECIES.length()) {
            DoubleVector real = DoubleVector.fromArray(SPECIES, reals, i);
            DoubleVector imaginary = DoubleVector.fromArray(SPECIES, imaginaries, i);
            DoubleVector power = real.fma(real, imaginary.mul(imaginary));
            DoubleVector reciprocal = ones.div(power);
            DoubleVector scale = reciprocal.mul(factor);
            power.intoArray(powers, i);
            reciprocal.intoArray(reciprocals, i);
            real.mul(scale).intoArray(reals, i);
            imaginary.mul(scale).intoArray(imaginaries, i);
        }
    }

    /** Sets {@code target} to {@code reals * cosines + imaginaries * sines}. */
    static void project(double[] reals, double[] imaginaries, double[] cosines, double[] sines, double[] target) {
        for (int i = 0; i < target.length; i += SPECIES.length()) {
            DoubleVector.fromArray(SPECIES, reals, i)
                    .fma(
                            DoubleVector.fromArray(SPECIES, cosines, i),
                            DoubleVector.fromArray(SPECIES, imaginaries, i)
                                    .mul(DoubleVector.fromArray(SPECIES, sines, i)))
                    .intoArray(target, i);
        }
    }

    /** {@code laneSums} is scratch space for {@code LANE_COUNT} values. */
    static double dot(double[] left, double[] right, double[] laneSums) {
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            sumLaneProducts(left, right, lane, laneSums);
        }
        return ((laneSums[0] + laneSums[1]) + (laneSums[2] + laneSums[3]))
                + ((laneSums[4] + laneSums[5]) + (laneSums[6] + laneSums[7]));
    }

    /** Sets {@code target} to the sum of the consecutive rows of {@code matrix}, each times its element of {@code weights}. */
    static void combineRows(double[] matrix, double[] weights, double[] target) {
        for (int first = 0; first < target.length; first += 4 * SPECIES.length()) {
            combineColumns(matrix, weights, first, target);
        }
    }

    /** Four sums hide the latency of a multiply-add. */
    private static void combineColumns(double[] matrix, double[] weights, int first, double[] target) {
        int width = SPECIES.length();
        DoubleVector sum0 = DoubleVector.zero(SPECIES);
        DoubleVector sum1 = sum0;
        DoubleVector sum2 = sum0;
        DoubleVector sum3 = sum0;
        for (int row = 0; row < weights.length; row++) {
            int index = row * target.length + first;
            DoubleVector weight = DoubleVector.broadcast(SPECIES, weights[row]);
            sum0 = DoubleVector.fromArray(SPECIES, matrix, index).fma(weight, sum0);
            sum1 = DoubleVector.fromArray(SPECIES, matrix, index + width).fma(weight, sum1);
            sum2 = DoubleVector.fromArray(SPECIES, matrix, index + 2 * width).fma(weight, sum2);
            sum3 = DoubleVector.fromArray(SPECIES, matrix, index + 3 * width).fma(weight, sum3);
        }
        sum0.intoArray(target, first);
        sum1.intoArray(target, first + width);
        sum2.intoArray(target, first + 2 * width);
        sum3.intoArray(target, first + 3 * width);
    }

    private static void sumLaneProducts(double[] left, double[] right, int lane, double[] laneSums) {
        DoubleVector even = DoubleVector.zero(SPECIES);
        DoubleVector odd = even;
        for (int i = lane; i < left.length; i += 2 * LANE_COUNT) {
            even = DoubleVector.fromArray(SPECIES, left, i).fma(DoubleVector.fromArray(SPECIES, right, i), even);
            odd = DoubleVector.fromArray(SPECIES, left, i + LANE_COUNT)
                    .fma(DoubleVector.fromArray(SPECIES, right, i + LANE_COUNT), odd);
        }
        even.add(odd).intoArray(laneSums, lane);
    }
}
