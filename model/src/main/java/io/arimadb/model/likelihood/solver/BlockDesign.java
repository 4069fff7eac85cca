package io.arimadb.model.likelihood.solver;

import io.arimadb.model.likelihood.Range;
import io.arimadb.model.likelihood.VectorLoops;
import java.util.Arrays;

/**
 * The design matrix of a block of rows: the derivative of its residuals by its missing readings, and then by its start state, each
 * from the latest row to the earliest. A column is a delayed {@link ResponseTable}, so no product of two needs a sweep of its own:
 *
 * <ul>
 *   <li>From a column's first row, any following column obeys the MA recurrence. Their product is therefore linear in the next
 *       {@code stateSize} elements of the second. The first one's <i>weights</i> come from running sums.
 *   <li>A <i>run</i> is a sequence of columns that each start one row earlier. Inside two runs, a product is that of the preceding
 *       columns plus one term.
 *   <li>The product of columns that are further apart than the responses are long is 0.
 *   <li>A missing reading whose response ends within the block is <i>interior</i>. Its products depend only on the lag, so a {@link ResponseCorrelation} has them.
 * </ul>
 *
 * <p>Every method that adds adjoints is the reverse-mode derivative of another one.
 */
final class BlockDesign {
    private final Responses responses;
    private final LagFilter ma;
    private final int stateSize;
    private final int rowCount;
    private final int missingCount;
    private final int columnCount;
    /** The columns from this one up to {@link #missingCount} are interior. */
    private final int firstInterior;

    /** The row at which each column starts. */
    private final int[] delays;

    private final int[] runEnds;

    /** Each column's element at the block's last row. */
    private final double[] lastElements;

    /** The columns up to the start of the last run. */
    private final int weightCount;
    /** A row for each of those that is not interior. */
    private final Matrix weights;

    private final VectorLoops loops = new VectorLoops();

    /** {@code delays} has the rows of {@code missingCount} missing readings, and then those of the start state's elements. */
    BlockDesign(Responses responses, int rowCount, int[] delays, int missingCount) {
        this.responses = responses;
        ma = responses.model().ma();
        stateSize = responses.model().getStateSize();
        this.rowCount = rowCount;
        this.delays = delays;
        this.missingCount = missingCount;
        columnCount = delays.length;
        runEnds = new int[columnCount];
        lastElements = new double[columnCount];
        int lastRunEnd = columnCount;
        for (int column = columnCount - 1; column >= 0; column--) {
            int next = column + 1;
            boolean isLast = next == columnCount || next == missingCount || delays[next] != delays[column] - 1;
            runEnds[column] = isLast ? next : runEnds[next];
            lastRunEnd = runEnds[column] == columnCount ? next : lastRunEnd;
            lastElements[column] = getTable(column).values[getIndex(column, rowCount - 1)];
        }
        weightCount = lastRunEnd;
        firstInterior = responses.wholeCorrelations().isEmpty()
                ? missingCount
                : countLaterRows(delays, missingCount, rowCount - responses.getLength());
        weights = Matrix.createZero(
                weightCount > missingCount ? getWeightRow(weightCount) : Math.min(weightCount, firstInterior),
                stateSize);
        computeWeights();
    }

    /** Returns the end of the columns whose product with {@code column} is not 0. */
    private int getBandEnd(int column) {
        return countColumnsReaching(delays[column]);
    }

    /** Returns the number of leading columns after which all are 0 from {@code row} on. Takes the constructor's arguments. */
    static int countColumnsReaching(Responses responses, int[] delays, int missingCount, int row) {
        int minDelay = row - responses.getLength();
        return minDelay < responses.model().getStateSize()
                ? delays.length
                : countLaterRows(delays, missingCount, minDelay);
    }

