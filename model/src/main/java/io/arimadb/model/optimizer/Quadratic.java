package io.arimadb.model.optimizer;

import java.util.Arrays;
import org.hipparchus.util.MathArrays;

/** The second-order Taylor expansion of a function at one point. */
public record Quadratic(double value, double[] gradient, double[][] hessian) {
    /** Returns the expansion of the sum of two functions. */
    public Quadratic add(Quadratic other) {
        double[][] hessianSum = new double[hessian.length][];
        Arrays.setAll(hessianSum, i -> MathArrays.ebeAdd(hessian[i], other.hessian[i]));
        return new Quadratic(value + other.value, MathArrays.ebeAdd(gradient, other.gradient), hessianSum);
    }

    /** Returns the change in value that the expansion predicts for {@code step}. */
    double predictChange(double[] step) {
        double change = 0;
        for (int i = 0; i < step.length; i++) {
            double slope = gradient[i];
            for (int j = 0; j < step.length; j++) {
                slope += 0.5 * hessian[i][j] * step[j];
            }
            change += slope * step[i];
        }
        return change;
    }

    /** Returns the expansion in the coordinates {@code indexes} alone. */
    Quadratic selectCoordinates(int[] indexes) {
        double[] subGradient = new double[indexes.length];
        double[][] subHessian = new double[indexes.length][indexes.length];
        for (int i = 0; i < indexes.length; i++) {
            subGradient[i] = gradient[indexes[i]];
            for (int j = 0; j < indexes.length; j++) {
                subHessian[i][j] = hessian[indexes[i]][indexes[j]];
            }
        }
        return new Quadratic(value, subGradient, subHessian);
    }

    boolean isFinite() {
        return Double.isFinite(value + predictChange(new double[gradient.length]));
    }
}
