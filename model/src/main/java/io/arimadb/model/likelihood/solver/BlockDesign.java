package io.arimadb.model.likelihood.solver;

import java.util.Arrays;

/**
 * The design matrix of a block of rows: the derivative of its residuals by its missing readings, and then by its start state. Each
 * column is a delayed {@link ResponseTable}, so no product of two columns needs a sweep of its own:
 *
 * <ul>
 *   <li>From the row of a missing reading, an earlier column follows the MA recurrence. Its product with that reading's column
 *       is therefore linear in its next {@code stateSize} elements. The reading's <i>weights</i> come from running sums.
 *   <li>If both columns follow their predecessors by one row, their product is that of the predecessors without its last term.
 * </ul>
 *
 * <p>Every method that adds adjoints is the reverse-mode derivative of another one.
 */
final class BlockDesign {
    private final SolverModel model;
    private final Responses responses;
    private final int stateSize;
    private final int rowCount;
    private final int[] missingRows;
    private final int columnCount;

    /** Whether a column is not its predecessor delayed by one row. */
    private final boolean[] isRunStart;

    /** Each column's element at the row after the block. */
    private final double[] nextElements;

    private final Matrix weights;
    private final VectorLoops loops = new VectorLoops();

    /** {@code missingRows} ascend, and count from the block's first row. */
    BlockDesign(Responses responses, int rowCount, int[] missingRows, int startSize) {
        model = responses.model();
        this.responses = responses;
        stateSize = model.getStateSize();
        this.rowCount = rowCount;
        this.missingRows = missingRows;
        columnCount = missingRows.length + startSize;
        isRunStart = new boolean[columnCount];
        nextElements = new double[columnCount];
        for (int column = 0; column < columnCount; column++) {
            isRunStart[column] = column == 0 || getDelay(column) != getDelay(column - 1) + 1;
            nextElements[column] = getTable(column).values[getEndIndex(column)];
        }
        weights = Matrix.createZero(missingRows.length, stateSize);
        computeWeights();
    }

    /** Writes the upper triangle of the Gram matrix. */
    void writeProducts(Matrix products) {
        int missingCount = missingRows.length;
        for (int i = 0; i < columnCount; i++) {
            boolean hasStateProducts = isRunStart[i] && columnCount > missingCount;
            if (hasStateProducts) {
                writeStateProducts(i, products);
            }
            for (int j = i; j < (hasStateProducts ? missingCount : columnCount); j++) {
                if (!isRunStart[i] && !isRunStart[j]) {
                    products.set(i, j, products.get(i - 1, j - 1) - nextElements[i] * nextElements[j]);
                } else if (j < missingCount) {
                    products.set(i, j, multiplyColumns(i, j));
                } else {
                    products.set(i, j, multiplyColumns(j, i));
                }
            }
        }
    }

    /** Overwrites {@code covariance}, the derivative by the Gram matrix. */
    void addProductAdjoints(Matrix covariance, double[] byMa) {
        int missingCount = missingRows.length;
        Matrix byWeights = Matrix.createZero(missingCount, stateSize);
        double[] byNextElements = new double[columnCount];
        // From here on, an element of the upper triangle is half of a product's adjoint.
        for (int i = 0; i < columnCount; i++) {
            covariance.set(i, i, covariance.get(i, i) / 2);
        }
        for (int i = columnCount - 1; i >= 0; i--) {
            boolean hasStateProducts = isRunStart[i] && columnCount > missingCount;
            if (hasStateProducts) {
                addStateProductAdjoints(i, covariance, byWeights);
            }
            for (int j = i; j < (hasStateProducts ? missingCount : columnCount); j++) {
                double adjoint = 2 * covariance.get(i, j);
                if (!isRunStart[i] && !isRunStart[j]) {
                    covariance.add(i - 1, j - 1, covariance.get(i, j));
                    byNextElements[i] -= adjoint * nextElements[j];
                    byNextElements[j] -= adjoint * nextElements[i];
                } else if (j < missingCount) {
                    addColumnAdjoints(i, j, adjoint, byWeights);
                } else {
                    addColumnAdjoints(j, i, adjoint, byWeights);
                }
            }
        }
        for (int column = 0; column < columnCount; column++) {
            getTable(column).adjoints[getEndIndex(column)] += byNextElements[column];
        }
        addWeightAdjoints(byWeights, byMa);
    }

    /** Returns the derivative of the end state by the columns: the MA filter's output on their elements after the block. */
    Matrix buildTransition() {
        Matrix transposed = Matrix.createZero(columnCount, stateSize);
        for (int column = 0; column < columnCount; column++) {
            model.ma()
                    .addProduct(
                            transposed.data(),
                            transposed.getIndex(column, 0),
                            getTable(column).values,
                            getEndIndex(column),
                            stateSize);
        }
        return transposed.transpose().copy();
    }

