package io.arimadb.model.start;

import io.arimadb.model.series.FilterEnergies;
import io.arimadb.model.summary.SeriesSummary;
import org.apache.commons.numbers.core.DD;

/**
 * All that one mode sees of a series {@code z} with lagged products {@code c}, as functions of its inverse root
 * {@code r}. Each sum is over {@code j >= 0}, and leaves out the first {@code skipCount} terms of its sequence.
 *
 * @param products {@code sum c[skipCount + 1 + j] r^j}
 * @param head {@code sum z[skipCount + j] r^j}
 * @param tail {@code sum z[n - 1 - skipCount - j] r^j}
 * @param halfEnergy {@code c[0] / 2 + sum c[1 + j] r^(1 + j)}. Its terms cancel on an over-differenced series, so it is
 *     not derived from {@code products}.
 */
record PowerSums(Jet products, Jet head, Jet tail, Jet halfEnergy) {
    /** Terms are dropped once the mode has decayed by {@code exp} of this. */
    private static final double NEGLIGIBLE_DECAY = 44;

    private static final int WINDOW_SIZE = 32;
    private static final double[] WINDOW_WEIGHTS = createWindowWeights();

    /** The range of {@code |1 - r|} in which a whole interpolation window lies on the nodes. */
    static final double MAX_ENERGY_DISTANCE = FilterEnergies.getDistance(WINDOW_SIZE / 2);

    static final double MIN_ENERGY_DISTANCE =
            FilterEnergies.getDistance(FilterEnergies.ROOT_COUNT - 1 - WINDOW_SIZE / 2);

    /** Returns how many of the summary's lags {@link #fromLags} reads. */
    static int getTermCount(SeriesSummary summary, Mode mode) {
        return (int) Math.min(summary.getLagCount(), NEGLIGIBLE_DECAY / mode.getDecayRate() + 4);
    }

    /** Sums over the summary's lags, which is accurate if the mode decays within them. */
    static PowerSums fromLags(ModalStatistics statistics, Mode mode, int skipCount) {
        SeriesSummary summary = statistics.summary();
        int end = Math.min(summary.getLagCount(), skipCount + 1 + getTermCount(summary, mode));
        double[] lagProducts = statistics.products();
        Jet products = sumPowers(lagProducts, skipCount + 1, end, mode);
        Jet root = createRootVariable(mode);
        Jet halfEnergy = products;
        for (int lag = skipCount; lag >= 0; lag--) {
            halfEnergy = halfEnergy.multiply(root).accumulate(lag == 0 ? lagProducts[0] / 2 : lagProducts[lag]);
        }
        return new PowerSums(
                products,
                sumPowers(summary.getCenteredHead(), skipCount, end, mode),
                sumPowers(summary.getReversedTail(), skipCount, end, mode),
                halfEnergy);
    }

    /**
     * Interpolates between the filter energies. The sums are analytic inside the unit circle, so this also reaches
     * complex roots near the real axis, with fewer digits as the argument of {@code 1 - r} grows.
     */
    static PowerSums fromEnergies(ModalStatistics statistics, Mode mode, int skipCount) {
        SeriesSummary summary = statistics.summary();
        FilterEnergies energies = statistics.energies().get();
        Jet root = createRootVariable(mode);
        Jet position = computeNodePosition(mode, root);
        int firstNode = (int) position.getReal() + 1 - WINDOW_SIZE / 2;
        Jet[] offsets = new Jet[WINDOW_SIZE];
        Jet[] earlierProducts = new Jet[WINDOW_SIZE];
        for (int i = 0; i < WINDOW_SIZE; i++) {
            offsets[i] = position.multiply(1).accumulate(-(firstNode + i));
            earlierProducts[i] = i == 0 ? Jet.ofConstant(1) : earlierProducts[i - 1].multiply(offsets[i - 1]);
        }
        Jet halfEnergy = Jet.ofZero();
        Jet head = Jet.ofZero();
        Jet tail = Jet.ofZero();
        Jet laterProduct = Jet.ofConstant(1);
        for (int i = WINDOW_SIZE - 1; i >= 0; i--) {
            Jet basis = earlierProducts[i].multiply(laterProduct);
            halfEnergy.accumulate(WINDOW_WEIGHTS[i] * energies.halfEnergies()[firstNode + i], basis);
            head.accumulate(WINDOW_WEIGHTS[i] * energies.heads()[firstNode + i], basis);
            tail.accumulate(WINDOW_WEIGHTS[i] * energies.tails()[firstNode + i], basis);
            laterProduct = laterProduct.multiply(offsets[i]);
        }
        Jet inverseRoot = root.reciprocal();
        double[] lagProducts = statistics.products();
        return new PowerSums(
                dropTerms(
                        halfEnergy.multiply(1).accumulate(lagProducts[0] / 2), lagProducts, skipCount + 1, inverseRoot),
                dropTerms(head, summary.getCenteredHead(), skipCount, inverseRoot),
                dropTerms(tail, summary.getReversedTail(), skipCount, inverseRoot),
                halfEnergy);
    }

