package io.arimadb.model;

import io.arimadb.model.Order.Factor;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.ejml.data.DMatrixRMaj;
import org.ejml.dense.row.factory.DecompositionFactory_DDRM;
import org.ejml.interfaces.decomposition.EigenDecomposition_F64;
import org.hipparchus.complex.Complex;
import org.hipparchus.linear.Array2DRowRealMatrix;
import org.hipparchus.linear.EigenDecompositionNonSymmetric;

/** Expands the factors of an order into dense polynomials in the backshift operator. Element {@code i} is lag {@code i}. */
public final class LagPolynomials {
    private LagPolynomials() {}

    /** Returns the product of the factors {@code 1 - phi[1] B^s - phi[2] B^2s - ...}. */
    public static double[] expandAr(Order order, double[] coefficients) {
        double[] product = {1};
        for (int i = 0; i < order.factors().size(); i++) {
            Factor factor = order.factors().get(i);
            product = multiply(
                    createFactor(coefficients, order.getArOffset(i), factor.p(), factor.period(), -1), product);
        }
        return product;
    }

    /** Returns the product of the factors {@code 1 + theta[1] B^s + theta[2] B^2s + ...}. */
    public static double[] expandMa(Order order, double[] coefficients) {
        double[] product = {1};
        for (int i = 0; i < order.factors().size(); i++) {
            Factor factor = order.factors().get(i);
            product =
                    multiply(createFactor(coefficients, order.getMaOffset(i), factor.q(), factor.period(), 1), product);
        }
        return product;
    }

    /** Returns a copy of {@code coefficients} in which each of {@code omitted} is the polynomial 1. */
    public static double[] omitPolynomials(double[] coefficients, List<Order.Polynomial> omitted) {
        double[] remaining = coefficients.clone();
        for (Order.Polynomial polynomial : omitted) {
            Arrays.fill(remaining, polynomial.offset(), polynomial.getEnd(), 0);
        }
        return remaining;
    }

    /** Returns the product of the factors {@code (1 - B^s)^d}. */
    public static double[] expandDifferencing(Order order) {
        double[] product = {1};
        for (Factor factor : order.factors()) {
            for (int i = 0; i < factor.d(); i++) {
                product = multiply(createFactor(new double[] {1}, 0, 1, factor.period(), -1), product);
            }
        }
        return product;
    }

    /** Multiplies two polynomials, in time proportional to the non-zero terms of {@code left}. */
    public static double[] multiply(double[] left, double[] right) {
        double[] product = new double[left.length + right.length - 1];
        for (int i = 0; i < left.length; i++) {
            if (left[i] != 0) {
                for (int j = 0; j < right.length; j++) {
                    product[i + j] += left[i] * right[j];
                }
            }
        }
        return product;
    }

    /** Returns the inverse roots of {@code 1 + coefficients[0] z + ...}: the eigenvalues of its companion matrix. */
    public static List<Complex> findInverseRoots(double[] coefficients) {
        int degree = coefficients.length;
        if (degree <= 1) {
            return degree == 0 ? List.of() : List.of(new Complex(-coefficients[0]));
        }
        DMatrixRMaj companion = new DMatrixRMaj(degree, degree);
        for (int i = 0; i < degree; i++) {
            companion.set(0, i, -coefficients[i]);
            if (i > 0) {
                companion.set(i, i - 1, 1);
            }
        }
        EigenDecomposition_F64<DMatrixRMaj> decomposition = DecompositionFactory_DDRM.eig(degree, false, false);
        if (!decomposition.decompose(companion)) {
            // EJML's QR iteration stalls on some sparse polynomials. That of Hipparchus is slower, but has exceptional
            // shifts.
            return List.of(new EigenDecompositionNonSymmetric(new Array2DRowRealMatrix(companion.get2DData(), false))
                    .getEigenvalues());
        }
        return IntStream.range(0, degree)
                .mapToObj(decomposition::getEigenvalue)
                .map(eigenvalue -> new Complex(eigenvalue.real, eigenvalue.imaginary))
                .toList();
    }

    private static double[] createFactor(double[] coefficients, int offset, int degree, int period, int sign) {
        double[] factor = new double[degree * period + 1];
        factor[0] = 1;
        for (int i = 1; i <= degree; i++) {
            factor[i * period] = sign * coefficients[offset + i - 1];
        }
        return factor;
    }
}
