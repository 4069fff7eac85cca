package io.arimadb.model;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * An independent conditional sum of squares estimator. It uses no class of the product and none of its methods: it
 * expands the polynomials, differentiates by the adjoint recurrence, takes the Hessian by finite differences and runs
 * undamped Newton in the coefficients.
 */
public final class Oracle {
    private static final Pattern FACTOR = Pattern.compile("\\((\\d+),(\\d+),(\\d+)\\)(?:\\[(\\d+)])?");
    private static final double DIFFERENCE_STEP = 1e-7;
    private static final int NEWTON_STEP_COUNT = 3;

    private record Term(int p, int d, int q, int period) {}

    private final List<Term> terms;
    private final int meanIndex;
    private final double[] differenced;

    public Oracle(double[] values, String order) {
        terms = FACTOR.matcher(order)
                .results()
                .map(match -> new Term(
                        Integer.parseInt(match.group(1)),
                        Integer.parseInt(match.group(2)),
                        Integer.parseInt(match.group(3)),
                        match.group(4) == null ? 1 : Integer.parseInt(match.group(4))))
                .toList();
        meanIndex = terms.stream().mapToInt(term -> term.p() + term.q()).sum();
        double[] series = values;
        for (Term term : terms) {
            for (int i = 0; i < term.d(); i++) {
                double[] previous = series;
                series = IntStream.range(term.period(), previous.length)
                        .mapToDouble(t -> previous[t] - previous[t - term.period()])
                        .toArray();
            }
        }
        differenced = series;
    }

    /** Returns the stationary point next to {@code start}. It differs from {@code start} by the error of the latter. */
    public double[] refineMinimum(double[] start) {
        double[] coefficients = start.clone();
        for (int step = 0; step < NEWTON_STEP_COUNT; step++) {
            double[] gradient = computeGradient(coefficients);
            double[][] system = new double[start.length][start.length + 1];
            for (int j = 0; j < start.length; j++) {
                double[] shifted = coefficients.clone();
                double unit = j == meanIndex ? Math.abs(differenced[1] - differenced[0]) : 1;
                shifted[j] += Math.max(DIFFERENCE_STEP * unit, Math.ulp(shifted[j]));
                double[] shiftedGradient = computeGradient(shifted);
                for (int i = 0; i < start.length; i++) {
                    system[i][j] = (shiftedGradient[i] - gradient[i]) / (shifted[j] - coefficients[j]);
                }
                system[j][start.length] = gradient[j];
            }
            eliminateRows(system);
            Arrays.setAll(coefficients, i -> coefficients[i] - system[i][start.length] / system[i][i]);
        }
        return coefficients;
    }

    public double computeSumOfSquares(double[] coefficients) {
        return Arrays.stream(computeResiduals(coefficients)).map(e -> e * e).sum();
    }

    public double computeLogLikelihood(double[] coefficients) {
        double variance = computeSumOfSquares(coefficients)
                / (differenced.length - expand(coefficients, true, -1).lastKey());
        return -differenced.length / 2.0 * (1 + Math.log(2 * Math.PI * variance));
    }

    /** Returns one residual per differenced value. */
    public double[] computeResiduals(double[] coefficients) {
        TreeMap<Integer, Double> ar = expand(coefficients, true, -1);
        return solveRecurrence(expand(coefficients, false, -1), applyFilter(ar, center(coefficients), ar.lastKey()));
    }

    private double[] computeGradient(double[] coefficients) {
        TreeMap<Integer, Double> ar = expand(coefficients, true, -1);
        double[] residuals = computeResiduals(coefficients);
        double[] adjoint = reverse(solveRecurrence(expand(coefficients, false, -1), reverse(residuals)));
        double arGain = ar.values().stream().mapToDouble(weight -> weight).sum();
        double[] centered = center(coefficients);
        double[] gradient = new double[coefficients.length];
        for (int i = 0; i < gradient.length; i++) {
            double[] arPart = applyFilter(expand(coefficients, true, i), centered, 0);
            double[] maPart = applyFilter(expand(coefficients, false, i), residuals, 0);
            double meanPart = i == meanIndex ? arGain : 0;
            gradient[i] = IntStream.range(ar.lastKey(), residuals.length)
                    .mapToDouble(t -> 2 * adjoint[t] * (arPart[t] - maPart[t] - meanPart))
                    .sum();
        }
        return gradient;
    }

    /** Returns the AR or MA polynomial by lag, or its derivative by one coefficient unless {@code derivativeIndex} is -1. */
    @SuppressWarnings("NonApiType")
    private TreeMap<Integer, Double> expand(double[] coefficients, boolean isAr, int derivativeIndex) {
        TreeMap<Integer, Double> product = new TreeMap<>(Map.of(0, 1.0));
        boolean isZero = derivativeIndex >= 0;
        int offset = 0;
        for (Term term : terms) {
            int first = offset + (isAr ? 0 : term.p());
            int degree = isAr ? term.p() : term.q();
            double sign = isAr ? -1 : 1;
            Map<Integer, Double> factor = new TreeMap<>();
            if (derivativeIndex >= first && derivativeIndex < first + degree) {
                factor.put((derivativeIndex - first + 1) * term.period(), sign);
                isZero = false;
            } else {
                factor.put(0, 1.0);
                IntStream.range(0, degree)
                        .forEach(i -> factor.put((i + 1) * term.period(), sign * coefficients[first + i]));
            }
            TreeMap<Integer, Double> next = new TreeMap<>();
            product.forEach((lag, weight) ->
                    factor.forEach((otherLag, other) -> next.merge(lag + otherLag, weight * other, Double::sum)));
            product = next;
            offset += term.p() + term.q();
        }
        return isZero ? new TreeMap<>() : product;
    }

    private double[] center(double[] coefficients) {
        double mean = coefficients.length > meanIndex ? coefficients[meanIndex] : 0;
        return Arrays.stream(differenced).map(value -> value - mean).toArray();
    }

    private static double[] applyFilter(Map<Integer, Double> polynomial, double[] input, int firstIndex) {
        double[] output = new double[input.length];
        polynomial.forEach((lag, weight) -> {
            for (int t = Math.max(firstIndex, lag); t < input.length; t++) {
                output[t] += weight * input[t - lag];
            }
        });
        return output;
    }

    private static double[] solveRecurrence(Map<Integer, Double> polynomial, double[] input) {
        int[] lags = polynomial.keySet().stream().mapToInt(lag -> lag).toArray();
        double[] weights =
                polynomial.values().stream().mapToDouble(weight -> weight).toArray();
        double[] output = input.clone();
        for (int t = 0; t < output.length; t++) {
            for (int i = 1; i < lags.length && lags[i] <= t; i++) {
                output[t] -= weights[i] * output[t - lags[i]];
            }
        }
        return output;
    }

    private static double[] reverse(double[] values) {
        return IntStream.range(0, values.length)
                .mapToDouble(i -> values[values.length - 1 - i])
                .toArray();
    }

    /** Gauss-Jordan elimination; a positive definite matrix needs no pivoting. */
    private static void eliminateRows(double[][] system) {
        for (int pivot = 0; pivot < system.length; pivot++) {
            for (int row = 0; row < system.length; row++) {
                double factor = row == pivot ? 0 : system[row][pivot] / system[pivot][pivot];
                for (int column = 0; column <= system.length; column++) {
                    system[row][column] -= factor * system[pivot][column];
                }
            }
        }
    }
}
