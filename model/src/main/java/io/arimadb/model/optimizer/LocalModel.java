package io.arimadb.model.optimizer;

import static io.arimadb.model.DoubleDoubles.computeDot;
import static java.util.Objects.requireNonNull;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order.Polynomial;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;

/**
 * The quadratic model of {@code ln(SSE) / 2} in the steps from one point, and the points that those steps lead to.
 *
 * <p>A step's AR and MA elements are coordinates of the {@link ParameterTransform}. Its last element changes the
 * <i>intercept</i>, the mean's coordinate times the AR gain, unless the mean is held at its bound. The residuals are linear
 * in the intercept and the AR coefficients together, whereas the best mean diverges as an AR root approaches 1.
 */
final class LocalModel {
    private final ParameterTransform transform;
    private final double[] point;
    private final Quadratic sumOfSquares;
    private final boolean isLinearized;
    private final boolean usesIntercept;
    private final int meanIndex;
    private final DD arGain;

    /** The derivatives of the coefficients, a row per element of a step. */
    private final DD[][] jacobian;

    private final Map<Polynomial, PartialAutocorrelations> maps = new HashMap<>();
    private final Quadratic objective;

    /**
     * Converts {@code sumOfSquares}, the expansion in coefficients at {@code point}.
     *
     * @param isLinearized whether steps follow a straight line in the AR and MA coefficients, not in the coordinates. The
     *     model is then that of the SSE divided by twice its value: the logarithm is concave on the walls of a narrow
     *     valley, where the SSE is nearly quadratic in the coefficients
     */
    LocalModel(
            ParameterTransform transform,
            double[] point,
            Quadratic sumOfSquares,
            boolean isLinearized,
            boolean holdsMean) {
        this.transform = transform;
        this.point = point;
        this.sumOfSquares = sumOfSquares;
        this.isLinearized = isLinearized;
        usesIntercept = transform.hasMean() && !holdsMean;
        meanIndex = point.length - 1;
        arGain = usesIntercept ? transform.computeArGain(point) : DD.ONE;
        jacobian = DoubleDoubles.createZeroMatrix(point.length);
        // The second derivatives of the coefficients, weighted by the gradient of the SSE.
        DD[][] curvature = DoubleDoubles.createZeroMatrix(point.length);
        transform.getPolynomials().forEach(this::differentiatePolynomial);
        if (transform.hasMean()) {
            jacobian[meanIndex][meanIndex] = arGain.reciprocal().multiply(transform.getScale(meanIndex));
        }
        if (usesIntercept) {
            differentiateMean(curvature);
        }
        transform.getPolynomials().forEach(polynomial -> addCurvature(polynomial, curvature));
        objective = convertExpansion(curvature);
    }

    double[] getPoint() {
        return point;
    }

    Quadratic getSumOfSquares() {
        return sumOfSquares;
    }

    /** Returns the model, whose value at the point is 0. */
    Quadratic getObjective() {
        return objective;
    }

    DD[][] getJacobian() {
        return jacobian;
    }

    /** Returns the decrease of the modeled function at a point with the expansion {@code trial}; minus infinity if that is invalid. */
    double measureDecrease(Quadratic trial) {
        if (!trial.isFinite() || trial.value() <= 0) {
            return Double.NEGATIVE_INFINITY;
        }
        double relativeChange =
                trial.preciseValue().subtract(sumOfSquares.preciseValue()).hi() / sumOfSquares.value();
        return -0.5 * (isLinearized ? relativeChange : StrictMath.log1p(relativeChange));
    }

    /** Returns the first-order change of the coefficient at {@code index} along {@code step}. */
    DD predictCoefficientChange(DD[] step, int index) {
        DD[] column = new DD[step.length];
        Arrays.setAll(column, i -> jacobian[i][index]);
        return computeDot(column, step);
    }

    /** Returns whether {@code step} starts by moving the coordinate at {@code index} away from 0. */
    boolean movesOutward(double[] step, int index) {
        double change = transform.isMean(index)
                ? predictCoefficientChange(DoubleDoubles.fromDoubles(step), index)
                        .hi()
                : step[index];
        return change * point[index] > 0;
    }

    /** Returns the end of {@code step} on a straight line in the coordinates. It may be outside the box. */
    double[] addStep(double[] step) {
        return convertIntercept(MathArrays.ebeAdd(point, step), step);
    }

    /** The inverse of {@link #addStep}. */
    double[] computeStepTo(double[] target) {
        double[] step = MathArrays.ebeSubtract(target, point);
        if (usesIntercept) {
            step[meanIndex] = transform
                    .computeArGain(target)
                    .multiply(target[meanIndex])
                    .subtract(arGain.multiply(point[meanIndex]))
                    .hi();
        }
        return step;
    }

    /**
     * Returns the end of the step to {@code target} on a straight line in the AR and MA coefficients. Coordinates that
     * start or end at their bound are those of {@code target}.
     */
    double[] followTangent(double[] target) {
        double[] step = computeStepTo(target);
        DD[] preciseStep = DoubleDoubles.fromDoubles(step);
        DD[] coefficients = transform.toPreciseCoefficients(point);
        Arrays.setAll(coefficients, i -> coefficients[i].add(predictCoefficientChange(preciseStep, i)));
        double[] result = transform.toPoint(coefficients);
        Arrays.setAll(
                result, i -> transform.isAtBound(point, i) || transform.isAtBound(target, i) ? target[i] : result[i]);
        return transform.hasMean() && transform.isAtBound(target, meanIndex)
                ? result
                : transform.clampToBox(convertIntercept(result, step));
    }