    /** {@code halfAdjoint} is half the derivative by the transition. */
    void addTransitionAdjoints(Matrix halfAdjoint, double[] byMa) {
        Matrix transposed = halfAdjoint.transpose().copy();
        for (int column = 0; column < columnCount; column++) {
            ResponseTable table = getTable(column);
            int index = transposed.getIndex(column, 0);
            transposed.scaleRow(column, 2);
            model.ma().addTransposedProduct(table.adjoints, getEndIndex(column), transposed.data(), index, stateSize);
            addMaAdjoints(byMa, transposed.data(), index, table.values, getEndIndex(column));
        }
    }

    private ResponseTable getTable(int column) {
        return column < missingRows.length ? responses.toReading() : responses.toState();
    }

    private int getDelay(int column) {
        return column < missingRows.length ? missingRows[column] : column - missingRows.length;
    }

    private int getEndIndex(int column) {
        return getTable(column).getIndex(rowCount - getDelay(column));
    }

    /** Returns the number of rows from that of a missing reading to the block's end, or 0 for the column after the last. */
    private int countElements(int column) {
        return column < missingRows.length ? rowCount - missingRows[column] : 0;
    }

    /** Element {@code k} of the running sums is a column's product with the state response, delayed by {@code k} more rows. */
    private void computeWeights() {
        double[] reversedSums = new double[stateSize];
        for (int column = missingRows.length - 1; column >= 0; column--) {
            responses.readingCorrelation().addSums(reversedSums, countElements(column + 1), countElements(column));
            model.ma()
                    .addTransposedProduct(
                            weights.data(), weights.getIndex(column, 0), reverse(reversedSums), 0, stateSize);
        }
    }

    private void addWeightAdjoints(Matrix byWeights, double[] byMa) {
        double[] bySums = new double[stateSize];
        for (int column = 0; column < missingRows.length; column++) {
            int index = byWeights.getIndex(column, 0);
            model.ma().addProduct(bySums, 0, byWeights.data(), index, stateSize);
            responses
                    .readingCorrelation()
                    .addAdjoints(reverse(bySums), countElements(column + 1), countElements(column));
            double[] sums = Arrays.copyOfRange(weights.data(), index, index + stateSize);
            model.divideByTransposedMa(sums, stateSize);
            addMaAdjoints(byMa, sums, 0, byWeights.data(), index);
        }
    }

    /** Returns the product of any {@code column} with that of a missing reading, which must not precede another missing reading. */
    private double multiplyColumns(int column, int missingColumn) {
        ResponseTable table = getTable(column);
        int row = missingRows[missingColumn] - getDelay(column);
        return row >= table.length
                ? 0
                : loops.computeDot(
                        table.values,
                        table.getIndex(row),
                        weights.data(),
                        weights.getIndex(missingColumn, 0),
                        stateSize);
    }

    private void addColumnAdjoints(int column, int missingColumn, double adjoint, Matrix byWeights) {
        ResponseTable table = getTable(column);
        int row = missingRows[missingColumn] - getDelay(column);
        if (row < table.length) {
            int index = weights.getIndex(missingColumn, 0);
            VectorLoops.addMultiple(table.adjoints, table.getIndex(row), adjoint, weights.data(), index, stateSize);
            VectorLoops.addMultiple(byWeights.data(), index, adjoint, table.values, table.getIndex(row), stateSize);
        }
    }

    /** Writes the products of a run's first {@code column} with all columns of the start state. */
    private void writeStateProducts(int column, Matrix products) {
        int missingCount = missingRows.length;
        double[] reversed = new double[stateSize];
        if (column == missingCount) {
            responses.stateCorrelation().addSums(reversed, 0, rowCount);
        } else {
            responses
                    .toState()
                    .addCorrelation(
                            reversed, weights.data(), weights.getIndex(column, 0), stateSize, missingRows[column]);
        }
        System.arraycopy(reverse(reversed), 0, products.data(), products.getIndex(column, missingCount), stateSize);
    }

    private void addStateProductAdjoints(int column, Matrix halfAdjoints, Matrix byWeights) {
        int missingCount = missingRows.length;
        double[] adjoints = new double[stateSize];
        Arrays.setAll(adjoints, k -> 2 * halfAdjoints.get(column, columnCount - 1 - k));
        if (column == missingCount) {
            responses.stateCorrelation().addAdjoints(adjoints, 0, rowCount);
        } else {
            int index = weights.getIndex(column, 0);
            responses
                    .toState()
                    .addCorrelationAdjoints(
                            adjoints, weights.data(), byWeights.data(), index, stateSize, missingRows[column]);
        }
    }

    /** Adds the derivatives, by the MA weights, of the product of {@code left} with the MA filter's output on {@code right}. */
    private void addMaAdjoints(double[] byMa, double[] left, int leftIndex, double[] right, int rightIndex) {
        for (int lag : model.ma().lags()) {
            byMa[lag] += loops.computeDot(left, leftIndex + lag, right, rightIndex, stateSize - lag);
        }
    }

    private static double[] reverse(double[] values) {
        double[] reversed = new double[values.length];
        for (int i = 0; i < values.length; i++) {
            reversed[i] = values[values.length - 1 - i];
        }
        return reversed;
    }
}
