package io.arimadb.model.diagnostics;

import static com.google.common.base.Verify.verify;

import io.arimadb.model.FittedModel;
import io.arimadb.model.Order.Polynomial;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.ejml.data.DMatrixRMaj;
import org.ejml.dense.row.factory.DecompositionFactory_DDRM;
import org.ejml.interfaces.decomposition.EigenDecomposition_F64;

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

    /** The roots are the reciprocals of the non-zero eigenvalues of the recurrence's companion matrix. */
    private static List<Root> findRoots(String name, Polynomial polynomial, int sign, double[] coefficients) {
        int degree = polynomial.degree();
        DMatrixRMaj companion = new DMatrixRMaj(degree, degree);
        for (int i = 0; i < degree; i++) {
            companion.set(0, i, sign * coefficients[polynomial.offset() + i]);
            if (i > 0) {
                companion.set(i, i - 1, 1);
            }
        }
        EigenDecomposition_F64<DMatrixRMaj> decomposition = DecompositionFactory_DDRM.eig(degree, false, false);
        verify(decomposition.decompose(companion), "eigendecomposition of the %s companion matrix failed", name);
        return IntStream.range(0, degree)
                .mapToObj(decomposition::getEigenvalue)
                .filter(eigenvalue -> eigenvalue.getMagnitude2() > 0)
                .map(eigenvalue -> new Root(
                        name,
                        polynomial.period(),
                        eigenvalue.real / eigenvalue.getMagnitude2(),
                        eigenvalue.imaginary / eigenvalue.getMagnitude2(),
                        1 / eigenvalue.getMagnitude()))
                .sorted(Comparator.comparingDouble(Root::modulus).thenComparingDouble(Root::imaginary))
                .toList();
    }
}
