package io.arimadb.model.likelihood;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.Order.Polynomial;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.numbers.core.DD;

/**
 * An order's factors, multiplied out at one coefficient vector. Immutable: callers must not write to its arrays.
 *
 * <pre>
 * y[t] = k + sum a[i] y[t-1-i] + e[t] + sum b[i] e[t-1-i]
 * w[t] =   sum phi[i] w[t-1-i] + e[t] + sum b[i] e[t-1-i]     with w[t] = y[t] - sum delta[i] y[t-1-i] - mean
 * </pre>
 *
 * <p>All weight vectors are padded with zeros to {@link #getStateSize} elements.
 */
public final class ExpandedModel {
    private static final int AR_SIGN = -1;
    private static final int MA_SIGN = 1;

    private final Order order;
    private final ModelSpec spec;
    private final DD[] coefficients;
    private final DD[] differencing;
    private final DD[] arWeights;
    private final DD[] integratedArWeights;
    private final DD[] maWeights;

    /** {@code coefficients} has the layout of {@link ModelSpec}. */
    public ExpandedModel(Order order, DD[] coefficients) {
        spec = ModelSpec.inferLayout(order, coefficients.length);
        this.order = order;
        this.coefficients = coefficients.clone();
        differencing = DoubleDoubles.fromDoubles(LagPolynomials.expandDifferencing(order));
        DD[] arPolynomial = multiplyFactors(order.getArPolynomials(), AR_SIGN);
        arWeights = toWeights(arPolynomial, AR_SIGN);
        integratedArWeights = toWeights(multiplyPolynomials(differencing, arPolynomial), AR_SIGN);
        maWeights = toWeights(multiplyFactors(order.getMaPolynomials(), MA_SIGN), MA_SIGN);
    }

    /** Returns the longer length of {@code a} and {@code b}, and at least 1. */
    public static int getStateSize(Order order) {
        return Math.max(1, Math.max(order.getConditioningRowCount(), order.getMaLag()));
    }

    public Order getOrder() {
        return order;
    }

    public DD[] getCoefficients() {
        return coefficients;
    }

    /** Returns {@code phi}. */
    public DD[] getArWeights() {
        return arWeights;
    }

    /** Returns {@code delta}. */
    public DD[] getDifferencingWeights() {
        return toWeights(differencing, AR_SIGN);
    }

    /** Returns {@code a}. */
    public DD[] getIntegratedArWeights() {
        return integratedArWeights;
    }

    /** Returns {@code b}. */
    public DD[] getMaWeights() {
        return maWeights;
    }

    public boolean hasMean() {
        return spec.hasMean();
    }

    public DD getMean() {
        return hasMean() ? coefficients[spec.getRegressorOffset()] : DD.ZERO;
    }

    /** Returns {@code k}. */
    public DD getIntercept() {
        return computeArGain().multiply(getMean());
    }

    /** Returns the gradient by the coefficients of a function of {@code a}, {@code b} and {@code k}, given those by the three. */
    public DD[] toCoefficientGradient(DD[] byIntegratedAr, DD[] byMa, DD byIntercept) {
        DD[] byAr = new DD[order.getArLag()];
        Arrays.fill(byAr, byIntercept.multiply(getMean()).negate());
        return toCoefficientGradient(byAr, byIntegratedAr, byMa, byIntercept.multiply(computeArGain()));
    }

    /** As above for a function of {@code phi}, {@code a}, {@code b} and the mean. Padding may be omitted. */
    public DD[] toCoefficientGradient(DD[] byAr, DD[] byIntegratedAr, DD[] byMa, DD byMean) {
        DD[] totalByAr = new DD[order.getArLag()];
        Arrays.setAll(totalByAr, i -> byAr[i].add(correlatePolynomial(differencing, byIntegratedAr, i)));
        DD[] gradient = new DD[coefficients.length];
        writeFactorGradients(order.getArPolynomials(), AR_SIGN, totalByAr, gradient);
        writeFactorGradients(order.getMaPolynomials(), MA_SIGN, byMa, gradient);
        if (hasMean()) {
            gradient[spec.getRegressorOffset()] = byMean;
        }
        return gradient;
    }

    /** The derivative of the weights by a coefficient is the product of the other factors, delayed by its lag. */
    private void writeFactorGradients(List<Polynomial> factors, int sign, DD[] byWeights, DD[] gradient) {
        for (Polynomial factor : factors) {
            DD[] cofactor = multiplyFactors(
                    factors.stream().filter(other -> !other.equals(factor)).toList(), sign);
            for (int index = factor.offset(); index < factor.getEnd(); index++) {
                gradient[index] = correlatePolynomial(cofactor, byWeights, factor.getLag(index) - 1);
            }
        }
    }

    /** Returns the AR polynomial at 1. */
    public DD computeArGain() {
        return Arrays.stream(arWeights).reduce(DD.ONE, DD::subtract);
    }

    private DD[] multiplyFactors(List<Polynomial> factors, int sign) {
        DD[] product = {DD.ONE};
        for (Polynomial factor : factors) {
            DD[] terms = DoubleDoubles.createZeros(factor.degree() * factor.period() + 1);
            terms[0] = DD.ONE;
            for (int index = factor.offset(); index < factor.getEnd(); index++) {
                terms[factor.getLag(index)] = coefficients[index].multiply(sign);
            }
            product = multiplyPolynomials(terms, product);
        }
        return product;
    }

    private DD[] toWeights(DD[] polynomial, int sign) {
        DD[] weights = DoubleDoubles.createZeros(getStateSize(order));
        for (int lag = 1; lag < polynomial.length; lag++) {
            weights[lag - 1] = polynomial[lag].multiply(sign);
        }
        return weights;
    }

    private static DD[] multiplyPolynomials(DD[] sparse, DD[] dense) {
        DD[] product = DoubleDoubles.createZeros(sparse.length + dense.length - 1);
        for (int i = 0; i < sparse.length; i++) {
            if (!sparse[i].isZero()) {
                for (int j = 0; j < dense.length; j++) {
                    product[i + j] = product[i + j].add(sparse[i].multiply(dense[j]));
                }
            }
        }
        return product;
    }

    private static DD correlatePolynomial(DD[] polynomial, DD[] values, int firstIndex) {
        return DoubleDoubles.computeDot(
                polynomial, Arrays.copyOfRange(values, firstIndex, firstIndex + polynomial.length));
    }
}
