package io.arimadb.model.start;

import static io.arimadb.model.summary.LagSequences.convolve;
import static io.arimadb.model.summary.LagSequences.dotShifted;
import static io.arimadb.model.summary.LagSequences.reverse;

import io.arimadb.model.LagPolynomials;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.Order.Polynomial;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.summary.LagSequences;
import io.arimadb.model.summary.SeriesSummary;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of the sum of squares that lagged products determine, with its derivatives, at one coefficient vector:
 *
 * <pre>sum over k of taper[k] gamma[k] (phi(B) phi(F) c)[k]</pre>
 *
 * <p>{@code c} holds the lagged products, {@code gamma} is the autocovariance of the filter {@code 1 / theta(B)}, and
 * {@code F} is the forward shift. The AR filter is applied exactly before anything is truncated, and the taper is smooth,
 * so the relative error depends on the MA roots alone, however persistent the series is. All sequences are two-sided,
 * with lag 0 in the middle; reversing one exchanges {@code B} and {@code F}.
 */
final class ToeplitzForm {
    private final Order order;
    private final List<Polynomial> arPolynomials;
    private final List<Polynomial> maPolynomials;
    private final double[] coefficients;
    private final double[] taper;
    private final boolean includesHessian;
    private final double[] gradient;
    private final double[][] hessian;

    private final double[] products;

    /** {@code phi(F) c}. */
    private final double[] halfFiltered;

    /** {@code taper phi(B) phi(F) c}. */
    private final double[] taperedFiltered;

    private final double[] gamma;
    private final double[] taperedGamma;

    /** The derivatives of {@code taperedGamma}, at the indexes of the MA coefficients. */
    private final double[][] taperedGammaDerivatives;

    private ToeplitzForm(
            Order order, double[] coefficients, double[] products, double[] taper, boolean includesHessian) {
        this.includesHessian = includesHessian;
        this.order = order;
        this.coefficients = coefficients;
        this.products = products;
        this.taper = taper;
        arPolynomials = order.getArPolynomials();
        maPolynomials = order.getMaPolynomials();
        gradient = new double[coefficients.length];
        hessian = new double[coefficients.length][coefficients.length];
        taperedGammaDerivatives = new double[coefficients.length][];
        double[] phi = LagPolynomials.expandAr(order, coefficients);
        halfFiltered = reverse(convolve(products, phi));
        taperedFiltered = applyTaper(convolve(halfFiltered, phi));
        double[] impulse = new double[products.length];
        impulse[products.length / 2] = 1;
        gamma = divideByTheta(reverse(divideByTheta(impulse)));
        taperedGamma = applyTaper(gamma.clone());
    }

    /**
     * Evaluates the form for the lags of {@code interior} that {@code taper} covers, which must be zero on its outer {@code
     * order.getArLag()} lags. Derivatives above {@code derivativeOrder} are undefined.
     */
    static Quadratic evaluate(
            Order order,
            double[] coefficients,
            SeriesSummary.Interior interior,
            double[] taper,
            DerivativeOrder derivativeOrder) {
        ModelSpec spec = ModelSpec.inferLayout(order, coefficients.length);
        double shift = spec.getMean(coefficients) - interior.center();
        double[] products = LagSequences.mirror(Arrays.copyOf(interior.products(), taper.length / 2 + 1));
        double productShift = shift * (interior.rowCount() * shift - 2 * interior.sum());
        for (int k = 0; k < products.length; k++) {
            products[k] += productShift;
        }
        ToeplitzForm form =
                new ToeplitzForm(order, coefficients, products, taper, derivativeOrder == DerivativeOrder.HESSIAN);
        if (derivativeOrder != DerivativeOrder.VALUE) {
            form.maPolynomials.forEach(form::differentiateMa);
            form.arPolynomials.forEach(form::differentiateAr);
            if (spec.hasMean()) {
                form.differentiateMean(2 * (interior.rowCount() * shift - interior.sum()), 2.0 * interior.rowCount());
            }
        }
        return new Quadratic(dotShifted(form.gamma, 0, form.taperedFiltered), form.gradient, form.hessian);
    }

