package io.arimadb.model.optimizer;

import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.hipparchus.util.MathArrays;

/**
 * The minimum of a local model within a radius, with some coordinates held at their bound.
 *
 * @param vector zero in all elements but {@code freeIndexes}
 */
public record Step(LocalModel model, int[] freeIndexes, double[] vector, TrustRegion.Solution solution) {
    private static final int BISECTION_COUNT = 40;

    /** Shorter parts of a step could alternate between two bounds forever. */
    private static final double MIN_EXIT_FRACTION = 1e-3;

    /**
     * Holds all coordinates that are at their bound, then releases those that the model pulls inward at the end of the
     * step. The gradient at its start would not do: in a narrow valley it points at the valley's floor.
     *
     * @param models gives the local model, depending on whether the mean is held
     */
    static Step compute(
            ParameterTransform transform, double[] point, Function<Boolean, LocalModel> models, double radius) {
        boolean[] isHeld = new boolean[point.length];
        for (int i = 0; i < point.length; i++) {
            isHeld[i] = transform.isAtBound(point, i);
        }
        Step step = solveSubproblem(transform, models, isHeld, radius);
        for (int i = 0; i < point.length; i++) {
            if (isHeld[i] && step.computeEndGradient()[i] * point[i] > 0) {
                isHeld[i] = false;
                Step released = solveSubproblem(transform, models, isHeld, radius);
                isHeld[i] = Arrays.stream(released.freeIndexes)
                        .anyMatch(index -> transform.isAtBound(point, index)
                                && released.model.movesOutward(released.vector, index));
                step = isHeld[i] ? step : released;
            }
        }
        return step;
    }

    private static Step solveSubproblem(
            ParameterTransform transform, Function<Boolean, LocalModel> models, boolean[] isHeld, double radius) {
        LocalModel model = models.apply(transform.hasMean() && isHeld[isHeld.length - 1]);
        int[] freeIndexes =
                IntStream.range(0, isHeld.length).filter(i -> !isHeld[i]).toArray();
        TrustRegion.Solution solution =
                TrustRegion.solveSubproblem(model.getObjective().selectCoordinates(freeIndexes), radius);
        double[] vector = new double[isHeld.length];
        for (int i = 0; i < freeIndexes.length; i++) {
            vector[freeIndexes[i]] = solution.step()[i];
        }
        return new Step(model, freeIndexes, vector, solution);
    }

    /** Returns whether the step is the unconstrained minimum in the free coordinates. */
    boolean isNewton() {
        return solution.isNewton();
    }

    public double getLength() {
        return MathArrays.safeNorm(vector);
    }

    /** Returns the model's gradient at the end of the step: for a held coordinate, its Lagrange multiplier. */
    double[] computeEndGradient() {
        return model.getObjective().moveBy(vector).gradient();
    }

    double predictDecrease(double[] target) {
        return -model.getObjective().moveBy(model.computeStepTo(target)).value();
    }

    /** Returns the end of the step. If that is outside the box, returns the better of its projection and its exit point. */
    double[] findTarget(ParameterTransform transform) {
        double[] end = model.addStep(vector);
        double[] projection = transform.clampToBox(end);
        if (Arrays.equals(end, projection)) {
            return end;
        }
        double insideFraction = 0;
        double outsideFraction = 1;
        for (int i = 0; i < BISECTION_COUNT; i++) {
            double fraction = (insideFraction + outsideFraction) / 2;
            double[] middle = model.addStep(MathArrays.scale(fraction, vector));
            if (Arrays.equals(middle, transform.clampToBox(middle))) {
                insideFraction = fraction;
            } else {
                outsideFraction = fraction;
                end = middle;
            }
        }
        double[] exit = transform.clampToBox(end);
        return insideFraction >= MIN_EXIT_FRACTION && predictDecrease(exit) > predictDecrease(projection)
                ? exit
                : projection;
    }
}