    /** Sets the mean's coordinate in {@code target} from the intercept at the end of {@code step}. */
    private double[] convertIntercept(double[] target, double[] step) {
        if (usesIntercept) {
            target[meanIndex] = arGain.multiply(point[meanIndex])
                    .add(step[meanIndex])
                    .divide(transform.computeArGain(target))
                    .hi();
        }
        return target;
    }

    private void differentiatePolynomial(Polynomial polynomial) {
        PartialAutocorrelations map = new PartialAutocorrelations(ParameterTransform.toPartials(point, polynomial));
        maps.put(polynomial, map);
        for (int i = 0, offset = polynomial.offset(); i < polynomial.degree(); i++) {
            DD slope = PartialAutocorrelations.computeSquareComplement(map.getPartial(i));
            for (int j = 0; j < polynomial.degree(); j++) {
                jacobian[offset + i][offset + j] =
                        map.getDerivative(i)[j].multiply(slope).multiply(transform.getScale(offset + j));
            }
        }
    }

    /**
     * A linearized step bends only to keep coordinates at their bound, so its curvature is weighted by the part of the
     * gradient that those coordinates have.
     */
    private void addCurvature(Polynomial polynomial, DD[][] curvature) {
        PartialAutocorrelations map = requireNonNull(maps.get(polynomial));
        int offset = polynomial.offset();
        DD[] slopes = new DD[polynomial.degree()];
        DD[] weights = new DD[polynomial.degree()];
        Arrays.setAll(slopes, i -> PartialAutocorrelations.computeSquareComplement(map.getPartial(i)));
        if (isLinearized) {
            Arrays.setAll(
                    weights,
                    i -> transform.isAtBound(point, offset + i)
                            ? computeDot(jacobian[offset + i], sumOfSquares.preciseGradient())
                                    .divide(slopes[i])
                            : DD.ZERO);
            weights = map.findWeights(weights);
        } else {
            Arrays.setAll(
                    weights, i -> sumOfSquares.preciseGradient()[offset + i].multiply(transform.getScale(offset + i)));
        }
        DD[][] weightedHessian = map.computeWeightedHessian(weights);
        for (int i = 0; i < slopes.length; i++) {
            for (int j = 0; j <= i; j++) {
                DD element = j < i
                        ? weightedHessian[i][j].multiply(slopes[j])
                        : computeDot(map.getDerivative(i), weights)
                                .multiply(map.getPartial(i))
                                .multiply(-2);
                curvature[offset + i][offset + j] = curvature[offset + i][offset + j].add(element.multiply(slopes[i]));
            }
        }
    }

    /**
     * At a fixed intercept the mean's offset is inversely proportional to the AR gain, which is the product of {@code 1 -
     * r} over the AR partial autocorrelations. So its logarithm has the derivative {@code 1 + r} by each coordinate.
     */
    private void differentiateMean(DD[][] curvature) {
        DD offset = DD.ofProduct(point[meanIndex], transform.getScale(meanIndex));
        DD meanSlope = sumOfSquares.preciseGradient()[meanIndex];
        DD weight = offset.multiply(meanSlope);
        DD[] rates = DoubleDoubles.createZeros(meanIndex);
        for (Polynomial polynomial : transform.getArPolynomials()) {
            for (int i = polynomial.offset(); i < polynomial.getEnd(); i++) {
                DD partial = requireNonNull(maps.get(polynomial)).getPartial(i - polynomial.offset());
                rates[i] = partial.add(1);
                jacobian[i][meanIndex] = offset.multiply(rates[i]);
                curvature[meanIndex][i] =
                        jacobian[meanIndex][meanIndex].multiply(rates[i]).multiply(meanSlope);
                DD weightedRate = weight.multiply(rates[i]);
                for (int j = 0; j <= i; j++) {
                    int multiplicity = isLinearized && j >= polynomial.offset() ? 2 : 1;
                    curvature[i][j] =
                            curvature[i][j].add(weightedRate.multiply(rates[j]).multiply(multiplicity));
                }
                if (!isLinearized) {
                    curvature[i][i] = curvature[i][i].add(weightedRate.multiply(DD.ONE.subtract(partial)));
                }
            }
        }
    }

    /** Applies the chain rule, given the lower triangle of {@code curvature}. */
    private Quadratic convertExpansion(DD[][] curvature) {
        DD factor = sumOfSquares.preciseValue().reciprocal().multiply(0.5);
        DD[] gradient = new DD[point.length];
        DD[][] hessian = new DD[point.length][point.length];
        DD[] product = new DD[point.length];
        for (int i = 0; i < point.length; i++) {
            gradient[i] =
                    computeDot(jacobian[i], sumOfSquares.preciseGradient()).multiply(factor);
            for (int j = 0; j < point.length; j++) {
                product[j] = computeDot(sumOfSquares.preciseHessian()[j], jacobian[i]);
            }
            DD doubledSlope = isLinearized ? DD.ZERO : gradient[i].multiply(2);
            for (int j = 0; j <= i; j++) {
                hessian[i][j] = computeDot(jacobian[j], product)
                        .add(curvature[i][j])
                        .multiply(factor)
                        .subtract(doubledSlope.multiply(gradient[j]));
                hessian[j][i] = hessian[i][j];
            }
        }
        return new Quadratic(DD.ZERO, gradient, hessian);
    }
}
