package io.arimadb.model.start;

import io.arimadb.model.optimizer.Quadratic;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/**
 * Variables for a polynomial's coefficients. With {@code D = 1 - B}, variable {@code k} multiplies {@code B D^k}, or
 * {@code B^(1 + k - depth) D^depth} from {@code k = depth} on. So only variable 0 changes the polynomial's value at 1.
 *
 * <p>A root next to 1 makes the curvature along that value larger than the others by many orders of magnitude. Every
 * derivative by the coefficients contains it, so in doubles they lose the other curvatures. These variables keep them apart.
 *
 * @param offset the index of the first coefficient in a coefficient vector
 * @param depth how many roots may be next to 1; with 0, the variables are the coefficients
 */
record DeltaBasis(int offset, int degree, int depth) {
    /** Returns the coefficients as functions of the variables, which have the jet indexes from {@code firstVariable}. */
    Jet[] differentiateCoefficients(double[] coefficients, int firstVariable) {
        Jet[] jets = new Jet[degree];
        for (int index = 0; index < degree; index++) {
            jets[index] = Jet.ofConstant(coefficients[offset + index]);
            for (int k = index; k < Math.min(degree, index + depth + 1); k++) {
                jets[index].accumulate(computeWeight(k, index), Jet.ofVariable(firstVariable + k, 0));
            }
        }
        return jets;
    }

    /** Returns {@code 1 + sign * (sum of the coefficients)} without cancellation, for a {@code depth} above 0. */
    Jet differentiateValueAtOne(double[] coefficients, int sign, int firstVariable) {
        DD value = DD.ONE;
        for (int index = 0; index < degree; index++) {
            value = value.add(sign * coefficients[offset + index]);
        }
        Jet jet = Jet.ofConstant(value.doubleValue());
        return degree == 0 ? jet : jet.accumulate(sign, Jet.ofVariable(firstVariable, 0));
    }

    /** Converts derivatives by the variables to derivatives by the coefficients, in double-double. */
    Quadratic toCoefficients(Quadratic expansion) {
        if (depth == 0 || degree < 2) {
            return expansion;
        }
        DD[][] rows =
                Arrays.stream(expansion.preciseHessian()).map(this::convertRow).toArray(DD[][]::new);
        DD[][] hessian = new DD[rows.length][];
        Arrays.setAll(
                hessian, i -> convertRow(Arrays.stream(rows).map(row -> row[i]).toArray(DD[]::new)));
        return new Quadratic(expansion.preciseValue(), convertRow(expansion.preciseGradient()), hessian);
    }

    /** Solves the triangular system of the weights, whose diagonal elements are 1 or -1. */
    private DD[] convertRow(DD[] derivatives) {
        DD[] converted = derivatives.clone();
        for (int k = 1; k < degree; k++) {
            DD remainder = derivatives[offset + k];
            for (int index = Math.max(0, k - depth); index < k; index++) {
                remainder = remainder.subtract(converted[offset + index].multiply(computeWeight(k, index)));
            }
            converted[offset + k] = remainder.multiply(computeWeight(k, k));
        }
        return converted;
    }

    /** Returns the derivative of the coefficient at {@code index} by variable {@code k}, for those that it changes. */
    private double computeWeight(int k, int index) {
        int power = Math.min(k, depth);
        double weight = 1;
        for (int lag = 1; lag <= index - (k - power); lag++) {
            weight = -weight * (power - lag + 1) / lag;
        }
        return weight;
    }
}
