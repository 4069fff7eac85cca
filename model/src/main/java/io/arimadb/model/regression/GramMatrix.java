package io.arimadb.model.regression;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.hipparchus.util.MathArrays;

/**
 * The products of the one-step errors of some regressors and, last, of a response, with their Cholesky factorization. It solves the
 * generalized least-squares problem at fixed AR and MA coefficients.
 */
final class GramMatrix {
    /** A regressor that keeps a smaller share of its energy beside the earlier ones depends on them. */
    private static final double MIN_INDEPENDENT_SHARE = 1e-10;

    /** Replaces that share where further passes correct the solution. A filter and centering can lower the share of the unfiltered rows. */
    private static final double MIN_REFINED_SHARE = 1e-14;

    /** A regressor that keeps a smaller share of its energy in the filter consists of rounding errors. */
    private static final double MIN_FILTERED_SHARE = 1e-24;

    /** A dependency's smaller terms are not reported, relative to the dependent regressor. */
    private static final double MIN_REPORTED_WEIGHT = 1e-3;

    private final double[][] products;
    private final double[] rawSquares;

    /** The rows of the lower triangular factor. It ends with the first dependent regressor, if there is one. */
    private final double[][] factor;

    /** The regressors whose coefficients stay 0. Their products are those of the identity. */
    private final Set<Integer> omittedColumns;

    private int independentCount;

    /** @param products the lower triangle */
    GramMatrix(double[][] products, double[] rawSquares) {
        this(products, rawSquares, Set.of(), MIN_INDEPENDENT_SHARE);
    }

    private GramMatrix(double[][] products, double[] rawSquares, Set<Integer> omittedColumns, double minShare) {
        this.omittedColumns = omittedColumns;
        this.products = products;
        this.rawSquares = rawSquares;
        factor = new double[products.length][];
        for (int i = 0; i < products.length; i++) {
            factor[i] = solveLower(products[i], i);
            double pivot = products[i][i]
                    - Arrays.stream(factor[i]).map(value -> value * value).sum();
            factor[i][i] = Math.sqrt(Math.max(0, pivot));
            if (i == getRegressorCount() || isRemoved(i) || !(pivot > minShare * products[i][i])) {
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

    /** Returns the problem without the regressors at {@code columns}, which keep their indexes. */
    GramMatrix omitColumns(Set<Integer> columns) {
        if (columns.isEmpty()) {
            return this;
        }
        double[][] kept = new double[products.length][];
        for (int i = 0; i < kept.length; i++) {
            kept[i] = new double[i + 1];
            for (int j = 0; j <= i; j++) {
                kept[i][j] = !columns.contains(i) && !columns.contains(j) ? products[i][j] : i == j ? 1 : 0;
            }
        }
        return new GramMatrix(kept, rawSquares, columns, MIN_INDEPENDENT_SHARE);
    }

    /** Returns the products without the rows of {@code part}. A column of which only rounding errors remain becomes 0. */
    GramMatrix subtractRows(GramMatrix part) {
        double[][] rest = new double[products.length][];
        for (int i = 0; i < rest.length; i++) {
            rest[i] = MathArrays.ebeSubtract(products[i], part.products[i]);
            rest[i][i] = rest[i][i] > MIN_INDEPENDENT_SHARE * products[i][i] ? rest[i][i] : 0;
        }
        return new GramMatrix(rest, rawSquares);
    }

    /** Returns this matrix for a caller that corrects the solution by further passes. */
    GramMatrix allowRefinement() {
        return hasFullRank() ? this : new GramMatrix(products, rawSquares, omittedColumns, MIN_REFINED_SHARE);
    }

    /** Subtracts {@code centers} times the last regressor, which is the constant, from the others, and removes it. */
    GramMatrix centerRegressors(double[] centers) {
        int constant = centers.length;
        double[] weights = Arrays.copyOf(centers, constant + 1);
        double[][] centered = new double[constant + 1][];
        for (int i = 0; i < centered.length; i++) {
            int row = i < constant ? i : i + 1;
            centered[i] = new double[i + 1];
            for (int j = 0; j <= i; j++) {
                int column = j < constant ? j : j + 1;
                centered[i][j] = (products[row][column] - weights[i] * getProduct(constant, column))
                        - weights[j] * (getProduct(row, constant) - weights[i] * products[constant][constant]);
            }
        }
        double[] squares = Arrays.copyOf(rawSquares, constant + 1);
        squares[constant] = rawSquares[constant + 1];
        return new GramMatrix(centered, squares, omittedColumns, MIN_INDEPENDENT_SHARE);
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
        double[] solution = solveUpper(solveLower(rightSide, independentCount));
        omittedColumns.forEach(column -> solution[column] = 0);
        return solution;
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

    /**
     * Returns about how far rounding errors move the fitted values of {@link #solveCoefficients}, as the root of a sum of squares.
     *
     * @param source this matrix before {@link #centerRegressors}, whose products determine the rounding errors
     */
    double estimateSolutionError(GramMatrix source) {
        double[] solution = solveCoefficients();
        double[] inverseDiagonal = computeInverseDiagonal();
        double squaredLength = 0;
        double inflation = 0;
        for (int i = 0; i < solution.length; i++) {
            squaredLength += solution[i] * solution[i] * source.products[i][i];
            inflation += inverseDiagonal[i] * source.products[i][i];
        }
        return Math.ulp(1.0) * Math.sqrt(squaredLength * inflation);
    }

    /** Returns how many standard errors a coefficient can move by the rounding of products with the unfiltered regressors. */
    double estimateUnfilteredError() {
        double[] inverseDiagonal = computeInverseDiagonal();
        return Math.ulp(1.0)
                * Math.sqrt(IntStream.range(0, independentCount)
                        .filter(column -> !omittedColumns.contains(column))
                        .mapToDouble(column -> rawSquares[column] * inverseDiagonal[column])
                        .sum());
    }

    /** Returns the ratio of the unfiltered response and of the regressors times {@code coefficients} to the one-step errors, as roots of sums of squares. */
    double computeCancellation(double[] coefficients) {
        double sum = rawSquares[coefficients.length];
        for (int i = 0; i < coefficients.length; i++) {
            sum += coefficients[i] * coefficients[i] * rawSquares[i];
        }
        return Math.sqrt(sum / getSumOfSquares());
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
        return !omittedColumns.contains(column)
                && !(products[column][column] > MIN_FILTERED_SHARE * rawSquares[column]);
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