    private void differentiateMa(Polynomial first) {
        double[] divided = divide(gamma, first);
        for (int i = first.offset(); i < first.getEnd(); i++) {
            gradient[i] = -2 * dotShifted(divided, first.getLag(i), taperedFiltered);
        }
        if (!includesHessian) {
            return;
        }
        double[] dividedForward = reverse(divided);
        for (int i = first.offset(); i < first.getEnd(); i++) {
            double[] derivative = new double[gamma.length];
            LagSequences.addShifted(divided, first.getLag(i), -1, derivative);
            LagSequences.addShifted(dividedForward, -first.getLag(i), -1, derivative);
            taperedGammaDerivatives[i] = applyTaper(derivative);
        }
        for (Polynomial second : maPolynomials.subList(0, maPolynomials.indexOf(first) + 1)) {
            addHessianBlock(first, second, 1, first.equals(second) ? 4 : 2, divide(divided, second), taperedFiltered);
            addHessianBlock(first, second, -1, 2, reverse(divide(dividedForward, second)), taperedFiltered);
        }
    }

    private void differentiateAr(Polynomial first) {
        double[] otherFactors = expandArWithout(first);
        double[] partlyFiltered = convolve(halfFiltered, otherFactors);
        for (int i = first.offset(); i < first.getEnd(); i++) {
            gradient[i] = -2 * dotShifted(partlyFiltered, first.getLag(i), taperedGamma);
        }
        if (!includesHessian) {
            return;
        }
        for (int i = first.offset(); i < first.getEnd(); i++) {
            for (Polynomial ma : maPolynomials) {
                for (int j = ma.offset(); j < ma.getEnd(); j++) {
                    addToHessian(i, j, -2 * dotShifted(partlyFiltered, first.getLag(i), taperedGammaDerivatives[j]));
                }
            }
        }
        for (Polynomial second : arPolynomials.subList(0, arPolynomials.indexOf(first) + 1)) {
            double[] forward = reverse(convolve(products, expandArWithout(second)));
            addHessianBlock(first, second, -1, 2, convolve(forward, otherFactors), taperedGamma);
            if (!first.equals(second)) {
                addHessianBlock(
                        first, second, 1, 2, convolve(halfFiltered, expandArWithout(first, second)), taperedGamma);
            }
        }
    }

    /** The mean adds one constant to all products; {@code slope} and {@code curvature} are that constant's derivatives. */
    private void differentiateMean(double slope, double curvature) {
        int meanIndex = coefficients.length - 1;
        double arGain = sum(expandArWithout());
        double maPower = sum(taperedGamma);
        gradient[meanIndex] = slope * arGain * arGain * maPower;
        if (!includesHessian) {
            return;
        }
        hessian[meanIndex][meanIndex] = curvature * arGain * arGain * maPower;
        for (Polynomial ar : arPolynomials) {
            double otherGain = sum(expandArWithout(ar));
            for (int i = ar.offset(); i < ar.getEnd(); i++) {
                addToHessian(meanIndex, i, -2 * slope * arGain * otherGain * maPower);
            }
        }
        for (Polynomial ma : maPolynomials) {
            for (int i = ma.offset(); i < ma.getEnd(); i++) {
                addToHessian(meanIndex, i, slope * arGain * arGain * sum(taperedGammaDerivatives[i]));
            }
        }
    }

    /** Adds {@code factor <B^(lag(i) + direction lag(j)) left, right>} for each unordered pair of coefficients. */
    private void addHessianBlock(
            Polynomial first, Polynomial second, int direction, double factor, double[] left, double[] right) {
        // Within one polynomial, many pairs have the same lag.
        Map<Integer, Double> dotsByLag = new HashMap<>();
        for (int i = first.offset(); i < first.getEnd(); i++) {
            for (int j = second.offset(); j < Math.min(second.getEnd(), i + 1); j++) {
                int pairLag = first.getLag(i) + direction * second.getLag(j);
                addToHessian(i, j, factor * dotsByLag.computeIfAbsent(pairLag, lag -> dotShifted(left, lag, right)));
            }
        }
    }

    private void addToHessian(int i, int j, double value) {
        hessian[i][j] += value;
        hessian[j][i] = hessian[i][j];
    }

    private double[] expandArWithout(Polynomial... omitted) {
        return LagPolynomials.expandAr(order, LagPolynomials.omitPolynomials(coefficients, List.of(omitted)));
    }

    private double[] divideByTheta(double[] sequence) {
        double[] result = sequence;
        for (Polynomial polynomial : maPolynomials) {
            result = divide(result, polynomial);
        }
        return result;
    }

    private double[] divide(double[] sequence, Polynomial polynomial) {
        return LagSequences.filterRecursively(sequence, polynomial.copyFrom(coefficients), polynomial.period());
    }

    private double[] applyTaper(double[] sequence) {
        for (int k = 0; k < sequence.length; k++) {
            sequence[k] *= taper[k];
        }
        return sequence;
    }

    private static double sum(double[] values) {
        return LagSequences.sum(values, 0, values.length);
    }
}
