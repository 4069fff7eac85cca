package io.arimadb.model.optimizer;

import static io.arimadb.model.DoubleDoubles.computeDot;

import io.arimadb.model.DoubleDoubles;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/**
 * The second-order Taylor expansion of a function at one point. It is held in double-double, because the condition number
 * of a Hessian can exceed 1e16.
 */
public record Quadratic(DD preciseValue, DD[] preciseGradient, DD[][] preciseHessian) {
    public Quadratic(double value, double[] gradient, double[][] hessian) {
        this(DD.of(value), DoubleDoubles.fromDoubles(gradient), DoubleDoubles.fromDoubles(hessian));
    }

    public double value() {
        return preciseValue.hi();
    }

    public double[] gradient() {
        return DoubleDoubles.getHighParts(preciseGradient);
    }

    public double[][] hessian() {
        return DoubleDoubles.getHighParts(preciseHessian);
    }

    /** Returns the expansion of the sum of two functions. */
    public Quadratic add(Quadratic other) {
        DD[][] hessianSum = new DD[getDimension()][];
        Arrays.setAll(hessianSum, i -> addVectors(preciseHessian[i], other.preciseHessian[i]));
        return new Quadratic(
                preciseValue.add(other.preciseValue), addVectors(preciseGradient, other.preciseGradient), hessianSum);
    }

    public Quadratic subtract(Quadratic other) {
        DD[][] negatedHessian =
                Arrays.stream(other.preciseHessian).map(Quadratic::negateVector).toArray(DD[][]::new);
        return add(new Quadratic(other.preciseValue.negate(), negateVector(other.preciseGradient), negatedHessian));
    }

    /** Returns the expansion of this quadratic function at a point that is {@code step} away. */
    public Quadratic moveBy(double[] step) {
        return moveBy(DoubleDoubles.fromDoubles(step));
    }

    Quadratic moveBy(DD[] vector) {
        DD[] gradient = new DD[vector.length];
        Arrays.setAll(gradient, i -> preciseGradient[i].add(computeDot(preciseHessian[i], vector)));
        DD change = computeDot(preciseGradient, vector)
                .add(computeDot(gradient, vector))
                .multiply(0.5);
        return new Quadratic(preciseValue.add(change), gradient, preciseHessian);
    }

    int getDimension() {
        return preciseGradient.length;
    }

    /** Returns the expansion in the coordinates {@code indexes} alone. */
    Quadratic selectCoordinates(int[] indexes) {
        DD[][] subHessian = new DD[indexes.length][];
        Arrays.setAll(subHessian, i -> selectElements(preciseHessian[indexes[i]], indexes));
        return new Quadratic(preciseValue, selectElements(preciseGradient, indexes), subHessian);
    }

    boolean isFinite() {
        return moveBy(new double[getDimension()]).preciseValue.isFinite();
    }

    private static DD[] selectElements(DD[] vector, int[] indexes) {
        DD[] selected = new DD[indexes.length];
        Arrays.setAll(selected, i -> vector[indexes[i]]);
        return selected;
    }

    private static DD[] negateVector(DD[] vector) {
        return Arrays.stream(vector).map(DD::negate).toArray(DD[]::new);
    }

    private static DD[] addVectors(DD[] left, DD[] right) {
        DD[] sum = new DD[left.length];
        Arrays.setAll(sum, i -> left[i].add(right[i]));
        return sum;
    }
}
