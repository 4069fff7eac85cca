package io.arimadb.model.regression;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The products of the one-step errors of some regressors and, last, of a response, with their Cholesky factorization. It solves the
 * generalized least-squares problem at fixed AR and MA coefficients.
 */
final class GramMatrix {
    /** A regressor that keeps a smaller share of its energy beside the earlier ones depends on them. */
    private static final double MIN_INDEPENDENT_SHARE = 1e-10;

    /** A regressor that keeps a smaller share of its energy in the filter consists of rounding errors. */
    private static final double MIN_FILTERED_SHARE = 1e-24;

    /** A dependency's smaller terms are not reported, relative to the dependent regressor. */
    private static final double MIN_REPORTED_WEIGHT = 1e-3;

    private final double[][] products;
    private final double[] rawSquares;

    /** The rows of the lower triangular factor. It ends with the first dependent regressor, if there is one. */
    private final double[][] factor;

    private int independentCount;

    /** @param products the lower triangle */
    GramMatrix(double[][] products, double[] rawSquares) {
        this.products = products;
        this.rawSquares = rawSquares;
        factor = new double[products.length][];
        for (int i = 0; i < products.length; i++) {
            factor[i] = solveLower(products[i], i);
            double pivot = products[i][i]
                    - Arrays.stream(factor[i]).map(value -> value * value).sum();
            factor[i][i] = Math.sqrt(Math.max(0, pivot));
            if (i == getRegressorCount() || isRemoved(i) || !(pivot > MIN_INDEPENDENT_SHARE * products[i][i])) {
                break;
            }
            independentCount++;
        }
    }

    static int countSums(int columnCount) {
        return columnCount * (columnCount + 3) / 2;
    }

    /** {@code sums} has the lower triangle row by row, and then each column's sum of squares before the filter. */
    static GramMatrix fromSums(double[] sums, int columnCount) {
        double[][] products = new double[columnCount][];
        Arrays.setAll(products, i -> Arrays.copyOfRange(sums, i * (i + 1) / 2, (i + 1) * (i + 2) / 2));
        return new GramMatrix(products, Arrays.copyOfRange(sums, sums.length - columnCount, sums.length));
    }

    double getProduct(int first, int second) {
        return products[Math.max(first, second)][Math.min(first, second)];
    }

    boolean hasFullRank() {
        return independentCount == getRegressorCount();
    }

    /** Returns the coefficients of the regressors. Requires {@link #hasFullRank}, as do the next three methods. */
    double[] solveCoefficients() {
        return solveUpper(factor[independentCount]);
    }

    /** Multiplies {@code rightSide} by the inverse of the regressors' products. */
    double[] solveSystem(double[] rightSide) {
        return solveUpper(solveLower(rightSide, independentCount));
    }

    /** Returns the sum of squares at {@link #solveCoefficients}. */
    double getSumOfSquares() {
        return factor[independentCount][independentCount] * factor[independentCount][independentCount];
    }

    /** Returns the diagonal of the inverse of the regressors' products. */
    double[] computeInverseDiagonal() {
        double[] diagonal = new double[independentCount];
        for (int i = 0; i < diagonal.length; i++) {
            double[] unitVector = new double[diagonal.length];
            unitVector[i] = 1;
            diagonal[i] = Arrays.stream(solveLower(unitVector, diagonal.length))
                    .map(value -> value * value)
                    .sum();
        }
        return diagonal;
    }

    /** Returns the first regressor that depends on earlier ones, followed by those. It is alone if the filter leaves nothing of it. */
    List<Integer> findDependency() {
        int dependent = independentCount;
        double[] weights = solveUpper(factor[dependent]);
        IntStream others = IntStream.range(0, isRemoved(dependent) ? 0 : dependent)
                .filter(i -> Math.abs(weights[i]) * Math.sqrt(products[i][i] / products[dependent][dependent])
                        > MIN_REPORTED_WEIGHT);
        return IntStream.concat(IntStream.of(dependent), others).boxed().toList();
    }

    private int getRegressorCount() {
        return products.length - 1;
    }

    private boolean isRemoved(int column) {
        return !(products[column][column] > MIN_FILTERED_SHARE * rawSquares[column]);
    }

    /** Solves the system of the first {@code count} rows of the factor. The result has one more element, which is 0. */
    private double[] solveLower(double[] rightSide, int count) {
        double[] solution = new double[count + 1];
        for (int i = 0; i < count; i++) {
            double sum = rightSide[i];
            for (int j = 0; j < i; j++) {
                sum -= factor[i][j] * solution[j];
            }
            solution[i] = sum / factor[i][i];
        }
        return solution;
    }

    private double[] solveUpper(double[] rightSide) {
        double[] solution = Arrays.copyOf(rightSide, independentCount);
        for (int i = independentCount - 1; i >= 0; i--) {
            solution[i] /= factor[i][i];
            for (int j = 0; j < i; j++) {
                solution[j] -= factor[i][j] * solution[i];
            }
        }
        return solution;
    }
}
