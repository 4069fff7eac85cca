package io.arimadb.model.start;

import io.arimadb.model.Order;
import io.arimadb.model.Order.Factor;
import io.arimadb.model.Order.Polynomial;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.summary.SeriesSummary.Interior;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The {@link ToeplitzForm} of an order whose last MA polynomial is {@code 1 - r B^s} with a long period. That factor is
 * applied to the lagged products first:
 *
 * <pre>folded[k] = sum over j of r^|j| c[k + j s] / (1 - r^2)</pre>
 *
 * <p>This reads the long lags once. The form of the remaining order then needs only the lags over which its own roots decay,
 * and is linear in {@code folded}, whose derivatives so give those with respect to {@code r}.
 */
final class ToeplitzFold {
    private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;
    private static final int MIN_PERIOD = 24;

    private final Order remainingOrder;
    private final int coefficientIndex;
    private final int period;

    ToeplitzFold(Order order) {
        Polynomial folded = order.getMaPolynomials().getLast();
        coefficientIndex = folded.offset();
        period = folded.period();
        List<Factor> factors = new ArrayList<>(order.factors());
        factors.replaceAll(
                factor -> factor.period() == period ? new Factor(factor.p(), factor.d(), 0, period) : factor);
        remainingOrder = new Order(factors);
    }

    static boolean supportsOrder(Order order) {
        List<Polynomial> polynomials = order.getMaPolynomials();
        return !polynomials.isEmpty()
                && polynomials.getLast().degree() == 1
                && polynomials.getLast().period() >= MIN_PERIOD;
    }

    Order getRemainingOrder() {
        return remainingOrder;
    }

    double[] getRemainingCoefficients(double[] coefficients) {
        return IntStream.range(0, coefficients.length - 1)
                .mapToDouble(i -> coefficients[toFullIndex(i)])
                .toArray();
    }

    /**
     * Evaluates the form for {@code interior}.
     *
     * @param longTaper one-sided, with an element for each lag to fold
     * @param remainingTaper two-sided, for the form of the remaining order
     */
    Quadratic evaluate(double[] coefficients, Interior interior, double[] longTaper, double[] remainingTaper) {
        double root = -coefficients[coefficientIndex];
        int lagCount = remainingTaper.length / 2 + 1;
        double[][] folded = foldProducts(interior.products(), longTaper, root, lagCount);
        double[] remaining = getRemainingCoefficients(coefficients);
        // The filter multiplies the constant that a mean adds to all products by 1 / (1 - r)^2.
        double gain = 1 / ((1 - root) * (1 - root));
        double[] gains = {gain, 2 * gain / (1 - root), 6 * gain * gain};
        List<DerivativeOrder> derivativeOrders =
                List.of(DerivativeOrder.HESSIAN, DerivativeOrder.GRADIENT, DerivativeOrder.VALUE);
        Quadratic[] forms = new Quadratic[folded.length];
        Arrays.setAll(
                forms,
                i -> ToeplitzForm.evaluate(
                        remainingOrder,
                        remaining,
                        new Interior(
                                gains[i] * interior.rowCount(),
                                interior.center(),
                                gains[i] * interior.sum(),
                                folded[i]),
                        remainingTaper,
                        derivativeOrders.get(i)));
        return assembleExpansion(forms);
    }

    /** {@code forms} holds the form and its first two derivatives with respect to {@code r}, which is minus the coefficient. */
    private Quadratic assembleExpansion(Quadratic[] forms) {
        double[] remainingGradient = forms[0].gradient();
        double[][] remainingHessian = forms[0].hessian();
        double[] mixedDerivatives = forms[1].gradient();
        double[] gradient = new double[remainingGradient.length + 1];
        double[][] hessian = new double[gradient.length][gradient.length];
        gradient[coefficientIndex] = -forms[1].value();
        hessian[coefficientIndex][coefficientIndex] = forms[2].value();
        for (int i = 0; i < remainingGradient.length; i++) {
            gradient[toFullIndex(i)] = remainingGradient[i];
            hessian[toFullIndex(i)][coefficientIndex] = -mixedDerivatives[i];
            hessian[coefficientIndex][toFullIndex(i)] = -mixedDerivatives[i];
            for (int j = 0; j < remainingGradient.length; j++) {
                hessian[toFullIndex(i)][toFullIndex(j)] = remainingHessian[i][j];
            }
        }
        return new Quadratic(forms[0].value(), gradient, hessian);
    }

    private int toFullIndex(int remainingIndex) {
        return remainingIndex < coefficientIndex ? remainingIndex : remainingIndex + 1;
    }

    /** Returns the first {@code lagCount} folded products, and their first and second derivatives. */
    private double[][] foldProducts(double[] products, double[] taper, double root, int lagCount) {
        // sums[0][lagCount + k] is the sum over j >= 0 of r^j c[k + j s], by Horner's rule; the others are its
        // derivatives.
        double[][] sums = new double[3][2 * lagCount + period];
        for (int row = (taper.length - lagCount) / period - 1; row >= 0; row--) {
            accumulateRow(products, taper, lagCount + row * period, root, sums, 2 * lagCount);
        }
        for (int index = 2 * lagCount - 1; index > 0; index--) {
            accumulateLag(products[Math.abs(index - lagCount)], root, sums, index + period, index);
        }
        double scale = 1 / ((1 - root) * (1 + root));
        double[][] folded = new double[3][lagCount];
        for (int lag = 0; lag < lagCount; lag++) {
            double value = scale * (sums[0][lagCount + lag] + sums[0][lagCount - lag] - products[lag]);
            double slope = scale * (sums[1][lagCount + lag] + sums[1][lagCount - lag] + 2 * root * value);
            folded[0][lag] = value;
            folded[1][lag] = slope;
            folded[2][lag] = scale * (sums[2][lagCount + lag] + sums[2][lagCount - lag] + 2 * value + 4 * root * slope);
        }
        return folded;
    }

    /** Applies {@link #accumulateLag} in place to one period of lags from {@code firstLag}. */
    private void accumulateRow(
            double[] products, double[] taper, int firstLag, double root, double[][] sums, int firstIndex) {
        int i = 0;
        for (; i < SPECIES.loopBound(period); i += SPECIES.length()) {
            int index = firstIndex + i;
            DoubleVector value = DoubleVector.fromArray(SPECIES, sums[0], index);
            DoubleVector slope = DoubleVector.fromArray(SPECIES, sums[1], index);
            DoubleVector.fromArray(SPECIES, sums[2], index)
                    .mul(root)
                    .add(slope.add(slope))
                    .intoArray(sums[2], index);
            slope.mul(root).add(value).intoArray(sums[1], index);
            value.mul(root)
                    .add(DoubleVector.fromArray(SPECIES, products, firstLag + i)
                            .mul(DoubleVector.fromArray(SPECIES, taper, firstLag + i)))
                    .intoArray(sums[0], index);
        }
        for (; i < period; i++) {
            accumulateLag(products[firstLag + i] * taper[firstLag + i], root, sums, firstIndex + i, firstIndex + i);
        }
    }

    private static void accumulateLag(double product, double root, double[][] sums, int sourceIndex, int targetIndex) {
        sums[2][targetIndex] = sums[2][sourceIndex] * root + 2 * sums[1][sourceIndex];
        sums[1][targetIndex] = sums[1][sourceIndex] * root + sums[0][sourceIndex];
        sums[0][targetIndex] = sums[0][sourceIndex] * root + product;
    }
}
