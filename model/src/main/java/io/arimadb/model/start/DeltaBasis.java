package io.arimadb.model.start;

import io.arimadb.model.optimizer.Quadratic;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/**
 * The variables {@code c} of an MA polynomial {@code theta = D^q + sum of c[k] B D^k}, with {@code D = 1 - B}.
 *
 * <p>A root next to 1 makes the curvature along {@code c[0] = theta(1)} larger than the others by many orders of magnitude.
 * Every derivative by the MA coefficients contains it, so in doubles they lose the other curvatures. These variables keep
 * them apart.
 *
 * @param offset the index of the first MA coefficient in a coefficient vector
 * @param degree q
 */
record DeltaBasis(int offset, int degree) {
    /** Returns the MA coefficient at {@code index} as a function of {@code c}, which are the first variables of the jet. */
    Jet differentiateCoefficient(int index, double value) {
        Jet coefficient = Jet.ofConstant(value);
        for (int k = index; k < degree; k++) {
            coefficient.accumulate(computeWeight(k, index), Jet.ofVariable(k, 0));
        }
        return coefficient;
    }

    /** Converts derivatives by {@code c} to derivatives by the MA coefficients, in double-double. */
    Quadratic toCoefficients(Quadratic expansion) {
        DD[][] rows =
                Arrays.stream(expansion.preciseHessian()).map(this::convertRow).toArray(DD[][]::new);
        DD[][] hessian = new DD[rows.length][];
        Arrays.setAll(
                hessian, i -> convertRow(Arrays.stream(rows).map(row -> row[i]).toArray(DD[]::new)));
        return new Quadratic(expansion.preciseValue(), convertRow(expansion.preciseGradient()), hessian);
    }

    private DD[] convertRow(DD[] derivatives) {
        DD[] converted = derivatives.clone();
        for (int index = 0; index < degree; index++) {
            DD sum = DD.ZERO;
            for (int k = 0; k <= index; k++) {
                sum = sum.add(derivatives[offset + k].multiply(computeWeight(index, k)));
            }
            converted[offset + index] = sum;
        }
        return converted;
    }

    /** Returns the coefficient of {@code B^lag} in {@code D^power}. The matrix of these weights is its own inverse. */
    private static double computeWeight(int power, int lag) {
        return lag == 0 ? 1 : -computeWeight(power, lag - 1) * (power - lag + 1) / lag;
    }
}