    /** Writes the upper triangle of the Gram matrix to {@code products}, which must be 0. */
    void writeProducts(Matrix products) {
        double[] data = products.data();
        for (int i = 0; i < columnCount; i++) {
            for (int j = i, bandEnd = getBandEnd(i); j < bandEnd; j = runEnds[j]) {
                int end = Math.min(bandEnd, runEnds[j]);
                if (isInterior(i)) {
                    getWholeCorrelation(j).copyProducts(delays[i] - delays[j], data, products.getIndex(i, j), end - j);
                    continue;
                }
                int first = j + countDirectProducts(i, j, end);
                if (first > j) {
                    getTable(j)
                            .addCorrelation(
                                    new Range(data, products.getIndex(i, j), first - j),
                                    weights.getRow(getWeightRow(i)),
                                    delays[i] - delays[j]);
                }
                if (first < end) {
                    int index = products.getIndex(i, first);
                    System.arraycopy(data, products.getIndex(i - 1, first - 1), data, index, end - first);
                    VectorLoops.addMultiple(data, index, lastElements[i], lastElements, first, end - first);
                }
            }
        }
    }

    /** Overwrites {@code covariance}, the derivative by the Gram matrix. */
    void addProductAdjoints(Matrix covariance, double[] byMa) {
        double[] data = covariance.data();
        for (int i = 0; i < columnCount; i++) {
            // An element above the diagonal stands for two.
            covariance.slice(i, i + 1, i + 1, getBandEnd(i)).scaleRow(0, 2);
        }
        Matrix byWeights = Matrix.createZero(weights.rowCount(), stateSize);
        double[] byLastElements = new double[columnCount];
        for (int i = columnCount - 1; i >= 0; i--) {
            for (int j = i, bandEnd = getBandEnd(i); j < bandEnd; j = runEnds[j]) {
                int end = Math.min(bandEnd, runEnds[j]);
                if (isInterior(i)) {
                    getWholeCorrelation(j).addAdjoints(delays[i] - delays[j], data, covariance.getIndex(i, j), end - j);
                    continue;
                }
                int first = j + countDirectProducts(i, j, end);
                if (first > j) {
                    getTable(j)
                            .addCorrelationAdjoints(
                                    new Range(data, covariance.getIndex(i, j), first - j),
                                    weights.getRow(getWeightRow(i)),
                                    byWeights.getRow(getWeightRow(i)),
                                    delays[i] - delays[j]);
                }
                if (first < end) {
                    int index = covariance.getIndex(i, first);
                    VectorLoops.addMultiple(data, covariance.getIndex(i - 1, first - 1), 1, data, index, end - first);
                    VectorLoops.addMultiple(byLastElements, first, lastElements[i], data, index, end - first);
                    byLastElements[i] += loops.computeDot(data, index, lastElements, first, end - first);
                }
            }
        }
        for (int column = 0; column < columnCount; column++) {
            getTable(column).adjoints[getIndex(column, rowCount - 1)] += byLastElements[column];
        }
        addWeightAdjoints(byWeights, byMa);
    }

    /**
     * Returns the derivative of the end state by the leading columns that affect it: the MA filter's output on their elements after
     * the block.
     */
    Matrix buildTransition() {
        Matrix transposed = Matrix.createZero(countColumnsReaching(rowCount), stateSize);
        for (int column = 0; column < transposed.rowCount(); column++) {
            ma.addProduct(transposed.getRow(column), getEndWindow(getTable(column).values, column));
        }
        return transposed.transpose().reverseRows().copy();
    }

    /** {@code halfAdjoint} is half the derivative by the transition. */
    void addTransitionAdjoints(Matrix halfAdjoint, double[] byMa) {
        Matrix transposed = halfAdjoint.reverseRows().transpose().copy();
        for (int column = 0; column < transposed.rowCount(); column++) {
            ResponseTable table = getTable(column);
            transposed.scaleRow(column, 2);
            ma.addTransposedProduct(getEndWindow(table.adjoints, column), transposed.getRow(column));
            addMaAdjoints(byMa, transposed.getRow(column), getEndWindow(table.values, column));
        }
    }