    /** Returns the sums as functions of the variables on which {@code root} depends. */
    PowerSums compose(Jet root) {
        return new PowerSums(products.compose(root), head.compose(root), tail.compose(root), halfEnergy.compose(root));
    }

    private static Jet createRootVariable(Mode mode) {
        return Jet.ofVariable(0, 0).accumulate(1, mode.toRoot());
    }

    /** Returns the fractional node index of the mode, from {@code ln((1 - r) / (1 + r))}. */
    private static Jet computeNodePosition(Mode mode, Jet root) {
        Jet distance = mode.toDistance().accumulate(-1, root.getVariation());
        Jet ratio = distance.multiply(root.multiply(1).accumulate(1).reciprocal());
        Jet value = Jet.ofConstant(ratio.getReal(), ratio.getImaginary());
        Jet change = ratio.getVariation().multiply(value.reciprocal());
        return Jet.ofConstant(
                        StrictMath.log(StrictMath.hypot(value.getReal(), value.getImaginary())),
                        StrictMath.atan2(value.getImaginary(), value.getReal()))
                .accumulate(1, change)
                .accumulateProduct(-0.5, change, change)
                .accumulate(-FilterEnergies.FIRST_LOGARITHM)
                .multiply(-1 / FilterEnergies.LOGARITHM_STEP);
    }

    /** Consumes {@code sum}. Dividing by the root is stable because it is near 1. */
    private static Jet dropTerms(Jet sum, double[] sequence, int count, Jet inverseRoot) {
        Jet remainder = sum;
        for (int i = 0; i < count; i++) {
            remainder = remainder.accumulate(-sequence[i]).multiply(inverseRoot);
        }
        return remainder;
    }

    /** Horner's rule with two derivatives. */
    private static Jet sumPowers(double[] sequence, int start, int end, Mode mode) {
        double real = 1 - mode.realDistance();
        double imaginary = -mode.imaginaryDistance();
        double real0 = 0;
        double real1 = 0;
        double real2 = 0;
        double imaginary0 = 0;
        double imaginary1 = 0;
        double imaginary2 = 0;
        if (mode.isReal()) {
            for (int i = end - 1; i >= start; i--) {
                real2 = Math.fma(real2, real, real1);
                real1 = Math.fma(real1, real, real0);
                real0 = Math.fma(real0, real, sequence[i]);
            }
        } else {
            for (int i = end - 1; i >= start; i--) {
                double next = Math.fma(real2, real, Math.fma(imaginary2, -imaginary, real1));
                imaginary2 = Math.fma(imaginary2, real, Math.fma(real2, imaginary, imaginary1));
                real2 = next;
                next = Math.fma(real1, real, Math.fma(imaginary1, -imaginary, real0));
                imaginary1 = Math.fma(imaginary1, real, Math.fma(real1, imaginary, imaginary0));
                real1 = next;
                next = Math.fma(real0, real, Math.fma(imaginary0, -imaginary, sequence[i]));
                imaginary0 = Math.fma(imaginary0, real, real0 * imaginary);
                real0 = next;
            }
        }
        return Jet.ofDerivatives(
                new double[] {real0, real1, 2 * real2}, new double[] {imaginary0, imaginary1, 2 * imaginary2});
    }

    /** Returns the denominators of Lagrange's basis polynomials on consecutive integers, inverted. */
    private static double[] createWindowWeights() {
        double[] weights = new double[WINDOW_SIZE];
        for (int i = 0; i < WINDOW_SIZE; i++) {
            DD product = DD.ONE;
            for (int j = 0; j < WINDOW_SIZE; j++) {
                product = j == i ? product : product.multiply(i - j);
            }
            weights[i] = product.reciprocal().doubleValue();
        }
        return weights;
    }
}
