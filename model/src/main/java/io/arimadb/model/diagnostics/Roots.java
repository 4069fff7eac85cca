package io.arimadb.model.diagnostics;

import io.arimadb.model.FittedModel;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order.Polynomial;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.hipparchus.util.MathArrays;

/** The roots of a model's AR and MA polynomials. */
public final class Roots {
    private Roots() {}

    /** Returns the AR and then the MA roots, by period and then by increasing modulus. */
    public static List<Root> compute(FittedModel model) {
        List<Root> roots = new ArrayList<>();
        model.order().getArPolynomials().forEach(ar -> roots.addAll(findRoots("ar", ar, 1, model.coefficients())));
        model.order().getMaPolynomials().forEach(ma -> roots.addAll(findRoots("ma", ma, -1, model.coefficients())));
        return roots;
    }

    private static List<Root> findRoots(String name, Polynomial polynomial, int sign, double[] coefficients) {
        return LagPolynomials.findInverseRoots(MathArrays.scale(-sign, polynomial.copyFrom(coefficients))).stream()
                .filter(inverse -> inverse.norm() > 0)
                .map(inverse -> new Root(
                        name,
                        polynomial.period(),
                        inverse.getReal() / (inverse.norm() * inverse.norm()),
                        inverse.getImaginary() / (inverse.norm() * inverse.norm()),
                        1 / inverse.norm()))
                .sorted(Comparator.comparingDouble(Root::modulus).thenComparingDouble(Root::imaginary))
                .toList();
    }
}