    private ResponseTable getTable(int column) {
        return column < missingCount ? responses.toReading() : responses.toState();
    }

    private StateCorrelation getCorrelation(int column) {
        return column < missingCount ? responses.readingCorrelation() : responses.stateCorrelation();
    }

    private ResponseCorrelation getWholeCorrelation(int column) {
        return responses.wholeCorrelations().get(column < missingCount ? 0 : 1);
    }

    private boolean isInterior(int column) {
        return column >= firstInterior && column < missingCount;
    }

    /** {@code column} is not interior. */
    private int getWeightRow(int column) {
        return column < missingCount ? column : column - (missingCount - firstInterior);
    }

    /** Returns the index in its table of a column's element at {@code row}. */
    private int getIndex(int column, int row) {
        return getTable(column).getIndex(row - delays[column]);
    }

    private Range getEndWindow(double[] table, int column) {
        return new Range(table, getIndex(column, rowCount), stateSize);
    }

    private int countColumnsReaching(int row) {
        return countColumnsReaching(responses, delays, missingCount, row);
    }

    /** Returns how many of the first {@code missingCount} of {@code delays} exceed {@code minDelay}. */
    private static int countLaterRows(int[] delays, int missingCount, int minDelay) {
        int low = 0;
        for (int high = missingCount; low < high; ) {
            int middle = (low + high) >>> 1;
            if (delays[middle] > minDelay) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean isRunStart(int column) {
        return column == 0 || runEnds[column - 1] == column;
    }

    /** Returns how many products of column {@code i} with a run's columns from {@code j} to {@code end} need its weights. */
    private int countDirectProducts(int i, int j, int end) {
        return isRunStart(i) ? end - j : isRunStart(j) ? 1 : 0;
    }

    private int countElements(int column) {
        return Math.max(0, rowCount - delays[column]);
    }

    /** The running sums restart at the first column of each table. */
    private int countSummedElements(int column) {
        return column == 0 || column == missingCount ? 0 : countElements(column - 1);
    }

    /** Element {@code k} of the running sums is a column's product with the state response, delayed by {@code k} more rows. */
    private void computeWeights() {
        double[] reversedSums = new double[stateSize];
        for (int column = 0; column < weightCount; column++) {
            if (isInterior(column)) {
                continue;
            }
            if (column == missingCount) {
                Arrays.fill(reversedSums, 0);
            }
            getCorrelation(column).addSums(reversedSums, countSummedElements(column), countElements(column));
            ma.addTransposedProduct(
                    weights.getRow(getWeightRow(column)), Range.of(reversedSums).copyReversed());
        }
    }

    private void addWeightAdjoints(Matrix byWeights, double[] byMa) {
        Range bySums = Range.of(new double[stateSize]);
        for (int column = weightCount - 1; column >= 0; column--) {
            if (column == missingCount - 1) {
                Arrays.fill(bySums.array(), 0);
            }
            if (isInterior(column)) {
                continue;
            }
            int row = getWeightRow(column);
            ma.addProduct(bySums, byWeights.getRow(row));
            getCorrelation(column)
                    .addAdjoints(bySums.copyReversed(), countSummedElements(column), countElements(column));
            double[] sums = weights.getRow(row).toArray();
            responses.model().divideByTransposedMa(sums, stateSize);
            addMaAdjoints(byMa, Range.of(sums), byWeights.getRow(row));
        }
    }

    /** Adds the derivatives, by the MA weights, of the product of {@code left} with the MA filter's output on {@code right}. */
    private void addMaAdjoints(double[] byMa, Range left, Range right) {
        for (int lag : ma.lags()) {
            byMa[lag] +=
                    loops.computeDot(left.array(), left.first() + lag, right.array(), right.first(), stateSize - lag);
        }
    }
}
