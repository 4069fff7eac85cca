package io.arimadb.model.likelihood.filter;

import io.arimadb.model.DoubleDoubles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.numbers.core.DD;

/**
 * Solves {@code x[k] - sum weights[i] x[|k - 1 - i|] = c[k]}, the equations of an autoregression's autocovariances, in quadratic
 * time. Subtracting a multiple of the equations in reverse order lowers the polynomial's degree by one, as in the Schur-Cohn test.
 */
final class YuleWalker {
    /** The polynomial of each degree, from the highest. */
    private final List<Polynomial> polynomials = new ArrayList<>();

    /** Takes 16 bytes a coefficient, where an array of {@link DD} takes 40. */
    private record Polynomial(double[] highParts, double[] lowParts) {
        Polynomial(DD[] coefficients) {
            this(DoubleDoubles.getHighParts(coefficients), DoubleDoubles.getLowParts(coefficients));
        }

        DD[] toCoefficients() {
            DD[] coefficients = new DD[highParts.length];
            Arrays.setAll(coefficients, lag -> DD.ofSum(highParts[lag], lowParts[lag]));
            return coefficients;
        }
    }

    YuleWalker(DD[] weights, int degree) {
        DD[] polynomial = new DD[degree + 1];
        Arrays.setAll(polynomial, lag -> lag == 0 ? DD.ONE : weights[lag - 1].negate());
        polynomials.add(new Polynomial(polynomial));
        while (polynomial.length > 1) {
            polynomial = reduceDegree(polynomial, polynomial);
            polynomials.add(new Polynomial(polynomial));
        }
    }

    /** Returns whether all roots of the polynomial are outside the unit circle. */
    boolean isStationary() {
        return polynomials.stream().allMatch(polynomial -> polynomial.highParts[0] > 0);
    }

    /** {@code rightSide} must be longer than the degree, and the solution has its length. */
    DD[] solve(DD[] rightSide) {
        int degree = polynomials.size() - 1;
        DD[] solution = rightSide.clone();
        for (Polynomial polynomial : polynomials.subList(0, degree)) {
            DD[] reduced = reduceDegree(solution, polynomial.toCoefficients());
            System.arraycopy(reduced, 0, solution, 0, reduced.length);
        }
        for (int k = 0; k < solution.length; k++) {
            DD[] polynomial = polynomials.get(Math.max(0, degree - k)).toCoefficients();
            for (int lag = 1; lag < polynomial.length; lag++) {
                solution[k] = solution[k].subtract(polynomial[lag].multiply(solution[k - lag]));
            }
            solution[k] = solution[k].divide(polynomial[0]);
        }
        return solution;
    }

    private static DD[] reduceDegree(DD[] values, DD[] polynomial) {
        int degree = polynomial.length - 1;
        DD reflection = polynomial[degree].divide(polynomial[0]);
        DD[] reduced = new DD[degree];
        Arrays.setAll(reduced, i -> values[i].subtract(reflection.multiply(values[degree - i])));
        return reduced;
    }
}
